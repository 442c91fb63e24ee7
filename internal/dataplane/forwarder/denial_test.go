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
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// denyClient activates, at sites alone, a version that denies the flows from the client's site to the server's.
func (m *testMesh) denyClient(sites ...*testSite) {
	m.activateVersion(configtest.Apply(m.t, m.config, configtest.NewOperation(m.t, config.ActionCreate, config.KindPolicy, "guests",
		"action=deny", "sites=site-3", "match.dst_prefixes=10.0.4.0/24")), sites...)
}

func (m *testMesh) activateVersion(version *config.Config, sites ...*testSite) {
	for _, s := range sites {
		s.version = version
		s.table.SetConfig(m.now, rib.NewStaticTable(version))
	}
	m.advanceCores()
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
	m.activateVersion(configtest.Apply(t, m.client.version, configtest.NewOperation(t, config.ActionDelete, config.KindPolicy, "guests")),
		m.client)
	m.advanceTime(sweepInterval)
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
		enforcing.options.OnDenial = func(event flow.Event) { events = append(events, event) }
		m.denyClient(enforcing)
		m.areBindingsDelayed = true
		packet := newPacket(serverTuple, ippacket.FlagSYN)
		m.client.injectPackets(packet, packet, packet)
		enforcing.expectDrops(DropDenied, 3)
		m.advanceTime(3 * sweepInterval)
		if len(events) != 1 || events[0].Inbound != isInbound || events[0].Tuple.FiveTuple() != tuple ||
			events[0].Decision.Reason != mesh.ReasonDenied || events[0].Policy != enforcing.version.Policies.ByName("guests").ID {
			t.Errorf("events %+v, expected one denial of %v by guests, with Inbound %t", events, tuple, isInbound)
		}
	}
}

func TestReceivingEndDeniesWithoutABinding(t *testing.T) {
	m := newTestMesh(t)
	m.denyClient(m.server)
	m.areBindingsDelayed = true
	unrelatedError := ippacket.NewUnreachableError(newPacket(replacePort(serverTuple, 81).Reverse(), ippacket.FlagSYN))
	m.client.injectPackets(newPacket(serverTuple, ippacket.FlagSYN), newPacket(replacePort(serverTuple, 2000), 0), unrelatedError)
	m.server.expectDrops(DropDenied, 3)
	m.areBindingsDelayed = false
	m.advanceTime(2 * sweepInterval)
	if written, owned := len(m.server.device.written), m.client.table.OwnedCount(); written != 0 || owned != 0 {
		t.Errorf("the server's host got %d packets and the client owns %d flows, expected none", written, owned)
	}
}

