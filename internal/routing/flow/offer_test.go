package flow

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestMoveIsRepeatedOnThePathThatItLeaves(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	id := owner.openSettledFlow(remote)
	owner.hasNoLivePath = true
	previousPath := newPath(remote.id, 0)
	network.dropMessages(func(message testMessage) bool {
		return message.isAck() && message.path != previousPath.Reverse(owner.id)
	})
	owner.moveID(id, newPath(remote.id, 1), mesh.ReasonSLABreach)
	network.runFor(symmetryTimeout)
	expectEqual(t, "move events", len(owner.listEvents(EventMoved)), 1)
	network.checkSymmetry()
}

func TestRestartOfPreviousSiteRevertsUnacknowledgedSiteChange(t *testing.T) {
	network, previous, next, owner := newTestNetwork(t, 1)
	request := owner.newRequest(previous)
	request.Destination = mesh.Destination{Service: testService}
	id := owner.openFlow(request).ID
	network.runFor(time.Second)
	network.dropMessages(func(message testMessage) bool { return message.path.Site == next.id })
	owner.moveID(id, newPath(next.id, 1), mesh.ReasonPathFailed)
	network.runFor(tickInterval)
	previous.restart(true)
	network.runFor(symmetryTimeout)
	expectEqual(t, "site of the flow", owner.Find(id).Group().Path.Site, previous.id)
	network.checkSymmetry()
}

func TestGroupWithMovableFlowStillHasDwellingFlow(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	moved := owner.openFlow(owner.newRequest(remote)).ID
	owner.placementUplink = 1
	group := owner.Find(owner.openFlow(owner.newRequest(remote)).ID).Group()
	expectEqual(t, "dwelling flow before the move", group.HasDwellingFlow(network.now), false)
	owner.moveID(moved, group.Path, mesh.ReasonSLABreach)
	network.runFor(mesh.MinDwellTime)
	expectEqual(t, "movable flow", group.HasMovableFlow(network.now), true)
	expectEqual(t, "dwelling flow within the dwell time", group.HasDwellingFlow(network.now), true)
	network.runFor(time.Second)
	expectEqual(t, "dwelling flow after the dwell time", group.HasDwellingFlow(network.now), false)
}

func TestGuardEvaluatesMoveWhenItIsAcknowledged(t *testing.T) {
	current, target := newPath(2, 1), newPath(2, 2)
	for name, testCase := range map[string]struct {
		measurementAge time.Duration
		disturb        func(owner *testSite)
		expectedCount  int
	}{
		"undisturbed":                {time.Second, func(*testSite) {}, 1},
		"samples expired":            {mesh.MaxMeasurementAge - oneWayDelay, func(*testSite) {}, 0},
		"target is missing a packet": {time.Second, func(owner *testSite) { owner.evidence[target] = Evidence{IsMissing: true} }, 0},
		"round trip expired": {time.Second, func(owner *testSite) {
			owner.evidence[target] = Evidence{RoundTripTime: owner.network.now.Add(-mesh.MaxRoundTripAge)}
		}, 0},
		"verdict expired": {time.Second, func(owner *testSite) { owner.evidence[current] = Evidence{IsMissing: true} }, 0},
		"version changed": {time.Second, func(owner *testSite) {
			owner.SetConfig(owner.network.now, configtest.ApplyText(t, owner.config.Config, "set policy voice priority=0"))
		}, 0},
		"owner paused": {time.Second, func(owner *testSite) { owner.network.now = owner.network.now.Add(offerLifetime) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			network, owner, remote, _ := newTestNetwork(t, 1)
			id := owner.openSettledFlow(remote)
			owner.moveID(id, current, mesh.ReasonSLABreach)
			network.runFor(time.Second)
			owner.events, remote.events, owner.evidence = nil, nil, map[mesh.Path]Evidence{}
			network.dropMessages(func(message testMessage) bool { return message.path == target })
			owner.Move(network.now, owner.Find(id),
				mesh.Decision{Path: target, Reason: mesh.ReasonPathFailed, MeasurementAge: testCase.measurementAge})
			network.runFor(tickInterval + oneWayDelay) // The retransmission has arrived by another path.
			testCase.disturb(owner)
			network.runFor(2 * offerLifetime)
			expectEqual(t, "moves at the owner", len(owner.events), testCase.expectedCount)
			expectEqual(t, "moves at the remote site", len(remote.events), testCase.expectedCount)
			expectEqual(t, "stored offers", len(remote.peerBySite[owner.id].offers), 0)
		})
	}
}

