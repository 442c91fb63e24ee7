package selector

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/flow"
	"pathmesh.example/pathmesh/internal/linkstate"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/policy"
	"pathmesh.example/pathmesh/internal/probe"
)

const (
	// hysteresisShare is the share of its cost that a move must save when it does not improve the tier.
	hysteresisShare = 0.2
	// A flow within its SLA moves to save driftShare of its cost, if that is also more than minDriftSaving.
	driftShare     = 0.5
	minDriftSaving = 50
	// reviewInterval is the mean interval at which a path in use is compared with its alternatives.
	reviewInterval = time.Second

	// exitStep is by how much each priority level below critical lengthens the period over which its flows leave a path.
	exitStep = 600 * time.Millisecond
	// The probability, per review, that a flow moves to save cost or to relieve a queue.
	driftProbability = 0.15
	yieldProbability = 0.1
	// congestionDelayMs is the queue growth at which the lowest priority yields. Each higher level tolerates as much again.
	congestionDelayMs = 10

	// boostDuration is how long a path whose SLA is in doubt is probed faster.
	boostDuration = time.Second
)

// steerUsage moves flows off the live path of u where there is cause. elapsed is the time since the previous tick.
func (s *Selector) steerUsage(now mesh.Time, elapsed time.Duration, u *usage) {
	if len(u.groups) == 0 {
		return
	}
	estimate := s.database.EstimatePath(now, u.monitor)
	if u.strictest.IsMetBy(&estimate.LowerBound) {
		u.breachTime = 0
	} else if u.breachTime == 0 {
		u.breachTime = now
	}
	if s.strategy == StrategyDefault && u.breachTime == 0 && !u.strictest.IsMetBy(&estimate.Latest) {
		rate := probe.RateFast
		if u.hasCritical {
			rate = probe.RateIntense
		}
		s.prober.BoostRate(now, u.monitor, rate, boostDuration)
	}
	isReviewDue := s.random.Int64N(int64(reviewInterval)) < int64(elapsed)
	_, isDrained := s.prober.FindUplinkStatus(u.monitor)
	if estimate.SampleCount == 0 || !isReviewDue && u.breachTime == 0 && u.isPermitted && !isDrained {
		return
	}
	s.groups = append(s.groups[:0], u.groups...)
	for _, group := range s.groups {
		if s.moveBudget > 0 {
			s.steerGroup(now, elapsed, u, group, isReviewDue)
		}
	}
}

func (s *Selector) steerGroup(now mesh.Time, elapsed time.Duration, u *usage, group *flow.Group, isReviewDue bool) {
	current := s.evaluatePath(now, u.monitor, group.Policy)
	cause := findCause(&current, group.Policy)
	if cause == mesh.ReasonLowerCost && !isReviewDue {
		return
	}
	ranked := s.rankAlternatives(now, u, group.Policy)
	if cause != mesh.ReasonLowerCost && !ranked.isSatisfactory() {
		s.explore(now, []mesh.SiteID{u.path.Site}, group.Policy, false)
	}
	if len(ranked.candidates) == 0 {
		return
	}
	best, probability, mode := &ranked.candidates[0], 0.0, preferLowestCost
	switch {
	case isExitRequired(cause, &current, best):
		probability, mode = s.computeExitProbability(now, elapsed, u, group.Policy), spreadEvenly
	case isReviewDue:
		cause, probability = s.reviewPlacement(&current, best, group.Policy, cause == mesh.ReasonSLABreach)
	}
	if probability == 0 {
		return
	}
	for movable := range group.Movable(now) {
		if s.random.Float64() < probability {
			oldestTime := min(ranked.oldestTime, current.estimate.OldestTime)
			s.table.Move(now, movable, s.choosePath(ranked.candidates, group.Policy, mode).decide(now, cause, oldestTime))
			s.moveBudget--
		}
	}
}

