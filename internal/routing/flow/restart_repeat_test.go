package flow

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// The holder of a flow hears nothing from the restarted owner, so it repeats its restore record.
func TestRepeatedRestoreRecordsDelayNoNewFlow(t *testing.T) {
	network, _, holder, owner := newTestNetwork(t, 1)
	owner.openFlow(owner.newTupleRequest(holder, 1))
	network.runFor(time.Second)
	network.dropMessages(func(message testMessage) bool { return message.source == owner && message.path.Site == holder.id })
	owner.restart(true)
	request := owner.newTupleRequest(holder, 2)
	request.Destination = mesh.Destination{Service: testService}
	id := owner.openFlow(request).ID
	network.runFor(restoreTimeout + 500*time.Millisecond)
	expectEqual(t, "state of the new flow", owner.Find(id).state, statePlaced)
}
