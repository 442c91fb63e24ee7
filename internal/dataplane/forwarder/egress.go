package forwarder

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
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
	critical, other *backlog
	segmenter       ippacket.Segmenter
	run             packetRun
	order           routeOrder

	// The flow of the previous packet of this turn.
	lastTuple policy.FiveTuple
	lastEntry *entry

	fragments conntrack.FragmentTracker
}

func (f *Forwarder) newEgress() *egress {
	return &egress{Forwarder: f, critical: newBacklog(), other: newBacklog(), run: packetRun{output: f.newTransmitter(&f.counters.sent)}}
}

func (w *egress) freeMemory() {
	w.critical.freeMemory()
	w.other.freeMemory()
}

func (f *Forwarder) runEgress(queue DeviceQueue) {
	worker := f.newEgress()
	defer worker.freeMemory()
	var yielder yielder
	defer yielder.close()
	for worker.readFrames(queue) == nil {
		startTime := clock.Read()
		worker.forwardTurn()
		yielder.countWork(clock.Read().Sub(startTime))
	}
}

func (w *egress) forwardTurn() {
	w.forwardFrames(w.critical.takeFrames(readAheadCost))
	w.forwardFrames(w.other.takeFrames(turnCost))
}

// readFrames moves frames from queue to the backlogs. It waits for one only if there is nothing to forward.
func (w *egress) readFrames(queue DeviceQueue) error {
	w.lastEntry = nil
	for frameCount, cost := 0, 0; cost < readAheadCost; frameCount++ {
		buffer := w.other.getFreeBuffer()
		size, err := queue.ReadFrame(buffer, frameCount == 0 && w.critical.isEmpty() && w.other.isEmpty())
		if err != nil {
			return err
		} else if size == 0 {
			break
		}
		w.acceptFrame(buffer[:size])
		cost += size + frameOverhead
	}
	return nil
}

func (w *egress) acceptFrame(data []byte) {
	if !w.isLANOpen.Load() {
		w.countDrop(DropCatchingUp)
		return
	}
	var header ippacket.Header
	offload, ok := header.ParseFrame(data)
	if !ok {
		w.countDrop(DropMalformed)
		return
	}
	read := frame{packet: data[ippacket.OffloadHeaderSize:], offload: offload}
	if header.IsFragment {
		w.acceptFragment(&read, &header)
	} else {
		w.acceptPacket(&read, &header)
	}
}

// acceptFragment is acceptPacket once the first fragment of the datagram has shown its ports.
func (w *egress) acceptFragment(read *frame, header *ippacket.Header) {
	result := w.fragments.ResolveFragment(clock.Read(), mesh.DefaultSegment, header, read.packet)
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
	if read.entry = w.selectEntry(header, read.packet); read.entry == nil {
		return
	}
	if header.TCPFlags&ippacket.FlagSYN != 0 && !read.offload.IsSegmented() {
		header.ClampMSS(w.segmenter.CompletePacket(read.packet, read.offload)[0], w.options.MTU)
		read.offload = ippacket.Offload{}
	}
	if w.recordFrame(read, header) && !w.selectBacklog(read.state.label.priority).pushFrame(read) {
		w.countDrop(DropOverload)
	}
}

// recordFrame accounts for a frame and sets its state. If the flow is not decided, it holds the packets instead.
func (w *egress) recordFrame(read *frame, header *ippacket.Header) (isDecided bool) {
	e := read.entry
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isDenied && e.activity.sentBytes == 0 {
		w.reportLocalPacket(e)
	}
	e.activity.sentBytes += uint64(len(read.packet))
	if header.TCPFlags != 0 && e.recordSegmentLocked(header, &e.activity.local, &e.activity.remote) {
		w.reportHandshake(e)
	}
	read.state = e.forwardingState
	if e.isRefused || e.path != (mesh.Path{}) && len(e.heldPackets) == 0 {
		return true
	}
	for _, packet := range w.segmenter.CompletePacket(read.packet, read.offload) {
		w.holdPacket(e, packet)
	}
	return false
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
		w.order.addItem(frames[index].state.path, frames[index].state.label.priority)
	}
	for index := range w.order.takeIndexes {
		next := &frames[index]
		for _, packet := range w.segmenter.CompletePacket(next.packet, next.offload) {
			w.sendOrRefuse(&w.run, next.entry, &next.state, packet)
		}
		if next.offload.IsSegmented() {
			w.run.schedulePayloads()
		}
	}
	w.run.flush()
}

// sendOrRefuse takes a packet of the decided flow e, and a snapshot of its state.
func (f *Forwarder) sendOrRefuse(run *packetRun, e *entry, state *forwardingState, packet []byte) {
	switch {
	case state.isDenied:
		f.countDrop(DropDenied)
	case state.path.Site == 0:
		f.countDrop(DropUnreachable)
	case state.copyPath.Site != 0:
		run.schedulePayloads()
		run.output.sendDuplicated(e, state, packet)
	default:
		run.addPayload(state.label.newPacketLabel(state.path, packet), packet)
	}
}

// selectEntry returns the flow of a packet. If there can be none, it counts a drop and returns nil.
func (w *egress) selectEntry(header *ippacket.Header, packet []byte) *entry {
	if w.lastEntry != nil && header.Tuple == w.lastTuple && !header.IsICMPError && !header.IsOpening {
		return w.lastEntry
	}
	active, destination := w.config.Load(), header.Tuple.Destination.Addr()
	if _, ok := active.LookupDestination(destination); !ok || active.OwnsAddress(w.options.Site, destination) {
		w.countDrop(DropNoRoute)
		return nil
	}
	// An ICMP error follows the flow that it reports on. For a service, only that path leads to the right site.
	var reported *entry
	quoted, isError := header.ParseQuotedTuple(packet)
	if isError {
		reported = w.cache.findEntry(quoted.Reverse())
	}
	if !active.OwnsAddress(w.options.Site, header.Tuple.Source.Addr()) {
		if reported == nil || !active.OwnsAddress(w.options.Site, quoted.Destination.Addr()) {
			w.countDrop(DropForeignSource)
			return nil
		}
		// A router's address is often outside the site's prefixes, and path MTU discovery needs its errors.
		header.ReplaceErrorSource(packet, quoted.Destination.Addr())
	}
	if reported != nil {
		return reported
	}
	w.lastTuple, w.lastEntry = header.Tuple, w.ensureEntry(active, header.Tuple, header, forwardingPaths{})
	return w.lastEntry
}
