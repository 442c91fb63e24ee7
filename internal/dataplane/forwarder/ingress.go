package forwarder

import (
	"errors"
	"os"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/udp"
)

// socketBatchSize is the number of messages, each of up to 64 KiB, in one system call.
const socketBatchSize = 16

// ingress is the state of the goroutine that reads one of an uplink's sockets.
type ingress struct {
	*Forwarder
	uplink      mesh.UplinkIndex
	opener      *datapath.Opener
	transit     *transmitter
	answers     *transmitter
	reassembler reassembler
	backlog     backlog

	now        mesh.Time             // when the current batch was read
	outerClass ippacket.TrafficClass // of the current message
	buffers    [][]byte
	packets    [][]byte // the filled prefixes of buffers, for the next write to the device
	received   Traffic

	// The previous accepted packet of this batch.
	lastSite  mesh.SiteID
	lastTuple policy.FiveTuple
	lastEntry *entry // nil for a packet that has no flow of its own
	lastLabel flowLabel
}

func (f *Forwarder) runIngress(uplink mesh.UplinkIndex, socket *udp.Socket) {
	buffers, freeBuffers := newDeviceBuffers(udp.MaxSegmentCount)
	defer freeBuffers()
	worker := &ingress{
		Forwarder: f, uplink: uplink, opener: f.options.Codec.NewOpener(),
		transit: f.newTransmitter(&f.counters.relayed), answers: f.newTransmitter(nil),
		buffers: buffers,
	}
	worker.transit.backlog = &worker.backlog
	arrivals, err := newArrivalClock()
	if err != nil {
		f.options.Logger.Warn("data packets are not delay samples", "uplink_index", uplink, "error", err)
	}
	defer arrivals.close()
	yielder := newYielder()
	defer yielder.close()
	reader := socket.NewReader(socketBatchSize, udp.MaxCoalescedSize)
	for {
		readMessages := reader.ReadQueued
		if worker.backlog.queue.IsEmpty() {
			readMessages = reader.Read
		}
		messages, err := readMessages()
		if errors.Is(err, os.ErrClosed) {
			return
		}
		arrivals.startBatch(reader.IsDrained())
		worker.receiveBatch(&arrivals, messages)
		if worker.backlog.isBetweenTurns() {
			yielder.yieldProcessor()
		}
	}
}

func (w *ingress) receiveBatch(arrivals *arrivalClock, messages []udp.Message) {
	w.lastSite, w.now = 0, arrivals.readTime
	datagramCount := 0
	for _, message := range messages {
		arrivalTime := arrivals.convertTimestamp(message.Timestamp)
		w.outerClass = ippacket.TrafficClass(message.TrafficClass)
		for ; len(message.Payload) > 0; datagramCount++ {
			w.receiveDatagram(arrivalTime, message.TakeDatagram().Payload)
		}
		// A coalesced message usually holds one offloaded segment of the sender, which the device restores.
		if len(w.packets) >= len(w.buffers)/2 {
			w.flushPackets()
		}
	}
	w.countDrops(DropOverload, w.backlog.finishRead(datagramCount, arrivals.isDrained, w.forwardBatch))
	w.flushPackets()
	w.transit.flush()
	w.answers.flush()
	w.countDrops(DropIncomplete, w.reassembler.expirePackets(w.now))
}

// getFreeBuffer returns the empty device buffer for the next packet.
func (w *ingress) getFreeBuffer() []byte { return w.buffers[len(w.packets)][:deviceOffset] }

func (w *ingress) receiveDatagram(arrivalTime mesh.Time, datagram []byte) {
	payload, route, ok := w.opener.Open(w.getFreeBuffer(), w.uplink, arrivalTime, datagram)
	switch {
	case !ok:
		w.countDrop(DropUnauthenticated)
	case route.IsTransit():
		w.relayPayload(route, payload)
	case route.IsProbe:
		w.handleProbe(w.now, route, payload[deviceOffset:])
		w.handleRateProbe(arrivalTime, route, payload[deviceOffset:])
	case hasKind(payload[deviceOffset:], kindFragment):
		w.receiveFragment(route.Path, payload)
	case !hasKind(payload[deviceOffset:], kindPadding):
		w.receivePacket(route.Path, payload)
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
		duplicated, buffer = &header, buffer[duplicateHeaderSize:]
	}
	if !w.acceptPacket(path, duplicated, buffer[deviceOffset:]) {
		return
	}
	if w.backlog.isBypassed() {
		w.deliverPacket(buffer, w.lastTuple)
		return
	}
	// Without a path in the label, a flow's packets stay in order whichever path they took. The host is the remote one.
	label := w.lastLabel.newPacketLabel(mesh.Path{}, buffer[deviceOffset:])
	label.HostID = w.lastLabel.remoteHostID
	w.backlog.enqueuePacket(&label, buffer[deviceOffset:])
}

