package flow

import (
	"testing"
	"time"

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

func TestRestartedOwnerRecoversFlowAndDwellTime(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	expected := owner.restartAfterMove(remote)
	expected.Decision.Time = network.now.Add(oneWayDelay)
	network.runFor(20 * time.Second)
	expectEqual(t, "restored flow", owner.getOnlyEvent(EventRestored).Info, expected)
	expectEqual(t, "events at the remote site", len(remote.events), 1)
	expectEqual(t, "move 30s after the last", owner.moveID(expected.ID, newPath(remote.id, 2), mesh.ReasonSLABreach), false)
	network.runFor(time.Second)
	expectEqual(t, "move 31s after the last", owner.moveID(expected.ID, newPath(remote.id, 2), mesh.ReasonSLABreach), true)

	network.runFor(OrphanTimeout)
	expectEqual(t, "close cause of the unclaimed flow", owner.getOnlyEvent(EventClosed).Cause, CauseExpired)
	network.checkSymmetry()
}

func TestTupleReopenedBeforeHandBackKeepsItsPath(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	previous := owner.restartAfterMove(remote)
	network.dropMessages(func(message testMessage) bool { return message.source == remote && !message.isAck() })
	id := owner.openFlow(owner.newTupleRequest(remote, 1)).ID
	network.runFor(300 * time.Millisecond)
	network.heal()
	network.runFor(symmetryTimeout)
	expectEqual(t, "path", owner.getOnlyEvent(EventDecided).Decision.Path, previous.Decision.Path)
	expectEqual(t, "move within the dwell time", owner.moveID(id, newPath(remote.id, 2), mesh.ReasonSLABreach), false)
	network.checkSymmetry()
}

func TestWaitForHandBackIsBounded(t *testing.T) {
	for expectedDelay, isReachable := range map[time.Duration]bool{2 * oneWayDelay: true, handBackTimeout: false} {
		network, owner, remote, _ := newTestNetwork(t, 1)
		owner.restart(true)
		remote.isPaused = !isReachable
		owner.openFlow(owner.newTupleRequest(remote, 1))
		network.runFor(2 * time.Second)
		expectEqual(t, "delay of the first decision", owner.getOnlyEvent(EventDecided).Time.Sub(startTime), expectedDelay)
		expectEqual(t, "reason of the second flow", owner.openFlow(owner.newTupleRequest(remote, 2)).Decision.Reason, mesh.ReasonWithinSLA)
	}
}

func TestRetransmittedHandBackDoesNotRestoreClosedFlow(t *testing.T) {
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
