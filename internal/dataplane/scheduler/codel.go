package scheduler

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// targetDelay is above CoDel's usual 5 ms. A flow's queue delays only that flow, and one
	// CUBIC stream needs a queue of about half its round trip to keep the link full.
	targetDelay = 15 * time.Millisecond
	// codelInterval is the round trip within which a sender is expected to respond (RFC 8289, section 4.2).
	codelInterval = 100 * time.Millisecond
)

// codel decides when to signal congestion to one flow (RFC 8289). The zero value is an uncongested flow.
type codel struct {
	signalTime  mesh.Time // of the next signal; 0 while the delay is below targetDelay
	signalCount int
	lastTime    mesh.Time // of the latest signal
}

// shouldSignal takes the delay of a packet that leaves the queue, and the bytes that remain in it.
func (c *codel) shouldSignal(now mesh.Time, delay time.Duration, remainingSize int) bool {
	if delay < targetDelay || remainingSize <= fullPacketSize {
		c.signalTime = 0
		return false
	}
	if c.signalTime == 0 {
		// A queue that returns soon needs about the signal rate that last controlled it.
		c.signalTime, c.signalCount = now.Add(codelInterval), c.signalCount/2
		if now.Sub(c.lastTime) > 16*codelInterval {
			c.signalCount = 0
		}
	}
	if now < c.signalTime {
		return false
	}
	c.signalCount++
	c.signalTime, c.lastTime = c.signalTime.Add(time.Duration(float64(codelInterval)/math.Sqrt(float64(c.signalCount)))), now
	return true
}