// forwardBatch takes packets that leave the backlog.
func (w *ingress) forwardBatch(packets []*scheduler.Packet) {
	var header ippacket.Header
	for _, packet := range packets {
		if packet.Route.IsTransit() {
			w.transit.schedulePayload(&packet.Label, packet.Payload)
		} else if header.Parse(packet.Payload) {
			w.deliverPacket(append(w.getFreeBuffer(), packet.Payload...), header.Tuple)
		}
	}
}

// deliverPacket takes the free device buffer, which holds a packet with tuple.
func (w *ingress) deliverPacket(buffer []byte, tuple policy.FiveTuple) {
	w.received.addPacket(buffer[deviceOffset:])
	w.packets = append(w.packets, buffer)
	if len(w.packets) == len(w.buffers) || !mayCoalesce(tuple) {
		w.flushPackets()
	}
}

func (w *ingress) relayPayload(route datapath.Route, payload []byte) {
	if local := w.config.Load().Site(w.options.Site); local != nil && local.Relay {
		w.transit.sendTransit(route, w.outerClass, payload)
	} else {
		w.countDrop(DropNoRoute)
	}
}

// acceptPacket reports whether the site at the end of path may send packet to the local site, and accounts for it.
// duplicated is nil if the packet was sent once.
func (w *ingress) acceptPacket(path mesh.Path, duplicated *duplicateHeader, packet []byte) bool {
	var header ippacket.Header
	if !header.Parse(packet) {
		w.countDrop(DropMalformed)
		return false
	}
	if !ippacket.DecapsulateECN(packet, w.outerClass.ECN()) {
		w.countDrop(DropCongestionMark)
		return false
	}
	isSameFlow := path.Site == w.lastSite && header.Tuple == w.lastTuple && w.lastEntry != nil && !header.IsICMPError
	if !isSameFlow && !w.acceptFlow(path, &header, packet) {
		return false
	}
	if duplicated != nil && !w.acceptDuplicated(w.opener.DuplicateFilter(), w.lastEntry, *duplicated, len(packet)) {
		return false
	}
	w.lastLabel = flowLabel{priority: policy.DefaultPriority}
	if e := w.lastEntry; e != nil {
		e.mutex.Lock()
		w.lastLabel = e.label
		e.activity.receivedBytes += uint64(len(packet))
		e.activity.recordFlags(header.TCPFlags)
		isDenied, isDiverted := e.isDenied, e.otherSender == 0 && e.path.Site != path.Site && e.path.Site != 0
		if isDiverted {
			e.otherSender = path.Site
		}
		e.mutex.Unlock()
		if isDiverted && w.divertedEntries.pushItem(e, e.isCritical) {
			w.options.Wake()
		}
		if isDenied {
			w.countDrop(DropDenied)
			return false
		}
	}
	// The remote host's MSS limits what the local host sends, which is the direction whose MTU this site knows.
	if header.TCPFlags&ippacket.FlagSYN != 0 {
		header.ClampMSS(packet, w.selectConnectionMTU(path))
	}
	return true
}

// acceptFlow checks the addresses of a packet and looks up its flow.
func (w *ingress) acceptFlow(path mesh.Path, header *ippacket.Header, packet []byte) bool {
	active := w.config.Load()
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
		e = w.ensureEntry(active, header.Tuple.Reverse(), header, path)
		if e == nil {
			return false
		}
	}
	w.lastSite, w.lastTuple, w.lastEntry = path.Site, header.Tuple, e
	return true
}

func (w *ingress) flushPackets() {
	if len(w.packets) > 0 {
		w.received.flushTo(&w.counters.received)
		w.writeDevice(w.packets)
		w.packets = w.packets[:0]
	}
}
