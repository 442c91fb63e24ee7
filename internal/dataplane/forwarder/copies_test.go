package forwarder

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath/datapathtest"
	"pathmesh.example/pathmesh/internal/dataplane/duplicate"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/wire"
)

var (
	paymentTuple = replacePort(serverTuple, paymentPort)
	directPath   = mesh.Path{Site: 4}
)

// newDuplicatingMesh opens a critical flow whose client sends copies on second.
func newDuplicatingMesh(t *testing.T, second mesh.Path) *testMesh {
	m := newTestMesh(t)
	m.replaceSession(1, 1, 1)
	m.client.transferPackets(m.server, newPacket(paymentTuple, ippacket.FlagSYN))
	m.advanceTime(time.Second)
	m.setClientPaths(directPath, mesh.SecondPath{Path: second})
	return m
}

func (m *testMesh) setClientPaths(first mesh.Path, second mesh.SecondPath) {
	m.client.moveGroup(paymentTuple, first, second)
}

// replaceSession is a key rotation between the client and the server, or a restart of an end whose boot nonce changes.
func (m *testMesh) replaceSession(keyID uint8, clientBootNonce, serverBootNonce uint64) {
	atClient, atServer := datapathtest.NewSession(keyID)
	atClient.PeerBootNonce, atServer.PeerBootNonce = serverBootNonce, clientBootNonce
	m.client.options.Codec.SetPeerState(4, datapathtest.NewPeerState(m.server.endpoints, atClient))
	m.server.options.Codec.SetPeerState(3, datapathtest.NewPeerState(m.client.endpoints, atServer))
}

// expectNoMorePackets sends a marker behind whatever is in flight on each path.
func (m *testMesh) expectNoMorePackets() {
	m.t.Helper()
	marker := newPacket(paymentTuple, 0, []byte("marker")...)
	for _, path := range []mesh.Path{directPath, secondPath, relayedPath} {
		m.sendFromClient(path, encodePayload(marker))
		m.server.expectPackets(marker)
	}
}

func TestEachPacketIsDeliveredOnceThroughEveryChangeOfPaths(t *testing.T) {
	m := newDuplicatingMesh(t, mesh.Path{})
	// The last packet is split, because no path has a known MTU at first.
	packets := append(newPackets(paymentTuple, 20), newPacket(paymentTuple, 0, make([]byte, DefaultMTU-40)...))
	var expected Traffic
	for _, step := range []struct {
		name   string
		first  mesh.Path
		second mesh.SecondPath
	}{
		{"added", directPath, mesh.SecondPath{Path: secondPath}},
		{"paused", directPath, mesh.SecondPath{Path: secondPath, IsPaused: true}},
		{"resumed", directPath, mesh.SecondPath{Path: secondPath}},
		{"replaced", directPath, mesh.SecondPath{Path: relayedPath}},
		{"swapped", relayedPath, mesh.SecondPath{Path: directPath}},
		{"dropped", relayedPath, mesh.SecondPath{}},
	} {
		m.setClientPaths(step.first, step.second)
		for _, packet := range packets {
			m.client.transferPackets(m.server, packet)
			if step.second.IsActive() {
				expected.addPacket(packet)
			}
		}
		m.expectNoMorePackets()
		sent, received := m.client.ReadStatistics().Copies, m.server.ReadStatistics().Copies
		if sent != (mesh.CopyCounters{SentPackets: expected.Packets, SentBytes: expected.Bytes}) ||
			received != (mesh.CopyCounters{ReceivedPackets: expected.Packets, ReceivedBytes: expected.Bytes}) {
			t.Errorf("second path %s: client %+v and server %+v, expected copies %+v", step.name, sent, received, expected)
		}
	}
	m.advanceTime(3 * time.Second)
	if savedCount := m.server.ReadStatistics().Copies.SavedPackets; savedCount != 0 {
		t.Errorf("%d packets saved without any loss", savedCount)
	}
	if count, expectedCount := m.client.ReadStatistics().Sent.Packets, uint64(1+6*len(packets)); count != expectedCount {
		t.Errorf("%d packets counted as sent, expected %d", count, expectedCount)
	}
}

func TestDiscardedPacketsAreSamplesOfTheirOwnPath(t *testing.T) {
	m := newDuplicatingMesh(t, mesh.Path{})
	m.setClientPaths(secondPath, mesh.SecondPath{Path: relayedPath})
	m.client.injectPackets(newPackets(paymentTuple, 10)...)
	for _, path := range []mesh.Path{secondPath, relayedPath} {
		m.waitUntil("10 of 10 packets on each path", func() bool {
			counters := m.server.ReadCounters(path.Reverse(3))
			return counters.Received == 10 && counters.Expected == 10
		})
	}
}

func TestCopiesSaveThePacketsOfAFailedPath(t *testing.T) {
	m := newDuplicatingMesh(t, relayedPath)
	m.setClientPaths(secondPath, mesh.SecondPath{Path: relayedPath})
	m.client.SetUplinkSockets(secondPath.Local, nil)
	m.client.transferPackets(m.server, newPackets(paymentTuple, 10)...)
	m.advanceTime(3 * time.Second)
	total, ofFlow := m.server.ReadStatistics().Copies, m.server.ReadFlowCopies(flow.NewTupleKey(paymentTuple.Reverse()))
	if total.SavedPackets != 10 || ofFlow != total {
		t.Errorf("total %+v and flow %+v, expected the same with 10 saved packets", total, ofFlow)
	}
}

