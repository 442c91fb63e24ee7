package selector

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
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
	case !isPaused && !pair.maySendCopies(second):
		return PairPause, noCause
	// Copies that are only insurance resume at random times, so that they do not refill a queue together.
	case isPaused && pair.mayStartCopies(second) && second.IsReady(now) && (IsInDoubt(pair.First, pair.Policy) || p.drawDrift(isReviewDue)):
		return PairResume, noCause
	}
	return PairKeep, noCause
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
	if target.Tier >= TierBad || !pair.avoidsLikelyFaults(target.Path) {
		return false
	}
	if second == nil || !pair.maySendCopies(second) && second.isFallback() {
		return true
	}
	return pair.computeRisk(target)+sharedUplinkRisk/2 < pair.computeRisk(new(p.Evaluate(second, pair.Policy)))
}

// avoidsLikelyFaults reports whether path avoids the uplink that is blamed for the loss on pair.First, or else both of its uplinks.
func (pair *Pair) avoidsLikelyFaults(path mesh.Path) bool {
	first := pair.First
	switch first.Estimate.LossScope {
	case estimator.ScopeLocalUplink:
		return path.Local != first.Path.Local
	case estimator.ScopeRemoteUplink:
		return path.Remote != first.Path.Remote
	default:
		return countSharedUplinks(first.Path, path) == 0
	}
}
