package forwarder

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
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

func TestRepliesLeaveAnOwnerThatHasLeftItsService(t *testing.T) {
	m, hasLeft := newTestMesh(t), false
	m.client.options.HasLeftService = func(_ mesh.Time, site mesh.SiteID, _ *config.Service) bool { return hasLeft && site == 1 }
	backup := m.addSite(2)
	m.advanceTime(time.Minute)
	m.hub.decision, backup.decision, m.client.decision.Path = m.server.decision, m.server.decision, mesh.Path{Site: 2}
	m.hub.openConnection(m.client, serviceTuple.Reverse())
	for _, receiver := range []*testSite{backup, m.hub, backup} {
		hasLeft = receiver == backup
		m.advanceTime(2 * sweepInterval)
		m.client.transferPackets(receiver, newPacket(serviceTuple, ippacket.FlagACK))
	}
	backup.transferPackets(m.client, newPacket(serviceTuple.Reverse(), ippacket.FlagACK))
	m.advanceTime(2 * bindingTimeout)
	if backupCount, clientCount := backup.table.OwnedCount(), m.client.table.OwnedCount(); backupCount != 1 || clientCount != 0 {
		t.Errorf("the backup owns %d flows and the client %d, expected 1 and 0", backupCount, clientCount)
	}
}

func TestRepliesLeaveAnUnhealthyOwnerUnlessItStillCarriesTheFlow(t *testing.T) {
	m := newTestMesh(t)
	var unhealthyTime mesh.Time
	m.client.options.HasLeftService = func(mesh.Time, mesh.SiteID, *config.Service) bool { return false }
	m.client.options.FindUnhealthyTime = func(mesh.Time, mesh.SiteID, *config.Service) mesh.Time { return unhealthyTime }
	backup := m.addSite(2)
	m.advanceTime(time.Minute)
	m.hub.decision, backup.decision, m.client.decision.Path = m.server.decision, m.server.decision, mesh.Path{Site: 2}
	m.hub.openConnection(m.client, serviceTuple.Reverse())
	unhealthyTime = m.now
	m.advanceTime(sweepInterval)
	m.client.transferPackets(backup, newPacket(serviceTuple, ippacket.FlagACK))

	laterTuple := replacePort(serviceTuple, 2000)
	m.hub.openConnection(m.client, laterTuple.Reverse())
	m.client.transferPackets(m.hub, newPacket(laterTuple, ippacket.FlagACK))
	m.hub.transferPackets(m.client, newPacket(serviceTuple.Reverse(), ippacket.FlagACK))
	m.advanceTime(2 * sweepInterval)
	m.client.transferPackets(m.hub, newPacket(serviceTuple, ippacket.FlagACK))
}

// A restart of the owner, or a change of another service's state there, renews its report. So does a later failure.
func TestRenewedHealthReportKeepsAFlowThatAnUnhealthyOwnerOpened(t *testing.T) {
	for failoverDelay, expectedSite := range map[string]mesh.SiteID{"3s": 1, "100ms": 2} {
		m := newTestMesh(t)
		m.applyEdit("update service service-1 failover_delay=" + failoverDelay)
		var unhealthyTime mesh.Time
		m.client.options.HasLeftService = func(mesh.Time, mesh.SiteID, *config.Service) bool { return false }
		m.client.options.FindUnhealthyTime = func(mesh.Time, mesh.SiteID, *config.Service) mesh.Time { return unhealthyTime }
		backup := m.addSite(2)
		m.advanceTime(time.Minute)
		m.hub.decision, backup.decision, m.client.decision.Path = m.server.decision, m.server.decision, mesh.Path{Site: 2}
		unhealthyTime = m.now
		m.hub.openConnection(m.client, serviceTuple.Reverse())
		m.advanceTime(5 * sweepInterval)
		unhealthyTime = m.now
		m.advanceTime(2 * sweepInterval)
		m.client.transferPackets(m.sites[expectedSite], newPacket(serviceTuple, ippacket.FlagACK))
	}
}

