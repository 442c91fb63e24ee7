// Package e2e tests the pathmesh binary with its forwarder in network namespaces, with unmodified
// ping, curl, iperf3 and tcpdump. The namespaces have no connection to the host's network.
package e2e

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// namespace is an anonymous network namespace that one thread holds. It ends
// with that thread, as do the processes in it, even if the test is killed.
type namespace struct {
	tb       testing.TB
	threadID int // ip accepts it in place of a namespace's name
	tasks    chan func()
}

func newNamespace(tb testing.TB) *namespace {
	tb.Helper()
	n, created := &namespace{tb: tb, tasks: make(chan func())}, make(chan error)
	go func() {
		runtime.LockOSThread() // never unlocked, so the thread ends with the goroutine
		n.threadID = unix.Gettid()
		created <- unix.Unshare(unix.CLONE_NEWNET)
		for task := range n.tasks {
			task()
		}
	}()
	tb.Cleanup(func() { close(n.tasks) })
	if err := <-created; err != nil {
		tb.Skipf("network namespaces require root: %v", err)
	}
	n.runScript(`ip link set lo up
		cd /proc/sys/net
		echo 1 > ipv4/ip_forward; echo 2 > ipv4/conf/all/rp_filter
		echo 1 > ipv6/conf/all/forwarding; echo 0 > ipv6/conf/default/accept_dad`)
	return n
}

// Namespaces must not take the main thread, which never ends.
func init() { runtime.LockOSThread() }

// runInside calls task on the namespace's thread. Sockets and processes that it creates belong to the namespace.
func (n *namespace) runInside(task func() error) {
	n.tb.Helper()
	result := make(chan error)
	n.tasks <- func() { result <- task() }
	if err := <-result; err != nil {
		n.tb.Fatal(err)
	}
}

// process is a program that runs in a namespace.
type process struct {
	command *exec.Cmd
	wait    func() error

	mutex  sync.Mutex
	output bytes.Buffer
}

func (p *process) Write(data []byte) (int, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.Write(data)
}

func (p *process) readOutput() string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.output.String()
}

func (p *process) stopWithSignal(signal os.Signal) error {
	_ = p.command.Process.Signal(signal) // fails if the process has already ended
	return p.wait()
}

// startScript starts a shell script. To receive signals, a program must be started with exec.
func (n *namespace) startScript(format string, arguments ...any) *process {
	n.tb.Helper()
	p := &process{command: exec.Command("sh", "-ec", fmt.Sprintf(format, arguments...))}
	p.command.Stdout, p.command.Stderr = p, p
	p.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	p.wait = sync.OnceValue(p.command.Wait)
	n.runInside(p.command.Start)
	n.tb.Cleanup(func() { _ = p.stopWithSignal(os.Kill) })
	return p
}

// startServer is startScript for a program that prints readyText when it is ready.
func (n *namespace) startServer(readyText, format string, arguments ...any) {
	n.tb.Helper()
	p := n.startScript(format, arguments...)
	waitUntil(n.tb, readyText, func() bool { return strings.Contains(p.readOutput(), readyText) })
}

// runScript returns the output of a script that must succeed.
func (n *namespace) runScript(format string, arguments ...any) string {
	n.tb.Helper()
	return waitForSuccess(n.tb, n.startScript(format, arguments...))
}

// tryScript reports whether a script succeeds.
func (n *namespace) tryScript(format string, arguments ...any) bool {
	return n.startScript(format, arguments...).wait() == nil
}

// connectTo creates a veth pair with the given interface names. The end in n coalesces with GRO, as a physical NIC does.
// A veth device applies GRO only if its peer has no segmentation offload.
func (n *namespace) connectTo(other *namespace, name, otherName string) {
	n.tb.Helper()
	n.runScript("ip link add name %[1]s up type veth peer name %[2]s netns %[3]d; ethtool -K %[1]s gro on", name, otherName, other.threadID)
	other.runScript("ip link set dev %[1]s up; ethtool -K %[1]s tso off tx-udp-segmentation off", otherName)
}

func waitForSuccess(tb testing.TB, p *process) string {
	tb.Helper()
	if err := p.wait(); err != nil {
		tb.Fatalf("%v: %v\n%s", p.command, err, p.readOutput())
	}
	return p.readOutput()
}

func waitUntil(tb testing.TB, description string, condition func() bool) {
	tb.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			tb.Fatalf("timeout waiting for %s", description)
		}
	}
}
