package forwarder

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// In highPortTuple the server has the higher port.
var highPortTuple = replacePort(serverTuple, 50051)

func TestDeniedConnectionStaysDeniedAfterSilence(t *testing.T) {
	for _, source := range []string{"10.0.3.2:1000", "10.50.0.2:60000"} {
		for _, isIdleAtEdit := range []bool{false, true} {
			t.Run(fmt.Sprint(source, " idle at the edit: ", isIdleAtEdit), func(t *testing.T) {
				m, tuple := newTestMesh(t), ippackettest.NewTuple(policy.ProtocolTCP, source, "10.0.4.2:50051")
				m.applyEdit("create service dc sites=site-3 prefixes=10.50.0.0/24")
				m.client.openConnection(m.server, tuple)
				if isIdleAtEdit {
					m.advanceTime(2 * idleTimeout)
				}
				m.denyClient(m.client, m.server)
				m.advanceTime(2 * idleTimeout)
				m.server.expectDenial(m.client, newPacket(tuple.Reverse(), ippacket.FlagACK))
				m.client.expectDenial(m.server, newPacket(tuple, ippacket.FlagACK))
				// No gateway has seen this connection.
				m.server.expectDenial(m.client, newPacket(replacePort(tuple, 50052).Reverse(), ippacket.FlagACK))
			})
		}
	}
}

func TestEitherHostResumesAnAllowedConnectionAfterItsFlowExpired(t *testing.T) {
	m := newTestMesh(t)
	for _, tuple := range []policy.FiveTuple{serverTuple, highPortTuple} {
		m.server.openConnection(m.client, tuple.Reverse())
	}
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagFIN)) // The other direction stays open.
	m.advanceTime(2 * idleTimeout)
	m.denyClient(m.client, m.server)
	m.server.transferPackets(m.client, newPacket(serverTuple.Reverse(), ippacket.FlagACK))
	m.client.transferPackets(m.server, newPacket(highPortTuple, ippacket.FlagACK))
}

func TestOpeningPacketNeverPassesAsAReply(t *testing.T) {
	const echoReply, echoRequest = 0, 8
	echoTuple := ippackettest.NewTuple(policy.ProtocolICMP, "10.0.3.2:0", "10.0.4.2:0")
	newEcho := func(tuple policy.FiveTuple, messageType byte) []byte {
		return ippackettest.NewPacket(tuple, 0, []byte{0: messageType, 5: 1, 7: 0})
	}
	m := newTestMesh(t)
	m.client.transferPackets(m.server, newEcho(echoTuple, echoRequest))
	m.denyClient(m.client, m.server)
	m.advanceTime(2 * time.Second)
	m.server.openConnection(m.client, serverTuple.Reverse())
	m.client.expectDenial(m.server, newPacket(serverTuple, ippacket.FlagSYN))
	m.client.expectPackets(ippacket.NewProhibitedError(newPacket(serverTuple, ippacket.FlagSYN)))
	m.server.transferPackets(m.client, newEcho(echoTuple.Reverse(), echoRequest))
	m.client.transferPackets(m.server, newEcho(echoTuple, echoReply))
	m.client.expectDenial(m.server, newEcho(echoTuple, echoRequest))
	m.sendFromClient(directPath, encodePayload(newEcho(echoTuple, echoRequest))) // as a gateway that lacks the denial would
	m.server.expectDrops(DropDenied, 1)
}

func TestNewConnectionOnAnOldTupleGetsItsOwnDecision(t *testing.T) {
	const sequenceOffset = 24
	m := newTestMesh(t)
	other := m.addSite(2)
	m.client.decision.Path = mesh.Path{Site: 1}
	m.client.openConnection(m.hub, serviceTuple)
	m.preferSite2()
	packet := newPacket(serviceTuple, ippacket.FlagSYN)
	m.client.transferPackets(m.hub, packet) // a retransmission
	packet[sequenceOffset]++
	m.client.transferPackets(other, packet)
	m.advanceTime(2 * time.Second)
	m.client.transferPackets(other, newPacket(serviceTuple, ippacket.FlagACK))
	if count := m.client.ReadStatistics().FlowCount; count != 1 {
		t.Errorf("%d connections, expected 1", count)
	}
}

func TestRepliesThroughTheOtherGatewayKeepPolicyAndVerdict(t *testing.T) {
	m, tuple := newTestMesh(t), ippackettest.NewTuple(policy.ProtocolUDP, "10.0.3.2:1000", "172.16.0.2:8583")
	backup := m.addSite(2)
	m.client.decision.Path = mesh.Path{Site: 1}
	m.client.transferPackets(m.hub, newPacket(tuple, 0))
	backup.transferPackets(m.client, newPacket(tuple.Reverse(), 0))
	if name := backup.getPolicyName(tuple.Reverse()); name != "payment" {
		t.Errorf("the replies have the policy %s, expected payment", name)
	}
	m.applyEdit("update policy payment match.dst_ports=[1]")
	m.applyEdit("create policy guests action=deny match.src_prefixes=10.0.3.0/24")
	backup.expectDenial(m.client, newPacket(tuple.Reverse(), 0))
	m.client.expectDenial(backup, newPacket(tuple, 0))
}

