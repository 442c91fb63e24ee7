package conntrack

import (
	"testing"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// The isolation of segments is a one-way denial, but no doubt about the initiator can arise under it.
func TestFlowToASharedServiceOutlastsTheRebootOfBothEnds(t *testing.T) {
	m := newTestMesh(t, 1)
	m.applyEdit("create segment guest; update site site-3 segments.guest.prefixes=10.0.3.0/24; " +
		"create service dns sites=site-4 shared_with=guest prefixes=10.9.0.53/32; " +
		"create policy dns match.segments=guest match.dst_ports=53 allow_shared_services=true")
	const guestSegment = 1
	m.routes = rib.NewStaticSegmentTable(m.Config, guestSegment)
	newGuestPacket := func(source, destination string) testPacket {
		packet := newPacket(ippackettest.NewTuple(policy.ProtocolUDP, source, destination), 0)
		packet.segment = guestSegment
		return packet
	}
	m.restart(true, m.client, m.server)
	if !m.client.transferPacket(m.server, newGuestPacket("10.0.3.2:1000", "10.9.0.53:53")) ||
		!m.server.transferPacket(m.client, newGuestPacket("10.9.0.53:53", "10.0.3.2:1000")) {
		t.Error("the query or its answer was not delivered")
	}
	if m.server.transferPacket(m.client, newGuestPacket("10.9.0.53:53", "10.0.3.2:1001")) {
		t.Error("the service has opened a flow")
	}
	if m.client.transferPacket(m.server, newGuestPacket("10.0.3.2:1000", "10.9.0.53:54")) {
		t.Error("a flow that no policy allows was delivered")
	}
}
