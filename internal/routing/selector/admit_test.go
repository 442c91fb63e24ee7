package selector_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/wire"
)

func withGrant(held grant.Grant) option {
	return func(s *selector.PathState) { s.Grant, s.Trunks[1].Region = held, 2 }
}

func newGrant(uplink mesh.UplinkIndex, level float64) grant.Grant {
	return grant.Grant{
		State: grant.StateGranted, Uplink: uplink, Level: wire.GrantLevel(level * wire.GrantLevelsPerPriority), OldestTime: subtractAge(7 * time.Second),
	}
}

func TestExitFollowsTheGrant(t *testing.T) {
	waiting := grant.Grant{State: grant.StateWaiting}
	for name, testCase := range map[string]struct {
		policy          *policy.Policy
		grant           grant.Grant
		expectedShare   float64
		expectedTarget  mesh.Path
		expectedUplinks mesh.UplinkSet // of the demand
	}{
		"granted in full":          {bulk, newGrant(2, 8), 1, isp2, 0},
		"granted in part":          {bulk, newGrant(2, 7.25), 0.25, isp2, 0b110},
		"higher priority only":     {bulk, newGrant(2, 7), 0, isp, 0b110},
		"uplink without a path":    {bulk, newGrant(3, 8), 0, isp, 0b110},
		"refused":                  {bulk, waiting, 0, isp, 0b110},
		"critical flows need none": {voice, waiting, 1, isp, 0},
	} {
		held := withGrant(testCase.grant)
		group := newGroup(testCase.policy, time.Second, paths{newPath(mpls, 400), newPath(isp, 40, held), newPath(isp2, 60, held)})
		group.ExitTime = group.BreachTime
		plan := newPlanner().Review(now, group)
		if plan.Share != testCase.expectedShare || plan.Targets[0].Path != testCase.expectedTarget || plan.Demand.Uplinks != testCase.expectedUplinks {
			t.Errorf("%s: share %v to %v with demand %+v, expected %+v", name, plan.Share, plan.Targets[0].Path, plan.Demand, testCase)
		}
		if plan.IsShareGranted && plan.Share > 0 && plan.OldestTime != testCase.grant.OldestTime {
			t.Errorf("%s: the decision's age is %v, expected that of the grant", name, now.Sub(plan.OldestTime))
		}
	}
}

func TestFirstDemandInABrownoutLeavesTheLowestCostToCriticalFlows(t *testing.T) {
	held := withGrant(grant.Grant{State: grant.StateWaiting})
	plan := newPlanner().Review(now, newGroup(bulk, time.Second, paths{newPath(mpls, 400), newPath(isp, 40, held), newPath(isp2, 60, held)}))
	if expected := (selector.Demand{Path: isp, Uplinks: 0b100, Alternatives: 0b110}); plan.Demand != expected {
		t.Errorf("demand %+v, expected %+v", plan.Demand, expected)
	}
}

func TestFlowsThatNeedNoTrunkNeedNoGrant(t *testing.T) {
	held := withGrant(grant.Grant{State: grant.StateWaiting})
	group := newGroup(bulk, time.Second, paths{newPath(mpls, 400), newPath(isp, 40, held), newPath(isp2, 60, held)})
	group.Paths[1].Trunks[1] = group.Paths[1].Trunks[0]
	if plan := newPlanner().Review(now, group); plan.Share == 0 || plan.Demand != (selector.Demand{}) {
		t.Errorf("share %v with demand %+v, expected a paced move and no demand", plan.Share, plan.Demand)
	}
}

func TestRefusedGrantDoesNotDelayAFailoverPastItsDeadline(t *testing.T) {
	held := withGrant(grant.Grant{State: grant.StateWaiting})
	for age, expectedShare := range map[time.Duration]float64{1800 * time.Millisecond: 0, 2300 * time.Millisecond: 1} {
		group := newGroup(bulk, age, paths{newPath(mpls, 30, withDown), newPath(isp, 40, held, withRoundTripAge(time.Second))})
		group.Paths[0].FailureDeadline = subtractAge(age).Add(mesh.FailureTimeout)
		if plan := newPlanner().FailOver(now, group); plan.Reason != mesh.ReasonPathFailed || plan.Share != expectedShare {
			t.Errorf("after %v: share %v for reason %v, expected a failover with share %v", age, plan.Share, plan.Reason, expectedShare)
		}
	}
}

func TestOnlyCriticalFlowsStartCopiesIntoAQueue(t *testing.T) {
	redundantBulk := newPolicy(policy.Spec{Priority: new(policy.LowestPriority), Redundancy: new(policy.RedundancyAlways)})
	for name, testCase := range map[string]struct {
		policy         *policy.Policy
		queueMs        float64
		expectedSecond mesh.Path
	}{"no queue": {redundantBulk, 0, isp}, "queue": {redundantBulk, 30, mesh.Path{}}, "critical": {voice, 30, isp}} {
		states := paths{newPath(mpls, 10), newPath(isp, 40, withQueue(testCase.queueMs))}
		decision, _ := newPlanner().AddSecondPath(now, &selector.Pair{Policy: testCase.policy, First: &states[0], Paths: states}, mesh.Decision{Path: mpls})
		if decision.Second.Path != testCase.expectedSecond {
			t.Errorf("%s: second path %v, expected %v", name, decision.Second.Path, testCase.expectedSecond)
		}
	}
}

func TestRefusedGrantHoldsNoFlowOnAForbiddenOrDrainedPath(t *testing.T) {
	refused := newPath(isp, 40, withGrant(grant.Grant{State: grant.StateWaiting}))
	broadbandBulk := newPolicy(policy.Spec{Priority: new(policy.LowestPriority), Transports: []policy.Transport{policy.TransportBroadband}})
	for reason, current := range map[mesh.Reason]selector.PathState{
		mesh.ReasonPolicyChange: newPath(mpls, 30), mesh.ReasonDrain: newPath(isp2, 30, withDrain),
	} {
		for age, expectsMove := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true, time.Minute: true} {
			group := newGroup(broadbandBulk, age, paths{current, refused})
			group.ExitTime = group.BreachTime
			if plan := newPlanner().Review(now, group); plan.Reason != reason || (plan.Share > 0) != expectsMove {
				t.Errorf("after %v: share %v for reason %v, expected reason %v and a move: %t", age, plan.Share, plan.Reason, reason, expectsMove)
			}
		}
	}
}

func TestPathThatCriticalFlowsHaveBegunToFillIsStillLeftToThem(t *testing.T) {
	held := withGrant(grant.Grant{State: grant.StateWaiting})
	states := paths{newPath(mpls, 400), newPath(isp, 46, held, withQueue(8)), newPath(isp2, 44, held)}
	if plan := newPlanner().Review(now, newGroup(bulk, time.Second, states)); plan.Demand.Uplinks != 0b100 {
		t.Errorf("demand %+v, expected only the uplink of %v", plan.Demand, isp2)
	}
}
