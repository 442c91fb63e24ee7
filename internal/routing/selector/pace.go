package selector

import (
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/linkstate"
	"pathmesh.example/pathmesh/internal/units"
)

// Critical flows leave a bad path at once. The others leave at uniformly distributed times, within
// one more step for each priority level, so that the queue feedback can direct them.
const (
	breachExitStep  = 540 * time.Millisecond
	failureExitStep = 400 * time.Millisecond
	// slowStartPeriod is how long after a breach flows leave at half their rate. The first queue feedback takes that long.
	slowStartPeriod = 500 * time.Millisecond
	// lateExitStep applies to flows that had nowhere to go within exitGrace after their period. Flows of
	// other gateways are then waiting too, and all see the next good path at the same moment.
	lateExitStep = 5 * time.Second
	exitGrace    = 2 * time.Second

	// pacedFlowRate is the flow rate below which the exit period shrinks in proportion.
	pacedFlowRate = 128 * units.Kbit

	// minBulkMoveCount is the group size from which flows that all leave at once share one decision.
	minBulkMoveCount = 8

	// congestionDelayMs is the queue growth at which the lowest priority yields. Each higher level tolerates as much again.
	congestionDelayMs = 10
	// yieldRate is the share of the yielding flows that leave a congested path per second.
	yieldRate = 0.5
)

func computeExitPeriod(flowPolicy *policy.Policy, step time.Duration) time.Duration {
	return time.Duration(max(0, flowPolicy.Priority-policy.LowestCriticalPriority)) * step
}

// computeBreachExitTime returns within how long the flows of flowPolicy are to leave a path whose breach began breachAge ago.
func computeBreachExitTime(flowPolicy *policy.Policy, breachAge time.Duration) time.Duration {
	remainingTime := computeExitPeriod(flowPolicy, breachExitStep) - breachAge
	switch {
	case breachAge < slowStartPeriod:
		return 2 * remainingTime
	case remainingTime < -exitGrace:
		return computeExitPeriod(flowPolicy, lateExitStep)
	}
	return remainingTime
}

// computeExitProbability returns the probability that a flow of group leaves in this tick, if all are to leave within remainingTime.
func (s *Selector) computeExitProbability(group *flow.Group, remainingTime time.Duration) float64 {
	if meanRate := group.Rate() / units.Rate(group.Len()); 0 < meanRate && meanRate < pacedFlowRate {
		remainingTime = max(remainingTime, 0) * time.Duration(meanRate) / time.Duration(pacedFlowRate)
	}
	if s.strategy != StrategyDefault || remainingTime <= s.elapsed {
		return 1
	}
	return float64(s.elapsed) / float64(remainingTime)
}

// moveFlows moves each flow of group that is outside its dwell time, with probability, to a path drawn from ranked.
func (s *Selector) moveFlows(now mesh.Time, group *flow.Group, ranked ranking, reason mesh.Reason, probability float64) {
	if probability == 0 || len(ranked.candidates) == 0 {
		return
	}
	mode := spreadEvenly
	if reason == mesh.ReasonLowerCost {
		mode = preferLowestCost
	}
	if probability == 1 && group.Len() >= minBulkMoveCount {
		target := s.choosePath(ranked.candidates, group.Policy, mode)
		if admits(target, group.Policy, reason) {
			s.moveBudget -= group.Len()
			s.table.MoveMovable(now, group, target.decide(now, reason, ranked.oldestTime))
		}
		return
	}
	for movable := range group.Movable(now) {
		s.moveBudget--
		if probability < 1 && s.random.Float64() >= probability {
			continue
		}
		if target := s.choosePath(ranked.candidates, group.Policy, mode); admits(target, group.Policy, reason) {
			s.table.Move(now, movable, target.decide(now, reason, ranked.oldestTime))
		}
	}
}

// admits reports whether a flow may move to target for reason. A flow stays, even out of
// its SLA, rather than add to a queue that higher priorities are waiting in.
func admits(target *candidate, flowPolicy *policy.Policy, reason mesh.Reason) bool {
	if reason == mesh.ReasonCongestion && (isFallback(target.monitor) || target.tier == tierDrained) {
		return false
	}
	return target.tier >= tierOutOfSLA || reason == mesh.ReasonPolicyChange || !isCongested(target.estimate, flowPolicy)
}

// isCongested reports whether the path's queue has grown so much that flows of flowPolicy should yield.
func isCongested(estimate *linkstate.Estimate, flowPolicy *policy.Policy) bool {
	return !flowPolicy.IsCritical() && estimate.QueueDelayMs > computeCongestionLimit(flowPolicy)
}

func computeCongestionLimit(flowPolicy *policy.Policy) (delayMs float64) {
	return congestionDelayMs * float64(1+policy.LowestPriority-flowPolicy.Priority)
}
