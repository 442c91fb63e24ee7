// Package udp provides Linux UDP sockets with batched I/O (recvmmsg and
// sendmmsg), kernel receive timestamps, per-message local addresses,
// segmentation offload, and demultiplexing of one port by the first payload byte.
//
// I/O allocates nothing and uses raw non-blocking system calls. An ordinary Go
// system call wakes the runtime's monitor thread, which costs an otherwise idle
// process more than the call itself (journal/wake-up-cost.md).
package udp

import (
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Socket is a bound, unconnected UDP socket. It is safe for concurrent use if
// each goroutine has its own Reader or Writer.
type Socket struct {
	file             *os.File
	rawConn          syscall.RawConn
	queue            Queue
	isClosed         atomic.Bool
	isReadingStopped atomic.Bool
	localAddr        netip.AddrPort
	sources          *sourceTable // nil unless the source address is sticky
	group            *group       // nil unless the socket's datagrams can be coalesced with those of another class
	redirected       redirectQueue
}

func openSocket(options Options, queue Queue) (*Socket, error) {
	family := unix.AF_INET
	if options.Address.Addr().Is6() {
		family = unix.AF_INET6
	}
	descriptor, err := unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.IPPROTO_UDP)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	if err := setSocketOptions(descriptor, options, queue); err != nil {
		_ = unix.Close(descriptor)
		return nil, err
	}
	return newSocket(descriptor, queue)
}

// newSocket takes ownership of descriptor, which must be in blocking mode.
func newSocket(descriptor int, queue Queue) (*Socket, error) {
	// os.NewFile registers exactly the non-blocking descriptors with the runtime's
	// poller. All I/O passes MSG_DONTWAIT, so the mode has no other effect.
	err := unix.SetNonblock(descriptor, queue.Blocking)
	socket := &Socket{file: os.NewFile(uintptr(descriptor), "udp"), queue: queue}
	if err == nil {
		socket.rawConn, err = socket.file.SyscallConn()
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return socket, nil
}

// LocalAddr returns the bound address and port.
func (s *Socket) LocalAddr() netip.AddrPort { return s.localAddr }

// Close closes the socket. Blocked and later calls return an error that wraps os.ErrClosed.
func (s *Socket) Close() error {
	s.isClosed.Store(true)
	return s.file.Close()
}

// Control calls operation with the socket's file descriptor, which is valid only during the call.
func (s *Socket) Control(operation func(descriptor int) error) error {
	var operationErr error
	if err := s.rawConn.Control(func(descriptor uintptr) { operationErr = operation(int(descriptor)) }); err != nil {
		return s.wrapError("control", err)
	}
	return operationErr
}

// EnableTrafficClass makes the socket report Message.TrafficClass.
func (s *Socket) EnableTrafficClass() error {
	return s.Control(func(descriptor int) error {
		err := unix.SetsockoptInt(descriptor, unix.SOL_IP, unix.IP_RECVTOS, 1)
		if err == nil && s.localAddr.Addr().Is6() {
			err = unix.SetsockoptInt(descriptor, unix.SOL_IPV6, unix.IPV6_RECVTCLASS, 1)
		}
		return os.NewSyscallError("set IP_RECVTOS or IPV6_RECVTCLASS", err)
	})
}

// ReadDropCount returns the number of received messages that were dropped, mainly because the receive buffer was full.
func (s *Socket) ReadDropCount() (uint32, error) {
	var memoryInfo [unix.SK_MEMINFO_VARS]uint32
	err := s.Control(func(descriptor int) error {
		length := uint32(unsafe.Sizeof(memoryInfo))
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&memoryInfo)), uintptr(unsafe.Pointer(&length)), 0)
		if errno != 0 {
			return s.wrapError("read SO_MEMINFO", errno)
		}
		return nil
	})
	return memoryInfo[unix.SK_MEMINFO_DROPS] + s.redirected.dropCount.Load(), err
}

// ReadInterfaceIndex returns the index of the interface to which the socket is bound, or 0.
func (s *Socket) ReadInterfaceIndex() (index int, err error) {
	err = s.Control(func(descriptor int) error {
		index, err = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX)
		return os.NewSyscallError("read SO_BINDTOIFINDEX", err)
	})
	return index, err
}

func (s *Socket) wrapError(operation string, err error) error {
	if s.isClosed.Load() {
		err = os.ErrClosed // RawConn returns an unexported error for a closed file.
	}
	return fmt.Errorf("%s on UDP socket %s: %w", operation, s.localAddr, err)
}
