package forwarder

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

const guestDenial = "create policy guests action=deny match.src_prefixes=10.0.3.0/24"

// denyClient activates, at sites alone, a version that denies the flows from the client's site to the server's.
func (m *testMesh) denyClient(sites ...*testSite) {
	m.activateVersion(configtest.Apply(m.t, m.Config, configtest.NewOperation(m.t, config.ActionCreate, config.KindPolicy, "guests",
		"action=deny", "sites=site-3", "match.dst_prefixes=10.0.4.0/24")), sites...)
}

func TestOpeningEndDeniesAndReportsIt(t *testing.T) {
	m := newTestMesh(t)
	m.denyClient(m.client)
	packet := newPacket(serverTuple, ippacket.FlagSYN)
	m.client.injectPackets(packet, packet)
	m.client.expectPackets(ippacket.NewProhibitedError(packet))
	m.client.injectPackets(packet)
	m.client.expectDrops(DropDenied, 3)
	if sent := m.client.ReadStatistics().Sent.Packets; sent != 0 {
		t.Errorf("%d packets were sent, expected none", sent)
	}
	m.activateVersion(configtest.Apply(t, m.client.routes.Config, configtest.NewOperation(t, config.ActionDelete, config.KindPolicy, "guests")),
		m.client)
	m.advanceTime(time.Second)
	m.client.transferPackets(m.server, packet)
}

func TestDeniedFlowIsReportedOnceForAllItsPackets(t *testing.T) {
	for _, isInbound := range []bool{false, true} {
		m := newTestMesh(t)
		enforcing, tuple := m.client, serverTuple
		if isInbound {
			enforcing, tuple = m.server, serverTuple.Reverse()
		}
		var events []flow.Event
		enforcing.options.OnEvent = func(event flow.Event) {
			if event.Decision.Reason == mesh.ReasonDenied {
				events = append(events, event)
			}
		}
		m.denyClient(enforcing)
		m.areRecordsLost = true
		packet := newPacket(serverTuple, ippacket.FlagSYN)
		m.client.injectPackets(packet, packet, packet)
		enforcing.expectDrops(DropDenied, 3)
		m.advanceTime(3 * time.Second)
		if len(events) != 1 || events[0].Inbound != isInbound || events[0].Tuple.FiveTuple() != tuple ||
			events[0].Decision.Reason != mesh.ReasonDenied || events[0].Policy != enforcing.routes.Policies.ByName("guests").ID {
			t.Errorf("events %+v, expected one denial of %v by guests, with Inbound %t", events, tuple, isInbound)
		}
	}
}

func TestReceivingEndDeniesWithoutARecord(t *testing.T) {
	m := newTestMesh(t)
	m.denyClient(m.server)
	m.areRecordsLost = true
	unrelatedError := ippacket.NewUnreachableError(newPacket(replacePort(serverTuple, 81).Reverse(), ippacket.FlagSYN))
	m.client.injectPackets(newPacket(serverTuple, ippacket.FlagSYN), newPacket(replacePort(udpTuple, 2000), 0), unrelatedError)
	m.server.expectDrops(DropDenied, 3)
	m.areRecordsLost = false
	m.advanceTime(2 * time.Second)
	if written, tracked := len(m.server.device.written), m.server.countConnections(); written != 0 || tracked != 0 {
		t.Errorf("the server's host got %d packets and its gateway has %d connections, expected none", written, tracked)
	}
}

func TestDenialAdmitsRepliesAndTheirErrors(t *testing.T) {
	m := newTestMesh(t)
	m.denyClient(m.client, m.server)
	request := ippackettest.NewTuple(policy.ProtocolTCP, "10.0.4.2:50000", "10.0.3.2:22")
	m.server.openConnection(m.client, request)
	m.client.transferPackets(m.server, newPacket(request.Reverse(), 0), ippacket.NewUnreachableError(newPacket(request, 0)))
	m.advanceTime(3 * idleTimeout) // The client's site could not open the connection again.
	m.client.transferPackets(m.server, newPacket(request.Reverse(), 0, 1))
}

