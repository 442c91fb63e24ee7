package forwarder

import (
	"errors"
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
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// In highPortTuple the server has the higher port.
var highPortTuple = replacePort(serverTuple, 50051)

// applyEdit activates an operation in the form "action kind name change..." at every site.
func (m *testMesh) applyEdit(operation string) {
	m.config = configtest.Apply(m.t, m.config, configtest.ParseOperations(m.t, operation)...)
	for _, s := range m.sites {
		s.table.SetConfig(m.now, rib.NewStaticTable(m.config))
	}
	m.advanceTime(2 * sweepInterval)
}

func (s *testSite) openConnection(server *testSite, tuple policy.FiveTuple) {
	s.mesh.t.Helper()
	s.transferPackets(server, newPacket(tuple, ippacket.FlagSYN))
	server.transferPackets(s, newPacket(tuple.Reverse(), ippacket.FlagSYN|ippacket.FlagACK))
	s.mesh.advanceTime(2 * sweepInterval)
}

// expectDenial fails unless one of the two sites drops packet as denied.
func (s *testSite) expectDenial(receiver *testSite, packet []byte) {
	s.mesh.t.Helper()
	countDenials := func() uint64 {
		return s.ReadStatistics().Drops[DropDenied] + receiver.ReadStatistics().Drops[DropDenied]
	}
	deniedCount, received := countDenials(), receiver.ReadStatistics().Received
	s.injectPackets(packet)
	s.mesh.waitUntil("a denial", func() bool { return countDenials() > deniedCount || receiver.ReadStatistics().Received != received })
	if countDenials() == deniedCount {
		s.mesh.t.Fatalf("the packet %x was delivered, expected a denial", packet)
	}
}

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
	m.advanceTime(2 * sweepInterval)
	m.server.openConnection(m.client, serverTuple.Reverse())
	m.client.expectDenial(m.server, newPacket(serverTuple, ippacket.FlagSYN))
	m.server.transferPackets(m.client, newEcho(echoTuple.Reverse(), echoRequest))
	m.client.transferPackets(m.server, newEcho(echoTuple, echoReply))
	m.client.expectDenial(m.server, newEcho(echoTuple, echoRequest))
	m.sendFromClient(directPath, newEcho(echoTuple, echoRequest)) // as a gateway that lacks the denial would
	m.server.expectDrops(DropDenied, 1)
}

func TestNewConnectionOnAnOldTupleGetsItsOwnDecision(t *testing.T) {
	const sequenceOffset = 24
	m := newTestMesh(t)
	other := m.addSite(2)
	m.client.decision.Path = mesh.Path{Site: 1}
	m.client.openConnection(m.hub, serviceTuple)
	m.client.decision.Path = mesh.Path{Site: 2}
	packet := newPacket(serviceTuple, ippacket.FlagSYN)
	m.client.transferPackets(m.hub, packet) // a retransmission
	packet[sequenceOffset]++
	m.client.transferPackets(other, packet)
	m.advanceTime(2 * sweepInterval)
	m.client.transferPackets(other, newPacket(serviceTuple, ippacket.FlagACK))
	if entryCount, flowCount := m.client.ReadStatistics().FlowCount, m.client.table.OwnedCount(); entryCount != 1 || flowCount != 1 {
		t.Errorf("%d entries and %d flows, expected 1 of each", entryCount, flowCount)
	}
}

func TestRepliesThroughTheOtherGatewayKeepPolicyAndVerdict(t *testing.T) {
	m, tuple := newTestMesh(t), ippackettest.NewTuple(policy.ProtocolUDP, "10.0.3.2:1000", "172.16.0.2:8583")
	backup := m.addSite(2)
	m.advanceTime(time.Minute)
	m.client.decision.Path, backup.decision = mesh.Path{Site: 1}, m.server.decision
	m.client.transferPackets(m.hub, newPacket(tuple, 0))
	backup.transferPackets(m.client, newPacket(tuple.Reverse(), 0))
	if name := findFlow(backup.table, backup.cache.findEntry(tuple.Reverse())).Group().Policy.Name; name != "payment" {
		t.Errorf("the replies have the policy %s, expected payment", name)
	}
	m.applyEdit("update policy payment match.dst_ports=[1]")
	m.applyEdit("create policy guests action=deny match.src_prefixes=10.0.3.0/24")
	backup.expectDenial(m.client, newPacket(tuple.Reverse(), 0))
	m.client.expectDenial(backup, newPacket(tuple, 0))
}

