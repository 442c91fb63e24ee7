package forwarder

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/dataplane/tundevice"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/units"
)

var (
	serverTuple  = ippackettest.NewTuple(policy.ProtocolTCP, "10.0.3.2:1000", "10.0.4.2:80")
	serviceTuple = ippackettest.NewTuple(policy.ProtocolTCP, "10.0.3.2:1000", "172.16.0.2:80")
	udpTuple     = ippackettest.NewTuple(policy.ProtocolUDP, "10.0.3.2:1000", "10.0.4.2:80")
	secondPath   = mesh.Path{Site: 4, Local: 1, Remote: 1}
	relayedPath  = mesh.Path{Site: 4, Relay: 1, RelayOut: 1, Remote: 1}
)

// newPacket has a wrong checksum, which no gateway may change.
func newPacket(tuple policy.FiveTuple, flags ippacket.TCPFlags, data ...byte) []byte {
	const checksumOffset = 16
	segment := ippackettest.NewSegment(tuple, byte(flags))
	segment[checksumOffset] = 1
	return ippackettest.NewPacket(tuple, 0, append(segment, data...))
}

// newPackets returns distinct packets whose sizes both repeat and vary.
func newPackets(tuple policy.FiveTuple, count int) (packets [][]byte) {
	for index := range count {
		packets = append(packets, newPacket(tuple, 0, bytes.Repeat([]byte{byte(index)}, 100+min(index, 30)/3%3*200)...))
	}
	return packets
}

func replacePort(tuple policy.FiveTuple, port uint16) policy.FiveTuple {
	tuple.Destination = netip.AddrPortFrom(tuple.Destination.Addr(), port)
	return tuple
}

func TestBothDirectionsFollowEveryMove(t *testing.T) {
	m := newTestMesh(t)
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagSYN))
	for _, path := range []mesh.Path{secondPath, relayedPath} {
		m.client.moveGroup(serverTuple, path, mesh.SecondPath{})
		m.advanceTime(time.Second)
		m.client.transferPackets(m.server, newPackets(serverTuple, tundevice.MaxSegmentCount)...)
		m.server.transferPackets(m.client, newPackets(serverTuple.Reverse(), 5)...)
		m.client.expectCounters(path, mesh.DataCounters{Sent: tundevice.MaxSegmentCount, Received: 5, Expected: 5})
	}
}

func TestPacketsWaitInOrderForTheDecision(t *testing.T) {
	m := newTestMesh(t)
	m.client.decision = mesh.Decision{Reason: mesh.ReasonPending}
	packets := newPackets(serverTuple, maxHeldPacketCount+3)
	m.client.injectPackets(packets...)
	m.advanceTime(2 * time.Second)
	m.client.expectDrops(DropQueueFull, 3)
	m.client.decision = mesh.Decision{Path: secondPath, Reason: mesh.ReasonWithinSLA}
	m.server.expectPackets(packets[:maxHeldPacketCount]...)
	m.client.waitForRelease()
}

func TestRefusalIsReportedAndRetried(t *testing.T) {
	m := newTestMesh(t)
	m.client.decision = mesh.Decision{Reason: mesh.ReasonUnreachable}
	packet := newPacket(serverTuple, ippacket.FlagSYN)
	m.client.injectPackets(packet, packet)
	m.client.expectPackets(ippacket.NewUnreachableError(packet))
	m.client.injectPackets(packet)
	m.client.expectDrops(DropUnreachable, 3)
	m.client.decision = mesh.Decision{Path: secondPath, Reason: mesh.ReasonWithinSLA}
	m.advanceTime(time.Second)
	m.client.transferPackets(m.server, packet)
}

