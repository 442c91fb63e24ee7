package legacy_test

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestDwellTimeStartsOnlyWhenEveryBindingHasMoved(t *testing.T) {
	const memberCount = 5000
	p := newPair(t, 1)
	group := p.openGroup(memberCount)
	p.LossRate, p.Jitter = 0.1, 20*time.Millisecond
	p.moveGroup(group, paths[1])
	for deadline := p.Now.Add(time.Second); group.IsDwelling(p.Now.Add(time.Hour)); p.Run(time.Millisecond) {
		if p.Now >= deadline {
			t.Fatal("the move is unconfirmed after 1 s")
		}
	}
	p.expectMirrored(memberCount, paths[1])
}

func TestEndsAgreeAfterLossReorderingAndCrashes(t *testing.T) {
	for seed := range uint64(20) {
		p := newPair(t, seed)
		label := p.openGroup(0).Label
		p.LossRate, p.Jitter = 0.2, 200*time.Millisecond
		for port := 1; port <= 300; port++ {
			group := p.owner.Table.FindOwnedGroup(label)
			p.addMember(group, port)
			if members := slices.Collect(group.Members()); p.Random.IntN(3) > 0 {
				p.owner.Table.RemoveMember(p.Now, members[len(members)-1-p.Random.IntN(min(3, len(members)))], pathgroup.CauseClosed)
			}
			if p.Run(time.Duration(p.Random.IntN(150)) * time.Millisecond); p.Random.IntN(100) == 0 {
				p.restart([]*gateway{p.owner, p.remote}[p.Random.IntN(2)], false)
			}
		}
		p.LossRate = 0
		p.Run(pathgroup.OrphanTimeout + 10*time.Second) // A flow whose close a crash has lost looks like a connection until then.
		ownedCount, _ := p.owner.Table.CountMembers()
		p.expectMirrored(ownedCount, paths[0])
		if mirrorCount := len(p.remote.Table.ListMirrorLabels(3)); mirrorCount != ownedCount {
			t.Fatalf("seed %d: %d mirrors, expected one for each of %d flows", seed, mirrorCount, ownedCount)
		}
	}
}

func TestRebootedOwnerFindsItsTuplesOnThePathsOfItsPeer(t *testing.T) {
	for _, laterVersion := range []uint8{3, wire.GroupVersion} {
		p := newPair(t, 1)
		p.moveGroup(p.openGroup(3), paths[1])
		p.Run(time.Second)
		p.wireVersion = laterVersion
		p.restart(p.owner, true)
		group := p.queryTuple(2)
		if group == nil || group.Paths.Primary != paths[1] || !group.IsOwned || !group.IsDwelling(p.Now.Add(25*time.Second)) {
			t.Fatalf("wire version %d: the answer has the group %+v, expected an owned one on %+v with a dwell time", laterVersion, group, paths[1])
		}
		if unknown := p.queryTuple(4); unknown != nil {
			t.Errorf("wire version %d: a new tuple has the group %+v, expected none", laterVersion, unknown)
		}
		p.addMember(group, 2)
		p.Run(pathgroup.OrphanTimeout + 10*time.Second)
		p.expectMirrored(1, paths[1])
	}
}

func TestPeerGetsAllFlowsAfterAnUpgradeAndADowngrade(t *testing.T) {
	p := newPair(t, 1)
	p.openGroup(300)
	for _, p.wireVersion = range []uint8{wire.GroupVersion, 3, wire.GroupVersion} {
		p.restart(p.remote, true)
		p.expectMirrored(300, paths[0])
	}
}

func TestDenialAtThePeerEndsTheFlow(t *testing.T) {
	p := newPair(t, 1)
	p.openGroup(2)
	p.remote.Table.RemoveMember(p.Now, p.remote.Table.FindMemberByTuple(newKey(1).Reverse()), pathgroup.CauseDenied)
	p.Run(time.Second)
	p.expectMirrored(1, paths[0])
}

