package main

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
)

// startGatewayProcess runs a gateway as a process, after the shell command setup, and waits for its API.
// stop returns an error unless the process ran until then and ended in order.
func startGatewayProcess(t *testing.T, setup string, logOutput *os.File) (_ *daemontest.Gateway, stop func() error) {
	gateway := daemontest.NewMesh(t, 5)[0]
	return gateway, startProcess(t, gateway, "{"+pathSettings+", http_listen: off}", setup, logOutput)
}

// pathSettings are the fields of a settings file in the directory of a daemontest.Gateway.
const pathSettings = "genesis_file: genesis, data_directory: data, runtime_directory: run, api_socket: api.sock"

// startProcess is startGatewayProcess for a given gateway and settings file.
func startProcess(t *testing.T, gateway *daemontest.Gateway, settings, setup string, logOutput *os.File) (stop func() error) {
	directory := filepath.Dir(gateway.Settings.KeyFile)
	executable, err := os.Executable()
	command := exec.Command("sh", "-ec", setup+"; exec ./pathmesh run --config gateway.yaml")
	command.Dir, command.Stderr = directory, logOutput
	if err := errors.Join(err, os.Symlink(executable, filepath.Join(directory, "pathmesh")),
		os.WriteFile(filepath.Join(directory, "gateway.yaml"), []byte(settings), 0o600), command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Process.Kill() })
	results := make(chan error, 1)
	go func() { results <- command.Wait() }()
	daemontest.WaitUntil(t, "the gateway answers", func() bool {
		if len(results) > 0 {
			t.Fatalf("the gateway ended: %v", <-results)
		}
		_, err := gateway.Client.Status.GetStatus(t.Context(), &pathmeshv1.GetStatusRequest{})
		return err == nil
	})
	return func() error { return errors.Join(command.Process.Signal(syscall.SIGTERM), <-results) }
}

func TestGatewayOutlivesItsLogReader(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	reader.Close()
	_, stop := startGatewayProcess(t, "true", writer)
	if err := stop(); err != nil {
		t.Errorf("the gateway ended with %v, expected exit status 0", err)
	}
}

func TestHangupSignalReloadsTheSettings(t *testing.T) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "gateway.log"))
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	gateway, stop := startGatewayProcess(t, "echo $$ > gateway.pid", logFile)
	directory := filepath.Dir(gateway.Settings.KeyFile)
	settingsPath := filepath.Join(directory, "gateway.yaml")
	original := strings.TrimSuffix(readTextFile(t, settingsPath), "}")
	processID, err := strconv.Atoi(strings.TrimSpace(readTextFile(t, filepath.Join(directory, "gateway.pid"))))
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct{ addedFields, expected string }{
		{"tick_interval: 1h", `level=ERROR msg="settings not reloaded" .*tick_interval`},
		{"log_level: warn, redundancy: false, strategy: tuned", `need a restart" log_level=WARN fields=strategy\n`},
		{"forwarder: {enabled: true}", `"settings not reloaded" .*forwarder.enabled or forwarder.device needs a restart`},
		{"log_level: error", `level=ERROR msg="settings reloaded" log_level=ERROR\n`},
		{"log_level: info", `level=INFO msg="settings reloaded" log_level=INFO\n`},
	} {
		if err := errors.Join(os.WriteFile(settingsPath, []byte(original+", "+step.addedFields+"}"), 0o600),
			syscall.Kill(processID, syscall.SIGHUP)); err != nil {
			t.Fatal(err)
		}
		pattern := regexp.MustCompile(step.expected)
		daemontest.WaitUntil(t, "the log matches "+step.expected, func() bool { return pattern.MatchString(readTextFile(t, logFile.Name())) })
	}
	if err := stop(); err != nil {
		t.Errorf("the gateway ended with %v, expected exit status 0", err)
	}
}

func TestLeakedAPIConnectionsLeaveDescriptorsFree(t *testing.T) {
	const descriptorLimit = 256
	gateway, stop := startGatewayProcess(t, fmt.Sprint("ulimit -n ", descriptorLimit), os.Stderr)
	for index := range 2 * descriptorLimit {
		connection, err := net.Dial("unix", gateway.Settings.APISocket)
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		_ = connection.SetDeadline(time.Now().Add(30 * time.Second))
		fmt.Fprint(connection, "GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err != nil {
			t.Fatalf("connection %d got no response: %v", index, err)
		}
		response.Body.Close()
	}
	// A drain writes a file.
	drain := &pathmeshv1.SetUplinkDrainedRequest{Uplink: "mpls", Drained: true, Force: true}
	if _, err := gateway.Client.Status.SetUplinkDrained(t.Context(), drain); err != nil {
		t.Error(err)
	}
	if err := stop(); err != nil {
		t.Errorf("the gateway ended with %v, expected exit status 0", err)
	}
}
