package underlay

import (
	"time"

	"pathmesh.example/pathmesh/internal/units"
)

// delayVariationShape is the shape of the lognormal distribution of scenario.DelayVariation.
// Its median is 0.6 times its mean, and its 99th percentile 6.2 times.
const delayVariationShape = 1

// variation is a link whose capacity or delay changes at random, and the times of its next changes.
type variation struct {
	link                    LinkID
	capacityTime, delayTime time.Duration
}

func listVariations(network *Network) []variation {
	var variations []variation
	for id := range LinkID(network.LinkCount()) {
		if model := network.Queue(id); model.CapacityVariation.Depth > 0 || model.DelayVariation.Mean > 0 {
			variations = append(variations, variation{link: id})
		}
	}
	return variations
}

// advanceVariations draws the capacities and delays that are due at now. The draws
// do not depend on load, so runs of one scenario with different gateways get the same ones.
func (d *Dynamics) advanceVariations(now time.Duration) {
	drawChangeTime := func(period time.Duration) time.Duration {
		return now + time.Duration(float64(period)*d.random.ExpFloat64())
	}
	for index := range d.variations {
		next := &d.variations[index]
		queue, model := &d.queues[next.link], d.network.Queue(next.link)
		if capacity := model.CapacityVariation; capacity.Depth > 0 && next.capacityTime <= now {
			queue.capacityReduction = capacity.Depth * d.random.Float64()
			next.capacityTime = drawChangeTime(capacity.Period)
			d.activateLink(next.link)
		}
		if delay := model.DelayVariation; delay.Mean > 0 && next.delayTime <= now {
			queue.addedDelay = time.Duration(float64(delay.Mean) * drawLognormal(d.random, delayVariationShape))
			next.delayTime = drawChangeTime(delay.Period)
			d.activateLink(next.link)
		}
	}
}

// Capacity returns a link's capacity at this instant, or 0 if it is unlimited.
func (d *Dynamics) Capacity(id LinkID) units.Rate {
	capacity := d.network.Capacity(id)
	return capacity - units.Rate(d.queues[id].capacityReduction*float64(capacity))
}