func TestFullTableAtThePeerEndsTheFlow(t *testing.T) {
	p := newPair(t, 1)
	configure := p.remote.Configure
	p.remote.Configure = func(options *pathgroup.Options) {
		configure(options)
		options.MaxMembers = 2
	}
	p.restart(p.remote, true)
	p.openGroup(3)
	p.expectMirrored(2, paths[0])
	if !slices.ContainsFunc(p.owner.Events, func(event pathgroup.Event) bool { return event.Cause == pathgroup.CausePeerTableFull }) {
		t.Error("no flow ended with CausePeerTableFull")
	}
}

func TestIdleBindingsLastAndReturnAfterALongPartition(t *testing.T) {
	p := newPair(t, 1)
	p.openGroup(10)
	p.Run(10 * time.Minute)
	p.expectMirrored(10, paths[0])

	setPathsDown := func(isDown bool) {
		for uplink := range mesh.UplinkIndex(3) {
			p.SetPathDown(3, mesh.Path{Site: 4, Local: uplink, Remote: uplink}, isDown)
		}
	}
	setPathsDown(true)
	p.owner.sentCount = 0
	p.Run(10 * time.Minute)
	if _, inboundCount := p.remote.Table.CountMembers(); inboundCount != 0 || p.owner.sentCount > 600 {
		t.Errorf("%d inbound members and %d messages, expected none and at most one a second", inboundCount, p.owner.sentCount)
	}
	setPathsDown(false)
	p.Run(10 * time.Second)
	p.expectMirrored(10, paths[0])
}

func TestClaimedRestartsAreRateLimited(t *testing.T) {
	p := newPair(t, 1)
	p.openGroup(1000)
	var writer wire.FlowUpdateWriter
	p.owner.sentCount = 0
	for nonce := range uint32(1000) {
		writer.Reset(wire.FlowUpdate{BootNonce: 1 + nonce, Sequence: 1})
		p.owner.adapter.HandleMessage(p.Now, p.Now, paths[0], writer.Bytes())
	}
	if p.owner.sentCount > 30 {
		t.Errorf("%d messages, expected only those for one restart", p.owner.sentCount)
	}
}

func TestBindingWithoutDecisionIsDropped(t *testing.T) {
	for reason, expectedCount := range map[mesh.Reason]int{mesh.ReasonWithinSLA: 1, mesh.ReasonPending: 0, mesh.ReasonDenied: 0} {
		p := newPair(t, 1)
		var writer wire.FlowUpdateWriter
		writer.Reset(wire.FlowUpdate{BootNonce: 1, Sequence: 1})
		writer.AppendRecord(&wire.FlowRecord{ID: 1, Decision: wire.FlowDecision{Reason: reason, Version: 1}})
		p.owner.adapter.HandleMessage(p.Now, p.Now, paths[0], writer.Bytes())
		if _, inboundCount := p.owner.Table.CountMembers(); inboundCount != expectedCount {
			t.Errorf("reason %v: %d inbound members, expected %d", reason, inboundCount, expectedCount)
		}
	}
}

func FuzzHandleMessage(f *testing.F) {
	var writer wire.FlowUpdateWriter
	writer.Reset(wire.FlowUpdate{BootNonce: 1, Sequence: 1})
	decision := wire.FlowDecision{Reason: mesh.ReasonWithinSLA, HasSecond: true}
	for kind := range wire.FlowDeny + 1 {
		writer.AppendRecord(&wire.FlowRecord{Kind: kind, ID: 1, Tuple: wire.FlowTuple{Protocol: 6}, Decision: decision})
	}
	f.Add(writer.Bytes())
	f.Add(wire.AppendFlowAck(nil, wire.FlowAck{BootNonce: 1, Sequence: 1, RefusedRecords: []int{0, 9}, DeniedRecords: []int{1}}))
	f.Fuzz(func(t *testing.T, message []byte) {
		p := newPair(t, 1)
		p.openGroup(2)
		p.owner.adapter.HandleMessage(p.Now, p.Now, paths[0], message)
		p.Run(time.Second)
		p.restart(p.owner, false) // It reads what the message has made it store.
	})
}
