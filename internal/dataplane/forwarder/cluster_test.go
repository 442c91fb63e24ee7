package forwarder

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// otherMember is the further gateway of the hub's site in newClusterMesh. Site 2 is another site of their service.
const otherMember mesh.SiteID = 6

// newClusterMesh returns a mesh in which the client places new flows at the hub, and those that the hub has had at member.
func newClusterMesh(t *testing.T) (m *testMesh, member *testSite) {
	m = newTestMesh(t)
	m.applyEdit(fmt.Sprintf("create site site-6 gateway_of=site-1 public_key=%v uplinks.mpls.capacity=100Mbit uplinks.isp.capacity=100Mbit",
		configtest.SiteKey(otherMember).Public()))
	m.client.decision.Path = mesh.Path{Site: 1}
	m.client.decisionBySite = map[mesh.SiteID]mesh.Decision{1: newDecision(mesh.Path{Site: otherMember})}
	m.addSite(2)
	return m, m.addSite(otherMember)
}

func TestConnectionFollowsTheMemberThatTheRouterChose(t *testing.T) {
	m, member := newClusterMesh(t)
	request, reply := newPacket(serviceTuple, ippacket.FlagACK), newPacket(serviceTuple.Reverse(), ippacket.FlagACK)
	m.client.transferPackets(m.hub, newPacket(serviceTuple, ippacket.FlagSYN))
	member.transferPackets(m.client, newPacket(serviceTuple.Reverse(), ippacket.FlagSYN|ippacket.FlagACK))
	m.client.transferPackets(member, request)
	member.transferPackets(m.client, reply)
	if local, remote := m.client.findRoute(serviceTuple), member.findRoute(serviceTuple.Reverse()); local.Label != remote.Label || local.IsOwned {
		t.Errorf("the client follows %+v and the member %+v, expected the member's group at both ends", local, remote)
	}
}

// The router hashes the replies anew twice in 10 s, and no path fails.
func TestConnectionIsExpectedToFollowTheRouterWithinItsDwellTime(t *testing.T) {
	m, member := newClusterMesh(t)
	const thirdMember = otherMember + 1
	m.applyEdit(fmt.Sprintf("create site site-7 gateway_of=site-1 public_key=%v uplinks.mpls.capacity=100Mbit",
		configtest.SiteKey(thirdMember).Public()))
	m.client.openConnection(m.hub, serviceTuple)
	site, changeCount := m.client.findRoute(serviceTuple).Site(), 0
	for _, replying := range []*testSite{member, m.addSite(thirdMember)} {
		m.advanceTime(5 * time.Second)
		replying.transferPackets(m.client, newPacket(serviceTuple.Reverse(), ippacket.FlagACK))
		if next := m.client.findRoute(serviceTuple).Site(); next != site {
			site, changeCount = next, changeCount+1
		}
	}
	var violation error
	if changeCount > 1 {
		violation = fmt.Errorf("the connection changed its member %d times in 10 s, expected at most once", changeCount)
	}
	knownbug.ExpectFailure(t, 951, violation)
}

func TestConnectionWhoseGroupHasMovedIsNotPulledBack(t *testing.T) {
	m, member := newClusterMesh(t)
	m.client.openConnection(m.hub, serviceTuple)
	m.client.moveGroup(serviceTuple, mesh.Path{Site: otherMember}, mesh.SecondPath{})
	m.advanceTime(time.Second)
	m.hub.transferPackets(m.client, newPacket(serviceTuple.Reverse(), ippacket.FlagACK))
	m.client.transferPackets(member, newPacket(serviceTuple, ippacket.FlagACK))
}

// The connection may have been idle from its first packet. Its next one must stay at the site, whichever the client prefers.
func TestIdleConnectionLeavesADepartedMemberForAnother(t *testing.T) {
	for _, activeDuration := range []time.Duration{0, 2 * time.Second} {
		m, member := newClusterMesh(t)
		m.client.decision.Path = mesh.Path{Site: 2}
		m.hub.openConnection(m.client, serviceTuple.Reverse())
		for range activeDuration / time.Second {
			m.client.transferPackets(m.hub, newPacket(serviceTuple, ippacket.FlagACK))
			m.advanceTime(time.Second)
		}
		m.advanceTime(10 * time.Second)
		m.client.departedSite = 1
		m.advanceTime(30 * time.Second)
		for range 3 {
			m.client.injectPackets(newPacket(serviceTuple, ippacket.FlagACK))
			m.client.waitForRelease()
			m.advanceTime(time.Second)
		}
		if site := m.client.findRoute(serviceTuple).Site(); site != member.options.Site {
			t.Errorf("after %v of packets, the connection leads to site %d, expected the other member", activeDuration, site)
		}
	}
}

// Both members still have the connection in a group.
func TestRebootedGatewayWhoseHostSendsFirstSelectsTheMemberThatLastSent(t *testing.T) {
	for _, isMemberLast := range []bool{false, true} {
		m, first := newClusterMesh(t)
		last := m.hub
		if isMemberLast {
			first, last = last, first
		}
		first.openConnection(m.client, pairTuple.Reverse())
		m.advanceTime(5 * time.Second)
		last.transferPackets(m.client, newPacket(pairTuple.Reverse(), 0))
		m.rebootSites(m.client)
		packet := newPacket(pairTuple, 0)
		m.client.injectPackets(packet)
		m.client.waitForRelease()
		if site := m.client.findRoute(pairTuple).Site(); site != last.options.Site {
			t.Fatalf("the connection leads to site %d, expected %d", site, last.options.Site)
		}
		last.expectPackets(packet)
		last.transferPackets(m.client, newPacket(pairTuple.Reverse(), 0))
		m.client.transferPackets(last, packet)
	}
}

// The other member has neither the group nor the hub's sequence numbers. The hub's path is silent.
func TestStandbyAtAnotherMemberDeliversThePacketsOfASilence(t *testing.T) {
	m, member := newClusterMesh(t)
	m.client.SetRetention(true)
	m.client.openConnection(m.hub, pairTuple)
	m.advanceTime(100 * time.Millisecond)
	route, packets := m.client.findRoute(pairTuple), newPackets(pairTuple, 20)
	standby := mesh.Standby{Path: mesh.Path{Site: otherMember, Local: 1, Remote: 1}, Policies: []uint32{route.Policy}, ResendTime: m.client.readTime()}
	m.client.SetUplinkSockets(route.Paths.Primary.Local, nil)
	m.client.injectPackets(packets[:10]...)
	m.client.SetStandbys(route.Paths.Primary, []mesh.Standby{standby})
	member.expectPackets(packets[:10]...)
	m.client.transferPackets(member, packets[10:]...)
	member.transferPackets(m.client, newPacket(pairTuple.Reverse(), 0))
}
