package repair

import (
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/mesh"
)

// entrySize is about the memory of a stored packet besides its bytes, and that of a gap.
const entrySize = 96

// Budget bounds the memory of all streams of one direction. It is safe for concurrent use.
type Budget struct {
	limit int64
	used  atomic.Int64
}

// NewBudget returns a Budget of limit bytes.
func NewBudget(limit int) *Budget { return &Budget{limit: int64(limit)} }

// GetUsedSize returns the number of bytes that are reserved.
func (b *Budget) GetUsedSize() int { return int(b.used.Load()) }

// reserveEntry reports whether an entry with size bytes of its own fits, and then reserves it.
func (b *Budget) reserveEntry(size int) bool {
	if b.used.Add(int64(size+entrySize)) <= b.limit {
		return true
	}
	b.releaseEntry(size)
	return false
}

func (b *Budget) releaseEntry(size int) { b.used.Add(-int64(size + entrySize)) }

// Counters is the concurrent form of mesh.RepairCounters.
type Counters struct {
	sentPackets, sentBytes, parityPackets, retransmittedPackets, lostPackets atomic.Uint64
}

// Read returns the totals.
func (c *Counters) Read() mesh.RepairCounters {
	return mesh.RepairCounters{
		SentPackets: c.sentPackets.Load(), SentBytes: c.sentBytes.Load(),
		ParityPackets: c.parityPackets.Load(), RetransmittedPackets: c.retransmittedPackets.Load(), LostPackets: c.lostPackets.Load(),
	}
}

// releaseEmpty returns nil for an empty list. A burst must not leave a long array behind, which no Budget would count.
func releaseEmpty[List ~[]T, T any](list List) List {
	if len(list) == 0 {
		return nil
	}
	return list
}
