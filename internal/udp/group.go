package udp

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// Queue configures one socket of a group.
type Queue struct {
	// Blocking registers the socket with the Go runtime's poller. Reader.Read
	// requires it, and Writer.Flush then waits for buffer space instead of dropping.
	// Without it, the arrival of a datagram does not wake the process.
	Blocking bool
	// Coalesce enables UDP_GRO: one received Message may hold several datagrams.
	// The Reader's message size must then be MaxCoalescedSize.
	Coalesce bool
	// Priority is the SO_PRIORITY of sent packets, from 0 to 6. It selects the band of the interface's queue.
	Priority int
}

// ListenGroup binds one socket per queue to the same address and port. The kernel
// delivers each datagram to the socket whose index classify returns for the first
// payload byte. classify must be pure; it may be nil if there is one queue.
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
	var sources *sourceTable
	if options.StickySource && options.Address.Addr().IsUnspecified() {
		sources = newSourceTable()
	}
	for index, queue := range queues {
		socket, err := openSocket(options, queue)
		if err != nil {
			return nil, err
		}
		sockets = append(sockets, socket)
		err = socket.Control(func(descriptor int) (err error) {
			socket.localAddr, err = bindGroupMember(descriptor, options.Address, index, len(queues))
			return err
		})
		if err != nil {
			return nil, err
		}
		socket.sources, options.Address = sources, socket.localAddr
	}
	if len(sockets) > 1 {
		if err := sockets[0].AttachSelector(compileClassifier(classify)); err != nil {
			return nil, err
		}
	}
	return sockets, nil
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
	return newSocket(descriptor, queue.Blocking)
}

func setSocketOptions(descriptor int, options Options, queue Queue) error {
	address := options.Address.Addr()
	for _, option := range []struct {
		isRequired           bool
		name                 string
		level, number, value int
	}{
		{address.Is6(), "IPV6_V6ONLY", unix.SOL_IPV6, unix.IPV6_V6ONLY, 0},
		{address == netip.IPv6Unspecified(), "IPV6_RECVPKTINFO", unix.SOL_IPV6, unix.IPV6_RECVPKTINFO, 1},
		{address == netip.IPv4Unspecified(), "IP_PKTINFO", unix.SOL_IP, unix.IP_PKTINFO, 1},
		{options.Timestamps, "SO_TIMESTAMPNS", unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1},
		{queue.Coalesce, "UDP_GRO", unix.SOL_UDP, unix.UDP_GRO, 1},
		// For a datagram that may be fragmented, the kernel draws an IPv4 ID from an array that all CPUs
		// share. Writer restores the default mode when the first datagram exceeds a path's MTU.
		{!queue.Coalesce, "IP_MTU_DISCOVER", unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO},
		{queue.Priority != 0, "SO_PRIORITY", unix.SOL_SOCKET, unix.SO_PRIORITY, queue.Priority},
	} {
		if !option.isRequired {
			continue
		}
		if err := unix.SetsockoptInt(descriptor, option.level, option.number, option.value); err != nil {
			return fmt.Errorf("set %s: %w", option.name, err)
		}
	}
	if options.Interface != "" {
		if err := unix.BindToDevice(descriptor, options.Interface); err != nil {
			return fmt.Errorf("bind to interface %q: %w", options.Interface, err)
		}
	}
	if options.BufferSize == 0 {
		return nil
	}
	return errors.Join(
		setBufferSize(descriptor, unix.SO_RCVBUFFORCE, unix.SO_RCVBUF, options.BufferSize),
		setBufferSize(descriptor, unix.SO_SNDBUFFORCE, unix.SO_SNDBUF, options.BufferSize),
	)
}

func setBufferSize(descriptor, privilegedOption, cappedOption, size int) error {
	if unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, privilegedOption, size) == nil {
		return nil
	}
	return os.NewSyscallError("set buffer size", unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, cappedOption, size))
}

// bindGroupMember returns the bound address. The first member enables SO_REUSEPORT only
// after it has bound, so that it fails with EADDRINUSE instead of joining another process's group.
func bindGroupMember(descriptor int, address netip.AddrPort, index, memberCount int) (netip.AddrPort, error) {
	bind := func() error { return os.NewSyscallError("bind", unix.Bind(descriptor, newSockaddr(address))) }
	enableReuse := func() error {
		return os.NewSyscallError("set SO_REUSEPORT", unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
	}
	var err error
	switch {
	case memberCount == 1:
		err = bind()
	case index == 0:
		err = errors.Join(bind(), enableReuse())
	default:
		err = errors.Join(enableReuse(), bind())
	}
	if err != nil {
		return netip.AddrPort{}, err
	}
	return readBoundAddress(descriptor)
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

// compileClassifier returns a classic BPF program with one comparison per run of byte values of equal class.
func compileClassifier(classify func(firstByte byte) int) []unix.SockFilter {
	returnClass := func(value byte) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: uint32(classify(value))}
	}
	program := []unix.SockFilter{{Code: unix.BPF_LD | unix.BPF_B | unix.BPF_ABS}}
	for value := range byte(math.MaxUint8) {
		if classify(value) != classify(value+1) {
			skipIfGreater := unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: uint32(value), Jt: 1}
			program = append(program, skipIfGreater, returnClass(value))
		}
	}
	return append(program, returnClass(math.MaxUint8))
}
