package selector

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// NoDefaultRank is the default rank of a path that the policy forbids.
const NoDefaultRank = 1 << 20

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

// placeByDefaultOrder plans for a destination that had no fresh measurement when the flow
// arrived (P4): it takes the first path in default order that its test shows alive.
func placeByDefaultOrder(now mesh.Time, plan *Plan, ranked *ranking, firstAnswerTime mesh.Time) *Plan {
	bestIndex, bestRank := 0, NoDefaultRank
	for index := range ranked.candidates {
		if rank := rankUndrainedFirst(ranked.policy, ranked.candidates[index].PathState); rank < bestRank {
			bestIndex, bestRank = index, rank
		}
	}
	best, isWaiting := ranked.candidates[bestIndex].PathState, false
	for index := range ranked.paths {
		preferred := &ranked.paths[index]
		if rankUndrainedFirst(ranked.policy, preferred) >= bestRank {
			continue
		}
		switch {
		// A path that is down gets one more request, because whatever let the other path answer may have repaired it too.
		case preferred.Liveness < LivenessDown || preferred.LastTestTime < firstAnswerTime ||
			now.Sub(preferred.LastRoundTripTime) < mesh.MaxRoundTripAge:
			plan.Tests, isWaiting = append(plan.Tests, preferred), true
		// Its timeout counts from the answer to a request that is no older, so that a stalled peer is not taken for a dead path.
		case best.LastRoundTripTime <= preferred.LastTestTime:
			plan.Tests, isWaiting = append(plan.Tests, best), true
		default:
			isWaiting = isWaiting || now.Sub(best.AnswerTime) < best.Timeout
		}
	}
	if !isWaiting || now.Sub(firstAnswerTime) >= mesh.MaxRoundTripAge {
		plan.Reason, plan.Targets = mesh.ReasonDefaultPath, ranked.candidates[bestIndex:bestIndex+1]
		plan.OldestTime = best.LastRoundTripTime
	}
	return plan
}
