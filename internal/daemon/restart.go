package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/buildinfo"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/sys/systemd"
)

// The handover (handover.go) takes one of two ways. A restart in place replaces the program of the running process.
// A gateway that systemd stops leaves its descriptors in that program's store, which keeps them only for a restart.
// A crash hands over nothing, so the kernel deletes the devices, and VRRP and routing daemons notice.

const (
	programCheckTimeout = 30 * time.Second
	// adoptionTimeout covers the first wake-up of the core, which opens the devices of the segments.
	adoptionTimeout = 2 * time.Second
)

// errStopRequested ends the tasks for a stop or a restart.
var errStopRequested = errors.New("stop requested")

// Restart lets a gateway hand over to another program. Its zero value does not.
type Restart struct {
	Signals     <-chan os.Signal
	Program     string // the path of the executable, which may have been replaced since the start
	Inheritance *Inheritance
}

// execute replaces the program of the process with the one at path, and returns only if that fails.
func execute(path, settingsPath string, descriptors []int) error {
	var numbers []string
	for _, descriptor := range descriptors {
		if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETFD, 0); err == nil {
			numbers = append(numbers, strconv.Itoa(descriptor))
		}
	}
	signal.Ignore(unix.SIGHUP, unix.SIGUSR2) // The next program inherits that, until it has its handlers.
	environment := append(os.Environ(), descriptorsVariable+"="+strings.Join(numbers, " "))
	return fmt.Errorf("execute %s: %w", path, unix.Exec(path, []string{os.Args[0], "run", "--config", settingsPath}, environment))
}

// RevertProgram executes the previous program if there is one and this one has failed to start. Otherwise it returns failure.
// That program inherits nothing, so it does not revert in turn.
func (i *Inheritance) RevertProgram(failure error, settingsPath string) error {
	if failure == nil || i.previousProgram == nil {
		return failure
	}
	fmt.Fprintf(os.Stderr, "pathmesh: the previous program resumes, because this one failed to start: %v\n", failure)
	return errors.Join(failure, execute(i.previousProgram.Name(), settingsPath, nil))
}

// confirmStart releases what no part of the gateway has adopted.
func (i *Inheritance) confirmStart() {
	if i.previousProgram != nil {
		_ = i.previousProgram.Close()
		i.previousProgram = nil
	}
	i.ports.Close()
	time.AfterFunc(adoptionTimeout, i.queues.Close)
}

// NotifyStarted tells systemd, if that supervises the process, that the gateway runs.
func NotifyStarted() error { return notifyStatus("started") }

// notifyStatus sets a text that differs at each call. packaging/restart-gateway waits for that.
func notifyStatus(event string) error {
	return systemd.NotifyReady(fmt.Sprintf("%s at %s, running %s", event, time.Now().Format(time.RFC3339Nano), buildinfo.Version()))
}

// awaitStop returns errStopRequested once ctx is done, or at the first signal for which the program accepts the settings file.
// It sets d.handover if the next program is to get one. It returns nil if taskCtx ends first.
func (d *daemon) awaitStop(ctx, taskCtx context.Context, options Options) error {
	program := options.Restart.Program
	for {
		select {
		case <-taskCtx.Done():
			return nil
		case <-ctx.Done():
			// A program that cannot take over would find its ports in use.
			if program != "" && systemd.IsSupervising() && (isRunningProgram(program) || checkProgram(taskCtx, program, options.SettingsPath) == nil) {
				d.handover = new(handover)
			}
			return errStopRequested
		case <-options.Restart.Signals:
		}
		if err := cmp.Or(checkProgram(ctx, program, options.SettingsPath), checkIdentity(options.SettingsPath)); err != nil {
			d.live.logAlways(slog.LevelError, "gateway not restarted", "error", err)
			_ = notifyStatus("not restarted") // The log has the cause.
			continue
		}
		d.live.logAlways(slog.LevelInfo, "gateway restarts in place", "program", program)
		d.handover = new(handover)
		return errStopRequested
	}
}

// handOver passes descriptors to systemd if a stop was requested, and otherwise executes the next program, or failing that this one again.
func handOver(ctx context.Context, descriptors []int, options Options) error {
	select {
	case <-ctx.Done():
		return systemd.StoreDescriptors(descriptors)
	default:
		fmt.Fprintln(options.LogOutput, "pathmesh:", execute(options.Restart.Program, options.SettingsPath, descriptors))
		return execute("/proc/self/exe", options.SettingsPath, descriptors)
	}
}

func isRunningProgram(path string) bool {
	running, runningErr := os.Stat("/proc/self/exe")
	installed, installedErr := os.Stat(path)
	return runningErr == nil && installedErr == nil && os.SameFile(running, installed)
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
