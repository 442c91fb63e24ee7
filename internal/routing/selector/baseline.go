package selector

import "pathmesh.example/pathmesh/internal/mesh"

// planBaselineReview is planReview for the baseline strategies, which neither compare a target with the faulty path nor pace moves.
func (p *Planner) planBaselineReview(now mesh.Time, group *Group, plan *Plan, current *Candidate, cause mesh.Reason) {
	ranked := p.rankPaths(now, group.listAlternatives(), group.Policy, 0)
	if cause != noCause {
		if p.testUnranked(now, plan, &ranked); !ranked.isWithinSLA() {
			plan.Search = SearchBetter
		}
	}
	if len(ranked.candidates) == 0 {
		return
	}
	plan.Targets, plan.OldestTime = ranked.candidates, min(ranked.oldestTime, current.Estimate.OldestTime)
	switch best := &ranked.candidates[0]; {
	case cause == mesh.ReasonPolicyChange || cause != noCause && best.Tier < current.Tier:
		plan.Reason, plan.Share = cause, 1
	case !group.IsReviewDue:
	case p.strategy == StrategyConventional || cause == mesh.ReasonSLABreach:
		if isSafeTarget(current, best, group.Policy, cause) && savesShare(current, best, group.Policy, hysteresisShare) {
			plan.Reason, plan.Share = mesh.ReasonLowerCost, 1
		}
	case p.isWorthDrifting(current, best, group.Policy, cause):
		plan.Reason, plan.Share = mesh.ReasonLowerCost, computeDriftShare(current, group.Policy, cause)
	}
}

// drawBaselineCandidate is drawCandidate for the baseline strategies, which have no queue reports.
func (p *Planner) drawBaselineCandidate(candidates []Candidate, mode drawMode) (chosenIndex int) {
	if p.strategy == StrategyConventional || mode == preferLowestCost || candidates[0].Tier >= TierBad {
		return 0
	}
	comparableCount := 0.0
	for index := range candidates {
		if candidates[index].isComparableTo(&candidates[0]) {
			if comparableCount++; p.random.Float64()*comparableCount < 1 {
				chosenIndex = index
			}
		}
	}
	return chosenIndex
}
