package selector

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// Critical flows leave a bad path at once. The others leave at uniformly distributed times, within one more
	// exitStep for each priority level. That is about the lag of the queue reports, which can then direct them.
	exitStep = 450 * time.Millisecond
	// minMoveRate is the rate that any path may hand to others per second. A path with little traffic is then left sooner.
	minMoveRate = 400 * units.Kbit
	// Flows that had nowhere to go for lateExitFactor times the longest exit period leave that much slower.
	// Those of other gateways are then waiting too, and all see the next good path at the same moment.
	lateExitFactor = 2

	// congestionDelayMs is the queue growth at which the lowest priority yields. Each higher level tolerates as much again.
	congestionDelayMs = 10
	// yieldRate is the share of the yielding flows that leave a congested path per second, at twice the queue that they tolerate.
	// It grows with the excess, up to maxYieldFactor times.
	yieldRate      = 0.5
	maxYieldFactor = 3
	// Without loss, a queue below fullYieldDelayMs lowers that rate in proportion, down to minYieldFactor. It shows an overload of a few
	// percent, and a larger share of a large trunk's flows would overflow a small one before that could report it.
	fullYieldDelayMs = 100
	minYieldFactor   = 0.3
)

func computeExitPeriod(priority int) time.Duration {
	return time.Duration(max(0, priority-policy.LowestCriticalPriority)) * exitStep
}

// computeExitShare returns the probability that a flow of group leaves now, if its exit period began at startTime.
// It applies where no grant does: towards a branch, a peer of feature level 4, or a site that has not answered.
func computeExitShare(now mesh.Time, group *Group, startTime mesh.Time) float64 {
	period, age := computeExitPeriod(group.Policy.Priority), now.Sub(startTime)
	remainingTime := period - age
	if age < exitStep {
		remainingTime *= 2 // No queue report reflects the first moves yet.
	}
	if age > lateExitFactor*computeExitPeriod(policy.LowestPriority) {
		remainingTime = lateExitFactor * period
	}
	if group.PathRate > 0 {
		remainingTime = min(remainingTime, time.Duration(float64(group.PathRate)/float64(minMoveRate)*float64(time.Second)))
	}
	if remainingTime <= group.Elapsed {
		return 1
	}
	return float64(group.Elapsed) / float64(remainingTime)
}

// planYield moves flows off a congested path, slowly, and only to paths that do not cost the flows their own SLA or money.
// A target must have under half the queue, or two nearly full links would exchange their flows.
func (p *Planner) planYield(group *Group, plan *Plan) {
	queueMs, limitMs := group.getCurrent().Estimate.QueueDelayMs, computeCongestionLimit(group.Policy)
	plan.Targets = slices.DeleteFunc(plan.Targets, func(c Candidate) bool {
		return c.isFallback() || c.Tier == TierDrained || c.Tier == TierBad && queueMs < 3*limitMs || 2*c.Estimate.QueueDelayMs > queueMs
	})
	if len(plan.Targets) > 0 {
		p.avoidLowestCost(group, plan)
	}
	if len(plan.Targets) > 0 {
		rate := yieldRate * min(queueMs/limitMs-1, maxYieldFactor)
		if group.getCurrent().Estimate.Lower.LossPercent == 0 {
			rate *= min(max(queueMs/fullYieldDelayMs, minYieldFactor), 1)
		}
		plan.Reason, plan.Share = mesh.ReasonCongestion, rate*group.Elapsed.Seconds()
	}
}

// avoidLowestCost removes the remote uplink of the best target from plan if another has room, even one whose round trip is due.
// The queue may be the start of a brownout, which critical flows are about to leave for the lowest cost.
func (p *Planner) avoidLowestCost(group *Group, plan *Plan) {
	best := plan.Targets[0]
	if slices.ContainsFunc(group.listAlternatives(), func(path PathState) bool {
		return path.Liveness <= LivenessSuspect && path.Path.Remote != best.Path.Remote && path.IsPermittedBy(group.Policy) &&
			path.Estimate.QueueDelayMs <= best.Estimate.QueueDelayMs+congestionDelayMs/2 && new(p.Evaluate(&path, group.Policy)).isComparableTo(&best)
	}) {
		plan.Targets = slices.DeleteFunc(plan.Targets, func(c Candidate) bool { return c.Path.Remote == best.Path.Remote })
	}
}

// MayCongest reports whether the queue of path has grown so much that the lowest priority yields.
func MayCongest(path *PathState) bool { return path.Estimate.QueueDelayMs > congestionDelayMs }

// isCongested reports whether the queue of path has grown so much that flows of flowPolicy should yield.
func isCongested(path *PathState, flowPolicy *policy.Policy) bool {
	return !flowPolicy.IsCritical() && path.Estimate.QueueDelayMs > computeCongestionLimit(flowPolicy)
}

func computeCongestionLimit(flowPolicy *policy.Policy) (delayMs float64) {
	return congestionDelayMs * float64(1+policy.LowestPriority-flowPolicy.Priority)
}
