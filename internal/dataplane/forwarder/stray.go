package forwarder

import (
	"net/netip"
	"sync"

	"pathmesh.example/pathmesh/internal/mesh"
)

// maxStrayPacketCount bounds the distinct reports that wait for Advance. A later packet repeats one that did not fit.
const maxStrayPacketCount = 1024

// StrayPacket describes a dropped packet whose sender has a route that the local site lacks, as it does just after a withdrawal.
type StrayPacket struct {
	Sender      mesh.SiteID
	Segment     mesh.SegmentID
	Destination netip.Addr
}

// strayQueue is safe for concurrent use. It does not wake the core: a flood would then do so constantly, and the next tick is soon enough.
type strayQueue struct {
	mutex   sync.Mutex
	packets map[StrayPacket]struct{}
}

func (q *strayQueue) addPacket(packet StrayPacket) {
	if !q.mutex.TryLock() {
		return
	}
	defer q.mutex.Unlock()
	if q.packets == nil {
		q.packets = map[StrayPacket]struct{}{}
	}
	if len(q.packets) < maxStrayPacketCount {
		q.packets[packet] = struct{}{}
	}
}

// publishPackets runs on the core's goroutine. publish may be nil.
func (q *strayQueue) publishPackets(now mesh.Time, publish func(mesh.Time, StrayPacket)) {
	if publish == nil {
		return
	}
	q.mutex.Lock()
	packets := q.packets
	q.packets = nil
	q.mutex.Unlock()
	for packet := range packets {
		publish(now, packet)
	}
}
