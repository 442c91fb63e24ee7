package selector_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

func TestReviewOfAPathInBreach(t *testing.T) {
	const earlyAge, lateAge = 100 * time.Millisecond, 8 * time.Second
	uncompared, affected := withComparison(estimator.ComparisonUnknown), withComparison(estimator.ComparisonAffected)
	sameUplink := mesh.Path{Site: 2, Local: 1, Remote: 2}
	for name, testCase := range map[string]struct {
		age          time.Duration
		alternatives paths
		expected     outcome
	}{
		"unaffected alternative": {earlyAge, paths{newPath(mpls, 90)}, outcome{reason: mesh.ReasonSLABreach, target: mpls}},
		"its round trip predates the breach": {
			earlyAge, paths{newPath(mpls, 90, withRoundTripAge(time.Second))}, outcome{tests: []mesh.Path{mpls}},
		},
		"its comparison starts with its test": {
			earlyAge, paths{newPath(mpls, 90, uncompared, withRoundTripAge(time.Second))}, outcome{tests: []mesh.Path{mpls}, boosts: []mesh.Path{mpls}},
		},
		"it has too few samples": {earlyAge, paths{newPath(mpls, 90, uncompared)}, outcome{boosts: []mesh.Path{mpls}}},
		"that wait ends":         {lateAge, paths{newPath(mpls, 90, uncompared)}, outcome{reason: mesh.ReasonSLABreach, target: mpls}},
		"it lasts longer on a shared uplink": {
			lateAge, paths{newPath(sameUplink, 10, uncompared)}, outcome{search: selector.SearchBetter, boosts: []mesh.Path{sameUplink}},
		},
		"cellular waits for the test of a good tunnel": {
			lateAge, paths{newPath(lte, 50), newPath(mpls, 90, withLiveness(selector.LivenessSuspect))}, outcome{tests: []mesh.Path{mpls}},
		},
		"disjoint paths are sampled first": {
			earlyAge, paths{newPath(sameUplink, 10, uncompared), newPath(mpls, 90, uncompared)}, outcome{boosts: []mesh.Path{mpls, sameUplink}},
		},
		"cheapest alternative has the fault": {
			earlyAge, paths{newPath(sameUplink, 10, affected), newPath(mpls, 90)}, outcome{reason: mesh.ReasonSLABreach, target: mpls},
		},
		"every alternative has the fault": {lateAge, paths{newPath(sameUplink, 10, affected)}, outcome{search: selector.SearchBetter}},
		"cellular waits for a tunnel":     {earlyAge, paths{newPath(lte, 50), newPath(mpls, 90, uncompared)}, outcome{boosts: []mesh.Path{mpls}}},
		"cellular is the only good path": {
			earlyAge, paths{newPath(lte, 50), newPath(mpls, 400)}, outcome{reason: mesh.ReasonSLABreach, target: lte},
		},
		"one sample of cellular": {
			lateAge, paths{newPath(lte, 50, withSampleCount(1))}, outcome{search: selector.SearchBetter, boosts: []mesh.Path{lte}},
		},
		"alternative is hardly less bad": {lateAge, paths{newPath(mpls, 175)}, outcome{search: selector.SearchBetter}},
		"alternative is much less bad": {
			lateAge, paths{newPath(mpls, 10, withLoss(1.2, 1.2))}, outcome{
				reason: mesh.ReasonLowerCost, target: mpls, search: selector.SearchDetour,
			},
		},
	} {
		group := newGroup(voice, testCase.age, append(paths{newPath(isp, 30, withHeavyLoss)}, testCase.alternatives...))
		group.IsReviewDue = true
		expectOutcome(t, name, newPlanner().Review(now, group), testCase.expected)
	}
}

func TestFlowsOnCellularSearchOnlyWhileAnUnmeteredUplinkWorks(t *testing.T) {
	for minMeteredCount, expected := range map[uint8]outcome{0: {search: selector.SearchBetter}, 1: {}} {
		group := newGroup(voice, 0, paths{newPath(lte, 30)})
		group.IsReviewDue, group.MinMeteredCount = true, minMeteredCount
		expectOutcome(t, fmt.Sprint("MinMeteredCount ", minMeteredCount), newPlanner().Review(now, group), expected)
	}
}

