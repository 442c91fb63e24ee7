package selector

import (
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// coveredOutageReserve is the remaining time of a failover at which flows give up a silent path of their pair.
	// The other path carries them until then, and most outages end by themselves.
	coveredOutageReserve = 1800 * time.Millisecond
	// maxCoverAnswerAge is the age of its last answer up to which a path counts as carrying the copies.
	maxCoverAnswerAge = 1700 * time.Millisecond
)

// pairAction is a step that is no path change (P5), so that flows within their dwell time take it too.
type pairAction uint8

const (
	pairKeep pairAction = iota
	pairPause
	pairResume
	pairDropFirst
	pairDropSecond
)

// planPairAction plans the pairAction of flows with a second path, and reports whether there is one.
func (p *Planner) planPairAction(now mesh.Time, group *Group, plan *Plan) bool {
	first, second := group.getCurrent(), group.findPath(group.Second.Path)
	if second == nil {
		return false
	}
	switch action, reason := p.reviewPair(now, group, second); {
	case action == pairDropFirst:
		plan.IsUrgent = reason == mesh.ReasonPathFailed && !hasTimeFor(now, group, urgentDuration)
		return p.planDrop(now, group, plan, first, second, reason)
	case group.Second.IsActive() && isDropOverdue(now, group, second): // A pause needs no round trip, and no pending move delays it.
		plan.setDecision(mesh.Decision{Path: first.Path, Second: mesh.SecondPath{Path: second.Path, IsPaused: true}, Reason: noCause})
	case action == pairDropSecond && !group.isLeaving():
		return p.planDrop(now, group, plan, second, first, reason)
	case action == pairPause, action == pairResume:
		plan.setDecision(mesh.Decision{Path: first.Path, Second: mesh.SecondPath{Path: second.Path, IsPaused: action == pairPause}, Reason: reason})
	default:
		// Flows within their dwell time can replace a silent path only when that has failed, so the replacement must be ready by then.
		if first.Liveness >= LivenessDown {
			first, second = second, first
		}
		if second.Liveness >= LivenessDown && first.IsReady(now) {
			p.chooseSecond(now, new(group.newPair(first)), plan)
		}
		return false
	}
	return true
}

// isDropOverdue reports whether a path of group is silent in the last part of its failover, while its site answers on another.
func isDropOverdue(now mesh.Time, group *Group, silent *PathState) bool {
	returnTime := group.Site.ReturnTime.Add(-group.getCurrent().Timeout) // A return shows one round trip later.
	return silent.Liveness >= LivenessDown && group.Site.LastRoundTripTime > silent.AnswerTime &&
		max(silent.getRemainingTime(now), mesh.MaxFailoverTime-now.Sub(returnTime)) <= evacuationDuration
}

// planDrop leaves the flows of group on the kept path, and reports whether that changes anything. Another path replaces a silent one,
// which within the dwell time needs its verdict. Without one, such flows only pause it, so that it permits a change later.
func (p *Planner) planDrop(now mesh.Time, group *Group, plan *Plan, dropped, kept *PathState, reason mesh.Reason) bool {
	decision, pair := mesh.Decision{Path: kept.Path, Reason: reason, MeasurementAge: now.Sub(kept.Estimate.OldestTime)}, group.newPair(kept)
	if reason == mesh.ReasonPathFailed && kept.IsPermittedBy(group.Policy) {
		choice, isSecond := p.chooseSecond(now, &pair, plan), kept == group.getCurrent()
		hasReplacement, mayPause := p.isWorthChanging(&pair, nil, choice), group.IsDwelling && pair.mayKeep(dropped)
		// Flows within their dwell time that gave up their first path before its verdict could add no other until that time ends.
		awaitsVerdict := !isSecond && !dropped.HasFailed && dropped.getRemainingTime(now) > urgentDuration/2
		mayChange := dropped.HasFailed || !group.IsDwelling || awaitsVerdict
		if hasReplacement || mayPause && awaitsVerdict {
			plan.Confirmation = dropped
		}
		switch {
		case hasReplacement && mayChange:
			choice.attach(now, &decision)
			plan.IsTentative = !dropped.HasFailed && group.IsDwelling
		case mayPause && (isSecond || mayChange):
			decision.Second = mesh.SecondPath{Path: dropped.Path, IsPaused: true}
			plan.IsTentative = awaitsVerdict
		}
	}
	isNew := decision.Path != group.getCurrent().Path || decision.Second != group.Second
	if isNew {
		plan.setDecision(decision)
	}
	return isNew
}

// reviewPair returns what the flows of group, whose second path is second, do next, and the reason for dropping a path.
func (p *Planner) reviewPair(now mesh.Time, group *Group, second *PathState) (pairAction, mesh.Reason) {
	pair, isPaused, isReviewDue := new(group.newPair(group.getCurrent())), group.Second.IsPaused, group.IsReviewDue
	maySaveCost := isReviewDue && !group.IsDwelling // A flow within its dwell time could not take a dropped path back.
	if reason := p.findCauseToDropFirst(now, pair, second, maySaveCost); reason != noCause {
		return pairDropFirst, reason
	}
	switch {
	case isOutageLasting(now, second, pair.First):
		return pairDropSecond, mesh.ReasonPathFailed
	case !isPaused && pair.First.Liveness >= LivenessDown && second.IsReady(now) && second.IsPermittedBy(pair.Policy):
		return pairKeep, noCause // The copies alone deliver, until the flows have moved.
	case second.IsDrained:
		return pairDropSecond, mesh.ReasonDrain
	case !pair.mayKeep(second) && pair.First.IsReady(now):
		return pairDropSecond, mesh.ReasonPolicyChange
	case !isPaused && pair.shouldPause(second):
		return pairPause, noCause
	case isPaused && second.IsReady(now) && p.shouldResume(pair, second, isReviewDue):
		return pairResume, noCause
	case isPaused && second.MeteredCount > 0 && second.IsReady(now) && pair.First.IsReady(now) &&
		!IsAtRisk(pair.First, pair.Policy) && p.drawDrift(maySaveCost):
		return pairDropSecond, mesh.ReasonLowerCost // The probes of three such paths would take a day's budget.
	}
	return pairKeep, noCause
}

