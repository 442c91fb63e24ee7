package flow

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestFlowHasTimeToMoveBetweenItsDwellTimeAndItsSuspension(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	id := owner.openSettledFlow(remote)
	expectEqual(t, "move", owner.moveID(id, mesh.Path{Site: remote.id}, mesh.ReasonSLABreach), true)
	network.runFor(tickInterval)
	owner.SetConfig(network.now, configtest.ApplyText(t, network.config, "update policy voice transports=[cellular]"))
	network.runFor(dwellTime + 2*time.Second)
	expectEqual(t, "suspension 2 s after the dwell time", owner.Find(id).Info().IsSuspended, false)
	network.runFor(3 * time.Second)
	expectEqual(t, "suspension 5 s after the dwell time", owner.Find(id).Info().IsSuspended, true)
}

func TestUnclaimedSuspendedFlowExpiresWithoutAForwarder(t *testing.T) {
	for hasForwarder, expectedCount := range map[bool]int{false: 0, true: 1} {
		network, owner, remote, _ := newTestNetwork(t, 1)
		owner.openSettledFlow(remote)
		network.config = configtest.ApplyText(t, network.config, "update policy voice transports=[cellular]")
		owner.SetConfig(network.now, network.config)
		network.runFor(dwellTime + 2*time.Second)
		owner.restart(true)
		owner.SetHasForwarder(hasForwarder)
		network.runFor(2 * OrphanTimeout)
		expectEqual(t, "suspension at the restoration", owner.getOnlyEvent(EventRestored).IsSuspended, true)
		expectEqual(t, "flow count", owner.OwnedCount(), expectedCount)
	}
}
