package forwarder

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestPacketsFollowAnAddressThatAnEditMoves(t *testing.T) {
	for _, isOwner := range []bool{true, false} {
		m := newTestMesh(t)
		if isOwner {
			m.client.openConnection(m.server, serverTuple)
		} else {
			m.server.openConnection(m.client, serverTuple.Reverse())
		}
		m.client.decision.Path = mesh.Path{Site: 1}
		m.applyEdit("update site site-1 prefixes=10.0.1.0/24,10.0.4.0/25")
		m.client.transferPackets(m.hub, newPacket(serverTuple, ippacket.FlagACK))
	}
}

func TestInterleavedFragmentsFollowTheirFlows(t *testing.T) {
	m := newTestMesh(t)
	var first, later [][]byte
	for _, source := range []string{"10.0.3.2:1000", "10.0.3.3:1000"} {
		tuple := ippackettest.NewTuple(policy.ProtocolUDP, source, "10.0.4.2:53")
		first = append(first, ippackettest.MarkFragment(newPacket(tuple, 0, 1, 2, 3, 4), 7, 0))
		later = append(later, ippackettest.MarkFragment(ippackettest.NewPacket(tuple, 0, make([]byte, 8)), 7, 24))
	}
	m.client.injectPackets(append(first, later...)...)
	m.waitUntil("the fragments", func() bool { return len(m.server.device.written) == 4 })
	if count := m.client.countConnections(); count != 2 {
		t.Errorf("%d flows, expected 2 and none without ports", count)
	}
}

func TestPacketsLeaveASiteThatAnEditRemovesFromTheirService(t *testing.T) {
	m := newTestMesh(t)
	backup := m.addSite(2)
	m.client.decision.Path = mesh.Path{Site: 1}
	m.client.openConnection(m.hub, serviceTuple)
	m.client.decision.Path = mesh.Path{Site: 2}
	m.applyEdit("update service service-1 sites=site-2")
	m.client.transferPackets(backup, newPacket(serviceTuple, ippacket.FlagACK))
}

// preferSite2 makes the client place new flows at site 2, and the former ones of site 1 there.
func (m *testMesh) preferSite2() {
	m.client.decision.Path, m.client.decisionBySite = mesh.Path{Site: 2}, map[mesh.SiteID]mesh.Decision{1: newDecision(mesh.Path{Site: 1})}
	m.client.PathGroups().SuspendAllJoins()
}

// openFromService lets the hub open a connection to the client, which prefers the service's other site. tuple is the client's.
func (m *testMesh) openFromService(tuple policy.FiveTuple) (backup *testSite) {
	backup = m.addSite(2)
	m.preferSite2()
	m.hub.openConnection(m.client, tuple.Reverse())
	for range 2 {
		m.client.transferPackets(m.hub, newPacket(tuple, ippacket.FlagACK))
		m.advanceTime(time.Second)
	}
	return backup
}

func TestRepliesLeaveAnOwnerThatHasLeftItsServiceUntilItSendsAgain(t *testing.T) {
	m := newTestMesh(t)
	backup := m.openFromService(serviceTuple)
	reply, request := newPacket(serviceTuple, ippacket.FlagACK), newPacket(serviceTuple.Reverse(), ippacket.FlagACK)
	m.client.departedSite = 1
	m.advanceTime(100 * time.Millisecond)
	m.client.transferPackets(backup, reply)
	m.hub.transferPackets(m.client, request) // was still in flight
	m.client.transferPackets(backup, reply)
	backup.transferPackets(m.client, request)
	if count := backup.countOwnedGroups(); count != 0 {
		t.Errorf("the backup owns %d groups, expected it to follow the client's", count)
	}

	m.client.departedSite = 0
	m.advanceTime(time.Second)
	m.client.transferPackets(backup, reply)
	m.hub.transferPackets(m.client, request)
	m.client.transferPackets(m.hub, reply)
}

func TestIdleConnectionFromAServiceReturnsToItsSite(t *testing.T) {
	m := newTestMesh(t)
	m.openFromService(serviceTuple)
	m.advanceTime(3 * idleTimeout)
	packet := newPacket(serviceTuple, ippacket.FlagACK)
	m.client.decisionBySite[1] = mesh.Decision{Reason: mesh.ReasonUnreachable} // The client itself is cut off.
	m.client.injectPackets(packet)
	m.client.expectPackets(ippacket.NewUnreachableError(packet))
	m.client.waitForRelease()
	m.preferSite2()
	m.client.transferPackets(m.hub, packet)
}

