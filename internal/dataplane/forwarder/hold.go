package forwarder

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/wakeup"
	"pathmesh.example/pathmesh/internal/wire"
)

// A flow whose packets wait for a placement or a query is a heldFlow. It is always at exactly one stage: in Forwarder.requests,
// with the core (core.go), in the queue of the release goroutine, or with that goroutine, which tracks its packets again.
// So no answer can come between a packet's verdict and its being held, and no timeout is needed besides the core's.

const (
	// maxHeldPacketCount limits the packets of one flow. It covers a round trip of 50 ms at 20,000 packets a second.
	maxHeldPacketCount = 1024
	maxHeldSize        = 8 << 20
	// heldPacketOverhead makes small packets count for the time that releasing them takes.
	heldPacketOverhead = 1024
	// criticalReserveDivisor reserves the last eighth of maxHeldSize for critical flows, even against a flood from many addresses.
	criticalReserveDivisor = 8
	// releaseBatchSize is the number of flows behind which a critical one can wait.
	releaseBatchSize = 32
	heldBucketCount  = 1 << 14
)

type heldPacket struct {
	data    []byte
	offload ippacket.Offload
	header  ippacket.Header
	arrival *arrival // nil for a packet from the LAN
}

// arrival is how a packet came from a remote site.
type arrival struct {
	path   mesh.Path
	header wire.FlowHeader
}

type heldFlow struct {
	key        mesh.ConnectionKey
	hostID     uint64 // is charged for the packets
	isCritical bool
	packets    []heldPacket // guarded by heldFlows.mutex; never empty
	isRefused  bool         // as unreachable; the core sets it
}

// heldFlows is safe for concurrent use.
type heldFlows struct {
	// bucketCounts counts the flows by their ports, so that the packets of other flows take no lock.
	bucketCounts [heldBucketCount]atomic.Int32

	mutex     sync.Mutex
	flows     map[mesh.ConnectionKey]*heldFlow
	size      int
	hostSizes [hostBucketCount]int32

	released workQueue[*heldFlow]
	signal   chan struct{}
}

func (h *heldFlows) initialize() {
	h.flows, h.signal = make(map[mesh.ConnectionKey]*heldFlow), make(chan struct{}, 1)
}

func (h *heldFlows) getBucketCount(localPort, remotePort uint16) *atomic.Int32 {
	return &h.bucketCounts[(localPort+31*remotePort)%heldBucketCount]
}

