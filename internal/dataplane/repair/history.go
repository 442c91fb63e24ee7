package repair

import (
	"slices"
	"sync"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A History keeps small packets apart, so that a transfer cannot displace a session's. The limits hold mesh.MaxResendDuration of
// about 55 Mbit/s, and of 6,800 small packets a second. They also bound the time that retention costs at any higher rate.
const (
	maxSmallPacketSize = 256
	chunkPacketCount   = 32
	maxSmallChunkCount = 64
	maxLargeChunkCount = 48
)

// History holds the packets that one goroutine has sent in the last mesh.MaxResendDuration, each with a Label.
// Only that goroutine may call HasRoom and AddPacket. Any may call VisitPackets. The zero value is empty.
type History[Label any] struct {
	mutex        sync.Mutex // guards changes of the queues, and reads by other goroutines
	small, large chunkQueue[Label]
}

// chunkQueue is in order of time. Only its last chunk has room.
type chunkQueue[Label any] []*chunk[Label]

type chunk[Label any] struct {
	lastTime mesh.Time
	entries  []entry[Label]
	data     []byte
}

type entry[Label any] struct {
	label Label
	time  mesh.Time
	end   int // in chunk.data
}

func (h *History[Label]) selectQueue(packetSize int) (queue *chunkQueue[Label], maxChunkCount int) {
	if packetSize <= maxSmallPacketSize {
		return &h.small, maxSmallChunkCount
	}
	return &h.large, maxLargeChunkCount
}

func (c *chunk[Label]) hasExpired(now mesh.Time) bool {
	return now.Sub(c.lastTime) > mesh.MaxResendDuration
}

func (q chunkQueue[Label]) needsChunk() bool {
	return len(q) == 0 || len(q[len(q)-1].entries) == chunkPacketCount
}

// HasRoom reports whether a packet of packetSize can be added without displacing one that may still be needed.
func (h *History[Label]) HasRoom(now mesh.Time, packetSize int) bool {
	queue, maxChunkCount := h.selectQueue(packetSize)
	return len(*queue) < maxChunkCount || !queue.needsChunk() || (*queue)[0].hasExpired(now)
}

// AddPacket retains a copy of packet. HasRoom must have returned true for it.
func (h *History[Label]) AddPacket(now mesh.Time, label *Label, packet []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	queue, _ := h.selectQueue(len(packet))
	if queue.needsChunk() {
		queue.appendChunk(now)
	}
	last := (*queue)[len(*queue)-1]
	last.data, last.lastTime = append(last.data, packet...), max(last.lastTime, now)
	last.entries = append(last.entries, entry[Label]{label: *label, time: now, end: len(last.data)})
}

// appendChunk reuses the oldest chunk if it has expired. It frees a second one, so that the memory follows a falling rate.
func (q *chunkQueue[Label]) appendChunk(now mesh.Time) {
	next, expiredCount := (*chunk[Label])(nil), 0
	for ; expiredCount < min(len(*q), 2) && (*q)[expiredCount].hasExpired(now); expiredCount++ {
		next = (*q)[expiredCount]
	}
	if next == nil {
		next = new(chunk[Label])
	}
	next.entries, next.data = next.entries[:0], next.data[:0]
	*q = append(slices.Delete(*q, 0, expiredCount), next)
}

// VisitPackets calls visit for each packet with the time at which it was added. visit must be quick, and retain neither pointer.
func (h *History[Label]) VisitPackets(visit func(sendTime mesh.Time, label *Label, packet []byte)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, next := range slices.Concat(h.small, h.large) {
		start := 0
		for index := range next.entries {
			retained := &next.entries[index]
			visit(retained.time, &retained.label, next.data[start:retained.end])
			start = retained.end
		}
	}
}
