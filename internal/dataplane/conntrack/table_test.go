package conntrack

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/pathgroup/pathgrouptest"
	"pathmesh.example/pathmesh/internal/wire"
)

// newNumberedTuple returns a different TCP tuple from the client's host with hostNumber for each number.
func newNumberedTuple(hostNumber byte, number int) policy.FiveTuple {
	return policy.FiveTuple{
		Protocol: policy.ProtocolTCP, Source: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 3, hostNumber}), uint16(number)),
		Destination: netip.AddrPortFrom(tcpTuple.Destination.Addr(), uint16(1000+number>>16)),
	}
}

func TestNewFlowsJoinWithoutTheCoreAMessageOrAnAllocation(t *testing.T) {
	m := newTestMesh(t, 1)
	m.client.openFlow(m.server, tcpTuple)
	number, sentCount := 0, m.client.SentCount
	packet, header := newPacket(tcpTuple, ippacket.FlagSYN), wire.FlowHeader{}
	described := m.client.describePacket(&packet)
	allocationCount := testing.AllocsPerRun(200, func() {
		number++
		packet.header.Tuple = newNumberedTuple(2, number)
		if result := m.client.connections.TrackOutbound(described, &header); result.Verdict != VerdictForward || result.Request != RequestNone {
			t.Fatalf("the result is %+v, expected a route at once", result)
		}
	})
	if m.Run(time.Second); allocationCount != 0 || m.client.SentCount != sentCount {
		t.Errorf("%v allocations for each flow and %d messages, expected none", allocationCount, m.client.SentCount-sentCount)
	}
}

func TestConnectionEndsAtItsTimeout(t *testing.T) {
	type segment struct {
		isReply                  bool
		flags                    ippacket.TCPFlags
		sequence, acknowledgment uint32
	}
	const flagSYN, flagFIN, flagRST = ippacket.FlagSYN, ippacket.FlagFIN, ippacket.FlagRST
	dnsTuple := ippackettest.NewTuple(policy.ProtocolUDP, "10.0.3.2:1000", "10.0.4.2:53")
	established := func(more ...segment) []segment {
		return append([]segment{{flags: flagSYN}, {true, flagSYN | flagACK, 500, 1}, {false, flagACK, 1, 501}}, more...)
	}
	for name, testCase := range map[string]struct {
		tuple    policy.FiveTuple
		segments []segment
		expected int // seconds; 0 for none
	}{
		"UDP":                     {udpTuple, []segment{{}, {isReply: true}}, idleTimeout},
		"answered DNS":            {dnsTuple, []segment{{}, {}, {isReply: true}, {isReply: true}}, answeredTimeout},
		"DNS with an open query":  {dnsTuple, []segment{{}, {}, {isReply: true}}, idleTimeout},
		"unanswered SYN":          {tcpTuple, established()[:1], handshakeTimeout},
		"SYN of a forged address": {tcpTuple, established()[:2], handshakeTimeout},
		"refused SYN":             {tcpTuple, []segment{{flags: flagSYN}, {true, flagRST | flagACK, 0, 1}}, answeredTimeout},
		"closed TCP":              {tcpTuple, established(segment{false, flagFIN | flagACK, 1, 501}, segment{true, flagFIN, 501, 0}), closedTimeout},
		"reset TCP":               {tcpTuple, established(segment{true, flagRST, 501, 0}), closedTimeout},
		"half-closed TCP":         {tcpTuple, established(segment{false, flagFIN | flagACK, 1, 501}), 0},
		"reset out of sequence":   {tcpTuple, established(segment{true, flagRST, 9999, 0}), 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTestMesh(t, 1)
			for _, next := range testCase.segments {
				sender, receiver, tuple := m.client, m.server, testCase.tuple
				if next.isReply {
					sender, receiver, tuple = m.server, m.client, tuple.Reverse()
				}
				packet := newPacket(tuple, next.flags)
				packet.header.TCPSequence, packet.header.TCPNextSequence, packet.header.TCPAcknowledgment = next.sequence, next.sequence, next.acknowledgment
				if next.flags&(flagSYN|flagFIN) != 0 {
					packet.header.TCPNextSequence++
				}
				sender.transferPacket(receiver, packet)
			}
			expectCount := func(seconds, expected int) {
				m.Run(time.Duration(seconds) * time.Second)
				if local, remote := m.client.connections.CountConnections(), m.server.connections.CountConnections(); local != expected || remote != expected {
					t.Errorf("the ends have %d and %d connections, expected %d", local, remote, expected)
				}
			}
			if testCase.expected == 0 {
				expectCount(600, 1)
				return
			}
			expectCount(testCase.expected-1, 1)
			expectCount(3, 0)
		})
	}
}