func TestAddressesOutsideThePrefixesAreDropped(t *testing.T) {
	m := newTestMesh(t)
	foreignSource := newPacket(ippackettest.NewTuple(policy.ProtocolTCP, "10.0.5.2:1", "10.0.4.2:80"), 0)
	unknownDestination := newPacket(ippackettest.NewTuple(policy.ProtocolTCP, "10.0.3.2:1", "192.0.2.1:80"), 0)
	packets := [][]byte{foreignSource, unknownDestination, {0x45}}
	m.client.injectPackets(packets...)
	// The server must not rely on the checks of the sending gateway.
	for _, packet := range packets {
		m.sendFromClient(relayedPath, encodePayload(packet))
	}
	for _, site := range []*testSite{m.client, m.server} {
		for _, cause := range []DropCause{DropForeignSource, DropNoRoute, DropMalformed} {
			site.expectDrops(cause, 1)
		}
	}
	// Nor does it relay, because it is not a relay.
	m.sendFromClient(mesh.Path{Site: 1, Relay: 4}, encodePayload(newPacket(serviceTuple, 0)))
	m.server.expectDrops(DropNoRoute, 2)
	m.client.transferPackets(m.server, newPacket(serverTuple, 0))
}

func TestStrayPacketIsReportedWithItsSender(t *testing.T) {
	m := newTestMesh(t)
	var reports []StrayPacket
	m.server.options.OnStrayPacket = func(_ mesh.Time, packet StrayPacket) { reports = append(reports, packet) }
	tuple := ippackettest.NewTuple(policy.ProtocolTCP, "10.0.3.2:1", "192.0.2.1:80")
	for range 2 {
		m.sendFromClient(relayedPath, encodePayload(newPacket(tuple, 0)))
	}
	m.server.expectDrops(DropNoRoute, 2)
	m.server.strays.publishPackets(0, m.server.options.OnStrayPacket)
	if len(reports) == 0 || reports[0] != (StrayPacket{Sender: 3, Destination: tuple.Destination.Addr()}) {
		t.Errorf("reports %+v, expected one from site 3 for %v", reports, tuple.Destination.Addr())
	}
}

func TestFragmentsAndICMPErrorsFollowTheirFlow(t *testing.T) {
	m := newTestMesh(t)
	first := ippackettest.MarkFragment(newPacket(serverTuple, 0, 1, 2, 3, 4), 7, 0)
	m.client.transferPackets(m.server, first, ippackettest.MarkFragment(ippackettest.NewPacket(serverTuple, 0, make([]byte, 8)), 7, 24))
	m.server.transferPackets(m.client, ippacket.NewUnreachableError(first))
	if clientCount, serverCount := m.client.countConnections(), m.server.countConnections(); clientCount != 1 || serverCount != 1 {
		t.Errorf("the client has %d connections and the server %d, expected 1 each", clientCount, serverCount)
	}
}

func TestFragmentThatOvertakesTheFirstOneSharesItsVerdict(t *testing.T) {
	m := newTestMesh(t)
	m.applyEdit("create policy sip match.dst_ports=[80]")
	m.applyEdit("create policy guests action=deny match.src_prefixes=10.0.3.0/24")
	first := ippackettest.MarkFragment(newPacket(udpTuple, 0, 1, 2, 3, 4), 7, 0)
	later := ippackettest.MarkFragment(ippackettest.NewPacket(udpTuple, 0, make([]byte, 8)), 7, 24)
	m.client.injectPackets(later, first)
	m.server.expectPackets(first, later)
}

func TestMSSIsClamped(t *testing.T) {
	m := newTestMesh(t)
	newSYN := func(mss int) []byte {
		return ippackettest.NewPacket(serverTuple, 0, ippackettest.NewSegment(serverTuple, byte(ippacket.FlagSYN), 2, 4, byte(mss>>8), byte(mss)))
	}
	m.client.injectPackets(newSYN(1460))
	const expectedMSS, checksumLowByte = DefaultMTU - 40, 37
	expected := newSYN(expectedMSS)
	expected[checksumLowByte] = 1460 - expectedMSS
	m.server.expectPackets(expected)
}

