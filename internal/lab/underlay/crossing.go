package underlay

import (
	"math"
	"math/rand/v2"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// PastStateLifetime is how long a Network remembers a state that RecordLinkState has replaced.
const PastStateLifetime = 500 * time.Millisecond

// RecordLinkState is SetLinkState for a change at the run time now, before which DescribeCrossing still uses the previous state.
// SetFault discards the past states of its links.
func (n *Network) RecordLinkState(now time.Duration, state LinkState) {
	current := &n.links[state.Link]
	current.previous, current.changeTime = new(*current), now
	for past := current; past != nil; past = past.previous {
		if now-past.changeTime >= PastStateLifetime {
			past.previous = nil
		}
	}
	n.SetLinkState(state)
}

// Crossing is how a tunnel treats the packets that are sent during one period.
type Crossing struct {
	Quality OneWayQuality // without reordering
	EndTime time.Duration // of the period; scenario.Forever if the links have not changed since

	degradedLinks [maxTunnelLinks]*impairments
	degradedCount int
}

// DescribeCrossing returns the crossing of tunnel for a packet that is sent at sendTime, which is at most PastStateLifetime ago.
func (n *Network) DescribeCrossing(tunnel Tunnel, queues QueueMode, sendTime time.Duration) Crossing {
	route := n.findRoute(tunnel)
	crossing := Crossing{Quality: OneWayQuality{Delay: route.coreDelay}, EndTime: scenario.Forever}
	if !route.connected || n.isPartitioned(tunnel) {
		return crossing
	}
	crossing.Quality.Delivery, crossing.Quality.MeanDelivery = 1, 1
	for _, id := range route.links[:route.linkCount] {
		state := &n.links[id]
		for ; sendTime < state.changeTime && state.previous != nil; state = state.previous {
			crossing.EndTime = min(crossing.EndTime, state.changeTime)
		}
		state.appendQuality(&crossing.Quality, queues)
		if state.impairments != nil {
			crossing.degradedLinks[crossing.degradedCount] = state.impairments
			crossing.degradedCount++
		}
	}
	crossing.Quality.Delay = getMeanDelay(crossing.Quality.Delay, math.Sqrt(crossing.Quality.Variance))
	return crossing
}

// Transmit draws the loss and delay of one packet as a Transmitter does, and counts no load.
func (c *Crossing) Transmit(random *rand.Rand) Transmission {
	if random.Float64() >= c.Quality.Delivery {
		return Transmission{}
	}
	packet := packetDraw{copyCount: 1}
	for _, added := range c.degradedLinks[:c.degradedCount] {
		packet.applyImpairments(random, added)
	}
	return packet.drawDelays(random, &c.Quality)
}