func TestLossNearTheLimitMustShowTwice(t *testing.T) {
	for comparison, expected := range map[estimator.Comparison]outcome{
		estimator.ComparisonUnknown:  {boosts: []mesh.Path{mpls}},
		estimator.ComparisonAffected: {reason: mesh.ReasonSLABreach, target: isp},
	} {
		group := newGroup(voice, time.Second, paths{newPath(mpls, 30, withLoss(0.6, 1.3), withComparison(comparison)), newPath(isp, 40)})
		expectOutcome(t, fmt.Sprint("comparison ", comparison), newPlanner().Review(now, group), expected)
	}
}

func TestReview(t *testing.T) {
	for name, testCase := range map[string]struct {
		policy   *policy.Policy
		isGreedy bool
		paths    paths // the first is the current one
		expected outcome
	}{
		"small saving":            {voice, false, paths{newPath(mpls, 90), newPath(isp, 70)}, outcome{}},
		"large share of a little": {voice, false, paths{newPath(mpls, 10), newPath(isp, 1)}, outcome{}},
		"large saving": {
			voice, false, paths{newPath(mpls, 140), newPath(isp, 10)}, outcome{reason: mesh.ReasonLowerCost, target: isp},
		},
		"saving within the noise":   {voice, false, paths{newPath(mpls, 140, withLatencyBounds(15, 150)), newPath(isp, 10)}, outcome{}},
		"saving on a marginal path": {voice, false, paths{newPath(mpls, 140), newPath(isp, 10, withOutage)}, outcome{}},
		"saving on a growing queue": {voice, false, paths{newPath(mpls, 140), newPath(isp, 10, withQueue(5))}, outcome{}},
		"return from cellular": {
			voice, false, paths{newPath(lte, 30), newPath(isp, 140)}, outcome{reason: mesh.ReasonLowerCost, target: isp},
		},
		"no return to recent loss": {voice, false, paths{newPath(mpls, 140), newPath(isp, 10, withLoss(0, 0.6))}, outcome{}},
		"no drift to a relay":      {voice, false, paths{newPath(mpls, 140), newPath(relayed, 10)}, outcome{}},
		"loss that may be chance":  {voice, false, paths{newPath(mpls, 30, withLoss(0, 5)), newPath(isp, 30)}, outcome{}},

		"drain": {
			voice, false, paths{newPath(mpls, 30, withDrain), newPath(isp, 90)}, outcome{reason: mesh.ReasonDrain, target: isp},
		},
		"drain of the only path": {voice, false, paths{newPath(mpls, 30, withDrain)}, outcome{search: selector.SearchUndrained}},
		"forbidden path is left for a bad one": {
			broadbandOnly, false, paths{newPath(mpls, 30), newPath(isp, 400)},
			outcome{reason: mesh.ReasonPolicyChange, target: isp, search: selector.SearchBetter},
		},

		"low priority yields": {
			bulk, false, paths{newPath(mpls, 30, withQueue(100)), newPath(isp, 90)}, outcome{reason: mesh.ReasonCongestion, target: isp},
		},
		"critical flow does not yield": {voice, false, paths{newPath(mpls, 30, withQueue(100)), newPath(isp, 90)}, outcome{}},
		"no yield to cellular or relay": {
			bulk, false, paths{newPath(mpls, 30, withQueue(100)), newPath(lte, 30), newPath(relayed, 30)}, outcome{},
		},
		"no yield to a drained uplink": {bulk, false, paths{newPath(mpls, 30, withQueue(100)), newPath(isp, 30, withDrain)}, outcome{}},

		"greedy flow stays in its queue":  {bulk, true, paths{newPath(mpls, 30, withQueue(100)), newPath(isp, 90)}, outcome{}},
		"greedy flow stays in its breach": {bulk, true, paths{newPath(mpls, 400), newPath(isp, 90)}, outcome{}},
		"greedy flow obeys a drain": {
			bulk, true, paths{newPath(mpls, 400, withDrain), newPath(isp, 90)}, outcome{reason: mesh.ReasonDrain, target: isp},
		},
	} {
		group := newGroup(testCase.policy, 0, testCase.paths)
		group.IsReviewDue, group.IsGreedy = true, testCase.isGreedy
		plan := newPlanner().Review(now, group)
		expectOutcome(t, name, plan, testCase.expected)
		if isOptional := plan.Reason == mesh.ReasonLowerCost || plan.Reason == mesh.ReasonCongestion; isOptional &&
			(plan.Share <= 0 || plan.Share > 0.5) {
			t.Errorf("%s: share %v, expected a paced move", name, plan.Share)
		}
	}
}

