package pathgroup_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/pathgroup/pathgrouptest"
	"pathmesh.example/pathmesh/internal/wire"
)

// Thousands of branches that repeat each update to a late hub keep it late.
func TestLateSiteGetsFewRepetitions(t *testing.T) {
	const changeCount = 100
	for _, backlog := range []time.Duration{60 * time.Millisecond, 150 * time.Millisecond, 400 * time.Millisecond} {
		f := newFixture(t)
		group := f.openFlow()
		f.Run(time.Second)
		f.remote.Backlog = backlog
		previousCount := f.owner.SentCount
		for index := range changeCount {
			description := pathgroup.Member{ID: f.owner.Table.AllocateMemberID(), Key: newKey(2 + index), Rate: 1000}
			if _, err := f.owner.Table.AddMember(f.Now, group, description, mesh.Urgent); err != nil {
				t.Fatal(err)
			}
			f.Run(500 * time.Millisecond)
		}
		if count := f.owner.SentCount - previousCount; count > changeCount*5/4 {
			t.Errorf("backlog %v: %d messages for %d changes, expected at most a quarter more", backlog, count, changeCount)
		}
		if _, inboundCount := f.remote.Table.CountMembers(); inboundCount != 1+changeCount {
			t.Errorf("backlog %v: %d inbound members, expected %d", backlog, inboundCount, 1+changeCount)
		}
	}
}

func TestLateSiteGetsRoutineChangesInFewerMessages(t *testing.T) {
	const changeCount, changeInterval = 500, 20 * time.Millisecond
	countMessages := func(backlog time.Duration) int {
		f := newFixture(t)
		group := f.openFlow()
		f.Run(time.Second)
		f.remote.Backlog = backlog
		previousCount := f.owner.SentCount
		for index := range changeCount {
			description := pathgroup.Member{ID: f.owner.Table.AllocateMemberID(), Key: newKey(2 + index), Rate: 1000}
			if _, err := f.owner.Table.AddMember(f.Now, group, description, mesh.Routine); err != nil {
				t.Fatal(err)
			}
			f.Run(changeInterval)
		}
		messageCount := f.owner.SentCount - previousCount
		f.Run(time.Second)
		if _, inboundCount := f.remote.Table.CountMembers(); inboundCount != 1+changeCount {
			t.Errorf("backlog %v: %d inbound members 1 s after the last change, expected %d", backlog, inboundCount, 1+changeCount)
		}
		return messageCount
	}
	if idleCount, lateCount := countMessages(0), countMessages(300*time.Millisecond); lateCount > idleCount*2/3 {
		t.Errorf("%d messages to a late site, expected at most two thirds of the %d to an idle one", lateCount, idleCount)
	}
}

func TestMoveReachesALateSiteInTimeDespiteThreeLosses(t *testing.T) {
	f := newFixture(t)
	f.remote.Backlog = 200 * time.Millisecond
	group := f.openFlow()
	f.Run(time.Second)
	f.addMember(group, 2)
	f.Run(time.Second)
	droppedCount := 0
	f.IsDropped = func(sender mesh.SiteID, _ wire.GroupMessage, _ []wire.GroupRecord) bool {
		if sender == f.owner.Site {
			droppedCount++
		}
		return sender == f.owner.Site && droppedCount <= 3
	}
	f.expectMove(group, mesh.ReasonLowerCost, paths[1], nil)
	f.Run(time.Second + 2*f.Delay)
	if path := f.remote.Table.FindMemberByTuple(newKey(1).Reverse()).Group().Paths.Primary.Reverse(f.remote.Site); path != paths[1] {
		t.Errorf("the remote site has the path %+v after 1 s and a round trip, expected %+v", path, paths[1])
	}
	f.Run(time.Second)
	f.expectPath(1, paths[1])
}

func TestVeryLateSiteGetsFewRepetitionsOfAMove(t *testing.T) {
	f := newFixture(t)
	f.remote.Backlog = time.Second
	group := f.openFlow()
	f.Run(2 * time.Second)
	previousCount := f.owner.SentCount
	f.expectMove(group, mesh.ReasonLowerCost, paths[1], nil)
	f.Run(2 * time.Second)
	if count := f.owner.SentCount - previousCount; count > 3 {
		t.Errorf("%d messages for one move, expected at most 3", count)
	}
}

// Both flows share one update, which prefers the path of the later one.
func TestBindingTakesItsOwnPathIfNoOtherDelivers(t *testing.T) {
	f, ownPath := newFixture(t), pathgrouptest.NewPath(4, 3)
	f.addMember(f.openGroup(remoteClass, ownPath), 1)
	f.addMember(f.openGroup(remoteClass, paths[0]), 2)
	for _, path := range paths {
		f.SetPathDown(f.owner.Site, path, true)
	}
	f.Run(time.Second)
	f.expectPath(1, ownPath)
}

// The update with the group's record is lost, so its first flow is lost too, and the site defers the second.
func TestLostUpdateWaitsOnlyOnceInTheBacklogOfASite(t *testing.T) {
	f := newFixture(t)
	f.remote.RoutineBacklog = 450 * time.Millisecond
	first := f.openFlow()
	f.Run(time.Second)
	addRoutineMember := func(group *pathgroup.Group, port int) {
		description := pathgroup.Member{ID: f.owner.Table.AllocateMemberID(), Key: newKey(port), Rate: 1000}
		if _, err := f.owner.Table.AddMember(f.Now, group, description, mesh.Routine); err != nil {
			t.Fatal(err)
		}
	}
	addRoutineMember(first, 2) // Its acknowledgement states the backlog.
	f.Run(time.Second)
	second, err := f.owner.Table.OpenGroup(f.Now, remoteClass, pathgroup.Placement{Decision: mesh.Decision{Path: paths[1]}})
	if err != nil {
		t.Fatal(err)
	}
	addRoutineMember(second, 3)
	f.IsDropped = func(mesh.SiteID, wire.GroupMessage, []wire.GroupRecord) bool { return true }
	f.Run(270 * time.Millisecond)
	f.IsDropped = nil
	addRoutineMember(second, 4)
	f.Run(730*time.Millisecond + 2*f.Delay)
	if _, inboundCount := f.remote.Table.CountMembers(); inboundCount < 3 {
		t.Errorf("%d inbound members a second after the third was added, expected at least 3", inboundCount)
	}
	f.Run(270 * time.Millisecond)
	if _, inboundCount := f.remote.Table.CountMembers(); inboundCount != 4 {
		t.Errorf("%d inbound members a second after the fourth was added, expected 4", inboundCount)
	}
}
