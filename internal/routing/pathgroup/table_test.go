package pathgroup_test

import (
	"errors"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

func (f *fixture) canJoin() bool {
	return f.owner.Table.Directory().JoinGroup(f.Now, remoteClass, f.Config.Version) != nil
}

func TestJoiningEndsWithTheEvidence(t *testing.T) {
	for name, measurementAge := range map[string]time.Duration{"the round trip (P3)": time.Second, "the oldest sample (P4)": 9 * time.Second} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			expiryTime := min(f.owner.GetEvidence(f.Now, paths[0]).RoundTripTime.Add(mesh.MaxRoundTripAge), f.Now.Add(mesh.MaxMeasurementAge-measurementAge))
			placement := pathgroup.Placement{Decision: mesh.Decision{Path: paths[0], Reason: mesh.ReasonWithinSLA, MeasurementAge: measurementAge}}
			group, _ := f.owner.Table.OpenGroup(f.Now, remoteClass, placement)
			if f.Run(expiryTime.Sub(f.Now) - 100*time.Millisecond); !f.canJoin() {
				t.Error("no flow can join before the evidence expires")
			}
			if f.Run(100 * time.Millisecond); f.canJoin() {
				t.Error("a flow can join after the evidence has expired")
			}
			if f.openGroup(remoteClass, paths[0]) != group || !f.canJoin() {
				t.Error("the next placement on that path did not open the group again")
			}
		})
	}
}

func TestJoiningEndsWithAChange(t *testing.T) {
	for name, testCase := range map[string]struct {
		change   func(*fixture, *pathgroup.Group)
		isReused bool
	}{
		"a suspicion": {isReused: true, change: func(f *fixture, group *pathgroup.Group) { f.owner.Table.SuspendJoins(group) }},
		"a drain":     {isReused: true, change: func(f *fixture, _ *pathgroup.Group) { f.owner.Table.SuspendAllJoins() }},
		"a version": {isReused: true, change: func(f *fixture, _ *pathgroup.Group) {
			f.SetConfig(configtest.ApplyText(f.tb, f.Config, "create policy voice priority=1"))
		}},
		"a move": {change: func(f *fixture, group *pathgroup.Group) { f.expectMove(group, mesh.ReasonLowerCost, paths[1], nil) }},
		"the declared rate": {change: func(f *fixture, group *pathgroup.Group) {
			f.owner.Table.SetMemberRate(f.Now, f.addMember(group, 1), units.Mbit)
		}},
		"the measured rate": {change: func(f *fixture, group *pathgroup.Group) {
			group.CountReceived(int(units.Mbit / 4))
			f.Run(1100 * time.Millisecond)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			placement := pathgroup.Placement{Decision: f.NewDecision(mesh.ReasonWithinSLA, paths[0]).Decision, RateCap: units.Mbit}
			group, _ := f.owner.Table.OpenGroup(f.Now, remoteClass, placement)
			if testCase.change(f, group); f.canJoin() {
				t.Error("a flow can still join")
			}
			if isReused := f.openGroup(remoteClass, group.Paths.Primary) == group; isReused != testCase.isReused {
				t.Errorf("reused is %t, expected %t", isReused, testCase.isReused)
			}
		})
	}
}

func TestMembersOfOneGroupKeepTheVersionsThatPlacedThem(t *testing.T) {
	f := newFixture(t)
	group := f.openFlow()
	f.SetConfig(configtest.ApplyText(t, f.Config, "create policy voice priority=1"))
	f.addMember(f.openGroup(remoteClass, paths[0]), 2)
	expectVersions := func(expected ...uint64) {
		t.Helper()
		f.Run(time.Second)
		for index, version := range expected {
			owned, inbound := f.owner.Table.FindMemberByTuple(newKey(1+index)), f.remote.Table.FindMemberByTuple(newKey(1+index).Reverse())
			if owned.Group() != group || owned.Version() != version || inbound.Version() != version {
				t.Errorf("member %d has the versions %d and %d, expected %d in the first group", index, owned.Version(), inbound.Version(), version)
			}
		}
	}
	expectVersions(1, 2)
	f.expectMove(group, mesh.ReasonLowerCost, paths[1], nil)
	expectVersions(2, 2)
}

