package selector_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

func TestPlace(t *testing.T) {
	for name, testCase := range map[string]struct {
		policy   *policy.Policy
		waitTime time.Duration
		paths    paths
		expected outcome
	}{
		"lowest cost within the SLA": {
			voice, 0, paths{newPath(mpls, 50), newPath(isp, 30)}, outcome{reason: mesh.ReasonWithinSLA, target: isp},
		},
		"request after the latest tick": {
			voice, -time.Millisecond, paths{newPath(mpls, 50)}, outcome{reason: mesh.ReasonWithinSLA, target: mpls},
		},
		"much cheaper idle tunnel is awaited": {
			voice, 0, paths{newPath(mpls, 120), newPath(isp, 30, withExpiredRoundTrip)}, outcome{tests: []mesh.Path{isp}},
		},
		"much cheaper idle tunnel does not answer": {
			voice, time.Second, paths{newPath(mpls, 120), newPath(isp, 30, withExpiredRoundTrip)},
			outcome{reason: mesh.ReasonWithinSLA, target: mpls, tests: []mesh.Path{isp}},
		},
		"cheaper idle tunnel is tested for the next flow": {
			voice, 0, paths{newPath(mpls, 50), newPath(isp, 30, withExpiredRoundTrip), newPath(isp2, 70, withExpiredRoundTrip)},
			outcome{reason: mesh.ReasonWithinSLA, target: mpls, tests: []mesh.Path{isp}},
		},
		"none within the SLA": {
			voice, 0, paths{newPath(mpls, 300), newPath(isp, 200)}, outcome{
				reason: mesh.ReasonBestEffort, target: isp, search: selector.SearchBetter,
			},
		},
		"no recent round trip": {
			voice, 0, paths{newPath(mpls, 30, withExpiredRoundTrip), newPath(isp, 30, withLiveness(selector.LivenessUnknown))},
			outcome{tests: []mesh.Path{mpls, isp}},
		},
		"every tunnel is down":  {voice, 0, paths{newPath(mpls, 30, withDown)}, outcome{search: selector.SearchBlocked}},
		"only a forbidden path": {broadbandOnly, 0, paths{newPath(mpls, 30)}, outcome{search: selector.SearchBlocked}},
		"waits for a tunnel that saves cellular": {
			voice, 0, paths{newPath(lte, 30), newPath(isp, 30, withExpiredRoundTrip)}, outcome{tests: []mesh.Path{isp}},
		},
		"that wait ends": {
			voice, time.Second, paths{newPath(lte, 30), newPath(isp, 30, withExpiredRoundTrip)},
			outcome{reason: mesh.ReasonWithinSLA, target: lte, tests: []mesh.Path{isp}},
		},
		"low priority yields a congested path": {
			bulk, 0, paths{newPath(mpls, 30, withQueue(200)), newPath(isp, 200)}, outcome{reason: mesh.ReasonBestEffort, target: isp},
		},
		"it does not yield to cellular": {
			bulk, 0, paths{newPath(mpls, 30, withQueue(200)), newPath(lte, 200)}, outcome{reason: mesh.ReasonWithinSLA, target: mpls},
		},
		"critical flow does not yield": {
			voice, 0, paths{newPath(mpls, 30, withQueue(200)), newPath(isp, 200)}, outcome{reason: mesh.ReasonWithinSLA, target: mpls},
		},
		"shed at congestion": {sheddable, 0, paths{newPath(mpls, 30, withQueue(200))}, outcome{reason: mesh.ReasonShed}},
		"shed at certain loss": {
			sheddable, 0, paths{newPath(mpls, 30, withHeavyLoss)}, outcome{reason: mesh.ReasonShed, search: selector.SearchBetter},
		},
		"not shed at loss that may be chance": {
			sheddable, 0, paths{newPath(mpls, 30, withLoss(0, 2))}, outcome{
				reason: mesh.ReasonBestEffort, target: mpls, search: selector.SearchBetter,
			},
		},
		"not shed while another path has room": {
			sheddable, 0, paths{newPath(mpls, 30, withQueue(200)), newPath(isp, 90)}, outcome{reason: mesh.ReasonWithinSLA, target: isp},
		},
	} {
		plan := newPlanner().Place(now, selector.Request{Policy: testCase.policy, Paths: testCase.paths, WaitTime: testCase.waitTime})
		expectOutcome(t, name, plan, testCase.expected)
	}
}

func TestOnlyAPlacementWithoutADrawIsRepeatable(t *testing.T) {
	for queueDelayMs, expected := range map[float64]bool{0: true, 1: false} {
		states := paths{newPath(mpls, 30, withQueue(queueDelayMs)), newPath(isp, 40)}
		if plan := newPlanner().Place(now, selector.Request{Policy: bulk, Paths: states}); plan.IsRepeatable != expected {
			t.Errorf("IsRepeatable %t at a queue delay of %v ms, expected %t", plan.IsRepeatable, queueDelayMs, expected)
		}
	}
}

