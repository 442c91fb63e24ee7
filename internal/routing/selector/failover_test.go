package selector_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/units"
)

// newFailingGroup returns a group on mpls, whose last round trip was just before its test began, age ago.
func newFailingGroup(
	flowPolicy *policy.Policy, liveness selector.Liveness, age time.Duration, alternatives ...selector.PathState,
) *selector.Group {
	current := newPath(mpls, 30, withLiveness(liveness), withRoundTripAge(age+tickInterval))
	current.LastTestTime = subtractAge(age)
	group := newGroup(flowPolicy, age, append(paths{current}, alternatives...))
	group.FirstAnswerTime = group.StartTime
	return group
}

func TestFailOver(t *testing.T) {
	const (
		suspect, down, failed = selector.LivenessSuspect, selector.LivenessDown, selector.LivenessFailed
		// The ages of a failure: when the first requests have timed out, and when only the move is left of the 3 s.
		earlyAge, lateAge = 200 * time.Millisecond, 2800 * time.Millisecond
	)
	good, stale := newPath(isp, 40), newPath(isp, 40, withRoundTripAge(time.Second))
	moved := outcome{reason: mesh.ReasonPathFailed, target: isp}
	markLightLocalFault := func(g *selector.Group) { g.IsLocalUplinkSilent, g.IsLocalLoadLight = true, true }
	for name, testCase := range map[string]struct {
		group    *selector.Group
		modify   func(g *selector.Group)
		expected outcome
	}{
		"suspect moves no flow": {group: newFailingGroup(voice, suspect, earlyAge, good)},
		"suspect prepares for a critical flow": {
			group: newFailingGroup(voice, suspect, earlyAge, stale), expected: outcome{tests: []mesh.Path{isp}},
		},
		"suspect costs nothing for another flow": {group: newFailingGroup(bulk, suspect, earlyAge, stale)},
		"down respects the dwell time":           {group: newFailingGroup(voice, down, earlyAge, good), expected: moved},
		"failed overrides the dwell time": {
			group:    newFailingGroup(voice, failed, earlyAge, good),
			expected: outcome{reason: mesh.ReasonPathFailed, target: isp, overridesDwell: true},
		},
		"alternative needs a round trip since the suspicion": {
			group: newFailingGroup(voice, down, earlyAge, stale), expected: outcome{tests: []mesh.Path{isp}},
		},
		"it needs none if the kernel reported the link down": {
			group: newFailingGroup(voice, failed, time.Millisecond, stale), modify: func(g *selector.Group) { g.IsLocalUplinkSilent = true },
			expected: outcome{reason: mesh.ReasonPathFailed, target: isp, overridesDwell: true},
		},
		"no alternative": {
			group: newFailingGroup(bulk, down, earlyAge, newPath(isp, 40, withDown)), expected: outcome{search: selector.SearchBlocked},
		},
		"bad alternative waits for a search": {
			group: newFailingGroup(voice, down, earlyAge, newPath(isp, 400)), expected: outcome{search: selector.SearchBlocked},
		},
		"bad alternative is taken within 3 s": {
			group:    newFailingGroup(voice, down, lateAge, newPath(isp, 400)),
			expected: outcome{reason: mesh.ReasonPathFailed, target: isp, search: selector.SearchBlocked},
		},
		"loss of a past outage needs no search": {
			group: newFailingGroup(voice, down, earlyAge, newPath(isp, 40, withHeavyLoss, withOutage)), expected: moved,
		},
		"peer has only just answered on another path": {
			group: newFailingGroup(voice, down, time.Second, good), modify: func(g *selector.Group) { g.FirstAnswerTime = now },
		},
		"path is down only by its risk group": {
			group: newFailingGroup(voice, down, earlyAge, good), modify: func(g *selector.Group) { g.Paths[0].IsOverdue = false },
		},
		"its test cannot start within 3 s": {
			group: newFailingGroup(voice, down, lateAge, good), modify: func(g *selector.Group) { g.Paths[0].IsOverdue = false }, expected: moved,
		},
		"flow that is not critical waits for a queue": {group: newFailingGroup(bulk, down, 500*time.Millisecond, good)},
		"that wait is short without a sign of one":    {group: newFailingGroup(bulk, down, time.Second, good), expected: moved},
		"a grant replaces that wait": {
			group: newFailingGroup(bulk, down, earlyAge, newPath(isp, 40, withGrant(newGrant(1, 8)))), expected: moved,
		},
		"a lightly loaded local uplink is left at once": {
			group: newFailingGroup(bulk, down, earlyAge, good), modify: markLightLocalFault, expected: moved,
		},
		"but not for a metered one":                    {group: newFailingGroup(bulk, down, earlyAge, newPath(lte, 40)), modify: markLightLocalFault},
		"it is long before a move to a metered uplink": {group: newFailingGroup(bulk, down, time.Second, newPath(lte, 40))},
		"unless the flows would cost little there": {
			group: newFailingGroup(bulk, down, time.Second, newPath(lte, 40)), modify: func(g *selector.Group) { g.PathRate = 20 * units.Kbit },
			expected: outcome{reason: mesh.ReasonPathFailed, target: lte},
		},
		"overflowing queue takes every round trip, but data crosses it": {
			group: newFailingGroup(bulk, down, lateAge, good), modify: func(g *selector.Group) {
				g.Paths[0].IsQueueing, g.Paths[0].FailureDeadline = true, subtractAge(time.Second).Add(mesh.FailureTimeout)
			},
		},
		"queue that delivers nothing is left within 3 s": {
			group: newFailingGroup(bulk, down, lateAge, good), modify: func(g *selector.Group) { g.Paths[0].IsQueueing = true }, expected: moved,
		},
		"greedy flow may have delayed its own path": {
			group: newFailingGroup(bulk, down, time.Second, good), modify: func(g *selector.Group) { g.IsGreedy = true },
		},
		"greedy flow leaves within 3 s": {
			group: newFailingGroup(bulk, down, lateAge, good), modify: func(g *selector.Group) { g.IsGreedy = true }, expected: moved,
		},
	} {
		if testCase.modify != nil {
			testCase.modify(testCase.group)
		}
		expectOutcome(t, name, newPlanner().FailOver(now, testCase.group), testCase.expected)
	}
}

