package metrics

import (
	"iter"
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// loadSettlingTime is the time from an event's onset after which load swings count.
const loadSettlingTime = 30 * time.Second

// measureOverload returns the time in interval for which any trunk or any named site's uplink is over capacity.
func (a *analysis) measureOverload(interval history.Interval) time.Duration {
	isCounted := make([]bool, a.HealthyNetwork.LinkCount())
	addLinks := func(out, in underlay.LinkID) { isCounted[out], isCounted[in] = true, true }
	for index := range a.Topology.Trunks {
		addLinks(a.HealthyNetwork.TrunkLinks(index))
	}
	for _, site := range a.Topology.Sites {
		for index := range site.Uplinks {
			if site.Named {
				addLinks(a.HealthyNetwork.UplinkLinks(scenario.UplinkID{Site: site.ID, Index: mesh.UplinkIndex(index)}))
			}
		}
	}
	overloadedLinks := map[underlay.LinkID]bool{}
	var total, previousTime time.Duration
	advanceTime := func(now time.Duration) {
		if len(overloadedLinks) > 0 {
			total += interval.Intersect(history.Interval{Start: previousTime, End: now}).Length()
		}
		previousTime = now
	}
	for _, sample := range a.History.Links {
		if !isCounted[sample.Link] {
			continue
		}
		advanceTime(sample.Time)
		if sample.Overloaded {
			overloadedLinks[sample.Link] = true
		} else {
			delete(overloadedLinks, sample.Link)
		}
	}
	advanceTime(scenario.Forever)
	return total
}

// trunkLoad is the constant load of one direction of a trunk during an interval.
type trunkLoad struct {
	history.Interval
	link          underlay.LinkID
	bitsPerSecond float64
}

// iterateTrunkLoads yields loads that cover interval for each direction of each trunk.
func (a *analysis) iterateTrunkLoads(interval history.Interval) iter.Seq[trunkLoad] {
	return func(yield func(trunkLoad) bool) {
		latest := make([]history.LinkSample, 2*len(a.Topology.Trunks)) // trunks have the lowest link IDs
		yieldUntil := func(link underlay.LinkID, end time.Duration) bool {
			part := interval.Intersect(history.Interval{Start: latest[link].Time, End: end})
			return part.IsEmpty() || yield(trunkLoad{Interval: part, link: link, bitsPerSecond: float64(latest[link].Load)})
		}
		for _, sample := range a.History.Links {
			if int(sample.Link) < len(latest) {
				if !yieldUntil(sample.Link, sample.Time) {
					return
				}
				latest[sample.Link] = sample
			}
		}
		for link := range underlay.LinkID(len(latest)) {
			if !yieldUntil(link, interval.End) {
				return
			}
		}
	}
}

// measureLoadSwing returns the largest peak-to-peak load of a trunk in one of regions, from loadSettlingTime into
// period until its end, as a percentage of the mean summed load of that region's trunks in the same direction.
func (a *analysis) measureLoadSwing(regions []int, period history.Interval) float64 {
	period.Start += loadSettlingTime
	if period.IsEmpty() {
		return 0
	}
	statistics := make([]struct{ min, max, mean float64 }, 2*len(a.Topology.Trunks))
	for link := range statistics {
		statistics[link].min = math.Inf(1)
	}
	for load := range a.iterateTrunkLoads(period) {
		link := &statistics[load.link]
		link.min, link.max = min(link.min, load.bitsPerSecond), max(link.max, load.bitsPerSecond)
		link.mean += load.bitsPerSecond * load.Length().Seconds() / period.Length().Seconds()
	}
	swingPercent := 0.0
	for _, region := range regions {
		var swings, summedLoads [2]float64 // by direction
		for carrier := range a.Topology.Carriers {
			out, in := a.HealthyNetwork.TrunkLinks(a.Topology.TrunkIndex(region, carrier))
			for direction, link := range [...]underlay.LinkID{out, in} {
				swings[direction] = max(swings[direction], statistics[link].max-statistics[link].min)
				summedLoads[direction] += statistics[link].mean
			}
		}
		swingPercent = max(swingPercent, computePercent(swings[0], summedLoads[0]), computePercent(swings[1], summedLoads[1]))
	}
	return swingPercent
}
