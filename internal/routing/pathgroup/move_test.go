package pathgroup_test

import (
	"errors"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/pathgroup/pathgrouptest"
	"pathmesh.example/pathmesh/internal/wire"
)

func dropAll(mesh.SiteID, wire.GroupMessage, []wire.GroupRecord) bool { return true }

func TestDwellTimeCountsFromTheAcknowledgement(t *testing.T) {
	f := newFixture(t)
	group := f.openFlow()
	f.IsDropped = dropAll
	f.expectMove(group, mesh.ReasonLowerCost, paths[1], nil) // The first placement is no change.
	f.Run(20 * time.Second)
	f.IsDropped = nil
	f.Run(mesh.MinDwellTime - 100*time.Millisecond)
	f.expectPath(1, paths[1])
	f.expectMove(group, mesh.ReasonSLABreach, paths[2], pathgroup.ErrWithinDwell)
	f.Run(time.Second)
	f.expectMove(group, mesh.ReasonSLABreach, paths[2], nil)
}

func TestOnlyAVerdictOverridesTheDwellTime(t *testing.T) {
	f := newFixture(t)
	group := f.openFlow()
	f.expectMove(group, mesh.ReasonLowerCost, paths[1], nil)
	f.SetPathDown(f.owner.Site, paths[1], true)
	f.owner.RequestRoundTrip(f.Now, paths[1])
	f.Run(pathgrouptest.VerdictDelay / 2)
	f.expectMove(group, mesh.ReasonPathFailed, paths[2], pathgroup.ErrWithinDwell)
	f.failPath(paths[1])
	f.expectMove(group, mesh.ReasonLowerCost, paths[2], pathgroup.ErrWithinDwell)
	f.expectMove(group, mesh.ReasonPathFailed, paths[2], nil)
	f.Run(time.Second)
	f.expectPath(1, paths[2])
	f.expectMove(group, mesh.ReasonLowerCost, paths[0], pathgroup.ErrWithinDwell)
}

// This is seed 145 of journal/offers.md. The target has a round trip that P3 accepts, and has died since.
func TestFailoverAvoidsATargetThatHasJustDied(t *testing.T) {
	f := newFixture(t)
	group := f.openFlow()
	f.failPath(paths[0])
	f.Run(300 * time.Millisecond)
	f.SetPathDown(f.owner.Site, paths[1], true)
	if evidence := f.owner.GetEvidence(f.Now, paths[1]); evidence.IsMissing || f.Now.Sub(evidence.RoundTripTime) >= mesh.MaxRoundTripAge {
		t.Fatalf("the target has the evidence %+v at %d, expected one that P3 accepts", evidence, f.Now)
	}
	for range 10 {
		if err := f.owner.Table.MoveGroup(f.Now, group, f.NewDecision(mesh.ReasonPathFailed, paths[1])); !errors.Is(err, pathgroup.ErrTargetUnconfirmed) {
			t.Fatalf("the move to the dead target returned %v, expected %v", err, pathgroup.ErrTargetUnconfirmed)
		}
		f.Run(pathgrouptest.Tick)
	}
	// The refusal itself probes a target, so the next plan can use one that works.
	if err := f.owner.Table.MoveGroup(f.Now, group, f.NewDecision(mesh.ReasonPathFailed, paths[2])); err == nil {
		t.Fatal("the move preceded the target's answer")
	}
	f.Run(2 * f.Delay)
	if err := f.owner.Table.MoveGroup(f.Now, group, f.NewDecision(mesh.ReasonPathFailed, paths[2])); err != nil {
		t.Fatal(err)
	}
}

// These include seeds 361 and 204 of journal/offers.md, in which the owner was paused between a decision and its move.
func TestGuardJudgesAnOldDecisionByThePresentEvidence(t *testing.T) {
	for name, testCase := range map[string]struct {
		change   func(*fixture)
		isUrgent bool
		expected error
	}{
		"the target has died": {isUrgent: true, expected: pathgroup.ErrNoRoundTrip, change: func(f *fixture) {
			f.SetPathDown(f.owner.Site, paths[2], true)
			f.Run(mesh.MaxRoundTripAge)
		}},
		"the verdict has been reversed": {expected: pathgroup.ErrWithinDwell, change: func(f *fixture) {
			f.SetPathDown(f.owner.Site, paths[1], false)
			f.Run(200 * time.Millisecond)
		}},
		"the samples have expired": {expected: pathgroup.ErrStaleSample, change: func(f *fixture) { f.Run(9 * time.Second) }},
		"another version applies": {expected: pathgroup.ErrNotPermitted, change: func(f *fixture) {
			f.SetConfig(configtest.ApplyText(f.tb, f.Config, "create policy voice priority=1"))
		}},
		"nothing has changed": {change: func(*fixture) {}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			group := f.openFlow()
			f.expectMove(group, mesh.ReasonLowerCost, paths[1], nil)
			f.failPath(paths[1])
			decision := f.NewDecision(mesh.ReasonPathFailed, paths[2])
			decision.IsUrgent = testCase.isUrgent
			testCase.change(f)
			if err := f.proposeMove(group, decision); !errors.Is(err, testCase.expected) {
				t.Errorf("the move returned %v, expected %v", err, testCase.expected)
			}
		})
	}
}

