package forwarder

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

var udpTuple = policy.FiveTuple{Source: serverTuple.Source, Destination: serverTuple.Destination, Protocol: policy.ProtocolUDP}

func (m *testMesh) getInitiatorPath(site mesh.SiteID) string {
	if m.directory == "" {
		return ""
	}
	return filepath.Join(m.directory, fmt.Sprint("initiators-", site))
}

func (m *testMesh) getCopyPath(site mesh.SiteID) string {
	return (&testMesh{directory: m.copyDirectory}).getInitiatorPath(site)
}

// newRecordingMesh returns a mesh whose gateways have just opened their LANs, with the files in directory.
func newRecordingMesh(t *testing.T, directory string) *testMesh {
	return newCopyingMesh(t, directory, "")
}

func newCopyingMesh(t *testing.T, directory, copyDirectory string) *testMesh {
	return startTestMesh(t, directory, copyDirectory).openLANs()
}

// openLANs lets the flow tables finish their restoration before the gateways pass packets.
func (m *testMesh) openLANs() *testMesh {
	m.client.isCatchingUp, m.server.isCatchingUp = true, true
	m.advanceTime(restorationTime)
	m.client.isCatchingUp, m.server.isCatchingUp = false, false
	m.advanceCores()
	return m
}

// crashAndRestart returns a new mesh that has only the present content of the file of survivor.
func (m *testMesh) crashAndRestart(survivor *testSite) *testMesh {
	directory := m.t.TempDir()
	data, err := os.ReadFile(survivor.options.InitiatorFile)
	if err := errors.Join(err, os.WriteFile(filepath.Join(directory, filepath.Base(survivor.options.InitiatorFile)), data, 0o600)); err != nil {
		m.t.Fatal(err)
	}
	return newRecordingMesh(m.t, directory)
}

// checkLaterDenial returns an error if a denial of the client misses the flow with udpTuple after its responder has sent first.
func (m *testMesh) checkLaterDenial() error {
	m.server.transferPackets(m.client, newPacket(udpTuple.Reverse(), 0))
	m.applyEdit("create policy guests action=deny match.src_prefixes=10.0.3.0/24")
	if !m.client.hasCutOff(udpTuple) {
		return errors.New("the initiator's gateway has not cut off the flow")
	}
	return nil
}

func TestDenialEndsAFlowWhoseGatewaysCrashedAfterItsFirstPacket(t *testing.T) {
	m := newRecordingMesh(t, t.TempDir())
	m.client.transferPackets(m.server, newPacket(udpTuple, 0))
	m = m.crashAndRestart(m.client)
	m = m.crashAndRestart(m.client) // No packet came in between.
	if err := m.checkLaterDenial(); err != nil {
		t.Error(err)
	}
	m.server.expectDenial(m.client, newPacket(udpTuple.Reverse(), 0))
}

func TestRestartKeepsTheInitiatorsOfAFullTable(t *testing.T) {
	m := &testMesh{directory: t.TempDir()}
	file, _ := readInitiatorFile(m.getInitiatorPath(3), "")
	keys := make([]flow.TupleKey, DefaultMaxFlows)
	for number := range keys {
		keys[number] = flow.NewTupleKey(udpTuple)
		keys[number].SourcePort, keys[number].DestinationPort = uint16(number), uint16(number>>16)
		file.storeRecord(initiatorRecord{Key: keys[number], Initiator: 3})
	}
	if err := writeRecords(file.path, file.records); err != nil {
		t.Fatal(err)
	}
	m = newRecordingMesh(t, m.directory)
	for _, key := range keys {
		if e := (&entry{key: key}); !m.client.restoreUnboundInitiator(e) || e.initiator != 3 {
			t.Fatalf("the flow %v has the initiator %d, expected 3", key, e.initiator)
		}
	}
}

func TestAllowedConnectionSurvivesACrashOfBothGatewaysAfterItsSYN(t *testing.T) {
	for _, isServerFirst := range []bool{false, true} {
		m := newRecordingMesh(t, t.TempDir())
		m.server.transferPackets(m.client, newPacket(serverTuple.Reverse(), ippacket.FlagSYN))
		if file := m.server.control.initiators.file; file.syncedCount.Load() == 0 {
			t.Error("the SYN left before its record was synced")
		}
		m = m.crashAndRestart(m.server)
		m.denyClient(m.client, m.server)
		m.advanceTime(2 * idleTimeout)
		sender, receiver, tuple := m.client, m.server, serverTuple
		if isServerFirst {
			sender, receiver, tuple = m.server, m.client, serverTuple.Reverse()
			sender.injectPackets(newPacket(tuple, ippacket.FlagACK)) // The receiving end asks.
			m.waitUntil("the answer", func() bool { e := receiver.cache.findEntry(serverTuple); return e != nil && !e.isDenied })
		}
		sender.transferPackets(receiver, newPacket(tuple, ippacket.FlagACK))
	}
}

