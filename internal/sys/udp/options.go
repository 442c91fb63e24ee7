package udp

import (
	"errors"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Options configures a socket.
type Options struct {
	// Address is the local address. Port 0 selects a free port. The address "::" accepts IPv4 and IPv6.
	Address netip.AddrPort
	// Interface, if not empty, restricts the socket to one network interface.
	Interface string
	// BufferSize, if not 0, is the size in bytes of each kernel buffer. Without
	// CAP_NET_ADMIN the kernel caps it at net.core.rmem_max and net.core.wmem_max.
	BufferSize int
	// Timestamps enables Message.Timestamp.
	Timestamps bool
	// StickySource makes a wildcard socket send to each remote endpoint from the
	// local address at which that endpoint last reached it.
	StickySource bool
	// Coalesce enables UDP_GRO: one received Message may hold several datagrams. Every Reader's message
	// size must then be MaxCoalescedSize. It applies to a whole group, because the kernel consults
	// a socket of its own choice, not the classifier's, when it decides whether to coalesce.
	Coalesce bool

	isBound bool // and so refuses IPV6_V6ONLY, and has its interface
}

// newSourceTable returns nil unless the source address is sticky.
func (o *Options) newSourceTable() *sourceTable {
	if o.StickySource && o.Address.Addr().Unmap().IsUnspecified() {
		return newSourceTable()
	}
	return nil
}

// Queue configures one socket of a group.
type Queue struct {
	// Sharding makes this queue the first of Sharding.Count consecutive ones that are one class.
	// The site ID in bytes 1 to 3 of a datagram selects among them.
	Sharding mesh.Sharding
	// Blocking registers the socket with the Go runtime's poller, which Reader.Read
	// requires. Without it, the arrival of a datagram does not wake the process.
	Blocking bool
	// ProbesMTU leaves path MTU discovery to the caller (RFC 8899). The kernel then ignores
	// ICMP errors, fragments nothing, and refuses a datagram above the interface's MTU.
	ProbesMTU bool
	// ReportsQueueDrops makes a send fail with ENOBUFS if the interface's queue refuses it. Otherwise it seems to succeed.
	ReportsQueueDrops bool
	// OnRedirect, if not nil, is called when another socket's Reader has passed datagrams to this one. It must not block.
	OnRedirect func()
	// Priority is the SO_PRIORITY of sent packets, from 0 to 6. It selects the band of the interface's queue.
	Priority int
}

func setSocketOptions(descriptor int, options Options, queue Queue) error {
	address := options.Address.Addr().Unmap()
	for _, option := range []struct {
		isRequired           bool
		name                 string
		level, number, value int
	}{
		{address.Is6() && !options.isBound, "IPV6_V6ONLY", unix.SOL_IPV6, unix.IPV6_V6ONLY, 0},
		{address == netip.IPv6Unspecified(), "IPV6_RECVPKTINFO", unix.SOL_IPV6, unix.IPV6_RECVPKTINFO, 1},
		{address == netip.IPv4Unspecified(), "IP_PKTINFO", unix.SOL_IP, unix.IP_PKTINFO, 1},
		{options.Timestamps, "SO_TIMESTAMPNS", unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1},
		{options.Coalesce, "UDP_GRO", unix.SOL_UDP, unix.UDP_GRO, 1},
		// For a datagram that may be fragmented, the kernel draws an IPv4 ID from an array that all CPUs
		// share. Writer restores the default mode when the first datagram exceeds a path's MTU.
		{!queue.ProbesMTU, "IP_MTU_DISCOVER", unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO},
		{queue.ProbesMTU, "IP_MTU_DISCOVER", unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE},
		{queue.ProbesMTU && address.Is6(), "IPV6_MTU_DISCOVER", unix.SOL_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE},
		{queue.ReportsQueueDrops, "IP_RECVERR", unix.SOL_IP, unix.IP_RECVERR, 1},
		{queue.ReportsQueueDrops && address.Is6(), "IPV6_RECVERR", unix.SOL_IPV6, unix.IPV6_RECVERR, 1},
		{queue.Priority != 0, "SO_PRIORITY", unix.SOL_SOCKET, unix.SO_PRIORITY, queue.Priority},
	} {
		if !option.isRequired {
			continue
		}
		if err := unix.SetsockoptInt(descriptor, option.level, option.number, option.value); err != nil {
			return fmt.Errorf("set %s: %w", option.name, err)
		}
	}
	if options.Interface != "" && !options.isBound {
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
