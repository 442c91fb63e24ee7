package launcher

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// ReadCPUTime returns the user plus system time of the current process. It returns false if there is none.
func (g *Gateway) ReadCPUTime() (time.Duration, bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.processID == 0 {
		return 0, false
	}
	cpuTime, err := ReadProcessCPUTime(g.processID)
	return cpuTime, err == nil
}

// ReadProcessCPUTime reads the CPU clock of a process, because /proc/PID/stat counts in steps of 10 ms.
func ReadProcessCPUTime(processID int) (time.Duration, error) {
	const schedulerClock = 2 // CPUCLOCK_SCHED, as in clock_getcpuclockid(3)
	var reading unix.Timespec
	err := unix.ClockGettime(int32(^processID<<3|schedulerClock), &reading)
	return time.Duration(reading.Nano()), os.NewSyscallError("clock_gettime", err)
}

// ReadMemory returns the proportional set size of the current process in bytes, or 0 if there is none.
func (g *Gateway) ReadMemory() int64 {
	g.mutex.Lock()
	processID := g.processID
	g.mutex.Unlock()
	// The read can wait for the process's memory lock, so the ID is checked again afterwards.
	rollup, err := os.ReadFile(fmt.Sprintf("/proc/%d/smaps_rollup", processID))
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if err != nil || g.processID != processID {
		return 0
	}
	_, field, _ := strings.Cut(string(rollup), "\nPss:")
	var kibibytes int64
	if _, err := fmt.Sscan(field, &kibibytes); err != nil {
		return 0
	}
	return kibibytes << 10
}
