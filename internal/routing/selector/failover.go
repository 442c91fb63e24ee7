package selector

import (
	"cmp"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// Flows may wait for a queue, a better path or their turn, as long as the rest of the failover still fits; see hasTimeFor.
const (
	// exitDuration is the last part of a failover, in which flows that are not critical leave at their turn. A silence before it
	// is often a queue. The turns must count from its start, because all gateways behind one fault reach it together.
	exitDuration = 2300 * time.Millisecond
	// evacuationDuration is the last part of that, in which flows leave however congested the alternatives are.
	evacuationDuration = 900 * time.Millisecond
	// urgentDuration is the last part of that, in which flows wait for nothing that no promise demands.
	urgentDuration = 300 * time.Millisecond
	// searchTimeout is how long flows wait for a search to find a better path. It covers a relay's answer and a test through it.
	searchTimeout = 700 * time.Millisecond
)

// planFailover plans the move of flows from a path that is suspect, down or failed to one of alternatives. It looks for
// the next path while the test of the present one runs, so that the move follows the test's timeout at once.
func (p *Planner) planFailover(now mesh.Time, group *Group, alternatives []PathState, plan *Plan) {
	current := group.getCurrent()
	if !isSearchDue(now, group) && !current.IsOverdue && !current.IsUplinkSilent && !group.Policy.IsCritical() {
		return
	}
	// The cause may affect the alternatives too, so they need a new round trip, unless the kernel has reported a link down.
	minTime := group.StartTime
	if current.Liveness == LivenessFailed && group.IsLocalUplinkSilent && current.LastTestTime.Sub(group.StartTime).Abs() < current.Timeout {
		minTime = 0
	}
	ranked := p.rankPaths(now, alternatives, group.Policy, max(minTime, findSecondFailureTime(group, alternatives)))
	isWaiting := p.testUnranked(now, plan, &ranked)
	// A search waits for the known paths, but not for a slow one.
	mayWait := isWaiting && group.SearchTime == 0 && now.Sub(group.StartTime) < 2*betterPathTimeout
	if isSearchDue(now, group) && !ranked.hasReplacement() && !mayWait {
		plan.Search = SearchBlocked
		if current.Timeout > searchTimeout && !hasTimeFor(now, group, 2*current.Timeout) && group.SearchTime == 0 {
			plan.Search = SearchUnreported
		}
	}
	// A rise in delay makes every alternative miss its timeout. One that has answered since the present path stopped is still better.
	if current.Liveness >= LivenessDown && !hasTimeFor(now, group, urgentDuration) {
		for liveness := LivenessUp; liveness <= LivenessDown && len(ranked.candidates) == 0; liveness++ {
			p.rankLatePaths(now, &ranked, group, liveness)
		}
	}
	plan.Targets, plan.OldestTime = ranked.candidates, ranked.oldestTime
	if current.Liveness >= LivenessDown && len(ranked.candidates) > 0 {
		p.timeFailover(now, group, plan, &ranked, isWaiting)
	}
}

// findSecondFailureTime returns the last round trip of those alternatives that answered during the outage of group and have
// stopped since, or 0. The others may share that fault too, and testing them one after another would outlast the deadline.
func findSecondFailureTime(group *Group, alternatives []PathState) (failureTime mesh.Time) {
	for index := range alternatives {
		if path := &alternatives[index]; path.LastRoundTripTime > group.StartTime && (path.IsOverdue || path.Liveness >= LivenessDown) {
			failureTime = max(failureTime, path.LastRoundTripTime)
		}
	}
	return failureTime
}

// rankLatePaths adds the paths to the site of group that have liveness, and a round trip during its outage that satisfies P3.
func (p *Planner) rankLatePaths(now mesh.Time, ranked *ranking, group *Group, liveness Liveness) {
	minTime := max(group.StartTime, now.Add(-mesh.MaxRoundTripAge))
	for index := range ranked.paths {
		path := &ranked.paths[index]
		if path.Liveness == liveness && path.LastRoundTripTime > minTime &&
			path.Path.Site == group.getCurrent().Path.Site && path.IsPermittedBy(group.Policy) {
			ranked.insert(p.Evaluate(path, group.Policy))
		}
	}
}

// isSearchDue reports whether the outage of group justifies a search, which costs dozens
// of packets. A spike in delay would otherwise start one for every site in use.
func isSearchDue(now mesh.Time, group *Group) bool {
	current := group.getCurrent()
	// After the timeout of a slow path, the round trips of a search, a test and a move would no longer fit.
	isSlowAndSilent := now.Sub(group.StartTime) >= 2*betterPathTimeout && !hasTimeFor(now, group, 4*current.Timeout)
	return current.Liveness >= LivenessDown || isSlowAndSilent || group.Policy.IsCritical() && (current.IsOverdue || current.IsUplinkSilent)
}

// timeFailover sets how many flows leave a path that is down now, given that ranked has a candidate.
func (p *Planner) timeFailover(now mesh.Time, group *Group, plan *Plan, ranked *ranking, isWaiting bool) {
	current, second := group.getCurrent(), group.findPath(group.Second.Path)
	isLate := !hasTimeFor(now, group, evacuationDuration)
	mayDefer := !isLate && hasTimeFor(now, group, 2*ranked.candidates[0].Timeout) // A probe of the target may be lost.
	if current.Liveness == LivenessDown && awaitsQueue(now, group, plan) {
		return
	}
	// A peer that was stalled, cut off or restarted answers one uplink after another, so the answer on this path may follow.
	answerTime := cmp.Or(group.FirstAnswerTime, ranked.candidates[0].AnswerTime)
	if retryTime := answerTime.Add(min(current.DownTimeout, 2*betterPathTimeout)); now < retryTime && ranked.minTime != 0 ||
		current.Liveness == LivenessDown && !current.IsOverdue && !isLate {
		plan.RetryTime = retryTime
		return
	}
	if !isLate && expectsBetterPath(now, group, plan, ranked, isWaiting) {
		return
	}
	plan.Reason, plan.Share, plan.IsForced = mesh.ReasonPathFailed, 1, !mayDefer || group.PathRate < minMoveRate
	plan.OverridesDwell = current.Liveness == LivenessFailed || second != nil && second.Liveness == LivenessFailed
	plan.IsUrgent = !hasTimeFor(now, group, urgentDuration)
	if target := group.findTargetOnSameTrunks(plan.Targets); target != nil {
		plan.Targets = target
	} else if mayDefer {
		p.paceExit(now, group, plan, getExitStartTime(now, group), group.IsLocalUplinkSilent)
	}
}

// getExitStartTime returns since when the flows of group may leave a path that is down or has failed.
func getExitStartTime(now mesh.Time, group *Group) mesh.Time {
	current := group.getCurrent()
	if current.Liveness == LivenessFailed {
		return min(current.LastArrivalTime, group.StartTime)
	}
	return now.Add(min(0, current.getRemainingTime(now)-exitDuration))
}

// maxCheapRate is the rate of a path's flows up to which a needless dwell time on a metered uplink costs under 8 MB in each direction.
const maxCheapRate = 2 * units.Mbit

// awaitsQueue reports whether flows stay on a path that is down, because a queue can delay it by more than a second.
// The likelier a queue is, and the more a needless move would cost, the less time they reserve for the move.
func awaitsQueue(now mesh.Time, group *Group, plan *Plan) bool {
	current, target := group.getCurrent(), &plan.Targets[0]
	isCheap := group.PathRate > 0 && group.PathRate <= maxCheapRate
	isCostlier := target.MeteredCount > current.MeteredCount && !isCheap
	reserve := max(evacuationDuration, searchTimeout+4*target.Timeout) // target may fail during the move.
	switch {
	case group.Policy.IsCritical():
		return false
	case current.IsQueueing: // A queue that overflows takes every round trip for seconds.
		reserve = urgentDuration + max(urgentDuration, 2*target.Timeout)
	case group.IsGreedy:
		reserve = max(evacuationDuration, 2*target.Timeout)
	case group.IsDwelling, target.Path.Site != current.Path.Site: // The dwell time or the service's failover delay sets that wait.
		return false
	case plan.isSubjectToGrant(group), group.isLightLocalFault() && !isCostlier: // Even a needless move overloads nothing.
		return false
	case !isCostlier || group.Policy.Priority <= policy.LowestInteractivePriority:
		reserve = max(reserve, exitDuration)
	}
	return hasTimeFor(now, group, reserve)
}

// isLightLocalFault reports whether the local uplink is silent, and the others can easily take its flows. No other gateway then moves.
func (g *Group) isLightLocalFault() bool { return g.IsLocalUplinkSilent && g.IsLocalLoadLight }

// hasReplacement reports whether the best candidate meets the SLA, or lacks nothing but the packets that it lost in an outage.
// That is likelier to have been repaired than to recur, and a search would take longer than the outage has yet.
func (r *ranking) hasReplacement() bool {
	if len(r.candidates) == 0 {
		return false
	}
	best := &r.candidates[0]
	delays := policy.Metrics{LatencyMs: best.Estimate.Mean.LatencyMs, JitterMs: best.Estimate.Mean.JitterMs}
	return best.Tier < TierBad || best.Tier == TierBad && best.HadOutage && r.policy.SLA.IsMetBy(&delays)
}

// hasTimeFor reports whether the failover of group would still be in time if it ended duration after now.
func hasTimeFor(now mesh.Time, group *Group, duration time.Duration) bool {
	return duration < group.getCurrent().getRemainingTime(now)
}

// getRemainingTime returns for how long after now flows may stay on a path that has stopped delivering.
func (p *PathState) getRemainingTime(now mesh.Time) time.Duration {
	return p.FailureDeadline.Sub(now) + mesh.MaxFailoverTime - mesh.FailureTimeout
}

// expectsBetterPath reports whether flows should wait for more answers, because a move binds them for the dwell time.
func expectsBetterPath(now mesh.Time, group *Group, plan *Plan, ranked *ranking, isWaiting bool) bool {
	if ranked.hasReplacement() {
		return isWaiting && now.Sub(group.StartTime) < 2*betterPathTimeout
	}
	if plan.Search < SearchBlocked {
		return isWaiting
	}
	return group.SearchTime == 0 || now.Sub(group.SearchTime) < searchTimeout
}
