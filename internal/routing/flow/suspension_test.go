package flow

import (
	"errors"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/wire"
)

// removeSuspensions makes message what the second release reads from it.
func removeSuspensions(message []byte) {
	header, records, err := wire.ParseFlowUpdate(message, nil)
	if err != nil || wire.MessageType(message[0]) != wire.MessageFlowUpdate {
		return
	}
	var writer wire.FlowUpdateWriter
	writer.Reset(header)
	for _, record := range records {
		record.Dwell.IsSuspended, record.Dwell.IsLongLived = false, record.Dwell.IsSuspended // It keeps the length of the record.
		writer.AppendRecord(&record)
	}
	copy(message, writer.Bytes())
}

func TestSiteOfTheSecondReleaseSendsNoPacketOfASuspendedFlow(t *testing.T) {
	network, owner, remote, _ := newTestNetwork(t, 1)
	network.isLegacy = true
	network.dropMessages(func(message testMessage) bool {
		removeSuspensions(message.payload)
		return false
	})
	id := owner.openSettledFlow(remote)
	owner.SetConfig(network.now, configtest.ApplyText(t, network.config, "update policy voice transports=[cellular]"))
	network.runFor(dwellTime + 2*time.Second)
	expectEqual(t, "suspension at the owner", owner.Find(id).Info().IsSuspended, true)
	var violation error
	if bindings := remote.listFlows(); len(bindings) > 0 && !bindings[0].IsSuspended {
		violation = errors.New("the remote site still sends on the forbidden path")
	}
	knownbug.ExpectFailure(t, 337, violation)
}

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
