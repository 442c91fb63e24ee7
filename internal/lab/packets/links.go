package packets

import (
	"container/heap"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// packet is a gateway's datagram on its way through the links.
type packet struct {
	tunnel              underlay.Tunnel
	source, destination netip.AddrPort // public endpoints
	sendTime            time.Duration
	// dueTime is when the packet reaches the first of remainingLinks or, if there is none, the receiver.
	dueTime        time.Duration
	remainingLinks []underlay.LinkBytes
	isLost         bool // the last of remainingLinks loses it
	trafficClass   uint8
	payload        []byte

	linkStorage    [8]underlay.LinkBytes
	payloadStorage [underlayMTU]byte
}

var packetPool = sync.Pool{New: func() any { return &packet{} }}

// newPacket copies payload, and leaves the other fields for the caller to set.
func newPacket(payload []byte) *packet {
	p := packetPool.Get().(*packet)
	p.payload, p.trafficClass = append(p.payloadStorage[:0], payload...), 0
	return p
}

func (p *packet) release() { packetPool.Put(p) }

func (p *packet) clone() *packet {
	duplicate := packetPool.Get().(*packet)
	*duplicate = *p
	duplicate.payload = duplicate.payloadStorage[:len(p.payload)]
	duplicate.remainingLinks = append(duplicate.linkStorage[:0], p.remainingLinks...)
	return duplicate
}

// links moves packets through the underlay as a discrete-event model. Package underlay draws each packet's
// loss and propagation delay, and varies the links' conditions. The queues hold nothing but the packets
// themselves and foreign traffic. It reads no clock and is not safe for concurrent use.
type links struct {
	network     *underlay.Network // its link states exclude the queues
	dynamics    *underlay.Dynamics
	transmitter *underlay.Transmitter
	random      *rand.Rand

	queues   []queue // by link
	inFlight packetHeap
	arrivals [][]*packet // by site ID, in order of arrival
	stepTime time.Duration
	recorder stateRecorder
}

func newLinks(s *scenario.Scenario) *links {
	network := underlay.NewNetwork(s.Topology)
	l := &links{
		network: network, dynamics: underlay.NewDynamics(network, s.NewRandom("loss bursts", 0)),
		transmitter: underlay.NewTransmitter(network), random: s.NewRandom("packets", 0),
		queues: make([]queue, network.LinkCount()), arrivals: make([][]*packet, len(s.Topology.Sites)+1),
		recorder: newStateRecorder(network.LinkCount()),
	}
	l.updateConditions(0)
	return l
}

// sendPacket takes ownership of p, whose tunnel, endpoints and send time are set.
//
// The whole propagation delay follows the sender's uplink. All later queues, which sites
// share, therefore learn of a packet before it is due, and serve packets in order of time.
func (l *links) sendPacket(p *packet) {
	transmission := l.transmitter.Transmit(l.random, p.tunnel, len(p.payload))
	// The transmitter has counted the packet on each link up to the one that loses it, in order.
	p.remainingLinks = l.transmitter.DrainBytes(p.linkStorage[:0])
	p.dueTime, p.isLost = p.sendTime, transmission.CopyCount == 0
	if !l.crossLink(p) {
		return
	}
	if transmission.CopyCount == 2 {
		duplicate := p.clone()
		duplicate.dueTime += transmission.Delays[1]
		heap.Push(&l.inFlight, duplicate)
	}
	p.dueTime += transmission.Delays[0]
	heap.Push(&l.inFlight, p)
}

// crossLink passes p through the queue of its next link. If the queue drops p, it releases p and returns false.
func (l *links) crossLink(p *packet) bool {
	next := p.remainingLinks[0]
	isExpedited := scenario.IsExpedited(policy.DSCP(p.trafficClass >> ecnBitCount))
	delay, isAdmitted := l.queues[next.Link].offerPacket(l.random, p.dueTime, int(next.ByteCount), isExpedited)
	if !isAdmitted {
		p.release()
		return false
	}
	p.dueTime, p.remainingLinks = p.dueTime+delay, p.remainingLinks[1:]
	return true
}

// advanceTime moves every packet as far as it gets by now.
func (l *links) advanceTime(now time.Duration) {
	for len(l.inFlight) > 0 && l.inFlight[0].dueTime <= now {
		switch p := heap.Pop(&l.inFlight).(*packet); {
		case len(p.remainingLinks) > 0:
			if l.crossLink(p) {
				heap.Push(&l.inFlight, p)
			}
		case p.isLost:
			p.release()
		default:
			l.arrivals[p.tunnel.To.Site] = append(l.arrivals[p.tunnel.To.Site], p)
		}
	}
	if now/underlay.StepInterval > l.stepTime/underlay.StepInterval {
		l.updateConditions(now)
	}
}

// takeArrivals appends the packets that have reached a site, and passes their ownership to the caller.
func (l *links) takeArrivals(site mesh.SiteID, packets []*packet) []*packet {
	packets = append(packets, l.arrivals[site]...)
	l.arrivals[site] = l.arrivals[site][:0]
	return packets
}

// updateConditions advances the links' loss bursts and variations, and records the queues once per sample interval.
func (l *links) updateConditions(now time.Duration) {
	if now/underlay.SampleInterval > l.stepTime/underlay.SampleInterval {
		for id := range l.queues {
			l.queues[id].offerForeignPackets(l.random, now)
		}
		l.recorder.recordInterval(now, l.queues)
	}
	l.stepTime = now
	l.dynamics.Step(now)
	for id := range underlay.LinkID(len(l.queues)) {
		previous, conditions := l.queues[id].LinkConditions, l.dynamics.GetConditions(id)
		l.queues[id].LinkConditions = conditions
		if conditions.Outage != previous.Outage || conditions.AddedDelay != previous.AddedDelay {
			state := underlay.LinkState{Link: id, QueueDelay: conditions.AddedDelay, Outage: conditions.Outage}
			l.network.SetLinkState(state)
			l.recorder.addChange(history.LinkSample{Time: now, LinkState: state})
		}
	}
}

// packetHeap implements heap.Interface, ordered by due time.
type packetHeap []scheduledPacket

// scheduledPacket repeats the packet's due time, so that a comparison does not load the packet into the CPU's cache.
type scheduledPacket struct {
	dueTime time.Duration
	packet  *packet
}

func (h *packetHeap) Len() int           { return len(*h) }
func (h *packetHeap) Less(i, j int) bool { return (*h)[i].dueTime < (*h)[j].dueTime }
func (h *packetHeap) Swap(i, j int)      { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *packetHeap) Push(value any) {
	p := value.(*packet)
	*h = append(*h, scheduledPacket{dueTime: p.dueTime, packet: p})
}

func (h *packetHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last.packet
}
