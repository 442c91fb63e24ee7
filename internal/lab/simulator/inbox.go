package simulator

import (
	"container/heap"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// packet is a datagram between its transmission and the receiver's read.
type packet struct {
	next *packet // in a packetStack
	// readableTime is arrivalTime, or the end of the window in which the packet was sent if that is later.
	readableTime time.Duration
	// sequenceNumber is unique in a run and orders packets of equal readableTime.
	sequenceNumber uint64
	urgency        mesh.Urgency
	toUplink       mesh.UplinkIndex
	from           scenario.UplinkID

	sendTime, arrivalTime time.Duration
	source, destination   netip.AddrPort
	payload               []byte
	// inlinePayload backs payload until a larger packet replaces it, which saves a probe one cache miss.
	inlinePayload [112]byte
}

var packetPool = sync.Pool{New: func() any {
	p := new(packet)
	p.payload = p.inlinePayload[:0]
	return p
}}

func (p *packet) isBefore(other *packet) bool {
	return p.readableTime < other.readableTime || (p.readableTime == other.readableTime && p.sequenceNumber < other.sequenceNumber)
}

// packetStack is a lock-free stack of the packets that were sent to one site. It is safe for concurrent use.
type packetStack struct {
	top atomic.Pointer[packet]
	_   cpu.CacheLinePad
}

func (s *packetStack) pushPacket(p *packet) {
	for p.next = s.top.Load(); !s.top.CompareAndSwap(p.next, p); {
		p.next = s.top.Load()
	}
}

// inbox orders the packets in flight to one site. It is not safe for concurrent use.
type inbox struct {
	arrivals *packetStack
	queues   [2]packetHeap // by mesh.Urgency
}

// collectArrivals makes the pushed packets visible to getReadableTime and popPacket.
// Whether it sees a packet of the current window has no effect, because that is not readable yet.
func (i *inbox) collectArrivals() {
	for p := i.arrivals.top.Swap(nil); p != nil; p = p.next {
		heap.Push(&i.queues[p.urgency], p)
	}
}

// getReadableTime returns when the first packet of the given urgency becomes readable, or scenario.Forever.
func (i *inbox) getReadableTime(urgency mesh.Urgency) time.Duration {
	if len(i.queues[urgency]) == 0 {
		return scenario.Forever
	}
	return i.queues[urgency][0].readableTime
}

// popPacket removes and returns the first packet that is readable at now, or nil.
func (i *inbox) popPacket(now time.Duration) *packet {
	urgency := mesh.Routine
	if i.getReadableTime(mesh.Urgent) < i.getReadableTime(mesh.Routine) {
		urgency = mesh.Urgent
	}
	if i.getReadableTime(urgency) > now {
		return nil
	}
	return heap.Pop(&i.queues[urgency]).(*packet)
}

// packetHeap implements heap.Interface.
type packetHeap []*packet

func (h *packetHeap) Len() int           { return len(*h) }
func (h *packetHeap) Less(i, j int) bool { return (*h)[i].isBefore((*h)[j]) }
func (h *packetHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *packetHeap) Push(p any)         { *h = append(*h, p.(*packet)) }

func (h *packetHeap) Pop() any {
	lastIndex := len(*h) - 1
	p := (*h)[lastIndex]
	*h = slices.Delete(*h, lastIndex, lastIndex+1)
	return p
}
