package forwarder

import (
	"errors"
	"math/rand/v2"
	"slices"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/repair"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/udp"
)

// ethernetHeaderSize is counted against an uplink's capacity, as carriers' shapers do.
const ethernetHeaderSize = 14

// transmitter encrypts consecutive payloads of one route into one buffer, which the kernel
// splits into datagrams (UDP_SEGMENT). It never blocks, and is not safe for concurrent use.
type transmitter struct {
	forwarder *Forwarder
	sealer    *datapath.Sealer
	writers   [mesh.MaxUplinks]portWriter
	total     *trafficCounter // nil if the payloads are the forwarder's own, which count as neither traffic nor drops

	fragmentID uint32
	scratch    []byte // for a fragment or padding

	repairStream *outboundStream // of the latest wrapPayload
	repairBuffer []byte

	// The current route, which is zero if there is none.
	route           datapath.Route
	routeTime       mesh.Time
	hop             datapath.Hop
	writer          *portWriter // nil if route is unusable
	maxDatagramSize int
	maxMessageSize  int
	dscps           *dscpTable
	repairPlan      *mesh.RepairPlan
	hasRoom         bool // the interface's queue had room, and no message was sent since

	// The current message.
	buffer       []byte
	trafficClass ippacket.TrafficClass
	segmentSize  int
	segmentCount int
	queued       Traffic
}

func (f *Forwarder) newTransmitter(total *trafficCounter) *transmitter {
	return &transmitter{forwarder: f, sealer: f.options.Codec.NewSealer(), total: total, fragmentID: rand.Uint32()}
}

// schedulePayload is sendPayload if the uplink's scheduler admits payload, and otherwise queues a copy there. It sets label.WireSize.
func (t *transmitter) schedulePayload(label *scheduler.Label, payload []byte) {
	if !t.selectRoute(label.Route) {
		t.countUnusableRoute()
		return
	}
	label.WireSize = t.getWireSize(len(payload))
	uplink := &t.forwarder.uplinks[t.hop.Uplink]
	if t.checkRoom() && uplink.admitPacket(t.routeTime, label) {
		t.sendLabeled(label, payload)
		return
	}
	t.sendMessage() // so that payload cannot overtake it
	uplink.enqueuePacket(t.routeTime, label, payload)
}

// checkRoom reports whether the interface of the current route has room for a message.
func (t *transmitter) checkRoom() bool {
	t.hasRoom = t.hasRoom || t.writer.hasRoom(t.routeTime)
	return t.hasRoom
}

// getWireSize returns the bytes that a payload occupies on the uplink of the current route.
func (t *transmitter) getWireSize(payloadSize int) int {
	if t.repairPlan != nil && !t.route.IsCopy {
		payloadSize += repair.Overhead
	}
	overhead := t.hop.Overhead + mesh.GetHeadersSize(t.hop.Endpoint) + ethernetHeaderSize
	if payloadSize+t.hop.Overhead <= t.maxDatagramSize {
		return payloadSize + overhead
	}
	header := newFragmentHeader(0, payloadSize, t.maxDatagramSize-t.hop.Overhead)
	return header.count * (header.getDataSize() + fragmentHeaderSize + overhead)
}

// sendLabeled is sendPayload for a local or transit packet, which it counts.
func (t *transmitter) sendLabeled(label *scheduler.Label, payload []byte) {
	wrapped := payload
	if t.selectRoute(label.Route) && t.repairPlan != nil {
		wrapped = t.wrapPayload(label, payload)
	}
	if t.sendPayload(label.Route, label.TrafficClass, wrapped) {
		t.queued.addPacket(payload[label.HeaderSize:])
	} else {
		t.countUnusableRoute()
	}
}

// sendPayload bypasses the scheduler. It sends payload, which it does not retain, at the next flush at the latest.
// It returns false if route is unusable.
func (t *transmitter) sendPayload(route datapath.Route, class ippacket.TrafficClass, payload []byte) bool {
	isQueued := t.selectRoute(route)
	if isQueued && len(payload)+t.hop.Overhead > t.maxDatagramSize {
		// Reassembly would lose the mark of one fragment, so the underlay must drop it instead.
		t.selectClass(ippacket.NewTrafficClass(class.DSCP(), ippacket.NotECT))
		isQueued = t.appendFragments(payload)
	} else if isQueued {
		t.selectClass(class)
		isQueued = t.appendDatagram(payload)
	}
	return isQueued
}

// isCounted reports whether the payloads of the current route count as traffic or drops. Copies have their own counters.
func (t *transmitter) isCounted() bool {
	return t.total != nil && (!t.route.IsCopy || t.route.IsTransit())
}

func (t *transmitter) countUnusableRoute() {
	if t.isCounted() {
		t.forwarder.countDrop(DropNoTunnel)
	}
}

