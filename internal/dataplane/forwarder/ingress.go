package forwarder

import (
	"errors"
	"os"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/duplicate"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/repair"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/clock"
	"pathmesh.example/pathmesh/internal/sys/udp"
	"pathmesh.example/pathmesh/internal/wire"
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
	socketQueue standingQueue

	now         mesh.Time             // when the current batch was read
	coreTime    mesh.Time             // the same by Forwarder.readTime
	outerClass  ippacket.TrafficClass // of the current message
	headersSize int                   // of each of its datagrams
	batch       deviceBatch           // for the next write to the device
	received    Traffic
	// receipts are those of the datagrams since that write. A datagram that is discarded for what it holds, such as
	// a duplicate or a denied packet, counts too, because no other path would deliver it either.
	receipts []datapath.Receipt

	// The current datagram.
	header      ippacket.Header
	flowHeader  wire.FlowHeader
	isFragment  bool // and so was sent as Not-ECT
	isCritical  bool
	mayCoalesce bool

	stream     streamRun
	lastSender packetSender // has passed checkAddresses
	// repairStream is that of the latest packet of a repair stream. releasedStream is set while that delivers another packet than the opener's.
	repairStream, releasedStream *inboundStream
}

// packetSender is what decides whether a packet's addresses are valid.
type packetSender struct {
	addressPair
	site   mesh.SiteID
	routes *rib.Table
}

func (f *Forwarder) newIngress(uplink mesh.UplinkIndex) (_ *ingress, freeBuffers func()) {
	buffers, freeBuffers := newDeviceBuffers(udp.MaxSegmentCount)
	return &ingress{
		Forwarder: f, uplink: uplink, opener: f.options.Codec.NewOpener(),
		transit: packetRun{output: f.newTransmitter(&f.relayedTraffic)}, answers: f.newTransmitter(nil),
		batch: deviceBatch{buffers: buffers},
	}, freeBuffers
}

func (f *Forwarder) runIngress(uplink mesh.UplinkIndex, socket *udp.Socket) {
	worker, freeBuffers := f.newIngress(uplink)
	defer freeBuffers()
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
		worker.now, worker.coreTime = arrivals.readTime, f.readTime()
		wireSize := 0
		for _, message := range messages {
			wireSize += worker.receiveMessage(arrivals.convertTimestamp(message.Timestamp), message)
		}
		f.uplinks[uplink].receivedSize.Add(int64(wireSize))
		worker.finishBatch()
		if lostCount := worker.reassembler.expirePackets(worker.now); lostCount > 0 {
			f.countDrops(DropIncomplete, lostCount)
		}
		workTime := clock.Read().Sub(worker.now)
		worker.socketQueue.countBatch(workTime, reader.IsDrained())
		if batchSize < socketBatchSize && !reader.IsDrained() {
			reader, batchSize = socket.NewReader(socketBatchSize, udp.MaxCoalescedSize), socketBatchSize
		}
		yielder.countWork(workTime)
	}
}

// receiveMessage returns the bytes that the datagrams of message took on the uplink.
func (w *ingress) receiveMessage(arrivalTime mesh.Time, message udp.Message) (wireSize int) {
	w.outerClass, w.headersSize = ippacket.TrafficClass(message.TrafficClass), mesh.GetHeadersSize(message.Remote)
	isDiscarded := w.socketQueue.shouldDiscard(w.now, arrivalTime)
	if isDiscarded {
		w.countDrop(DropSocketQueue)
	}
	for len(message.Payload) > 0 {
		datagram := message.TakeDatagram().Payload
		if wireSize += len(datagram) + w.headersSize + ethernetHeaderSize; !isDiscarded {
			w.receiveDatagram(arrivalTime, datagram)
		}
	}
	// A coalesced message usually holds one offloaded segment of the sender, which the device restores.
	if w.received.Packets >= udp.MaxSegmentCount/2 {
		w.flushPackets()
	}
	return wireSize
}

func (w *ingress) finishBatch() {
	w.flushPackets()
	w.endStream()
	w.transit.flush()
	w.answers.flush()
}