// rankAlternatives ranks the other paths to the site of u.
func (s *Selector) rankAlternatives(now mesh.Time, u *usage, flowPolicy *policy.Policy) ranking {
	ranked := s.rankPaths(now, []mesh.SiteID{u.path.Site}, flowPolicy, 0)
	ranked.candidates = slices.DeleteFunc(ranked.candidates, func(c candidate) bool { return c.monitor == u.monitor })
	return ranked
}

// isExitRequired reports whether cause, a result of findCause, moves flows from current to best regardless of cost.
func isExitRequired(cause mesh.Reason, current, best *candidate) bool {
	return cause == mesh.ReasonPolicyChange || cause != mesh.ReasonLowerCost && best.tier < current.tier
}

// findCause returns why flows of flowPolicy must leave current, or mesh.ReasonLowerCost if they need not.
func findCause(current *candidate, flowPolicy *policy.Policy) mesh.Reason {
	switch {
	case !isPermitted(flowPolicy, current.monitor.Path, current.monitor.Attributes):
		return mesh.ReasonPolicyChange
	case current.tier == tierDrained:
		return mesh.ReasonDrain
	case !flowPolicy.SLA.IsMetBy(&current.estimate.LowerBound):
		return mesh.ReasonSLABreach
	}
	return mesh.ReasonLowerCost
}

// computeExitProbability returns the probability that a flow which must leave the path of u does so in this tick.
// Critical flows leave at once. The others leave at uniformly distributed times, so that the queue feedback can direct them.
func (s *Selector) computeExitProbability(now mesh.Time, elapsed time.Duration, u *usage, flowPolicy *policy.Policy) float64 {
	remaining := time.Duration(flowPolicy.Priority-policy.LowestCriticalPriority) * exitStep
	if u.breachTime != 0 {
		remaining -= now.Sub(u.breachTime)
	}
	if s.strategy == StrategyConventional || remaining <= elapsed {
		return 1
	}
	return float64(elapsed) / float64(remaining)
}

// reviewPlacement returns the reason and the probability of an optional move from current to best.
func (s *Selector) reviewPlacement(current, best *candidate, flowPolicy *policy.Policy, isBreached bool) (mesh.Reason, float64) {
	switch {
	case best.tier > current.tier || best.tier != tierWithinSLA && !isBreached:
	case s.strategy == StrategyConventional:
		if best.isCheaperBy(current, hysteresisShare) {
			return mesh.ReasonLowerCost, 1
		}
	case isCongested(current.estimate, flowPolicy) && best.estimate.QueueDelayMs < current.estimate.QueueDelayMs/2 && !isFallback(best.monitor):
		return mesh.ReasonCongestion, yieldProbability
	case best.estimate.QueueDelayMs > current.estimate.QueueDelayMs:
	case isBreached && best.isCheaperBy(current, hysteresisShare),
		isFallback(current.monitor) && !isFallback(best.monitor) && best.cost < current.cost,
		isMuchCheaper(best, current, flowPolicy):
		return mesh.ReasonLowerCost, driftProbability
	}
	return mesh.ReasonLowerCost, 0
}

// isMuchCheaper compares best with the cost that current has at the lower bound of its loss, so that sampling noise moves no flow.
func isMuchCheaper(best, current *candidate, flowPolicy *policy.Policy) bool {
	metrics := current.estimate.Metrics
	metrics.LossPercent = current.estimate.LowerBound.LossPercent
	metrics.LossStddevPercent = min(metrics.LossStddevPercent, metrics.LossPercent)
	optimistic := candidate{cost: flowPolicy.Cost(&metrics)}
	return best.isCheaperBy(&optimistic, driftShare) && optimistic.cost-best.cost > minDriftSaving
}

// isCongested reports whether the path's queue has grown so much that flows of flowPolicy should yield.
func isCongested(estimate *linkstate.Estimate, flowPolicy *policy.Policy) bool {
	return !flowPolicy.IsCritical() && estimate.QueueDelayMs > congestionDelayMs*float64(1+policy.LowestPriority-flowPolicy.Priority)
}
