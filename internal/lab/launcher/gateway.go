package launcher

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/lab/affinity"
	"pathmesh.example/pathmesh/internal/lab/netns"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// logTailSize is how much of its log the report of a crashed gateway quotes.
const logTailSize = 600

// Gateway is one site's process and files. It is safe for concurrent use.
//
// It uses process IDs directly, because exec.Cmd.Wait would occupy one thread per
// gateway. An ID is used only until it is reaped, so it never refers to another process.
type Gateway struct {
	// Nice, if positive, also runs the process under SCHED_BATCH, so that it preempts no other.
	// A negative value has no effect without CAP_SYS_NICE. It must be set before Start.
	Nice int32
	// HasOneProcessor starts the process with GOMAXPROCS=1. It must be set before Start.
	HasOneProcessor bool
	// CPUs restricts the process. It must be set before Start, for all gateways of a Launcher or for none.
	CPUs affinity.CPUs
	// Namespace, if not nil, is the network namespace of the process. It must be set before Start.
	Namespace *netns.Namespace

	launcher  *Launcher
	name      string
	directory string
	logPath   string

	// diskMutex serializes Start and SaveDisk, and guards the next two fields. It is acquired before mutex.
	diskMutex  sync.Mutex
	savedDisk  diskImage
	hasStarted bool

	// mutex guards the fields below. It is never held while waiting for the disk or for a process.
	mutex     sync.Mutex
	processID int                 // 0 unless the process is running or paused
	killedID  int                 // of a killed process that is not reaped yet
	threads   map[int]threadState // by thread ID, as of the last ReadSchedulerState
}

// Start starts the gateway, which must not be running. If reboot is true, it clears the runtime directory first.
func (g *Gateway) Start(disk scenario.Disk, reboot bool) error {
	if g.launcher.options.Forwarder && g.Namespace == nil {
		return fmt.Errorf("gateway %s has no network namespace, so its forwarder would change this machine's routes", g.name)
	}
	g.diskMutex.Lock()
	defer g.diskMutex.Unlock()
	if err := g.reapKilledProcess(); err != nil {
		return err
	}
	if err := g.restoreDirectories(disk, reboot); err != nil {
		return fmt.Errorf("restore the disk of gateway %s: %w", g.name, err)
	}
	result := make(chan error)
	g.launcher.forkRequests <- func() { result <- g.Namespace.Run(g.forkProcess) }
	if err := <-result; err != nil {
		return fmt.Errorf("start gateway %s: %w", g.name, err)
	}
	return nil
}

func (g *Gateway) forkProcess() error {
	if err := g.CPUs.RestrictThread(); err != nil {
		return err
	}
	log, err := os.OpenFile(g.logPath, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer log.Close()
	binary, environment := g.launcher.options.Binary, os.Environ()
	if !g.hasStarted {
		binary, g.hasStarted = cmp.Or(g.launcher.options.PreviousBinary, binary), true
	}
	if g.HasOneProcessor {
		// A branch selects this value itself, but only after the runtime has started
		// more threads, of which 3,000 gateways would have more than a pid_max of 32,768.
		environment = append(environment, "GOMAXPROCS=1")
	}
	processID, err := syscall.ForkExec(binary, []string{
		binary, "run", "--config", filepath.Join(g.directory, settingsFileName),
	}, &syscall.ProcAttr{
		Env:   environment,
		Files: []uintptr{log.Fd(), log.Fd(), log.Fd()},
		// In its own process group, the gateway does not receive the terminal's signals.
		Sys: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true},
	})
	if err != nil {
		return fmt.Errorf("execute %s: %w", binary, err)
	}
	if g.Nice != 0 {
		setPriority(processID, g.Nice)
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.processID = processID
	return nil
}

// setPriority changes the main thread first, whose later threads inherit the policy, and then all threads that
// already exist. It fails only if they have ended, which CheckRunning reports, or if a negative nice is not permitted.
func setPriority(processID int, nice int32) {
	attributes := &unix.SchedAttr{Policy: unix.SCHED_NORMAL, Nice: nice}
	if nice > 0 {
		attributes.Policy = unix.SCHED_BATCH
	}
	_ = unix.SchedSetAttr(processID, attributes, 0)
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
	for _, thread := range threads {
		if threadID, err := strconv.Atoi(thread.Name()); err == nil {
			_ = unix.SchedSetAttr(threadID, attributes, 0)
		}
	}
}

// Kill sends SIGKILL. Like Pause and Resume, it has no effect if there is no process.
func (g *Gateway) Kill() error { return g.sendSignal(syscall.SIGKILL) }

// Pause sends SIGSTOP.
func (g *Gateway) Pause() error { return g.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (g *Gateway) Resume() error { return g.sendSignal(syscall.SIGCONT) }

func (g *Gateway) sendSignal(signal syscall.Signal) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.processID == 0 {
		return nil
	}
	if err := syscall.Kill(g.processID, signal); err != nil {
		return fmt.Errorf("send signal %d to gateway %s: %w", signal, g.name, err)
	}
	if signal == syscall.SIGKILL {
		g.processID, g.killedID = 0, g.processID
	}
	return nil
}

// CheckRunning returns an error, once, if the process has ended other than by Kill.
func (g *Gateway) CheckRunning() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.processID == 0 {
		return nil
	}
	status, hasEnded, err := waitForProcess(g.processID, syscall.WNOHANG)
	if err != nil || !hasEnded {
		return err
	}
	g.processID = 0
	cause := fmt.Sprintf("exited with code %d", status.ExitStatus())
	if status.Signaled() {
		cause = fmt.Sprintf("ended by signal %d (%[1]v)", status.Signal())
	}
	log, _ := os.ReadFile(g.logPath) // without the log, the cause is still reported
	return fmt.Errorf("gateway %s %s; %s ends with: %s", g.name, cause, g.logPath, bytes.TrimSpace(log[max(len(log)-logTailSize, 0):]))
}

func (g *Gateway) reapKilledProcess() error {
	g.mutex.Lock()
	killedID := g.killedID
	g.killedID = 0
	g.mutex.Unlock()
	if killedID == 0 {
		return nil
	}
	_, _, err := waitForProcess(killedID, 0)
	return err
}

func waitForProcess(processID, options int) (status syscall.WaitStatus, hasEnded bool, err error) {
	for {
		endedID, err := syscall.Wait4(processID, &status, options, nil)
		if !errors.Is(err, syscall.EINTR) {
			return status, endedID == processID, os.NewSyscallError("wait4", err)
		}
	}
}
