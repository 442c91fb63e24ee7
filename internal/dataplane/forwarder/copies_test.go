package forwarder

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/datapath/datapathtest"
	"pathmesh.example/pathmesh/internal/dataplane/duplicate"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

var (
	paymentTuple = replacePort(serverTuple, paymentPort)
	directPath   = mesh.Path{Site: 4}
)

// newDuplicatingMesh opens a critical flow whose client, unknown to the server, sends copies on second.
func newDuplicatingMesh(t *testing.T, second mesh.Path) *testMesh {
	m := newTestMesh(t)
	m.replaceSession(1, 1, 1)
	m.client.transferPackets(m.server, newPacket(paymentTuple, ippacket.FlagSYN))
	// Until another goroutine has finished releasing the SYN, later packets queue behind it, and injectPackets does not wait for them.
	m.waitUntil("the release of the SYN", func() bool {
		e := m.client.cache.findEntry(paymentTuple)
		e.mutex.Lock()
		defer e.mutex.Unlock()
		return len(e.heldPackets) == 0
	})
	m.advanceTime(time.Second)
	m.setClientPaths(directPath, mesh.SecondPath{Path: second})
	return m
}

func (m *testMesh) setClientPaths(first mesh.Path, second mesh.SecondPath) {
	m.client.setPaths(m.client.cache.findEntry(paymentTuple), mesh.Decision{Path: first, Second: second})
}

// replaceSession is a key rotation between the client and the server, or a restart of an end whose boot nonce changes.
func (m *testMesh) replaceSession(keyID uint8, clientBootNonce, serverBootNonce uint64) {
	atClient, atServer := datapathtest.NewSession(keyID)
	atClient.PeerBootNonce, atServer.PeerBootNonce = serverBootNonce, clientBootNonce
	m.client.options.Codec.SetPeerState(4, datapathtest.NewPeerState(m.server.endpoints, atClient))
	m.server.options.Codec.SetPeerState(3, datapathtest.NewPeerState(m.client.endpoints, atServer))
}

func (m *testMesh) sendFromClient(path mesh.Path, payload []byte) {
	output := m.client.newTransmitter(nil)
	output.sendPayload(datapath.Route{Path: path}, 0, payload)
	output.flush()
}

// expectNoMorePackets sends a marker behind whatever is in flight on each path.
func (m *testMesh) expectNoMorePackets() {
	m.t.Helper()
	marker := newPacket(paymentTuple, 0, []byte("marker")...)
	for _, path := range []mesh.Path{directPath, secondPath, relayedPath} {
		m.sendFromClient(path, marker)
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
	m.advanceTime(3 * sweepInterval)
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
	m.advanceTime(3 * sweepInterval)
	total, ofFlow := m.server.ReadStatistics().Copies, m.server.ReadFlowCopies(flow.NewTupleKey(paymentTuple.Reverse()))
	if total.SavedPackets != 10 || ofFlow != total {
		t.Errorf("total %+v and flow %+v, expected the same with 10 saved packets", total, ofFlow)
	}
}

func TestSequenceNumbersOutlastKeyRotationButNotTheSender(t *testing.T) {
	m := newDuplicatingMesh(t, mesh.Path{})
	packet := newPacket(paymentTuple, 0)
	m.sendFromClient(directPath, appendDuplicated(nil, duplicateHeader{sequence: 1}, packet))
	m.server.expectPackets(packet)
	m.replaceSession(2, 1, 1)
	m.sendFromClient(secondPath, appendDuplicated(nil, duplicateHeader{sequence: 1, isCopy: true}, packet))
	m.expectNoMorePackets()
	m.replaceSession(3, 2, 1)
	m.sendFromClient(directPath, appendDuplicated(nil, duplicateHeader{sequence: 1}, packet))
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
	m.client.copyPriority(m.client.cache.findEntry(paymentTuple), policy.DefaultID)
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
	packet, startTime := newPacket(paymentTuple, 0, make([]byte, packetSize-40)...), time.Now()
	for range packetCount {
		m.client.injectPackets(packet)
	}
	maxSize := duplicate.MaxBurstSize + uint64(time.Since(startTime).Seconds()*float64(duplicate.MaxFlowRate)/8)
	copies := m.client.ReadFlowCopies(flow.NewTupleKey(paymentTuple))
	if copies.SentBytes > maxSize || copies.SentPackets+copies.SkippedPackets != packetCount {
		t.Errorf("copies %+v of %d packets, expected at most %d bytes and the rest skipped", copies, packetCount, maxSize)
	}
}

func TestMalformedDuplicatedPacketsAreDropped(t *testing.T) {
	m := newDuplicatingMesh(t, mesh.Path{})
	valid := appendDuplicated(nil, duplicateHeader{}, newPacket(paymentTuple, 0))
	for _, payload := range [][]byte{valid[:3], valid[:duplicateHeaderSize], appendDuplicated(nil, duplicateHeader{}, valid)} {
		m.sendFromClient(directPath, payload)
	}
	m.server.expectDrops(DropMalformed, 3)
}
