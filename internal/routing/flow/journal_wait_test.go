package flow

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestFailoverWithinDwellTimeWaitsForOneJournalWrite(t *testing.T) {
	const flowCount = 2 * maxJournaledFlows
	network, owner, remote, _ := newTestNetwork(t, 1)
	var flow *Flow
	for range flowCount {
		flow = owner.Find(owner.openFlow(owner.newRequest(remote)).ID)
	}
	network.runFor(time.Second)
	owner.MoveGroup(network.now, flow.Group(), mesh.Decision{Path: newPath(remote.id, 1), Reason: mesh.ReasonDrain})
	network.runFor(5 * time.Second)
	network.partition()
	owner.isDiskStalled = true
	owner.OfferMove(network.now, flow.Group(), mesh.Decision{Path: newPath(remote.id, 2), Reason: mesh.ReasonPathFailed}, OfferUrgent)
	network.runFor(maxFailoverWait + tickInterval)
	expectEqual(t, "flows moved before the write", owner.UplinkFlowCount(2), 0)
	owner.isDiskStalled = false
	owner.runJobs()
	owner.isDiskStalled = true
	network.runFor(tickInterval)
	expectEqual(t, "flows moved after one write", owner.UplinkFlowCount(2), flowCount)
}