func TestSequenceNumbersOutlastKeyRotationButNotTheSender(t *testing.T) {
	m := newDuplicatingMesh(t, mesh.Path{})
	packet := newPacket(paymentTuple, 0)
	m.sendFromClient(directPath, encodeNumbered(wire.RoleOriginal, packet))
	m.server.expectPackets(packet)
	m.replaceSession(2, 1, 1)
	m.sendFromClient(secondPath, encodeNumbered(wire.RoleSecondCopy, packet))
	m.expectNoMorePackets()
	m.replaceSession(3, 2, 1)
	m.sendFromClient(directPath, encodeNumbered(wire.RoleOriginal, packet))
	m.server.expectPackets(packet)
}

func TestRateLimitsDoNotApplyToCopies(t *testing.T) {
	m := newDuplicatingMesh(t, secondPath)
	m.client.SetRateLimits(secondPath, mesh.RateLimits{2: 1})
	m.client.SetUplinkSockets(directPath.Local, nil)
	m.client.transferPackets(m.server, newPackets(paymentTuple, 30)...)
}

func TestQueuedOriginalIsNotSentToARestartedReceiver(t *testing.T) {
	m := newDuplicatingMesh(t, secondPath)
	m.applyEdit(fmt.Sprint("update policy payment priority=", policy.DefaultPriority))
	m.client.SetRateLimits(directPath, mesh.RateLimits{policy.DefaultPriority: 1})
	for index := range byte(5) {
		m.client.transferPackets(m.server, newPacket(paymentTuple, 0, append(make([]byte, 1000), index)...))
	}
	hasQueuedPackets := func() bool {
		uplink := &m.client.uplinks[directPath.Local]
		uplink.mutex.Lock()
		defer uplink.mutex.Unlock()
		_, hasBacklog := uplink.scheduler.GetReadyTime()
		return hasBacklog
	}
	if !hasQueuedPackets() {
		t.Fatal("the rate limit delayed no original")
	}
	m.replaceSession(2, 2, 2) // The client's new nonce gives the server an empty filter, as a restart does.
	m.client.SetRateLimits(directPath, mesh.RateLimits{})
	m.waitUntil("an empty queue", func() bool { return !hasQueuedPackets() })
	m.expectNoMorePackets()
}

func TestLargeTransferIsNotDoubled(t *testing.T) {
	m := newDuplicatingMesh(t, secondPath)
	const packetCount, packetSize = 1000, 1000
	packet := newPacket(paymentTuple, 0, make([]byte, packetSize-40)...)
	for range packetCount {
		m.client.injectPackets(packet)
	}
	const maxSize = duplicate.MaxBurstSize
	copies := m.client.ReadFlowCopies(flow.NewTupleKey(paymentTuple))
	if copies.SentBytes > maxSize || copies.SentPackets+copies.SkippedPackets != packetCount {
		t.Errorf("copies %+v of %d packets, expected at most %d bytes and the rest skipped", copies, packetCount, maxSize)
	}
}

func TestMalformedDuplicatedPacketsAreDropped(t *testing.T) {
	m := newDuplicatingMesh(t, mesh.Path{})
	valid := encodeNumbered(wire.RoleOriginal, newPacket(paymentTuple, 0))
	for _, payload := range [][]byte{valid[:3], valid[:numberedHeaderSize], encodeNumbered(wire.RoleOriginal, valid)} {
		m.sendFromClient(directPath, payload)
	}
	m.server.expectDrops(DropMalformed, 3)
}

func encodeNumbered(role wire.PacketRole, packet []byte) []byte {
	return append(wire.AppendFlowHeader(nil, &wire.FlowHeader{IsOwned: true, HasSequence: true, Sequence: 1, Role: role}), packet...)
}

func TestFirstReplyHasACopyBeforeAnyRecord(t *testing.T) {
	m := newTestMesh(t)
	m.areRecordsLost, m.client.decision.Second = true, mesh.SecondPath{Path: secondPath}
	m.client.transferPackets(m.server, newPacket(paymentTuple, ippacket.FlagSYN))
	m.server.SetUplinkSockets(directPath.Remote, nil)
	m.server.transferPackets(m.client, newPacket(paymentTuple.Reverse(), ippacket.FlagSYN|ippacket.FlagACK))
}

func TestManyCallsOfOneGroupKeepTheirCopies(t *testing.T) {
	const callCount, packetSize = 400, 1000 // three times duplicate.MaxBurstSize at one instant
	m := newTestMesh(t)
	m.client.decision.Second = mesh.SecondPath{Path: secondPath}
	for port := range callCount {
		m.client.transferPackets(m.server, newPacket(newHostTuple(2, 1000+port, "10.0.4.2:8583"), ippacket.FlagSYN, make([]byte, packetSize)...))
	}
	if copies := m.client.ReadTotalCopies(); copies.SentPackets != callCount || m.client.countOwnedGroups() != 1 {
		t.Errorf("copies %+v in %d groups, expected %d packets in 1", copies, m.client.countOwnedGroups(), callCount)
	}
}
