package flow

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestFailoverOnSlowPathIsRepeatedWithinItsRoundTrip(t *testing.T) {
	const roundTrip = 600 * time.Millisecond
	network, owner, remote, _ := newTestNetwork(t, 1)
	id := owner.openSettledFlow(remote)
	owner.measuredRoundTrip = roundTrip
	network.partition()
	owner.moveID(id, newPath(remote.id, 1), mesh.ReasonPathFailed)
	network.runFor(oneWayDelay)
	network.getDelays = func(testMessage) []time.Duration { return []time.Duration{roundTrip / 2} }
	network.runFor(maxFailoverTimeout + tickInterval + roundTrip)
	expectEqual(t, "move events", len(owner.listEvents(EventMoved)), 1)
}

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