func TestEditAtEitherEndCutsBothDirectionsOfEstablishedFlow(t *testing.T) {
	for _, end := range []string{"client", "server"} {
		for _, protocol := range []policy.Protocol{policy.ProtocolTCP, policy.ProtocolUDP} {
			t.Run(end+" "+protocol.String(), func(t *testing.T) {
				m, tuple := newTestMesh(t), serverTuple
				tuple.Protocol = protocol
				m.client.openConnection(m.server, tuple)
				enforcing := map[string]*testSite{"client": m.client, "server": m.server}[end]
				m.denyClient(enforcing)
				for round := range uint64(5) {
					m.server.injectPackets(newPacket(tuple.Reverse(), 0))
					enforcing.expectDrops(DropDenied, 2*round+1)
					m.client.injectPackets(newPacket(tuple, 0))
					enforcing.expectDrops(DropDenied, 2*round+2)
					m.advanceTime(idleTimeout / 2)
				}
				if count := len(m.client.device.written) + len(m.server.device.written); count != 0 {
					t.Errorf("%d packets reached a host, expected none", count)
				}
				m.advanceTime(idleTimeout + 2*time.Second)
				if count := enforcing.ReadStatistics().FlowCount; count != 0 && protocol == policy.ProtocolUDP {
					t.Errorf("%d idle connections remain", count)
				}
			})
		}
	}
}

func TestServerCannotResumeDeniedConnection(t *testing.T) {
	m := newTestMesh(t)
	m.denyClient(m.client)
	m.server.injectPackets(newPacket(serverTuple.Reverse(), 0))
	m.client.expectDrops(DropDenied, 1)
}

func TestGatewayThatCatchesUpOnlyRelays(t *testing.T) {
	m := newTestMesh(t)
	m.hub.isCatchingUp = true
	m.restartSites(m.hub)
	m.client.decision.Path = relayedPath
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagSYN))

	m.client.decision.Path = mesh.Path{Site: 1}
	m.client.injectPackets(newPacket(serviceTuple, ippacket.FlagSYN))
	m.hub.expectDrops(DropCatchingUp, 1)
	m.hub.injectPackets(newPacket(serviceTuple.Reverse(), ippacket.FlagSYN))
	m.hub.expectDrops(DropCatchingUp, 2)
	if count := len(m.hub.device.written) + len(m.client.device.written); count != 0 {
		t.Errorf("%d packets reached a host, expected none", count)
	}

	m.hub.isCatchingUp = false
	m.advanceCores()
	m.client.transferPackets(m.hub, newPacket(serviceTuple, ippacket.FlagSYN))
}

// denyServerPort denies the port of serverTuple at both ends.
func (m *testMesh) denyServerPort() {
	m.activateVersion(configtest.Apply(m.t, m.Config, configtest.NewOperation(m.t, config.ActionCreate, config.KindPolicy, "closed",
		"action=deny", fmt.Sprint("match.dst_ports=", serverTuple.Destination.Port()))), m.client, m.server)
}

// Later fragments pass a denial, so the first one must not, wherever the sender splits the packet.
func TestFirstFragmentOfDeniedPacketIsNeverDelivered(t *testing.T) {
	segment := ippackettest.NewSegment(serverTuple, byte(ippacket.FlagSYN))
	for _, length := range []int{0, 8, 16} {
		t.Run(fmt.Sprint(length, " bytes of the TCP header"), func(t *testing.T) {
			m := newTestMesh(t)
			m.denyServerPort()
			fragment := ippackettest.MarkFragment(ippackettest.NewPacket(serverTuple, 0, segment[:length]), 7, 0)
			m.client.injectPackets(fragment)
			m.sendFromClient(directPath, encodePayload(fragment)) // as a gateway that lacks the denial would
			for _, end := range []*testSite{m.server, m.client} {
				m.waitUntil("the drop of the fragment", func() bool {
					drops := end.ReadStatistics().Drops
					return drops[DropDenied]+drops[DropMalformed] == 1 || len(m.server.device.written) > 0
				})
			}
			if count := len(m.server.device.written); count != 0 {
				t.Errorf("%d fragments reached the server's host, expected none", count)
			}
		})
	}
}