func TestDenialAdmitsRepliesAndTheirErrors(t *testing.T) {
	m := newTestMesh(t)
	m.denyClient(m.client, m.server)
	request := ippackettest.NewTuple(policy.ProtocolTCP, "10.0.4.2:50000", "10.0.3.2:22")
	m.server.transferPackets(m.client, newPacket(request, ippacket.FlagSYN))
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
				m.client.transferPackets(m.server, newPacket(tuple, ippacket.FlagSYN))
				m.server.transferPackets(m.client, newPacket(tuple.Reverse(), 0))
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
				if count := enforcing.ReadStatistics().FlowCount; count != 0 {
					t.Errorf("%d idle entries remain", count)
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
	m.advanceCores()
	m.client.decision.Path = relayedPath
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagSYN))

	m.client.decision.Path = mesh.Path{Site: 1}
	m.client.injectPackets(newPacket(serviceTuple, ippacket.FlagSYN))
	m.hub.expectDrops(DropCatchingUp, 1)
	m.hub.injectPackets(newPacket(serviceTuple.Reverse(), ippacket.FlagSYN)) // The binding gives it a path.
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
	m.activateVersion(configtest.Apply(m.t, m.config, configtest.NewOperation(m.t, config.ActionCreate, config.KindPolicy, "closed",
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
			m.sendFromClient(directPath, fragment) // as a gateway that lacks the denial would
			for _, end := range []*testSite{m.server, m.client} {
				m.waitUntil("the drop of the fragment", func() bool {
					m.advanceTime(originQueryInterval) // Without TCP flags, the fragment waits for an origin query.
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
	m.sendFromClient(directPath, misaddressed)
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
	m.sendFromClient(directPath, report)
	m.waitUntil("a verdict", func() bool {
		return m.server.ReadStatistics().Drops[DropDenied] > 0 || len(m.server.device.written) > 0
	})
	if count := len(m.server.device.written); count != 0 {
		t.Errorf("%d errors of the denied site reached the server's host, expected none", count)
	}
}

// The server's gateway stands for one that missed the cut-off, and so opens a flow for the replies.
func TestFlowResumesInBothDirectionsAfterItsDenialIsDeleted(t *testing.T) {
	m, tuple := newTestMesh(t), serverTuple
	tuple.Protocol = policy.ProtocolUDP
	m.client.openConnection(m.server, tuple)
	m.denyClient(m.client, m.server)
	m.advanceTime(2 * sweepInterval)
	m.server.deleteEntry(m.now, m.server.table, m.server.cache.findEntry(tuple.Reverse()))
	m.server.expectDenial(m.client, newPacket(tuple.Reverse(), 0))
	m.advanceTime(2 * sweepInterval)
	if m.client.table.FindByTuple(tuple) == nil {
		t.Fatal("the client's gateway has no binding")
	}
	m.activateVersion(configtest.ApplyText(t, m.client.version, "delete policy guests"), m.client, m.server)
	m.advanceTime(2 * sweepInterval)
	m.client.transferPackets(m.server, newPacket(tuple, 0))
	m.server.transferPackets(m.client, newPacket(tuple.Reverse(), 0))
}

func TestRepeatedDenialEndsAFlowThatItsResponderResumed(t *testing.T) {
	for _, isClientLagging := range []bool{false, true} {
		m, tuple := newTestMesh(t), serverTuple
		tuple.Protocol = policy.ProtocolUDP
		const denial = "create policy guests action=deny match.src_prefixes=10.0.3.0/24"
		m.client.openConnection(m.server, tuple)
		m.applyEdit(denial)
		if isClientLagging { // so that it still has its entry when the binding arrives
			m.activateVersion(configtest.ApplyText(t, m.config, "delete policy guests"), m.server)
			m.advanceTime(2 * sweepInterval)
			m.server.expectDenial(m.client, newPacket(tuple.Reverse(), 0))
			m.advanceTime(sweepInterval)
			m.server.version = nil
		}
		m.applyEdit("delete policy guests")
		m.server.transferPackets(m.client, newPacket(tuple.Reverse(), 0))
		m.advanceTime(2 * sweepInterval)
		m.applyEdit(denial)
		for s, local := range map[*testSite]policy.FiveTuple{m.client: tuple, m.server: tuple.Reverse()} {
			if !s.hasCutOff(local) {
				t.Errorf("site %d has not cut off the flow; the client lagged: %v", s.options.Site, isClientLagging)
			}
		}
	}
}

// restartForwarder leaves s with its flow table and the file of cut-off flows, as a restart does once the peer has returned its flows.
func (s *testSite) restartForwarder() {
	var saved []cutOffRecord
	for range 2 { // The first snapshot may have waited for a writer.
		for len(s.control.cutOffs.snapshots) > 0 {
			saved = <-s.control.cutOffs.snapshots
		}
		s.mesh.advanceTime(cutOffSaveInterval)
	}
	for _, e := range s.control.sweepQueue {
		if !e.control.isDeleted {
			s.deleteEntry(s.mesh.now, s.table, e)
		}
	}
	s.control.unbound, s.control.savedCutOffs = unboundInitiators{}, saved
	s.isLANOpen.Store(false)
	s.mesh.advanceCores()
}

func TestRepeatedDenialEndsAFlowThatItsResponderResumedBeforeARestart(t *testing.T) {
	m, tuple := newTestMesh(t), serverTuple
	tuple.Protocol = policy.ProtocolUDP
	const denial = "create policy guests action=deny match.src_prefixes=10.0.3.0/24"
	m.client.openConnection(m.server, tuple)
	m.applyEdit(denial)
	m.applyEdit("delete policy guests")
	for _, restartedSites := range [][]*testSite{nil, {m.client, m.server}, {m.server}, {m.client}} {
		for _, s := range restartedSites {
			s.restartForwarder()
		}
		m.server.transferPackets(m.client, newPacket(tuple.Reverse(), 0))
		m.advanceTime(2 * sweepInterval)
	}
	m.applyEdit(denial)
	if !m.client.hasCutOff(tuple) || !m.server.hasCutOff(tuple.Reverse()) {
		t.Error("a gateway has not cut off the flow")
	}
}