func TestMoveStatesItsAgeWhenItTakesEffect(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	flow := owner.Find(owner.openSettledFlow(remote))
	decision := mesh.Decision{Path: newPath(remote.id, 1), Reason: mesh.ReasonSLABreach, MeasurementAge: time.Minute}
	owner.Move(network.now, flow, decision)
	network.runFor(time.Second)
	expectEqual(t, "moves on an expired measurement", len(owner.listEvents(EventMoved)), 0)
	decision.MeasurementAge = 9 * time.Second
	owner.Move(network.now, flow, decision)
	network.runFor(time.Second)
	expectEqual(t, "stated age", owner.getOnlyEvent(EventMoved).Decision.MeasurementAge, 9*time.Second+2*oneWayDelay)
}

func TestPreparedMoveNeedsNoRoundTrip(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	flow := owner.Find(owner.openSettledFlow(remote))
	decision := mesh.Decision{Path: newPath(remote.id, 1), Reason: mesh.ReasonPathFailed}
	owner.OfferMove(network.now, flow.Group(), decision, OfferTentative)
	network.runFor(time.Second)
	expectEqual(t, "path while prepared", flow.Info().Decision.Path, newPath(remote.id, 0))
	owner.MoveGroup(network.now, flow.Group(), decision)
	expectEqual(t, "path after the decision", flow.Info().Decision.Path, decision.Path)
}

func TestCrashAfterCommitRestoresOfferedPathOnlyIfItDelivers(t *testing.T) {
	for expectedUplink, evidence := range []map[mesh.Path]Evidence{{newPath(2, 1): {IsMissing: true}}, nil} {
		network, owner, remote, _ := newTestNetwork(t, 1)
		owner.moveID(owner.openSettledFlow(remote), newPath(remote.id, 1), mesh.ReasonSLABreach)
		network.runFor(2 * oneWayDelay)
		owner.getOnlyEvent(EventMoved)
		owner.restartWithEmptyDisk()
		owner.evidence = evidence
		network.runFor(mesh.MaxRoundTripAge + symmetryTimeout)
		expectEqual(t, "restored uplink", owner.getOnlyEvent(EventRestored).Decision.Path.Local, mesh.UplinkIndex(expectedUplink))
		network.checkSymmetry()
	}
}

func TestCrashWithinDwellTimeRestoresOfferedPathOnlyAfterCommit(t *testing.T) {
	for _, moveDuration := range []time.Duration{oneWayDelay, 2 * oneWayDelay} {
		network, owner, remote, _ := newTestNetwork(t, 1)
		id := owner.openSettledFlow(remote)
		owner.moveID(id, newPath(remote.id, 1), mesh.ReasonSLABreach)
		network.runFor(time.Second)
		owner.moveID(id, newPath(remote.id, 2), mesh.ReasonPathFailed)
		network.runFor(moveDuration)
		owner.runJobs()
		expected := owner.Find(id).Info().Decision.Path
		owner.restart(true)
		owner.evidence = map[mesh.Path]Evidence{newPath(remote.id, 1): {}}
		network.runFor(symmetryTimeout)
		expectEqual(t, "restored path", owner.getOnlyEvent(EventRestored).Decision.Path, expected)
		network.checkSymmetry()
	}
}

