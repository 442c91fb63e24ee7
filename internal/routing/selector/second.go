package selector

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

// The risk of a second path is how likely it is to be of no use when the first path has a fault. Only the order of the sums
// matters: most faults are on an uplink, so sharing one outweighs all other shared links,
// and an SLA breach, which may end sooner than the dwell time.
const (
	sharedTransitRisk = 1 // for a trunk at either end, and for a transport, which hints at a common core
	fallbackRisk      = 2 // for each metered uplink or relay, so that a free path of similar risk is preferred
	sharedUplinkRisk  = 6
	badTierRisk       = 3
)

// Pair describes the first path of some flows, and the paths that could be their second.
type Pair struct {
	Policy *policy.Policy
	First  *PathState
	// IsTooFast is true if the rate or the data plane of the flows no longer allows a second path.
	IsTooFast bool
	// MeasuredTime is since when the site has had fresh measurements. Only a placement needs it.
	MeasuredTime mesh.Time
	// Paths include the other paths to the site of First.
	Paths []PathState
}

// IsAtRisk reports whether path shows signs of a fault that flowPolicy would not tolerate.
// It needs less evidence than a breach does, because a wrong guess costs only the bytes of some copies.
func IsAtRisk(path *PathState, flowPolicy *policy.Policy) bool {
	return hasOutage(path) || MayExceedLoss(path, flowPolicy.SLA.LossPercent)
}

// hasOutage reports whether path is silent, or has been within the window.
func hasOutage(path *PathState) bool {
	return path.HadOutage || path.Liveness >= LivenessDown || path.Liveness == LivenessSuspect && (path.IsOverdue || path.IsUplinkSilent)
}

// secondChoice is the result of chooseSecond. Its PathState is nil if no path is of use.
type secondChoice struct {
	Candidate
	oldestTime mesh.Time
}

// attach gives decision the chosen second path, if there is one.
func (c secondChoice) attach(now mesh.Time, decision *mesh.Decision) {
	if c.PathState != nil {
		decision.Second, decision.MeasurementAge = mesh.SecondPath{Path: c.Path}, max(decision.MeasurementAge, now.Sub(c.oldestTime))
	}
}

// AddSecondPath returns the decision that places a flow on pair.First with its second path, and a plan that has only tests.
func (p *Planner) AddSecondPath(now mesh.Time, pair *Pair, decision mesh.Decision) (mesh.Decision, *Plan) {
	plan := p.startPlan()
	p.chooseSecond(now, pair, plan).attach(now, &decision)
	// Adding a path later would use up the flow's one change, so it waits for the first answers of a new peer.
	if slices.ContainsFunc(plan.Tests, func(path *PathState) bool {
		return path.Liveness == LivenessUnknown && !path.isFallback() && now.Sub(pair.MeasuredTime) < 2*betterPathTimeout
	}) {
		return mesh.Decision{Reason: mesh.ReasonPending}, plan
	}
	return decision, plan
}

// chooseSecond returns the ready path with the least risk, and adds to plan the test of one that could have less.
func (p *Planner) chooseSecond(now mesh.Time, pair *Pair, plan *Plan) secondChoice {
	const maxRisk = 2 * sharedUplinkRisk // A path that shares both uplinks protects against too little.
	choice, minRisk, minUntestedRisk := secondChoice{oldestTime: pair.First.Estimate.OldestTime}, maxRisk, maxRisk
	var untested *PathState
	for index := range pair.Paths {
		path := &pair.Paths[index]
		if path.Liveness > LivenessUp || path.Path.Site != pair.First.Path.Site || !pair.mayStartCopies(path) {
			continue
		}
		candidate := p.Evaluate(path, pair.Policy)
		risk := pair.computeRisk(&candidate)
		if !path.IsReady(now) {
			if risk < minUntestedRisk {
				minUntestedRisk, untested = risk, path
			}
			continue
		}
		choice.oldestTime = min(choice.oldestTime, path.Estimate.OldestTime)
		if risk < minRisk || risk == minRisk && choice.PathState != nil && candidate.isBetterThan(&choice.Candidate) {
			minRisk, choice.Candidate = risk, candidate
		}
	}
	if minUntestedRisk+sharedUplinkRisk/2 < minRisk {
		plan.Tests = append(plan.Tests, untested)
	}
	return choice
}

