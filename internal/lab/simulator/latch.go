package simulator

import (
	"math"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// yieldInterval is how often a waiting thread offers its processor to the garbage collector and to other goroutines.
	yieldInterval = time.Millisecond

	futexWaitPrivate = 128
	futexWakePrivate = 129
)

// latch is a one-time event. The zero value is not set. It is safe for concurrent use.
//
// Its waiters sleep in the kernel and keep their processors, so one system call wakes them all. The runtime
// would wake them one after another, which takes about as long as a window's work. See journal/simulator.md.
type latch struct{ state atomic.Uint32 }

func (l *latch) set() {
	l.state.Store(1)
	_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&l.state)), futexWakePrivate, math.MaxInt32)
}

func (l *latch) waitUntilSet() {
	timeout := unix.NsecToTimespec(int64(yieldInterval))
	for l.state.Load() == 0 {
		// Each error means that the state must be read again: it has changed, or a signal or the timeout ended the wait.
		_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&l.state)), futexWaitPrivate, 0, uintptr(unsafe.Pointer(&timeout)), 0, 0)
		// This is the loop's only preemption point. The collector's signal merely interrupts the wait, and is repeated sooner than the timeout.
		if l.state.Load() == 0 {
			runtime.Gosched()
		}
	}
}
