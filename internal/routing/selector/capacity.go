package selector

import (
	"cmp"
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/capacity"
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

	// A path is saturated for saturationTimeout after a sign of it, which outlasts the pause between two tests of a link's rate.
	saturationTimeout = 7 * time.Second
	// Its rate is its capacity once the signs span minSaturationDuration. One burst, such as a slow start, spans less.
	minSaturationDuration = 500 * time.Millisecond
	// MinTransferRate is the lowest rate of a transfer, which also has at least 1/maxTransferCount of its path's rate.
	MinTransferRate  = 64 * units.Kbit
	maxTransferCount = 32
	// spreadInterval separates the moves of transfers off one path, so that each sees the rate that the previous one has reached.
	spreadInterval = 2500 * time.Millisecond
	// minLossPacketCount packets show a loss of 2% in 99 of 100 cases.
	minLossPacketCount = 240
	// tcpWindowBits over the root of the loss is what one TCP connection sends in a round trip (Mathis et al., 1997).
	tcpWindowBits = 1.22 * 8 * 1332
	// A flow within lossLimitDivisor of that rate is limited by loss.
	lossLimitDivisor = 3
)

// Load compares the flows on a path with its capacity, in the directions in which one group mainly sends.
type Load struct {
	// Capacity is the lower of those that the inventory states for its two ends, or 0. SpareCapacity is less the known flows.
	Capacity, SpareCapacity units.Rate
	// Rate is that of the known flows on the path itself. Like SpareCapacity, it is set only if Group.FastestRate is.
	Rate units.Rate
	// IsRemoteNarrower is true if Capacity is that of the remote uplink alone.
	IsRemoteNarrower bool
	// SaturationTime is when the data of the path last built a queue, or met a policer. It may be 0.
	SaturationTime mesh.Time
	// PacketCount is the number of the path's own packets within the window, of which LostCount were lost.
	PacketCount, LostCount float64
	// CapacityVerdict is that of a test which began at CapacityTestTime.
	CapacityVerdict  capacity.Verdict
	CapacityTestTime mesh.Time
}

// IsSaturated reports whether the flows on the path have lately reached a bottleneck.
func (l *Load) IsSaturated(now mesh.Time) bool {
	return l.SaturationTime != 0 && now.Sub(l.SaturationTime) < saturationTimeout
}

// divideCapacity returns what a flow that declares rate gets if the flows share the capacity in proportion, with addedRate more of them.
func (l *Load) divideCapacity(rate, addedRate units.Rate) units.Rate {
	demand := max(l.Capacity-l.SpareCapacity+addedRate, l.Capacity, 1)
	return units.Rate(float64(rate) * float64(l.Capacity) / float64(demand))
}

// isOverbooked reports whether the flows on the path of g have declared more than its capacity, and so get less.
func (g *Group) isOverbooked() bool { return !g.IsRateMeasured && g.getCurrent().SpareCapacity < 0 }

// IsFull reports whether rate fills path.
func IsFull(path *PathState, rate units.Rate) bool {
	return path.Capacity > 0 && float64(rate) >= fullLoadShare*float64(path.Capacity)
}

// wouldFill reports whether the flows of g could fill target, so that they would lose rate or planWiderPath would move one back.
func (g *Group) wouldFill(target *PathState) bool {
	return g.FastestRate > 0 && !g.getCurrent().isFallback() && IsFull(target, target.Rate+g.Rate)
}

// mayBeTransfers reports whether the flows of g are large enough to fill their path. A measured rate is 0 in their first second.
func (g *Group) mayBeTransfers() bool {
	return g.IsRateMeasured && (g.Rate == 0 || g.Rate >= max(MinTransferRate, g.PathRate/maxTransferCount))
}

// mayHaveCaused reports whether the flows of g may be the cause to leave their path, and so would take it along.
// The true capacity can be far below the stated one, but rate control drains such a queue well within a window.
func (g *Group) mayHaveCaused(now mesh.Time, cause mesh.Reason) bool {
	current := g.getCurrent()
	// Transfers find a link's rate by its queue and its loss. planWiderPath moves them one by one.
	if g.mayBeTransfers() && current.IsSaturated(now) && !current.isFallback() && current.getPreference(g.Policy) == 0 {
		isOwnBreach := cause == mesh.ReasonSLABreach && (g.Rate == 0 || IsFull(current, g.PathRate))
		if cause == noCause || cause == mesh.ReasonCongestion || isOwnBreach {
			return true
		}
	}
	if !g.IsGreedy || cause != mesh.ReasonSLABreach {
		return g.IsGreedy && cause == mesh.ReasonCongestion
	}
	isDelayed := !meetsDelayLimits(&g.Policy.SLA, &current.Estimate.Mean)
	return IsFull(current, g.PathRate) || MayCongest(current) || isDelayed && now.Sub(cmp.Or(g.BreachTime, now)) < maxOwnQueueBreach
}

// watchSaturation updates Timers.SaturationTime.
func (g *Group) watchSaturation(now mesh.Time) {
	if now.Sub(g.SaturationTime) >= estimator.WindowDuration {
		g.SaturationTime = 0 // P4
	}
	switch current := g.getCurrent(); {
	case current.Capacity == 0: // This group does not describe the load.
	case current.IsSaturated(now):
		g.SaturationTime = cmp.Or(g.SaturationTime, current.SaturationTime)
	default:
		g.SaturationTime = 0
	}
}

