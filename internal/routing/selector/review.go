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
	// ReviewInterval is the mean interval at which a path in use is compared with its alternatives.
	ReviewInterval = time.Second
	// comparisonTimeout is how long flows wait for an alternative to show that it lacks their path's fault. One
	// in ten has it, and would hold them for the dwell time, so a longer wait would cost more than it saves.
	comparisonTimeout = 3 * time.Second
	// certainLossShare is the share of the loss limit from which a lower bound needs no confirmation.
	certainLossShare = 0.8
	// maxBoostCount alternatives are sampled at a time.
	maxBoostCount = 2
	// minFallbackSampleCount round trips must show a metered or relayed path good before flows leave a live path for it.
	minFallbackSampleCount = 6
	// minLossFreeSampleCount applies to flows that leave for loss alone. A line with 15% of loss passes six round trips once in seven tests.
	minLossFreeSampleCount = 20

	// hysteresisShare is the share of its cost that a move must save when no path meets the SLA.
	hysteresisShare = 0.2
	// A move within the SLA binds a flow for the dwell time, in which it cannot leave a brownout.
	// So it must save driftShare of the cost, and more than driftLatencyMs of latency would cost.
	driftShare     = 0.5
	driftLatencyMs = 50
	// driftProbability applies to each flow in each review. It empties cellular within a minute of a repair.
	driftProbability = 0.1
)

// Review returns the plan for flows that are outside their dwell time and whose path delivers, as Step would make it.
func (p *Planner) Review(now mesh.Time, group *Group) *Plan {
	plan := p.startPlan()
	p.planReview(now, group, plan)
	return plan
}

func (p *Planner) planReview(now mesh.Time, group *Group, plan *Plan) {
	current := p.Evaluate(group.getCurrent(), group.Policy)
	cause := p.findCause(&current, group)
	if cause == noCause && (!group.IsReviewDue || group.IsHeld) || group.mayHaveCaused(now, cause) {
		return
	}
	if p.strategy != StrategyDefault {
		p.planBaselineReview(now, group, plan, &current, cause)
		return
	}
	if hasOnlyPastLoss(&current, group.Policy, cause) {
		return
	}
	mustLeave, minTime := cause != noCause && cause != mesh.ReasonCongestion, mesh.Time(0)
	if cause == mesh.ReasonSLABreach {
		minTime = group.BreachTime // The cause may affect the alternatives too.
	}
	ranked := p.rankPaths(now, group.listAlternatives(), group.Policy, minTime)
	if cause == noCause {
		ranked.candidates = slices.DeleteFunc(ranked.candidates, func(c Candidate) bool { return group.wouldFill(c.PathState) })
		p.seekCheaperPath(now, group, &current, plan, &ranked)
	}
	if mustLeave && !p.prepareExit(now, group, plan, &ranked, cause) || len(ranked.candidates) == 0 {
		return
	}
	plan.Targets, plan.OldestTime = ranked.candidates, min(ranked.oldestTime, current.Estimate.OldestTime)
	switch best := &ranked.candidates[0]; {
	case cause == mesh.ReasonPolicyChange || mustLeave && best.Tier < current.Tier:
		plan.Reason, plan.IsForced = cause, cause == mesh.ReasonPolicyChange
		p.paceExit(now, group, plan, cmp.Or(group.ExitTime, now), current.Estimate.LossScope == estimator.ScopeLocalUplink)
	case cause == mesh.ReasonCongestion:
		p.planYield(group, plan)
	case group.IsReviewDue && p.isWorthDrifting(&current, best, group.Policy, cause):
		plan.Reason, plan.Share, plan.IsOptional = mesh.ReasonLowerCost, computeDriftShare(&current, group.Policy, cause), cause == noCause
	}
}

// hasOnlyPastLoss reports whether flows that are not critical would leave current only for the loss of an overload that has ended.
// The flows that have left made room for the others, which together would overload the next link. A metered or relayed path is left anyway.
func hasOnlyPastLoss(current *Candidate, flowPolicy *policy.Policy, cause mesh.Reason) bool {
	return current.Estimate.HasOverloadEnded && !flowPolicy.IsCritical() && !current.isFallback() &&
		(cause == noCause || cause == mesh.ReasonSLABreach && meetsDelayLimits(&flowPolicy.SLA, &current.Estimate.Mean))
}

// computeDriftShare returns the probability that a flow leaves current for a lower cost in one review.
func computeDriftShare(current *Candidate, flowPolicy *policy.Policy, cause mesh.Reason) float64 {
	if cause == mesh.ReasonSLABreach || isLossCostly(current, flowPolicy) {
		return 1
	}
	return driftProbability
}