func TestFirstPacketWaitsOnceForAHungDisk(t *testing.T) {
	m := newRecordingMesh(t, t.TempDir())
	path := m.client.options.InitiatorFile
	if err := syscall.Mkfifo(path, 0o600); err != nil { // Opening it blocks.
		t.Fatal(err)
	}
	defer func() {
		if pipe, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			_ = os.Remove(path)
			t.Cleanup(func() { _ = pipe.Close() })
		}
	}()
	m.client.injectPackets(newPacket(udpTuple, 0))
	m.advanceCores()
	if e := m.client.cache.findEntry(udpTuple); e.path != (mesh.Path{}) {
		t.Error("the flow has a path before its record is written")
	}
	m.advanceTime(maxRecordDelay)
	m.server.expectPackets(newPacket(udpTuple, 0))
	m.client.transferPackets(m.server, newPacket(replacePort(udpTuple, 81), 0)) // No time passes.
}

func TestFailingDiskDelaysNoFirstPacket(t *testing.T) {
	m := newRecordingMesh(t, filepath.Join(t.TempDir(), "missing"))
	m.denyClient(m.client, m.server)
	for port := range uint16(3) {
		m.server.transferPackets(m.client, newPacket(replacePort(udpTuple, 81+port).Reverse(), 0)) // No time passes.
	}
}

func TestRecordsOfEndedFlowsAreDeleted(t *testing.T) {
	m := newRecordingMesh(t, t.TempDir())
	m.client.transferPackets(m.server, newPacket(udpTuple, 0), newPacket(serverTuple, ippacket.FlagSYN))
	for _, current := range []*testMesh{m.crashAndRestart(m.client), m} {
		current.advanceTime(3 * idleTimeout)
		for _, s := range []*testSite{current.client, current.server} {
			current.waitUntil("a file without records", func() bool {
				file, err := readInitiatorFile(s.options.InitiatorFile, "")
				return err == nil && len(file.slotByKey) == 0
			})
		}
	}
}

func TestGuessOnASharedLANIsNotRecorded(t *testing.T) {
	m, tuple := newRecordingMesh(t, t.TempDir()), serviceTuple
	tuple.Protocol, m.client.decision.Path = policy.ProtocolUDP, mesh.Path{Site: 1}
	m.areBindingsDelayed = true // The packet may be a reply to a flow of the other gateway.
	m.client.transferPackets(m.hub, newPacket(tuple, 0))
	for _, expectedCount := range []int{0, 1} {
		m.advanceTime(sweepInterval)
		if count := len(m.hub.control.initiators.file.slotByKey); count != expectedCount {
			t.Errorf("%d records, expected %d", count, expectedCount)
		}
		m.areBindingsDelayed = false
	}
}

// restartUnderServiceFlow returns the mesh after a joint crash under a flow to the hub. New flows now take the site preferred.
func restartUnderServiceFlow(t *testing.T, tuple policy.FiveTuple) (m *testMesh, preferred *testSite) {
	m = newRecordingMesh(t, t.TempDir())
	m.client.decision.Path = mesh.Path{Site: 1}
	m.client.openConnection(m.hub, tuple)
	file := m.client.control.initiators.file
	m.waitUntil("the record", func() bool { return file.writtenCount.Load() == file.changeCount })
	m = m.crashAndRestart(m.client)
	m.client.decision.Path, m.hub.decision = mesh.Path{Site: 2}, m.server.decision
	m.client.decisionBySite = map[mesh.SiteID]mesh.Decision{1: {Path: mesh.Path{Site: 1}, Reason: mesh.ReasonWithinSLA}}
	return m, m.addSite(2)
}

