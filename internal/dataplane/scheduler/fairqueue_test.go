package scheduler

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/units"
)

func TestOverflowAfterRateCutKeepsTheSmallestSenders(t *testing.T) {
	link := newTestLink(t)
	link.SetCapacity(link.now, units.Gbit)
	enqueuePackets := func(hostID uint64, packetCount int) {
		for range packetCount {
			link.Enqueue(link.now, &newSource(4, hostID, hostID, 0).Label, nil)
		}
	}
	enqueuePackets(1, 1)
	enqueuePackets(2, 1000)
	enqueuePackets(3, 1000)
	link.SetCapacity(link.now, 10*units.Mbit)
	enqueuePackets(4, 1)
	link.SetCapacity(link.now, 0)
	sentCounts := map[uint64]int{}
	for _, packet := range link.Dequeue(link.now, nil, math.MaxInt) {
		sentCounts[packet.HostID]++
	}
	if difference := sentCounts[2] - sentCounts[3]; sentCounts[1] != 1 || sentCounts[4] != 1 || max(difference, -difference) > 1 {
		t.Errorf("packets by host %v, expected 1 of hosts 1 and 4, and equal counts of hosts 2 and 3", sentCounts)
	}
}

func TestEvictionTakesTheLargestFlowOfTheLargestHost(t *testing.T) {
	const hostCount = 20
	var queue fairQueue
	var hostSizes [hostCount]int
	var flowSizes [hostCount]map[uint64]int
	for index := range flowSizes {
		flowSizes[index] = map[uint64]int{}
	}
	countPacket := func(label *Label, sign int) {
		hostSizes[label.HostID] += sign * label.WireSize
		flowSizes[label.HostID][label.FlowID] += sign * label.WireSize
	}
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 20_000 {
		switch action := random.IntN(4); {
		case action < 2 || queue.size == 0:
			label := &Label{HostID: random.Uint64N(hostCount), FlowID: random.Uint64N(5), WireSize: 60 + random.IntN(1400)}
			queue.pushPacket(0, newPacket(label, nil, nil))
			countPacket(label, 1)
		case action == 2:
			packet, _ := queue.popPacket(0)
			countPacket(&packet.Label, -1)
		default:
			packet := queue.evictPacket()
			flows := flowSizes[packet.HostID]
			if hostSizes[packet.HostID] != slices.Max(hostSizes[:]) || flows[packet.FlowID] != slices.Max(slices.Collect(maps.Values(flows))) {
				t.Fatalf("step %d: evicted %+v, with host sizes %v and flow sizes %v", step, packet.Label, hostSizes, flows)
			}
			countPacket(&packet.Label, -1)
		}
	}
}
