package forwarder

import (
	"errors"
	"os"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/udp"
)

// socketBatchSize is the number of messages, each of up to 64 KiB, in one system call.
const socketBatchSize = 16

// ingress is the state of the goroutine that reads one uplink's socket.
type ingress struct {
	*Forwarder
	uplink      mesh.UplinkIndex
	opener      *datapath.Opener
	transit     *transmitter
	answers     *transmitter
	reassembler reassembler

	now        mesh.Time             // when the current batch was read
	outerClass ippacket.TrafficClass // of the current message
	buffers    [][]byte
	packets    [][]byte // the filled prefixes of buffers, for the next write to the device
	received   Traffic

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
		transit: f.newTransmitter(&f.counters.relayed), answers: f.newTransmitter(nil),
		buffers: buffers,
	}
	arrivals, err := newArrivalClock()
	if err != nil {
		f.options.Logger.Warn("data packets are not delay samples", "uplink_index", uplink, "error", err)
	}
	defer arrivals.close()
	reader := socket.NewReader(socketBatchSize, udp.MaxCoalescedSize)
	for {
		messages, err := reader.Read()
		if errors.Is(err, os.ErrClosed) {
			return
		}
		arrivals.startBatch(reader.IsDrained())
		worker.lastSite, worker.now = 0, arrivals.readTime
		for _, message := range messages {
			arrivalTime := arrivals.convertTimestamp(message.Timestamp)
			worker.outerClass = ippacket.TrafficClass(message.TrafficClass)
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
	w.packets = append(w.packets, buffer)
	if !mayCoalesce(w.lastTuple) {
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
	if e := w.lastEntry; e != nil {
		e.mutex.Lock()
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
	w.received.addPacket(packet)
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
