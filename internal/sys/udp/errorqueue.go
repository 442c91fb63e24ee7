package udp

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxErrorRetries bounds the repetitions of one system call, even under a flood of ICMP errors.
const maxErrorRetries = 4

// transferMessages makes a non-blocking sendmmsg or recvmmsg call.
//
// The option behind Queue.ReportsQueueDrops also queues every ICMP error, and fails the next call
// with it, whatever that call's destination. Such errors are discarded, and the call is repeated.
func (s *Socket) transferMessages(systemCall, descriptor uintptr, headers []messageHeader) (int, unix.Errno) {
	for retryCount := 0; ; retryCount++ {
		count, _, errno := unix.RawSyscall6(systemCall, descriptor,
			uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 {
			return int(count), 0
		}
		if !s.queue.ReportsQueueDrops || errno == unix.EAGAIN || errno == unix.ENOBUFS {
			return 0, errno
		}
		// Another goroutine may have taken the error that failed this call, so the first failure is always retried.
		hadErrors := discardErrors(descriptor)
		if retryCount == maxErrorRetries || (retryCount > 0 && !hadErrors) {
			return 0, errno
		}
	}
}

// discardErrors reports whether the socket's error queue had entries. It removes a bounded number.
func discardErrors(descriptor uintptr) bool {
	var headers [32]messageHeader
	_, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, descriptor,
		uintptr(unsafe.Pointer(&headers)), uintptr(len(headers)), unix.MSG_DONTWAIT|unix.MSG_ERRQUEUE, 0, 0)
	return errno == 0
}
