package forwarder

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestSuspendedFlowCarriesNoPacketInEitherDirection(t *testing.T) {
	m := newTestMesh(t)
	request, reply := newPacket(serverTuple, 0), newPacket(serverTuple.Reverse(), 0)
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagSYN))
	info := m.client.table.FindByTuple(serverTuple).Info()
	edit := "update policy " + m.config.Policies.ByID(info.Policy).Name + " transports="
	m.activateVersion(configtest.ApplyText(t, m.config, edit+"[cellular]"), m.client)
	m.advanceTime(mesh.MinDwellTime + 2*time.Second)
	m.advanceTime(2 * idleTimeout) // The owner cannot see whether the server sends.
	m.client.injectPackets(request)
	m.client.expectDrops(DropUnreachable, 1)
	m.server.injectPackets(reply)
	m.server.expectDrops(DropUnreachable, 1)

	m.activateVersion(configtest.ApplyText(t, m.client.version, edit+"[private,broadband]"), m.client)
	m.advanceTime(2 * time.Second)
	m.client.transferPackets(m.server, request)
	m.server.transferPackets(m.client, reply)
	if id := m.client.table.FindByTuple(serverTuple).Info().ID; id != info.ID {
		t.Errorf("the tuple has flow %d, expected %d", id, info.ID)
	}
}

func TestResponderOfARefusedFlowNeverBecomesItsInitiator(t *testing.T) {
	m := newRecordingMesh(t, t.TempDir())
	m.client.transferPackets(m.server, newPacket(udpTuple, 0))
	m.waitUntil("the record", func() bool { return m.server.control.initiators.file.writtenCount.Load() > 0 })
	m = m.crashAndRestart(m.server)
	m.server.decision = mesh.Decision{Reason: mesh.ReasonUnreachable}
	for round := range 3 * idleTimeout / bindingTimeout {
		m.server.injectPackets(newPacket(udpTuple.Reverse(), 0))
		m.advanceCores()
		if initiator := m.server.cache.findEntry(udpTuple.Reverse()).initiator; initiator != 3 {
			t.Fatalf("after %v the initiator is %d, expected 3", round*bindingTimeout, initiator)
		}
		m.advanceTime(bindingTimeout)
	}
}
