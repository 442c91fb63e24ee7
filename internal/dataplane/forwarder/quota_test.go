package forwarder

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/mesh"
)

// newHostTuple returns a TCP tuple from the client site's host with hostNumber.
func newHostTuple(hostNumber, sourcePort int, destination string) policy.FiveTuple {
	return ippackettest.NewTuple(policy.ProtocolTCP, fmt.Sprintf("10.0.3.%d:%d", hostNumber, sourcePort), destination)
}

func TestFullTableAdmitsCriticalFlowsAndEvictsIdleOnes(t *testing.T) {
	m := newTestMesh(t)
	var scan [][]byte
	for index := range testMaxFlows {
		scan = append(scan, newPacket(newHostTuple(100+index, 1000, "10.0.4.2:80"), ippacket.FlagSYN))
	}
	const admittedCount = testMaxFlows * 7 / 8
	m.client.injectPackets(scan...)
	m.server.expectPackets(scan[:admittedCount]...)
	m.client.expectDrops(DropTableFull, testMaxFlows-admittedCount)
	payment := replacePort(serverTuple, paymentPort)
	m.client.transferPackets(m.server, newPacket(payment, ippacket.FlagSYN))
	activeFlow := m.client.table.FindByTuple(payment)
	for range 5 {
		m.advanceTime(sweepInterval)
		m.client.transferPackets(m.server, newPacket(payment, 0))
	}
	m.client.transferPackets(m.server, scan[admittedCount:]...)
	if m.client.table.FindByTuple(payment) != activeFlow {
		t.Error("the active flow was evicted")
	}
}

func TestOneHostCannotFillTheTable(t *testing.T) {
	for name, destination := range map[string]string{"default policy": "10.0.4.2:80", "critical policy": "10.0.4.2:8583"} {
		t.Run(name, func(t *testing.T) {
			m := newTestMesh(t)
			for port := range 2 * testMaxFlows {
				m.client.injectPackets(newPacket(newHostTuple(2, 1000+port, destination), ippacket.FlagSYN))
			}
			admittedCount := m.client.ReadStatistics().FlowCount
			m.client.expectDrops(DropTableFull, uint64(2*testMaxFlows-admittedCount))
			m.waitUntil("the admitted packets", func() bool { return len(m.server.device.written) == admittedCount })
			for range admittedCount {
				<-m.server.device.written
			}
			m.client.transferPackets(m.server, newPacket(newHostTuple(3, 1000, "10.0.4.2:80"), ippacket.FlagSYN))
			m.client.transferPackets(m.server, newPacket(newHostTuple(4, 1000, "10.0.4.2:8583"), ippacket.FlagSYN))
		})
	}
}

func TestIdleServiceConnectionsMakeRoom(t *testing.T) {
	for name, testCase := range map[string]struct{ hostStep, connectionCount int }{
		"of one host":       {hostStep: 0, connectionCount: 9},
		"of many addresses": {hostStep: 1, connectionCount: 13},
	} {
		t.Run(name, func(t *testing.T) {
			m := newTestMesh(t)
			m.client.decision.Path = mesh.Path{Site: 1}
			openConnection := func(tuple policy.FiveTuple) {
				m.client.transferPackets(m.hub, newPacket(tuple, ippacket.FlagSYN))
				m.hub.transferPackets(m.client, newPacket(tuple.Reverse(), ippacket.FlagSYN))
			}
			for index := range testCase.connectionCount {
				openConnection(newHostTuple(100+index*testCase.hostStep, 1000+index, "172.16.0.2:80"))
			}
			openConnection(serviceTuple)
			m.advanceTime(3 * idleTimeout)
			if m.client.table.FindByTuple(serviceTuple) == nil {
				t.Error("the idle connection of another host was evicted")
			}
			openConnection(newHostTuple(100, 2000, "172.16.0.2:80"))
			openConnection(newHostTuple(3, 2000, "172.16.0.2:80"))
		})
	}
}

func TestHostWithPendingFlowsLeavesRoomForOthers(t *testing.T) {
	m := newTestMesh(t)
	m.client.cache.quotas.limits[resourceHeldBytes] = 16 * heldPacketOverhead
	m.client.injectPackets(newPackets(serverTuple, maxHeldPacketCount)...)
	dropCount := m.client.ReadStatistics().Drops[DropQueueFull]
	m.client.injectPackets(newPacket(newHostTuple(3, 1000, "10.0.4.2:80"), ippacket.FlagSYN))
	if laterCount := m.client.ReadStatistics().Drops[DropQueueFull]; dropCount == 0 || laterCount != dropCount {
		t.Errorf("%d drops of the first host and %d of the second, expected some and 0", dropCount, laterCount-dropCount)
	}
}

func TestCriticalFlowOvertakesWaitingFlows(t *testing.T) {
	var queue workQueue[int]
	for item := range 5 {
		queue.pushItem(item, item == 3)
	}
	if items, hasMore := queue.takeItems(2); len(items) != 2 || items[0] != 3 || items[1] != 0 || !hasMore {
		t.Errorf("items %v (more: %t), expected 3 and 0, and more", items, hasMore)
	}
}

func TestNewFlowsOvertakeTheBacklogOfAnotherHost(t *testing.T) {
	m := newTestMesh(t)
	m.client.cache.quotas.limits[resourceEntries] = DefaultMaxFlows
	for _, hostNumber := range []int{2, 3} {
		for port := range 2 * maxOpensPerStep {
			m.client.injectPackets(newPacket(newHostTuple(hostNumber, 1000+port, "10.0.4.2:80"), ippacket.FlagSYN))
		}
	}
	entries, _ := m.client.newEntries.takeItems(maxOpensPerStep)
	entryCounts := make(map[*host]int)
	for _, e := range entries {
		entryCounts[e.owner]++
	}
	secondHost := m.client.cache.findEntry(newHostTuple(3, 1000, "10.0.4.2:80")).owner
	if count := entryCounts[secondHost]; count != maxOpensPerStep/2 {
		t.Errorf("the second host has %d of the first %d flows to be opened, expected half", count, len(entries))
	}
}

func TestHostsAreForgottenWithTheirFlows(t *testing.T) {
	m := newTestMesh(t)
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagSYN))
	m.advanceTime(idleTimeout + 5*time.Second)
	for _, site := range []*testSite{m.client, m.server} {
		for kind := range resourceCount {
			if used := site.cache.quotas.usage[kind].Load(); used != 0 || len(site.cache.hosts) != 0 {
				t.Errorf("usage %d of resource %d and %d hosts, expected none", used, kind, len(site.cache.hosts))
			}
		}
	}
}
