package flow

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
)

func (s *testSite) restartWithEmptyDisk() {
	s.storage = store.NewMemory()
	s.restart(true)
}

// openSettledFlow opens a flow with port 1 on uplink 0, and waits for its binding.
func (s *testSite) openSettledFlow(remote *testSite) ID {
	id := s.openFlow(s.newTupleRequest(remote, 1)).ID
	s.network.runFor(time.Second)
	return id
}

// startDefaultMove cuts s off, and moves the flow with id to the default path, which it returns.
func (s *testSite) startDefaultMove(id ID, remote *testSite) mesh.Path {
	path := mesh.Path{Site: remote.id}
	s.network.partition()
	s.hasNoLivePath = true
	expectEqual(s.network.tb, "move to the default path", s.moveID(id, path, mesh.ReasonDefaultPath), true)
	return path
}

func (s *testSite) reconnect() {
	s.network.heal()
	s.hasNoLivePath = false
}

func TestCrashDoesNotUndoUnacknowledgedMoveToDefaultPath(t *testing.T) {
	for name, restart := range map[string]func(owner *testSite){
		"crash": func(owner *testSite) { owner.restart(true) },
		"reboot": func(owner *testSite) {
			expectNoError(t, owner.storage.WriteMarker(journalMarkerName, nil))
			owner.restart(true)
		},
		"second crash before the restore": func(owner *testSite) {
			owner.restart(true)
			owner.network.runFor(time.Second)
			owner.restart(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			network, owner, remote, _ := newTestNetwork(t, 1)
			id := owner.openSettledFlow(remote)
			defaultPath := owner.startDefaultMove(id, remote)
			network.runFor(time.Second)
			expectEqual(t, "path while cut off", owner.getOnlyEvent(EventMoved).Decision.Path, defaultPath)
			restart(owner)
			owner.reconnect()
			network.runFor(mesh.MinDwellTime - time.Second)
			expectEqual(t, "restored path", owner.getOnlyEvent(EventRestored).Decision.Path, defaultPath)
			expectEqual(t, "move within the dwell time", owner.moveID(id, newPath(remote.id, 2), mesh.ReasonSLABreach), false)
			expectEqual(t, "journal entries", len(owner.journal.entries), 0)
			network.checkSymmetry()
		})
	}
}

// testStorage fails to write the journal while the disk of site is full.
type testStorage struct {
	*store.Memory
	site *testSite
}

func (s testStorage) WriteBoundFile(name string, data []byte) error {
	if s.site.isDiskFull {
		return syscall.ENOSPC
	}
	return s.Memory.WriteBoundFile(name, data)
}

func TestCrashKeepsMoveToDefaultPathThatFullDiskDidNotJournal(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	id := owner.openSettledFlow(remote)
	owner.isDiskFull = true
	defaultPath := owner.startDefaultMove(id, remote)
	network.runFor(2 * time.Second)
	expectEqual(t, "path while cut off", owner.getOnlyEvent(EventMoved).Decision.Path, defaultPath)
	owner.restart(true)
	owner.reconnect()
	network.runFor(mesh.MinDwellTime - time.Second)
	expectEqual(t, "restored path", owner.getOnlyEvent(EventRestored).Decision.Path, defaultPath)
}

func TestUnacknowledgedMoveToDefaultPathWaitsForJournal(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	id := owner.openSettledFlow(remote)
	owner.isDiskStalled = true
	owner.startDefaultMove(id, remote)
	network.runFor(journalTimeout - tickInterval)
	expectEqual(t, "moves before the write", len(owner.listEvents(EventMoved)), 0)
	network.runFor(pollInterval + 2*tickInterval)
	expectEqual(t, "moves after the timeout of the write", len(owner.listEvents(EventMoved)), 1)
}

func TestLostDiskTakesNoUnprobedPath(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	expected := owner.Find(owner.openSettledFlow(remote)).Info().Decision.Path
	owner.restartWithEmptyDisk()
	network.runFor(time.Second)
	expectEqual(t, "restored path", owner.getOnlyEvent(EventRestored).Decision.Path, expected)
	id := owner.getOnlyEvent(EventRestored).ID
	expectEqual(t, "move within 30 s of one that the disk held", owner.moveID(id, newPath(remote.id, 2), mesh.ReasonSLABreach), false)
}

