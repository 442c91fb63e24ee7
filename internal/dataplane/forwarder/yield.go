package forwarder

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// timeSlice is about the longest that a goroutine with bulk traffic keeps a call or the routing core from a processor.
const timeSlice = 500 * time.Microsecond

// yielder lets a busy goroutine give its processor to those whose files have become readable. runtime.Gosched does not:
// while any goroutine is runnable, the runtime polls files only every 10 ms. So a yielder waits for a file itself.
// The zero value is ready, and it is not safe for concurrent use.
type yielder struct {
	workTime time.Duration // since the last yield
	file     *os.File      // an eventfd; nil until the first yield
	rawConn  syscall.RawConn
	// signalOnce is the callback for rawConn, allocated once.
	signalOnce func(descriptor uintptr) (isDone bool)
}

// countWork yields after each timeSlice of work.
func (y *yielder) countWork(duration time.Duration) {
	if y.workTime += duration; y.workTime >= timeSlice {
		y.workTime = 0
		y.yieldProcessor()
	}
}

func (y *yielder) openFile() {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return
	}
	y.file = os.NewFile(uintptr(descriptor), "eventfd")
	isWaiting := false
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
}

func (y *yielder) yieldProcessor() {
	if y.file == nil {
		y.openFile()
	}
	if y.file == nil || y.rawConn.Read(y.signalOnce) != nil {
		runtime.Gosched()
	}
}

func (y *yielder) close() {
	if y.file != nil {
		_ = y.file.Close()
	}
}
