package datamodel

import (
	"math/rand/v2"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/underlay"
)

// pathCrossing is how the tunnels of a path treat the packets that are sent before endTime.
type pathCrossing struct {
	tunnels     [2]underlay.Tunnel
	tunnelCount int
	queues      underlay.QueueMode

	crossings [2]underlay.Crossing
	endTime   time.Duration
}

// advance makes c describe a packet that is sent at sendTime, which must not precede that of an earlier call.
func (c *pathCrossing) advance(network *underlay.Network, sendTime time.Duration) {
	if sendTime < c.endTime {
		return
	}
	for index, tunnel := range c.tunnels[:c.tunnelCount] {
		c.crossings[index] = network.DescribeCrossing(tunnel, c.queues, sendTime)
	}
	c.endTime = min(c.crossings[0].EndTime, c.crossings[c.tunnelCount-1].EndTime)
}

func (c *pathCrossing) getQuality() underlay.OneWayQuality {
	if c.tunnelCount == 1 {
		return c.crossings[0].Quality
	}
	return c.crossings[0].Quality.Append(c.crossings[1].Quality)
}

// transmitPacket draws the delay of one packet. The replay window discards a duplicate.
func (c *pathCrossing) transmitPacket(random *rand.Rand) (delay time.Duration, isDelivered bool) {
	for index := range c.tunnelCount {
		transmission := c.crossings[index].Transmit(random)
		if transmission.CopyCount == 0 {
			return 0, false
		}
		delay += slices.Min(transmission.Delays[:transmission.CopyCount])
	}
	return delay, true
}