func TestConnectionLeavesALostSiteAfterItsAddressHasGainedAnother(t *testing.T) {
	m := newTestMesh(t)
	backup, tuple := m.addSite(2), ippackettest.NewTuple(policy.ProtocolUDP, "10.0.3.2:1000", "10.0.1.2:80")
	m.client.decision.Path = mesh.Path{Site: 1}
	m.client.openConnection(m.hub, tuple)
	m.applyEdit("create service pair sites=site-1,site-2 prefixes=10.0.1.0/25")
	m.preferSite2()
	for range 4 {
		m.client.transferPackets(m.hub, newPacket(tuple, 0))
		m.advanceTime(time.Second)
	}
	m.client.departedSite = 1
	m.advanceTime(100 * time.Millisecond)
	m.client.transferPackets(backup, newPacket(tuple, 0))
}

// The hub's host has opened the flow. The denial of the client's host comes before or after the backup takes over.
func TestGatewayThatTakesOverAFlowKeepsItsPolicyAndInitiator(t *testing.T) {
	const denial = "create policy branches action=deny match.src_prefixes=10.0.3.0/24"
	for _, protocol := range []policy.Protocol{policy.ProtocolTCP, policy.ProtocolUDP} {
		for _, order := range []string{"deny client backup", "deny backup", "client backup deny", "backup deny", "client deny backup"} {
			t.Run(fmt.Sprint(protocol, " ", order), func(t *testing.T) {
				m, tuple := newTestMesh(t), ippackettest.NewTuple(protocol, "10.0.3.2:8583", "172.16.0.2:1000")
				backup := m.openFromService(tuple)
				m.client.departedSite = 1
				m.advanceTime(time.Second)
				reply, request := newPacket(tuple, ippacket.FlagACK), newPacket(tuple.Reverse(), ippacket.FlagACK)
				for step := range strings.FieldsSeq(order) {
					switch {
					case step == "deny":
						m.applyEdit(denial)
					case step == "backup":
						backup.transferPackets(m.client, request)
					case protocol == policy.ProtocolUDP && strings.HasPrefix(order, "deny"): // Only the local host can confirm the claim.
						m.client.expectDenial(backup, reply)
					default:
						m.client.transferPackets(backup, reply)
					}
					m.advanceTime(time.Second)
				}
				m.client.transferPackets(backup, reply)
				backup.transferPackets(m.client, request)
				for s, local := range map[*testSite]policy.FiveTuple{m.client: tuple, backup: tuple.Reverse()} {
					if name := s.getPolicyName(local); name != "payment" {
						t.Errorf("the flow has the policy %s at site %d, expected payment", name, s.options.Site)
					}
				}
			})
		}
	}
}

func TestGatewayThatTakesOverAFlowKeepsAPolicyThatNoLongerMatches(t *testing.T) {
	m, tuple := newTestMesh(t), ippackettest.NewTuple(policy.ProtocolUDP, "10.0.3.2:8583", "172.16.0.2:1000")
	backup := m.openFromService(tuple)
	m.applyEdit("create policy branches action=deny match.src_prefixes=10.0.3.0/24")
	m.client.departedSite = 1
	m.applyEdit("update policy payment match.dst_ports=[1]")
	m.advanceTime(time.Second)
	m.client.expectDenial(backup, newPacket(tuple, 0))
	backup.transferPackets(m.client, newPacket(tuple.Reverse(), 0))
	m.advanceTime(time.Second)
	m.client.transferPackets(backup, newPacket(tuple, 0))
	if name := backup.getPolicyName(tuple.Reverse()); name != "payment" {
		t.Errorf("the flow has the policy %s, expected payment", name)
	}
}

func TestFlowKeepsItsInitiatorAndPolicyWhenAnEditMovesItsDestination(t *testing.T) {
	m, tuple := newTestMesh(t), replacePort(udpTuple, paymentPort)
	m.client.openConnection(m.server, tuple)
	m.client.decision.Path = mesh.Path{Site: 1}
	m.applyEdit("update site site-4 prefixes=10.0.44.0/24")
	m.advanceTime(2 * time.Second)
	m.applyEdit("update site site-1 prefixes=10.0.1.0/24,10.0.4.0/24")
	m.hub.transferPackets(m.client, newPacket(tuple.Reverse(), 0)) // The responder sends first.
	if name := m.hub.getPolicyName(tuple.Reverse()); name != "payment" {
		t.Errorf("the replies have the policy %s, expected payment", name)
	}
	m.applyEdit("update policy payment match.dst_ports=[1]")
	m.hub.transferPackets(m.client, newPacket(tuple.Reverse(), 0))
	m.applyEdit(guestDenial)
	m.expectBothEndsToDeny(m.hub, tuple)
}
