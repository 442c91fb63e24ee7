package simulator

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// spinTime is how long a thread polls a latch before it blocks. It exceeds a hub's tick, the longest
	// regular wait, because waking the blocked threads takes about as long as a window's work. See journal/simulator.md.
	spinTime = 20 * time.Millisecond
	// yieldInterval is how often a polling thread offers its core to the garbage collector and to other processes.
	yieldInterval = 50 * time.Microsecond
)

// latch is a one-time event whose waiters spin before they block. It is safe for concurrent use.
type latch struct {
	isSet   atomic.Bool
	channel chan struct{}
}

func (l *latch) set() {
	l.isSet.Store(true)
	close(l.channel)
}

func (l *latch) waitUntilSet() {
	for startTime := time.Now(); time.Since(startTime) < spinTime; {
		if l.pollUntilSet(yieldInterval) {
			return
		}
		runtime.Gosched()
		unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0)
	}
	<-l.channel
}

// pollUntilSet reports whether the latch was set within timeout.
func (l *latch) pollUntilSet(timeout time.Duration) bool {
	for startTime := time.Now(); !l.isSet.Load(); {
		if time.Since(startTime) >= timeout {
			return false
		}
	}
	return true
}
