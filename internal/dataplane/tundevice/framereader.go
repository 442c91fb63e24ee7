package tundevice

import (
	"errors"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// frameReader reads one queue of a TUN device with raw system calls, as the package udp does. Unlike the TUN library, it
// leaves an offloaded packet whole, so that reading costs only the kernel's copy. It is not safe for concurrent use.
type frameReader struct {
	file    *os.File
	rawConn syscall.RawConn

	// The callback for rawConn, allocated once, with its arguments and results.
	readOnce func(descriptor uintptr) (isDone bool)
	buffer   []byte
	mayBlock bool
	size     uintptr
	errno    unix.Errno
}

// newFrameReader takes ownership of descriptor, which must be non-blocking.
func newFrameReader(descriptor int) (*frameReader, error) {
	r := &frameReader{file: os.NewFile(uintptr(descriptor), cloneDevicePath)}
	var err error
	if r.rawConn, err = r.file.SyscallConn(); err != nil {
		return nil, errors.Join(err, r.file.Close())
	}
	r.readOnce = func(descriptor uintptr) bool {
		r.size, _, r.errno = unix.RawSyscall(unix.SYS_READ, descriptor, uintptr(unsafe.Pointer(&r.buffer[0])), uintptr(len(r.buffer)))
		return r.errno != unix.EAGAIN || !r.mayBlock
	}
	return r, nil
}

// ReadFrame implements Queue.
func (r *frameReader) ReadFrame(buffer []byte, mayBlock bool) (int, error) {
	r.buffer, r.mayBlock = buffer, mayBlock
	if err := r.rawConn.Read(r.readOnce); err != nil {
		return 0, err
	}
	switch r.errno {
	case 0:
		return min(int(r.size), len(buffer)), nil
	case unix.EAGAIN, unix.EINTR, unix.EINVAL: // With EINVAL, the kernel has dropped a packet whose offload it cannot describe.
		return 0, nil
	default:
		return 0, &os.PathError{Op: "read", Path: cloneDevicePath, Err: r.errno}
	}
}