// selectClass sets the outer traffic class of the following datagrams from that of their payloads.
func (t *transmitter) selectClass(inner ippacket.TrafficClass) {
	outer := inner
	switch dscp := t.dscps[t.route.Priority]; {
	case t.route.IsProbe || t.route.IsTransitProbe:
	case !t.route.IsTransit():
		outer = t.restrictClass(t.dscps.getOuterClass(t.route.Priority, inner))
	case dscp != nil: // The sender validates its own marks, and cannot remove this one.
		outer = ippacket.NewTrafficClass(t.restrictClass(ippacket.NewTrafficClass(*dscp, ippacket.NotECT)).DSCP(), inner.ECN())
	}
	if outer != t.trafficClass {
		t.sendMessage()
		t.trafficClass = outer
		t.sealer.SetDSCP(outer.DSCP())
	}
}

// selectRoute makes route current, and reports whether it is usable.
func (t *transmitter) selectRoute(route datapath.Route) bool {
	if route == t.route {
		return t.writer != nil
	}
	t.flush()
	t.route, t.routeTime, t.writer, t.hasRoom, t.trafficClass = route, clock.Read(), nil, false, 0
	hop, ok := t.sealer.SetRoute(t.routeTime, route)
	port := t.forwarder.ports[hop.Uplink].Load()
	if !ok || port == nil {
		return false
	}
	t.hop, t.writer, t.dscps = hop, &t.writers[hop.Uplink], t.forwarder.uplinks[hop.Uplink].dscps.Load()
	t.writer.setPort(port)
	t.repairPlan = t.forwarder.repairs.findPlan(t.routeTime, route.Path)
	t.maxMessageSize, t.maxDatagramSize = port.queue.getMaxMessageSize(), udp.MaxSegmentedSize
	if t.isLimitedByMTU() {
		t.maxDatagramSize = hop.MTU.GetSize(t.routeTime)
	}
	return true
}

// isLimitedByMTU is false for transit packets, whose size their sender chose for the whole path.
func (t *transmitter) isLimitedByMTU() bool { return !t.route.IsTransit() && !t.route.IsProbe }

func (t *transmitter) appendFragments(packet []byte) bool {
	t.fragmentID++
	header := newFragmentHeader(t.fragmentID, len(packet), t.maxDatagramSize-t.hop.Overhead)
	for index := range header.count {
		t.scratch = appendFragment(t.scratch[:0], header, index, packet)
		if !t.appendDatagram(t.scratch) {
			return false
		}
	}
	return true
}

// appendDatagram returns false if the session has no unused counter.
func (t *transmitter) appendDatagram(payload []byte) bool {
	size := len(payload) + t.hop.Overhead
	if !t.canAppend(size) {
		t.sendMessage()
		t.segmentSize = size
	}
	previousLength := len(t.buffer)
	t.buffer = t.sealer.Seal(slices.Grow(t.buffer, size), payload)
	if len(t.buffer) == previousLength {
		return false
	}
	t.segmentCount++
	return true
}

// canAppend reports whether a datagram of size can join the current message, in which only the last may be shorter.
func (t *transmitter) canAppend(size int) bool {
	return t.segmentCount > 0 && t.segmentCount < udp.MaxSegmentCount && size <= t.segmentSize &&
		len(t.buffer) == t.segmentCount*t.segmentSize && len(t.buffer)+size <= t.maxMessageSize
}

// flush sends the current message and forgets the route, so that the next payload sees key rotations and rebinds.
func (t *transmitter) flush() {
	t.sendMessage()
	t.route = datapath.Route{}
}

func (t *transmitter) sendMessage() {
	if t.segmentCount == 0 {
		return
	}
	err := t.writer.writeMessage(udp.Message{
		Payload: t.buffer, Remote: t.hop.Endpoint, SegmentSize: t.segmentSize, TrafficClass: uint8(t.trafficClass),
		HopLimit: dataHopLimits[t.hop.Urgency],
	})
	isQueueFull := errors.Is(err, unix.ENOBUFS) || errors.Is(err, unix.EAGAIN)
	if isQueueFull {
		t.forwarder.repairs.recordOverflow(t.routeTime, t.hop.Uplink)
	}
	if !isQueueFull && t.isLimitedByMTU() && t.hop.MTU.RecordSent(t.routeTime, t.segmentSize) {
		t.forwarder.activateDiscovery(t.route.Path, t.hop.MTU)
	}
	if t.route.IsCopy && err == nil {
		t.forwarder.uplinks[t.hop.Uplink].copyBytes.Add(int64(len(t.buffer) + t.segmentCount*mesh.GetHeadersSize(t.hop.Endpoint)))
	}
	if t.isCounted() {
		t.countMessage(err == nil, isQueueFull)
	}
	t.buffer, t.segmentCount, t.queued, t.hasRoom = t.buffer[:0], 0, Traffic{}, false
}

func (t *transmitter) countMessage(isSent, isQueueFull bool) {
	switch {
	case isSent:
		t.queued.flushTo(t.total)
	case isQueueFull:
		t.forwarder.countDrops(DropUplinkQueue, t.queued.Packets)
	default:
		t.forwarder.countDrops(DropOutputError, t.queued.Packets)
	}
}
