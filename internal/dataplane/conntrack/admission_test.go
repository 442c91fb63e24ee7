package conntrack

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	denyClient = "create policy guests action=deny match.src_prefixes=10.0.3.0/24"
	denyServer = "create policy servers action=deny match.src_prefixes=10.0.4.0/24"
	flagACK    = ippacket.FlagACK
)

var (
	tcpTuple = ippackettest.NewTuple(policy.ProtocolTCP, "10.0.3.2:1000", "10.0.4.2:80")
	udpTuple = ippackettest.NewTuple(policy.ProtocolUDP, "10.0.3.2:5060", "10.0.4.2:5060")
)

// runRestartCases runs test for both protocols, with each way in which at most one end loses its state.
func runRestartCases(t *testing.T, test func(m *testMesh, tuple policy.FiveTuple, restart func())) {
	for name, restart := range map[string]func(*testMesh){
		"no restart":         func(*testMesh) {},
		"both ends crash":    func(m *testMesh) { m.restart(false, m.client, m.server) },
		"the client reboots": func(m *testMesh) { m.restart(true, m.client) },
		"the server reboots and then crashes": func(m *testMesh) {
			m.restart(true, m.server)
			m.restart(false, m.server)
		},
		"the server reboots": func(m *testMesh) { m.restart(true, m.server) },
	} {
		for _, tuple := range []policy.FiveTuple{tcpTuple, udpTuple} {
			t.Run(fmt.Sprint(name, ", ", tuple.Protocol), func(t *testing.T) {
				m := newTestMesh(t, 1)
				test(m, tuple, func() { restart(m) })
			})
		}
	}
}

func TestAllowedFlowOutlastsRestartsUnderAOneWayDenial(t *testing.T) {
	for _, isServerFirst := range []bool{false, true} {
		runRestartCases(t, func(m *testMesh, tuple policy.FiveTuple, restart func()) {
			m.applyEdit(denyServer)
			m.client.openFlow(m.server, tuple)
			path := m.client.findRoute(tuple).Paths.Primary
			if restart(); isServerFirst {
				m.server.expectDelivery(m.client, tuple.Reverse(), flagACK)
			}
			m.client.expectDelivery(m.server, tuple, flagACK)
			m.server.expectDelivery(m.client, tuple.Reverse(), flagACK)
			if local, remote := m.client.findRoute(tuple), m.server.findRoute(tuple.Reverse()); local.Paths.Primary != path || remote.Label != local.Label {
				m.tb.Errorf("the ends have the routes %+v and %+v, expected one group on %+v", local, remote, path)
			}
		})
	}
}

func TestDeniedFlowStaysDeniedThroughRestarts(t *testing.T) {
	runRestartCases(t, func(m *testMesh, tuple policy.FiveTuple, restart func()) {
		m.client.openFlow(m.server, tuple)
		m.applyEdit(denyClient)
		restart()
		for range 4 {
			m.server.expectDrop(m.client, tuple.Reverse(), flagACK, VerdictDeny)
			m.client.expectDrop(m.server, tuple, flagACK, VerdictDeny)
			m.Run(40 * time.Second)
		}
		m.applyEdit("delete policy guests")
		m.server.expectDelivery(m.client, tuple.Reverse(), flagACK)
	})
}

func TestCookieOutlastsTheRebootsOfBothEndsInTurn(t *testing.T) {
	m := newTestMesh(t, 1)
	m.applyEdit(denyServer)
	m.client.openFlow(m.server, tcpTuple)
	for _, g := range []*testGateway{m.server, m.client, m.server, m.client} {
		m.restart(true, g)
		for range 2 {
			m.client.expectDelivery(m.server, tcpTuple, flagACK)
			m.server.expectDelivery(m.client, tcpTuple.Reverse(), flagACK)
		}
	}
}

func TestFlowThatBothEndsForgot(t *testing.T) {
	for tuple, expected := range map[policy.FiveTuple]Verdict{tcpTuple: VerdictReset, udpTuple: VerdictDeny} {
		for _, denial := range []string{denyClient, denyServer} {
			m := newTestMesh(t, 1)
			m.client.openFlow(m.server, tuple)
			m.restart(true, m.client, m.server)
			m.server.sendPacket(newPacket(tuple.Reverse(), flagACK)) // Both ends ask, and both give the flow a group.
			for range 6 {
				m.client.expectDelivery(m.server, tuple, flagACK)
				m.server.expectDelivery(m.client, tuple.Reverse(), flagACK)
				m.Run(30 * time.Second)
			}
			if local, remote := m.client.findRoute(tuple), m.server.findRoute(tuple.Reverse()); !local.IsOwned || remote.Label != local.Label {
				t.Errorf("the ends have the routes %+v and %+v, expected the group of the lower site ID", local, remote)
			}
			m.applyEdit(denial)
			m.restart(false, m.client, m.server)
			m.client.expectDrop(m.server, tuple, flagACK, expected)
			m.server.expectDrop(m.client, tuple.Reverse(), flagACK, expected)
		}
	}
}

