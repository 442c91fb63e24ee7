package selector

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// NoDefaultRank is the default rank of a path that the policy forbids.
const NoDefaultRank = 1 << 20

const (
	// repairTimeout is how long P3's check waits for a tunnel whose link has already left requests unanswered for mesh.MaxRoundTripAge.
	// The link may just have been repaired.
	repairTimeout = 750 * time.Millisecond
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

// defaultCheck is P3's check of the paths to a destination that had no fresh measurement when a flow arrived.
//
// Until its answer arrives, a slow tunnel looks like a dead one. So the check passes over a tunnel only once
// requests on it have been unanswered for mesh.MaxRoundTripAge, which is the longest round trip that P3 accepts.
type defaultCheck struct {
	// startTime is that of the first answer on a permitted path. Earlier requests may have lacked a session, or a destination that runs.
	startTime mesh.Time
	// followsOutage is true if that answer ended an outage, which then explains the silence of every link too.
	followsOutage bool
}

// newDefaultCheck returns the check of a flow for which at least one path is ready.
func newDefaultCheck(request *Request) defaultCheck {
	check := defaultCheck{startTime: mesh.Never}
	for index := range request.Paths {
		path := &request.Paths[index]
		if path.MeasuredTime != 0 && path.MeasuredTime < check.startTime && path.IsPermittedBy(request.Policy) {
			check = defaultCheck{startTime: path.MeasuredTime, followsOutage: path.RecoveryTime >= request.FirstAnswerTime}
		}
	}
	check.startTime = max(check.startTime, request.FirstAnswerTime)
	return check
}

// getDeadline returns when the check has shown that path is not alive, unless it answers before.
func (c defaultCheck) getDeadline(path *PathState) mesh.Time {
	deadline := c.startTime.Add(mesh.MaxRoundTripAge)
	if path.IsUplinkSilent && !c.followsOutage && path.UplinkSilenceTime < c.startTime {
		deadline = max(path.UplinkSilenceTime.Add(mesh.MaxRoundTripAge), c.startTime.Add(repairTimeout))
	}
	if path.Liveness == LivenessUp { // It has answered, and only lacks the second round trip that confirms the end of its outage.
		return max(deadline, path.RecoveryTime.Add(path.Timeout))
	}
	return deadline
}

// placeByDefaultOrder plans for a destination that had no fresh measurement when the flow
// arrived (P4): it takes the first path in default order that P3's check shows alive.
func (p *Planner) placeByDefaultOrder(now mesh.Time, plan *Plan, ranked *ranking, request *Request) *Plan {
	compareRanks := func(a, b *PathState) int {
		return cmp.Compare(rankUndrainedFirst(ranked.policy, a), rankUndrainedFirst(ranked.policy, b))
	}
	firstReady := slices.MinFunc(ranked.candidates, func(a, b Candidate) int { return compareRanks(a.PathState, b.PathState) }).PathState
	check, chosen, deadline := newDefaultCheck(request), firstReady, now
	for index := range ranked.paths {
		preferred := &ranked.paths[index]
		if compareRanks(preferred, firstReady) >= 0 {
			continue
		}
		plan.Tests, deadline = append(plan.Tests, preferred), max(deadline, check.getDeadline(preferred))
		// A step in delay since its answer explains LivenessDown too. But a flow cannot leave a silent site at once.
		mayDeliver := preferred.Liveness < LivenessDown || preferred.Liveness == LivenessDown && preferred.Path.Site == firstReady.Path.Site
		if mayDeliver && now.Sub(preferred.LastRoundTripTime) < mesh.MaxRoundTripAge && compareRanks(preferred, chosen) < 0 {
			chosen = preferred
		}
	}
	// The round trip of a very slow path expires before another can complete. The requests that left with it have had as long.
	roundTripAge := now.Sub(firstReady.LastRoundTripTime)
	isExpiring := roundTripAge > mesh.MaxRoundTripAge-expiryMargin && request.WaitTime > mesh.MaxFailoverTime
	if now < deadline && !request.IsOverdue && !isExpiring {
		if roundTripAge > mesh.MaxRoundTripAge/2 { // It must still be ready at the deadline.
			plan.Tests = append(plan.Tests, firstReady)
		}
		plan.RetryTime = deadline
		return plan
	}
	ranked.candidates[0] = p.Evaluate(chosen, ranked.policy)
	plan.Reason, plan.Targets = mesh.ReasonDefaultPath, ranked.candidates[:1]
	plan.OldestTime = chosen.LastRoundTripTime
	return plan
}
