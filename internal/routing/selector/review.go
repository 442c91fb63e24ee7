package selector

import (
	"cmp"
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

const (
	// comparisonTimeout is how long flows wait for an alternative to show that it lacks their path's fault. One
	// in ten has it, and would hold them for the dwell time, so a longer wait would cost more than it saves.
	comparisonTimeout = 3 * time.Second
	// maxBoostCount alternatives are sampled at a time.
	maxBoostCount = 2
	// minFallbackSampleCount round trips must show a metered or relayed path good before flows leave a live path for it.
	minFallbackSampleCount = 6

	// hysteresisShare is the share of its cost that a move must save when no path meets the SLA.
	hysteresisShare = 0.2
	// A move within the SLA binds a flow for the dwell time, in which it cannot leave a brownout.
	// So it must save driftShare of the cost, and more than driftLatencyMs of latency would cost.
	driftShare     = 0.5
	driftLatencyMs = 50
	// driftProbability applies to each flow in each review. It empties cellular within a minute of a repair.
	driftProbability = 0.1
)

// Review plans for a group whose path delivers.
func (p *Planner) Review(now mesh.Time, group *Group) *Plan {
	plan, current := p.startPlan(), p.Evaluate(group.Current, group.Policy)
	cause := p.findCause(&current, group)
	if cause == noCause && !group.IsReviewDue || group.IsGreedy && (cause == mesh.ReasonSLABreach || cause == mesh.ReasonCongestion) {
		return plan
	}
	mustLeave, minTime := cause != noCause && cause != mesh.ReasonCongestion, mesh.Time(0)
	if cause == mesh.ReasonSLABreach && p.strategy == StrategyDefault {
		minTime = group.StartTime // The cause may affect the alternatives too.
	}
	ranked := p.rankPaths(now, group.Alternatives, group.Policy, minTime)
	if mustLeave && !p.prepareExit(now, group, plan, &ranked, cause) || len(ranked.candidates) == 0 {
		return plan
	}
	plan.Targets, plan.OldestTime = ranked.candidates, min(ranked.oldestTime, current.Estimate.OldestTime)
	switch best := &ranked.candidates[0]; {
	case cause == mesh.ReasonPolicyChange || mustLeave && best.Tier < current.Tier:
		plan.Reason, plan.IsForced = cause, cause == mesh.ReasonPolicyChange
		plan.Share = p.computeExitShare(now, group, cmp.Or(group.ExitTime, now), current.Estimate.LossScope == estimator.ScopeLocalUplink)
	case cause == mesh.ReasonCongestion:
		p.planYield(group, plan)
	case group.IsReviewDue && p.isWorthDrifting(&current, best, group.Policy, cause):
		plan.Reason, plan.Share = mesh.ReasonLowerCost, driftProbability
		if p.strategy == StrategyConventional || cause == mesh.ReasonSLABreach {
			plan.Share = 1
		}
	}
	return plan
}

// noCause is the result of findCause for flows that may stay. No move has this reason.
const noCause = mesh.ReasonWithinSLA

// findCause returns why the flows of group must leave current, or noCause.
func (p *Planner) findCause(current *Candidate, group *Group) mesh.Reason {
	flowPolicy := group.Policy
	switch {
	case !current.IsPermittedBy(flowPolicy):
		return mesh.ReasonPolicyChange
	case current.Tier == TierDrained:
		return mesh.ReasonDrain
	case p.IsInBreach(current.Estimate, flowPolicy.SLA, group.StartTime != 0 && flowPolicy.IsCritical()):
		return mesh.ReasonSLABreach
	case isCongested(current.PathState, flowPolicy):
		return mesh.ReasonCongestion
	}
	return noCause
}

// prepareExit removes from ranked the paths that are too little known to bind a flow
// for the dwell time, asks for the samples that they lack, and reports whether the flows may leave now.
func (p *Planner) prepareExit(now mesh.Time, group *Group, plan *Plan, ranked *ranking, cause mesh.Reason) bool {
	age := now.Sub(group.StartTime)
	isWaiting := p.testUnranked(now, plan, ranked)
	if cause == mesh.ReasonPolicyChange || p.strategy != StrategyDefault {
		if !ranked.isWithinSLA() {
			plan.Search = SearchBetter
		}
		return true
	}
	// Paths that share an uplink with the present one are the likeliest to have its fault, so the others are sampled first.
	isUncertain := func(c Candidate) bool {
		return c.Comparison == estimator.ComparisonUnknown || c.isFallback() && c.Estimate.SampleCount < minFallbackSampleCount
	}
	hasUncertainTunnel := slices.ContainsFunc(ranked.candidates, func(c Candidate) bool {
		return isUncertain(c) && c.Tier < TierBad && !c.isFallback()
	})
	for sharedCount := range 3 {
		for _, c := range ranked.candidates {
			isEligible := isUncertain(c) && c.Tier < TierBad && (!c.isFallback() || !hasUncertainTunnel || age >= comparisonTimeout)
			if isEligible && countSharedUplinks(c.Path, group.Current.Path) == sharedCount && len(plan.Boosts) < maxBoostCount {
				plan.Boosts = append(plan.Boosts, c.PathState)
			}
		}
	}
	ranked.candidates = slices.DeleteFunc(ranked.candidates, func(c Candidate) bool {
		isTrusted := age >= comparisonTimeout && c.Estimate.SampleCount >= minFallbackSampleCount
		return c.Comparison == estimator.ComparisonAffected || isUncertain(c) && (!isTrusted || c.Tier >= TierBad)
	})
	if ranked.isWithinSLA() && !ranked.candidates[0].isFallback() && ranked.candidates[0].Tier == TierGood {
		plan.Boosts = plan.Boosts[:0]
		return true
	}
	if isWaiting && age < 2*betterPathTimeout || hasUncertainTunnel && age < comparisonTimeout {
		return false
	}
	if ranked.isWithinSLA() && ranked.candidates[0].Tier == TierGood {
		plan.Boosts = plan.Boosts[:0]
		return true
	}
	plan.Search = SearchBetter
	return age >= searchTimeout
}

func countSharedUplinks(a, b mesh.Path) (count int) {
	for _, isShared := range [...]bool{a.Local == b.Local, a.Site == b.Site && a.Remote == b.Remote} {
		if isShared {
			count++
		}
	}
	return count
}

// isWorthDrifting reports whether flows should move from current to best only to save cost.
// It takes the lower bound of the cost of current, so that sampling noise moves no flow.
func (p *Planner) isWorthDrifting(current, best *Candidate, flowPolicy *policy.Policy, cause mesh.Reason) bool {
	currentCost := min(current.Cost, flowPolicy.Cost(&current.Estimate.Lower))
	savesShare := func(share float64) bool { return currentCost-best.Cost > share*math.Abs(currentCost) }
	switch {
	case best.Tier > current.Tier || best.Tier != TierGood && cause != mesh.ReasonSLABreach:
		return false
	case best.Estimate.QueueDelayMs > current.Estimate.QueueDelayMs:
		return false
	case p.strategy == StrategyConventional || cause == mesh.ReasonSLABreach:
		return savesShare(hysteresisShare)
	case current.isFallback() != best.isFallback():
		return current.isFallback() && best.Cost < current.Cost
	}
	slower := best.Estimate.Mean
	slower.LatencyMs += driftLatencyMs
	return savesShare(driftShare) && flowPolicy.Cost(&slower) < currentCost
}

// Leave plans for a group whose site has withdrawn from its service. Its alternatives lead to the other sites.
// They need a round trip that began after group.StartTime.
func (p *Planner) Leave(now mesh.Time, group *Group) *Plan {
	plan, ranked := p.startPlan(), p.rankPaths(now, group.Alternatives, group.Policy, group.StartTime)
	if isWaiting := p.testUnranked(now, plan, &ranked); len(ranked.candidates) > 0 && !isWaiting {
		plan.Reason, plan.Share, plan.Targets, plan.OldestTime = mesh.ReasonDrain, 1, ranked.candidates, ranked.oldestTime
	}
	return plan
}
