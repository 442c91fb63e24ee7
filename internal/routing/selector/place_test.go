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

func withSilentUplink(s *selector.PathState) { s.IsUplinkSilent = true }

func TestUnmeasuredDestinationIsPlacedByDefaultOrder(t *testing.T) {
	withTestAge := func(age time.Duration) option {
		return func(s *selector.PathState) { s.LastTestTime = subtractAge(age) }
	}
	unknown := withLiveness(selector.LivenessUnknown)
	for name, testCase := range map[string]struct {
		firstAnswerAge time.Duration
		paths          paths
		expected       outcome
	}{
		"order before cost":             {0, paths{newPath(mpls, 10), newPath(isp, 400)}, outcome{reason: mesh.ReasonDefaultPath, target: isp}},
		"first choice has not answered": {0, paths{newPath(mpls, 10), newPath(isp, 0, unknown)}, outcome{tests: []mesh.Path{isp}}},
		"first choice is drained": {
			0, paths{newPath(mpls, 10), newPath(isp, 10, withDrain)}, outcome{reason: mesh.ReasonDefaultPath, target: mpls},
		},
		"first choice may be slow": {
			2400 * time.Millisecond, paths{newPath(mpls, 10), newPath(isp, 0, withDown, withTestAge(time.Second/2))}, outcome{tests: []mesh.Path{isp}},
		},
		"first choice never answers": {
			mesh.MaxRoundTripAge, paths{newPath(mpls, 10), newPath(isp, 0, unknown)},
			outcome{reason: mesh.ReasonDefaultPath, target: mpls, tests: []mesh.Path{isp}},
		},
		"first choice answered, and is late since": {
			1500 * time.Millisecond, paths{newPath(mpls, 10), newPath(isp, 10, withLiveness(selector.LivenessSuspect), withRoundTripAge(time.Second))},
			outcome{reason: mesh.ReasonDefaultPath, target: isp, tests: []mesh.Path{isp}},
		},
		"first choice was down before the first answer": {
			time.Second, paths{newPath(mpls, 10), newPath(isp, 0, withDown, withTestAge(2*time.Second))}, outcome{tests: []mesh.Path{isp}},
		},
		"first choice is on a silent uplink, and timed out after a later request was answered": {
			time.Second, paths{
				newPath(mpls, 10, withRoundTripAge(400*time.Millisecond)),
				newPath(isp, 0, withDown, withTestAge(time.Second/2), withSilentUplink),
			},
			outcome{reason: mesh.ReasonDefaultPath, target: mpls},
		},
		"first choice was down, and may be twice as slow": {
			120 * time.Millisecond, paths{
				newPath(mpls, 10, withRoundTripAge(60*time.Millisecond), func(s *selector.PathState) { s.Timeout = 30 * time.Millisecond }),
				newPath(isp, 0, withDown, withTestAge(100*time.Millisecond), withSilentUplink),
			},
			outcome{},
		},
		"first choice is tested again while the site's tunnels reopen": {
			2 * time.Second, paths{
				newPath(mpls, 10, func(s *selector.PathState) { s.RecoveryTime = subtractAge(time.Second / 2) }),
				newPath(isp, 0, withDown, withTestAge(400*time.Millisecond)),
			},
			outcome{tests: []mesh.Path{isp}},
		},
		"peer may have stalled since its answer": {
			time.Second, paths{newPath(mpls, 10, withRoundTripAge(time.Second)), newPath(isp, 0, withDown, withTestAge(time.Second/2), withSilentUplink)},
			outcome{tests: []mesh.Path{mpls}},
		},
	} {
		request := selector.Request{Policy: broadbandFirst, Paths: testCase.paths, FirstAnswerTime: subtractAge(testCase.firstAnswerAge)}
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
		request := selector.Request{
			Policy: broadbandFirst, Paths: paths{newPath(mpls, 10, withRoundTripAge(age)), newPath(isp, 0, withDown)},
			FirstAnswerTime: now, WaitTime: 5 * time.Second, Age: 5 * time.Second,
		}
		if plan := newPlanner().Place(now, request); plan.Reason != expected {
			t.Errorf("reason %v with a round trip of age %v, expected %v", plan.Reason, age, expected)
		}
	}
}