// seekCheaperPath asks for the samples of the unmeasured paths to which flows might drift, and removes those with too few from ranked.
func (p *Planner) seekCheaperPath(now mesh.Time, group *Group, current *Candidate, plan *Plan, ranked *ranking) {
	isLossy := isLossCostly(current, ranked.policy)
	if isLossy {
		plan.Boosts, plan.BoostDuration = append(plan.Boosts, current.PathState), 2*ReviewInterval
	} else if current.MeteredCount == 0 && current.Preference == 0 {
		return
	}
	isWorthwhile := func(c Candidate) bool { return p.isWorthDrifting(current, &c, ranked.policy, noCause) }
	mayImprove := current.MeteredCount == 0 || current.MeteredCount > group.MinMeteredCount
	if mayImprove && !p.testUnranked(now, plan, ranked) && !slices.ContainsFunc(ranked.candidates, isWorthwhile) {
		plan.Search = SearchBetter
	}
	ranked.candidates = slices.DeleteFunc(ranked.candidates, func(c Candidate) bool {
		isUncertain := c.isFallback() && (c.Estimate.SampleCount < minFallbackSampleCount || isLossy && mayShareLoss(current, &c))
		if isUncertain && isWorthwhile(c) && len(plan.Boosts) < maxBoostCount {
			plan.Boosts = append(plan.Boosts, c.PathState)
		}
		return isUncertain
	})
}

// mayShareLoss reports whether the samples of target have yet to show that it lacks the loss of current.
// Its mean, and so its cost, discounts losses that may be chance.
func mayShareLoss(current, target *Candidate) bool {
	estimate := target.Estimate
	return estimate.SampleCount < minLossFreeSampleCount ||
		estimate.Lower.LossPercent == 0 && estimate.Upper.LossPercent > current.Estimate.Lower.LossPercent/4
}

// isLossCostly reports whether flowPolicy has no loss limit, and its cost function would rather pay for cellular than stay on current.
func isLossCostly(current *Candidate, flowPolicy *policy.Policy) bool {
	estimate := current.Estimate
	metered := policy.Metrics{LatencyMs: estimate.Mean.LatencyMs + driftLatencyMs, MeteredCount: 1}
	return hasOwnLoss(&estimate.Mean) && flowPolicy.SLA.LossPercent >= policy.NoLossLimit &&
		current.MeteredCount == 0 && flowPolicy.Cost(&metered) < flowPolicy.Cost(&estimate.Upper)
}

// hasOwnLoss reports whether the path itself has lost packets. Unlike the loss, its deviation is not inherited from a report.
func hasOwnLoss(metrics *policy.Metrics) bool { return metrics.LossStddevPercent > 0 }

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
	case p.IsInBreach(current.Estimate, flowPolicy.SLA, group.BreachTime != 0 && flowPolicy.IsCritical()):
		return mesh.ReasonSLABreach
	case isCongested(current.PathState, flowPolicy):
		return mesh.ReasonCongestion
	}
	return noCause
}

// prepareExit removes from ranked the paths that are too little known to bind a flow
// for the dwell time, asks for the samples that they lack, and reports whether the flows may leave now.
func (p *Planner) prepareExit(now mesh.Time, group *Group, plan *Plan, ranked *ranking, cause mesh.Reason) bool {
	age := now.Sub(group.BreachTime)
	isWaiting := p.testUnranked(now, plan, ranked)
	if cause == mesh.ReasonPolicyChange {
		if !ranked.isWithinSLA() {
			plan.Search = SearchBetter
		}
		return true
	}
	fault := group.LocateFault()
	awaitsTunnel := age < comparisonTimeout && !fault.isInCore && slices.ContainsFunc(ranked.candidates, func(c Candidate) bool {
		return c.isUncertain() && c.Tier < TierBad && !c.isFallback()
	})
	boostUncertain(plan, p.listComparedPaths(group, plan, ranked), fault, !awaitsTunnel)
	p.boostBestEffortPath(group, plan, ranked)
	ranked.candidates = slices.DeleteFunc(ranked.candidates, func(c Candidate) bool { return !c.mayBeTarget(fault, age) })
	if cause == mesh.ReasonSLABreach && mayBeChanceLoss(group.getCurrent(), group.Policy.SLA) {
		if len(plan.Boosts) == 0 && !isWaiting && !ranked.isWithinSLA() {
			plan.Search = SearchBetter
		}
		plan.Boosts = append(plan.Boosts, group.getCurrent())
		return false
	}
	if ranked.isWithinSLA() && !ranked.candidates[0].isFallback() && ranked.candidates[0].Tier == TierGood {
		plan.Boosts = plan.Boosts[:0]
		return true
	}
	if isWaiting && age < 2*betterPathTimeout || awaitsTunnel || p.hasSuspectGoodTunnel(ranked) {
		return false
	}
	if ranked.isWithinSLA() && ranked.candidates[0].Tier == TierGood {
		plan.Boosts = plan.Boosts[:0]
		return true
	}
	plan.Search = SearchBetter
	if fault.isInCore && group.Policy.IsCritical() {
		plan.Search = SearchDetour
	}
	if cause == mesh.ReasonDrain {
		plan.Search = SearchUndrained
	}
	return age >= searchTimeout
}