// newMeshWithBoundOwner returns a mesh whose hub has bound serviceTuple for an hour, and the service's other site.
// The hub is unhealthy from unhealthyTime, unless that is 0.
func newMeshWithBoundOwner(t *testing.T, failoverDelay string, unhealthyTime *mesh.Time) (m *testMesh, backup *testSite) {
	m = newTestMesh(t)
	m.applyEdit("update service service-1 failover_delay=" + failoverDelay)
	m.client.options.HasLeftService = func(mesh.Time, mesh.SiteID, *config.Service) bool { return false }
	m.client.options.FindUnhealthyTime = func(mesh.Time, mesh.SiteID, *config.Service) mesh.Time { return *unhealthyTime }
	backup = m.addSite(2)
	m.hub.decision, backup.decision, m.client.decision.Path = m.server.decision, m.server.decision, mesh.Path{Site: 2}
	m.advanceTime(time.Minute)
	request := flow.Request{
		Destination: mesh.Destination{Site: 3}, Policy: m.config.Policies.Default(), Tuple: serviceTuple.Reverse(), Lease: flow.Lease{Duration: time.Hour},
	}
	if _, err := m.hub.table.Open(m.now, request); err != nil {
		t.Fatal(err)
	}
	m.advanceTime(time.Second)
	return m, backup
}

// A new process cannot tell whether a flow is older than its owner's failure.
func TestResumedFlowStaysAtASeparateSiteThatWasAlreadyUnhealthy(t *testing.T) {
	var unhealthyTime mesh.Time
	m, _ := newMeshWithBoundOwner(t, "3s", &unhealthyTime)
	unhealthyTime = m.now
	m.advanceTime(5 * sweepInterval)
	for range 3 {
		m.client.transferPackets(m.hub, newPacket(serviceTuple, ippacket.FlagACK))
		m.advanceTime(sweepInterval)
	}
}

func TestIdleConnectionLeavesTheUnhealthyMasterOfAPair(t *testing.T) {
	checkSite := func(failoverDelay string) error {
		var unhealthyTime mesh.Time
		m, backup := newMeshWithBoundOwner(t, failoverDelay, &unhealthyTime)
		m.hub.openConnection(m.client, serviceTuple.Reverse())
		m.advanceTime(5 * sweepInterval)
		unhealthyTime = m.now
		m.advanceTime(2 * idleTimeout)
		m.client.injectPackets(newPacket(serviceTuple, ippacket.FlagACK))
		m.waitUntil("the first packet", func() bool { return len(m.hub.device.written)+len(backup.device.written) > 0 })
		m.advanceTime(3 * sweepInterval)
		if site := m.client.cache.findEntry(serviceTuple).path.Site; site != 2 {
			return fmt.Errorf("with a failover_delay of %s the connection leads to site %d, expected the backup", failoverDelay, site)
		}
		return nil
	}
	if err := checkSite("100ms"); err != nil {
		t.Error(err)
	}
	knownbug.ExpectFailure(t, 635, checkSite("3s"))
}