func TestLostDiskKeepsPathOfFlowWithinDwellTime(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	expected := owner.restartAfterMove(remote)
	owner.restartWithEmptyDisk()
	network.runFor(time.Second)
	expectEqual(t, "restored path", owner.getOnlyEvent(EventRestored).Decision.Path, expected.Decision.Path)
}

func TestUnacknowledgedOfferExpires(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	id := owner.openSettledFlow(remote)
	network.partition()
	owner.hasNoLivePath = true
	owner.moveID(id, newPath(remote.id, 1), mesh.ReasonSLABreach)
	network.runFor(3 * time.Second)
	expectEqual(t, "path of the group", owner.Find(id).Group().Path, newPath(remote.id, 0))
	owner.reconnect()
	network.runFor(symmetryTimeout)
	expectEqual(t, "move events", len(owner.listEvents(EventMoved)), 0)
	network.checkSymmetry()
}

func TestPreviousSiteKeepsBindingUntilSiteChangeTakesEffect(t *testing.T) {
	for name, isClosed := range map[string]bool{"reverted": false, "closed while pending": true} {
		t.Run(name, func(t *testing.T) {
			network, previous, next, owner := newTestNetwork(t, 1)
			request := owner.newRequest(previous)
			request.Destination = mesh.Destination{Service: testService}
			id := owner.openFlow(request).ID
			network.runFor(time.Second)
			network.dropMessages(func(message testMessage) bool { return message.source == next })
			owner.moveID(id, newPath(next.id, 1), mesh.ReasonPathFailed)
			network.runFor(time.Second)
			expectEqual(t, "bindings removed at the previous site", len(previous.listEvents(EventUnbound)), 0)
			if isClosed {
				owner.closeID(id)
			}
			network.runFor(3 * time.Second)
			expectEqual(t, "move events", len(owner.listEvents(EventMoved)), 0)
			network.checkSymmetry()
		})
	}
}

func TestRevertedMoveKeepsVersionThatOwnerReported(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	id := owner.openSettledFlow(remote)
	owner.SetConfig(network.now, configtest.ApplyText(t, network.config, "set policy voice priority=0"))
	owner.moveID(id, newPath(remote.id, 1), mesh.ReasonSLABreach)
	network.runFor(oneWayDelay)
	owner.moveID(id, newPath(remote.id, 0), mesh.ReasonPathFailed)
	network.runFor(symmetryTimeout)
	expectEqual(t, "version at the remote site",
		remote.events[len(remote.events)-1].Decision.Version, owner.events[len(owner.events)-1].Decision.Version)
	network.checkSymmetry()
}

func TestRestoredFlowKeepsRemainingDwellTime(t *testing.T) {
	const tolerance = 300 * time.Millisecond // two messages, each with its delay and rounding
	for name, testCase := range map[string]struct {
		moveAge               time.Duration // at the restart; 0 if the flow has not moved
		losesAcks             bool
		restartsRemote        bool
		expectedRemainingTime time.Duration
	}{
		"no move":             {},
		"old move":            {moveAge: time.Minute},
		"recent move":         {moveAge: 20 * time.Second, expectedRemainingTime: dwellTime - 20*time.Second},
		"remote site restart": {moveAge: 20 * time.Second, restartsRemote: true, expectedRemainingTime: dwellTime - 21*time.Second},
		"unconfirmed move":    {moveAge: 1500 * time.Millisecond, losesAcks: true, expectedRemainingTime: dwellTime},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isReopened := range []bool{false, true} {
				network, owner, remote, _ := newTestNetwork(t, 1)
				id := owner.openSettledFlow(remote)
				if testCase.moveAge > 0 {
					network.dropMessages(func(message testMessage) bool { return testCase.losesAcks && message.isAck() })
					owner.moveID(id, newPath(remote.id, 1), mesh.ReasonSLABreach)
					network.runFor(testCase.moveAge)
					network.heal()
				}
				if testCase.restartsRemote {
					remote.restart(true)
					network.runFor(time.Second)
				}
				owner.restart(true)
				if isReopened {
					owner.openFlow(owner.newTupleRequest(remote, 1))
				}
				expectedEnd := network.now.Add(testCase.expectedRemainingTime)
				network.runFor(time.Second)
				if excess := owner.Find(id).DwellEnd().Sub(expectedEnd); excess < 0 || excess > tolerance {
					t.Errorf("reopened %t: the dwell time ends %v late, expected 0 to %v", isReopened, excess, tolerance)
				}
			}
		})
	}
}