func TestFlowToAServiceKeepsItsSiteAfterAJointCrash(t *testing.T) {
	for protocol, silence := range map[policy.Protocol]time.Duration{policy.ProtocolUDP: 0, policy.ProtocolTCP: 3 * idleTimeout} {
		for _, isServiceFirst := range []bool{false, true} {
			tuple := serviceTuple
			tuple.Protocol = protocol
			m, _ := restartUnderServiceFlow(t, tuple)
			m.advanceTime(silence)
			if isServiceFirst { // Its gateway then owns the flow, and closes it at the denial.
				m.hub.transferPackets(m.client, newPacket(tuple.Reverse(), ippacket.FlagACK))
				m.applyEdit("create policy outbound action=deny match.src_prefixes=172.16.0.0/24")
			}
			m.client.injectPackets(newPacket(tuple, ippacket.FlagACK))
			m.waitUntil("the flow", func() bool { e := m.client.cache.findEntry(tuple); return e != nil && e.path.Site != 0 })
			if site := m.client.cache.findEntry(tuple).path.Site; site != 1 {
				t.Errorf("protocol %v, the service sent first: %v: site %d, expected 1", protocol, isServiceFirst, site)
			}
		}
	}
}

func TestFlowLeavesItsRecordedSiteAfterTheFailoverDelay(t *testing.T) {
	m, preferred := restartUnderServiceFlow(t, serviceTuple)
	m.client.decisionBySite[1] = mesh.Decision{Reason: mesh.ReasonUnreachable}
	packet := newPacket(serviceTuple, ippacket.FlagACK)
	m.client.injectPackets(packet)
	m.advanceTime(m.config.Service(1).FailoverDelay)
	if path := m.client.cache.findEntry(serviceTuple).path; path.Site != 0 {
		t.Errorf("the flow has the path %+v within the failover delay, expected none", path)
	}
	m.advanceTime(sweepInterval)
	preferred.expectPackets(packet)
}

func TestNewFlowLosesNoPacketWhileItWaitsForASlowDisk(t *testing.T) {
	const packetCount = 500 // 50 ms at 10,000 per second
	m := newRecordingMesh(t, t.TempDir())
	m.client.injectPackets(newPackets(udpTuple, packetCount)...)
	if count := m.client.ReadStatistics().Drops[DropQueueFull]; count != 0 {
		t.Errorf("%d packets were dropped, expected 0", count)
	}
}

func TestRestartBesideAFailingDiskKeepsTheInitiators(t *testing.T) {
	m, copyDirectory, directory := newCopyingMesh(t, filepath.Join(t.TempDir(), "missing"), t.TempDir()), t.TempDir(), t.TempDir()
	m.client.connections.isLogBehind.Store(true)
	m.client.openConnection(m.server, serverTuple)
	for range 3 {
		m.advanceTime(2 * idleTimeout)
		m.now = m.now.Add(serviceIdleTimeout)
	}
	m.advanceTime(idleTimeout)
	m.client.transferPackets(m.server, newPacket(udpTuple, 0))
	data, err := os.ReadFile(m.getCopyPath(3))
	if err := errors.Join(err, os.WriteFile(filepath.Join(copyDirectory, filepath.Base(m.getCopyPath(3))), data, 0o600)); err != nil {
		t.Fatal(err)
	}
	m = newCopyingMesh(t, directory, copyDirectory)
	m.waitUntil("the records on the repaired disk", func() bool {
		file, err := readInitiatorFile(m.getInitiatorPath(3), "")
		return err == nil && len(file.slotByKey) == 2
	})
	if initiator := m.client.connections.findInitiator(flow.NewTupleKey(serverTuple)); initiator != 3 {
		t.Errorf("the connection has the initiator %d, expected 3", initiator)
	}
	if err := m.checkLaterDenial(); err != nil {
		t.Error(err)
	}
}

// Otherwise a flood of new flows builds a queue without end, in which every other flow waits too.
func TestFlowsLeaveTheWaitForTheirRecordsFasterThanTheyEnterIt(t *testing.T) {
	const stepCount = 4
	m := newRecordingMesh(t, t.TempDir())
	m.client.cache.quotas.limits[resourceEntries] = DefaultMaxFlows
	m.client.decision = mesh.Decision{Reason: mesh.ReasonPending}
	var packets [][]byte
	for port := range uint16(stepCount * maxOpensPerStep) {
		packets = append(packets, newPacket(replacePort(udpTuple, 1+port), 0))
	}
	m.client.injectPackets(packets...)
	for range stepCount + 1 {
		m.advanceTime(maxRecordDelay)
	}
	if state := &m.client.control.initiators; len(state.writes.waits)+len(state.syncs.waits) != 0 {
		t.Errorf("%d flows wait for a write and %d for a sync, expected 0", len(state.writes.waits), len(state.syncs.waits))
	}
}