func TestRepliesFollowTheSiteThatSendsForAService(t *testing.T) {
	m := newTestMesh(t)
	tuple, gateways := serviceTuple.Reverse(), []*testSite{m.hub, m.addSite(2)}
	for _, gateway := range append(gateways, gateways...) {
		gateway.transferPackets(m.client, newPacket(tuple, 0))
		m.advanceTime(2 * time.Second)
		m.client.transferPackets(gateway, newPacket(tuple.Reverse(), 0))
	}
}

func TestRepliesFollowTheHeaderBeforeAnyRecord(t *testing.T) {
	m := newTestMesh(t)
	m.areRecordsLost, m.client.decision.Path = true, secondPath
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagSYN))
	m.advanceTime(2 * time.Second)
	m.server.transferPackets(m.client, newPacket(serverTuple.Reverse(), ippacket.FlagSYN|ippacket.FlagACK))
	m.client.expectCounters(secondPath, mesh.DataCounters{Sent: 1, Received: 1, Expected: 1})

	m.client.moveGroup(serverTuple, relayedPath, mesh.SecondPath{})
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagACK))
	m.server.transferPackets(m.client, newPacket(serverTuple.Reverse(), ippacket.FlagACK))
	m.client.expectCounters(relayedPath, mesh.DataCounters{Sent: 1, Received: 1, Expected: 1})
	if count := m.server.countOwnedGroups(); count != 0 {
		t.Errorf("the server owns %d groups, expected 0", count)
	}
}

func TestNewFlowsJoinAnOpenGroupWithoutTheCore(t *testing.T) {
	m := newTestMesh(t)
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagSYN))
	for port := range uint16(100) {
		m.client.injectPackets(newPacket(replacePort(serverTuple, 2000+port), ippacket.FlagSYN))
	}
	if sentCount := m.client.ReadStatistics().Sent.Packets; sentCount != 101 || m.client.placementCount != 1 {
		t.Errorf("%d packets were sent after %d placements, expected 101 after 1", sentCount, m.client.placementCount)
	}
}

func TestPendingFlowIsClassifiedAgainAfterAnEdit(t *testing.T) {
	m := newTestMesh(t)
	m.client.decision = mesh.Decision{Reason: mesh.ReasonPending}
	packet := newPacket(serverTuple, ippacket.FlagSYN)
	m.client.injectPackets(packet)
	m.advanceTime(time.Second)
	m.denyClient(m.client)
	m.client.expectPackets(ippacket.NewProhibitedError(packet))
}

// openMember opens the flow of an API client on secondPath, under the policy "payment".
func (m *testMesh) openMember(tuple policy.FiveTuple) *pathgroup.Member {
	groups := m.client.PathGroups()
	class := pathgroup.Class{Destination: mesh.Destination{Site: 4}, Policy: m.Config.Policies.ByName("payment").ID}
	group, err := groups.OpenGroup(m.Now, class, pathgroup.Placement{Decision: newDecision(secondPath), Urgency: mesh.Urgent})
	if err != nil {
		m.t.Fatal(err)
	}
	description := pathgroup.Member{ID: groups.AllocateMemberID(), Key: conntrack.NewKey(mesh.DefaultSegment, tuple), Rate: units.Mbit}
	member, err := groups.AddMember(m.Now, group, description, mesh.Urgent)
	if err != nil {
		m.t.Fatal(err)
	}
	m.client.HandleGroupEvent(&pathgroup.Event{Kind: pathgroup.EventJoined, Group: group, Member: member})
	m.advanceTime(time.Second)
	return member
}

func TestPacketsTakeTheFlowOfAnAPIClient(t *testing.T) {
	for _, isServerFirst := range []bool{false, true} {
		m := newTestMesh(t)
		member := m.openMember(udpTuple)
		m.client.decision, m.server.decision = mesh.Decision{Reason: mesh.ReasonUnreachable}, mesh.Decision{Reason: mesh.ReasonUnreachable}
		for range 2 { // The connection expires in between.
			if isServerFirst {
				m.server.transferPackets(m.client, newPacket(udpTuple.Reverse(), 0))
			}
			m.client.transferPackets(m.server, newPacket(udpTuple, 0))
			if route := m.client.findRoute(udpTuple); route.Paths.Primary != secondPath || m.client.getPolicyName(udpTuple) != "payment" {
				t.Errorf("the connection has the route %+v, expected that of the member", route)
			}
			m.advanceTime(2 * idleTimeout)
		}
		if member.Group() == nil {
			t.Error("the member has ended with its connection")
		}
	}
}

