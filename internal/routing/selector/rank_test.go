package selector_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

func TestRankFiltersAndThenOrdersByTierAndCost(t *testing.T) {
	for name, testCase := range map[string]struct {
		policy   *policy.Policy
		paths    paths
		expected []mesh.Path
	}{
		"cost":                {voice, paths{newPath(mpls, 50), newPath(lte, 10), newPath(isp, 30)}, []mesh.Path{isp, mpls, lte}},
		"SLA before cost":     {voice, paths{newPath(mpls, 151), newPath(lte, 150)}, []mesh.Path{lte, mpls}},
		"bounds before cost":  {voice, paths{newPath(mpls, 100, withLatencyBounds(0, 200)), newPath(isp, 140)}, []mesh.Path{isp, mpls}},
		"recent outage":       {voice, paths{newPath(mpls, 10, withOutage), newPath(isp, 140), newPath(isp2, 151)}, []mesh.Path{isp, mpls, isp2}},
		"drained last":        {voice, paths{newPath(mpls, 10, withDrain), newPath(isp, 900, withHeavyLoss)}, []mesh.Path{isp, mpls}},
		"forbidden transport": {broadbandOnly, paths{newPath(mpls, 10), newPath(lte, 10), newPath(isp, 900)}, []mesh.Path{isp}},
		"forbidden relay":     {direct, paths{newPath(relayed, 10), newPath(isp, 900)}, []mesh.Path{isp}},
		"age of the round trip": {
			voice, paths{newPath(mpls, 10, withExpiredRoundTrip), newPath(isp, 90, withRoundTripAge(mesh.MaxRoundTripAge-1))}, []mesh.Path{isp},
		},
	} {
		var ranked []mesh.Path
		for _, candidate := range newPlanner().Rank(now, testCase.paths, testCase.policy) {
			ranked = append(ranked, candidate.Path)
		}
		if !slices.Equal(ranked, testCase.expected) {
			t.Errorf("%s: %+v, expected %+v", name, ranked, testCase.expected)
		}
	}
}

func TestGatewaysPreferDifferentRelaysOnlyAmongSimilarOnes(t *testing.T) {
	states := paths{newPath(relayed, 60), newPath(mesh.Path{Site: 2, Relay: 4}, 60), newPath(mesh.Path{Site: 2, Relay: 5}, 120)}
	counts := map[mesh.SiteID]int{}
	for site := range mesh.SiteID(1000) {
		counts[selector.NewPlanner(selector.StrategyDefault, site, nil).Rank(now, states, voice)[0].Path.Relay]++
	}
	if counts[3] < 400 || counts[4] < 400 || counts[5] != 0 {
		t.Errorf("first choices by relay %v, expected about 500 each for relays 3 and 4", counts)
	}
}

func TestIsInBreach(t *testing.T) {
	for name, testCase := range map[string]struct {
		lower, mean                    policy.Metrics
		expected, expectedOnceItBegins bool
	}{
		"at every limit": {
			policy.Metrics{LatencyMs: 150, JitterMs: 30, LossPercent: 1}, policy.Metrics{LatencyMs: 150, JitterMs: 30, LossPercent: 1}, false, false,
		},
		"certain latency":     {policy.Metrics{LatencyMs: 151}, policy.Metrics{LatencyMs: 151}, true, true},
		"certain jitter":      {policy.Metrics{JitterMs: 31}, policy.Metrics{JitterMs: 31}, true, true},
		"certain loss":        {policy.Metrics{LossPercent: 1.1}, policy.Metrics{LossPercent: 1.1}, true, true},
		"only a mean latency": {policy.Metrics{LatencyMs: 40}, policy.Metrics{LatencyMs: 400}, false, true},
		"only a mean jitter":  {policy.Metrics{JitterMs: 2}, policy.Metrics{JitterMs: 60}, false, true},
		"only a mean loss":    {policy.Metrics{}, policy.Metrics{LossPercent: 10}, false, true},
	} {
		estimate := &estimator.Estimate{Lower: testCase.lower, Mean: testCase.mean}
		for hasBegun, expected := range map[bool]bool{false: testCase.expected, true: testCase.expectedOnceItBegins} {
			if actual := newPlanner().IsInBreach(estimate, voice.SLA, hasBegun); actual != expected {
				t.Errorf("%s with hasBegun %t: %t, expected %t", name, hasBegun, actual, expected)
			}
		}
	}
}

// measureTimeToBreach returns after how long a path with random loss in both directions breaks a limit of 1%, or timeout.
func measureTimeToBreach(random *rand.Rand, lossPercent float64, packetsPerTick int, timeout time.Duration) (duration time.Duration) {
	planner, samples := newPlanner(), estimator.New(true).NewPath(mpls, estimator.Topology{})
	for ; duration < timeout; duration += tickInterval {
		tickTime := now.Add(duration)
		for _, direction := range []estimator.Direction{estimator.Inbound, estimator.Outbound} {
			lostCount := 0
			for range packetsPerTick {
				if 100*random.Float64() < lossPercent {
					lostCount++
				}
			}
			samples.AddLoss(tickTime, tickTime, direction, packetsPerTick, lostCount)
		}
		if planner.IsInBreach(samples.Estimate(tickTime), voice.SLA, false) {
			break
		}
	}
	return duration
}

