// Package affinity restricts threads to CPUs. It needs no privilege.
package affinity

import (
	"errors"
	"fmt"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// CPUs is a list of CPU numbers. Applying an empty list changes nothing.
type CPUs []int

// ListAllowedCPUs returns the CPUs on which the calling thread may run, in ascending order.
func ListAllowedCPUs() (CPUs, error) {
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	var cpus CPUs
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}

// RestrictThread restricts the calling thread, and the processes that it starts later, to c.
// The goroutine must be locked to its thread.
func (c CPUs) RestrictThread() error { return c.restrictThread(0) }

// RestrictProcess restricts all threads of the calling process to c.
func (c CPUs) RestrictProcess() error {
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if threadErr := c.restrictThread(thread.PID); !errors.Is(threadErr, unix.ESRCH) { // A thread may have ended.
			err = errors.Join(err, threadErr)
		}
	}
	return err
}

func (c CPUs) restrictThread(threadID int) error {
	if len(c) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, cpu := range c {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(threadID, &set); err != nil {
		return fmt.Errorf("restrict a thread to CPUs %v: %w", c, err)
	}
	return nil
}
