// Package affinity restricts threads to CPUs. It needs no privilege.
package affinity

import (
	"errors"
	"fmt"
	"os"
	"strconv"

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

// RestrictThread restricts a thread, and the threads and processes that it starts later, to c.
// A threadID of 0 is the calling thread, to which the goroutine must be locked.
func (c CPUs) RestrictThread(threadID int) error {
	if len(c) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, cpu := range c {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(threadID, &set); err != nil {
		return fmt.Errorf("restrict thread %d to CPUs %v: %w", threadID, c, err)
	}
	return nil
}

// RestrictProcess restricts all threads of this process to c.
func (c CPUs) RestrictProcess() error { return UpdateThreads(os.Getpid(), c.RestrictThread) }

// UpdateThreads calls update for each thread of a process, including those that start
// meanwhile. It ignores unix.ESRCH, which means that the thread has ended.
func UpdateThreads(processID int, update func(threadID int) error) error {
	isUpdated := map[int]bool{}
	for previousCount := -1; previousCount < len(isUpdated); {
		previousCount = len(isUpdated)
		entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", processID))
		if err != nil {
			return err
		}
		for _, entry := range entries {
			threadID, err := strconv.Atoi(entry.Name())
			if err == nil && !isUpdated[threadID] {
				isUpdated[threadID], err = true, update(threadID)
			}
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}