func (w *ingress) receiveDatagram(arrivalTime mesh.Time, datagram []byte) {
	if w.batch.usedCount == len(w.batch.buffers) {
		w.flushPackets()
	}
	payload, route, ok := w.opener.Open(w.batch.buffers[w.batch.usedCount][:deviceOffset], w.uplink, arrivalTime, datagram)
	switch {
	case !ok:
		w.countDrop(DropUnauthenticated)
	case route.IsTransit():
		w.relayPayload(route, payload)
	case route.IsProbe && repair.IsRequest(payload[deviceOffset:]):
		w.handleRepairRequest(route.Path, payload[deviceOffset:])
	case route.IsProbe:
		w.handleProbe(w.now, route, payload[deviceOffset:])
		w.handleRateProbe(arrivalTime, route, payload[deviceOffset:])
		w.handleAdapterProbe(route, payload[deviceOffset:])
		w.handleMarkProbe(route, payload[deviceOffset:])
	default:
		w.receiveData(route.Path, payload)
	}
}

// receiveData takes a device buffer that holds the payload of a datagram that is a sample of path.
func (w *ingress) receiveData(path mesh.Path, buffer []byte) {
	receipt := w.opener.Receipt()
	w.isCritical, w.mayCoalesce, w.isFragment = false, true, hasKind(buffer[deviceOffset:], kindFragment)
	if w.isFragment {
		w.receiveFragment(path, buffer)
	} else if !hasKind(buffer[deviceOffset:], kindPadding) {
		w.receivePayload(path, buffer)
	}
	if path.IsRelayed() {
		w.opener.RecordLegDSCP(w.now)
	}
	receipt.IsCritical = w.isCritical
	w.receipts = append(w.receipts, receipt)
	if !w.mayCoalesce {
		w.flushPackets()
	}
}

// receiveFragment takes a device buffer that holds a fragment, and reuses it for the complete packet.
func (w *ingress) receiveFragment(path mesh.Path, buffer []byte) {
	packet, ok := w.reassembler.addFragment(w.now, path, buffer[deviceOffset:])
	if !ok {
		w.countDrop(DropMalformed)
	} else if packet != nil {
		w.receivePayload(path, append(buffer[:deviceOffset], packet...))
	}
}

// receivePayload takes a device buffer that holds a complete payload.
func (w *ingress) receivePayload(path mesh.Path, buffer []byte) {
	if repair.IsStreamPayload(buffer[deviceOffset:]) {
		w.receiveStreamPacket(path, buffer)
	} else {
		w.receivePacket(path, buffer)
	}
}

// countCopyBytes meters a copy or a repair packet with a payload of size that arrived on path.
func (w *ingress) countCopyBytes(path mesh.Path, size int) {
	w.uplinks[w.uplink].copyBytes.Add(int64(size + datapath.GetOverhead(path) + w.headersSize))
}

// receivePacket takes a device buffer that holds an IP packet with its flow header.
func (w *ingress) receivePacket(path mesh.Path, buffer []byte) {
	if !w.isLANOpen.Load() {
		w.countDrop(DropCatchingUp)
		return
	}
	packet, ok := w.parsePayload(path, buffer[deviceOffset:], &w.flowHeader)
	if !ok || !w.header.Parse(packet) {
		w.countDrop(DropMalformed)
		return
	}
	if w.flowHeader.Role != wire.RoleOriginal {
		w.countCopyBytes(path, len(buffer)-deviceOffset)
	}
	output := w.findLAN(w.flowHeader.Segment)
	if output == nil {
		w.countDrop(DropNoRoute)
		return
	}
	if w.acceptPacket(path, packet) {
		w.addPacket(output, buffer[len(buffer)-deviceOffset-len(packet):])
		w.mayCoalesce = mayCoalesce(w.header.Tuple)
	}
}

func (w *ingress) relayPayload(route datapath.Route, payload []byte) {
	if local := w.config.Load().Site(w.options.Site); local != nil && local.Relay {
		w.transit.addTransit(route, w.outerClass, payload)
	} else {
		w.countDrop(DropNoRoute)
	}
}

