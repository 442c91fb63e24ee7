package flow

import (
	"cmp"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestRestartedPeerReceivesBindingsAgain(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	owner.openFlow(owner.newTupleRequest(remote, 1))
	network.runFor(time.Second)
	remote.restart(true)
	network.runFor(oneWayDelay)
	network.checkSymmetry()
}

func TestEncodedBindingsAreComplete(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	for port := range uint16(100) { // several messages
		owner.openFlow(owner.newTupleRequest(remote, port+1))
	}
	network.runFor(time.Second)
	remote.restartWithEarlyBindings(owner)
	network.checkSymmetry()
}

// Audit seed 1 at 3,000 processes: the resync discarded the close, and had no flow left to carry its base.
func TestEarlyBindingOfClosedFlowExpires(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	id := owner.openFlow(owner.newRequest(remote)).ID
	network.runFor(time.Second)
	network.partition()
	remote.restartWithEarlyBindings(owner)
	owner.closeID(id)
	owner.HandlePeerRestart(network.now, remote.id)
	network.heal()
	network.runFor(2 * resyncGracePeriod)
	network.checkSymmetry()
}

// restartWithEarlyBindings delivers the messages of EncodeBindings in reverse order.
func (s *testSite) restartWithEarlyBindings(owner *testSite) {
	s.restart(false)
	path := newPath(s.id, 0)
	var messages [][]byte
	for message := range owner.EncodeBindings(s.network.now, path) {
		messages = append(messages, slices.Clone(message))
	}
	for _, message := range slices.Backward(messages) {
		s.HandleMessage(s.network.now, path.Reverse(owner.id), message)
	}
}

func TestUnreportedRestartIsDetectedByBootNonce(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	owner.openFlow(owner.newTupleRequest(remote, 1))
	network.runFor(time.Second)
	remote.restart(false)
	owner.openFlow(owner.newRequest(remote))
	network.runFor(symmetryTimeout)
	network.checkSymmetry()
}

// restartAfterMove opens a flow with port 1, moves it to uplink 1, and restarts the owner 10 s later.
func (s *testSite) restartAfterMove(remote *testSite) Info {
	id := s.openFlow(s.newTupleRequest(remote, 1)).ID
	s.moveID(id, newPath(remote.id, 1), mesh.ReasonSLABreach)
	s.network.runFor(10 * time.Second)
	info := s.Find(id).Info()
	s.restart(true)
	return info
}

func TestRestartedOwnerRecoversFlow(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	expected := owner.restartAfterMove(remote)
	expected.Decision.Time = network.now.Add(oneWayDelay)
	network.runFor(20 * time.Second)
	expectEqual(t, "restored flow", owner.getOnlyEvent(EventRestored).Info, expected)
	expectEqual(t, "events at the remote site", len(remote.events), 2) // the placement and the move
	expectEqual(t, "move 30s after the last", owner.moveID(expected.ID, newPath(remote.id, 2), mesh.ReasonSLABreach), false)
	expectEqual(t, "failover", owner.moveID(expected.ID, newPath(remote.id, 2), mesh.ReasonPathFailed), true)

	network.runFor(OrphanTimeout)
	expectEqual(t, "close cause of the unclaimed flow", owner.getOnlyEvent(EventClosed).Cause, CauseExpired)
	network.checkSymmetry()
}

func TestTupleReopenedBeforeRestoreKeepsItsPath(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	previous := owner.restartAfterMove(remote)
	network.dropMessages(func(message testMessage) bool { return message.source == remote && !message.isAck() })
	owner.openFlow(owner.newTupleRequest(remote, 1))
	network.runFor(300 * time.Millisecond)
	network.heal()
	network.runFor(symmetryTimeout)
	expectEqual(t, "path", owner.getOnlyEvent(EventDecided).Decision.Path, previous.Decision.Path)
	expectEqual(t, "move within the dwell time", owner.moveID(previous.ID, newPath(remote.id, 2), mesh.ReasonSLABreach), false)
	network.checkSymmetry()
}

func TestWaitForRestoreIsBounded(t *testing.T) {
	for expectedDelay, isReachable := range map[time.Duration]bool{2 * oneWayDelay: true, restoreTimeout: false} {
		network, owner, remote, _ := newTestNetwork(t, 1)
		owner.restart(true)
		remote.isPaused = !isReachable
		owner.openFlow(owner.newTupleRequest(remote, 1))
		network.runFor(2 * time.Second)
		expectEqual(t, "delay of the first decision", owner.getOnlyEvent(EventDecided).Time.Sub(startTime), expectedDelay)
		expectEqual(t, "reason of the second flow", owner.openFlow(owner.newTupleRequest(remote, 2)).Decision.Reason, mesh.ReasonWithinSLA)
	}
}

// The binding is acknowledged late, so no message follows its lost retransmission.
func TestWaitForRestoreEndsAfterALostRetransmission(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	remote.openFlow(remote.newTupleRequest(owner, 1))
	network.runFor(time.Second)
	updateCount := 0
	network.getDelays = func(message testMessage) []time.Duration {
		if message.isAck() {
			return []time.Duration{5 * oneWayDelay}
		}
		if updateCount++; updateCount > 1 {
			return nil
		}
		return []time.Duration{oneWayDelay}
	}
	owner.restart(true)
	network.runFor(10 * oneWayDelay)
	network.heal()
	network.runFor(time.Second)
	requestTime := network.now
	owner.openFlow(owner.newTupleRequest(remote, 2))
	network.runFor(2 * time.Second)
	expectEqual(t, "delay of the decision", owner.getOnlyEvent(EventDecided).Time.Sub(requestTime), 2*oneWayDelay)
}

func TestRetransmittedRestoreDoesNotRestoreClosedFlow(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	id := owner.restartAfterMove(remote).ID
	network.dropMessages(func(message testMessage) bool { return message.source == owner })
	network.runFor(tickInterval)
	owner.closeID(id)
	network.runFor(time.Second)
	network.heal()
	network.runFor(symmetryTimeout)
	expectEqual(t, "owned count", owner.OwnedCount(), 0)
	network.checkSymmetry()
}

// restartAfterServiceFailover opens a flow to testService, moves it from previous to
// current while previous receives nothing, and restarts the owner. Both sites then have a binding.
func (s *testSite) restartAfterServiceFailover(previous, current *testSite) Request {
	request := s.newTupleRequest(previous, 1)
	request.Destination, request.Tuple.Destination = mesh.Destination{Service: testService}, netip.MustParseAddrPort("192.0.2.1:443")
	id := s.openFlow(request).ID
	s.network.runFor(time.Second)
	s.network.dropMessages(func(message testMessage) bool { return message.path.Site == previous.id })
	s.moveID(id, newPath(current.id, 1), mesh.ReasonPathFailed)
	s.network.runFor(time.Second)
	s.network.heal()
	s.restart(true)
	return request
}

func TestServiceFlowIsRestoredAtItsLastSite(t *testing.T) {
	for name, expectedKind := range map[string]EventKind{"restored by ID": EventRestored, "reopened by tuple": EventDecided} {
		t.Run(name, func(t *testing.T) {
			for lateSiteIndex := range 2 {
				network, previous, current, owner := newTestNetwork(t, 1)
				request := owner.restartAfterServiceFailover(previous, current)
				if expectedKind == EventDecided {
					owner.openFlow(request)
				}
				network.sites[lateSiteIndex].isPaused = true
				network.runFor(300 * time.Millisecond)
				network.sites[lateSiteIndex].isPaused = false
				network.runFor(3 * tickInterval)
				expectEqual(t, "path", owner.getOnlyEvent(expectedKind).Decision.Path, newPath(current.id, 1))
				network.runFor(symmetryTimeout)
				network.checkSymmetry()
			}
		})
	}
}

func TestServiceFlowIsRestoredWithoutASilentSite(t *testing.T) {
	for name, testCase := range map[string]struct {
		losesDisk     bool
		expectedDelay time.Duration
	}{"intact disk": {false, oneWayDelay}, "lost disk": {true, config.DefaultFailoverDelay + tickInterval}} {
		t.Run(name, func(t *testing.T) {
			network, previous, current, owner := newTestNetwork(t, 1)
			owner.restartAfterServiceFailover(previous, current)
			if testCase.losesDisk {
				owner.restartWithEmptyDisk()
			}
			restartTime := network.now
			previous.isPaused = true
			network.runFor(config.DefaultFailoverDelay + tickInterval)
			restored := owner.getOnlyEvent(EventRestored)
			expectEqual(t, "path", restored.Decision.Path, newPath(current.id, 1))
			expectEqual(t, "delay of the restoration", restored.Time.Sub(restartTime), testCase.expectedDelay)
			previous.isPaused = false
			network.runFor(symmetryTimeout)
			network.checkSymmetry()
		})
	}
}

func TestOnlyEstablishedConnectionsWaitFailoverDelayForSilentSite(t *testing.T) {
	network, previous, current, owner := newTestNetwork(t, 1)
	request := owner.restartAfterServiceFailover(previous, current)
	restartTime := network.now
	current.isPaused = true
	expectedDelays := map[ID]time.Duration{owner.openFlow(request).ID: config.DefaultFailoverDelay + oneWayDelay}
	request.Tuple.Source = netip.AddrPortFrom(request.Tuple.Source.Addr(), 2)
	expectedDelays[owner.openFlow(request).ID] = restoreTimeout
	request.Tuple.Source, request.IsEstablished = netip.AddrPortFrom(request.Tuple.Source.Addr(), 3), true
	expectedDelays[owner.openFlow(request).ID] = config.DefaultFailoverDelay
	network.runFor(config.DefaultFailoverDelay + oneWayDelay)
	decisions := owner.listEvents(EventDecided)
	expectEqual(t, "decision count", len(decisions), len(expectedDelays))
	for _, event := range decisions {
		expectEqual(t, "delay of the decision", event.Time.Sub(restartTime), expectedDelays[cmp.Or(event.PendingID, event.ID)])
	}
}

func TestSiteChangeTakesEffectAfterItIsJournaled(t *testing.T) {
	network, previous, current, owner := newTestNetwork(t, 1)
	request := owner.newRequest(previous)
	request.Destination = mesh.Destination{Service: testService}
	id := owner.openFlow(request).ID
	network.runFor(time.Second)
	owner.isDiskStalled = true
	owner.moveID(id, newPath(current.id, 1), mesh.ReasonPathFailed)
	network.runFor(journalTimeout - tickInterval)
	expectEqual(t, "moves before the write", len(owner.listEvents(EventMoved)), 0)
	network.runFor(pollInterval + 2*tickInterval)
	expectEqual(t, "moves after the timeout of the write", len(owner.listEvents(EventMoved)), 1)
	network.checkSymmetry()
}

func TestServiceFlowWaitsFailoverDelayForItsCurrentSite(t *testing.T) {
	network, previous, current, owner := newTestNetwork(t, 1)
	owner.restartAfterServiceFailover(previous, current)
	current.isPaused = true
	network.runFor(config.DefaultFailoverDelay - time.Second)
	current.isPaused = false
	network.runFor(time.Second)
	expectEqual(t, "path", owner.getOnlyEvent(EventRestored).Decision.Path, newPath(current.id, 1))
}

func TestRestartedSiteDoesNotTakeOverEstablishedFlow(t *testing.T) {
	network, lower, higher, _ := newTestNetwork(t, 1)
	request := higher.newTupleRequest(lower, 1)
	established := higher.openFlow(request)
	network.runFor(time.Second)
	network.dropMessages(func(message testMessage) bool { return message.source == higher && !message.isAck() })
	lower.restart(true)
	lower.openFlow(lower.newTupleRequest(higher, 1)) // The server's next packet precedes the binding.
	network.runFor(5 * oneWayDelay)
	network.heal()
	network.runFor(symmetryTimeout)
	expectEqual(t, "flow of the tuple", higher.FindByTuple(request.Tuple).id, established.ID)
	network.checkSymmetry()
}

func TestRestorationAtAFormerSiteReplacesItsDeadPath(t *testing.T) {
	network, previous, current, owner := newTestNetwork(t, 1)
	owner.restartAfterServiceFailover(previous, current)
	current.restart(true)
	owner.evidence, owner.placementUplink = map[mesh.Path]Evidence{newPath(previous.id, 0): {}}, 1
	network.runFor(mesh.MaxRoundTripAge + symmetryTimeout)
	expectEqual(t, "path", owner.getOnlyEvent(EventRestored).Decision.Path, newPath(previous.id, 1))
	network.checkSymmetry()
}

func TestRestorationAtAFormerSiteIsADecision(t *testing.T) {
	t.Run("its site is silent", func(t *testing.T) { testRestorationAtFormerSite(t, func(site *testSite) { site.isPaused = true }) })
	t.Run("its site has restarted", func(t *testing.T) { testRestorationAtFormerSite(t, func(site *testSite) { site.restart(true) }) })
}

func testRestorationAtFormerSite(t *testing.T, failSite func(*testSite)) {
	network, previous, current, owner := newTestNetwork(t, 1)
	owner.restartAfterServiceFailover(previous, current)
	owner.restartWithEmptyDisk()
	failSite(current)
	owner.SetCatchingUp(true)
	network.runFor(2 * config.DefaultFailoverDelay)
	expectEqual(t, "restorations while catching up", len(owner.listEvents(EventRestored)), 0)

	next := *owner.config.Config
	next.Version += 5
	owner.SetConfig(network.now, &next)
	owner.SetCatchingUp(false)
	owner.evidence = map[mesh.Path]Evidence{newPath(previous.id, 0): {}}
	network.runFor(time.Second)
	expectEqual(t, "restorations without a round trip", len(owner.listEvents(EventRestored)), 0)

	clear(owner.evidence)
	network.runFor(time.Second)
	decision := owner.getOnlyEvent(EventRestored).Decision
	expectEqual(t, "path", decision.Path, newPath(previous.id, 0))
	expectEqual(t, "version", decision.Version, next.Version)
}