func TestUnmeasuredDestinationIsPlacedByDefaultOrder(t *testing.T) {
	withSilenceAge := func(age time.Duration) option {
		return func(s *selector.PathState) { s.IsUplinkSilent, s.UplinkSilenceTime = true, subtractAge(age) }
	}
	withMeasuredAge := func(age time.Duration) option {
		return func(s *selector.PathState) { s.MeasuredTime = subtractAge(age) }
	}
	withRecoveryAge := func(age time.Duration) option {
		return func(s *selector.PathState) { s.RecoveryTime = subtractAge(age) }
	}
	withRecovery := func(s *selector.PathState) { s.RecoveryTime = s.MeasuredTime }
	unknown, late := withLiveness(selector.LivenessUnknown), withLiveness(selector.LivenessSuspect)
	waits := outcome{tests: []mesh.Path{isp}}
	takes := func(path mesh.Path) outcome {
		return outcome{reason: mesh.ReasonDefaultPath, target: path, tests: []mesh.Path{isp}}
	}
	const justBeforeLimit = mesh.MaxRoundTripAge - time.Millisecond
	for name, testCase := range map[string]struct {
		firstAnswerAge time.Duration
		second         []option // of mpls, which has answered since the first answer
		first          selector.PathState
		expected       outcome
	}{
		"order before cost":             {0, nil, newPath(isp, 400), outcome{reason: mesh.ReasonDefaultPath, target: isp}},
		"first choice is drained":       {0, nil, newPath(isp, 10, withDrain), outcome{reason: mesh.ReasonDefaultPath, target: mpls}},
		"first choice has not answered": {0, nil, newPath(isp, 0, unknown), waits},
		"first choice may be slow":      {justBeforeLimit, nil, newPath(isp, 0, withDown), waits},
		"first choice never answers":    {mesh.MaxRoundTripAge, nil, newPath(isp, 0, unknown), takes(mpls)},
		"first choice answered, and is late since": {
			mesh.MaxRoundTripAge, nil, newPath(isp, 10, late, withRoundTripAge(time.Second)), takes(isp),
		},
		"first choice answered, and has failed since": {
			mesh.MaxRoundTripAge, nil, newPath(isp, 10, withLiveness(selector.LivenessFailed), withRoundTripAge(2*time.Second)), takes(mpls),
		},
		"first choice has just recovered": {3 * time.Second, nil, newPath(isp, 10, withExpiredRoundTrip, withRecoveryAge(59*time.Millisecond)), waits},
		"first choice does not confirm that": {
			3 * time.Second, nil, newPath(isp, 10, withExpiredRoundTrip, withRecoveryAge(60*time.Millisecond)), takes(mpls),
		},
		"only a forbidden path answered at first": {3 * time.Second, []option{withMeasuredAge(justBeforeLimit)}, newPath(isp, 0, withDown), waits},
		"second choice would expire during the wait": {
			2 * time.Second, []option{withRoundTripAge(2 * time.Second)}, newPath(isp, 0, withDown), outcome{tests: []mesh.Path{isp, mpls}},
		},
		"long silent uplink may have been repaired": {749 * time.Millisecond, nil, newPath(isp, 0, withDown, withSilenceAge(time.Minute)), waits},
		"long silent uplink stays silent":           {750 * time.Millisecond, nil, newPath(isp, 0, withDown, withSilenceAge(time.Minute)), takes(mpls)},
		"silent uplink may have become slow":        {time.Second, nil, newPath(isp, 0, withDown, withSilenceAge(justBeforeLimit)), waits},
		"uplink was silent with the whole site": {
			justBeforeLimit, []option{withRecovery}, newPath(isp, 0, withDown, withSilenceAge(time.Minute)), waits,
		},
	} {
		second := newPath(mpls, 10, append([]option{withMeasuredAge(testCase.firstAnswerAge)}, testCase.second...)...)
		request := selector.Request{
			Policy: broadbandFirst, Paths: paths{second, testCase.first}, FirstAnswerTime: subtractAge(testCase.firstAnswerAge), WaitTime: 4 * time.Second,
		}
		expectOutcome(t, name, newPlanner().Place(now, request), testCase.expected)
	}
}

func TestDefaultRankOrdersByRelayThenTransportThenUplink(t *testing.T) {
	previousRank := -1
	for _, path := range []mesh.Path{isp, {Site: 2, Local: 1, Remote: 2}, isp2, mpls, lte, {Site: 2, Relay: 3, Local: 1, Remote: 1}, relayed} {
		rank := selector.ComputeDefaultRank(broadbandFirst, new(newPath(path, 0)))
		if rank <= previousRank || rank >= selector.NoDefaultRank {
			t.Errorf("path %+v has rank %d, expected one above %d", path, rank, previousRank)
		}
		previousRank = rank
	}
	if rank := selector.ComputeDefaultRank(broadbandOnly, new(newPath(lte, 0))); rank != selector.NoDefaultRank {
		t.Errorf("a forbidden path has rank %d, expected NoDefaultRank", rank)
	}
}

func TestLateFlowDoesNotWaitUntilItsOnlyRoundTripHasExpired(t *testing.T) {
	for age, expected := range map[time.Duration]mesh.Reason{2 * time.Second: mesh.ReasonPending, 2490 * time.Millisecond: mesh.ReasonDefaultPath} {
		answered := newPath(mpls, 10, withRoundTripAge(age))
		answered.MeasuredTime = now
		request := selector.Request{
			Policy: broadbandFirst, Paths: paths{answered, newPath(isp, 0, withDown)},
			FirstAnswerTime: now, WaitTime: 5 * time.Second,
		}
		if plan := newPlanner().Place(now, request); plan.Reason != expected {
			t.Errorf("reason %v with a round trip of age %v, expected %v", plan.Reason, age, expected)
		}
	}
}
