package scheduler

import (
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
)

// fairQueue divides its service equally among hosts, and each host's among its flows. The zero value is empty.
type fairQueue struct {
	hosts        roundRobin[roundRobin[flowQueue]]
	size         int  // the sum of the packets' WireSize
	isLimited    bool // by rate control
	signalsEarly bool
}

type flowQueue struct {
	head, tail *Packet
	codel      codel
}

func (q *fairQueue) pushPacket(now mesh.Time, packet *Packet) {
	host := q.hosts.growMember(packet.HostID, packet.WireSize)
	flow := &host.queue.growMember(packet.FlowID, packet.WireSize).queue
	if flow.head == nil {
		flow.head = packet
	} else {
		flow.tail.next = packet
	}
	flow.tail, packet.next, packet.enqueueTime = packet, nil, now
	q.size += packet.WireSize
}

// popPacket removes the next packet from a queue that is not empty. If mustDrop is true, it must not be sent.
func (q *fairQueue) popPacket(now mesh.Time) (packet *Packet, mustDrop bool) {
	host := q.hosts.selectMember()
	flow := host.queue.selectMember()
	packet = q.removeHead(host, flow)
	delay := now.Sub(packet.enqueueTime)
	limits := &shaperDelays
	if q.isLimited {
		limits = &rateLimitDelays
	} else if q.signalsEarly {
		limits = &earlyDelays
	}
	// The window of a transfer bounds its queue.
	isSignal := packet.Transfer == nil && flow.queue.codel.shouldSignal(now, delay, limits, flow.size)
	if isSignal && packet.TrafficClass.ECN() == ippacket.NotECT || delay > limits.maxDelay && flow.size > 0 {
		return packet, true
	}
	packet.IsMarked = packet.IsMarked || isSignal
	host.deficit -= packet.WireSize
	flow.deficit -= packet.WireSize
	return packet, false
}

// evictPacket removes the oldest packet of the largest flow of the largest host from a queue that is not empty.
func (q *fairQueue) evictPacket() *Packet {
	host := q.hosts.selectLargest()
	return q.removeHead(host, host.queue.selectLargest())
}

func (q *fairQueue) removeHead(host *member[roundRobin[flowQueue]], flow *member[flowQueue]) *Packet {
	packet := flow.queue.head
	flow.queue.head = packet.next
	host.queue.resizeMember(flow, -packet.WireSize)
	q.hosts.resizeMember(host, -packet.WireSize)
	q.size -= packet.WireSize
	return packet
}
