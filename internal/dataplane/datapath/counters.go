package datapath

import (
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// minDelaySampleInterval keeps a burst from outweighing the other packets, and bounds the growth of the sums.
const minDelaySampleInterval = time.Millisecond

// timestamp is a mesh.Time in microseconds modulo 2^32.
type timestamp uint32

func newTimestamp(now mesh.Time) timestamp { return timestamp(now / mesh.Time(time.Microsecond)) }

// pathCounters is the concurrent form of a path's mesh.DataCounters.
type pathCounters struct {
	sent atomic.Uint32

	mutex       sync.Mutex
	inbound     mesh.DataCounters // without Sent
	sampleTime  mesh.Time         // the arrival of the latest delay sample; 0 before the first
	transitTime timestamp         // of that sample
}

// raiseSent ignores a slightly lower count, which a concurrent Sealer has overtaken.
// A much lower one means that the numbering restarted.
func (c *pathCounters) raiseSent(count uint32) {
	for {
		previous := c.sent.Load()
		if count <= previous && previous-count <= rekeyCounter/2 || c.sent.CompareAndSwap(previous, count) {
			return
		}
	}
}

func (c *pathCounters) read() mesh.DataCounters {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counters := c.inbound
	counters.Sent = c.sent.Load()
	return counters
}

func (c *pathCounters) sampleDelayLocked(sendTime timestamp, arrivalTime mesh.Time) {
	if arrivalTime.Sub(c.sampleTime) < minDelaySampleInterval {
		return
	}
	transitTime := newTimestamp(arrivalTime) - sendTime
	c.inbound.DelayCount++
	c.inbound.LatestTransit = uint32(transitTime)
	c.inbound.DelaySum += uint32(transitTime)
	if c.sampleTime != 0 {
		change := int32(transitTime - c.transitTime)
		c.inbound.JitterSum += uint32(max(change, -change))
	}
	c.sampleTime, c.transitTime = arrivalTime, transitTime
}