// planSecondPath gives the flows of group that are outside their dwell time a second path, or a better one.
func (p *Planner) planSecondPath(now mesh.Time, group *Group, plan *Plan) {
	first := group.getCurrent()
	isDue := group.IsReviewDue && !group.Second.IsActive() || IsAtRisk(first, group.Policy) || group.PendingMove.Path == first.Path
	if !isDue || !group.MayHaveSecondPath || group.IsDwelling || group.isLeaving() || !first.IsReady(now) || !first.IsPermittedBy(group.Policy) {
		return
	}
	pair := group.newPair(first)
	choice, second := p.chooseSecond(now, &pair, plan), group.findPath(group.Second.Path)
	if p.isWorthChanging(&pair, second, choice) && (choice.Comparison == estimator.ComparisonUnaffected || !mayAllShareFault(group, second)) {
		decision := mesh.Decision{Path: first.Path, Reason: mesh.ReasonWithinSLA}
		choice.attach(now, &decision)
		plan.setDecision(decision)
		plan.OverridesDwell = false
	}
}

// mayAllShareFault reports whether a path may have the fault of the first path of group although it shares no uplink with it:
// the loss is in the core, or second, which may be nil, is such a path and delivers, but is to be replaced.
func mayAllShareFault(group *Group, second *PathState) bool {
	first := group.getCurrent()
	return group.LocateFault().isInCore ||
		second != nil && second.Liveness < LivenessDown && countSharedUplinks(first.Path, second.Path) == 0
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

// mayStartCopies reports whether more flows may send copies on second. Copies that add to a queue cause the loss that starts more.
func (pair *Pair) mayStartCopies(second *PathState) bool {
	return second.CopyState != mesh.CopiesFull && !isCongested(second, pair.Policy) && pair.maySendCopies(second)
}

// maySendCopies reports whether copies on second are worth their cost. While the first path is
// healthy they are only a precaution, which justifies neither a metered uplink nor a relay.
func (pair *Pair) maySendCopies(second *PathState) bool {
	isCostly := pair.addsJitter(second, pair.First) ||
		pair.Policy.Redundancy == policy.RedundancyAuto && second.isFallback()
	return pair.isWithinLimits(second) && (!isCostly || pair.needsCopies(second))
}

// needsCopies reports whether the first path is at risk, or its delay may be about to break the SLA, unlike that of second.
func (pair *Pair) needsCopies(second *PathState) bool {
	sla, first := &pair.Policy.SLA, pair.First.Estimate
	projected := policy.Metrics{LatencyMs: first.Mean.LatencyMs + first.QueueDelayMs, JitterMs: first.Upper.JitterMs}
	isSecondGood := second.Estimate.SampleCount > 0 && meetsDelayLimits(sla, &second.Estimate.Mean)
	return IsAtRisk(pair.First, pair.Policy) || isSecondGood && !sla.IsMetBy(&projected)
}

// isWithinLimits is mayKeep for a path whose budget is open to the flows.
func (pair *Pair) isWithinLimits(second *PathState) bool {
	return pair.mayKeep(second) &&
		(second.CopyState != mesh.CopiesCapped || pair.Policy.Redundancy == policy.RedundancyAlways || hasOutage(pair.First))
}

// mayKeep reports whether the configuration, the operator and both data planes allow second.
func (pair *Pair) mayKeep(second *PathState) bool {
	return !pair.IsTooFast && pair.Policy.Redundancy != policy.RedundancyNone && second.CopyState != mesh.CopiesRefused &&
		second.IsPermittedBy(pair.Policy) && !second.IsDrained
}
