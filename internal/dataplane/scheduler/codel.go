package scheduler

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// delayLimits are the parameters of a flow's queue.
type delayLimits struct {
	target   time.Duration
	interval time.Duration // the round trip within which a sender is expected to respond (RFC 8289, section 4.2)
	maxDelay time.Duration // drops the packets of a flow that ignores signals; its sender would have retransmitted them
}

var (
	// shaperDelays has a target above CoDel's usual 5 ms. A flow's queue delays only that
	// flow, and one CUBIC stream needs a queue of about half its round trip to keep the link full.
	shaperDelays = delayLimits{target: 15 * time.Millisecond, interval: 100 * time.Millisecond, maxDelay: 250 * time.Millisecond}
	// earlyDelays applies to downloads beside a call. They arrive at the line's rate, so while their queue here grows by 1 ms,
	// a slow start adds 10 to the carrier's. The price is throughput for a single stream with a long round trip.
	earlyDelays = delayLimits{target: 3 * time.Millisecond, interval: 20 * time.Millisecond, maxDelay: 250 * time.Millisecond}
	// rateLimitDelays applies behind a rate limit, whose cuts may be undone within a second. The queue absorbs such a cut: TCP
	// follows a longer round trip at once, but takes many seconds to regain a window. The target is an intercontinental round trip.
	rateLimitDelays = delayLimits{target: 200 * time.Millisecond, interval: 500 * time.Millisecond, maxDelay: 400 * time.Millisecond}
)

// codel decides when to signal congestion to one flow (RFC 8289). The zero value is an uncongested flow.
type codel struct {
	signalTime  mesh.Time // of the next signal; 0 while the delay is below its target
	signalCount int
	lastTime    mesh.Time // of the latest signal
}

// shouldSignal takes the delay of a packet that leaves the queue, and the bytes that remain in it.
func (c *codel) shouldSignal(now mesh.Time, delay time.Duration, limits *delayLimits, remainingSize int) bool {
	if delay < limits.target || remainingSize <= fullPacketSize {
		c.signalTime = 0
		return false
	}
	if c.signalTime == 0 {
		// A queue that returns soon needs about the signal rate that last controlled it.
		c.signalTime, c.signalCount = now.Add(limits.interval), c.signalCount/2
		if now.Sub(c.lastTime) > 16*limits.interval {
			c.signalCount = 0
		}
	}
	if now < c.signalTime {
		return false
	}
	c.signalCount++
	c.signalTime, c.lastTime = c.signalTime.Add(time.Duration(float64(limits.interval)/math.Sqrt(float64(c.signalCount)))), now
	return true
}
