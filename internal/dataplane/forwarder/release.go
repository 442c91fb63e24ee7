package forwarder

import (
	"bytes"
	"math"

	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
)

// These limit the packets that wait for a decision, for one flow and in total.
const (
	maxHeldPacketCount = 64
	maxHeldSize        = 4 << 20
)

// holdPacket queues a copy of packet until e is decided. The caller holds e.mutex.
func (f *Forwarder) holdPacket(e *entry, packet []byte) {
	if len(e.heldPackets) >= maxHeldPacketCount || f.cache.heldSize.Load() >= maxHeldSize {
		f.countDrop(DropQueueFull)
		return
	}
	f.cache.heldSize.Add(int64(len(packet)))
	e.heldPackets = append(e.heldPackets, bytes.Clone(packet))
}

// runRelease sends or refuses held packets. It has its own goroutine, because sending may block and the core must not.
func (f *Forwarder) runRelease() {
	output := f.newTransmitter(&f.counters.sent)
	for range f.releaseSignal {
		entries, _ := f.decidedEntries.takeEntries(math.MaxInt)
		for _, e := range entries {
			f.releasePackets(output, e)
		}
	}
}

// releasePackets removes packets from the queue only after they are sent, so that later packets do not overtake them.
func (f *Forwarder) releasePackets(output *transmitter, e *entry) {
	for sentCount := 0; ; {
		e.mutex.Lock()
		if e.heldPackets = e.heldPackets[sentCount:]; len(e.heldPackets) == 0 {
			e.heldPackets = nil
		}
		packets, path, isRefused := e.heldPackets, e.path, e.isRefused
		e.mutex.Unlock()
		if sentCount = len(packets); sentCount == 0 {
			return
		}
		for _, packet := range packets {
			f.cache.heldSize.Add(-int64(len(packet)))
			if isRefused {
				f.countDrop(DropUnreachable)
			} else {
				output.sendPayload(datapath.Route{Path: path}, packet)
			}
		}
		output.flush()
		if isRefused {
			f.reportUnreachable(packets[0])
		}
	}
}

func (f *Forwarder) reportUnreachable(packet []byte) {
	if reply := ippacket.NewUnreachableError(packet); reply != nil {
		f.writeDevice([][]byte{append(make([]byte, deviceOffset), reply...)})
	}
}
