package forwarder

import (
	"errors"
	"os"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/udp"
)

const (
	// socketBatchSize is the number of messages, each of up to 64 KiB, in one system call.
	socketBatchSize = 16
	// initialBatchSize saves the memory of the many sockets at which no queue ever forms.
	initialBatchSize = 2
)

// ingress is the state of the goroutine that reads one of an uplink's sockets.
type ingress struct {
	*Forwarder
	uplink      mesh.UplinkIndex
	opener      *datapath.Opener
	transit     packetRun
	answers     *transmitter
	reassembler reassembler

	now         mesh.Time             // when the current batch was read
	outerClass  ippacket.TrafficClass // of the current message
	headersSize int                   // of each of its datagrams
	buffers     [][]byte
	packets     [][]byte // the filled prefixes of buffers, for the next write to the device
	received    Traffic
	// receipts are those of the datagrams since that write. A datagram that is discarded for what it holds, such as
	// a duplicate or a denied packet, counts too, because no other path would deliver it either.
	receipts []datapath.Receipt

	// The current datagram.
	isFragment bool // and so was sent as Not-ECT
	isCritical bool

	// The previous accepted packet of this batch.
	lastSite  mesh.SiteID
	lastTuple policy.FiveTuple
	lastEntry *entry // nil for a packet that has no flow of its own
}

func (f *Forwarder) runIngress(uplink mesh.UplinkIndex, socket *udp.Socket) {
	buffers, freeBuffers := newDeviceBuffers(udp.MaxSegmentCount)
	defer freeBuffers()
	worker := &ingress{
		Forwarder: f, uplink: uplink, opener: f.options.Codec.NewOpener(),
		transit: packetRun{output: f.newTransmitter(&f.counters.relayed)}, answers: f.newTransmitter(nil),
		buffers: buffers,
	}
	arrivals, err := newArrivalClock()
	if err != nil {
		f.options.Logger.Warn("data packets are not delay samples", "uplink_index", uplink, "error", err)
	}
	defer arrivals.close()
	var yielder yielder
	defer yielder.close()
	for reader, batchSize := socket.NewReader(initialBatchSize, udp.MaxCoalescedSize), initialBatchSize; ; {
		messages, err := reader.Read()
		if errors.Is(err, os.ErrClosed) {
			return
		}
		arrivals.startBatch(reader.IsDrained())
		worker.lastSite, worker.now = 0, arrivals.readTime
		for _, message := range messages {
			arrivalTime := arrivals.convertTimestamp(message.Timestamp)
			worker.outerClass = ippacket.TrafficClass(message.TrafficClass)
			worker.headersSize = mesh.GetHeadersSize(message.Remote)
			for len(message.Payload) > 0 {
				worker.receiveDatagram(arrivalTime, message.TakeDatagram().Payload)
			}
			// A coalesced message usually holds one offloaded segment of the sender, which the device restores.
			if len(worker.packets) >= len(worker.buffers)/2 {
				worker.flushPackets()
			}
		}
		worker.flushPackets()
		worker.transit.flush()
		worker.answers.flush()
		if lostCount := worker.reassembler.expirePackets(worker.now); lostCount > 0 {
			f.countDrops(DropIncomplete, lostCount)
		}
		if batchSize < socketBatchSize && !reader.IsDrained() {
			reader, batchSize = socket.NewReader(socketBatchSize, udp.MaxCoalescedSize), socketBatchSize
		}
		yielder.countWork(clock.Read().Sub(worker.now))
	}
}

func (w *ingress) receiveDatagram(arrivalTime mesh.Time, datagram []byte) {
	if len(w.packets) == len(w.buffers) {
		w.flushPackets()
	}
	payload, route, ok := w.opener.Open(w.buffers[len(w.packets)][:deviceOffset], w.uplink, arrivalTime, datagram)
	switch {
	case !ok:
		w.countDrop(DropUnauthenticated)
	case route.IsTransit():
		w.relayPayload(route, payload)
	case route.IsProbe:
		w.handleProbe(w.now, route, payload[deviceOffset:])
		w.handleRateProbe(arrivalTime, route, payload[deviceOffset:])
		w.handleOriginProbe(route, payload[deviceOffset:])
		w.handleCutOffNotice(route, payload[deviceOffset:])
		w.handleMarkProbe(route, payload[deviceOffset:])
	default:
		w.receiveData(route.Path, payload)
	}
}

// receiveData takes a device buffer that holds the payload of a datagram that is a sample of path.
func (w *ingress) receiveData(path mesh.Path, buffer []byte) {
	receipt, packetCount := w.opener.Receipt(), len(w.packets)
	w.isCritical, w.isFragment = false, hasKind(buffer[deviceOffset:], kindFragment)
	if w.isFragment {
		w.receiveFragment(path, buffer)
	} else if !hasKind(buffer[deviceOffset:], kindPadding) {
		w.receivePacket(path, buffer)
	}
	if path.IsRelayed() {
		w.opener.RecordLegDSCP(w.now)
	}
	receipt.IsCritical = w.isCritical
	w.receipts = append(w.receipts, receipt)
	if len(w.packets) > packetCount && !mayCoalesce(w.lastTuple) {
		w.flushPackets()
	}
}

