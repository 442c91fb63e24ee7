package mesh

import "net/netip"

// Urgency tells the receiver of a datagram whether to wake for it.
type Urgency uint8

const (
	// Routine datagrams stay in the socket buffer until the receiver next wakes, for at most one tick.
	Routine Urgency = iota
	// Urgent datagrams wake the receiver on arrival.
	Urgent
)

// Datagram is one UDP datagram on a local uplink. Payload is valid only during
// the call that passes the datagram, and the callee may modify it in place.
type Datagram struct {
	Uplink      UplinkIndex
	HopLimit    uint8          // the IP hop limit of a sent datagram; 0 selects the default
	Remote      netip.AddrPort // the source of a received datagram, the destination of a sent one
	Payload     []byte
	ArrivalTime Time // when the kernel received the datagram; 0 on a sent datagram
	// TransferTunnel is set for a sent datagram that is part of a long message, which may wait for critical data.
	TransferTunnel Path
}

// The sizes of a datagram's IP and UDP headers.
const (
	IPv4HeadersSize = 28
	IPv6HeadersSize = 48
)

// GetHeadersSize returns the size of the IP and UDP headers of a datagram from or to endpoint.
func GetHeadersSize(endpoint netip.AddrPort) int {
	if endpoint.Addr().Is4() {
		return IPv4HeadersSize
	}
	return IPv6HeadersSize
}

// DatagramSender transmits datagrams without blocking. It may drop them.
type DatagramSender interface {
	SendDatagram(datagram Datagram)
}

// Executor runs blocking work, such as a disk write, outside the routing core.
type Executor interface {
	// Submit queues job. Jobs run one at a time in submission order and must not
	// access the core's state. onDone runs later, serialized with all other calls
	// into the core, and never inside Submit.
	Submit(job func() error, onDone func(now Time, err error))
}