func TestPacketsRebuildTheMirrorAndNeverTakeItBack(t *testing.T) {
	f := newFixture(t)
	f.IsDropped = dropAll
	group := f.openFlow()
	sendPacket := func(route *pathgroup.Route, role wire.PacketRole, path mesh.Path) mesh.PathSet {
		header, received := wire.FlowHeader{HasSequence: true, Role: role}, wire.FlowHeader{}
		route.FillHeader(&header)
		wire.ParseFlowHeader(wire.AppendFlowHeader(nil, &header), f.owner.Site, &received)
		return f.remote.Table.Directory().ObservePacket(path.Reverse(f.owner.Site), &received, nil).Paths.Reverse(f.remote.Site)
	}
	first := group.Route
	if mirrored := sendPacket(first, wire.RoleOriginal, paths[0]); mirrored != group.Paths {
		t.Errorf("the first packet gave %+v, expected %+v", mirrored, group.Paths)
	}
	decision := f.NewDecision(mesh.ReasonLowerCost, paths[1])
	decision.Second.Path = paths[2]
	if err := f.proposeMove(group, decision); err != nil {
		t.Fatal(err)
	}
	if mirrored := sendPacket(group.Route, wire.RoleSecondCopy, paths[2]); mirrored != group.Paths {
		t.Errorf("a copy of the next epoch gave %+v, expected %+v", mirrored, group.Paths)
	}
	f.restart(f.remote, false)
	if mirrored := sendPacket(first, wire.RoleOriginal, paths[0]); mirrored != group.Paths {
		t.Errorf("a late packet after a restart gave %+v, expected %+v", mirrored, group.Paths)
	}
}

func TestRestartKeepsGroupsDwellTimesAndIDs(t *testing.T) {
	f := newFixture(t)
	group := f.openFlow()
	id := f.owner.Table.FindMemberByTuple(newKey(1)).ID
	f.Run(time.Second)
	f.IsDropped = dropAll
	f.expectMove(group, mesh.ReasonLowerCost, paths[1], nil)
	f.owner.Stop(false)
	f.IsDropped = nil
	f.restart(f.remote, false)
	f.restart(f.owner, false)
	f.expectPath(1, paths[1])
	restored := findLastEvent(f.owner, pathgroup.EventJoined)
	if restored.Member.ID != id || restored.Group.Handle != group.Handle || f.canJoin() {
		t.Errorf("the restored member is %+v, expected the ID %d in a closed group with the same handle", restored.Member, id)
	}
	f.expectMove(restored.Group, mesh.ReasonLowerCost, paths[0], pathgroup.ErrWithinDwell)
	if load := f.owner.Table.GetUplinkLoad(1); load.Rate != 1000 || f.remote.Table.GetUplinkLoad(1) != load {
		t.Errorf("the two ends have the loads %+v and %+v, expected 1000 bit/s", load, f.remote.Table.GetUplinkLoad(1))
	}
}

func TestClientGetsThePeersPathAfterAReboot(t *testing.T) {
	f := newFixture(t)
	f.expectMove(f.openFlow(), mesh.ReasonLowerCost, paths[1], nil)
	f.addMember(f.openGroup(remoteClass, paths[0]), 2)
	f.Run(2 * mesh.MinDwellTime)
	f.restart(f.owner, true)
	f.owner.Table.QueryTuple(f.Now, newKey(1), []mesh.SiteID{4}, time.Second)
	f.Run(100 * time.Millisecond)
	group := findLastEvent(f.owner, pathgroup.EventAnswered).Group
	f.addMember(group, 1)
	f.Run(mesh.MinDwellTime - time.Second)
	f.expectPath(1, paths[1])
	f.expectMove(group, mesh.ReasonLowerCost, paths[0], pathgroup.ErrWithinDwell)
	f.Run(pathgroup.OrphanTimeout)
	if _, inboundCount := f.remote.Table.CountMembers(); inboundCount != 1 || len(listGroups(f.remote)) != 1 {
		t.Errorf("the remote site has %d members in %d mirrors, expected only the flow that was opened again", inboundCount, len(listGroups(f.remote)))
	}
}