// listComparedPaths returns the candidates of ranked and, for critical flows, the live
// tunnels that plan tests, best first. Their comparison then starts a round trip sooner.
func (p *Planner) listComparedPaths(group *Group, plan *Plan, ranked *ranking) []Candidate {
	compared := ranking{candidates: slices.Clip(ranked.candidates)}
	for _, path := range plan.Tests {
		if group.Policy.IsCritical() && path.Liveness == LivenessUp && !path.isFallback() {
			compared.insert(p.Evaluate(path, group.Policy))
		}
	}
	return compared.candidates
}

func (c *Candidate) isUncertain() bool {
	return c.Comparison == estimator.ComparisonUnknown || c.isFallback() && c.Estimate.SampleCount < minFallbackSampleCount
}

// mayBeTarget reports whether enough is known about c for flows that have had fault for age.
func (c *Candidate) mayBeTarget(fault Fault, age time.Duration) bool {
	if c.Comparison == estimator.ComparisonAffected || c.HasLossySibling {
		return false
	}
	hasTimedOut := age >= comparisonTimeout
	if fault.MayAffect(c.PathState) {
		hasTimedOut = age >= estimator.WindowDuration && !fault.isInCore
	}
	return !c.isUncertain() || hasTimedOut && c.Estimate.SampleCount >= minFallbackSampleCount && c.Tier < TierBad
}

// boostUncertain adds to plan the uncertain candidates that are least likely to have fault.
func boostUncertain(plan *Plan, candidates []Candidate, fault Fault, includesFallbacks bool) {
	for _, mayBeAffected := range [...]bool{false, true} {
		for sharedCount := range 3 {
			for _, c := range candidates {
				isEligible := c.isUncertain() && c.Tier < TierBad && (includesFallbacks || !c.isFallback()) && len(plan.Boosts) < maxBoostCount
				if isEligible && countSharedUplinks(c.Path, fault.faulty.Path) == sharedCount && fault.MayAffect(c.PathState) == mayBeAffected {
					plan.Boosts = append(plan.Boosts, c.PathState)
				}
			}
		}
	}
}

// boostBestEffortPath asks for the samples that could show the best candidate beyond the SLA to be worth a move.
func (p *Planner) boostBestEffortPath(group *Group, plan *Plan, ranked *ranking) {
	current := p.Evaluate(group.getCurrent(), group.Policy)
	for index := range ranked.candidates {
		c := &ranked.candidates[index]
		switch {
		case c.Tier != TierBad || c.Comparison == estimator.ComparisonAffected:
		case current.Tier == TierDrained || isLesserBreach(&current, c, group.Policy):
			if c.isUncertain() {
				plan.Boosts = append(plan.Boosts, c.PathState)
			}
			return
		case c.MeteredCount > 0 && !current.isFallback() && c.Cost < (1-hysteresisShare)*current.Cost:
			plan.Boosts = append(plan.Boosts, current.PathState) // Only its bounds are too wide.
			return
		}
	}
}

// hasSuspectGoodTunnel reports whether a good tunnel is missing from ranked only because of a miss whose test has not timed out.
func (p *Planner) hasSuspectGoodTunnel(ranked *ranking) bool {
	for index := range ranked.paths {
		path := &ranked.paths[index]
		if path.Liveness == LivenessSuspect && !path.IsOverdue && !path.isFallback() &&
			path.IsPermittedBy(ranked.policy) && p.Evaluate(path, ranked.policy).Tier == TierGood {
			return true
		}
	}
	return false
}

