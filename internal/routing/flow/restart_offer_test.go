package flow

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// crashDuringMove offers target to a flow of a service, with a stalled disk, and restarts the owner before or after the commit.
// It returns the flow's path at the crash and its restored path. Neither a site nor the disk learns of the commit.
func crashDuringMove(t *testing.T, target mesh.Path, isWithinDwell, isCommitted bool) (lastPath, restoredPath mesh.Path) {
	network, site, _, owner := newTestNetwork(t, 1)
	request := owner.newRequest(site)
	request.Destination = mesh.Destination{Service: testService}
	id := owner.openFlow(request).ID
	if isWithinDwell {
		owner.moveID(id, newPath(site.id, 1), mesh.ReasonSLABreach)
	}
	network.runFor(time.Second)
	previousPath := owner.Find(id).path
	owner.isDiskStalled = true
	owner.moveID(id, target, mesh.ReasonPathFailed)
	network.runFor(0)
	network.dropMessages(func(message testMessage) bool { return message.source == owner || !isCommitted })
	network.runFor(time.Second)
	lastPath = owner.Find(id).path
	expectEqual(t, "the move was committed", lastPath == target, isCommitted)

	owner.isDiskStalled = false
	owner.restart(true)
	owner.evidence = map[mesh.Path]Evidence{previousPath: {RoundTripTime: network.now}} // It has recovered.
	network.heal()
	site.isPaused = target.Site != site.id
	network.runFor(tickInterval)
	site.isPaused = false
	network.runFor(symmetryTimeout)
	return lastPath, owner.getOnlyEvent(EventRestored).Decision.Path
}

// Each pair of executions leaves the same state everywhere, so one of the two is restored wrongly.
func TestCrashDuringMoveRestoresTheOwnersLastPath(t *testing.T) {
	for name, testCase := range map[string]struct {
		target                        mesh.Path
		isWithinDwell, presumesCommit bool
	}{
		"another site":               {newPath(2, 2), true, true},
		"failover in the dwell time": {newPath(1, 2), true, false},
		"move after the dwell time":  {newPath(1, 2), false, true},
	} {
		t.Run(name, func(t *testing.T) {
			lastPath, restoredPath := crashDuringMove(t, testCase.target, testCase.isWithinDwell, testCase.presumesCommit)
			expectEqual(t, "restored path", restoredPath, lastPath)
			var violation error
			if lastPath, restoredPath = crashDuringMove(t, testCase.target, testCase.isWithinDwell, !testCase.presumesCommit); restoredPath != lastPath {
				violation = fmt.Errorf("restored path %+v, expected %+v", restoredPath, lastPath)
			}
			knownbug.ExpectFailure(t, 91, violation)
		})
	}
}

func TestLostDiskDoesNotUndoUnacknowledgedMoveToDefaultPath(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	expected := owner.startDefaultMove(owner.openSettledFlow(remote), remote)
	network.runFor(time.Second)
	expectEqual(t, "path while cut off", owner.getOnlyEvent(EventMoved).Decision.Path, expected)
	owner.restartWithEmptyDisk()
	owner.reconnect()
	network.runFor(symmetryTimeout)
	var violation error
	if path := owner.getOnlyEvent(EventRestored).Decision.Path; path != expected {
		violation = fmt.Errorf("restored path %+v, expected %+v", path, expected)
	}
	knownbug.ExpectFailure(t, 78, violation)
}

func TestFlowOutlastsASecondRestartWhileItsRestorationWaits(t *testing.T) {
	for _, waitDuration := range []time.Duration{time.Minute, 3 * bindingTimeout} {
		network, site, _, owner := newTestNetwork(t, 1)
		request := owner.newRequest(site)
		request.Destination = mesh.Destination{Service: testService}
		id := owner.openFlow(request).ID
		network.runFor(time.Second)
		owner.restartWithEmptyDisk()
		owner.SetCatchingUp(true)
		network.runFor(waitDuration)
		owner.restart(true)
		network.runFor(5 * time.Second)
		expectEqual(t, "restored flow", owner.getOnlyEvent(EventRestored).ID, id)
		network.checkSymmetry()
	}
}

func TestBindingExpiresIfItsCloseIsDiscardedAfterARestart(t *testing.T) {
	network, site, _, owner := newTestNetwork(t, 1)
	request := owner.newRequest(site)
	request.Destination = mesh.Destination{Service: testService}
	id := owner.openFlow(request).ID
	network.runFor(time.Second)
	owner.restart(true)
	_ = owner.Close(network.now, id) // It is not restored.
	network.dropMessages(func(message testMessage) bool { return message.source == owner && !message.isAck() })
	network.runFor(resyncTimeout + 2*maintenanceInterval)
	network.heal()
	network.runFor(idleRetryDelay + 2*resyncGracePeriod)
	network.checkSymmetry()
}

// checkUnboundFlowIsRestored places a flow whose site is cut off, and lets restartOwner restart its owner.
func checkUnboundFlowIsRestored(t *testing.T, restartOwner func(owner *testSite)) error {
	network, owner, remote, _ := newTestNetwork(t, 1)
	network.partition()
	expected := owner.Find(owner.openSettledFlow(remote)).Info()
	restartOwner(owner)
	network.heal()
	network.runFor(RestoreWindow)
	network.checkSymmetry()
	if owner.Find(expected.ID) == nil {
		return fmt.Errorf("flow %d was not restored", expected.ID)
	}
	restored := owner.Find(expected.ID).Info()
	expected.Decision.Time = restored.Decision.Time
	expectEqual(t, "restored flow", restored, expected)
	return nil
}

func TestFlowWhoseBindingWasLostOutlastsARestart(t *testing.T) {
	expectNoError(t, checkUnboundFlowIsRestored(t, func(owner *testSite) { owner.restart(true) }))
}

func TestFlowWhoseBindingWasLostOutlastsALostDisk(t *testing.T) {
	knownbug.ExpectFailure(t, 303, checkUnboundFlowIsRestored(t, (*testSite).restartWithEmptyDisk))
}