func TestDeadConnectionsEndOnlyInACrowdedTable(t *testing.T) {
	m := newTestMesh(t, 1)
	table := m.client.connections
	for _, connectionCount := range []int{testCapacity / 4, testCapacity * 3 / 4} {
		for number := range connectionCount {
			table.ImportConnection(m.Now, NewKey(mesh.DefaultSegment, newNumberedTuple(byte(number), number)), mesh.InitiatorLocal, 4)
		}
		for range establishedTimeout + wheelSize + 1 {
			m.Now = m.Now.Add(time.Second)
			table.Expire(m.Now)
		}
		if count, expected := table.CountConnections(), min(connectionCount, testCapacity/2); count != expected {
			t.Errorf("%d of %d connections remain, expected %d", count, connectionCount, expected)
		}
	}
}

func TestTimeoutsDoNotCountAnOutage(t *testing.T) {
	for _, isPause := range []bool{false, true} {
		m := newTestMesh(t, 1)
		m.client.openFlow(m.server, udpTuple)
		if m.Now = m.Now.Add(time.Hour); isPause {
			m.client.connections.Expire(m.Now)
		} else {
			m.client.startForwarder()
		}
		if count := m.client.connections.CountConnections(); count != 1 {
			t.Errorf("pause is %t: %d connections, expected the one whose hosts may have kept sending", isPause, count)
		}
	}
}

func TestFloodCostsOnlyItsSender(t *testing.T) {
	for name, flood := range map[string]struct {
		hostCount     int
		flags         ippacket.TCPFlags
		reachesServer bool
	}{
		"one host":                        {1, ippacket.FlagSYN, true},
		"forged addresses":                {240, ippacket.FlagSYN, true},
		"forged addresses in denied ACKs": {240, flagACK, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTestMesh(t, 1)
			m.applyEdit(denyServer)
			m.client.openFlow(m.server, udpTuple)
			for round := range 20 {
				for number := round * testCapacity / 4; number < (round+1)*testCapacity/4; number++ {
					m.client.sendPacket(newPacket(newNumberedTuple(byte(10+number%flood.hostCount), number), flood.flags))
				}
				m.Run(300 * time.Millisecond)
				m.client.openFlow(m.server, newNumberedTuple(2, round))
			}
			for _, g := range []*testGateway{m.client, m.server} {
				if count := g.connections.CountConnections(); count < testCapacity/2 && (g == m.client || flood.reachesServer) || count > testCapacity {
					t.Errorf("site %d has %d connections, expected a flood that stays within the capacity of %d", g.Site, count, testCapacity)
				}
			}
			for round := range 20 {
				if tuple := newNumberedTuple(2, round); m.client.findRoute(tuple) == nil || m.server.findRoute(tuple.Reverse()) == nil {
					t.Errorf("the established connection %v was evicted", tuple)
				}
			}
		})
	}
}