func TestGroupMeasuresItsRateAndIdleStateExpires(t *testing.T) {
	m := newTestMesh(t)
	m.client.transferPackets(m.server, newPacket(udpTuple, 0))
	m.advanceTime(idleTimeout - 5*time.Second)
	packet := newPacket(udpTuple.Reverse(), 0)
	m.server.transferPackets(m.client, newPacket(udpTuple.Reverse(), 0, make([]byte, 1000-len(packet))...))
	m.advanceTime(time.Second)
	if rate := m.client.PathGroups().GetUplinkLoad(0).Rate; rate != 8000 {
		t.Errorf("rate %v after 1,000 bytes in a second, expected 8kbit", rate)
	}
	for _, step := range []struct {
		duration      time.Duration
		expectedCount int
	}{{idleTimeout - 5*time.Second, 1}, {10 * time.Second, 0}} {
		m.advanceTime(step.duration)
		for _, count := range []int{m.client.countOwnedGroups(), m.client.ReadStatistics().FlowCount, m.server.ReadStatistics().FlowCount} {
			if count != step.expectedCount {
				t.Errorf("%d groups or connections after a further %v, expected %d", count, step.duration, step.expectedCount)
			}
		}
	}
}

func TestFastFlowGetsAGroupWithoutASecondPathUntilItSlows(t *testing.T) {
	for _, hasNeighbor := range []bool{false, true} {
		m, neighbor := newTestMesh(t), replacePort(udpTuple, 81)
		large := slices.Repeat([][]byte{newPacket(udpTuple, 0, make([]byte, 1000)...)}, 100)
		for range 4 {
			if hasNeighbor {
				m.client.transferPackets(m.server, newPacket(neighbor, 0))
			}
			for range 3 {
				m.client.transferPackets(m.server, large...)
			}
			m.advanceTime(time.Second)
		}
		group := m.client.PathGroups().FindGroup(m.Now, m.client.findRoute(udpTuple).Handle)
		if group.Class().MayHaveSecondPath || group.Label != m.server.findRoute(udpTuple.Reverse()).Label ||
			hasNeighbor && m.client.findRoute(neighbor).Handle == group.Handle {
			t.Errorf("the flow has the group %+v, expected one of its own at both ends, without a second path", group)
		}
		if m.advanceTime(fastGroupTimeout + time.Second); !group.Class().MayHaveSecondPath {
			t.Error("the idle flow may have no second path")
		}
	}
}

func TestIdleConnectionKeepsItsServiceSiteUntilClosed(t *testing.T) {
	m := newTestMesh(t)
	m.client.decision.Path = mesh.Path{Site: 1}
	m.client.openConnection(m.hub, serviceTuple)
	m.preferSite2()
	m.advanceTime(3 * idleTimeout)
	m.client.transferPackets(m.hub, newPacket(serviceTuple, ippacket.FlagFIN))
	m.hub.transferPackets(m.client, newPacket(serviceTuple.Reverse(), ippacket.FlagFIN))
	if m.advanceTime(idleTimeout); m.client.countConnections() != 0 {
		t.Error("the closed connection remains")
	}
}

func TestServerResumesConnectionUnderItsPolicy(t *testing.T) {
	m := newTestMesh(t)
	tuple := replacePort(serverTuple, paymentPort).Reverse()
	m.server.transferPackets(m.client, newPacket(tuple, 0))
	if name := m.server.getPolicyName(tuple); name != "payment" {
		t.Errorf("policy %q, expected payment", name)
	}
}
