package flow

import (
	"errors"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// countRestoredClosedFlows closes a flow whose site is cut off, and lets restartOwner restart its owner.
func countRestoredClosedFlows(t *testing.T, restartOwner func(owner *testSite)) int {
	network, owner, remote, _ := newTestNetwork(t, 1)
	keptID, closedID := owner.openFlow(owner.newRequest(remote)).ID, owner.openSettledFlow(remote)
	network.partition()
	owner.closeID(closedID)
	restartOwner(owner)
	network.heal()
	network.runFor(2 * time.Second)
	expectEqual(t, "the open flow is restored", owner.Find(keptID) != nil, true)
	network.checkSymmetry()
	return owner.OwnedCount() - 1
}

func TestRestartDoesNotRestoreAFlowWhoseCloseWasLost(t *testing.T) {
	for name, restartOwner := range map[string]func(owner *testSite){
		"two crashes": func(owner *testSite) {
			for range 2 {
				owner.network.runFor(minSummaryInterval)
				owner.restart(true)
			}
		},
		"a planned reboot": (*testSite).stopAndReboot,
		"a reboot": func(owner *testSite) {
			owner.network.runFor(1500 * time.Millisecond)
			owner.reboot()
		},
	} {
		expectEqual(t, "closed flows restored after "+name, countRestoredClosedFlows(t, restartOwner), 0)
	}
}

func TestLostDiskDoesNotRestoreAFlowWhoseCloseWasLost(t *testing.T) {
	var violation error
	if countRestoredClosedFlows(t, func(owner *testSite) {
		owner.network.runFor(time.Minute)
		owner.restartWithEmptyDisk()
	}) > 0 {
		violation = errors.New("a closed flow was restored after a lost disk")
	}
	knownbug.ExpectFailure(t, 302, violation)
}

func TestClosedFlowDoesNotReturnFromASiteThatItHadLeft(t *testing.T) {
	network, previous, current, owner := newTestNetwork(t, 1)
	request := owner.newRequest(previous)
	request.Destination = mesh.Destination{Service: testService}
	id := owner.openFlow(request).ID
	network.runFor(time.Second)
	network.dropMessages(func(message testMessage) bool { return message.path.Site == previous.id })
	owner.moveID(id, newPath(current.id, 1), mesh.ReasonPathFailed)
	network.runFor(time.Second)
	owner.closeID(id)
	network.runFor(5 * time.Second)
	owner.openFlow(owner.newRequest(current))
	network.runFor(2 * maintenanceInterval)
	owner.reboot()
	network.heal()
	network.runFor(5 * time.Second)
	expectEqual(t, "the closed flow is restored", owner.Find(id) != nil, false)
	network.checkSymmetry()
}

func TestFlowDoesNotReturnAfterItsReplacementWasClosed(t *testing.T) {
	for _, destination := range []mesh.Destination{{Site: 1}, {Service: testService}} {
		network, site, _, owner := newTestNetwork(t, 1)
		request := owner.newTupleRequest(site, 1)
		request.Destination = destination
		owner.openFlow(request)
		network.runFor(time.Second)
		site.isPaused = true
		owner.restart(true)
		replacementID := owner.openFlow(request).ID
		network.runFor(5 * time.Second)
		owner.closeID(replacementID)
		site.isPaused = false
		network.runFor(5 * time.Second)
		expectEqual(t, "flow count", owner.OwnedCount(), 0)
		network.checkSymmetry()
	}
}