func TestGrowingFlowSplitsOffAndMovesAlone(t *testing.T) {
	m := newTestMesh(t, 1)
	m.client.openFlow(m.server, tcpTuple)
	m.client.openFlow(m.server, udpTuple)
	parent, download := m.client.findRoute(udpTuple), newPacket(tcpTuple.Reverse(), flagACK)
	if m.client.findRoute(tcpTuple).Label != parent.Label {
		t.Fatal("the two flows have different groups")
	}
	download.size = 1 << 17
	for range 10 {
		m.server.transferPacket(m.client, download)
		m.client.expectDelivery(m.server, udpTuple, 0)
	}
	child := m.client.Table.FindGroup(m.Now, m.client.findRoute(tcpTuple).Handle)
	if child.Label == parent.Label || child.Paths != parent.Paths || child.Class().MayHaveSecondPath {
		t.Fatalf("the download has the group %+v, expected a new one on the same path, without copies", child.Route)
	}
	target := pathgrouptest.NewPath(m.server.Site, (parent.Paths.Primary.Local+1)%pathgrouptest.UplinkCount)
	m.client.RequestRoundTrip(m.Now, target)
	m.Run(2 * m.Delay)
	if err := m.client.Table.MoveGroup(m.Now, child, m.NewDecision(mesh.ReasonCongestion, target)); err != nil {
		t.Fatal(err)
	}
	m.Run(time.Second) // The client's host sends nothing, so only records tell the server.
	if moved, other := m.server.findRoute(tcpTuple.Reverse()), m.server.findRoute(udpTuple.Reverse()); moved.Paths.Primary.Remote != target.Local ||
		other.Paths.Reverse(m.server.Site) != parent.Paths {
		t.Errorf("the server has the download on %+v and the other flow on %+v, expected only the download to move", moved.Paths, other.Paths)
	}
}

func TestSplitReachesAGatewayThatHasNotSeenTheConnectionSinceItsReboot(t *testing.T) {
	m := newTestMesh(t, 1)
	m.client.openFlow(m.server, tcpTuple)
	parent := m.client.findRoute(tcpTuple)
	for range 10 {
		parent.CountFlow()
	}
	m.Run(500 * time.Millisecond)
	m.server.stop(true)
	if !m.client.Table.SplitConnection(m.Now, parent.Handle, NewKey(mesh.DefaultSegment, tcpTuple), 0) {
		t.Fatal("the split was refused")
	}
	m.server.Start()
	m.Run(time.Second)
	if local, remote := m.client.findRoute(tcpTuple), m.server.findRoute(tcpTuple.Reverse()); local.Label == parent.Label || remote == nil ||
		remote.Label != local.Label {
		t.Errorf("the ends have the routes %+v and %+v, expected the child at both", local, remote)
	}
	m.server.expectDelivery(m.client, tcpTuple.Reverse(), flagACK)
}

func TestRestartKeepsTheInitiatorsOfAFullTable(t *testing.T) {
	m := newTestMesh(t, 1)
	m.applyEdit(denyServer)
	var tuples []policy.FiveTuple
	for number := range testCapacity {
		tuple := newNumberedTuple(byte(10+number%240), number)
		m.client.openFlow(m.server, tuple)
		tuples = append(tuples, tuple)
	}
	tuples = slices.DeleteFunc(tuples, func(tuple policy.FiveTuple) bool { // A crowded table has ended some idle ones.
		key := NewKey(0, tuple)
		return !m.client.connections.visitConnection(&key, func(*shard, *connection) {})
	})
	if len(tuples) < testCapacity*3/4 {
		t.Fatalf("the table has %d connections, expected nearly its capacity of %d", len(tuples), testCapacity)
	}
	m.restart(false, m.client, m.server)
	for _, tuple := range tuples {
		m.server.expectDelivery(m.client, tuple.Reverse(), flagACK)
	}
}

func TestTornSlotCountsAsLostState(t *testing.T) {
	m := newTestMesh(t, 1)
	m.client.openFlow(m.server, udpTuple)
	m.client.openFlow(m.server, tcpTuple)
	m.applyEdit(denyClient)
	key := NewKey(mesh.DefaultSegment, udpTuple.Reverse())
	m.server.connections.visitConnection(&key, func(_ *shard, c *connection) { c.initiator = mesh.InitiatorLocal })
	if m.restart(false, m.server); m.server.connections.CountConnections() != 1 {
		t.Errorf("%d connections, expected only the intact one", m.server.connections.CountConnections())
	}
	m.server.expectDrop(m.client, udpTuple.Reverse(), 0, VerdictDeny)
}

