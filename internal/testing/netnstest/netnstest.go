// Package netnstest runs a test in a network namespace of its own.
package netnstest

import (
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// EnterNamespace moves the calling goroutine, and the sockets and processes that it
// creates, to an empty network namespace for the rest of its life. It skips the test without root or iproute2.
func EnterNamespace(tb testing.TB) {
	tb.Helper()
	if _, err := exec.LookPath("ip"); err != nil {
		tb.Skipf("this test requires iproute2: %v", err)
	}
	runtime.LockOSThread() // never unlocked, so the thread and the namespace end with the goroutine
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		tb.Skipf("network namespaces require root: %v", err)
	}
	RunCommands(tb, "link set dev lo up")
}

// NewBatch returns an ip process that executes commands, one on each line.
func NewBatch(commands string) *exec.Cmd {
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(commands + "\n")
	return command
}

// RunCommands executes ip commands, one on each line. The goroutine must have called EnterNamespace.
func RunCommands(tb testing.TB, commands string) {
	tb.Helper()
	if output, err := NewBatch(commands).CombinedOutput(); err != nil {
		tb.Fatalf("ip -batch: %v: %s", err, output)
	}
}

// The main thread never ends, and its namespace is the process's, so no test may take it.
func init() { runtime.LockOSThread() }
