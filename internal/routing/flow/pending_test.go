package flow

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestDenialRefusesAPendingFlowByADecision(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	owner.placementReason = mesh.ReasonPending
	owner.openFlow(owner.newTupleRequest(remote, 80)) // It precedes the other in their queue.
	id := owner.openFlow(owner.newTupleRequest(remote, 445)).ID
	owner.SetConfig(network.now, configtest.ApplyText(t, network.config, "create policy shares action=deny match.dst_ports=[445]"))
	network.runFor(tickInterval)
	event := owner.getOnlyEvent(EventDecided)
	expectEqual(t, "decided flow", event.ID, id)
	expectEqual(t, "reason", event.Decision.Reason, mesh.ReasonDenied)
	expectEqual(t, "policy", event.Policy, owner.config.Policies.ByName("shares").ID)
	expectEqual(t, "close count", len(owner.listEvents(EventClosed)), 0)
	network.checkSymmetry()
}

func TestPendingFlowExpiresOnlyWithoutAClient(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	owner.placementReason = mesh.ReasonPending
	formerClient := owner.AddClient()
	var id ID
	for _, client := range []ClientID{0, owner.AddClient(), formerClient} {
		request := owner.newRequest(remote)
		request.Lease = Lease{Client: client, Duration: time.Second}
		id = owner.openFlow(request).ID
	}
	owner.RemoveClient(formerClient)
	network.runFor(4 * time.Second)
	expectEqual(t, "expired flow", owner.getOnlyEvent(EventClosed).ID, id)
	owner.placementReason = mesh.ReasonWithinSLA
	network.runFor(2 * time.Second)
	expectEqual(t, "decision count", len(owner.listEvents(EventDecided)), 2)
	expectEqual(t, "flow count after the leases", owner.OwnedCount(), 0)
}
