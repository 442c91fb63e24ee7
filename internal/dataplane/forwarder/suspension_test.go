package forwarder

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestSuspendedFlowCarriesNoPacketInEitherDirection(t *testing.T) {
	m := newTestMesh(t)
	request, reply := newPacket(serverTuple, 0), newPacket(serverTuple.Reverse(), 0)
	m.client.openConnection(m.server, serverTuple)
	label := m.client.findRoute(serverTuple).Label
	edit := "update policy " + m.client.getPolicyName(serverTuple) + " transports="
	m.activateVersion(configtest.ApplyText(t, m.Config, edit+"[cellular]"), m.client)
	m.advanceTime(mesh.MinDwellTime + 2*time.Second)
	for count := range uint64(4) {
		m.client.injectPackets(request)
		m.client.expectDrops(DropUnreachable, 1+count)
		m.server.injectPackets(reply)
		m.server.expectDrops(DropUnreachable, 1+count)
		m.advanceTime(idleTimeout / 2)
	}

	m.activateVersion(configtest.ApplyText(t, m.client.routes.Config, edit+"[private,broadband]"), m.client)
	m.advanceTime(2 * time.Second)
	m.client.transferPackets(m.server, request)
	m.server.transferPackets(m.client, reply)
	if current := m.client.findRoute(serverTuple).Label; current != label {
		t.Errorf("the connection has the group %d, expected %d", current, label)
	}
}

func TestResponderOfARefusedFlowNeverBecomesItsInitiator(t *testing.T) {
	m := newTestMesh(t)
	m.sendFromClient(directPath, encodePayload(newPacket(udpTuple, 0))) // The replies need a group of the server.
	m.server.expectPackets(newPacket(udpTuple, 0))
	m.restartSites(m.server)
	m.server.decision = mesh.Decision{Reason: mesh.ReasonUnreachable}
	for count := range uint64(9) {
		m.server.injectPackets(newPacket(udpTuple.Reverse(), 0))
		m.server.expectDrops(DropUnreachable, 1+count)
		m.advanceTime(idleTimeout / 3)
	}
	m.applyEdit(guestDenial)
	m.expectBothEndsToDeny(m.server, udpTuple)
}