func TestPacketsNeverShortenTheLeaseOfAClient(t *testing.T) {
	m := newTestMesh(t)
	info, err := m.client.table.Open(m.now, flow.Request{
		Destination: mesh.Destination{Site: 4}, Policy: m.config.Policies.Default(), Tuple: serverTuple, Lease: flow.Lease{Duration: 3 * idleTimeout},
	})
	if err != nil {
		t.Fatal(err)
	}
	m.client.openConnection(m.server, serverTuple)
	for _, isExpected := range []bool{true, false} {
		m.advanceTime(2 * idleTimeout)
		if exists := m.client.table.Find(info.ID) != nil; exists != isExpected {
			t.Errorf("the flow exists: %v, expected %v", exists, isExpected)
		}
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
	if count := m.client.table.OwnedCount(); count != 2 {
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

// openFromService lets the hub open a connection to the client, which prefers the service's other site.
func (m *testMesh) openFromService() (preferred *testSite) {
	preferred = m.addSite(2)
	m.advanceTime(time.Minute)
	m.hub.decision, m.client.decision.Path = m.server.decision, mesh.Path{Site: 2}
	m.hub.openConnection(m.client, serviceTuple.Reverse())
	return preferred
}

func TestIdleConnectionFromAServiceKeepsItsFlow(t *testing.T) {
	m := newTestMesh(t)
	m.openFromService()
	m.advanceTime(3 * idleTimeout)
	if count := m.hub.table.OwnedCount(); count != 1 {
		t.Fatalf("the hub owns %d flows, expected 1", count)
	}
	m.client.transferPackets(m.hub, newPacket(serviceTuple, ippacket.FlagACK))
}

func TestConnectionFromAServiceReturnsToItsSiteWithoutAFlow(t *testing.T) {
	for _, isReachable := range []bool{true, false} {
		m, hasLeft := newTestMesh(t), false
		m.client.options.HasLeftService = func(mesh.Time, mesh.SiteID, *config.Service) bool { return hasLeft }
		preferred := m.openFromService()
		_ = m.hub.table.Close(m.now, m.hub.table.FindByTuple(serviceTuple.Reverse()).Info().ID)
		m.advanceTime(2 * idleTimeout)
		m.client.decisionBySite = map[mesh.SiteID]mesh.Decision{1: {Reason: mesh.ReasonUnreachable}}
		if isReachable {
			m.client.decisionBySite[1] = mesh.Decision{Path: mesh.Path{Site: 1}, Reason: mesh.ReasonWithinSLA}
			m.client.transferPackets(m.hub, newPacket(serviceTuple, ippacket.FlagACK))
		} else { // The client itself may be cut off.
			packet := newPacket(serviceTuple, ippacket.FlagACK)
			m.client.injectPackets(packet)
			m.client.expectPackets(ippacket.NewUnreachableError(packet))
		}
		hasLeft = true
		m.advanceTime(2 * sweepInterval)
		m.client.transferPackets(preferred, newPacket(serviceTuple, ippacket.FlagACK))
	}
}

func TestGatewayThatTakesOverAFlowKeepsItsPolicyAndInitiator(t *testing.T) {
	m, hasLeft := newTestMesh(t), false
	m.client.options.HasLeftService = func(_ mesh.Time, site mesh.SiteID, _ *config.Service) bool { return hasLeft && site == 1 }
	backup, tuple := m.addSite(2), ippackettest.NewTuple(policy.ProtocolUDP, "172.16.0.2:1000", "10.0.3.2:8583")
	m.advanceTime(time.Minute)
	m.hub.decision, backup.decision, m.client.decision.Path = m.server.decision, m.server.decision, mesh.Path{Site: 2}
	m.hub.openConnection(m.client, tuple)
	hasLeft = true
	m.advanceTime(2 * sweepInterval)
	m.client.transferPackets(backup, newPacket(tuple.Reverse(), 0))
	backup.transferPackets(m.client, newPacket(tuple, 0))
	m.advanceTime(bindingTimeout + sweepInterval/2)
	m.waitUntil("the backup's flow", func() bool { return backup.table.FindByTuple(tuple) != nil })
	name, initiator := backup.table.FindByTuple(tuple).Group().Policy.Name, backup.cache.findEntry(tuple).initiator
	if name != "payment" || initiator != 2 {
		t.Errorf("the flow has the policy %s and the initiator %d, expected payment and 2", name, initiator)
	}
}

func TestRestartedGatewaySendsTheRepliesOfAServiceToItsRecordedSite(t *testing.T) {
	m, tuple := newRecordingMesh(t, t.TempDir()), serviceTuple
	tuple.Protocol, m.hub.decision = policy.ProtocolUDP, m.server.decision
	m.hub.transferPackets(m.client, newPacket(tuple.Reverse(), 0))
	m.waitUntil("the record", func() bool { return m.client.control.initiators.file.writtenCount.Load() > 0 })
	m = m.crashAndRestart(m.client)
	m.client.decision.Path = mesh.Path{Site: 2}
	m.client.decisionBySite = map[mesh.SiteID]mesh.Decision{1: {Path: mesh.Path{Site: 1}, Reason: mesh.ReasonWithinSLA}}
	m.client.transferPackets(m.hub, newPacket(tuple, 0))
}

// bindTuple gives s a flow to the client, as an idle one whose binding is sent again after the client's restart.
func (s *testSite) bindTuple(tuple policy.FiveTuple) {
	s.decision = s.mesh.server.decision
	request := flow.Request{Destination: mesh.Destination{Site: 3}, Policy: s.mesh.config.Policies.Default(), Tuple: tuple, Urgency: mesh.Urgent}
	if _, err := s.table.Open(s.mesh.now, request); err != nil {
		s.mesh.t.Fatal(err)
	}
	s.mesh.advanceTime(sweepInterval + sweepInterval/2)
}

func TestRestartedGatewayPrefersTheBindingOfTheSiteThatLastSent(t *testing.T) {
	tuple := serviceTuple
	tuple.Protocol = policy.ProtocolUDP
	packet := newPacket(tuple, 0)
	for _, order := range []string{"current stale packet", "stale packet current", "current packet stale", "stale packet"} {
		m := newRecordingMesh(t, t.TempDir())
		backup := m.addSite(2)
		m.hub.bindTuple(tuple.Reverse())
		m.hub.transferPackets(m.client, newPacket(tuple.Reverse(), 0))
		m.client.cache.findEntry(tuple).confirmInitiator(1) // as after an earlier restart
		backup.bindTuple(tuple.Reverse())
		file := m.client.control.initiators.file
		m.waitUntil("the record", func() bool {
			return file.writtenCount.Load() >= m.client.recordInitiator(m.client.cache.findEntry(tuple))
		})

		m = m.crashAndRestart(m.client)
		backup = m.addSite(2)
		receiver := m.hub // once the wait for the other binding is over
		for step := range strings.FieldsSeq(order) {
			switch step {
			case "current":
				receiver = backup
				backup.bindTuple(tuple.Reverse())
			case "stale":
				m.hub.bindTuple(tuple.Reverse())
			default:
				m.client.injectPackets(packet)
				m.advanceCores()
			}
		}
		m.advanceTime(bindingTimeout)
		receiver.expectPackets(packet)
		m.client.transferPackets(receiver, packet)
		m.hub.transferPackets(m.client, newPacket(tuple.Reverse(), 0))
		m.advanceTime(sweepInterval)
		m.client.transferPackets(m.hub, packet)
	}
}

func TestFlowKeepsItsInitiatorAndPolicyWhenAnEditMovesItsDestination(t *testing.T) {
	m, tuple := newTestMesh(t), replacePort(udpTuple, paymentPort)
	m.client.openConnection(m.server, tuple)
	m.hub.decision, m.client.decision.Path = m.server.decision, mesh.Path{Site: 1}
	m.applyEdit("update site site-4 prefixes=10.0.44.0/24")
	m.advanceTime(2 * sweepInterval)
	m.areBindingsDelayed = true // The responder's packet precedes the binding.
	m.applyEdit("update site site-1 prefixes=10.0.1.0/24,10.0.4.0/24")
	m.hub.transferPackets(m.client, newPacket(tuple.Reverse(), 0))
	if name := findFlow(m.hub.table, m.hub.cache.findEntry(tuple.Reverse())).Group().Policy.Name; name != "payment" {
		t.Errorf("the replies have the policy %s, expected payment", name)
	}
	m.areBindingsDelayed = false
	m.applyEdit("update policy payment match.dst_ports=[1]")
	m.hub.transferPackets(m.client, newPacket(tuple.Reverse(), 0))
	m.applyEdit("create policy guests action=deny match.src_prefixes=10.0.3.0/24")
	if !m.client.hasCutOff(tuple) {
		t.Error("the initiator's gateway has not cut off the flow")
	}
	m.hub.expectDenial(m.client, newPacket(tuple.Reverse(), 0))
}

func TestConnectionFromAPairWaitsOnlyTheFailoverDelayForItsLostSite(t *testing.T) {
	m := newTestMesh(t)
	m.applyEdit("update service service-1 failover_delay=100ms")
	backup := m.openFromService()
	_ = m.hub.table.Close(m.now, m.hub.table.FindByTuple(serviceTuple.Reverse()).Info().ID)
	m.advanceTime(2 * idleTimeout)
	m.client.decisionBySite = map[mesh.SiteID]mesh.Decision{1: {Reason: mesh.ReasonPending}}
	packet := newPacket(serviceTuple, ippacket.FlagACK)
	m.client.injectPackets(packet)
	m.advanceTime(300 * time.Millisecond)
	backup.expectPackets(packet)
}

func TestGatewayThatTakesOverAFlowToADeniedHostKeepsItsPolicy(t *testing.T) {
	for _, edit := range []string{"update policy payment priority=1", "update policy payment match.dst_ports=[1]"} {
		m, hasLeft := newTestMesh(t), false
		m.client.options.HasLeftService = func(_ mesh.Time, site mesh.SiteID, _ *config.Service) bool { return hasLeft && site == 1 }
		backup, tuple := m.addSite(2), ippackettest.NewTuple(policy.ProtocolUDP, "172.16.0.2:1000", "10.0.3.2:8583")
		m.applyEdit("create policy branches action=deny match.src_prefixes=10.0.3.0/24")
		m.advanceTime(time.Minute)
		m.hub.decision, backup.decision, m.client.decision.Path = m.server.decision, m.server.decision, mesh.Path{Site: 2}
		m.hub.openConnection(m.client, tuple)
		hasLeft = true
		m.applyEdit(edit)
		m.client.expectDenial(backup, newPacket(tuple.Reverse(), 0))
		backup.injectPackets(newPacket(tuple, 0))
		m.waitUntil("the answer", func() bool { return !backup.cache.findEntry(tuple).isDenied }) // No time passes.
		if name := backup.table.FindByTuple(tuple).Group().Policy.Name; name != "payment" {
			t.Errorf("after %q the flow has the policy %s, expected payment", edit, name)
		}
	}
}

func TestDenialOfTheResponderJustAfterASwitchoverEndsNoFlow(t *testing.T) {
	m, hasLeft := newTestMesh(t), false
	m.client.options.HasLeftService = func(_ mesh.Time, site mesh.SiteID, _ *config.Service) bool { return hasLeft && site == 1 }
	backup, tuple := m.addSite(2), ippackettest.NewTuple(policy.ProtocolUDP, "172.16.0.2:1000", "10.0.3.2:53")
	m.advanceTime(time.Minute)
	m.hub.decision, backup.decision, m.client.decision.Path = m.server.decision, m.server.decision, mesh.Path{Site: 2}
	m.hub.openConnection(m.client, tuple)
	hasLeft = true
	m.advanceTime(2 * sweepInterval)
	m.client.transferPackets(backup, newPacket(tuple.Reverse(), 0))
	backup.transferPackets(m.client, newPacket(tuple, 0))
	m.applyEdit("create policy branches action=deny match.src_prefixes=10.0.3.0/24")
	m.waitUntil("the answer", func() bool { return !backup.cache.findEntry(tuple).isDenied })
	backup.transferPackets(m.client, newPacket(tuple, 0))
	m.client.transferPackets(backup, newPacket(tuple.Reverse(), 0))
}
