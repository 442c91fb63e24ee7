package forwarder

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/units"
)

var (
	serverTuple  = ippackettest.NewTuple(policy.ProtocolTCP, "10.0.3.2:1000", "10.0.4.2:80")
	serviceTuple = ippackettest.NewTuple(policy.ProtocolTCP, "10.0.3.2:1000", "172.16.0.2:80")
	secondPath   = mesh.Path{Site: 4, Local: 1, Remote: 1}
	relayedPath  = mesh.Path{Site: 4, Relay: 1, RelayOut: 1, Remote: 1}
)

func newPacket(tuple policy.FiveTuple, flags ippacket.TCPFlags, data ...byte) []byte {
	return ippackettest.NewPacket(tuple, 0, append(ippackettest.NewSegment(tuple, byte(flags)), data...))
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
		m.client.table.Move(m.now, m.client.table.FindByTuple(serverTuple), mesh.Decision{Path: path, Reason: mesh.ReasonPathFailed})
		m.advanceTime(time.Second)
		m.client.transferPackets(m.server, newPackets(serverTuple, maxSegmentCount)...)
		m.server.transferPackets(m.client, newPackets(serverTuple.Reverse(), 5)...)
		m.client.expectCounters(path, mesh.DataCounters{Sent: maxSegmentCount, Received: 5, Expected: 5})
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
	if size := m.client.cache.quotas.usage[resourceHeldBytes].Load(); size != 0 {
		t.Errorf("%d bytes are still held", size)
	}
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
	m.advanceTime(sweepInterval)
	m.client.transferPackets(m.server, packet)
}

func TestReplyBeforeBindingOpensNoFlow(t *testing.T) {
	m := newTestMesh(t)
	m.areBindingsDelayed, m.client.decision.Path = true, secondPath
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagSYN))
	m.advanceTime(2 * time.Second)
	m.server.transferPackets(m.client, newPacket(serverTuple.Reverse(), ippacket.FlagSYN))
	m.client.expectCounters(secondPath, mesh.DataCounters{Sent: 1, Received: 1, Expected: 1})
	if count := m.server.table.OwnedCount(); count != 0 {
		t.Errorf("the server owns %d flows, expected 0", count)
	}
}

func TestFlowOfAPIClientIsUsedAndLeftOpen(t *testing.T) {
	m := newTestMesh(t)
	m.client.decision.Path = secondPath
	request := flow.Request{
		Destination: mesh.Destination{Site: 4}, Policy: m.config.Policies.Default(),
		Tuple: serverTuple, Rate: units.Mbit, Lease: flow.Lease{Client: m.client.table.AddClient()},
	}
	if _, err := m.client.table.Open(m.now, request); err != nil {
		t.Fatal(err)
	}
	m.client.decision = mesh.Decision{Reason: mesh.ReasonUnreachable}
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagSYN))
	m.advanceTime(2 * idleTimeout)
	if rate := m.client.table.UplinkRate(secondPath.Local); rate != units.Mbit {
		t.Errorf("uplink rate %v, expected the client's %v", rate, units.Mbit)
	}
}

func TestAddressesOutsideThePrefixesAreDropped(t *testing.T) {
	m := newTestMesh(t)
	foreignSource := newPacket(ippackettest.NewTuple(policy.ProtocolTCP, "10.0.5.2:1", "10.0.4.2:80"), 0)
	unknownDestination := newPacket(ippackettest.NewTuple(policy.ProtocolTCP, "10.0.3.2:1", "192.0.2.1:80"), 0)
	packets := [][]byte{foreignSource, unknownDestination, {0x45}}
	m.client.injectPackets(packets...)
	// The server must not rely on the checks of the sending gateway.
	output := m.client.newTransmitter(new(trafficCounter))
	for _, packet := range packets {
		output.sendPayload(datapath.Route{Path: relayedPath}, 0, packet)
	}
	output.flush()
	for _, site := range []*testSite{m.client, m.server} {
		for _, cause := range []DropCause{DropForeignSource, DropNoRoute, DropMalformed} {
			site.expectDrops(cause, 1)
		}
	}
	// Nor does it relay, because it is not a relay.
	output.sendPayload(datapath.Route{Path: mesh.Path{Site: 1, Relay: 4}}, 0, newPacket(serviceTuple, 0))
	output.flush()
	m.server.expectDrops(DropNoRoute, 2)
	m.client.transferPackets(m.server, newPacket(serverTuple, 0))
}

