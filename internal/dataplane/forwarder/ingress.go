package forwarder

import (
	"cmp"
	"errors"
	"os"
	"slices"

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
	uplink  mesh.UplinkIndex
	opener  *datapath.Opener
	transit *transmitter

	buffers  [][]byte
	packets  [][]byte // the filled prefixes of buffers, for the next write to the device
	received Traffic

	// The previous accepted packet of this batch.
	lastSite  mesh.SiteID
	lastTuple policy.FiveTuple
	lastEntry *entry // nil if the cache is full
}

func (f *Forwarder) runIngress(uplink mesh.UplinkIndex, socket *udp.Socket) {
	worker := &ingress{
		Forwarder: f, uplink: uplink, opener: f.options.Codec.NewOpener(),
		transit: f.newTransmitter(&f.counters.relayed), buffers: newDeviceBuffers(udp.MaxSegmentCount),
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
		worker.lastSite = 0
		for _, message := range messages {
			arrivalTime := arrivals.convertTimestamp(message.Timestamp)
			for datagram := range slices.Chunk(message.Payload, cmp.Or(message.SegmentSize, udp.MaxCoalescedSize)) {
				worker.receiveDatagram(arrivalTime, datagram)
			}
			// A coalesced message usually holds one offloaded segment of the sender, which the device restores.
			if len(worker.packets) >= len(worker.buffers)/2 {
				worker.flushPackets()
			}
		}
		worker.flushPackets()
		worker.transit.flush()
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
	case isPadding(payload[deviceOffset:]):
	case w.acceptPacket(route.Path, payload[deviceOffset:]):
		w.packets = append(w.packets, payload)
	}
}

func (w *ingress) relayPayload(route datapath.Route, payload []byte) {
	if local := w.config.Load().Site(w.options.Site); local != nil && local.Relay {
		w.transit.sendPayload(route, payload)
	} else {
		w.countDrop(DropNoRoute)
	}
}

// acceptPacket reports whether the site at the end of path may send packet to the local site, and accounts for it.
func (w *ingress) acceptPacket(path mesh.Path, packet []byte) bool {
	var header ippacket.Header
	if !header.Parse(packet) {
		w.countDrop(DropMalformed)
		return false
	}
	if (path.Site != w.lastSite || header.Tuple != w.lastTuple) && !w.acceptFlow(path, &header) {
		return false
	}
	if e := w.lastEntry; e != nil {
		e.mutex.Lock()
		e.activity.receivedBytes += uint64(len(packet))
		e.activity.recordFlags(header.TCPFlags)
		e.mutex.Unlock()
	}
	header.ClampMSS(packet, w.options.MTU)
	w.received.addPacket(packet)
	return true
}

// acceptFlow checks the addresses of a packet and looks up its flow.
func (w *ingress) acceptFlow(path mesh.Path, header *ippacket.Header) bool {
	active := w.config.Load()
	if !active.OwnsAddress(path.Site, header.Tuple.Source.Addr()) {
		w.countDrop(DropForeignSource)
		return false
	}
	if !active.OwnsAddress(w.options.Site, header.Tuple.Destination.Addr()) {
		w.countDrop(DropNoRoute)
		return false
	}
	w.lastSite, w.lastTuple, w.lastEntry = path.Site, header.Tuple, nil
	// The first packet can overtake its binding. The entry keeps the reply from opening a second flow.
	if !header.IsLaterFragment && !header.IsICMPError {
		w.lastEntry = w.ensureEntry(active, header.Tuple.Reverse(), header, path)
	}
	return true
}

func (w *ingress) flushPackets() {
	if len(w.packets) > 0 {
		w.received.flushTo(&w.counters.received)
		w.writeDevice(w.packets)
		w.packets = w.packets[:0]
	}
}