func TestDamagedJournalCoversNoFlow(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	owner.startDefaultMove(owner.openSettledFlow(remote), remote)
	network.runFor(time.Second)
	data, err := owner.storage.ReadBoundFile(journalFileName)
	expectNoError(t, err)
	bootNonces, entries := decodeJournal(data)
	expectEqual(t, "boot and entry counts", [2]int{len(bootNonces), len(entries)}, [2]int{1, 1})
	for index := range data {
		corrupt := slices.Clone(data)
		corrupt[index] ^= 1
		for _, damaged := range [][]byte{corrupt, data[:index]} {
			bootNonces, _ = decodeJournal(damaged)
			expectEqual(t, "boot count", len(bootNonces), 0)
		}
	}
}

func TestCrashDoesNotUndoFailoverThatOnlyTheJournalStored(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	id := owner.openSettledFlow(remote)
	network.partition()
	owner.OfferMove(network.now, owner.Find(id).Group(), mesh.Decision{Path: newPath(remote.id, 1), Reason: mesh.ReasonPathFailed}, OfferUrgent)
	network.runFor(maxFailoverWait + tickInterval)
	expected := owner.getOnlyEvent(EventMoved).Decision.Path
	owner.restart(true)
	network.heal()
	network.runFor(symmetryTimeout)
	expectEqual(t, "restored path", owner.getOnlyEvent(EventRestored).Decision.Path, expected)
	network.checkSymmetry()
}

func TestCrashRestoresOnlyTheJournaledFlowOnTheDefaultPath(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	unmoved := owner.openFlow(owner.newRequest(remote))
	owner.startDefaultMove(owner.openSettledFlow(remote), remote)
	network.runFor(time.Second)
	owner.restart(true)
	owner.reconnect()
	network.runFor(5 * time.Second)
	expectEqual(t, "path of the other flow", owner.Find(unmoved.ID).Info().Decision.Path, unmoved.Decision.Path)
}

func TestJournaledMoveOutlastsTheWaitForItsPath(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	defaultPath := owner.startDefaultMove(owner.openSettledFlow(remote), remote)
	network.runFor(time.Second)
	owner.restart(true)
	owner.reconnect()
	owner.evidence = map[mesh.Path]Evidence{defaultPath: {}}
	owner.openFlow(owner.newTupleRequest(remote, 2)) // Its wait confirms that the restore is complete.
	network.runFor(2 * time.Second)
	owner.evidence = nil
	network.runFor(time.Second)
	expectEqual(t, "restored path", owner.getOnlyEvent(EventRestored).Decision.Path, defaultPath)
}

func TestCrashBetweenJournalAndCommitKeepsDwellTime(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	flow, expected := owner.Find(owner.openSettledFlow(remote)), newPath(remote.id, 1)
	owner.moveID(flow.id, expected, mesh.ReasonSLABreach)
	network.runFor(time.Second)
	network.partition()
	owner.isDiskStalled = true
	owner.OfferMove(network.now, flow.Group(), mesh.Decision{Path: newPath(remote.id, 2), Reason: mesh.ReasonPathFailed}, OfferUrgent)
	network.runFor(2 * maxFailoverWait)
	owner.isDiskStalled = false
	owner.runJobs()
	owner.restart(true)
	owner.evidence = map[mesh.Path]Evidence{expected: {}}
	network.heal()
	network.runFor(symmetryTimeout)
	expectEqual(t, "restored path", owner.getOnlyEvent(EventRestored).Decision.Path, expected)
}

func TestRestartedSiteGetsNoBindingWithTheEpochOfAnotherSite(t *testing.T) {
	network, previous, current, owner := newTestNetwork(t, 1)
	request := owner.newRequest(previous)
	request.Destination = mesh.Destination{Service: testService}
	id := owner.openFlow(request).ID
	network.runFor(time.Second)
	owner.moveID(id, newPath(current.id, 1), mesh.ReasonPathFailed)
	for range owner.EncodeBindings(network.now, newPath(previous.id, 0)) {
		t.Error("the previous site is sent the binding, expected none, because a restoration could not tell it from the next site's")
	}
}
