package selector

import (
	"cmp"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// maxEvacuationTime is how long after its path may have failed a flow leaves, however congested
	// the alternatives are. It leaves the binding most of a second of the 3 s that a failover may take.
	maxEvacuationTime = 2100 * time.Millisecond
	// maxFailoverTime is the promised limit from a path's failure to the acknowledgement of the move.
	maxFailoverTime = 3 * time.Second
	// searchTimeout is how long flows wait for a search to find a better path. It covers a relay's answer and a test through it.
	searchTimeout = 700 * time.Millisecond
)

// FailOver plans for a group whose path is suspect, down or failed. It looks for the next path while the test of the present
// one runs, so that the move follows the test's timeout at once.
func (p *Planner) FailOver(now mesh.Time, group *Group) *Plan {
	plan, current, isCritical := p.startPlan(), group.Current, group.Policy.IsCritical()
	isDown := current.Liveness >= LivenessDown
	// After the timeout of a slow path, the round trips of a search, a test and a move would no longer fit.
	isSlowAndSilent := now.Sub(group.StartTime) >= 2*betterPathTimeout && !hasTimeFor(now, group, 4*current.Timeout)
	if !isDown && !current.IsOverdue && !isCritical && !current.IsOnSilence && !isSlowAndSilent {
		return plan
	}
	// The cause may affect the alternatives too, so they need a new round trip, unless the kernel has reported a link down.
	minTime := group.StartTime
	if current.Liveness == LivenessFailed && group.IsLocalUplinkSilent && current.LastTestTime.Sub(group.StartTime).Abs() < current.Timeout {
		minTime = 0
	}
	ranked := p.rankPaths(now, group.Alternatives, group.Policy, minTime)
	isWaiting := p.testUnranked(now, plan, &ranked)
	// A search costs dozens of packets, and a spike in delay would start one for every site in use.
	isSearchDue := isDown || isSlowAndSilent || isCritical && (current.IsOverdue || current.IsOnSilence)
	// It waits for the known paths, but not for a slow one.
	mayWait := isWaiting && group.SearchTime == 0 && now.Sub(group.StartTime) < 2*betterPathTimeout
	if isSearchDue && !ranked.hasReplacement() && !mayWait {
		plan.Search = SearchBlocked
	}
	plan.Targets, plan.OldestTime = ranked.candidates, ranked.oldestTime
	if !isDown || len(ranked.candidates) == 0 {
		return plan
	}

	isLate := now.Sub(estimateOnsetTime(group)) >= maxEvacuationTime
	mayDefer := !isLate && hasTimeFor(now, group, 2*ranked.candidates[0].Timeout) // A binding may be lost.
	if current.Liveness == LivenessDown && group.IsGreedy && mayDefer {
		return plan // Its own queue can delay a path by more than a second.
	}
	// A peer that was stalled, cut off or restarted answers one uplink after another, so the answer on this path may follow.
	answerTime := cmp.Or(group.FirstAnswerTime, ranked.candidates[0].AnswerTime)
	if retryTime := answerTime.Add(min(current.DownTimeout, 2*betterPathTimeout)); now < retryTime && minTime != 0 ||
		current.Liveness == LivenessDown && !current.IsOverdue {
		plan.RetryTime = retryTime
		return plan
	}
	if !isLate && expectsBetterPath(now, group, plan, &ranked, isWaiting) {
		return plan
	}
	plan.Reason, plan.Share, plan.IsForced = mesh.ReasonPathFailed, 1, !mayDefer
	plan.OverridesDwell = current.Liveness == LivenessFailed
	if mayDefer {
		plan.Share = p.computeExitShare(now, group, min(current.LastArrivalTime, group.StartTime), group.IsLocalUplinkSilent)
	}
	return plan
}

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
	return now.Sub(estimateOnsetTime(group))+duration < maxFailoverTime
}

// estimateOnsetTime returns the earliest time since which the path of group may have delivered nothing.
func estimateOnsetTime(group *Group) mesh.Time {
	if group.Current.LastArrivalTime >= group.StartTime { // Only the outbound direction has failed.
		return group.Current.LastRoundTripTime
	}
	return group.Current.AnswerTime
}

// expectsBetterPath reports whether flows should wait for more answers, because a move binds them for the dwell time.
func expectsBetterPath(now mesh.Time, group *Group, plan *Plan, ranked *ranking, isWaiting bool) bool {
	if ranked.hasReplacement() {
		return isWaiting && now.Sub(group.StartTime) < 2*betterPathTimeout
	}
	if plan.Search == SearchNone {
		return isWaiting
	}
	return group.SearchTime == 0 || now.Sub(group.SearchTime) < searchTimeout
}
