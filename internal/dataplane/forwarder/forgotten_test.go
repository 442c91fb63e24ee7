package forwarder

import (
	"testing"
)

// newMeshWithLostRecords returns a mesh whose gateways have all just started with the files in two directories.
func newMeshWithLostRecords(t *testing.T, directory, copyDirectory string) *testMesh {
	return (&testMesh{t: t, directory: directory, copyDirectory: copyDirectory, isOld: true}).startSites().openLANs()
}

// expectBothDirectionsDenied lets the server's host send first, as the responder of the flow with udpTuple.
func (m *testMesh) expectBothDirectionsDenied() {
	m.t.Helper()
	m.server.expectDenial(m.client, newPacket(udpTuple.Reverse(), 0))
	m.client.expectDenial(m.server, newPacket(udpTuple, 0))
}

func TestDenialEndsAFlowThatBothGatewaysForgot(t *testing.T) {
	m := newMeshWithLostRecords(t, t.TempDir(), "")
	m.server.transferPackets(m.client, newPacket(udpTuple.Reverse(), 0))
	for range 4 {
		m.advanceTime(idleTimeout / 2)
		m.client.transferPackets(m.server, newPacket(udpTuple, 0))
	}
	m.applyEdit("create policy guests action=deny match.src_prefixes=10.0.3.0/24")
	m.waitUntil("the answer", func() bool { return m.server.cache.findEntry(udpTuple.Reverse()).doubt == doubtForLife })
	m.expectBothDirectionsDenied()
}

func TestForgottenFlowStaysDeniedWhileItsHostSends(t *testing.T) {
	directory, copyDirectory := t.TempDir(), t.TempDir()
	m := newMeshWithLostRecords(t, directory, copyDirectory)
	m.denyClient(m.client, m.server)
	for range 8 {
		m.expectBothDirectionsDenied()
		m.advanceTime(idleTimeout / 3)
	}
	m.expectBothDirectionsDenied()
	file := m.server.control.initiators.file
	m.waitUntil("the runtime copy", func() bool { return file.runtimeCopy.writtenCount.Load() == file.changeCount })

	restarted := newMeshWithLostRecords(t, t.TempDir(), copyDirectory)
	restarted.denyClient(restarted.client, restarted.server)
	restarted.expectBothDirectionsDenied()
	restarted.advanceTime(2 * idleTimeout)
	restarted.server.injectPackets(newPacket(udpTuple.Reverse(), 0))
	restarted.waitUntil("the packet of a new flow", func() bool { return restarted.client.ReadStatistics().Received.Packets == 1 })
}

func TestNewFlowPassesAOneWayDenialIfOnlyOneGatewayHasLostItsRecords(t *testing.T) {
	for _, isLostAtSender := range []bool{false, true} {
		m := newMeshWithLostRecords(t, t.TempDir(), "")
		m.server.hasLostRecords.Store(isLostAtSender)
		m.client.hasLostRecords.Store(!isLostAtSender)
		m.denyClient(m.client, m.server)
		m.server.transferPackets(m.client, newPacket(udpTuple.Reverse(), 0))
		m.client.transferPackets(m.server, newPacket(udpTuple, 0))
	}
}

func TestNewFlowPassesAOneWayDenialInANewMesh(t *testing.T) {
	m := newRecordingMesh(t, t.TempDir())
	m.denyClient(m.client, m.server)
	m.server.transferPackets(m.client, newPacket(udpTuple.Reverse(), 0))
}