func TestOtherGatewayAdmitsTheRepliesOfADeniedHost(t *testing.T) {
	for _, protocol := range []policy.Protocol{policy.ProtocolTCP, policy.ProtocolUDP} {
		m, tuple := newTestMesh(t), serviceTuple
		tuple.Protocol = protocol
		m.client.options.HasLeftService = func(_ mesh.Time, site mesh.SiteID, _ *config.Service) bool { return site == 1 }
		backup := m.addSite(2)
		m.applyEdit("create policy branches action=deny match.src_prefixes=10.0.3.0/24 match.dst_ports=[80]")
		m.advanceTime(time.Minute)
		m.hub.decision, backup.decision, m.client.decision.Path = m.server.decision, m.server.decision, mesh.Path{Site: 2}
		m.hub.openConnection(m.client, tuple.Reverse())
		m.client.expectDenial(backup, newPacket(tuple, ippacket.FlagACK))
		if protocol == policy.ProtocolUDP {
			backup.expectDenial(m.client, newPacket(tuple.Reverse(), 0))
			m.advanceTime(sweepInterval)
		}
		m.waitUntil("the answer", func() bool { return !backup.cache.findEntry(tuple.Reverse()).isDenied })
		m.client.transferPackets(backup, newPacket(tuple, ippacket.FlagACK))
	}
}

func TestRestartedGatewayRecoversTheInitiatorOfAnIdleConnection(t *testing.T) {
	for _, source := range []string{"10.0.3.2:1000", "10.0.3.2:40000"} {
		m, tuple := newTestMesh(t), ippackettest.NewTuple(policy.ProtocolTCP, source, "10.0.4.2:80")
		m.client.openConnection(m.server, tuple)
		info := m.server.table.FindByTuple(tuple.Reverse()).Info()
		m.server.connections.deleteKey(info.Tuple)
		m.server.control.openTime = m.now
		m.server.HandleFlowEvent(flow.Event{Info: info, Kind: flow.EventBound, Time: m.now})
		m.waitUntil("the initiator", func() bool { return m.server.connections.findInitiator(info.Tuple) == 3 })
	}
}

// Its packets equal those of a denied connection that its server resumes, so passing them would break the denial.
func TestAllowedConnectionThatBothGatewaysForgotIsReset(t *testing.T) {
	m := newTestMesh(t)
	m.denyClient(m.client, m.server)
	m.server.openConnection(m.client, serverTuple.Reverse())
	m.forgetConnection()
	packet := newPacket(serverTuple.Reverse(), ippacket.FlagACK)
	m.server.injectPackets(packet)
	m.server.expectPackets(ippacket.NewTCPReset(packet))
}

// forgetConnection leaves both ends without a record, as the loss of both disks does.
func (m *testMesh) forgetConnection() {
	for _, s := range []*testSite{m.client, m.server} {
		e := s.control.sweepQueue[0]
		s.deleteEntry(m.now, s.table, e)
		s.connections.deleteKey(e.key)
	}
	m.advanceTime(2 * idleTimeout)
}

// checkResumptionByServer returns an error if the server of a connection from a low port can resume it under a denial, after loseRecords.
func checkResumptionByServer(t *testing.T, loseRecords func(*testMesh)) error {
	m := newTestMesh(t)
	m.client.openConnection(m.server, highPortTuple)
	loseRecords(m)
	m.denyClient(m.client, m.server)
	m.server.expectDenial(m.client, newPacket(highPortTuple.Reverse(), ippacket.FlagACK))
	if e := m.client.cache.findEntry(highPortTuple); e != nil {
		m.waitUntil("the answer", func() bool { return e.control.origin.state == originQueried })
		if !e.isDenied {
			return errors.New("both gateways admit a denied connection")
		}
	}
	return nil
}

func TestServerWithAnEphemeralPortResumesNothingAfterAJointCrash(t *testing.T) {
	if err := checkResumptionByServer(t, (*testMesh).forgetConnection); err != nil {
		t.Error(err)
	}
}

