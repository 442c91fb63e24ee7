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