// shouldPause needs a first path that is clearly healthy, because the estimate of a light loss often falls below the limit.
func (pair *Pair) shouldPause(second *PathState) bool {
	isClean := pair.First.Estimate.Upper.LossPercent <= breachLossShare*pair.Policy.SLA.LossPercent
	return !pair.isWithinLimits(second) || isClean && !pair.maySendCopies(second)
}

// shouldResume needs less evidence than adding a path does, because it starts no dwell time.
// While the first path is healthy, copies resume at random times, so that they do not fill an uplink's share together.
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
	case !second.IsPermittedBy(pair.Policy) || second.IsDrained:
		return noCause
	case isLastResort(now, first, second):
		return mesh.ReasonPathFailed
	case !second.IsReady(now):
		return noCause
	case isOutageLasting(now, first, second):
		return mesh.ReasonPathFailed
	case !first.IsPermittedBy(pair.Policy):
		return mesh.ReasonPolicyChange
	case first.IsDrained:
		return mesh.ReasonDrain
	case pair.addsJitter(first, second) && second.Estimate.SampleCount >= minFallbackSampleCount && p.Evaluate(second, pair.Policy).Tier == TierGood:
		return mesh.ReasonSLABreach
	case first.isFallback() && !second.isFallback() && p.drawDrift(isReviewDue) &&
		p.isWorthDrifting(new(p.Evaluate(first, pair.Policy)), new(p.Evaluate(second, pair.Policy)), pair.Policy, noCause):
		return mesh.ReasonLowerCost
	}
	return noCause
}

// addsJitter reports whether the packets on faster would break a jitter limit that slower alone meets. The
// receiver takes the first copy, so each packet that faster loses steps the delay up to that of slower, and back.
func (pair *Pair) addsJitter(faster, slower *PathState) bool {
	stepMs, loss := (slower.Estimate.Mean.LatencyMs-faster.Estimate.Mean.LatencyMs)/2, faster.Estimate.Mean.LossPercent/100
	jitter := policy.Metrics{JitterMs: faster.Estimate.Lower.JitterMs + 2*loss*(1-loss)*stepMs}
	return stepMs > 0 && faster.Liveness == LivenessUp && !faster.HadOutage && !pair.Policy.SLA.IsMetBy(&jitter) &&
		pair.Policy.SLA.IsMetBy(&slower.Estimate.Mean)
}

// isOutageLasting reports whether flows should give up the silent path, because their site still answers on the other.
func isOutageLasting(now mesh.Time, silent, other *PathState) bool {
	isLasting := silent.Liveness == LivenessFailed || silent.Liveness == LivenessDown && silent.getRemainingTime(now) <= coveredOutageReserve
	return isLasting && other.IsReady(now) && other.AnswerTime > silent.AnswerTime.Add(silent.DownTimeout)
}

// isLastResort reports whether flows must give up the failed path although the other is suspect,
// because the failover has no time for another round trip. The other has answered during the outage, and keeps P3.
func isLastResort(now mesh.Time, failed, other *PathState) bool {
	return failed.HasFailed && failed.getRemainingTime(now) <= urgentDuration && other.Liveness == LivenessSuspect &&
		now.Sub(other.LastRoundTripTime) < mesh.MaxRoundTripAge && other.AnswerTime > failed.AnswerTime.Add(failed.DownTimeout)
}

// isCovered reports whether the copies on second make it needless to leave pair.First before its outage lasts.
func (pair *Pair) isCovered(second *PathState) bool {
	isSilent := second.Liveness >= LivenessDown || second.IsOverdue || second.IsUplinkSilent
	return !isSilent && second.Liveness != LivenessUnknown && pair.mayKeep(second) && pair.Policy.SLA.IsMetBy(&second.Estimate.Mean)
}

// isWorthChanging reports whether flows should take target as their second path instead of second, which is nil if they have none.
// That binds them for the dwell time, in which they could not leave a fault that both paths have.
func (p *Planner) isWorthChanging(pair *Pair, second *PathState, target secondChoice) bool {
	if target.PathState == nil || target.Tier >= TierBad || countSharedUplinks(pair.First.Path, target.Path) > 0 {
		return false
	}
	if second == nil || !pair.maySendCopies(second) && second.isFallback() {
		return true
	}
	return pair.computeRisk(&target.Candidate)+sharedUplinkRisk/2 < pair.computeRisk(new(p.Evaluate(second, pair.Policy)))
}

// keepsSilentPath reports whether flows that fail over from silent to pair.First keep silent as their second path,
// in place of choice. Its outage may be short, and they could not add it again within the dwell time.
func (pair *Pair) keepsSilentPath(now mesh.Time, silent *PathState, choice secondChoice) bool {
	maxSharedCount := 1
	if choice.PathState != nil {
		maxSharedCount = countSharedUplinks(pair.First.Path, choice.Path) - 1
	}
	isSilent := silent.Liveness == LivenessSuspect || silent.Liveness == LivenessDown
	return isSilent && now.Sub(silent.AnswerTime) < maxCoverAnswerAge/2 && pair.mayStartCopies(silent) &&
		silent.Path.Site == pair.First.Path.Site && countSharedUplinks(pair.First.Path, silent.Path) <= maxSharedCount
}
