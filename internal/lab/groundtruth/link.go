package groundtruth

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

// blockSize is the number of consecutive link states, or of blocks one level down, that share one precomputed effectRange.
const blockSize = 4

// linkEffect is what load and loss bursts add to a link's quality.
type linkEffect struct {
	queueDelay   time.Duration
	overflowLoss float64
	outage       bool
}

func (e linkEffect) getQuality() underlay.OneWayQuality {
	quality := underlay.OneWayQuality{Delay: e.queueDelay, MeanDelivery: 1 - e.overflowLoss}
	if !e.outage {
		quality.Delivery = quality.MeanDelivery
	}
	return quality
}

// effectRange bounds each field of a set of link effects.
type effectRange struct {
	best, worst linkEffect
}

// extend compares the losses itself, because the built-in functions' handling of NaN would double its cost.
func (r *effectRange) extend(best, worst *linkEffect) {
	r.best.queueDelay, r.worst.queueDelay = min(r.best.queueDelay, best.queueDelay), max(r.worst.queueDelay, worst.queueDelay)
	r.best.outage, r.worst.outage = r.best.outage && best.outage, r.worst.outage || worst.outage
	if best.overflowLoss < r.best.overflowLoss {
		r.best.overflowLoss = best.overflowLoss
	}
	if worst.overflowLoss > r.worst.overflowLoss {
		r.worst.overflowLoss = worst.overflowLoss
	}
}

// linkTimeline is the effects of one link over time.
type linkTimeline struct {
	timeline[linkEffect]
	// levels[0][i] bounds the blockSize values from i*blockSize, and each further level likewise bounds the one below.
	levels [][]effectRange
}

// buildLinkTimelines sets all queue delays to 0 unless hasDelays is true.
func buildLinkTimelines(samples []history.LinkSample, linkCount int, hasDelays bool) []linkTimeline {
	links, idle := make([]linkTimeline, linkCount), newTimeline(linkEffect{})
	for id := range links {
		links[id].timeline = idle // Most links never change, so they share one cache line.
	}
	for _, sample := range samples {
		link, effect := &links[sample.Link], linkEffect{overflowLoss: sample.OverflowLoss, outage: sample.Outage}
		if hasDelays {
			effect.queueDelay = sample.QueueDelay
		}
		link.set(sample.Time, effect) // It copies the shared slices, which have no spare capacity, before it changes anything.
	}
	for id := range links {
		links[id].buildLevels()
	}
	return links
}

func (l *linkTimeline) buildLevels() {
	for level, valueCount := -1, blockSize; valueCount <= len(l.values); level, valueCount = level+1, valueCount*blockSize {
		blocks := make([]effectRange, len(l.values)/valueCount)
		for index := range blocks {
			blocks[index] = effectRange{best: l.values[index*valueCount], worst: l.values[index*valueCount]}
			for offset := range blockSize {
				l.extendRange(&blocks[index], level, index*blockSize+offset)
			}
		}
		l.levels = append(l.levels, blocks)
	}
}

// extendRange adds the element with index of a level to bounds. Level -1 is the values.
func (l *linkTimeline) extendRange(bounds *effectRange, level, index int) {
	if level < 0 {
		bounds.extend(&l.values[index], &l.values[index])
	} else {
		bounds.extend(&l.levels[level][index].best, &l.levels[level][index].worst)
	}
}

func buildExpeditedTimelines(samples []history.LinkSample, network *underlay.Network, hasDelays bool) []linkTimeline {
	var expedited []history.LinkSample
	for _, sample := range samples {
		if network.Queue(sample.Link).HasPriorityQueue {
			sample.QueueDelay, sample.OverflowLoss = network.GetExpeditedEffect(&sample.LinkState)
			expedited = append(expedited, sample)
		}
	}
	if expedited == nil {
		return nil
	}
	return buildLinkTimelines(expedited, network.LinkCount(), hasDelays)
}

// linkTimelines holds the effects of all links, by link ID.
type linkTimelines struct {
	links          []linkTimeline
	expeditedLinks []linkTimeline // of the links with a priority queue; nil if there are none
	network        *underlay.Network
}

func buildAllLinkTimelines(samples []history.LinkSample, network *underlay.Network, hasDelays bool) linkTimelines {
	return linkTimelines{
		links: buildLinkTimelines(samples, network.LinkCount(), hasDelays), expeditedLinks: buildExpeditedTimelines(samples, network, hasDelays),
		network: network,
	}
}

// getLink returns the effects of a link on expedited packets, or on the others.
func (t *linkTimelines) getLink(id underlay.LinkID, isExpedited bool) *linkTimeline {
	if isExpedited && t.expeditedLinks != nil && t.network.Queue(id).HasPriorityQueue {
		return &t.expeditedLinks[id]
	}
	return &t.links[id]
}

// computeRange bounds the values with indexes from first to last, inclusive.
func (l *linkTimeline) computeRange(first, last int) effectRange {
	bounds := effectRange{l.values[first], l.values[first]}
	for level, start, end := -1, first+1, last+1; start < end; level, start, end = level+1, start/blockSize, end/blockSize {
		for ; start < end && start%blockSize != 0; start++ {
			l.extendRange(&bounds, level, start)
		}
		for ; start < end && end%blockSize != 0; end-- {
			l.extendRange(&bounds, level, end-1)
		}
	}
	return bounds
}

// findIndexes returns the indexes of the first and the last value that hold during interval.
func (l *linkTimeline) findIndexes(interval history.Interval) (first, last int) {
	first = l.findIndex(interval.Start)
	// Most intervals are short, so the search for their end begins near their start.
	step := 1
	for last = first; last+step < len(l.starts) && l.starts[last+step] < interval.End; step *= 2 {
		last += step
	}
	for step /= 2; step > 0; step /= 2 {
		if last+step < len(l.starts) && l.starts[last+step] < interval.End {
			last += step
		}
	}
	return first, last
}