// appendBehind holds or drops a frame from the LAN if earlier packets of its flow are held, and reports whether they are.
func (h *heldFlows) appendBehind(f *Forwarder, segment mesh.SegmentID, header *ippacket.Header, read *frame) bool {
	if h.getBucketCount(header.Tuple.Source.Port(), header.Tuple.Destination.Port()).Load() == 0 {
		return false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	held := h.flows[conntrack.NewKey(segment, header.Tuple)]
	if held != nil && !h.appendLocked(held, heldPacket{data: read.packet, offload: read.offload, header: *header}) {
		f.countDrop(DropQueueFull)
	}
	return held != nil
}

// appendLocked adds a copy of packet, unless the flow or its host has used its share. See hostShareFactor.
func (h *heldFlows) appendLocked(held *heldFlow, packet heldPacket) bool {
	freeSize := maxHeldSize - h.size
	if !held.isCritical {
		freeSize -= maxHeldSize / criticalReserveDivisor
	}
	if len(held.packets) >= maxHeldPacketCount || int(h.hostSizes[held.hostID%hostBucketCount]) >= hostShareFactor*freeSize {
		return false
	}
	packet.data = bytes.Clone(packet.data)
	held.packets = append(held.packets, packet)
	h.chargeLocked(held, len(packet.data)+heldPacketOverhead)
	return true
}

func (h *heldFlows) chargeLocked(held *heldFlow, size int) {
	h.size += size
	h.hostSizes[held.hostID%hostBucketCount] += int32(size)
}

// removePackets forgets the first count packets of held, and returns the others. Without any, the flow is no longer held.
func (h *heldFlows) removePackets(held *heldFlow, count int) []heldPacket {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, packet := range held.packets[:count] {
		h.chargeLocked(held, -len(packet.data)-heldPacketOverhead)
	}
	if held.packets = held.packets[count:]; len(held.packets) == 0 {
		delete(h.flows, held.key)
		h.getBucketCount(held.key.LocalPort, held.key.RemotePort).Add(-1)
	}
	return held.packets
}

// holdPacket takes a packet with VerdictHold.
func (f *Forwarder) holdPacket(tracked *conntrack.Packet, result *conntrack.Result, packet heldPacket) {
	h, added := &f.held, newRequest(tracked, result)
	h.mutex.Lock()
	held := h.flows[result.Key]
	if held == nil {
		held = &heldFlow{key: result.Key, hostID: added.hostID, isCritical: added.isCritical}
		added.held = held
	}
	isHeld := h.appendLocked(held, packet)
	if isHeld && added.held != nil {
		h.flows[held.key] = held
		h.getBucketCount(held.key.LocalPort, held.key.RemotePort).Add(1)
	}
	h.mutex.Unlock()
	if !isHeld {
		f.countDrop(DropQueueFull)
	} else if added.held != nil {
		f.pushRequest(added)
	}
}

// releaseFlow has the packets of held tracked again or, if isRefused, dropped as unreachable. held may be nil.
func (h *heldFlows) releaseFlow(held *heldFlow, isRefused bool) {
	if held != nil {
		if held.isRefused = isRefused; h.released.pushHostItem(held, held.hostID, held.isCritical) {
			wakeup.Send(h.signal)
		}
	}
}

// releaser is the state of the goroutine that sends or refuses held packets, so that the core does not encrypt them.
type releaser struct {
	*Forwarder
	run       packetRun
	answers   *transmitter
	segmenter ippacket.Segmenter
	state     flowState
}

func (f *Forwarder) runRelease(ctx context.Context) {
	worker := &releaser{Forwarder: f, run: packetRun{output: f.newTransmitter(&f.sentTraffic)}, answers: f.newTransmitter(nil)}
	for waitForRound(ctx, false, 0, f.held.signal) {
		flows, hasMore := f.held.released.takeItems(releaseBatchSize)
		if hasMore {
			wakeup.Send(f.held.signal)
		}
		for _, held := range flows {
			worker.releasePackets(held)
		}
		worker.answers.flush()
	}
}

// releasePackets removes packets from the queue only after they are sent, so that later packets do not overtake them.
func (w *releaser) releasePackets(held *heldFlow) {
	for packets := w.held.removePackets(held, 0); len(packets) > 0; packets = w.held.removePackets(held, len(packets)) {
		for index := range packets {
			if next, isHeld := w.releasePacket(held, &packets[index]); isHeld {
				w.run.flush()
				w.held.removePackets(held, index)
				next.held = held
				w.pushRequest(next)
				return
			}
		}
		w.run.flush()
	}
}

// releasePacket returns the next request of the flow if the packet must stay held.
func (w *releaser) releasePacket(held *heldFlow, packet *heldPacket) (next request, isHeld bool) {
	segment := held.key.Segment
	tracked := conntrack.Packet{
		Time: w.readTime(), Segment: segment, Routes: w.getRoutes(segment), Header: &packet.header, Data: packet.data, Size: len(packet.data),
	}
	tracked.ExtraPacketCount, tracked.ExtraHeaderSize = packet.offload.CountExtraSegments(tracked.Size)
	var result conntrack.Result
	switch output := w.findLAN(segment); {
	case output == nil || tracked.Routes == nil || !w.hasValidAddresses(&tracked, packet.arrival):
		w.countDrop(DropNoRoute)
	case held.isRefused:
		if w.countDrop(DropUnreachable); packet.arrival == nil && w.refusals.claimReport(tracked.Time, &held.key) {
			w.writeError(&tracked, ippacket.NewUnreachableError)
		}
	case packet.arrival != nil:
		if result = w.trackInbound(&tracked, packet.arrival.path, &packet.arrival.header, w.answers); result.Verdict == conntrack.VerdictForward {
			w.receivedTraffic.addPacket(len(packet.data))
			ippacket.CompleteOmittedChecksum(packet.data)
			w.deviceWriter.writeDevice(output, [][]byte{append(make([]byte, deviceOffset), packet.data...)})
		}
	default:
		if result = w.trackOutbound(&tracked, &w.state); result.Verdict == conntrack.VerdictForward {
			for _, complete := range w.segmenter.CompletePacket(packet.data, packet.offload) {
				w.run.sendFlowPacket(&w.state, complete, 0)
			}
		}
	}
	if result.Verdict != conntrack.VerdictHold {
		return request{}, false
	}
	return newRequest(&tracked, &result), true
}

// hasValidAddresses repeats the checks of a packet's addresses, because the routes may have changed while it was held. from may be nil.
func (f *Forwarder) hasValidAddresses(packet *conntrack.Packet, from *arrival) bool {
	addresses := getAddressPair(packet.Header)
	if from == nil {
		return hasRemoteRoute(packet.Routes, f.options.Site, addresses.destination)
	}
	return packet.Routes.OwnsAddress(from.path.Site, addresses.source) && packet.Routes.OwnsAddress(f.options.Site, addresses.destination)
}
