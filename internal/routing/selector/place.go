package selector

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// betterPathTimeout is how long a flow that has a path waits for the answer of a better one. It covers a cellular round trip.
const betterPathTimeout = 150 * time.Millisecond

// Request describes a new flow.
type Request struct {
	Policy *policy.Policy
	// Paths lead to the sites that may take the flow.
	Paths    []PathState
	WaitTime time.Duration
	// FirstAnswerTime is 0 if those sites had fresh measurements when the flow arrived. Otherwise it is when one first answered.
	FirstAnswerTime mesh.Time
	// IsOverdue means that the flow may wait no longer for a better path than one that is ready.
	IsOverdue bool
}

// Place plans the first path of a flow. If the plan has a reason other than pending or shed, its only target is the flow's path.
func (p *Planner) Place(now mesh.Time, request Request) *Plan {
	plan, ranked := p.startPlan(), p.rankPaths(now, request.Paths, request.Policy, 0)
	isMeasured := request.FirstAnswerTime == 0
	ranked.demoteUnprovenRelays()
	if isMeasured && !request.IsOverdue && request.WaitTime < newSiteTimeout && testUnmeasuredSites(plan, &ranked) {
		return plan
	}
	if isMeasured && ranked.isWithinSLA() && ranked.candidates[0].Tier == TierGood && !ranked.candidates[0].isFallback() {
		if timeout := p.testCheaperPaths(now, plan, &ranked); !request.IsOverdue && max(request.WaitTime, 0) < timeout {
			return plan
		}
		plan.IsRepeatable = len(plan.Tests) == 0 && ranked.candidates[0].Estimate.QueueDelayMs == 0
		return p.choosePlacement(plan, &ranked)
	}
	isWaiting := p.testUnranked(now, plan, &ranked)
	switch {
	case len(ranked.candidates) == 0:
		if !isWaiting || request.WaitTime >= searchTimeout { // A tunnel that delivers one way is tested again and again.
			plan.Search = SearchBlocked
			testRecentFallbacks(plan, &ranked)
		}
		return plan
	case !isMeasured:
		return p.placeByDefaultOrder(now, plan, &ranked, &request)
	// A search tests its paths together, however long the flow has waited for it.
	case isWaiting && !request.IsOverdue && (request.WaitTime < betterPathTimeout ||
		ranked.candidates[0].isFallback() && now.Sub(ranked.candidates[0].LastTestTime) < betterPathTimeout ||
		ranked.candidates[0].Path.IsRelayed() && request.WaitTime < searchTimeout && slices.ContainsFunc(plan.Tests, isSuspectTunnel)):
		return plan
	case !ranked.isWithinSLA():
		plan.Search = SearchBetter
	}
	return p.choosePlacement(plan, &ranked)
}

func isSuspectTunnel(path *PathState) bool {
	return !path.isFallback() && path.Liveness == LivenessSuspect && !path.IsOverdue && !path.IsUplinkSilent
}

// testRecentFallbacks adds a test of each metered or relayed path that delivered within the window. A search may take longer to find it again.
func testRecentFallbacks(plan *Plan, ranked *ranking) {
	for index := range ranked.paths {
		path := &ranked.paths[index]
		if path.isFallback() && path.Liveness == LivenessUp && !path.IsTesting && path.Estimate.SampleCount > 0 && path.IsPermittedBy(ranked.policy) {
			plan.Tests = append(plan.Tests, path)
		}
	}
}

// testCheaperPaths adds a test of each idle tunnel that would have ranked first, so that it is ready for the next flow.
// It returns how long this flow should wait for one that its policy prefers, or to which it would otherwise move later.
func (p *Planner) testCheaperPaths(now mesh.Time, plan *Plan, ranked *ranking) (timeout time.Duration) {
	best := &ranked.candidates[0]
	for index := range ranked.paths {
		path := &ranked.paths[index]
		if path.Liveness > LivenessUp || path.IsReady(now) || path.isFallback() || !path.IsPermittedBy(ranked.policy) {
			continue
		}
		candidate := p.Evaluate(path, ranked.policy)
		if !candidate.isBetterThan(best) {
			continue
		}
		plan.Tests = append(plan.Tests, path)
		isWorthwhile := candidate.Preference < best.Preference || p.isWorthDrifting(best, &candidate, ranked.policy, noCause)
		if isWorthwhile && path.Liveness == LivenessUp && path.Estimate.SampleCount > 0 && path.Timeout < searchTimeout {
			timeout = max(timeout, path.Timeout+betterPathTimeout)
		}
	}
	return timeout
}

func (p *Planner) choosePlacement(plan *Plan, ranked *ranking) *Plan {
	if p.strategy == StrategyDefault {
		ranked.preferNearerSite()
	}
	flowPolicy, index := ranked.policy, p.drawCandidate(ranked.candidates, ranked.policy, preferLowestCost)
	chosen := &ranked.candidates[index]
	plan.OldestTime = ranked.oldestTime
	mustYield := isCongested(chosen.PathState, flowPolicy)
	if flowPolicy.AllowShed && (mustYield || chosen.Estimate.Lower.LossPercent > flowPolicy.SLA.LossPercent) {
		plan.Reason = mesh.ReasonShed
		return plan
	}
	if mustYield && chosen.Tier < TierBad {
		// Demand exceeds the good paths, so the flow leaves them to higher priorities.
		if badIndex := slices.IndexFunc(ranked.candidates, func(c Candidate) bool {
			return c.Tier == TierBad && !c.isFallback()
		}); badIndex >= 0 {
			index = badIndex
		}
	}
	plan.Reason, plan.Targets = mesh.ReasonBestEffort, ranked.candidates[index:index+1]
	if flowPolicy.SLA.IsMetBy(&plan.Targets[0].Estimate.Mean) {
		plan.Reason = mesh.ReasonWithinSLA
	}
	return plan
}
