package selector

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// The risk of a second path is how likely it is to be of no use when the first path has a fault. Only the order of the sums
// matters: most faults are on an uplink, so sharing one outweighs all other shared links, and a path out of its SLA is worse still.
const (
	sharedTransitRisk = 1 // for a trunk at either end, and for a transport, which hints at a common core
	fallbackRisk      = 2 // for each metered uplink or relay, so that a free path of similar risk is preferred
	sharedUplinkRisk  = 6
	badTierRisk       = 7
)

// Pair describes the first path of some flows, and the paths that could be their second.
type Pair struct {
	Policy *policy.Policy
	First  *PathState
	// Alternatives are the other paths to the site of First.
	Alternatives []PathState
}

// IsInDoubt reports whether path shows signs of a fault that flowPolicy would not tolerate.
// It needs less evidence than a breach does, because a wrong guess costs only the bytes of some copies.
func IsInDoubt(path *PathState, flowPolicy *policy.Policy) bool {
	isSilent := path.Liveness >= LivenessDown || path.Liveness == LivenessSuspect && (path.IsOverdue || path.IsOnSilence)
	return isSilent || path.HadOutage || path.Estimate.Mean.LossPercent > flowPolicy.SLA.LossPercent
}

// ChooseSecond plans the second path of pair. The plan's only target, if it has one, is the path with the least risk.
// Its tests are of the paths that could have less.
func (p *Planner) ChooseSecond(now mesh.Time, pair *Pair) *Plan {
	plan, ranked := p.startPlan(), p.rankPaths(now, pair.Alternatives, pair.Policy, 0)
	plan.OldestTime = min(ranked.oldestTime, pair.First.Estimate.OldestTime)
	minRisk := 2 * sharedUplinkRisk // A path that shares both uplinks protects against too little.
	for index := range ranked.candidates {
		candidate := &ranked.candidates[index]
		if risk := pair.computeRisk(candidate); risk < minRisk && pair.mayStartCopies(candidate.PathState) {
			minRisk, plan.Targets = risk, ranked.candidates[index:index+1]
		}
	}
	var untested *PathState
	for index := range pair.Alternatives {
		path := &pair.Alternatives[index]
		if path.Liveness > LivenessUp || path.IsReady(now) || !path.IsPermittedBy(pair.Policy) || !pair.mayStartCopies(path) {
			continue
		}
		if risk := pair.computeRisk(new(p.Evaluate(path, pair.Policy))); risk+sharedUplinkRisk/2 < minRisk {
			minRisk, untested = risk+sharedUplinkRisk/2, path
		}
	}
	if untested != nil {
		plan.Tests = append(plan.Tests, untested)
	}
	return plan
}

func (pair *Pair) computeRisk(second *Candidate) int {
	first := pair.First
	risk := sharedUplinkRisk*countSharedUplinks(first.Path, second.Path) + fallbackRisk*int(second.MeteredCount)
	for _, isShared := range [...]bool{
		first.Trunks[0] == second.Trunks[0], first.Trunks[1] == second.Trunks[1], first.Transports&second.Transports != 0,
	} {
		if isShared {
			risk += sharedTransitRisk
		}
	}
	if second.Path.IsRelayed() {
		risk += fallbackRisk
	}
	if second.Tier >= TierBad || second.HadOutage {
		risk += badTierRisk
	}
	return risk
}

// mayStartCopies reports whether more flows may send copies on second.
func (pair *Pair) mayStartCopies(second *PathState) bool {
	return second.CopyState != mesh.CopiesFull && pair.maySendCopies(second)
}

// maySendCopies reports whether copies on second are worth their cost. While the first path is
// healthy they are only a precaution, which justifies neither a metered uplink nor adding to a queue.
func (pair *Pair) maySendCopies(second *PathState) bool {
	isCostly := MayCongest(second) || pair.Policy.Redundancy == policy.RedundancyAuto && second.isFallback()
	return pair.isWithinLimits(second) && (!isCostly || pair.needsCopies(second))
}

// needsCopies reports whether the first path is in doubt, or only second keeps the flows within their SLA.
func (pair *Pair) needsCopies(second *PathState) bool {
	sla := &pair.Policy.SLA
	isSecondGood := second.Estimate.SampleCount > 0 && sla.IsMetBy(&second.Estimate.Mean)
	return IsInDoubt(pair.First, pair.Policy) || isSecondGood && !sla.IsMetBy(&pair.First.Estimate.Mean)
}

// isWithinLimits is mayKeep for a path that has not reached a cap that applies to the policy.
func (pair *Pair) isWithinLimits(second *PathState) bool {
	return pair.mayKeep(second) && (second.CopyState != mesh.CopiesCapped || pair.Policy.Redundancy == policy.RedundancyAlways)
}

// mayKeep reports whether the configuration, the operator and both data planes allow second.
func (pair *Pair) mayKeep(second *PathState) bool {
	return pair.Policy.Redundancy != policy.RedundancyNone && second.CopyState != mesh.CopiesRefused &&
		second.IsPermittedBy(pair.Policy) && !second.IsDrained
}