func TestNewUDPFlowIsInDoubtOnlyWhileBothEndsHaveJustLostTheirState(t *testing.T) {
	m := newTestMesh(t, 1)
	m.applyEdit(denyServer)
	m.restart(true, m.client)
	m.client.expectDelivery(m.server, udpTuple, 0)
	m.restart(true, m.client, m.server)
	m.client.expectDrop(m.server, udpTuple, 0, VerdictDeny)
	m.client.openFlow(m.server, tcpTuple)
	m.Run((idleTimeout + 2) * time.Second)
	m.client.expectDelivery(m.server, udpTuple, 0)
}

func TestSiteCannotPassADenialByClaimingToReply(t *testing.T) {
	for tuple, expected := range map[policy.FiveTuple]Verdict{tcpTuple: VerdictReset, udpTuple: VerdictDeny} {
		m := newTestMesh(t, 1)
		m.client.routes = m.routes // It ignores the denial, and says in headers and answers that the server's host opened the flow.
		m.applyEdit(denyClient)
		m.client.editHeader = func(header *wire.FlowHeader) { header.Initiator, header.Cookie = mesh.InitiatorRemote, 1 }
		m.client.connections.ImportConnection(m.Now, NewKey(mesh.DefaultSegment, tuple), mesh.InitiatorRemote, m.server.Site)
		m.client.expectDrop(m.server, tuple, flagACK, expected)
	}
}

func TestOpeningPacketNeverPassesAsAReply(t *testing.T) {
	m := newTestMesh(t, 1)
	m.client.routes = m.routes
	m.applyEdit(denyClient)
	m.server.openFlow(m.client, tcpTuple.Reverse())
	m.client.expectDrop(m.server, tcpTuple, ippacket.FlagSYN, VerdictDeny)
	m.client.expectDelivery(m.server, tcpTuple, flagACK) // The allowed connection is unharmed.
}

func TestDeniedFlowsNeedNoState(t *testing.T) {
	m := newTestMesh(t, 1)
	m.applyEdit(denyClient)
	m.client.expectDrop(m.server, tcpTuple, ippacket.FlagSYN, VerdictDeny)
	m.client.expectDrop(m.server, udpTuple, 0, VerdictDeny)
	if count := m.client.connections.CountConnections(); count != 0 {
		t.Errorf("%d connections, expected none", count)
	}
}

func TestICMPErrorSharesTheVerdictOfItsFlow(t *testing.T) {
	m := newTestMesh(t, 1)
	m.applyEdit(denyServer)
	report := testPacket{data: ippacket.NewUnreachableError(ippackettest.NewPacket(udpTuple, 0, ippackettest.NewSegment(udpTuple, 0))), size: 100}
	report.header.Parse(report.data)
	if m.server.transferPacket(m.client, report) {
		t.Error("the denied host's error about an unknown flow was delivered")
	}
	m.client.expectDelivery(m.server, udpTuple, 0)
	if !m.server.transferPacket(m.client, report) || m.client.connections.CountConnections() != 1 {
		t.Error("expected the error of an allowed flow to be delivered, without a connection of its own")
	}
}

func TestSegmentsDoNotShareConnections(t *testing.T) {
	m := newTestMesh(t, 1)
	m.applyEdit(denyServer)
	request, reply := newPacket(udpTuple, 0), newPacket(udpTuple.Reverse(), 0)
	request.segment = 7
	if !m.client.transferPacket(m.server, request) || m.server.delivered[0].segment != 7 {
		t.Fatal("the request did not arrive in its segment")
	}
	if m.server.transferPacket(m.client, reply) {
		t.Error("a packet of another segment passed as a reply")
	}
	if reply.segment = 7; !m.server.transferPacket(m.client, reply) {
		t.Error("the reply was not delivered")
	}
}

func TestIdleConnectionKeepsItsInitiatorAndItsSite(t *testing.T) {
	m := newTestMesh(t, 1, 1, 2)
	m.applyEdit("create policy services action=deny match.src_prefixes=172.16.0.0/24")
	tuple := ippackettest.NewTuple(policy.ProtocolTCP, "10.0.3.2:1000", "172.16.0.2:80")
	m.client.sendPacket(newPacket(tuple, ippacket.FlagSYN))
	m.Run(time.Second)
	server := m.gateways[m.client.findRoute(tuple).Site()]
	server.expectDelivery(m.client, tuple.Reverse(), ippacket.FlagSYN|flagACK)
	for round := range 8 {
		m.client.expectDelivery(server, tuple, flagACK)
		if m.Run(2 * time.Minute); m.client.findRoute(tuple) != nil {
			t.Fatal("the idle connection still has a group")
		}
		switch round {
		case 2:
			m.restart(true, m.client)
		case 5:
			server.expectDelivery(m.client, tuple.Reverse(), flagACK)
		}
	}
}