func TestTentativeOfferChangesNoBinding(t *testing.T) {
	network, current, other, owner := newTestNetwork(t, 1)
	flow, site := owner.Find(owner.openSettledFlow(current)), other.id
	owner.OfferMove(network.now, flow.Group(), mesh.Decision{Path: newPath(site, 1), Reason: mesh.ReasonPathFailed}, OfferTentative)
	network.runFor(time.Second)
	expectEqual(t, "events at the remote sites", len(current.events)+len(other.events), 1)
}

func TestOfferOfAnotherSiteIsNotReplacedAtOnce(t *testing.T) {
	network, previous, next, owner := newTestNetwork(t, 1)
	request := owner.newRequest(previous)
	request.Destination = mesh.Destination{Service: testService}
	id := owner.openFlow(request).ID
	network.runFor(time.Second)
	network.dropMessages(testMessage.isAck)
	owner.moveID(id, newPath(next.id, 1), mesh.ReasonPathFailed)
	network.runFor(time.Second)
	expectEqual(t, "second offer after 1 s", owner.moveID(id, newPath(next.id, 2), mesh.ReasonPathFailed), false)
	network.runFor(200 * time.Millisecond)
	expectEqual(t, "path changes at the offered site", len(next.listEvents(EventRebound)), 0)
	expectEqual(t, "second offer after 1.2 s", owner.moveID(id, newPath(next.id, 2), mesh.ReasonPathFailed), true)
}

func TestUrgentOfferNeedsOnlyARecentRoundTrip(t *testing.T) {
	for expectedCount, age := range []time.Duration{mesh.MaxRoundTripAge, time.Second} {
		network, owner, remote, _ := newTestNetwork(t, 1)
		flow, target := owner.Find(owner.openSettledFlow(remote)), newPath(remote.id, 1)
		network.partition()
		owner.evidence = map[mesh.Path]Evidence{target: {IsMissing: true, EarlierRoundTripTime: network.now.Add(-age)}}
		owner.OfferMove(network.now, flow.Group(), mesh.Decision{Path: target, Reason: mesh.ReasonPathFailed}, OfferUrgent)
		network.runFor(300 * time.Millisecond)
		expectEqual(t, "moves", len(owner.listEvents(EventMoved)), expectedCount)
	}
}

func TestCrashRestoresTheLastOfSeveralUnacknowledgedFailovers(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	flow := owner.Find(owner.openSettledFlow(remote))
	network.partition()
	for _, target := range []mesh.Path{newPath(remote.id, 1), newPath(remote.id, 2)} {
		owner.OfferMove(network.now, flow.Group(), mesh.Decision{Path: target, Reason: mesh.ReasonPathFailed}, OfferUrgent)
		network.runFor(300 * time.Millisecond)
		expectEqual(t, "path", flow.Info().Decision.Path, target)
	}
	owner.restart(true)
	network.heal()
	network.runFor(mesh.MinDwellTime - time.Second)
	expectEqual(t, "restored path", owner.getOnlyEvent(EventRestored).Decision.Path, newPath(remote.id, 2))
}

// The disk and the remote site are the same whether or not the commit preceded the crash (journal/failover-deadline.md).
func TestCrashAtCommitRestoresPathOfPeer(t *testing.T) {
	for expectedCount, moveDuration := range []time.Duration{oneWayDelay, 2 * oneWayDelay} {
		network, owner, remote, _ := newTestNetwork(t, 1)
		id := owner.openSettledFlow(remote)
		owner.moveID(id, newPath(remote.id, 1), mesh.ReasonSLABreach)
		network.runFor(time.Second)
		owner.events, owner.journal.nextWriteTime = nil, mesh.Never // No write starts before the crash.
		owner.moveID(id, newPath(remote.id, 2), mesh.ReasonPathFailed)
		network.runFor(moveDuration)
		expectEqual(t, "commits", len(owner.listEvents(EventMoved)), expectedCount)
		owner.restart(true)
		owner.evidence = map[mesh.Path]Evidence{newPath(remote.id, 1): {}} // It has recovered.
		network.runFor(symmetryTimeout)
		expectEqual(t, "restored path", owner.getOnlyEvent(EventRestored).Decision.Path, newPath(remote.id, 1))
	}
}
