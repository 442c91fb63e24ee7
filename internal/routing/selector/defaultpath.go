package selector

import (
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// NoDefaultRank is the default rank of a path that the policy forbids.
const NoDefaultRank = 1 << 20

const (
	// defaultOrderTimeout, plus the timeout of the path that has answered, is how long a flow waits for a preferred one. It covers a hole punch.
	defaultOrderTimeout = time.Second
	// maxDefaultOrderTimeout bounds that.
	maxDefaultOrderTimeout = 2 * time.Second
	// maxSlowPathWait bounds a longer wait, from the flow's request. Any path may have delivered since then, and 3 s later the flow must have one.
	maxSlowPathWait = 2900 * time.Millisecond
	// expiryMargin is the default interval between two attempts to place a flow.
	expiryMargin = 50 * time.Millisecond
)

// ComputeDefaultRank returns the position of path in the default_path order of flowPolicy: direct paths before
// relayed ones, then by the least preferred transport on the path, and then by the inventory order of the uplinks.
func ComputeDefaultRank(flowPolicy *policy.Policy, path *PathState) int {
	if !path.IsPermittedBy(flowPolicy) {
		return NoDefaultRank
	}
	transportIndex := 0
	for index, transport := range flowPolicy.DefaultPath {
		if path.Transports.Contains(transport) {
			transportIndex = index
		}
	}
	if path.Path.IsRelayed() {
		transportIndex += len(flowPolicy.DefaultPath)
	}
	return (transportIndex*mesh.MaxUplinks+int(path.Path.Local))*mesh.MaxUplinks + int(path.Path.Remote)
}

// rankUndrainedFirst is ComputeDefaultRank with the drained paths after all other permitted ones.
func rankUndrainedFirst(flowPolicy *policy.Policy, path *PathState) int {
	if path.IsDrained {
		return ComputeDefaultRank(flowPolicy, path) + NoDefaultRank/2
	}
	return ComputeDefaultRank(flowPolicy, path)
}

// extendForRecoveries returns deadline, or the later time by which the tested paths other
// than best that recovered before it have had a second round trip, which confirms their recovery.
func extendForRecoveries(deadline mesh.Time, tested []*PathState, best *PathState) mesh.Time {
	extended := deadline
	for _, path := range tested {
		if path != best && path.Liveness == LivenessUp && path.RecoveryTime != 0 && path.RecoveryTime <= deadline {
			extended = max(extended, path.RecoveryTime.Add(min(path.Timeout, searchTimeout)))
		}
	}
	return extended
}

// placeByDefaultOrder plans for a destination that had no fresh measurement when the flow
// arrived (P4): it takes the first path in default order that its test shows alive.
func (p *Planner) placeByDefaultOrder(now mesh.Time, plan *Plan, ranked *ranking, request *Request) *Plan {
	bestIndex, bestRank, recoveryTime := 0, NoDefaultRank, mesh.Never
	for index := range ranked.candidates {
		recoveryTime = min(recoveryTime, ranked.candidates[index].RecoveryTime)
		if rank := rankUndrainedFirst(ranked.policy, ranked.candidates[index].PathState); rank < bestRank {
			bestIndex, bestRank = index, rank
		}
	}
	best, isWaiting, mayBeSlow := ranked.candidates[bestIndex].PathState, false, false
	chosen, hasRecovered := best, best.RecoveryTime >= request.FirstAnswerTime
	firstAnswerTime := max(request.FirstAnswerTime, recoveryTime) // Each further path that recovers must not restart the wait.
	lastWaitTime := now.Add(maxSlowPathWait - request.Age)
	// No timeout tells a slow tunnel from a dead one before the longest round trip that P3 accepts.
	slowPathDeadline := min(firstAnswerTime.Add(mesh.MaxRoundTripAge), lastWaitTime)
	for index := range ranked.paths {
		preferred := &ranked.paths[index]
		if rankUndrainedFirst(ranked.policy, preferred) >= bestRank {
			continue
		}
		switch {
		case now.Sub(preferred.LastRoundTripTime) < mesh.MaxRoundTripAge:
			plan.Tests, isWaiting = append(plan.Tests, preferred), true
			// P3's check has shown it alive, and a step in delay explains LivenessDown too. But a flow cannot leave a silent site at once.
			mayDeliver := preferred.Liveness < LivenessDown || preferred.Liveness == LivenessDown && preferred.Path.Site == best.Path.Site
			if mayDeliver && rankUndrainedFirst(ranked.policy, preferred) < rankUndrainedFirst(ranked.policy, chosen) {
				chosen = preferred
			}
		// An uplink that has just become slow is silent for a round trip, and so is a slow one after an outage of all.
		case now < slowPathDeadline && (!preferred.IsUplinkSilent || hasRecovered || now.Sub(preferred.UplinkSilenceTime) < mesh.MaxRoundTripAge):
			plan.Tests, isWaiting, mayBeSlow = append(plan.Tests, preferred), true, true
		// A path that is down gets one more request, because whatever let the other path answer may have repaired it too.
		case preferred.Liveness < LivenessDown || preferred.LastTestTime < firstAnswerTime:
			plan.Tests, isWaiting = append(plan.Tests, preferred), true
		// The tunnels to a site that has returned reopen one after another, and lose the first requests.
		case hasRecovered && now.Sub(firstAnswerTime) < defaultOrderTimeout:
			plan.Tests, isWaiting = append(plan.Tests, preferred), true
		// Its timeout counts from the answer to a request that is no older, so that a stalled peer is not taken for a dead path.
		case best.LastRoundTripTime <= preferred.LastTestTime:
			plan.Tests, isWaiting = append(plan.Tests, best), true
		// Its timeout was a guess.
		case preferred.LastRoundTripTime == 0 && !preferred.IsUplinkSilent:
			isWaiting = true
		default: // It may be slower than the path that answered.
			isWaiting = isWaiting || now.Sub(best.AnswerTime) < best.Timeout || now.Sub(firstAnswerTime) < max(2*best.Timeout, betterPathTimeout)
		}
	}
	// The site may have been reachable since its first answer, so a later recovery extends the wait only up to lastWaitTime.
	orderTimeout := min(defaultOrderTimeout+best.Timeout, maxDefaultOrderTimeout)
	deadline := max(request.FirstAnswerTime.Add(orderTimeout), min(firstAnswerTime.Add(orderTimeout), lastWaitTime))
	// The tunnels to a site answer within moments of each other, however long the flow has waited for the first.
	deadline = max(deadline, firstAnswerTime.Add(betterPathTimeout))
	if hasRecovered { // A preferred tunnel may have recovered with it, and be slower or lack the budget for a test.
		deadline = max(deadline, firstAnswerTime.Add(retestInterval+min(best.Timeout, searchTimeout)))
	}
	if mayBeSlow {
		deadline = max(deadline, slowPathDeadline)
	}
	deadline = extendForRecoveries(deadline, plan.Tests, best)
	// A flow without a ready path is refused after its timeout, and a very slow path is ready only briefly.
	isLastChance := request.Age > maxSlowPathWait && now.Sub(best.LastRoundTripTime) > mesh.MaxRoundTripAge-expiryMargin
	if isWaiting && !request.IsOverdue && !isLastChance && now < deadline {
		if now.Sub(best.LastRoundTripTime) > mesh.MaxRoundTripAge/2 { // It must still be ready at the deadline.
			plan.Tests = append(plan.Tests, best)
		}
		plan.RetryTime = deadline
		return plan
	}
	ranked.candidates[0] = p.Evaluate(chosen, ranked.policy)
	plan.Reason, plan.Targets = mesh.ReasonDefaultPath, ranked.candidates[:1]
	plan.OldestTime = chosen.LastRoundTripTime
	return plan
}
