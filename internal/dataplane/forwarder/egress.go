package forwarder

import (
	"net/netip"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/tundevice"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// The device's queue would delay and drop the packets of all priorities and hosts alike. Reading a packet costs a fraction of
// forwarding it, so under overload each turn reads more than it forwards, and the queue forms in a backlog instead.
const (
	// turnCost is the frames' cost that one turn forwards of non-critical flows, in about 0.3 ms.
	turnCost = 256 << 10
	// readAheadCost is what it reads, and forwards of critical flows.
	readAheadCost = 4 * turnCost
)

// egress is the state of the goroutine that reads one queue of the device.
type egress struct {
	*Forwarder
	lan             *lan
	critical, other *backlog
	segmenter       ippacket.Segmenter
	run             packetRun
	order           routeOrder

	// These hold for the frames of one turn.
	now           mesh.Time
	isOpen        bool
	routes        *rib.Table  // nil if the segment has been deleted
	lastAddresses addressPair // have passed checkAddresses

	header    ippacket.Header // of the current frame
	fragments conntrack.FragmentTracker
}

func (f *Forwarder) newEgress(input *lan) *egress {
	return &egress{
		Forwarder: f, lan: input, segmenter: ippacket.Segmenter{Headroom: segmentHeadroom},
		critical: newBacklog(), other: newBacklog(), run: packetRun{output: f.newTransmitter(&f.sentTraffic)},
	}
}

func (w *egress) freeMemory() {
	w.critical.freeMemory()
	w.other.freeMemory()
}

func (f *Forwarder) runEgress(input *lan, queue tundevice.Queue) {
	worker := f.newEgress(input)
	defer worker.freeMemory()
	defer worker.run.releaseHistory()
	var yielder yielder
	defer yielder.close()
	for worker.readFrames(queue) == nil {
		startTime := clock.Read()
		worker.forwardTurn()
		yielder.countWork(clock.Read().Sub(startTime))
	}
	for !worker.critical.isEmpty() || !worker.other.isEmpty() {
		worker.forwardTurn()
	}
}

func (w *egress) forwardTurn() {
	w.forwardFrames(w.critical.takeFrames(readAheadCost))
	w.forwardFrames(w.other.takeFrames(turnCost))
}

// readFrames moves frames from queue to the backlogs. It waits for one only if there is nothing to forward.
func (w *egress) readFrames(queue tundevice.Queue) error {
	for frameCount, cost := 0, 0; cost < readAheadCost; frameCount++ {
		buffer := w.other.getFreeBuffer()
		size, err := queue.ReadFrame(buffer, frameCount == 0 && w.critical.isEmpty() && w.other.isEmpty())
		if err != nil {
			return err
		} else if size == 0 {
			break
		}
		if frameCount == 0 {
			w.startTurn()
		}
		w.acceptFrame(buffer[:size])
		cost += size + frameOverhead
	}
	return nil
}

// startTurn must follow the wait for the turn's first frame.
func (w *egress) startTurn() {
	w.isOpen = w.isLANOpen.Load() // first, so that routes are those of a version that has caught up
	w.now, w.routes, w.lastAddresses = w.readTime(), w.getRoutes(w.lan.segment), addressPair{}
}

func (w *egress) acceptFrame(data []byte) {
	if !w.isOpen {
		w.countDrop(DropCatchingUp)
		return
	}
	header := &w.header
	offload, ok := header.ParseFrame(data)
	if !ok {
		w.countDrop(DropMalformed)
		return
	}
	read := frame{packet: data[ippacket.OffloadHeaderSize:], offload: offload}
	if header.IsFragment {
		w.acceptFragment(&read, header)
	} else {
		w.acceptPacket(&read, header)
	}
}

// acceptFragment is acceptPacket once the first fragment of the datagram has shown its ports.
func (w *egress) acceptFragment(read *frame, header *ippacket.Header) {
	result := w.fragments.ResolveFragment(w.now, w.lan.segment, header, read.packet)
	if result.DropCount > 0 {
		w.countDrops(DropIncomplete, uint64(result.DropCount))
	}
	if result.IsResolved {
		w.acceptPacket(read, header)
	}
	for _, packet := range result.Released {
		header.Parse(packet) // It was valid when it was held.
		w.acceptFragment(&frame{packet: packet}, header)
	}
}

func (w *egress) acceptPacket(read *frame, header *ippacket.Header) {
	if !w.checkAddresses(header, read.packet) {
		return
	}
	if header.TCPFlags&ippacket.FlagSYN != 0 && !read.offload.IsSegmented() {
		header.ClampMSS(w.segmenter.CompletePacket(read.packet, read.offload)[0], w.getMTU())
		read.offload = ippacket.Offload{}
	}
	if read.offload == (ippacket.Offload{}) {
		header.ReplaceZeroChecksum(read.packet)
	}
	if w.held.appendBehind(w.Forwarder, w.lan.segment, header, read) {
		return
	}
	packet := conntrack.Packet{Time: w.now, Segment: w.lan.segment, Routes: w.routes, Header: header, Data: read.packet, Size: len(read.packet)}
	packet.ExtraPacketCount, packet.ExtraHeaderSize = read.offload.CountExtraSegments(packet.Size)
	switch result := w.trackOutbound(&packet, &read.state); {
	case result.Verdict == conntrack.VerdictHold:
		w.holdPacket(&packet, &result, heldPacket{data: read.packet, offload: read.offload, header: *header})
	case result.Verdict == conntrack.VerdictForward && !w.selectBacklog(read.state.priority).pushFrame(read):
		w.countDrop(DropOverload)
	}
}

// addressPair is the source and the destination of a packet.
type addressPair struct{ source, destination netip.Addr }

func getAddressPair(header *ippacket.Header) addressPair {
	return addressPair{header.Tuple.Source.Addr(), header.Tuple.Destination.Addr()}
}

// checkAddresses reports whether the local site may send packet into the mesh, and otherwise counts a drop.
func (w *egress) checkAddresses(header *ippacket.Header, packet []byte) bool {
	addresses := getAddressPair(header)
	switch {
	case addresses == w.lastAddresses:
	case w.routes == nil || !hasRemoteRoute(w.routes, w.options.Site, addresses.destination):
		w.countDrop(DropNoRoute)
		return false
	case w.routes.OwnsAddress(w.options.Site, addresses.source):
		w.lastAddresses = addresses
	case !w.replaceRouterAddress(header, packet):
		w.countDrop(DropForeignSource)
		return false
	}
	return true
}

func hasRemoteRoute(routes *rib.Table, localSite mesh.SiteID, address netip.Addr) bool {
	_, hasRoute := routes.LookupDestination(address)
	return hasRoute && !routes.OwnsAddress(localSite, address)
}

// replaceRouterAddress gives an ICMP error about a known connection a source address of the site, and reports
// whether it has. A router's address is often outside the site's prefixes, and path MTU discovery needs its errors.
func (w *egress) replaceRouterAddress(header *ippacket.Header, packet []byte) bool {
	quoted, isError := header.ParseQuotedTuple(packet)
	if !isError || !w.routes.OwnsAddress(w.options.Site, quoted.Destination.Addr()) {
		return false
	}
	if _, isKnown := w.Connections().FindConnection(conntrack.NewKey(w.lan.segment, quoted.Reverse())); !isKnown {
		return false
	}
	source := quoted.Destination.Addr()
	if header.IsTimeExceeded(packet) {
		// A trace would end at a hop with the host's address. The first address of its prefix is no host's.
		prefix, _ := w.routes.FindRoute(source)
		if prefix.Addr() == source || !prefix.Addr().IsGlobalUnicast() || !w.routes.OwnsAddress(w.options.Site, prefix.Addr()) {
			return false
		}
		source = prefix.Addr()
	}
	header.ReplaceErrorSource(packet, source)
	return true
}

func (w *egress) selectBacklog(priority uint8) *backlog {
	if priority <= policy.LowestCriticalPriority {
		return w.critical
	}
	return w.other
}

// forwardFrames sends frames grouped by route, because the packets of one route share a system call.
func (w *egress) forwardFrames(frames []frame) {
	for index := range frames {
		w.order.addItem(frames[index].state.route.Paths.Primary, frames[index].state.priority)
	}
	for index := range w.order.takeIndexes {
		next := &frames[index]
		packets := w.segmenter.CompletePacket(next.packet, next.offload)
		if !next.offload.IsSegmented() {
			w.run.sendFlowPacket(&next.state, packets[0], 0)
			continue
		}
		for index := range packets {
			w.run.sendFlowPacket(&next.state, w.segmenter.GetSegmentBuffer(index), segmentHeadroom)
		}
		w.run.schedulePayloads() // before the segmenter's memory is used again
	}
	w.run.flush()
}
