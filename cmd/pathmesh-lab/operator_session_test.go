package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/api/pathmesh/v1/pathmeshv1connect"
	"pathmesh.example/pathmesh/client"
	"pathmesh.example/pathmesh/internal/server/apiserver"
)

// The documented exit codes of the editing commands.
const (
	exitSuccess = iota
	exitFailure
	exitRefused
	exitUnknown
)

// operatorSession runs the pathmesh binary against a cluster of "pathmesh-lab up", in the cluster's directory.
type operatorSession struct {
	t         *testing.T
	binary    string
	directory string
	socket    string
}

func startOperatorSession(t *testing.T, binary string) operatorSession {
	session := operatorSession{t: t, binary: binary, directory: t.TempDir()}.selectSite("east-1")
	up := startLabCommand(t, "up", "testdata/operator.yaml", "--scale", "1",
		"--gateway-binary", binary, "--directory", session.directory, "--listen", "127.0.0.1:0")
	waitForText(t, "Press Ctrl-C", up.readOutput)
	session.waitForVoters(5)
	return session
}

func (s operatorSession) selectSite(site string) operatorSession {
	s.socket = filepath.Join(s.directory, "sites", site, "run", "api.sock")
	return s
}

func (s operatorSession) runCommand(arguments string) (output string, exitCode int) {
	command := exec.CommandContext(s.t.Context(), s.binary, strings.Fields(arguments)...)
	command.Dir = s.directory
	command.Env = []string{"PATHMESH_SOCKET=" + s.socket, "PATHMESH_OPERATOR_KEY=operator.key", "XDG_STATE_HOME=" + s.directory}
	startTime := time.Now()
	combinedOutput, err := command.CombinedOutput()
	if command.ProcessState == nil {
		s.t.Fatal(err)
	}
	fmt.Fprintf(s.t.Output(), "$ pathmesh %s # exit code %d after %v\n%s", arguments,
		command.ProcessState.ExitCode(), time.Since(startTime).Round(time.Millisecond), combinedOutput)
	return string(combinedOutput), command.ProcessState.ExitCode()
}

// expectResult runs a command, checks its exit code and that its output matches pattern, and returns the output.
func (s operatorSession) expectResult(arguments string, expectedExitCode int, pattern string) string {
	s.t.Helper()
	output, exitCode := s.runCommand(arguments)
	if exitCode != expectedExitCode || !regexp.MustCompile("(?s)"+pattern).MatchString(output) {
		s.t.Fatalf("pathmesh %s: expected exit code %d and output that matches %q", arguments, expectedExitCode, pattern)
	}
	return output
}

// waitForOutput repeats a read-only command until its output matches pattern.
func (s operatorSession) waitForOutput(arguments, pattern string) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		if output, _ := s.runCommand(arguments); regexp.MustCompile("(?s)" + pattern).MatchString(output) {
			return
		}
	}
	s.t.Fatalf("pathmesh %s: timed out waiting for output that matches %q", arguments, pattern)
}

func (s operatorSession) waitForVoters(count int) {
	s.t.Helper()
	s.waitForOutput("replica status", fmt.Sprintf(`(  (voter|leader)  .*){%d}`, count))
	s.waitForOutput("replica status", "  leader  ")
}

func (s operatorSession) injectFault(arguments string) {
	s.t.Helper()
	s.t.Log("pathmesh-lab fault", arguments)
	if err := startLabCommand(s.t, append([]string{"fault", "--directory", s.directory}, strings.Fields(arguments)...)...).wait(); err != nil {
		s.t.Fatal(err)
	}
}

func (s operatorSession) writeFile(name, content string) {
	s.t.Helper()
	if err := os.WriteFile(filepath.Join(s.directory, name), []byte(content), 0o600); err != nil {
		s.t.Fatal(err)
	}
}

func (s operatorSession) generateKey(name string) (publicKey string) {
	s.t.Helper()
	return strings.TrimSpace(s.expectResult("keygen "+name, exitSuccess, "^pmpub1_"))
}

// lossyConfigService forwards to a gateway, but loses the request or the reply of every submission.
type lossyConfigService struct {
	pathmeshv1connect.ConfigServiceClient
	deliversRequest bool
}

func (l lossyConfigService) SubmitEdit(
	ctx context.Context, request *pathmeshv1.SubmitEditRequest,
) (_ *pathmeshv1.SubmitEditResponse, err error) {
	if l.deliversRequest {
		_, err = l.ConfigServiceClient.SubmitEdit(ctx, request)
	}
	return nil, connect.NewError(connect.CodeUnavailable, errors.Join(err, net.ErrClosed))
}

// startLossyProxy returns a session that reaches the gateway of s through a lossyConfigService.
func (s operatorSession) startLossyProxy(deliversRequest bool) operatorSession {
	service := lossyConfigService{client.New(s.socket).Config, deliversRequest}
	server := apiserver.New(func(options ...connect.HandlerOption) (string, http.Handler) {
		return pathmeshv1connect.NewConfigServiceHandler(service, options...)
	})
	s.socket = filepath.Join(s.t.TempDir(), "proxy.sock")
	listener, err := net.Listen("unix", s.socket)
	if err != nil {
		s.t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	s.t.Cleanup(func() { server.Close() })
	return s
}
