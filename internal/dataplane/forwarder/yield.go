package forwarder

import (
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// yielder lets a busy goroutine give its processor to those whose files have become readable. runtime.Gosched does not:
// while any goroutine is runnable, the runtime polls files only every 10 ms. So a yielder waits for a file itself.
type yielder struct {
	file    *os.File // an eventfd; nil if it could not be created
	rawConn syscall.RawConn
	// signalOnce is the callback for rawConn, allocated once.
	signalOnce func(descriptor uintptr) (isDone bool)
}

func newYielder() *yielder {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return new(yielder)
	}
	y, isWaiting := &yielder{file: os.NewFile(uintptr(descriptor), "eventfd")}, false
	y.rawConn, _ = y.file.SyscallConn() // fails only for a nil file
	y.signalOnce = func(descriptor uintptr) bool {
		isWaiting = !isWaiting
		if isWaiting {
			// The poller is edge-triggered, so the counter need never be read.
			increment := uint64(1)
			_, _, errno := unix.RawSyscall(unix.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
			isWaiting = errno == 0
		}
		return !isWaiting
	}
	return y
}

// yieldProcessor is not safe for concurrent use.
func (y *yielder) yieldProcessor() {
	if y.file == nil || y.rawConn.Read(y.signalOnce) != nil {
		runtime.Gosched()
	}
}

func (y *yielder) close() {
	if y.file != nil {
		_ = y.file.Close()
	}
}
