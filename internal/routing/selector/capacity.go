package selector

import (
	"cmp"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// Flows that are not critical fill a path at fullLoadShare of its stated capacity. Rate control keeps them below all of it.
	fullLoadShare = 0.6
	// One of them moves to a path whose spare capacity is minRateGain times its rate.
	minRateGain = 1.5
	// That path must also have minSpareGain times the flow's rate more to spare than the present one. The flow would otherwise return.
	minSpareGain = 1.25
	// maxOwnQueueBreach is the time in which rate control drains a queue, plus the window in which its samples expire.
	maxOwnQueueBreach = 5*time.Second + estimator.WindowDuration
)

// IsFull reports whether rate fills path.
func IsFull(path *PathState, rate units.Rate) bool {
	return path.Capacity > 0 && float64(rate) >= fullLoadShare*float64(path.Capacity)
}

// wouldFill reports whether one more flow of g could fill target, so that planWiderPath would move another back.
func (g *Group) wouldFill(target *PathState) bool {
	return g.FastestRate > 0 && !g.getCurrent().isFallback() && IsFull(target, target.Rate+g.FastestRate)
}

// mayHaveCaused reports whether the flows of g may be the cause to leave their path, and so would take it along.
// The true capacity can be far below the stated one, but rate control drains such a queue well within a window.
func (g *Group) mayHaveCaused(now mesh.Time, cause mesh.Reason) bool {
	if !g.IsGreedy || cause != mesh.ReasonSLABreach {
		return g.IsGreedy && cause == mesh.ReasonCongestion
	}
	current := g.getCurrent()
	isDelayed := !meetsDelayLimits(&g.Policy.SLA, &current.Estimate.Mean)
	return IsFull(current, g.PathRate) || MayCongest(current) || isDelayed && now.Sub(cmp.Or(g.BreachTime, now)) < maxOwnQueueBreach
}

// planWiderPath moves the fastest flow of a full path to the unmetered tunnel with the most spare capacity.
func (p *Planner) planWiderPath(now mesh.Time, group *Group, plan *Plan) {
	current, minRate := p.Evaluate(group.getCurrent(), group.Policy), units.Rate(minRateGain*float64(group.FastestRate))
	if !current.isFallback() {
		minRate = max(minRate, current.SpareCapacity+units.Rate(minSpareGain*float64(group.FastestRate)))
	}
	var widest *PathState
	for index := range group.listAlternatives() {
		path := &group.listAlternatives()[index]
		candidate := p.Evaluate(path, group.Policy)
		if path.SpareCapacity > minRate && path.Liveness <= LivenessUp && !path.isFallback() && path.IsPermittedBy(group.Policy) &&
			candidate.Tier == TierGood && candidate.Preference <= current.getPreference(group.Policy) {
			widest, minRate = path, path.SpareCapacity
		}
	}
	switch {
	case widest == nil:
	case widest.IsReady(now):
		p.candidates = append(p.candidates[:0], p.Evaluate(widest, group.Policy))
		plan.Reason, plan.Targets, plan.OldestTime = mesh.ReasonCongestion, p.candidates, widest.Estimate.OldestTime
		plan.Share, plan.MovesFastestFlow = 1, true
	default:
		plan.Tests = append(plan.Tests, widest)
	}
}
