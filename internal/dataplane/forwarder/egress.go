package forwarder

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// deviceBatchSize is the number of packets into which one read can be split. It is the device's
	// gso_max_segs, so the kernel itself splits a packet that has more segments.
	deviceBatchSize   = 128
	fragmentCacheSize = 256
	// maxUnflushedReads keeps the route and the send time of a message about as fresh as a delay sample needs.
	maxUnflushedReads = 4
)

// egress is the state of the goroutine that reads one queue of the device.
type egress struct {
	*Forwarder
	output         *transmitter
	unflushedCount int // reads since the last flush of output
	guard          overloadGuard

	// The flow of the previous packet of this batch.
	lastTuple policy.FiveTuple
	lastEntry *entry

	firstFragments [fragmentCacheSize]firstFragment // by fragment ID
}

// firstFragment gives the later fragments of a datagram their ports.
type firstFragment struct {
	id    uint32
	tuple policy.FiveTuple
}

func (f *Forwarder) runEgress(queue DeviceQueue) {
	worker := &egress{Forwarder: f, output: f.newTransmitter(&f.counters.sent)}
	const bufferCount = fullBatchSize + deviceBatchSize
	buffers, freeBuffers := newDeviceBuffers(bufferCount)
	defer freeBuffers()
	sizes := make([]int, bufferCount)
	for {
		packetCount, err := queue.Read(buffers, sizes, deviceOffset)
		worker.lastEntry = nil
		if worker.guard.startBatch(packetCount) {
			sendSignal(f.backlogSignal)
		}
		for index, size := range sizes[:packetCount] {
			worker.forwardPacket(buffers[index][deviceOffset:][:size])
		}
		// An encapsulated 64 KiB segment exceeds one message. Its remainder shares the next one if that follows at once.
		worker.unflushedCount++
		if err != nil || packetCount == 1 || worker.unflushedCount == maxUnflushedReads || !queue.HasQueuedPacket() {
			worker.output.flush()
			worker.unflushedCount = 0
		}
		if isDeviceFailure(err) {
			return
		} else if err != nil {
			f.countDrop(DropMalformed)
		}
	}
}

func (w *egress) forwardPacket(packet []byte) {
	var header ippacket.Header
	if !header.Parse(packet) {
		w.countDrop(DropMalformed)
		return
	}
	e := w.selectEntry(&header, packet)
	if e == nil {
		return
	}
	header.ClampMSS(packet, w.options.MTU)
	header.RepairZeroChecksum(packet)

	e.mutex.Lock()
	// TCP slows down by itself, and would take shedding for heavy loss.
	isResponsive := header.Tuple.Protocol == policy.ProtocolTCP && e.activity.isEstablished()
	if !isResponsive && !w.guard.admitPacket(sender{address: header.Tuple.Source.Addr(), isCritical: e.isCritical}) {
		e.mutex.Unlock()
		w.countDrop(DropOverload)
		return
	}
	e.activity.sentBytes += uint64(len(packet))
	e.activity.recordFlags(header.TCPFlags)
	state := e.forwardingState
	isWaiting := !state.isRefused && (state.path == mesh.Path{} || len(e.heldPackets) > 0)
	if isWaiting {
		w.holdPacket(e, packet)
	}
	e.mutex.Unlock()

	if !isWaiting {
		w.sendOrRefuse(w.output, e, &state, packet)
	}
}

// sendOrRefuse takes a packet of the decided flow e, and a snapshot of its state.
func (f *Forwarder) sendOrRefuse(output *transmitter, e *entry, state *forwardingState, packet []byte) {
	switch {
	case state.isDenied:
		f.countDrop(DropDenied)
	case state.path.Site == 0:
		f.countDrop(DropUnreachable)
	case state.copyPath.Site != 0:
		output.sendDuplicated(e, state, packet)
	default:
		output.sendPacket(state.path, state.label, packet)
	}
}

// selectEntry returns the flow of a packet. If there can be none, it counts a drop and returns nil.
func (w *egress) selectEntry(header *ippacket.Header, packet []byte) *entry {
	if header.IsFragment {
		w.resolveFragment(header)
	}
	if w.lastEntry != nil && header.Tuple == w.lastTuple && !header.IsICMPError {
		return w.lastEntry
	}
	active, destination := w.config.Load(), header.Tuple.Destination.Addr()
	if _, ok := active.LookupDestination(destination); !ok || active.OwnsAddress(w.options.Site, destination) {
		w.countDrop(DropNoRoute)
		return nil
	}
	if !active.OwnsAddress(w.options.Site, header.Tuple.Source.Addr()) {
		w.countDrop(DropForeignSource)
		return nil
	}
	// An ICMP error follows the flow that it reports on. For a service, only that path leads to the right site.
	if quoted, ok := header.ParseQuotedTuple(packet); ok {
		if e := w.cache.findEntry(quoted.Reverse()); e != nil {
			return e
		}
	}
	w.lastTuple, w.lastEntry = header.Tuple, w.ensureEntry(active, header.Tuple, header, mesh.Path{})
	return w.lastEntry
}

// resolveFragment gives a later fragment the tuple of its first fragment. Without one, it belongs to a flow with no ports.
func (w *egress) resolveFragment(header *ippacket.Header) {
	first, tuple := &w.firstFragments[header.FragmentID%fragmentCacheSize], header.Tuple
	if !header.IsLaterFragment {
		*first = firstFragment{id: header.FragmentID, tuple: tuple}
	} else if first.id == header.FragmentID &&
		first.tuple.Source.Addr() == tuple.Source.Addr() && first.tuple.Destination.Addr() == tuple.Destination.Addr() {
		header.Tuple = first.tuple
	}
}
