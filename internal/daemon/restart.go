package daemon

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/dataplane/forwarder"
)

// A restart in place replaces the program of the running process. Its TUN devices stay open, so the kernel keeps them and their
// routes, and neither VRRP nor a routing daemon notices. Sessions are not handed over: the new program makes new keys, as after a crash.

const (
	// descriptorsVariable lists the descriptors that the previous program has left open. Later releases read it too.
	descriptorsVariable = "PATHMESH_INHERITED_DESCRIPTORS"
	programCheckTimeout = 30 * time.Second
	// adoptionTimeout covers the first wake-up of the core, which opens the devices of the segments.
	adoptionTimeout = 2 * time.Second
)

// Restart lets a gateway restart in place. Its zero value does not.
type Restart struct {
	Signals <-chan os.Signal
	Program string // the path of the executable, which may have been replaced since the start
}

// RestartError is the result of Run after a signal of Options.Restart. The caller must call Execute.
type RestartError struct {
	program, settingsPath string
	descriptors           []int
}

func (e *RestartError) Error() string { return "the gateway is restarting" }

// Execute replaces the program of the process, and returns only if that fails.
func (e *RestartError) Execute() error {
	var numbers []string
	for _, descriptor := range e.descriptors {
		if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFD, 0); err == nil {
			numbers = append(numbers, strconv.Itoa(descriptor))
		}
	}
	signal.Ignore(unix.SIGHUP, unix.SIGUSR2) // The next program inherits that, until it has its handlers.
	environment := append(os.Environ(), descriptorsVariable+"="+strings.Join(numbers, " "))
	return fmt.Errorf("execute %s: %w", e.program, unix.Exec(e.program, []string{e.program, "run", "--config", e.settingsPath}, environment))
}

// inheritance is what the previous program has left. Without one, queues is empty.
type inheritance struct {
	queues *forwarder.InheritedQueues
	// hasGuard means that the kernel still has the previous program's guard and routes, so forwarding need not wait for them.
	hasGuard bool
	// waitForFilter returns once the previous program's locked filter is gone. The kernel needs tens of milliseconds for that.
	waitForFilter func()
}

// takeInheritance must precede the start of any other program.
func takeInheritance() inheritance {
	var descriptors []int
	for text := range strings.FieldsSeq(os.Getenv(descriptorsVariable)) {
		if descriptor, err := strconv.Atoi(text); err == nil && descriptor > unix.Stderr {
			unix.CloseOnExec(descriptor)
			descriptors = append(descriptors, descriptor)
		}
	}
	_ = os.Unsetenv(descriptorsVariable) // fails only for an invalid name
	queues, others := forwarder.NewInheritedQueues(descriptors)
	var closing sync.WaitGroup
	for _, descriptor := range others {
		closing.Go(func() { _ = unix.Close(descriptor) })
	}
	return inheritance{queues: queues, hasGuard: len(others) < len(descriptors), waitForFilter: closing.Wait}
}

// awaitRestart returns a *RestartError at the first signal for which the program accepts the settings file, or nil once ctx is done.
func (d *daemon) awaitRestart(ctx context.Context, options Options) error {
	defer time.AfterFunc(adoptionTimeout, d.inherited.queues.Close).Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-options.Restart.Signals:
		}
		if err := cmp.Or(checkProgram(ctx, options.Restart.Program, options.SettingsPath), checkIdentity(options.SettingsPath)); err != nil {
			d.live.logAlways(slog.LevelError, "gateway not restarted", "error", err)
			continue
		}
		d.live.logAlways(slog.LevelInfo, "gateway restarts in place", "program", options.Restart.Program)
		return &RestartError{program: options.Restart.Program, settingsPath: options.SettingsPath, descriptors: d.duplicateDescriptors()}
	}
}

// checkProgram also reads the program from the disk while the present one still forwards. Release 0.3, which cannot take over, lacks the command.
func checkProgram(ctx context.Context, program, settingsPath string) error {
	ctx, cancel := context.WithTimeout(ctx, programCheckTimeout)
	defer cancel()
	check := exec.CommandContext(ctx, program, "settings", "check", "--config", settingsPath)
	if output, err := check.CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w: %.1000s", check, err, strings.TrimSpace(string(output)))
	}
	return nil
}

// checkIdentity returns the error of a start that the key or the genesis file of the settings file would cause.
func checkIdentity(settingsPath string) error {
	next, err := settings.Load(settingsPath)
	if err != nil {
		return nil //nolint:nilerr // checkProgram judges the file, which may have fields of a later release.
	}
	return (&daemon{settings: next}).loadIdentity()
}

// duplicateDescriptors keeps the files whose closing would make the kernel delete a device or a table, and wait for that.
func (d *daemon) duplicateDescriptors() (descriptors []int) {
	duplicate := func(descriptor uintptr) { // The next program creates what it lacks.
		if copied, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, unix.Stderr+1); err == nil {
			descriptors = append(descriptors, copied)
		}
	}
	if d.devices != nil {
		d.devices.VisitDescriptors(duplicate)
		d.routeInstaller.VisitLockDescriptor(duplicate)
	}
	return descriptors
}