func TestQueryEndsAtItsTimeoutIfASiteIsSilent(t *testing.T) {
	f := newFixture(t)
	f.owner.Table.QueryTuple(f.Now, newKey(1), []mesh.SiteID{4, 5}, time.Second)
	if f.Run(900 * time.Millisecond); findLastEvent(f.owner, pathgroup.EventAnswered).Answer != nil {
		t.Error("the query ended before its timeout")
	}
	f.Run(200 * time.Millisecond)
	if answer := findLastEvent(f.owner, pathgroup.EventAnswered).Answer; answer == nil || !answer.IsIncomplete || answer.Site != 0 {
		t.Errorf("the answer is %+v, expected an incomplete one without a site", answer)
	}
}

func TestMemberSplitsOffWithItsPathAndDwellTime(t *testing.T) {
	f := newFixture(t)
	parent := f.openFlow()
	member := f.addMember(parent, 2)
	f.Run(time.Second)
	f.IsDropped = dropAll
	if !f.owner.Table.SplitMember(f.Now, member) {
		t.Fatal("the split was refused")
	}
	f.expectMove(parent, mesh.ReasonLowerCost, paths[1], nil) // The pending child follows, also through a restart.
	f.IsDropped = nil
	f.restart(f.owner, false)
	f.expectPath(2, paths[1])
	child := findLastEvent(f.owner, pathgroup.EventSplit).Group
	f.expectMove(child, mesh.ReasonLowerCost, paths[2], pathgroup.ErrWithinDwell)
	f.Run(mesh.MinDwellTime + time.Second)
	f.expectMove(child, mesh.ReasonLowerCost, paths[2], nil)
	f.Run(time.Second)
	f.expectPath(1, paths[1])
	f.expectPath(2, paths[2])
}

func TestSplitFlowKeepsTheHoldOfItsGroup(t *testing.T) {
	f := newFixture(t)
	parent := f.openFlow()
	member := f.addMember(parent, 2)
	optional := pathgroup.Decision{Version: parent.Version, Time: f.Now, IsOptional: true}
	optional.Path, optional.Reason = paths[1], mesh.ReasonLowerCost
	if err := f.proposeMove(parent, optional); err != nil {
		t.Fatal(err)
	}
	f.Run(mesh.MinDwellTime + time.Second)
	f.expectMove(parent, mesh.ReasonSLABreach, paths[0], nil)
	f.owner.Table.SplitMember(f.Now, member)
	f.Run(time.Minute)
	if child := findLastEvent(f.owner, pathgroup.EventSplit).Group; !child.IsHeld(f.Now) || !parent.IsHeld(f.Now) {
		t.Errorf("held: child %t, parent %t, expected both after an undone move", child.IsHeld(f.Now), parent.IsHeld(f.Now))
	}
}

func TestLateSplitDoesNotTakeAFlowBackToItsOldPath(t *testing.T) {
	f := newFixture(t)
	parent, delay := f.openFlow(), f.Delay
	member := f.addMember(parent, 2)
	f.Run(time.Second)
	f.owner.Table.SplitMember(f.Now, member)
	f.Delay = time.Second
	f.owner.Table.Advance(f.Now)
	f.Delay, f.IsDropped = delay, dropAll
	f.expectMove(parent, mesh.ReasonLowerCost, paths[1], nil)
	f.remote.Table.Directory().ObservePacket(paths[1].Reverse(f.owner.Site), &wire.FlowHeader{Label: parent.Label, Epoch: parent.Epoch}, nil)
	if f.Run(2 * time.Second); len(listGroups(f.remote)) != 2 {
		t.Fatal("the split has not arrived")
	}
	f.expectPath(2, paths[1])
}

