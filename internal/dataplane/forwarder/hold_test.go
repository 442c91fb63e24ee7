package forwarder

import (
	"fmt"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/mesh"
)

// newHostTuple returns a TCP tuple from the client site's host with hostNumber.
func newHostTuple(hostNumber, sourcePort int, destination string) policy.FiveTuple {
	return ippackettest.NewTuple(policy.ProtocolTCP, fmt.Sprintf("10.0.3.%d:%d", hostNumber, sourcePort), destination)
}

func TestOneHostCannotFillTheTable(t *testing.T) {
	for name, destination := range map[string]string{"default policy": "10.0.4.2:80", "critical policy": "10.0.4.2:8583"} {
		t.Run(name, func(t *testing.T) {
			m := newTestMesh(t)
			for port := range testCapacity {
				m.client.injectPackets(newPacket(newHostTuple(2, 1000+port, destination), ippacket.FlagSYN))
				m.client.waitForRelease()
			}
			admittedCount := m.client.ReadStatistics().FlowCount
			m.client.expectDrops(DropTableFull, uint64(testCapacity-admittedCount))
			m.waitUntil("the admitted packets", func() bool { return len(m.server.device.written) == admittedCount })
			for range admittedCount {
				<-m.server.device.written
			}
			m.client.transferPackets(m.server, newPacket(newHostTuple(3, 1000, "10.0.4.2:80"), ippacket.FlagSYN))
			m.client.transferPackets(m.server, newPacket(newHostTuple(4, 1000, "10.0.4.2:8583"), ippacket.FlagSYN))
		})
	}
}

func TestHostWithPendingFlowsLeavesRoomForOthers(t *testing.T) {
	m := newTestMesh(t)
	for port := range 8 {
		m.client.injectPackets(newPackets(newHostTuple(2, 1000+port, "10.0.4.2:80"), maxHeldPacketCount)...)
	}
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
	for _, hostNumber := range []int{2, 3} {
		for port := range 2 * maxRequestsPerStep {
			m.client.injectPackets(newPacket(newHostTuple(hostNumber, 1000+port, "10.0.4.2:80"), ippacket.FlagSYN))
		}
	}
	requests, _ := m.client.requests.takeItems(maxRequestsPerStep)
	requests = slices.DeleteFunc(requests, func(taken request) bool { return taken.key.LocalAddress[15] != 3 })
	if len(requests) != maxRequestsPerStep/2 {
		t.Errorf("the second host has %d of the first %d requests, expected half", len(requests), maxRequestsPerStep)
	}
}

// openUntilFull has the client's hosts open connections to the server, which stay idle, until the client's gateway refuses one.
func (m *testMesh) openUntilFull(selectHost func(index int) int) {
	for index := 0; ; index++ {
		tuple := newHostTuple(selectHost(index), 2000+index, "10.0.4.2:80")
		syn := newPacket(tuple, ippacket.FlagSYN)
		if m.client.injectPackets(syn); m.client.ReadStatistics().Drops[DropTableFull] > 0 {
			return
		}
		m.server.expectPackets(syn)
		m.server.transferPackets(m.client, newPacket(tuple.Reverse(), ippacket.FlagSYN|ippacket.FlagACK))
		m.client.transferPackets(m.server, newPacket(tuple, ippacket.FlagACK))
	}
}

func TestFullTableAdmitsCriticalFlowsAndReplacesIdleConnections(t *testing.T) {
	t.Parallel()
	for name, hostCount := range map[string]int{"of one host": 1, "of many addresses": 100} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, active := newTestMesh(t), replacePort(serverTuple, 81)
			m.client.openConnection(m.server, active)
			m.openUntilFull(func(index int) int { return 100 + index%hostCount })
			m.client.openConnection(m.server, replacePort(serverTuple, paymentPort))
			for range 3 {
				m.advanceTime(idleTimeout / 2)
				m.client.transferPackets(m.server, newPacket(active, ippacket.FlagACK))
			}
			for port := range 50 {
				m.client.openConnection(m.server, newHostTuple(3, 1000+port, "10.0.4.2:80"))
				m.client.transferPackets(m.server, newPacket(active, ippacket.FlagACK))
			}
			if info, _ := m.client.FindConnection(conntrack.NewKey(mesh.DefaultSegment, active)); info.Initiator != mesh.InitiatorLocal {
				t.Errorf("the active connection is %+v, expected its initiator", info)
			}
		})
	}
}
