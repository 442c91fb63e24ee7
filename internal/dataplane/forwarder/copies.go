package forwarder

import (
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/duplicate"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

// A packet that is sent twice carries a sequence number, and no other packet does. The receiver goes by that number
// alone and never by the flow's binding, so the two ends need not agree on whether the flow has a second path.

// maxAnnouncedCount packets at the start of a flow name both of its paths. They can overtake the binding, and their replies need copies too.
const maxAnnouncedCount = 4

// flowCopies is the state of a flow that has sent or received a duplicated packet. The mutex of its entry guards it.
type flowCopies struct {
	policer  duplicate.Policer
	savings  duplicate.Savings
	counters mesh.CopyCounters
}

// copyTotals is the mesh.CopyCounters of all flows.
type copyTotals struct {
	sent, received trafficCounter
	skipped, saved atomic.Uint64
}

func (e *entry) ensureCopiesLocked() *flowCopies {
	if e.copies == nil {
		e.copies = new(flowCopies)
	}
	return e.copies
}

// sendDuplicated schedules a packet of e on its first path, and a copy on its second if its rate allows one.
func (t *transmitter) sendDuplicated(e *entry, state *forwardingState, packet []byte) {
	f := t.forwarder
	if !f.reserveCopy(e, len(packet)) {
		t.sendPacket(state.path, state.label, packet)
		return
	}
	sequence, peerBootNonce := f.options.Codec.TakeSequence(state.path.Site)
	label := state.label.newPacketLabel(state.path, packet)
	// A peer that restarts while one of the two is queued has forgotten that it delivered the other.
	label.Route.PeerBootNonce = peerBootNonce
	header := duplicateHeader{sequence: sequence, isAnnouncing: e.takeAnnouncement(), otherPath: state.copyPath}
	t.duplicated = appendDuplicated(t.duplicated[:0], header, packet)
	t.schedulePayload(&label, t.duplicated)

	label.Route.Path, label.Route.IsCopy = state.copyPath, true
	label.Route.Priority = max(label.Route.Priority, datapath.CriticalCopyPriority)
	header.isCopy, header.otherPath = true, state.path
	t.duplicated = appendDuplicated(t.duplicated[:0], header, packet)
	t.schedulePayload(&label, t.duplicated)
}

// takeAnnouncement reports whether the next duplicated packet of e must name both paths.
func (e *entry) takeAnnouncement() bool {
	return e.announcedCount.Load() < maxAnnouncedCount && e.announcedCount.Add(1) <= maxAnnouncedCount &&
		e.owner.address == e.key.FiveTuple().Source.Addr()
}

// inferPaths returns the paths for the replies to a packet that arrived on path. header is nil if it was sent once.
func inferPaths(path mesh.Path, header *duplicateHeader) forwardingPaths {
	if header == nil || !header.isAnnouncing {
		return forwardingPaths{path: path}
	}
	other := header.otherPath.Reverse(path.Site)
	if header.isCopy {
		return forwardingPaths{path: other, copyPath: path}
	}
	return forwardingPaths{path: path, copyPath: other}
}

// reserveCopy reports whether the flow may send a copy of packetSize bytes, and counts the outcome.
func (f *Forwarder) reserveCopy(e *entry, packetSize int) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	copies, now := e.ensureCopiesLocked(), clock.Read()
	if !copies.policer.AdmitPacket(now, packetSize) {
		copies.counters.SkippedPackets++
		f.counters.copies.skipped.Add(1)
		return false
	}
	copies.counters.SentPackets++
	copies.counters.SentBytes += uint64(packetSize)
	f.counters.copies.sent.addPacket(packetSize)
	return true
}

// TakeCopyBytes implements mesh.CopyMeter.
func (f *Forwarder) TakeCopyBytes(uplink mesh.UplinkIndex) int64 {
	return f.uplinks[uplink].copyBytes.Swap(0)
}

// acceptDuplicated reports whether a packet is the first of its two to arrive, and counts it. e is nil if it has no flow of its own.
func (f *Forwarder) acceptDuplicated(filter *duplicate.Filter, e *entry, header duplicateHeader, packetSize int) bool {
	isFirst := filter.AcceptSequence(header.sequence)
	if header.isCopy {
		f.counters.copies.received.addPacket(packetSize)
	}
	if e != nil {
		e.mutex.Lock()
		e.ensureCopiesLocked().recordArrival(header, isFirst, packetSize)
		e.mutex.Unlock()
	}
	return isFirst
}

func (c *flowCopies) recordArrival(header duplicateHeader, isFirst bool, packetSize int) {
	if header.isCopy {
		c.counters.ReceivedPackets++
		c.counters.ReceivedBytes += uint64(packetSize)
	}
	switch {
	case header.isCopy && isFirst:
		c.savings.RecordDeliveredCopy(header.sequence)
	case !header.isCopy && !isFirst:
		c.savings.RecordDiscardedOriginal(header.sequence)
	}
}

// countSavedPackets must be called for e once per sweepInterval.
func (f *Forwarder) countSavedPackets(e *entry) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.copies != nil {
		savedCount := e.copies.savings.TakeSavedCount()
		e.copies.counters.SavedPackets += savedCount
		f.counters.copies.saved.Add(savedCount)
	}
}

// ReadFlowCopies returns the counters of the flow with key, which are zero if there is none. It is safe for concurrent use.
func (f *Forwarder) ReadFlowCopies(key flow.TupleKey) mesh.CopyCounters {
	e := f.cache.findKey(key)
	if e == nil {
		return mesh.CopyCounters{}
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.copies == nil {
		return mesh.CopyCounters{}
	}
	return e.copies.counters
}

// ReadTotalCopies returns the counters since Start. It is safe for concurrent use.
func (f *Forwarder) ReadTotalCopies() mesh.CopyCounters {
	c := &f.counters.copies
	sent, received := c.sent.loadTraffic(), c.received.loadTraffic()
	return mesh.CopyCounters{
		SentPackets: sent.Packets, SentBytes: sent.Bytes, ReceivedPackets: received.Packets, ReceivedBytes: received.Bytes,
		SkippedPackets: c.skipped.Load(), SavedPackets: c.saved.Load(),
	}
}