// mayBeChanceLoss reports whether only loss puts path in breach of sla, and later samples have yet to show it again.
// Loss of half the limit passes IsInBreach by chance every few minutes.
func mayBeChanceLoss(path *PathState, sla policy.SLA) bool {
	return meetsDelayLimits(&sla, &path.Estimate.Mean) &&
		path.Estimate.Lower.LossPercent < certainLossShare*sla.LossPercent && path.Comparison != estimator.ComparisonAffected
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
func (p *Planner) isWorthDrifting(current, best *Candidate, flowPolicy *policy.Policy, cause mesh.Reason) bool {
	switch {
	case !isSafeTarget(current, best, flowPolicy, cause):
		return false
	case cause == mesh.ReasonSLABreach:
		return isLesserBreach(current, best, flowPolicy) ||
			avoidsFallback(current, best) && !addsLoss(current, best, flowPolicy) && best.Cost < current.Cost
	case best.Preference != current.Preference:
		return best.Preference < current.Preference
	case avoidsFallback(current, best):
		return best.Cost < current.Cost
	case current.Estimate.LossScope != estimator.ScopeUnknown && current.Estimate.OwnLossPercent == 0 && current.Estimate.Mean.LossPercent > 0:
		return false // Only other paths or a peer's report show the loss, and a move for cost can wait for the path's own packets.
	case best.isFallback() && !current.isFallback() && (!hasOwnLoss(&current.Estimate.Lower) || flowPolicy.SLA.LossPercent < policy.NoLossLimit):
		return false
	}
	slower := best.Estimate.Mean
	slower.LatencyMs += driftLatencyMs
	return savesShare(current, best, flowPolicy, driftShare) && flowPolicy.Cost(&slower) < current.boundCost(flowPolicy)
}

func avoidsFallback(current, best *Candidate) bool {
	return current.MeteredCount > best.MeteredCount || current.isFallback() && !best.isFallback()
}

func addsLoss(current, best *Candidate, flowPolicy *policy.Policy) bool {
	return best.Estimate.Upper.LossPercent > max(breachLossShare*flowPolicy.SLA.LossPercent, current.Estimate.Upper.LossPercent)
}

// isSafeTarget reports whether best shows no sign of a fault that current lacks.
func isSafeTarget(current, best *Candidate, flowPolicy *policy.Policy, cause mesh.Reason) bool {
	// A few losses do not change the tier of a path, but they are reason enough to defer an optional move.
	isClean := best.Tier == TierGood && !addsLoss(current, best, flowPolicy)
	return best.Tier <= current.Tier && (isClean || cause == mesh.ReasonSLABreach) && best.Estimate.QueueDelayMs <= current.Estimate.QueueDelayMs
}

func savesShare(current, best *Candidate, flowPolicy *policy.Policy, share float64) bool {
	currentCost := current.boundCost(flowPolicy)
	return currentCost-best.Cost > share*math.Abs(currentCost)
}

// isLesserBreach reports whether target saves hysteresisShare of the cost of current, which is in breach. The lower bound of
// current's loss is meant to exclude chance on healthy paths, so two thirds of its margin are enough.
// A lossy target's margin is added to its loss.
func isLesserBreach(current, target *Candidate, flowPolicy *policy.Policy) bool {
	lower, upper := current.Estimate.Lower, target.Estimate.Mean
	if lower.LossPercent > 0 {
		lower.LossPercent += (current.Estimate.Mean.LossPercent - lower.LossPercent) / 3
	}
	if upper.LossPercent > 0 {
		upper.LossPercent = 2*target.Estimate.Upper.LossPercent - target.Estimate.Lower.LossPercent
	}
	currentCost := min(current.Cost, flowPolicy.Cost(&lower))
	return currentCost-max(target.Cost, flowPolicy.Cost(&upper)) > hysteresisShare*math.Abs(currentCost)
}

// boundCost returns the lower bound of the cost of c, so that sampling noise moves no flow.
func (c *Candidate) boundCost(flowPolicy *policy.Policy) float64 {
	return min(c.Cost, flowPolicy.Cost(&c.Estimate.Lower))
}

// planWithdrawal plans for flows whose site has withdrawn from their service.
func (p *Planner) planWithdrawal(now mesh.Time, group *Group, plan *Plan) {
	ranked := p.rankPaths(now, group.Service.OtherPaths, group.Policy, group.Service.WithdrawalTime)
	switch isWaiting := p.testUnranked(now, plan, &ranked); {
	case isWaiting:
	case len(ranked.candidates) == 0:
		plan.Search, plan.SearchesOtherSites = max(plan.Search, SearchUndrained), true
	default:
		plan.Reason, plan.Share, plan.Targets, plan.OldestTime = mesh.ReasonDrain, 1, ranked.candidates, ranked.oldestTime
	}
}