// acceptPacket reports whether packet, which has w.header and w.flowHeader, must be delivered.
func (w *ingress) acceptPacket(path mesh.Path, packet []byte) bool {
	header, flowHeader := &w.header, &w.flowHeader
	duplicates, ecnMonitor := w.getSenderState()
	if !w.isFragment {
		outer := ecnMonitor.ValidateField(w.now, ippacket.ReadTrafficClass(packet).ECN(), w.outerClass.ECN())
		ippacket.DecapsulateECN(packet, outer)
	}
	routes := w.getRoutes(flowHeader.Segment)
	if !w.checkAddresses(packetSender{getAddressPair(header), path.Site, routes}) {
		return false
	}
	isFirst := !flowHeader.HasSequence || duplicates.AcceptSequence(duplicate.Sequence(flowHeader.Sequence))
	if flowHeader.HasSequence {
		w.recordNumberedPacket(w.coreTime, header, flowHeader, isFirst, len(packet))
	}
	if !isFirst {
		w.isCritical = w.isCriticalDuplicate(routes, header, flowHeader.Segment)
		return false
	}
	if w.stream.addSegment(path, routes, header, flowHeader, len(packet)) {
		w.isCritical = w.stream.isCritical
		return true
	}
	w.endStream()
	// The remote host's MSS limits what the local host sends, which is the direction whose MTU this site knows.
	if header.TCPFlags&ippacket.FlagSYN != 0 {
		ippacket.CompleteOmittedChecksum(packet)
		header.ClampMSS(packet, w.selectConnectionMTU(path))
	}
	tracked := conntrack.Packet{Time: w.coreTime, Segment: flowHeader.Segment, Routes: routes, Header: header, Data: packet, Size: len(packet)}
	result := w.trackInbound(&tracked, path, flowHeader, w.answers)
	w.isCritical = getPriority(routes, result.Policy) <= policy.LowestCriticalPriority
	switch result.Verdict {
	case conntrack.VerdictHold:
		w.holdPacket(&tracked, &result, heldPacket{data: packet, header: *header, arrival: &arrival{path, *flowHeader}})
	case conntrack.VerdictForward:
		w.stream.start(path, routes, header, flowHeader, w.isCritical)
	}
	return result.Verdict == conntrack.VerdictForward
}

// isCriticalDuplicate reports whether a packet that is discarded as a duplicate belongs to a critical flow. It is a sample of that class.
func (w *ingress) isCriticalDuplicate(routes *rib.Table, header *ippacket.Header, segment mesh.SegmentID) bool {
	info, isKnown := w.Connections().FindConnection(conntrack.NewKey(segment, header.Tuple.Reverse()))
	return isKnown && getPriority(routes, info.Policy) <= policy.LowestCriticalPriority
}

// checkAddresses reports whether a site may send a packet to the local site, and otherwise counts a drop.
func (w *ingress) checkAddresses(sender packetSender) bool {
	switch {
	case sender == w.lastSender:
		return true
	case sender.routes != nil && !sender.routes.OwnsAddress(sender.site, sender.source):
		w.countDrop(DropForeignSource)
	case sender.routes == nil:
		w.countDrop(DropNoRoute)
	case !sender.routes.OwnsAddress(w.options.Site, sender.destination):
		w.countDrop(DropNoRoute)
		w.strays.addPacket(StrayPacket{sender.site, sender.routes.Segment, sender.destination})
	default:
		w.lastSender = sender
		return true
	}
	return false
}

// trackInbound judges a packet that arrived on path, and does all that its result asks for but hold or deliver it.
func (f *Forwarder) trackInbound(packet *conntrack.Packet, path mesh.Path, header *wire.FlowHeader, answers *transmitter) conntrack.Result {
	result := f.Connections().TrackInbound(packet, path, header)
	if result.Verdict != conntrack.VerdictForward || result.Request != conntrack.RequestNone {
		f.handleExceptions(packet, &result, path.Site)
	}
	if result.Verdict == conntrack.VerdictReset {
		answers.sendReset(packet, result.Key, path)
	}
	return result
}

// flushPackets writes the accepted packets to the device. If that refuses them, their paths count them as lost.
func (w *ingress) flushPackets() {
	w.received.flushTo(&w.receivedTraffic)
	if w.deviceWriter.writeBatch(&w.batch) {
		datapath.CountDeliveries(w.now, w.receipts)
	}
	w.receipts = w.receipts[:0]
}