// Its packets equal those of a denied connection that its server resumes, so passing them would break the denial.
func TestAllowedConnectionThatBothGatewaysForgotIsReset(t *testing.T) {
	m := newTestMesh(t)
	m.denyClient(m.client, m.server)
	m.server.openConnection(m.client, serverTuple.Reverse())
	m.rebootSites(m.client, m.server)
	m.advanceTime(2 * idleTimeout)
	packet := newPacket(serverTuple.Reverse(), ippacket.FlagACK)
	m.server.injectPackets(packet)
	m.server.expectPackets(ippacket.NewTCPReset(packet))
}

func TestLaggingEndCutsOffAFlowThatItsOwnerDeniedFirst(t *testing.T) {
	m, tuple := newTestMesh(t), serverTuple
	tuple.Protocol = policy.ProtocolUDP
	m.client.openConnection(m.server, tuple)
	m.denyClient(m.client)
	m.advanceTime(time.Second)
	m.server.expectDenial(m.client, newPacket(tuple.Reverse(), 0))
	m.denyClient(m.server)
	m.server.expectDenial(m.client, newPacket(tuple.Reverse(), 0))
	if count := m.server.ReadStatistics().Drops[DropDenied]; count != 1 {
		t.Errorf("the responder's gateway denied %d packets, expected 1", count)
	}
}

func TestConnectionOutlastsAnySilence(t *testing.T) {
	m := newTestMesh(t)
	m.denyClient(m.client, m.server)
	m.server.openConnection(m.client, serverTuple.Reverse())
	for _, s := range []*testSite{m.client, m.server} {
		for now := m.Now; now < m.Now.Add(3*time.Hour); now = now.Add(5 * time.Second) { // A longer step would count as a pause.
			s.Connections().Expire(now)
		}
	}
	m.Now = m.Now.Add(30 * 24 * time.Hour)
	m.restartSites(m.hub, m.client, m.server)
	m.advanceTime(2 * idleTimeout)
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagACK))
}

// The server's gateway lacks the denial, so it forwards the segments of a server that has the higher port.
func TestLaggingGatewayResumesNoDeniedConnection(t *testing.T) {
	for clientPort, serverPort := range map[int]int{700: 2049, 40001: 50051} {
		m := newTestMesh(t)
		m.denyClient(m.client)
		tuple := ippackettest.NewTuple(policy.ProtocolTCP, fmt.Sprint("10.0.4.2:", serverPort), fmt.Sprint("10.0.3.2:", clientPort))
		m.server.expectDenial(m.client, newPacket(tuple, ippacket.FlagACK))
		m.advanceTime(2 * time.Second)
		m.server.expectDenial(m.client, newPacket(tuple, ippacket.FlagACK))
	}
}

func TestSharedLANCannotPassANewFlowAsAReply(t *testing.T) {
	m := newTestMesh(t)
	m.activateVersion(configtest.ApplyText(t, m.Config, "create policy servers action=deny match.src_prefixes=172.16.0.0/24"), m.hub)
	packet := newPacket(serviceTuple.Reverse(), ippacket.FlagACK)
	m.hub.injectPackets(packet)
	m.hub.expectPackets(ippacket.NewTCPReset(packet)) // at the answer, because no time passes
	if sent, owned := m.hub.ReadStatistics().Sent.Packets, m.hub.countOwnedGroups(); sent != 0 || owned != 0 {
		t.Errorf("the hub sent %d packets and owns %d groups, expected none", sent, owned)
	}
}

func TestSiteCannotPassADeniedFlowByCallingItAReply(t *testing.T) {
	for _, tuple := range []policy.FiveTuple{serverTuple, udpTuple} {
		m := newTestMesh(t)
		m.denyClient(m.server)
		// The client's gateway repeats the claim when it is asked.
		m.client.Connections().ImportConnection(m.Now, conntrack.NewKey(mesh.DefaultSegment, tuple), mesh.InitiatorRemote, 4)
		for count := range uint64(3) {
			header := wire.FlowHeader{Initiator: mesh.InitiatorRemote, Cookie: count, IsOwned: true}
			m.sendFromClient(directPath, append(wire.AppendFlowHeader(nil, &header), newPacket(tuple, ippacket.FlagACK)...))
			m.server.expectDrops(DropDenied, 1+count)
		}
		if count := len(m.server.device.written); count != 0 {
			t.Errorf("%d packets reached the server's host, expected none", count)
		}
	}
}

func TestRemoteHostGetsTheResetOfAGatewayThatAloneDenies(t *testing.T) {
	m := newTestMesh(t)
	m.denyClient(m.client)
	packet := newPacket(serverTuple.Reverse(), ippacket.FlagACK)
	m.server.injectPackets(packet)
	m.server.expectPackets(ippacket.NewTCPReset(packet))
}
