package apiserver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// streamSocket is a connected Unix socket that wakes the process only when it becomes readable. The runtime's poller also
// watches for writability, which the kernel signals whenever the client reads a response (journal/flow-api.md).
// One goroutine may read while another writes, and Close interrupts both.
type streamSocket struct {
	socket    *os.File // not in the runtime's poller
	epoll     *os.File // in the runtime's poller; watches socket for input
	rawSocket syscall.RawConn
	rawEpoll  syscall.RawConn
	ctx       context.Context // ends at Close
	cancel    context.CancelFunc
}

// newStreamSocket duplicates the descriptor of connection. The caller must close connection without further use.
func newStreamSocket(connection net.Conn) (*streamSocket, error) {
	descriptor, err := duplicateDescriptor(connection)
	if err != nil {
		return nil, err
	}
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		// os.NewFile adds only a non-blocking descriptor to the runtime's poller.
		err = errors.Join(unix.SetNonblock(descriptor, false), unix.SetNonblock(epoll, true),
			unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN}))
	}
	s := &streamSocket{socket: os.NewFile(uintptr(descriptor), "flow stream"), epoll: os.NewFile(uintptr(epoll), "epoll")}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	var socketErr, epollErr error
	s.rawSocket, socketErr = s.socket.SyscallConn()
	s.rawEpoll, epollErr = s.epoll.SyscallConn()
	if err := errors.Join(err, socketErr, epollErr); err != nil {
		s.Close()
		return nil, fmt.Errorf("watch the stream's socket: %w", err)
	}
	return s, nil
}

func duplicateDescriptor(connection net.Conn) (duplicate int, err error) {
	source, ok := connection.(syscall.Conn)
	if !ok {
		return 0, fmt.Errorf("a connection of type %T has no descriptor", connection)
	}
	rawConn, err := source.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := rawConn.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, errors.Join(controlErr, os.NewSyscallError("fcntl", err))
}

func (s *streamSocket) Close() {
	s.cancel()
	_, _ = s.epoll.Close(), s.socket.Close()
}

func (s *streamSocket) Read(buffer []byte) (byteCount int, err error) {
	pollErr := s.rawEpoll.Read(func(uintptr) bool {
		byteCount, err = s.tryTransfer(unix.SYS_RECVFROM, buffer)
		return !errors.Is(err, unix.EAGAIN)
	})
	switch {
	case pollErr != nil:
		return 0, pollErr
	case byteCount == 0 && err == nil && len(buffer) > 0:
		return 0, io.EOF
	}
	return byteCount, err
}

func (s *streamSocket) Write(data []byte) (int, error) {
	byteCount, err := s.tryTransfer(unix.SYS_SENDTO, data)
	if byteCount == len(data) || err != nil && !errors.Is(err, unix.EAGAIN) {
		return byteCount, err
	}
	// The socket's buffer is full, so a duplicate in the runtime's poller writes the remainder.
	polled, err := net.FileConn(s.socket)
	if err != nil {
		return byteCount, err
	}
	defer polled.Close()
	defer context.AfterFunc(s.ctx, func() { _ = polled.Close() })()
	remainderCount, err := polled.Write(data[byteCount:])
	return byteCount + remainderCount, err
}

// tryTransfer makes one non-blocking recvfrom or sendto system call, which does not wake the runtime's monitor thread.
func (s *streamSocket) tryTransfer(systemCall uintptr, buffer []byte) (int, error) {
	var result struct {
		byteCount uintptr
		errno     unix.Errno
	}
	err := s.rawSocket.Control(func(descriptor uintptr) {
		result.byteCount, _, result.errno = unix.RawSyscall6(systemCall, descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	})
	if result.errno != 0 {
		return 0, result.errno
	}
	return int(result.byteCount), err
}
