package underlay

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// QueueMode selects whether a measurement includes the effects of load.
type QueueMode uint8

// The queue modes.
const (
	CurrentQueues QueueMode = iota
	EmptyQueues
	PriorityQueues // the current queues, as expedited packets meet them
)

// OneWayQuality is the true behavior of one direction of a path. Probabilities range from 0 to 1.
type OneWayQuality struct {
	Delay      time.Duration // the mean
	Variance   float64       // of the delay, in square nanoseconds
	TailWeight float64       // the sum of each link's variance times its jitter tail
	// MeanDelivery is the probability of delivery with loss bursts averaged over time.
	MeanDelivery float64
	// Delivery is the probability of delivery at this instant: 0 during a loss burst.
	Delivery float64
}

// Quality is the true behavior of a round trip. The directions may come from different paths.
type Quality struct {
	Forward, Reverse OneWayQuality
}

// Latency returns the mean round-trip time.
func (q Quality) Latency() time.Duration { return q.Forward.Delay + q.Reverse.Delay }

// LatencyStddev returns the standard deviation of the round-trip time.
func (q Quality) LatencyStddev() time.Duration {
	return time.Duration(math.Sqrt(q.Forward.Variance + q.Reverse.Variance))
}

// Jitter returns the mean absolute difference between consecutive one-way delays in the worse direction.
func (q Quality) Jitter() time.Duration { return max(q.Forward.Jitter(), q.Reverse.Jitter()) }

// Loss returns the mean loss probability of the worse direction.
func (q Quality) Loss() float64 { return 1 - min(q.Forward.MeanDelivery, q.Reverse.MeanDelivery) }

// RoundTripDelivery returns the probability that a round trip completes at this instant.
func (q Quality) RoundTripDelivery() float64 { return q.Forward.Delivery * q.Reverse.Delivery }

// MeasurePath returns the true quality of both directions of source's path.
func (n *Network) MeasurePath(source mesh.SiteID, path mesh.Path, mode QueueMode) Quality {
	return Quality{
		Forward: n.MeasureOneWay(source, path, mode),
		Reverse: n.MeasureOneWay(path.Site, path.Reverse(source), mode),
	}
}

// MeasureOneWay returns the true quality of path in the direction away from source.
func (n *Network) MeasureOneWay(source mesh.SiteID, path mesh.Path, mode QueueMode) OneWayQuality {
	tunnels, tunnelCount := SplitPath(source, path)
	quality := n.MeasureTunnel(tunnels[0], mode)
	if tunnelCount == 2 {
		quality = quality.Append(n.MeasureTunnel(tunnels[1], mode))
	}
	return quality
}

// Append returns the quality of crossing q and then next.
func (q OneWayQuality) Append(next OneWayQuality) OneWayQuality {
	return OneWayQuality{
		Delay:        q.Delay + next.Delay,
		Variance:     q.Variance + next.Variance,
		TailWeight:   q.TailWeight + next.TailWeight,
		MeanDelivery: q.MeanDelivery * next.MeanDelivery,
		Delivery:     q.Delivery * next.Delivery,
	}
}

// MeasureTunnel returns the true quality of one direction of a tunnel, disregarding NAT.
func (n *Network) MeasureTunnel(tunnel Tunnel, mode QueueMode) OneWayQuality {
	return n.measureTunnel(tunnel, mode, OneWayQuality{MeanDelivery: 1, Delivery: 1})
}

// MeasureLoadedTunnel is MeasureTunnel with load in place of the combined effect of the tunnel's queues.
func (n *Network) MeasureLoadedTunnel(tunnel Tunnel, load OneWayQuality) OneWayQuality {
	return n.measureTunnel(tunnel, EmptyQueues, load)
}

func (n *Network) measureTunnel(tunnel Tunnel, mode QueueMode, quality OneWayQuality) OneWayQuality {
	route := n.findRoute(tunnel)
	quality.Delay += route.coreDelay
	if !route.connected || n.isPartitioned(tunnel) {
		quality.MeanDelivery, quality.Delivery = 0, 0
	}
	reordering := OneWayQuality{MeanDelivery: 1, Delivery: 1}
	for _, id := range route.links[:route.linkCount] {
		n.links[id].appendQuality(&quality, mode)
		if added := n.links[id].impairments; added != nil {
			holdTime := float64(added.reorderDelay)
			reordering.Delay += time.Duration(added.reorder * holdTime)
			reordering.Variance += added.reorder * (1 - added.reorder) * holdTime * holdTime
		}
	}
	quality.Delay = getMeanDelay(quality.Delay, math.Sqrt(quality.Variance))
	return quality.Append(reordering)
}

// MeasureLink returns the true quality of one link, disregarding reordering.
func (n *Network) MeasureLink(id LinkID, mode QueueMode) OneWayQuality {
	quality := OneWayQuality{MeanDelivery: 1, Delivery: 1}
	n.links[id].appendQuality(&quality, mode)
	return quality
}

// appendQuality is OneWayQuality.Append in place. Copying the operands would double the cost of a packet.
func (l *link) appendQuality(quality *OneWayQuality, mode QueueMode) {
	variance, delivery := float64(l.jitter)*float64(l.jitter), 1-l.loss
	quality.Delay += l.delay
	quality.Variance += variance
	quality.TailWeight += variance * l.jitterTail
	switch mode {
	case CurrentQueues:
		quality.Delay += l.queueDelay
		delivery *= 1 - l.overflowLoss
	case PriorityQueues:
		quality.Delay += l.expeditedDelay
		delivery *= 1 - l.expeditedLoss
	case EmptyQueues:
	}
	meanDelivery := delivery
	if l.impairments != nil {
		meanDelivery *= 1 - l.impairments.burstLoss
	}
	if l.outage {
		delivery = 0
	}
	quality.MeanDelivery *= meanDelivery
	quality.Delivery *= delivery
}

// getMeanDelay returns the mean of a tunnel's delay distribution, given its standard deviation in nanoseconds.
func getMeanDelay(linkDelaySum time.Duration, stddev float64) time.Duration {
	return max(linkDelaySum, time.Duration(2*stddev))
}