func TestLeaveTakesOnlySitesThatAnsweredSinceTheWithdrawal(t *testing.T) {
	for roundTripAge, expected := range map[time.Duration]outcome{
		time.Millisecond: {reason: mesh.ReasonDrain, target: otherSite},
		2 * time.Second:  {tests: []mesh.Path{otherSite}},
	} {
		group := newGroup(voice, 0, paths{newPath(mpls, 30)})
		group.Service = &selector.Service{
			IsWithdrawn: true, WithdrawalTime: subtractAge(time.Second), OtherPaths: paths{newPath(otherSite, 30, withRoundTripAge(roundTripAge))},
		}
		_, plan := newPlanner().Step(now, *group)
		expectOutcome(t, roundTripAge.String(), plan, expected)
	}
}

// A dry run is a call of Review, so it must neither depend on nor change the planner's random source or its input.
func TestReviewIsRepeatable(t *testing.T) {
	planner := selector.NewPlanner(selector.StrategyDefault, 1, nil)
	group := newGroup(bulk, time.Second, paths{
		newPath(mpls, 400), newPath(isp, 10, withComparison(estimator.ComparisonAffected)), newPath(isp2, 90, withQueue(1)), newPath(lte, 30),
	})
	for range 3 {
		expectOutcome(t, "repeated review", planner.Review(now, group), outcome{reason: mesh.ReasonSLABreach, target: isp2})
	}
}

func TestFlowWithoutSLALeavesLossOnlyForAFallbackThatLacksIt(t *testing.T) {
	withoutSLA, err := policy.Compile(1, policy.Spec{Name: "test"})
	if err != nil {
		t.Fatal(err)
	}
	withOwnLoss := func(s *selector.PathState) {
		s.Estimate.Lower.LossStddevPercent, s.Estimate.Mean.LossStddevPercent = 1, 1
	}
	withChanceLoss := func(s *selector.PathState) { s.Estimate.Upper.LossPercent = 5 }
	for name, testCase := range map[string]struct {
		target         selector.PathState
		expectedReason mesh.Reason
	}{
		"six samples":         {newPath(lte, 20, withSampleCount(6)), mesh.ReasonPending},
		"loss may be chance":  {newPath(lte, 20, withChanceLoss), mesh.ReasonPending},
		"enough good samples": {newPath(lte, 20, withSampleCount(20)), mesh.ReasonLowerCost},
	} {
		group := newGroup(withoutSLA, 0, paths{newPath(isp, 20, withLoss(12, 15), withOwnLoss), testCase.target})
		group.IsReviewDue = true
		plan := newPlanner().Review(now, group)
		isSampled := slices.Contains(listPaths(plan.Boosts), lte)
		if plan.Reason != testCase.expectedReason || isSampled != (plan.Reason == mesh.ReasonPending) {
			t.Errorf("%s: reason %v and boost %t, expected reason %v, and a boost until the move", name, plan.Reason, isSampled, testCase.expectedReason)
		}
	}
}

func TestOnlyCriticalFlowsLeaveTheLossOfAnOverloadThatHasEnded(t *testing.T) {
	for name, testCase := range map[string]struct {
		policy         *policy.Policy
		latencyMs      float64
		hasEnded       bool
		expectedReason mesh.Reason
	}{
		"lasting loss":        {bulk, 30, false, mesh.ReasonSLABreach},
		"past loss":           {bulk, 30, true, mesh.ReasonPending},
		"past loss and delay": {bulk, 400, true, mesh.ReasonSLABreach},
		"critical flow":       {voice, 30, true, mesh.ReasonSLABreach},
	} {
		current := newPath(mpls, testCase.latencyMs, withHeavyLoss)
		current.Estimate.HasOverloadEnded = testCase.hasEnded
		group := newGroup(testCase.policy, time.Second, paths{current, newPath(isp, 40)})
		if reason := newPlanner().Review(now, group).Reason; reason != testCase.expectedReason {
			t.Errorf("%s: reason %v, expected %v", name, reason, testCase.expectedReason)
		}
	}
}

func TestFlowsReturnFromCellularAfterItsOverload(t *testing.T) {
	current := newPath(lte, 30)
	current.Estimate.HasOverloadEnded = true
	group := newGroup(bulk, time.Second, paths{current, newPath(isp, 40)})
	group.IsReviewDue = true
	expectOutcome(t, "return", newPlanner().Review(now, group), outcome{reason: mesh.ReasonLowerCost, target: isp})
}
