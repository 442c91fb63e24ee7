package forwarder

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
)

// listOutages returns each loss of processes after which at least one end still knows its connections.
func listOutages(other mesh.SiteID) map[string]func(*testMesh) {
	return map[string]func(*testMesh){
		"both restart":       func(m *testMesh) { m.restartSites(m.client, m.sites[other]) },
		"both restart twice": func(m *testMesh) { m.restartSites(m.client, m.sites[other]); m.restartSites(m.client, m.sites[other]) },
		"client reboots":     func(m *testMesh) { m.rebootSites(m.client) },
		"other end reboots":  func(m *testMesh) { m.rebootSites(m.sites[other]) },
	}
}

func TestDenialEndsAFlowWhoseGatewaysStoppedAfterItsFirstPacket(t *testing.T) {
	for name, applyOutage := range listOutages(4) {
		t.Run(name, func(t *testing.T) {
			m := newTestMesh(t)
			m.client.transferPackets(m.server, newPacket(udpTuple, 0))
			applyOutage(m)
			m.server.transferPackets(m.client, newPacket(udpTuple.Reverse(), 0))
			m.advanceTime(time.Second)
			m.applyEdit(guestDenial)
			m.expectBothEndsToDeny(m.server, udpTuple)
		})
	}
}

// The client's host could not open the connection. It may be the only one to send, or the last.
func TestAllowedConnectionSurvivesAnOutageUnderAOneWayDenial(t *testing.T) {
	for name, applyOutage := range listOutages(4) {
		for _, silence := range []time.Duration{0, 2 * idleTimeout} {
			for _, isServerFirst := range []bool{false, true} {
				t.Run(fmt.Sprint(name, ", silence ", silence, ", server first: ", isServerFirst), func(t *testing.T) {
					m := newTestMesh(t)
					m.server.openConnection(m.client, serverTuple.Reverse())
					m.advanceTime(silence)
					applyOutage(m)
					m.denyClient(m.client, m.server)
					m.advanceTime(silence)
					if isServerFirst {
						m.server.transferPackets(m.client, newPacket(serverTuple.Reverse(), ippacket.FlagACK))
					}
					m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagACK))
					m.server.transferPackets(m.client, newPacket(serverTuple.Reverse(), ippacket.FlagACK))
				})
			}
		}
	}
}

func TestAllowedConnectionSurvivesACrashOfBothGatewaysAfterItsSYN(t *testing.T) {
	m := newTestMesh(t)
	m.server.transferPackets(m.client, newPacket(serverTuple.Reverse(), ippacket.FlagSYN))
	m.restartSites(m.client, m.server)
	m.denyClient(m.client, m.server)
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagSYN|ippacket.FlagACK))
	m.server.transferPackets(m.client, newPacket(serverTuple.Reverse(), ippacket.FlagACK))
}

func TestFlowKeepsItsPathThroughAnOutage(t *testing.T) {
	for name, applyOutage := range listOutages(4) {
		t.Run(name, func(t *testing.T) {
			m := newTestMesh(t)
			m.client.openConnection(m.server, udpTuple)
			m.client.moveGroup(udpTuple, secondPath, mesh.SecondPath{})
			m.advanceTime(time.Second)
			applyOutage(m)
			m.client.transferPackets(m.server, newPacket(udpTuple, 0))
			m.server.transferPackets(m.client, newPacket(udpTuple.Reverse(), 0))
			m.client.expectCounters(secondPath, mesh.DataCounters{Sent: 1, Received: 1, Expected: 1})
		})
	}
}

func TestFlowKeepsTheSiteOfItsServiceThroughAnOutage(t *testing.T) {
	for name, applyOutage := range listOutages(1) {
		for protocol, silence := range map[policy.Protocol]time.Duration{policy.ProtocolUDP: 0, policy.ProtocolTCP: 3 * idleTimeout} {
			for _, isOpenedByService := range []bool{false, true} {
				t.Run(fmt.Sprint(name, ", ", protocol, ", opened by the service: ", isOpenedByService), func(t *testing.T) {
					m, tuple := newTestMesh(t), serviceTuple
					m.addSite(2)
					tuple.Protocol, m.client.decision.Path = protocol, mesh.Path{Site: 1}
					if isOpenedByService {
						m.hub.openConnection(m.client, tuple.Reverse())
					} else {
						m.client.openConnection(m.hub, tuple)
					}
					applyOutage(m)
					m.preferSite2()
					m.advanceTime(silence)
					m.client.transferPackets(m.hub, newPacket(tuple, ippacket.FlagACK))
				})
			}
		}
	}
}

// Site 1 still has the connection, whose host has moved to site 2.
func TestRebootedGatewayFollowsTheSiteThatSends(t *testing.T) {
	m := newTestMesh(t)
	backup := m.addSite(2)
	m.hub.openConnection(m.client, pairTuple.Reverse())
	backup.transferPackets(m.client, newPacket(pairTuple.Reverse(), 0))
	m.restartSites(m.client)
	m.client.transferPackets(backup, newPacket(pairTuple, 0))
	for _, sender := range []*testSite{backup, m.hub} {
		m.rebootSites(m.client)
		sender.transferPackets(m.client, newPacket(pairTuple.Reverse(), 0))
		m.client.transferPackets(sender, newPacket(pairTuple, 0))
	}
}

func TestPacketsThatWaitForASilentSiteAreRefused(t *testing.T) {
	m := newTestMesh(t)
	m.server.stopForwarder()
	packet := newPacket(serverTuple, ippacket.FlagACK)
	m.client.injectPackets(packet)
	m.advanceTime(queryTimeout + time.Second)
	m.client.expectPackets(ippacket.NewUnreachableError(packet))
	m.restartSites(m.server)
	m.client.transferPackets(m.server, packet)
}