// receiveFragment takes a device buffer that holds a fragment, and reuses it for the complete packet.
func (w *ingress) receiveFragment(path mesh.Path, buffer []byte) {
	packet, ok := w.reassembler.addFragment(w.now, path, buffer[deviceOffset:])
	if !ok {
		w.countDrop(DropMalformed)
	} else if packet != nil {
		w.receivePacket(path, append(buffer[:deviceOffset], packet...))
	}
}

// receivePacket takes a device buffer that holds an IP packet, with or without a duplicateHeader.
func (w *ingress) receivePacket(path mesh.Path, buffer []byte) {
	var duplicated *duplicateHeader
	if header, ok := parseDuplicateHeader(buffer[deviceOffset:]); ok {
		if header.isCopy {
			w.uplinks[w.uplink].copyBytes.Add(int64(len(buffer) - deviceOffset + datapath.GetOverhead(path) + w.headersSize))
		}
		duplicated, buffer = &header, buffer[header.getSize():]
	}
	if w.acceptPacket(path, duplicated, buffer[deviceOffset:]) {
		w.packets = append(w.packets, buffer)
	}
}

func (w *ingress) relayPayload(route datapath.Route, payload []byte) {
	if local := w.config.Load().Site(w.options.Site); local != nil && local.Relay {
		w.transit.addTransit(route, w.outerClass, payload)
	} else {
		w.countDrop(DropNoRoute)
	}
}

// acceptPacket reports whether the site at the end of path may send packet to the local site, and accounts for it.
// duplicated is nil if the packet was sent once.
func (w *ingress) acceptPacket(path mesh.Path, duplicated *duplicateHeader, packet []byte) bool {
	if !w.isLANOpen.Load() {
		w.countDrop(DropCatchingUp)
		return false
	}
	var header ippacket.Header
	if !header.Parse(packet) {
		w.countDrop(DropMalformed)
		return false
	}
	if !w.isFragment {
		outer := w.opener.ECNMonitor().ValidateField(w.now, ippacket.ReadTrafficClass(packet).ECN(), w.outerClass.ECN())
		ippacket.DecapsulateECN(packet, outer)
	}
	isSameFlow := path.Site == w.lastSite && header.Tuple == w.lastTuple && w.lastEntry != nil && !header.IsICMPError && !header.IsOpening
	if !isSameFlow && !w.acceptFlow(inferPaths(path, duplicated), &header, packet) {
		return false
	}
	isFirst := duplicated == nil || w.acceptDuplicated(w.opener.DuplicateFilter(), w.lastEntry, *duplicated, len(packet))
	if w.lastEntry != nil && !w.recordArrival(w.lastEntry, path.Site, &header, len(packet), isFirst) || !isFirst {
		return false
	}
	// The remote host's MSS limits what the local host sends, which is the direction whose MTU this site knows.
	if header.TCPFlags&ippacket.FlagSYN != 0 {
		header.ClampMSS(packet, w.selectConnectionMTU(path))
	}
	w.received.addPacket(packet)
	return true
}

// recordArrival notes a packet of e from sender, and returns false if e is denied. isFirst is false for a duplicate.
func (w *ingress) recordArrival(e *entry, sender mesh.SiteID, header *ippacket.Header, packetSize int, isFirst bool) bool {
	e.mutex.Lock()
	w.isCritical = e.label.priority <= policy.LowestCriticalPriority
	if isFirst {
		e.activity.receivedBytes += uint64(packetSize)
		if header.TCPFlags != 0 && e.recordSegmentLocked(header, &e.activity.remote, &e.activity.local) {
			w.reportHandshake(e)
		}
	}
	isDenied, isDiverted := e.isDenied, isFirst && e.otherSender == 0 && e.path.Site != sender && e.path.Site != 0
	if isDiverted {
		e.otherSender = sender
	}
	e.mutex.Unlock()
	if isDiverted && w.divertedEntries.pushHostItem(e, e.owner, e.isCritical) {
		w.options.Wake()
	}
	if isDenied && isFirst {
		w.countDrop(DropDenied)
	}
	return !isDenied
}

// acceptFlow checks the addresses of a packet and looks up its flow.
func (w *ingress) acceptFlow(paths forwardingPaths, header *ippacket.Header, packet []byte) bool {
	active, path := w.config.Load(), paths.path
	if !active.OwnsAddress(path.Site, header.Tuple.Source.Addr()) {
		w.countDrop(DropForeignSource)
		return false
	}
	if !active.OwnsAddress(w.options.Site, header.Tuple.Destination.Addr()) {
		w.countDrop(DropNoRoute)
		return false
	}
	if header.IsICMPError && w.isErrorDenied(active, path.Site, header, packet) {
		w.countDrop(DropDenied)
		return false
	}
	var e *entry
	// The first packet can overtake its binding. The entry keeps the reply from opening a second flow.
	if !header.IsLaterFragment && !header.IsICMPError {
		e = w.ensureEntry(active, header.Tuple.Reverse(), header, paths)
		if e == nil {
			return false
		}
	}
	w.lastSite, w.lastTuple, w.lastEntry = path.Site, header.Tuple, e
	return true
}

// flushPackets writes the accepted packets to the device. If that refuses them, their paths count them as lost.
func (w *ingress) flushPackets() {
	isDelivered := true
	if len(w.packets) > 0 {
		w.received.flushTo(&w.counters.received)
		isDelivered = w.writeDevice(w.packets)
	}
	if isDelivered {
		datapath.CountDeliveries(w.now, w.receipts)
	}
	w.packets, w.receipts = w.packets[:0], w.receipts[:0]
}
