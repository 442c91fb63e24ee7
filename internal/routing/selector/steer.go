package selector

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

const (
	// hysteresisShare is the share of its cost that a move must save when it does not improve the tier.
	hysteresisShare = 0.2
	// A flow within its SLA moves to save driftShare of its cost, if that is also more than minDriftSaving.
	driftShare     = 0.5
	minDriftSaving = 50
	// reviewInterval is the mean interval at which a path in use is compared with its alternatives.
	reviewInterval = time.Second

	// The probability, per review, that a flow moves to save cost: within its SLA, and where no path meets it.
	driftProbability         = 0.15
	breachedDriftProbability = 0.5

	// minFallbackSampleCount round trips must show a metered or relayed path good before flows leave a live path for it.
	minFallbackSampleCount = 16
	// boostDuration is how long a path whose SLA is in doubt is probed faster.
	boostDuration = time.Second
)

// steerUsage moves flows off the live path of u where there is cause.
func (s *Selector) steerUsage(now mesh.Time, u *usage) {
	if len(u.groups) == 0 {
		return
	}
	if u.monitor.Peer.WithdrawalTime() != 0 {
		for _, group := range slices.Clone(u.groups) {
			s.leaveWithdrawnSite(now, u, group)
		}
	}
	estimate := s.database.EstimatePath(now, u.monitor)
	if _, isDrained := s.prober.FindUplinkStatus(u.monitor); u.isPermitted && !isDrained && u.strictest.IsMetBy(&estimate.LowerBound) {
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
	isReviewDue := s.random.Int64N(int64(reviewInterval)) < int64(s.elapsed)
	if estimate.SampleCount == 0 || !isReviewDue && u.breachTime == 0 && estimate.QueueDelayMs < congestionDelayMs {
		return
	}
	s.groups = append(s.groups[:0], u.groups...)
	for _, group := range s.groups {
		if s.moveBudget > 0 && !group.IsMoving() {
			s.steerGroup(now, u, group, isReviewDue)
		}
	}
}

func (s *Selector) steerGroup(now mesh.Time, u *usage, group *flow.Group, isReviewDue bool) {
	current := s.evaluatePath(now, u.monitor, group.Policy)
	cause := findCause(&current, group.Policy)
	if cause == noCause && !isReviewDue {
		return
	}
	ranked := s.rankAlternatives(now, u, group.Policy)
	needsFallback := cause != noCause && cause != mesh.ReasonCongestion
	if needsFallback && !ranked.isSatisfactory() {
		s.explore(now, []mesh.SiteID{u.path.Site}, group.Policy, false)
	}
	// The current path still delivers, and a move binds a flow for the dwell time, so a few good samples are not enough.
	if needsFallback && len(ranked.candidates) > 0 && isUndersampled(ranked.candidates[0]) && isExitRequired(cause, &current, &ranked.candidates[0]) {
		s.prober.BoostRate(now, ranked.candidates[0].monitor, probe.RateIntense, boostDuration/4)
	}
	if cause != mesh.ReasonPolicyChange {
		ranked.candidates = slices.DeleteFunc(ranked.candidates, isUndersampled)
	}
	if len(ranked.candidates) == 0 {
		return
	}
	ranked.oldestTime = min(ranked.oldestTime, current.estimate.OldestTime)
	switch best := &ranked.candidates[0]; {
	case isExitRequired(cause, &current, best):
		remainingTime := computeBreachExitTime(group.Policy, now.Sub(cmp.Or(u.breachTime, now)))
		s.moveFlows(now, group, ranked, cause, s.computeExitProbability(group, remainingTime))
	case cause == mesh.ReasonCongestion:
		if current.estimate.QueueDelayMs < 3*computeCongestionLimit(group.Policy) { // not worth the flows' own SLA
			ranked.candidates = slices.DeleteFunc(ranked.candidates, func(c candidate) bool { return c.tier >= tierOutOfSLA })
		}
		s.moveFlows(now, group, ranked, cause, yieldRate*s.elapsed.Seconds())
	case isReviewDue:
		s.moveFlows(now, group, ranked, mesh.ReasonLowerCost, s.computeDriftProbability(&current, best, group.Policy, cause))
	}
}

func isUndersampled(c candidate) bool {
	return isFallback(c.monitor) && c.estimate.SampleCount < minFallbackSampleCount
}

// rankAlternatives ranks the other paths to the site of u.
func (s *Selector) rankAlternatives(now mesh.Time, u *usage, flowPolicy *policy.Policy) ranking {
	ranked := s.rankPaths(now, []mesh.SiteID{u.path.Site}, flowPolicy, 0)
	ranked.candidates = slices.DeleteFunc(ranked.candidates, func(c candidate) bool { return c.monitor == u.monitor })
	return ranked
}

// isExitRequired reports whether cause, a result of findCause, moves flows from current to best regardless of cost.
func isExitRequired(cause mesh.Reason, current, best *candidate) bool {
	return cause == mesh.ReasonPolicyChange || (cause == mesh.ReasonDrain || cause == mesh.ReasonSLABreach) && best.tier < current.tier
}

// noCause is the result of findCause for flows that may stay. No move has this reason.
const noCause = mesh.ReasonWithinSLA

// findCause returns why flows of flowPolicy must leave current, or noCause.
func findCause(current *candidate, flowPolicy *policy.Policy) mesh.Reason {
	switch {
	case !isPermitted(flowPolicy, current.monitor.Path, current.monitor.Attributes):
		return mesh.ReasonPolicyChange
	case current.tier == tierDrained:
		return mesh.ReasonDrain
	case !flowPolicy.SLA.IsMetBy(&current.estimate.LowerBound):
		return mesh.ReasonSLABreach
	case isCongested(current.estimate, flowPolicy):
		return mesh.ReasonCongestion
	}
	return noCause
}

// computeDriftProbability returns the probability, per review, that a flow moves from current to best only to save cost.
func (s *Selector) computeDriftProbability(current, best *candidate, flowPolicy *policy.Policy, cause mesh.Reason) float64 {
	isBreached := cause == mesh.ReasonSLABreach
	switch {
	case best.tier > current.tier || best.tier != tierWithinSLA && !isBreached:
	case s.strategy == StrategyConventional:
		if best.isCheaperBy(current, hysteresisShare) {
			return 1
		}
	case best.estimate.QueueDelayMs > current.estimate.QueueDelayMs:
	case isBreached:
		if best.isCheaperBy(current, hysteresisShare) {
			return breachedDriftProbability
		}
	case isFallback(current.monitor) && !isFallback(best.monitor) && best.cost < current.cost, isMuchCheaper(best, current, flowPolicy):
		return driftProbability
	}
	return 0
}

// isMuchCheaper compares best with the lower bound of the cost of current, so that sampling noise moves no flow.
func isMuchCheaper(best, current *candidate, flowPolicy *policy.Policy) bool {
	optimistic := candidate{cost: flowPolicy.Cost(&current.estimate.LowerBound)}
	return best.isCheaperBy(&optimistic, driftShare) && optimistic.cost-best.cost > minDriftSaving
}