func TestBothEndsAgreeAfterLossReorderingAndALongPartition(t *testing.T) {
	f := newFixture(t)
	f.LossRate, f.Jitter = 0.3, 300*time.Millisecond
	var members []*pathgroup.Member
	changeMembers := func(firstPort int) {
		for port := range 3000 {
			members = append(members, f.addMember(f.openGroup(remoteClass, paths[port%len(paths)]), firstPort+port))
			if port%3 > 0 {
				f.owner.Table.RemoveMember(f.Now, members[f.Random.IntN(len(members))], pathgroup.CauseClosed)
				f.Run(time.Millisecond)
			}
		}
	}
	expectAgreement := func() {
		t.Helper()
		f.Run(20 * time.Second)
		ownedCount, _ := f.owner.Table.CountMembers()
		if _, inboundCount := f.remote.Table.CountMembers(); inboundCount != ownedCount {
			t.Fatalf("%d inbound members, expected %d", inboundCount, ownedCount)
		}
		for _, member := range members {
			if member.Group() != nil {
				f.expectPath(int(member.Key.LocalPort), member.Group().Paths.Primary)
			}
		}
	}
	changeMembers(1)
	expectAgreement()
	f.IsDropped = dropAll
	changeMembers(10000)
	if f.Run(6 * time.Minute); len(listGroups(f.remote)) != 0 {
		t.Error("the mirrors of a silent owner have not expired")
	}
	f.IsDropped = nil
	expectAgreement()
}

func TestSilentSiteGetsFewMessagesForRoutineChanges(t *testing.T) {
	f := newFixture(t)
	group := f.openFlow()
	f.Run(time.Second)
	f.remote.Stop(false)
	f.Run(5 * time.Second)
	previousCount := f.owner.SentCount
	for port := range 600 {
		f.addMember(group, 2+port)
		f.Run(100 * time.Millisecond)
	}
	if count := f.owner.SentCount - previousCount; count > 30 {
		t.Errorf("%d messages in a minute, expected at most 30", count)
	}
}

func TestIdleGroupEndsAtBothEnds(t *testing.T) {
	f := newFixture(t)
	group := f.openGroup(remoteClass, paths[0])
	for range 10 {
		f.Run(pathgroup.IdleTimeout - 5*time.Second)
		f.owner.Table.Directory().FindRoute(group.Handle).CountSent(1)
	}
	if len(listGroups(f.remote)) != 1 {
		t.Error("the mirror of a group with traffic has expired")
	}
	f.Run(pathgroup.IdleTimeout + 3*time.Second)
	if f.owner.Table.Directory().FindRoute(group.Handle) != nil || len(listGroups(f.remote)) != 0 {
		t.Error("the idle group or its mirror still exists")
	}
	if f.restart(f.owner, false); len(listGroups(f.owner)) != 0 {
		t.Error("a restart brought the group back")
	}
}

func TestRemoteDenialAndRevocationEndMembers(t *testing.T) {
	f := newFixture(t)
	f.addMember(f.openFlow(), 2)
	f.Run(time.Second)
	f.remote.Table.RemoveMember(f.Now, f.remote.Table.FindMemberByTuple(newKey(2).Reverse()), pathgroup.CauseDenied)
	f.Run(time.Second)
	if left := findLastEvent(f.owner, pathgroup.EventLeft); left.Cause != pathgroup.CauseDenied || left.Member.Key != newKey(2) {
		t.Errorf("the owner's last event is %+v, expected the denial of port 2", left)
	}

	f = newFixture(t)
	f.SetConfig(configtest.New(t, 6))
	f.addMember(f.openGroup(pathgroup.Class{Destination: mesh.Destination{Site: 6}}, mesh.Path{Site: 6}), 1)
	f.SetConfig(configtest.ApplyText(t, f.Config, "delete site site-6"))
	if left := findLastEvent(f.owner, pathgroup.EventLeft); left.Cause != pathgroup.CauseSiteRevoked || len(listGroups(f.owner)) != 0 {
		t.Errorf("the owner's last event is %+v, expected a revocation that leaves no group", left)
	}
}

func TestOneSiteCannotFillTheTable(t *testing.T) {
	const maxGroups = 90
	f := newFixture(t)
	f.remote.Configure = func(options *pathgroup.Options) { options.MaxGroups = maxGroups }
	f.restart(f.remote, true)
	observePacket := func(site mesh.SiteID, label mesh.GroupLabel) *pathgroup.Route {
		return f.remote.Table.Directory().ObservePacket(mesh.Path{Site: site}, &wire.FlowHeader{Label: label}, nil)
	}
	for label := range mesh.GroupLabel(2 * maxGroups) {
		observePacket(5, label)
	}
	if observePacket(5, 1000) != nil || observePacket(3, 1000) == nil {
		t.Error("expected no room for the site that has flooded, and room for another")
	}
	var err error
	for class := remoteClass; err == nil && class.Segment <= maxGroups; class.Segment++ {
		_, err = f.remote.Table.OpenGroup(f.Now, class, pathgroup.Placement{Decision: mesh.Decision{Path: mesh.Path{Site: 3}}})
	}
	if !errors.Is(err, pathgroup.ErrTableFull) {
		t.Errorf("the group beyond the limit returned %v, expected %v", err, pathgroup.ErrTableFull)
	}
}