func TestFlowWaitsForACongestedAlternativeOnlyWhileThreeSecondsAllow(t *testing.T) {
	for age, expected := range map[time.Duration]bool{500 * time.Millisecond: false, 2800 * time.Millisecond: true} {
		planner := newPlanner()
		plan := planner.FailOver(now, newFailingGroup(bulk, selector.LivenessDown, age, newPath(isp, 40, withQueue(100))))
		if _, ok := planner.ChooseTarget(plan, bulk); ok != expected || (plan.Share == 1) != expected {
			t.Errorf("after %v: target accepted %t with share %v, expected all flows to move: %t", age, ok, plan.Share, expected)
		}
	}
}

func TestFailureOfALightlyLoadedLocalUplinkIsNotPaced(t *testing.T) {
	for _, isLocal := range []bool{false, true} {
		for _, isLight := range []bool{false, true} {
			group := newFailingGroup(bulk, selector.LivenessFailed, 200*time.Millisecond, newPath(isp, 40))
			group.IsLocalUplinkSilent, group.IsLocalLoadLight = isLocal, isLight
			if share := newPlanner().FailOver(now, group).Share; share <= 0 || (share == 1) != (isLocal && isLight) {
				t.Errorf("IsLocalUplinkSilent %t, IsLocalLoadLight %t: share %v, expected 1 only for both", isLocal, isLight, share)
			}
		}
	}
}

func TestFlowLeavesInTimeWithoutAGrant(t *testing.T) {
	refused := newPath(isp, 40, withGrant(grant.Grant{State: grant.StateWaiting}))
	for age, expectedShare := range map[time.Duration]float64{200 * time.Millisecond: 0, 2 * time.Second: 0, 2100 * time.Millisecond: 1} {
		group := newFailingGroup(bulk, selector.LivenessDown, age, refused)
		if plan := newPlanner().FailOver(now, group); plan.Share != expectedShare || (plan.Demand.Uplinks == 0) != (expectedShare == 1) {
			t.Errorf("after %v: share %v and demand %+v, expected share %v and a demand for the rest", age, plan.Share, plan.Demand, expectedShare)
		}
	}
}
