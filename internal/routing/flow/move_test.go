package flow

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

func TestMoveEnforcesDwellTime(t *testing.T) {
	const ackDelay = 4 * oneWayDelay // of the offer and of the binding
	for name, testCase := range map[string]struct {
		firstReason, secondReason mesh.Reason
		elapsedTime               time.Duration
		expectedMoved             bool
	}{
		"before dwell time":          {mesh.ReasonSLABreach, mesh.ReasonSLABreach, ackDelay + dwellTime - time.Nanosecond, false},
		"at dwell time":              {mesh.ReasonSLABreach, mesh.ReasonSLABreach, ackDelay + dwellTime, true},
		"failure overrides":          {mesh.ReasonSLABreach, mesh.ReasonPathFailed, ackDelay, true},
		"failover starts dwell time": {mesh.ReasonPathFailed, mesh.ReasonLowerCost, 29 * time.Second, false},
		"policy change waits":        {mesh.ReasonSLABreach, mesh.ReasonPolicyChange, time.Second, false},
		"default path waits":         {mesh.ReasonSLABreach, mesh.ReasonDefaultPath, time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			network, owner, remote, _ := newTestNetwork(t, 1)
			id := owner.openFlow(owner.newRequest(remote)).ID
			expectEqual(t, "first move", owner.moveID(id, newPath(remote.id, 1), testCase.firstReason), true)
			network.runFor(testCase.elapsedTime)
			expectEqual(t, "second move", owner.moveID(id, newPath(remote.id, 2), testCase.secondReason), testCase.expectedMoved)
			network.runFor(ackDelay)
			network.checkSymmetry()
		})
	}
}

func TestMoveTakesEffectAfterRemoteSiteStoresIt(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	id := owner.openFlow(owner.newRequest(remote)).ID
	network.runFor(time.Second)
	owner.moveID(id, newPath(remote.id, 1), mesh.ReasonPathFailed)
	network.runFor(oneWayDelay)
	expectEqual(t, "path changes at the remote site", len(remote.listEvents(EventRebound)), 0)
	expectEqual(t, "path before the acknowledgement", owner.Find(id).Info().Decision.Path, newPath(remote.id, 0))
	network.runFor(oneWayDelay)
	expectEqual(t, "path after the acknowledgement", owner.Find(id).Info().Decision.Path, newPath(remote.id, 1))
	expectEqual(t, "move events", len(owner.listEvents(EventMoved)), 1)
	network.runFor(oneWayDelay)
	network.checkSymmetry()
}

func TestDwellTimeCountsFromAcknowledgement(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	id := owner.openFlow(owner.newRequest(remote)).ID
	network.runFor(time.Second)
	owner.moveID(id, newPath(remote.id, 1), mesh.ReasonSLABreach)
	network.runFor(oneWayDelay)
	network.partition()
	network.runFor(20 * time.Second)
	network.heal()
	for step := range 400 {
		// Rate changes must not postpone the acknowledgement.
		expectNoError(t, owner.SetRate(network.now, id, units.Rate(1+step%2)*units.Mbit))
		for flow := range owner.Find(id).Group().Movable(network.now) {
			owner.moveID(flow.id, newPath(remote.id, 2), mesh.ReasonSLABreach)
		}
		network.runFor(100 * time.Millisecond)
	}
	changes := remote.listEvents(EventRebound)
	expectEqual(t, "path changes at the remote site", len(changes), 2)
	if interval := changes[1].Time.Sub(changes[0].Time); interval < mesh.MinDwellTime || interval > mesh.MinDwellTime+time.Second {
		t.Errorf("the remote site saw path changes %v apart, expected 30s to 31s", interval)
	}
}

func TestMovableSkipsDwellingFlows(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	dwelling := owner.openFlow(owner.newRequest(remote)).ID
	owner.moveID(dwelling, newPath(remote.id, 1), mesh.ReasonSLABreach)
	network.runFor(time.Second)
	owner.placementUplink = 1
	for range 3 {
		owner.openFlow(owner.newRequest(remote))
	}
	group := owner.Find(dwelling).Group()
	for flow := range group.Movable(network.now) {
		expectEqual(t, "move of a movable flow", owner.moveID(flow.id, newPath(remote.id, 2), mesh.ReasonSLABreach), true)
	}
	owner.openFlow(owner.newRequest(remote))
	owner.evidence = map[mesh.Path]Evidence{group.Path: {IsMissing: true}}
	owner.MoveGroup(network.now, group, mesh.Decision{Path: newPath(remote.id, 2), Reason: mesh.ReasonPathFailed})
	expectEqual(t, "remaining flows", group.Len(), 1)
	network.runFor(dwellTime + time.Second)
	expectEqual(t, "movable flows after the dwell time", len(slices.Collect(group.Movable(network.now))), 1)
}

func (s *testSite) openGroup(remote *testSite, policyName string, flowCount int) *Group {
	request := s.newRequest(remote)
	request.Policy = s.config.Policies.ByName(policyName)
	for range flowCount - 1 {
		s.openFlow(request)
	}
	return s.Find(s.openFlow(request).ID).Group()
}

func TestMoveGroupBoundsWorkAndMovesCriticalFlowsFirst(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	backup, voice := owner.openGroup(remote, "backup", workLimit+100), owner.openGroup(remote, "voice", workLimit+100)
	network.runFor(time.Second)
	decision := mesh.Decision{Path: newPath(remote.id, 1), Reason: mesh.ReasonPathFailed}
	owner.MoveGroup(network.now, backup, decision)
	owner.MoveGroup(network.now, voice, decision)
	for _, expectedLengths := range [][2]int{{100, workLimit + 100}, {100, 100}, {0, 0}} {
		expectEqual(t, "deadline", owner.NextDeadline(), network.now)
		owner.Advance(network.now)
		expectEqual(t, "backup and voice flows on the failed path", [2]int{backup.Len(), voice.Len()}, expectedLengths)
	}
	network.runFor(3 * oneWayDelay)
	network.checkSymmetry()
}

func TestMoveGroupDiscardsDecisionWithExpiredMeasurement(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	group := owner.openGroup(remote, "voice", workLimit+1)
	owner.MoveGroup(network.now, group, mesh.Decision{
		Path: newPath(remote.id, 1), Reason: mesh.ReasonPathFailed, MeasurementAge: mesh.MaxMeasurementAge,
	})
	owner.Advance(network.now)
	owner.Advance(network.now.Add(time.Nanosecond))
	expectEqual(t, "flows on the old path", group.Len(), 1)
	expectEqual(t, "IsMoving", group.IsMoving(), false)
}

func TestServiceFlowChangesSiteAndReturns(t *testing.T) {
	network, first, second, owner := newTestNetwork(t, 1)
	request := owner.newTupleRequest(first, 1)
	request.Destination = mesh.Destination{Service: testService}
	id := owner.openFlow(request).ID
	network.runFor(time.Second)
	// The close at the first site stays unacknowledged, and must not remove the binding after the return.
	network.dropMessages(func(message testMessage) bool { return message.source == first })
	for _, site := range []*testSite{second, first} {
		owner.moveID(id, newPath(site.id, 0), mesh.ReasonPathFailed)
		network.runFor(5 * time.Second)
		network.checkSymmetry()
	}
	expectEqual(t, "bindings at the first site", len(first.listEvents(EventBound)), 2)
}
