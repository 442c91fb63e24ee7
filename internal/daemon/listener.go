package daemon

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// apiSocketMode admits the gateway's user and group.
const apiSocketMode = 0o660

const acceptRetryInterval = 100 * time.Millisecond

// listenOnAPISocket replaces a socket that a dead process left at path, but no other file.
func listenOnAPISocket(path string) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path})
		if err == nil {
			_ = connection.Close()
		} else if errors.Is(err, unix.ECONNREFUSED) {
			_ = os.Remove(path) // Listen reports a failure.
		}
	}
	// The file inherits the descriptor's mode, so it is never accessible to other users.
	restrictMode := func(_, _ string, rawConn syscall.RawConn) (modeErr error) {
		err := rawConn.Control(func(descriptor uintptr) { modeErr = unix.Fchmod(int(descriptor), apiSocketMode) })
		return errors.Join(err, modeErr)
	}
	listener, err := (&net.ListenConfig{Control: restrictMode}).Listen(context.Background(), "unix", path)
	if err != nil {
		return nil, err
	}
	// The umask may have removed the group's write permission.
	if err := os.Chmod(path, apiSocketMode); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return rawListener{listener.(*net.UnixListener)}, nil
}

// retryingListener outlasts a lack of kernel memory. An HTTP server itself retries only after a lack of descriptors.
type retryingListener struct {
	net.Listener
}

func (l retryingListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if !errors.Is(err, unix.ENOMEM) && !errors.Is(err, unix.ENOBUFS) {
			return connection, err
		}
		time.Sleep(acceptRetryInterval)
	}
}

// rawListener accepts connections that read and write with raw system calls. Those of
// package net wake the runtime's monitor thread on every request (journal/wake-up-cost.md).
type rawListener struct {
	*net.UnixListener
}

func (l rawListener) Accept() (net.Conn, error) {
	connection, err := l.AcceptUnix()
	if err != nil {
		return nil, err
	}
	rawConn, err := connection.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return &rawConnection{Conn: connection, rawConn: rawConn}, nil
}

type rawConnection struct {
	net.Conn
	rawConn syscall.RawConn
}

func (c *rawConnection) SyscallConn() (syscall.RawConn, error) { return c.rawConn, nil }

func (c *rawConnection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	byteCount, err := transferBytes(c.rawConn.Read, unix.SYS_READ, buffer)
	if byteCount == 0 && err == nil {
		return 0, io.EOF
	}
	return byteCount, err
}

func (c *rawConnection) Write(buffer []byte) (int, error) {
	for offset := 0; offset < len(buffer); {
		byteCount, err := transferBytes(c.rawConn.Write, unix.SYS_WRITE, buffer[offset:])
		if err != nil {
			return offset, err
		}
		offset += byteCount
	}
	return len(buffer), nil
}

// transferBytes makes one successful read or write system call, and waits for readiness through poll.
func transferBytes(poll func(attempt func(descriptor uintptr) bool) error, systemCall uintptr, buffer []byte) (int, error) {
	var (
		byteCount uintptr
		errno     unix.Errno
	)
	err := poll(func(descriptor uintptr) bool {
		byteCount, _, errno = unix.RawSyscall(systemCall, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, errno
	}
	return int(byteCount), nil
}
