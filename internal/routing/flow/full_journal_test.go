package flow

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestFullJournalEntryDelaysMovesToALegacyPeerOnlyBriefly(t *testing.T) {
	network, remote, _, owner := newTestNetwork(t, 1)
	network.isLegacy = true
	var ids []ID
	for range 3 * maxJournaledFlows {
		ids = append(ids, owner.openFlow(owner.newRequest(remote)).ID)
	}
	network.runFor(time.Second)
	owner.placementUplink = 1
	for range 5 * time.Second / tickInterval {
		for index, id := range ids {
			owner.moveID(id, newPath(remote.id, mesh.UplinkIndex(1+index%2)), mesh.ReasonDrain)
		}
		owner.openFlow(owner.newRequest(remote)) // Some binding is always unacknowledged.
		network.runFor(tickInterval)
	}
	expectEqual(t, "number of flows on the drained uplink", owner.UplinkFlowCount(0), 0)
}