// The race detector judges this test too.
func TestConcurrentWorkersKeepTheCountsExact(t *testing.T) {
	m := newTestMesh(t, 1)
	table, routes, startTime := m.server.connections, m.routes, m.Now
	var workers sync.WaitGroup
	for worker := range uint64(4) {
		workers.Go(func() {
			random := rand.New(rand.NewPCG(worker, 0))
			for step := range 20_000 {
				packet := newPacket(newNumberedTuple(byte(random.IntN(8)), random.IntN(2000)), ippacket.TCPFlags(1<<random.IntN(5)))
				described := Packet{Time: startTime, Routes: routes, Header: &packet.header, Size: 100}
				header := wire.FlowHeader{Label: mesh.GroupLabel(1 + random.IntN(4)), Epoch: mesh.GroupEpoch(step / 500), Initiator: mesh.InitiatorRemote}
				table.TrackInbound(&described, pathgrouptest.NewPath(3, 0), &header)
				packet.header.Tuple = packet.header.Tuple.Reverse()
				table.TrackOutbound(&described, &header)
			}
		})
	}
	m.Run(30 * time.Second)
	workers.Wait()
	count := table.CountConnections()
	if m.restart(false, m.server); count == 0 || m.server.connections.CountConnections() != count {
		t.Errorf("%d connections after a restart, expected the %d from before", m.server.connections.CountConnections(), count)
	}
	if m.Run(pathgroup.IdleTimeout + 2*time.Second); m.server.connections.CountConnections() >= count {
		t.Errorf("none of %d connections has expired", count)
	}
}

func TestScanReturnsEachConnectionOnceWhileTheTableGrows(t *testing.T) {
	const initialCount = 5000
	m := newTestMesh(t, 1)
	table := NewTable(m.Now, Options{Site: 3, Groups: m.client.Table.Directory(), Memory: new(mesh.HeapMemory), Capacity: minCapacity})
	getKey := func(number int) mesh.ConnectionKey { return NewKey(mesh.DefaultSegment, newNumberedTuple(2, number)) }
	for number := range initialCount {
		table.ImportConnection(m.Now, getKey(number), mesh.InitiatorLocal, 4)
	}
	infos, cursor := table.ScanConnections(0, nil)
	for number := initialCount; cursor != 0; number++ {
		table.ImportConnection(m.Now, getKey(number), mesh.InitiatorLocal, 4)
		infos, cursor = table.ScanConnections(cursor, infos)
	}
	countByKey := make(map[mesh.ConnectionKey]int)
	for _, info := range infos {
		countByKey[info.Key]++
	}
	for number := range initialCount {
		if count := countByKey[getKey(number)]; count != 1 {
			t.Fatalf("connection %d was returned %d times, expected once", number, count)
		}
	}
}

func TestScanReturnsEachConnectionOnceWhileTheIndexShrinks(t *testing.T) {
	const totalCount, keptInterval = 20_000, 50
	m := newTestMesh(t, 1)
	table := NewTable(m.Now, Options{Site: 3, Groups: m.client.Table.Directory(), Memory: new(mesh.HeapMemory), Capacity: minCapacity})
	for number := range totalCount {
		key := NewKey(mesh.DefaultSegment, newNumberedTuple(2, number))
		if key.Protocol = uint8(policy.ProtocolUDP); number%keptInterval == 0 {
			key.Protocol = uint8(policy.ProtocolTCP)
		}
		table.ImportConnection(m.Now, key, mesh.InitiatorLocal, 4)
	}
	infos, _ := table.ScanConnections(0, nil)
	index := len(infos) / 2
	for infos[index].Cursor == infos[index-1].Cursor {
		index++
	}
	for second := range idleTimeout + 2 {
		table.Expire(m.Now.Add(time.Duration(second) * time.Second))
	}
	cursor := infos[index].Cursor
	for infos = infos[:index]; cursor != 0; {
		infos, cursor = table.ScanConnections(cursor, infos)
	}
	infos = slices.DeleteFunc(infos, func(info Info) bool { return info.Key.Protocol != uint8(policy.ProtocolTCP) })
	isOrdered := slices.IsSortedFunc(infos, func(a, b Info) int { return a.Cursor - b.Cursor })
	if len(infos) != totalCount/keptInterval || !isOrdered || len(table.shards[0].chains) > 256 {
		t.Errorf("%d connections, ordered: %t, with %d chains in a shard; expected %d in order, with at most 256",
			len(infos), isOrdered, len(table.shards[0].chains), totalCount/keptInterval)
	}
}