func TestUncheckedDefaultPathNeedsTenSecondsOfUnansweredProbes(t *testing.T) {
	f := newFixture(t)
	group := f.openFlow()
	f.remote.Stop(false)
	f.Run(mesh.MaxMeasurementAge)
	f.expectMove(group, mesh.ReasonDefaultPath, paths[1], pathgroup.ErrNoRoundTrip)
	f.Run(time.Second)
	f.expectMove(group, mesh.ReasonDefaultPath, paths[1], nil)
}

func TestDroppingOrPausingAPathOfAPairIsNoChange(t *testing.T) {
	f := newFixture(t)
	group := f.openFlow()
	decision := f.NewDecision(mesh.ReasonWithinSLA, paths[0])
	for _, step := range []struct {
		primary  mesh.Path
		second   mesh.SecondPath
		expected error
	}{
		{primary: paths[0], second: mesh.SecondPath{Path: paths[1]}},
		{primary: paths[0], second: mesh.SecondPath{Path: paths[2]}, expected: pathgroup.ErrWithinDwell},
		{primary: paths[0], second: mesh.SecondPath{Path: paths[0]}, expected: pathgroup.ErrInvalidMove},
		{primary: paths[0], second: mesh.SecondPath{Path: paths[1], IsPaused: true}},
		{primary: paths[1]},
		{primary: paths[1], second: mesh.SecondPath{Path: paths[0]}, expected: pathgroup.ErrWithinDwell},
	} {
		decision.Path, decision.Second = step.primary, step.second
		if err := f.proposeMove(group, decision); !errors.Is(err, step.expected) {
			t.Fatalf("the move to %+v and %+v returned %v, expected %v", step.primary, step.second, err, step.expected)
		}
		f.Run(200 * time.Millisecond)
		if mirrored := listGroups(f.remote)[0].Paths.Reverse(f.remote.Site); mirrored != group.Paths {
			t.Fatalf("the mirror has %+v, expected %+v", mirrored, group.Paths)
		}
	}
}

func TestGroupOnAForbiddenPathIsSuspendedUntilItMoves(t *testing.T) {
	f := newFixture(t)
	group := f.openFlow()
	f.SetConfig(configtest.ApplyText(t, f.Config, "update policy default transports=[broadband]"))
	f.expectMove(group, mesh.ReasonPolicyChange, paths[2], pathgroup.ErrNotPermitted)
	expectSuspension := func(duration time.Duration, expected bool) {
		t.Helper()
		f.Run(duration)
		if mirror := listGroups(f.remote)[0]; group.IsSuspended != expected || mirror.IsSuspended != expected {
			t.Fatalf("suspended is %t at the owner and %t at the mirror, expected %t", group.IsSuspended, mirror.IsSuspended, expected)
		}
	}
	expectSuspension(mesh.MinDwellTime-time.Second, false)
	expectSuspension(3*time.Second, true)
	f.expectMove(group, mesh.ReasonPolicyChange, paths[1], nil)
	expectSuspension(time.Second, false)
}

func TestMoveToAnotherSiteTakesTheMembersAlong(t *testing.T) {
	f := newFixture(t)
	sites := [...]*pathgrouptest.Node{f.AddNode(1), f.AddNode(2)}
	sites[0].Start()
	sites[1].Start()
	f.Run(time.Second)
	class := remoteClass
	class.Destination = mesh.Destination{Service: 1}
	group := f.openGroup(class, pathgrouptest.NewPath(1, 0))
	f.addMember(group, 1)
	f.Run(time.Second)
	// The first site misses the move, and after the reboot it returns its mirror before the second does.
	isLate := map[mesh.SiteID]bool{1: true}
	f.IsDropped = func(sender mesh.SiteID, _ wire.GroupMessage, records []wire.GroupRecord) bool {
		return isLate[sender] || isLate[1] && len(records) > 0 && records[0].Kind == wire.RecordClose
	}
	f.expectMove(group, mesh.ReasonLowerCost, pathgrouptest.NewPath(2, 1), nil)
	f.Run(time.Second)
	if sites[1].Table.FindMemberByTuple(newKey(1).Reverse()) == nil {
		t.Fatal("the new site lacks the member")
	}
	isLate = map[mesh.SiteID]bool{2: true}
	f.restart(f.owner, true)
	isLate = nil
	f.Run(2 * time.Second)
	if groups := listGroups(f.owner); len(groups) != 1 || groups[0].Paths.Primary != pathgrouptest.NewPath(2, 1) || len(listGroups(sites[0])) != 0 {
		t.Errorf("the owner has %d groups and the first site %d mirrors, expected one group at the second site", len(groups), len(listGroups(sites[0])))
	}
}