func FuzzHandleMessage(f *testing.F) {
	var writer wire.GroupWriter
	writer.Reset(wire.GroupMessage{Type: wire.MessageGroupUpdate, Sequence: 1})
	for kind := range wire.RecordAnswer + 1 {
		record := wire.GroupRecord{Kind: kind, Label: 1 + mesh.GroupLabel(kind)%2, MemberID: 1, Key: newKey(1), Member: wire.GroupMember{Parent: 1}}
		record.State.Paths.Primary = paths[0]
		writer.AppendRecord(&record)
	}
	f.Add(writer.Bytes(), writer.Bytes())
	f.Fuzz(func(t *testing.T, first, second []byte) {
		peers := newFixture(t)
		peers.openFlow()
		for _, message := range [][]byte{first, second} {
			peers.owner.Table.HandleMessage(peers.Now, paths[0], message)
			peers.Run(200 * time.Millisecond)
		}
		peers.restart(peers.owner, false)
		if peers.owner.Table.FindMemberByTuple(newKey(1)) == nil {
			t.Error("the messages have ended a member whose ID their sender cannot know")
		}
	})
}

// A branch of main-job opens 1.2 flows a second, and receives 0.53.
func TestBranchMemberTrafficIsUnder5Kbit(t *testing.T) {
	const (
		flowsPerSecond, flowCount = 1.2 + 0.53, 200
		packetOverhead            = 20 + 8 + 32 // IPv4, UDP and the transport's header and authentication tag
	)
	f := newFixture(t)
	for port := range flowCount {
		f.owner.RequestRoundTrip(f.Now, paths[0])
		f.Run(2 * f.Delay)
		member := f.addMember(f.openGroup(remoteClass, paths[0]), port)
		f.Run(time.Second)
		f.owner.Table.RemoveMember(f.Now, member, pathgroup.CauseClosed)
		f.Run(time.Second)
	}
	byteCount := f.owner.SentBytes + f.remote.SentBytes + (f.owner.SentCount+f.remote.SentCount)*packetOverhead
	if rate := 8 * float64(byteCount) / flowCount * flowsPerSecond; rate > 5000 {
		t.Errorf("the records take %.0f bit/s, expected at most 5000", rate)
	}
}

func TestOneSiteReturnsABoundedNumberOfGroups(t *testing.T) {
	const maxGroups = 90
	f := newFixture(t)
	for segment := range mesh.SegmentID(2 * maxGroups) {
		class := remoteClass
		class.Segment = segment
		f.addMember(f.openGroup(class, paths[0]), int(segment))
	}
	f.Run(time.Second)
	f.owner.Configure = func(options *pathgroup.Options) { options.MaxGroups = maxGroups }
	f.restart(f.owner, true)
	if count := len(listGroups(f.owner)); count == 0 || count >= maxGroups {
		t.Errorf("the owner has adopted %d groups, expected some, and room below %d for other sites", count, maxGroups)
	}
}

func TestReorderedLeavesDoNotDelayTheJoinsOfOtherMembers(t *testing.T) {
	const burstSize = 500
	f := newFixture(t)
	group := f.openFlow()
	f.Jitter = 5 * time.Millisecond
	var previous []*pathgroup.Member
	for round := range 10 {
		f.Run(100 * time.Millisecond)
		var members []*pathgroup.Member
		for index := range burstSize {
			if members = append(members, f.addMember(group, 2+round*burstSize+index)); round > 0 {
				f.owner.Table.RemoveMember(f.Now, previous[index], pathgroup.CauseClosed)
			}
		}
		f.Run(200 * time.Millisecond)
		if _, count := f.remote.Table.CountMembers(); count != 1+burstSize {
			t.Fatalf("the remote site has %d members in round %d, expected %d", count, round, 1+burstSize)
		}
		previous = members
	}
}