func TestFragmentsAndICMPErrorsFollowTheirFlow(t *testing.T) {
	m := newTestMesh(t)
	first := ippackettest.MarkFragment(newPacket(serverTuple, 0, 1, 2, 3, 4), 7, 0)
	m.client.transferPackets(m.server, first, ippackettest.MarkFragment(ippackettest.NewPacket(serverTuple, 0, make([]byte, 8)), 7, 24))
	m.server.transferPackets(m.client, ippacket.NewUnreachableError(first))
	if clientCount, serverCount := m.client.table.OwnedCount(), m.server.table.OwnedCount(); clientCount != 1 || serverCount != 0 {
		t.Errorf("client owns %d flows and server %d, expected 1 and 0", clientCount, serverCount)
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

func TestFlowReportsItsRateAndExpiresWhenIdle(t *testing.T) {
	m := newTestMesh(t)
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagSYN))
	m.advanceTime(idleTimeout - 5*time.Second)
	m.server.transferPackets(m.client, newPacket(serverTuple.Reverse(), 0, make([]byte, 960)...))
	m.advanceTime(sweepInterval)
	if rate := m.client.table.UplinkRate(0); rate != 8000 {
		t.Errorf("rate %v after 1,000 bytes in a second, expected 8kbit", rate)
	}
	for _, step := range []struct {
		duration      time.Duration
		expectedCount int
	}{{idleTimeout - 5*time.Second, 1}, {10 * time.Second, 0}} {
		m.advanceTime(step.duration)
		for _, count := range []int{m.client.table.OwnedCount(), m.client.ReadStatistics().FlowCount, m.server.ReadStatistics().FlowCount} {
			if count != step.expectedCount {
				t.Errorf("%d flows after a further %v, expected %d", count, step.duration, step.expectedCount)
			}
		}
	}
}

func TestIdleConnectionKeepsItsServiceSiteUntilClosed(t *testing.T) {
	m := newTestMesh(t)
	m.client.decision.Path = mesh.Path{Site: 1}
	for _, step := range []struct {
		flags         ippacket.TCPFlags
		expectedCount int
	}{{ippacket.FlagSYN, 1}, {ippacket.FlagFIN, 0}} {
		m.client.transferPackets(m.hub, newPacket(serviceTuple, step.flags))
		m.hub.transferPackets(m.client, newPacket(serviceTuple.Reverse(), step.flags))
		m.advanceTime(3 * idleTimeout)
		if count := m.client.table.OwnedCount(); count != step.expectedCount {
			t.Errorf("%d flows after TCP flags %#x, expected %d", count, step.flags, step.expectedCount)
		}
	}
}

func TestServerResumesConnectionUnderItsPolicy(t *testing.T) {
	m := newTestMesh(t)
	tuple := replacePort(serverTuple, paymentPort).Reverse()
	m.server.transferPackets(m.client, newPacket(tuple, 0))
	if selected := m.server.table.FindByTuple(tuple).Group().Policy.Name; selected != "payment" {
		t.Errorf("policy %q, expected payment", selected)
	}
}

func TestRepliesFollowTheSiteThatSendsForAService(t *testing.T) {
	m := newTestMesh(t)
	tuple, gateways := serviceTuple.Reverse(), []*testSite{m.hub, m.addSite(2)}
	m.advanceTime(2 * time.Minute)
	for _, gateway := range append(gateways, gateways...) {
		gateway.decision = m.server.decision
		gateway.transferPackets(m.client, newPacket(tuple, 0))
		m.advanceTime(2 * sweepInterval)
		m.client.transferPackets(gateway, newPacket(tuple.Reverse(), 0))
	}
}