func TestLaggingEndCutsOffAFlowThatItsOwnerClosedFirst(t *testing.T) {
	m, tuple := newTestMesh(t), serverTuple
	tuple.Protocol = policy.ProtocolUDP
	m.client.openConnection(m.server, tuple)
	m.denyClient(m.client)
	m.advanceTime(sweepInterval)
	m.server.expectDenial(m.client, newPacket(tuple.Reverse(), 0))
	m.denyClient(m.server)
	m.advanceTime(2 * sweepInterval)
	m.server.expectDenial(m.client, newPacket(tuple.Reverse(), 0))
	if count := m.server.ReadStatistics().Drops[DropDenied]; count != 1 {
		t.Errorf("the responder's gateway denied %d packets, expected 1", count)
	}
}

func TestConnectionOutlastsAnySilence(t *testing.T) {
	m := newTestMesh(t)
	m.denyClient(m.client, m.server)
	m.server.openConnection(m.client, serverTuple.Reverse())
	m.now = m.now.Add(30 * 24 * time.Hour)
	m.advanceTime(2 * idleTimeout)
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagACK))
}

// The server's gateway lacks the denial, so it binds the flow of a server that has the higher port.
func TestBindingOfALaggingGatewayResumesNoDeniedConnection(t *testing.T) {
	for clientPort, serverPort := range map[int]int{700: 2049, 40001: 50051} {
		m := newTestMesh(t)
		m.denyClient(m.client)
		tuple := ippackettest.NewTuple(policy.ProtocolTCP, fmt.Sprint("10.0.4.2:", serverPort), fmt.Sprint("10.0.3.2:", clientPort))
		m.server.expectDenial(m.client, newPacket(tuple, ippacket.FlagACK))
		m.advanceTime(2 * sweepInterval)
		m.server.expectDenial(m.client, newPacket(tuple, ippacket.FlagACK))
	}
}

func TestConnectionThatItsDeniedServerResumesGetsABinding(t *testing.T) {
	m := newTestMesh(t)
	m.denyClient(m.client, m.server)
	m.server.openConnection(m.client, serverTuple.Reverse())
	_ = m.server.table.Close(m.now, m.server.table.FindByTuple(serverTuple.Reverse()).Info().ID)
	m.advanceTime(2 * idleTimeout)
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagACK))
	m.advanceTime(sweepInterval / 2)
	if bound := m.client.table.FindByTuple(serverTuple); bound == nil || !bound.Info().Inbound {
		t.Error("the server's gateway has no binding of the connection")
	}
}

func TestGatewayThatLostItsRecordAsksBeforeALaterDenialEndsItsConnection(t *testing.T) {
	m := newTestMesh(t)
	m.server.openConnection(m.client, serverTuple.Reverse())
	m.advanceTime(2 * idleTimeout)
	m.server.connections.deleteKey(flow.NewTupleKey(serverTuple.Reverse()))
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagACK))
	m.server.transferPackets(m.client, newPacket(serverTuple.Reverse(), ippacket.FlagACK))
	m.advanceTime(2 * sweepInterval)
	m.denyClient(m.client, m.server)
	m.advanceTime(sweepInterval)
	m.waitUntil("the answer", func() bool { e := m.server.cache.findEntry(serverTuple.Reverse()); return e == nil || !e.isDenied })
	m.server.transferPackets(m.client, newPacket(serverTuple.Reverse(), ippacket.FlagACK))
}

func TestGatewayThatLostItsRecordDeliversToAHostThatOnlyListens(t *testing.T) {
	m := newTestMesh(t)
	m.server.openConnection(m.client, serverTuple.Reverse())
	m.advanceTime(2 * idleTimeout)
	m.server.connections.deleteKey(flow.NewTupleKey(serverTuple.Reverse()))
	m.denyClient(m.client, m.server)
	m.advanceTime(sweepInterval)
	for range 3 {
		previous := m.server.ReadStatistics().Drops
		m.client.injectPackets(newPacket(serverTuple, ippacket.FlagACK))
		m.waitUntil("a verdict", func() bool { return len(m.server.device.written) > 0 || m.server.ReadStatistics().Drops != previous })
		m.advanceTime(sweepInterval)
	}
	var violation error
	if len(m.server.device.written) == 0 {
		violation = errors.New("the segments of an allowed connection were dropped")
	}
	knownbug.ExpectFailure(t, 523, violation)
}
