package groundtruth

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/underlay"
)

// blockSize is the number of consecutive link states that share one precomputed effectRange.
const blockSize = 32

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

func (r *effectRange) extend(best, worst *linkEffect) {
	r.best = linkEffect{min(r.best.queueDelay, best.queueDelay), min(r.best.overflowLoss, best.overflowLoss), r.best.outage && best.outage}
	r.worst = linkEffect{
		max(r.worst.queueDelay, worst.queueDelay), max(r.worst.overflowLoss, worst.overflowLoss), r.worst.outage || worst.outage,
	}
}

// linkTimeline is the effects of one link over time.
type linkTimeline struct {
	timeline[linkEffect]
	blocks []effectRange // blocks[i] bounds values[i*blockSize:(i+1)*blockSize]
}

func buildLinkTimelines(samples []history.LinkSample, linkCount int) []linkTimeline {
	links := make([]linkTimeline, linkCount)
	for id := range links {
		links[id].timeline = newTimeline(linkEffect{})
	}
	for _, sample := range samples {
		links[sample.Link].set(sample.Time, linkEffect{sample.QueueDelay, sample.OverflowLoss, sample.Outage})
	}
	for id := range links {
		for effects := range slices.Chunk(links[id].values, blockSize) {
			bounds := effectRange{effects[0], effects[0]}
			for index := range effects {
				bounds.extend(&effects[index], &effects[index])
			}
			links[id].blocks = append(links[id].blocks, bounds)
		}
	}
	return links
}

func buildExpeditedTimelines(samples []history.LinkSample, network *underlay.Network) []linkTimeline {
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
	return buildLinkTimelines(expedited, network.LinkCount())
}

// getLink returns the effects of a link on expedited packets, or on the others.
func (m *Model) getLink(id underlay.LinkID, isExpedited bool) *linkTimeline {
	if isExpedited && m.expeditedLinks != nil && m.HealthyNetwork.Queue(id).HasPriorityQueue {
		return &m.expeditedLinks[id]
	}
	return &m.links[id]
}

// computeRange bounds the values with indexes from first to last, inclusive.
func (l *linkTimeline) computeRange(first, last int) effectRange {
	bounds := effectRange{l.values[first], l.values[first]}
	for index := first + 1; index <= last; {
		if index%blockSize == 0 && index+blockSize-1 <= last {
			block := &l.blocks[index/blockSize]
			bounds.extend(&block.best, &block.worst)
			index += blockSize
		} else {
			bounds.extend(&l.values[index], &l.values[index])
			index++
		}
	}
	return bounds
}
