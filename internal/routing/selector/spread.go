package selector

import (
	"math"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A path's weight falls by a factor of e for each queue scale by which its queue has grown
// more than the least grown one. Critical flows are few and small, so the others yield first.
const (
	queueScaleMs         = 1.0
	criticalQueueScaleMs = 8.0
)

// choiceMode selects how choosePath treats paths whose queues are equal.
type choiceMode uint8

const (
	// preferLowestCost is for flows that arrive one at a time, slowly enough for the queue feedback.
	preferLowestCost choiceMode = iota
	// spreadEvenly is for flows that leave a path together, before any queue shows which alternative is small.
	spreadEvenly
)

// choosePath draws one of the candidates that are comparable to the best. candidates must be ranked and not empty.
func (s *Selector) choosePath(candidates []candidate, flowPolicy *policy.Policy, mode choiceMode) *candidate {
	best := &candidates[0]
	if s.strategy == StrategyTuned && mode == spreadEvenly {
		return s.chooseUniformly(candidates)
	}
	if flowPolicy.IsCritical() {
		mode = preferLowestCost
	}
	if s.strategy != StrategyDefault || best.tier >= tierOutOfSLA || mode == preferLowestCost && best.estimate.QueueDelayMs == 0 {
		return best
	}
	scaleMs, minQueueMs := queueScaleMs, best.estimate.QueueDelayMs
	if flowPolicy.IsCritical() {
		scaleMs = criticalQueueScaleMs
	}
	for index := range candidates {
		if candidates[index].isComparableTo(best) {
			minQueueMs = min(minQueueMs, candidates[index].estimate.QueueDelayMs)
		}
	}
	chosen, weightSum := best, 0.0
	for index := range candidates {
		option := &candidates[index]
		if !option.isComparableTo(best) {
			continue
		}
		weight := math.Exp((minQueueMs - option.estimate.QueueDelayMs) / scaleMs)
		if mode == spreadEvenly {
			weight *= computeSeparationWeight(option.monitor.Path, best.monitor.Path)
		}
		weightSum += weight
		switch draw := s.random.Float64(); {
		case mode == preferLowestCost && draw < weight:
			return option
		case mode == spreadEvenly && draw*weightSum < weight:
			chosen = option
		}
	}
	return chosen
}

// chooseUniformly draws one of the candidates that are comparable to the best, with equal probabilities.
func (s *Selector) chooseUniformly(candidates []candidate) *candidate {
	chosen, count := &candidates[0], 0
	for index := range candidates {
		if candidates[index].isComparableTo(&candidates[0]) && candidates[0].tier < tierOutOfSLA {
			count++
			if s.random.IntN(count) == 0 {
				chosen = &candidates[index]
			}
		}
	}
	return chosen
}

// computeSeparationWeight lowers the weight of path for each uplink that it shares with the lowest-cost
// path. Critical flows take that one, so a first overload then hits a link that they do not use.
func computeSeparationWeight(path, lowestCost mesh.Path) float64 {
	const sharedUplinkWeight = 0.5
	weight := 1.0
	for _, isShared := range [...]bool{path.Local == lowestCost.Local, path.Remote == lowestCost.Remote} {
		if isShared {
			weight *= sharedUplinkWeight
		}
	}
	return weight
}

// isComparableTo reports whether c may take load from best: it is in the same tier, and uses no more metered uplinks or relays.
func (c *candidate) isComparableTo(best *candidate) bool {
	return c.tier == best.tier && c.monitor.MeteredCount <= best.monitor.MeteredCount &&
		c.monitor.Path.Site == best.monitor.Path.Site && (best.monitor.Path.IsRelayed() || !c.monitor.Path.IsRelayed())
}
