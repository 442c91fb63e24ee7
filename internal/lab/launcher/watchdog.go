package launcher

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// watchdogScript removes the directory $0 when its input ends. The kernel kills the
// gateways a moment later than it closes that pipe, so one of them may still create a file.
const watchdogScript = `read -r _; rm -rf -- "$0" 2>/dev/null || { sleep 1; rm -rf -- "$0"; }`

// startWatchdog starts a process that removes directory when this process ends, even by SIGKILL.
// The returned function makes it do so at once, and waits for it.
func startWatchdog(directory string) (removeDirectory func() error, err error) {
	command := exec.Command("/bin/sh", "-c", watchdogScript, directory)
	// In its own process group, it does not receive the terminal's signals.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start the process that removes %s: %w", directory, err)
	}
	return func() error {
		_ = input.Close()
		_ = command.Wait() // RemoveAll repeats the work, and names the cause of a failure
		return os.RemoveAll(directory)
	}, nil
}
