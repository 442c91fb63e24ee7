package forwarder

import (
	"testing"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestDenialEndsAFlowThatBothGatewaysForgot(t *testing.T) {
	m := newTestMesh(t)
	m.client.openConnection(m.server, udpTuple)
	m.rebootSites(m.client, m.server)
	m.server.transferPackets(m.client, newPacket(udpTuple.Reverse(), 0))
	for range 4 {
		m.advanceTime(idleTimeout / 2)
		m.client.transferPackets(m.server, newPacket(udpTuple, 0))
	}
	m.applyEdit(guestDenial)
	m.expectBothEndsToDeny(m.server, udpTuple)
}

func TestForgottenFlowStaysDeniedWhileItsHostSends(t *testing.T) {
	m := newTestMesh(t)
	m.applyEdit(guestDenial)
	m.rebootSites(m.client, m.server)
	for range 8 {
		m.expectBothEndsToDeny(m.server, udpTuple)
		m.advanceTime(idleTimeout / 3)
	}
	m.restartSites(m.client, m.server)
	m.expectBothEndsToDeny(m.server, udpTuple)
	m.advanceTime(2 * idleTimeout)
	m.server.injectPackets(newPacket(udpTuple.Reverse(), 0))
	m.waitUntil("the packet of a new flow", func() bool { return m.client.ReadStatistics().Received.Packets == 1 })
}

func TestNewFlowPassesAOneWayDenialUnlessBothGatewaysHaveLostTheirState(t *testing.T) {
	for _, rebootedSite := range []mesh.SiteID{1, 3, 4} {
		m := newTestMesh(t)
		m.denyClient(m.client, m.server)
		m.rebootSites(m.sites[rebootedSite])
		m.server.transferPackets(m.client, newPacket(udpTuple.Reverse(), 0))
		m.client.transferPackets(m.server, newPacket(udpTuple, 0))
	}
}

func TestServerWithAnEphemeralPortResumesNothingAfterAJointReboot(t *testing.T) {
	m := newTestMesh(t)
	m.client.openConnection(m.server, highPortTuple)
	m.rebootSites(m.client, m.server)
	m.advanceTime(2 * idleTimeout)
	m.denyClient(m.client, m.server)
	m.expectBothEndsToDeny(m.server, highPortTuple)
}

var pairTuple = ippackettest.NewTuple(policy.ProtocolUDP, "10.0.3.2:7000", "172.16.0.2:7000")

func TestOtherGatewayOfAPairResumesNoDeniedFlow(t *testing.T) {
	for _, hasClientRebooted := range []bool{false, true} {
		m := newTestMesh(t)
		backup := m.addSite(2)
		m.client.decision.Path = mesh.Path{Site: 1}
		m.client.openConnection(m.hub, pairTuple)
		m.applyEdit(guestDenial)
		if hasClientRebooted {
			m.rebootSites(m.client)
		}
		m.hub.expectDenial(m.client, newPacket(pairTuple.Reverse(), 0))
		for range 4 {
			m.expectBothEndsToDeny(backup, pairTuple)
			m.advanceTime(idleTimeout / 2)
		}
		m.advanceTime(2 * idleTimeout)
		backup.injectPackets(newPacket(pairTuple.Reverse(), 0))
		m.waitUntil("the packet of a new flow", func() bool { return m.client.ReadStatistics().Received.Packets > 0 })
	}
}
