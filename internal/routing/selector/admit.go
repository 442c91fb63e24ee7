package selector

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/grant"
)

// maxOrderedWait is how long flows that an edit or a drain orders off their path wait for a grant. A refusal can last without limit.
const maxOrderedWait = 3 * time.Second

// paceExit sets the share of the flows of group that leave for the targets of plan now. Their exit began at startTime.
// isLocalFault is true if the local uplink is to blame, so that no other gateway has the same reason to move.
func (p *Planner) paceExit(now mesh.Time, group *Group, plan *Plan, startTime mesh.Time, isLocalFault bool) {
	isOrdered := plan.Reason == mesh.ReasonPolicyChange || plan.Reason == mesh.ReasonDrain
	switch {
	case p.strategy != StrategyDefault || isLocalFault && group.IsLocalLoadLight:
		plan.Share = 1
	case plan.isSubjectToGrant(group) && (!isOrdered || now.Sub(startTime) < maxOrderedWait):
		p.followGrant(now, group, plan)
	default:
		plan.Share = computeExitShare(now, group, startTime)
	}
}

// isSubjectToGrant reports whether the site of the targets decides when the flows of group move.
// Flows with a pending move have been admitted, and those without a rate cannot be counted.
func (plan *Plan) isSubjectToGrant(group *Group) bool {
	best := &plan.Targets[0]
	if group.Policy.IsCritical() || best.Grant.State == grant.StateAbsent || group.isLeaving() || group.PathRate == 0 {
		return false
	}
	// That site does not see the bottleneck of a metered or relayed path. A grant could send flows that need no trunk across two.
	needsNoTrunk := func(c Candidate) bool { return c.Trunks[0] == c.Trunks[1] && c.isComparableTo(best) }
	return !best.isFallback() && !slices.ContainsFunc(plan.Targets, needsNoTrunk)
}

// followGrant restricts plan to the flows that the site of its targets admits, and to the uplink on which it does.
func (p *Planner) followGrant(now mesh.Time, group *Group, plan *Plan) {
	best := plan.Targets[0]
	isAdmitted := func(c Candidate) bool { return c.Path.Remote == best.Grant.Uplink && c.isComparableTo(&best) }
	share := best.Grant.GetShare(group.Policy.Priority)
	if !slices.ContainsFunc(plan.Targets, isAdmitted) {
		share = 0
	}
	if plan.Share, plan.IsShareGranted = share, true; share < 1 {
		plan.Demand = p.describeDemand(now, group, plan)
	}
	if share > 0 {
		plan.Targets = slices.DeleteFunc(plan.Targets, func(c Candidate) bool { return !isAdmitted(c) })
		plan.OldestTime = min(plan.OldestTime, best.Grant.OldestTime)
	}
}

// Demand names the site that must admit the flows of a group. The zero value means that they wait for no grant.
type Demand struct {
	// Path is a working one to that site.
	Path mesh.Path
	// Uplinks are those of that site that the flows could take. Alternatives also has those whose paths are still being measured.
	Uplinks, Alternatives mesh.UplinkSet
}

// describeDemand counts the paths that a failover is testing as targets, because they will be when the grant arrives.
func (p *Planner) describeDemand(now mesh.Time, group *Group, plan *Plan) Demand {
	demand, fastest := Demand{Path: plan.Targets[0].Path}, plan.Targets[0].PathState
	for index := range plan.Targets {
		if target := &plan.Targets[index]; target.isComparableTo(&plan.Targets[0]) {
			demand.Uplinks = demand.Uplinks.With(target.Path.Remote, true)
		}
	}
	for index := range group.listAlternatives() {
		path := &group.listAlternatives()[index]
		if path.Liveness > LivenessSuspect || path.Path.Remote == group.getCurrent().Path.Remote || !path.IsPermittedBy(group.Policy) ||
			path.isFallback() || path.Path.Site != demand.Path.Site {
			continue
		}
		candidate := p.Evaluate(path, group.Policy)
		if candidate.Tier < TierBad && candidate.Preference <= plan.Targets[0].Preference {
			demand.Alternatives = demand.Alternatives.With(path.Path.Remote, true)
			if path.Estimate.SampleCount > 0 && path.getUnloadedLatencyMs() < fastest.getUnloadedLatencyMs() {
				fastest = path
			}
		}
		if group.getCurrent().Liveness != LivenessUp && path.Liveness <= LivenessUp &&
			candidate.isComparableTo(&plan.Targets[0]) && slices.Contains(plan.Tests, path) {
			demand.Uplinks = demand.Uplinks.With(path.Path.Remote, true)
		}
	}
	// Critical flows leave a brownout at the same time, mostly for the fastest path and without a grant. The hub must see their load there first.
	others := demand.Alternatives.With(fastest.Path.Remote, false)
	if others != 0 && group.getCurrent().Liveness <= LivenessSuspect && group.BreachTime != 0 && now.Sub(cmp.Or(group.ExitTime, now)) < exitStep {
		demand.Uplinks &= others
	}
	return demand
}

// getUnloadedLatencyMs omits the growth of the queue. The path that critical flows have begun to fill would otherwise seem the slower one.
func (p *PathState) getUnloadedLatencyMs() float64 {
	return p.Estimate.Mean.LatencyMs - p.Estimate.QueueDelayMs
}

// anticipateDemand asks for the grant of a failover while the test of the present path runs, so that the move need not wait for it.
func (p *Planner) anticipateDemand(now mesh.Time, group *Group, plan *Plan) {
	mayStay := group.IsGreedy || group.getCurrent().IsQueueing || group.IsDwelling
	isExempt := group.isLightLocalFault()
	if plan.Reason == mesh.ReasonPending && len(plan.Targets) > 0 && !mayStay && !isExempt && plan.isSubjectToGrant(group) &&
		plan.Targets[0].Grant.GetShare(group.Policy.Priority) == 0 {
		plan.Demand = p.describeDemand(now, group, plan)
	}
}