func TestLossBeyondTheLimitIsABreachWithinSeconds(t *testing.T) {
	const timeout = 6 * time.Second
	for lossPercent, packetsPerTick := range map[float64]int{2: 10, 20: 1} {
		if measureTimeToBreach(rand.New(rand.NewPCG(1, 1)), lossPercent, packetsPerTick, timeout) >= timeout {
			t.Errorf("%v%% loss at %d packets per tick is no breach within %v", lossPercent, packetsPerTick, timeout)
		}
	}
}

func TestLossWellWithinTheLimitIsABreachAtMostOnceAnHour(t *testing.T) {
	const hourCount = 8
	for _, packetsPerTick := range []int{1, 10} {
		random, breachCount := rand.New(rand.NewPCG(1, 1)), -1
		for remainingTime := hourCount * time.Hour; remainingTime > 0; breachCount++ {
			remainingTime -= measureTimeToBreach(random, 0.2, packetsPerTick, remainingTime)
		}
		if breachCount > hourCount {
			t.Errorf("%d breaches in %d hours of 0.2%% loss at %d packets per tick", breachCount, hourCount, packetsPerTick)
		}
	}
}

// drawPaths returns every path, in random states.
func drawPaths(random *rand.Rand) (states paths) {
	options := []option{
		withHeavyLoss, withExpiredRoundTrip, withOutage, withDrain, withSampleCount(1), withLatencyBounds(0, 400), withQueue(100),
		withComparison(estimator.ComparisonUnknown), func(s *selector.PathState) { s.Liveness = selector.Liveness(random.IntN(5)) },
		func(s *selector.PathState) { s.Estimate.OldestTime = subtractAge(9 * time.Second) },
	}
	for _, path := range []mesh.Path{mpls, isp, isp2, lte, relayed} {
		state := newPath(path, 200*random.Float64())
		for range random.IntN(4) {
			options[random.IntN(len(options))](&state)
		}
		states = append(states, state)
	}
	return states
}

// No plan has a target that is forbidden or lacks a recent round trip (P3), understates the age of
// its inputs (P4), or overrides the dwell time on a path that has not failed (P5).
func TestEveryPlanKeepsThePromises(t *testing.T) {
	random, planner, reasons := rand.New(rand.NewPCG(1, 1)), newPlanner(), map[mesh.Reason]bool{}
	for trial := range 5000 {
		states, flowPolicy := drawPaths(random), []*policy.Policy{voice, bulk, direct, broadbandOnly}[trial%4]
		group := newGroup(flowPolicy, time.Duration(random.IntN(5000))*time.Millisecond, states)
		group.IsReviewDue, group.FirstAnswerTime, group.SearchTime = true, group.StartTime, group.StartTime
		for name, makePlan := range map[string]func() *selector.Plan{
			"Place":    func() *selector.Plan { return planner.Place(now, selector.Request{Policy: flowPolicy, Paths: states}) },
			"FailOver": func() *selector.Plan { return planner.FailOver(now, group) },
			"Review":   func() *selector.Plan { return planner.Review(now, group) },
		} {
			plan := makePlan()
			if plan.OverridesDwell && (name != "FailOver" || group.Paths[0].Liveness != selector.LivenessFailed) {
				t.Fatalf("trial %d: %s overrides the dwell time at liveness %d", trial, name, group.Paths[0].Liveness)
			}
			reasons[plan.Reason] = true
			isInvalid := func(c selector.Candidate) bool {
				return c.Liveness != selector.LivenessUp || now.Sub(c.LastRoundTripTime) >= mesh.MaxRoundTripAge ||
					!c.IsPermittedBy(flowPolicy) || c.Estimate.OldestTime < plan.OldestTime
			}
			if plan.Reason != mesh.ReasonPending && (len(plan.Targets) == 0 || slices.ContainsFunc(plan.Targets, isInvalid)) {
				t.Fatalf("trial %d: %s has no target or an invalid one: %+v", trial, name, plan)
			}
		}
	}
	for _, reason := range []mesh.Reason{
		mesh.ReasonBestEffort, mesh.ReasonPathFailed, mesh.ReasonSLABreach, mesh.ReasonCongestion, mesh.ReasonLowerCost,
	} {
		if !reasons[reason] {
			t.Errorf("no trial had the reason %v", reason)
		}
	}
}

// An explanation is a call of Rank.
func TestPlacementTakesTheFirstRankedPathUnlessItsQueueGrows(t *testing.T) {
	random, planner := rand.New(rand.NewPCG(2, 1)), newPlanner()
	for trial := range 2000 {
		states := drawPaths(random)
		ranked := slices.Clone(planner.Rank(now, states, bulk))
		plan := planner.Place(now, selector.Request{Policy: bulk, Paths: states, WaitTime: time.Second})
		if isPending := plan.Reason == mesh.ReasonPending; isPending != (len(ranked) == 0) {
			t.Fatalf("trial %d: reason %v with %d ranked paths", trial, plan.Reason, len(ranked))
		}
		if len(ranked) > 0 && ranked[0].Estimate.QueueDelayMs == 0 && plan.Targets[0] != ranked[0] {
			t.Fatalf("trial %d: placed on %+v, expected %+v", trial, plan.Targets[0].Path, ranked[0].Path)
		}
	}
}
