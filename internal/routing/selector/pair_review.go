package selector

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// maxCoveredOutage is how long flows keep a silent path of their pair. The other path carries them meanwhile, and most outages
// end by themselves. It allows for LivenessFailed on all but slow paths, and for the binding within the 3 s of a failover.
const maxCoveredOutage = 1700 * time.Millisecond

// PairAction is a step that is no path change (P5), so that flows within their dwell time take it too.
type PairAction uint8

// The actions.
const (
	PairKeep PairAction = iota
	PairPause
	PairResume
	PairDropFirst
	PairDropSecond
)

// ReviewPair returns what the flows on pair.First and second do next, and the reason for dropping a path.
func (p *Planner) ReviewPair(now mesh.Time, pair *Pair, second *PathState, isPaused, isReviewDue bool) (PairAction, mesh.Reason) {
	if reason := p.findCauseToDropFirst(now, pair, second, isReviewDue); reason != noCause {
		return PairDropFirst, reason
	}
	switch {
	case isOutageLasting(now, second, pair.First):
		return PairDropSecond, mesh.ReasonPathFailed
	case second.IsDrained:
		return PairDropSecond, mesh.ReasonDrain
	case !pair.mayKeep(second) && pair.First.IsReady(now):
		return PairDropSecond, mesh.ReasonPolicyChange
	case !isPaused && pair.shouldPause(second):
		return PairPause, noCause
	case isPaused && second.IsReady(now) && p.shouldResume(pair, second, isReviewDue):
		return PairResume, noCause
	}
	return PairKeep, noCause
}

// shouldPause needs a first path that is clearly healthy, because the estimate of a light loss often falls below the limit.
func (pair *Pair) shouldPause(second *PathState) bool {
	isClean := pair.First.Estimate.Upper.LossPercent <= breachLossShare*pair.Policy.SLA.LossPercent
	return !pair.isWithinLimits(second) || isClean && !pair.maySendCopies(second)
}

// shouldResume needs less evidence than adding a path does, because it starts no dwell time.
// While the first path is healthy, copies resume at random times, so that they do not refill a queue together.
func (p *Planner) shouldResume(pair *Pair, second *PathState, isReviewDue bool) bool {
	if !pair.isWithinLimits(second) || second.CopyState == mesh.CopiesFull {
		return false
	}
	mayBeLossy := pair.First.Estimate.Upper.LossPercent > pair.Policy.SLA.LossPercent
	return mayBeLossy || pair.needsCopies(second) || pair.maySendCopies(second) && p.drawDrift(isReviewDue)
}

func (p *Planner) drawDrift(isReviewDue bool) bool {
	return isReviewDue && p.random.Float64() < driftProbability
}

func (p *Planner) findCauseToDropFirst(now mesh.Time, pair *Pair, second *PathState, isReviewDue bool) mesh.Reason {
	first := pair.First
	switch {
	case !second.IsReady(now) || !second.IsPermittedBy(pair.Policy) || second.IsDrained:
		return noCause
	case isOutageLasting(now, first, second):
		return mesh.ReasonPathFailed
	case !first.IsPermittedBy(pair.Policy):
		return mesh.ReasonPolicyChange
	case first.IsDrained:
		return mesh.ReasonDrain
	case first.isFallback() && !second.isFallback() && p.drawDrift(isReviewDue) &&
		p.isWorthDrifting(new(p.Evaluate(first, pair.Policy)), new(p.Evaluate(second, pair.Policy)), pair.Policy, noCause):
		return mesh.ReasonLowerCost
	}
	return noCause
}

// isOutageLasting reports whether flows should give up the silent path, because their site still answers on the other.
func isOutageLasting(now mesh.Time, silent, other *PathState) bool {
	isLasting := silent.Liveness == LivenessFailed || silent.Liveness == LivenessDown && now.Sub(silent.AnswerTime) >= maxCoveredOutage
	return isLasting && other.IsReady(now) && other.AnswerTime > silent.AnswerTime.Add(silent.DownTimeout)
}

// IsCovered reports whether the copies on second make it needless to leave pair.First before its outage lasts.
func (pair *Pair) IsCovered(second *PathState) bool {
	isSilent := second.Liveness >= LivenessDown || second.IsOverdue || second.IsOnSilence
	return !isSilent && second.Liveness != LivenessUnknown && pair.mayKeep(second) && pair.Policy.SLA.IsMetBy(&second.Estimate.Mean)
}

// IsWorthChanging reports whether flows should take target as their second path instead of second, which is nil if they have none.
// That binds them for the dwell time, in which they could not leave a fault that both paths have.
func (p *Planner) IsWorthChanging(pair *Pair, second *PathState, target *Candidate) bool {
	if target.Tier >= TierBad || countSharedUplinks(pair.First.Path, target.Path) > 0 {
		return false
	}
	if second == nil || !pair.maySendCopies(second) && second.isFallback() {
		return true
	}
	return pair.computeRisk(target)+sharedUplinkRisk/2 < pair.computeRisk(new(p.Evaluate(second, pair.Policy)))
}

// KeepsSilentPath reports whether flows that fail over from silent to pair.First keep silent as their second path,
// in place of the target of plan. Its outage may be short, and they could not add it again within the dwell time.
func (pair *Pair) KeepsSilentPath(now mesh.Time, silent *PathState, plan *Plan) bool {
	maxSharedCount := 1
	if len(plan.Targets) > 0 {
		maxSharedCount = countSharedUplinks(pair.First.Path, plan.Targets[0].Path) - 1
	}
	return silent.Liveness == LivenessDown && now.Sub(silent.AnswerTime) < maxCoveredOutage/2 && pair.mayStartCopies(silent) &&
		silent.Path.Site == pair.First.Path.Site && countSharedUplinks(pair.First.Path, silent.Path) <= maxSharedCount
}
