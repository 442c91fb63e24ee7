package udp

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// ListenGroup binds one socket per queue to the same address and port. The kernel
// delivers each datagram to the socket whose index classify returns for the first
// payload byte. classify must be pure; it may be nil if there is one queue.
// The kernel classifies a coalesced message as a whole, and Reader corrects that (redirect.go).
// The sockets must be closed together, because closing one renumbers the others.
func ListenGroup(options Options, queues []Queue, classify func(firstByte byte) int) (_ []*Socket, err error) {
	var sockets []*Socket
	defer func() {
		if err != nil {
			for _, socket := range sockets {
				_ = socket.Close()
			}
			err = fmt.Errorf("listen on UDP address %s: %w", options.Address, err)
		}
	}()
	if !options.Address.IsValid() {
		return nil, unix.EINVAL
	}
	options.Address = netip.AddrPortFrom(options.Address.Addr().Unmap(), options.Address.Port())
	sources := options.newSourceTable()
	sharing := exclusivePort
	if len(queues) > 1 {
		sharing = createGroup
	}
	for _, queue := range queues {
		socket, err := openSocket(options, queue)
		if err != nil {
			return nil, err
		}
		sockets = append(sockets, socket)
		if err := socket.bindAddress(options.Address, sharing); err != nil {
			return nil, err
		}
		socket.sources, options.Address, sharing = sources, socket.localAddr, joinGroup
	}
	if len(sockets) > 1 {
		if err := sockets[0].AttachSelector(compileClassifier(queues, classify)); err != nil {
			return nil, err
		}
		for _, socket := range sockets {
			socket.discardQueuedDatagrams() // those that arrived before the selector may be of any class
		}
	}
	if len(sockets) > 1 && options.Coalesce {
		linkSockets(sockets, classify)
	}
	return sockets, nil
}

// discardQueuedDatagrams stops after maxDiscardCount datagrams, so that a flood cannot block it.
func (s *Socket) discardQueuedDatagrams() {
	const maxDiscardCount = 1024
	_ = s.Control(func(descriptor int) (err error) { // ends with EAGAIN
		for count := 0; count < maxDiscardCount && err == nil; count++ {
			_, _, err = unix.Recvfrom(descriptor, nil, unix.MSG_DONTWAIT)
		}
		return err
	})
}

// portSharing is how a socket shares its port through SO_REUSEPORT.
type portSharing int

const (
	exclusivePort portSharing = iota
	// createGroup enables SO_REUSEPORT only after binding, so that it fails with EADDRINUSE instead of joining another process's group.
	createGroup
	joinGroup
)

// bindAddress also sets s.localAddr.
func (s *Socket) bindAddress(address netip.AddrPort, sharing portSharing) error {
	return s.Control(func(descriptor int) (err error) {
		bind := func() error { return os.NewSyscallError("bind", unix.Bind(descriptor, newSockaddr(address))) }
		enableReuse := func() error {
			return os.NewSyscallError("set SO_REUSEPORT", unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
		}
		switch sharing {
		case exclusivePort:
			err = bind()
		case createGroup:
			err = errors.Join(bind(), enableReuse())
		case joinGroup:
			err = errors.Join(enableReuse(), bind())
		}
		if err == nil {
			s.localAddr, err = readBoundAddress(descriptor)
		}
		return err
	})
}

// AttachSelector sets the classic BPF program that returns, for each datagram, the index
// of the receiving socket among those that share the port of s, in the order in which they were bound.
func (s *Socket) AttachSelector(instructions []unix.SockFilter) error {
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	return s.Control(func(descriptor int) error {
		return os.NewSyscallError("set SO_ATTACH_REUSEPORT_CBPF",
			unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &program))
	})
}