// isAtBottleneck reports whether the rate of the flows of g is all that their path delivers, whatever the inventory states.
func (g *Group) isAtBottleneck(now mesh.Time) bool {
	current := g.getCurrent()
	isSaturated := g.SaturationTime != 0 && current.SaturationTime.Sub(g.SaturationTime) >= minSaturationDuration
	// The loss of a slow start would pass this test, but comes with a queue.
	isLimitedByLoss := current.Estimate.Lower.LossPercent > 0 && !current.IsSaturated(now) &&
		g.FastestRate >= computeTCPRate(current, current.Estimate.Mean.LossPercent/100)/lossLimitDivisor
	return g.mayBeTransfers() && (isSaturated || isLimitedByLoss)
}

// needsWiderPath reports whether it is the turn of g to call planWiderPath.
func (g *Group) needsWiderPath(now mesh.Time) bool {
	isDue := g.IsReviewDue && (!g.IsRateMeasured || g.mayBeTransfers() && now.Sub(g.SpreadTime) >= spreadInterval) || g.isLeaving()
	return isDue && !g.IsHeld && g.FastestRate > 0 && (IsFull(g.getCurrent(), g.PathRate) || g.isAtBottleneck(now))
}

// planWiderPath moves the fastest flow of a full path to the unmetered tunnel that promises it the highest rate.
func (p *Planner) planWiderPath(now mesh.Time, group *Group, plan *Plan) {
	current, minRate := p.Evaluate(group.getCurrent(), group.Policy), units.Rate(minRateGain*float64(group.FastestRate))
	if group.isOverbooked() {
		minRate = units.Rate(minRateGain * float64(current.divideCapacity(group.FastestRate, 0)))
	} else if !current.isFallback() && !group.isAtBottleneck(now) {
		minRate = max(minRate, current.SpareCapacity+units.Rate(minSpareGain*float64(group.FastestRate)))
	}
	var widest *PathState
	for index := range group.listAlternatives() {
		path := &group.listAlternatives()[index]
		candidate, rate := p.Evaluate(path, group.Policy), group.predictRate(now, path)
		if rate > minRate && path.Liveness <= LivenessUp && !path.isFallback() && path.IsPermittedBy(group.Policy) &&
			candidate.Tier == TierGood && candidate.Preference <= current.getPreference(group.Policy) {
			widest, minRate = path, rate
		}
	}
	// A flow that has moved before may be about to return to a throttled or a lossy line.
	switch mayReturn := group.IsRateMeasured && group.HasMoved; {
	case widest == nil:
	case mayReturn && widest.CapacityVerdict != capacity.VerdictPassed:
		plan.CapacityTest = widest
	case mayReturn && widest.PacketCount < minLossPacketCount:
		plan.Boosts, plan.BoostDuration = append(plan.Boosts, widest), 2*ReviewInterval
	case widest.IsReady(now):
		p.candidates = append(p.candidates[:0], p.Evaluate(widest, group.Policy))
		plan.Reason, plan.Targets, plan.OldestTime = mesh.ReasonCongestion, p.candidates, widest.Estimate.OldestTime
		if mayReturn {
			plan.OldestTime = min(plan.OldestTime, widest.CapacityTestTime)
		}
		if group.isAtBottleneck(now) {
			plan.OldestTime = min(plan.OldestTime, current.Estimate.OldestTime, cmp.Or(group.SaturationTime, now))
		}
		plan.Share, plan.MovesFastestFlow, plan.IsOptional = 1, true, true
		if group.IsRateMeasured && group.FlowCount <= 1 { // Otherwise the flow only gets a group of its own.
			group.SpreadTime = now
		}
	default:
		plan.Tests = append(plan.Tests, widest)
	}
}

// predictRate returns the rate that one more transfer of g could reach on target.
func (g *Group) predictRate(now mesh.Time, target *PathState) units.Rate {
	switch {
	case g.isOverbooked():
		return max(target.SpareCapacity, target.divideCapacity(g.FastestRate, g.FastestRate))
	case !g.IsRateMeasured:
		return target.SpareCapacity
	case target.IsSaturated(now), target.CapacityVerdict == capacity.VerdictFailed, g.isAtBottleneck(now) && g.mayShareBottleneck(target):
		return 0
	case target.LostCount <= 0 || target.PacketCount <= 0:
		return target.SpareCapacity
	}
	return min(target.SpareCapacity, computeTCPRate(target, target.LostCount/target.PacketCount))
}

// computeTCPRate returns what one TCP connection reaches on path at lossShare, which must be positive.
func computeTCPRate(path *PathState, lossShare float64) units.Rate {
	roundTripSeconds := max(path.Estimate.Mean.LatencyMs, 1) / 1000
	return units.Rate(tcpWindowBits / math.Sqrt(lossShare) / roundTripSeconds)
}

// mayShareBottleneck reports whether target has the uplink of the present path that is likeliest to be its bottleneck.
func (g *Group) mayShareBottleneck(target *PathState) bool {
	current := g.getCurrent()
	if current.IsRemoteNarrower {
		return target.Path.Remote == current.Path.Remote
	}
	return target.Path.Local == current.Path.Local
}