func TestErrorOfAllowedFlowReachesNoDeniedHost(t *testing.T) {
	m := newTestMesh(t)
	m.denyClient(m.client, m.server)
	request := newPacket(ippackettest.NewTuple(policy.ProtocolTCP, "10.0.4.2:50000", "10.0.3.2:22"), ippacket.FlagSYN)
	m.server.transferPackets(m.client, request)
	misaddressed := ippacket.NewUnreachableError(request)
	misaddressed[19] = 9 // the last byte of the destination
	m.client.injectPackets(misaddressed)
	m.sendFromClient(directPath, encodePayload(misaddressed))
	m.waitUntil("the drop of the error at both ends", func() bool {
		return m.client.ReadStatistics().Drops[DropDenied]+m.server.ReadStatistics().Drops[DropDenied] == 2 || len(m.server.device.written) > 0
	})
	if count := len(m.server.device.written); count != 0 {
		t.Errorf("%d errors reached another host of the server's site, expected none", count)
	}
}

func TestDeniedSiteCannotReportOnTheFlowOfAnotherSite(t *testing.T) {
	m := newTestMesh(t)
	m.denyClient(m.client, m.server)
	m.server.decision.Path = mesh.Path{Site: 1}
	request := newPacket(ippackettest.NewTuple(policy.ProtocolTCP, "10.0.4.2:50000", "10.0.1.2:22"), ippacket.FlagSYN)
	m.server.transferPackets(m.hub, request)
	report := ippacket.NewUnreachableError(request)
	report[14] = 3 // moves the source to the client's site
	m.sendFromClient(directPath, encodePayload(report))
	m.waitUntil("a verdict", func() bool {
		return m.server.ReadStatistics().Drops[DropDenied] > 0 || len(m.server.device.written) > 0
	})
	if count := len(m.server.device.written); count != 0 {
		t.Errorf("%d errors of the denied site reached the server's host, expected none", count)
	}
}

func TestFlowResumesInBothDirectionsAfterItsDenialIsDeleted(t *testing.T) {
	m := newTestMesh(t)
	m.client.openConnection(m.server, udpTuple)
	m.applyEdit(guestDenial)
	m.rebootSites(m.server)
	m.server.expectDenial(m.client, newPacket(udpTuple.Reverse(), 0))
	m.server.expectPackets(ippacket.NewProhibitedError(newPacket(udpTuple.Reverse(), 0)))
	m.applyEdit("delete policy guests")
	m.client.transferPackets(m.server, newPacket(udpTuple, 0))
	m.server.transferPackets(m.client, newPacket(udpTuple.Reverse(), 0))
}

func TestRepeatedDenialEndsAFlowThatItsResponderResumed(t *testing.T) {
	for _, isClientLagging := range []bool{false, true} {
		m := newTestMesh(t)
		m.client.openConnection(m.server, udpTuple)
		m.applyEdit(guestDenial)
		if isClientLagging {
			m.activateVersion(configtest.ApplyText(t, m.Config, "delete policy guests"), m.server)
			m.server.expectDenial(m.client, newPacket(udpTuple.Reverse(), 0))
		}
		m.applyEdit("delete policy guests")
		for _, restartedSites := range [][]*testSite{nil, {m.client, m.server}, {m.server}, {m.client}} {
			m.restartSites(restartedSites...)
			m.server.transferPackets(m.client, newPacket(udpTuple.Reverse(), 0))
		}
		m.applyEdit(guestDenial)
		m.expectBothEndsToDeny(m.server, udpTuple)
	}
}

// expectBothEndsToDeny fails unless each end itself drops the packets of its host. The responder of the client's tuple sends first.
func (m *testMesh) expectBothEndsToDeny(responder *testSite, tuple policy.FiveTuple) {
	m.t.Helper()
	for _, end := range []*testSite{responder, m.client} {
		tuple = tuple.Reverse()
		previousCount := end.ReadStatistics().Drops[DropDenied]
		end.injectPackets(newPacket(tuple, ippacket.FlagACK))
		end.expectDrops(DropDenied, previousCount+1)
	}
}
