package scheduler

import (
	"sync"

	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
)

// packetOverhead is about the memory of a queued Packet besides its payload, with a flow of its own.
const packetOverhead = 256

// Label is what a Scheduler needs to know of a payload.
type Label struct {
	Route datapath.Route
	// HostID and FlowID are hashes that identify the units of fairness.
	HostID, FlowID uint64
	// WireSize is the number of bytes that the payload occupies on the uplink.
	WireSize     int
	TrafficClass ippacket.TrafficClass
	// HeaderSize is the number of bytes of the payload that precede its IP packet.
	HeaderSize uint8
	// HasCopies and RepairPolicyID select the method of the path's mesh.RepairPlan. The ID is 0 for a payload that is never repaired.
	HasCopies      bool
	RepairPolicyID uint32
	// KernelID identifies a packet on BreakoutPath within the kernel's queue.
	KernelID uint32
	// Transfer is set if the payload is a sealed datagram of the routing core (transfer.go).
	Transfer *TransferHop
}

// Packet is a queued payload.
type Packet struct {
	Label
	Payload []byte
	// IsMarked means that the sender must set the ECN field to CE, in place of a drop.
	IsMarked bool

	path        *pathState // nil for a transit packet and for a copy
	enqueueTime mesh.Time
	next        *Packet
}

var packetPool = sync.Pool{New: func() any { return new(Packet) }}

func newPacket(label *Label, payload []byte, path *pathState) *Packet {
	packet := packetPool.Get().(*Packet)
	*packet = Packet{Label: *label, Payload: append(packet.Payload[:0], payload...), path: path}
	return packet
}

func (p *Packet) getMemorySize() int { return cap(p.Payload) + packetOverhead }
