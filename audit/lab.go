package main

import (
	"bufio"
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	pathmeshv1 "pathmesh.example/pathmesh/api/pathmesh/v1"
	"pathmesh.example/pathmesh/client"
)

//go:embed scenario.yaml
var scenarioText []byte

// metricsWrapper starts a gateway with its metrics listener, which the lab turns off. $3 is the settings file.
const metricsWrapper = `#!/bin/sh
sed -i 's/"http_listen": "off"/"http_listen": "127.0.0.1:0"/' "$3" && exec "$AUDIT_GATEWAY_BINARY" "$@"
`

const labStartTimeout = 5 * time.Minute

// lab is a running "pathmesh-lab up".
type lab struct {
	binary, directory string
	process           *os.Process
	bootTime          time.Time       // converts the times in logs to CLOCK_BOOTTIME
	ctx               context.Context // ends when the process exits
	exited            chan struct{}
	clients           []*client.Client // by site index
	emulatorStalls    []interval       // valid once exited is closed
}

// startLab returns once the lab accepts faults. Its files and its log are in o.directory.
func startLab(ctx context.Context, o options) (*lab, error) {
	scenarioFile, wrapperFile := filepath.Join(o.directory, "scenario.yaml"), filepath.Join(o.directory, "gateway.sh")
	if err := errors.Join(os.WriteFile(scenarioFile, o.scenario, 0o600),
		os.WriteFile(wrapperFile, []byte(metricsWrapper), 0o700)); err != nil {
		return nil, err
	}
	gatewayBinary := o.gatewayBinary
	if o.isSoak() {
		gatewayBinary = wrapperFile
	}
	l := &lab{
		binary: o.labBinary, directory: filepath.Join(o.directory, "lab"), bootTime: time.Now().Add(-readClock()), exited: make(chan struct{}),
	}
	command := exec.Command(l.binary, "up", scenarioFile, "--directory", l.directory, "--listen", "127.0.0.1:0",
		"--scale", fmt.Sprint(o.scale), "--seed", fmt.Sprint(o.seed), "--gateway-binary", gatewayBinary)
	command.Args = append(command.Args, strings.Fields(o.labFlags)...)
	command.Env = append(os.Environ(), "AUDIT_GATEWAY_BINARY="+o.gatewayBinary)
	output, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	command.Stderr = command.Stdout
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := command.Start(); err != nil {
		return nil, err
	}
	l.process = command.Process
	var cancel context.CancelCauseFunc
	l.ctx, cancel = context.WithCancelCause(ctx)
	go func() {
		log := l.readLog(output)
		err := errors.Join(command.Wait(), os.WriteFile(filepath.Join(o.directory, "lab.log"), log, 0o600))
		cancel(errors.Join(fmt.Errorf("the lab exited; its log ends with: %s", log[max(len(log)-2000, 0):]), err))
		close(l.exited)
	}()
	pollUntil(l.ctx, labStartTimeout, func() bool {
		_, err = l.runFaultCommand("list")
		return err == nil
	})
	if err != nil {
		l.stop()
		return nil, errors.Join(err, context.Cause(l.ctx))
	}
	return l, nil
}

// readLog returns the lab's output once it ends, and records when the emulator reported that it was late.
func (l *lab) readLog(output io.Reader) []byte {
	var log bytes.Buffer
	for lines := bufio.NewScanner(io.TeeReader(output, &log)); lines.Scan(); {
		if _, report, found := strings.Cut(lines.Text(), "the emulator fell behind in the last "); found {
			period, _ := time.ParseDuration(strings.Split(report, ":")[0]) // 0 on an error
			l.emulatorStalls = append(l.emulatorStalls, lookBack(readClock(), period+timingTolerance))
		}
	}
	return log.Bytes()
}

func (l *lab) stop() {
	_ = l.process.Signal(syscall.SIGTERM) // fails only if it has exited
	<-l.exited
}

func (l *lab) runFaultCommand(arguments ...string) (string, error) {
	output, err := exec.CommandContext(l.ctx, l.binary,
		append([]string{"fault", "--directory", l.directory}, arguments...)...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("pathmesh-lab fault %s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return string(output), nil
}

func (l *lab) getSiteDirectory(name string) string { return filepath.Join(l.directory, "sites", name) }

// readSiteLog returns nil if the log is unreadable.
func (l *lab) readSiteLog(name string) []byte {
	log, _ := os.ReadFile(filepath.Join(l.getSiteDirectory(name), name+".log"))
	return log
}

// discoverSites creates l.clients and returns the inventory as the gateways report it.
func (l *lab) discoverSites() ([]*site, error) {
	entries, err := os.ReadDir(l.getSiteDirectory(""))
	if err != nil {
		return nil, err
	}
	sites := make([]*site, len(entries))
	l.clients = make([]*client.Client, len(entries))
	for _, entry := range entries {
		gateway := client.New(filepath.Join(l.getSiteDirectory(entry.Name()), "run", "api.sock"))
		status, err := gateway.Status.GetStatus(l.ctx, &pathmeshv1.GetStatusRequest{})
		if err != nil {
			return nil, fmt.Errorf("get the status of %s: %w", entry.Name(), err)
		}
		gateway.Close()
		s := &site{Name: status.Site, Region: status.Region, IsRelay: status.Relay, IsReplica: status.Replica}
		for _, u := range status.Uplinks {
			s.Uplinks = append(s.Uplinks, uplink{u.Carrier, u.Transport})
		}
		sites[status.SiteId-1], l.clients[status.SiteId-1] = s, gateway
	}
	return sites, nil
}
