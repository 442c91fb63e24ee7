package forwarder

import (
	"encoding/binary"
	"testing"

	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
)

// testBacklog numbers the packets of each flow, and fails the test if they leave in another order.
type testBacklog struct {
	backlog
	t               *testing.T
	offeredCounts   map[uint64]uint64 // by flow ID, as the next two
	forwardedCounts map[uint64]uint64
	lastNumbers     map[uint64]uint64
	dropCount       uint64
	lastRoute       datapath.Route
	routeCount      int // runs of consecutive packets with one route
}

func newTestBacklog(t *testing.T) *testBacklog {
	return &testBacklog{t: t, offeredCounts: map[uint64]uint64{}, forwardedCounts: map[uint64]uint64{}, lastNumbers: map[uint64]uint64{}}
}

func newTestLabel(site mesh.SiteID, priority uint8, hostID, flowID uint64) *scheduler.Label {
	return &scheduler.Label{Route: datapath.Route{Path: mesh.Path{Site: site}, Priority: priority}, HostID: hostID, FlowID: flowID}
}

// readPackets is one read of the input, with a packet for each of labels.
func (b *testBacklog) readPackets(isInputEmpty bool, labels ...*scheduler.Label) {
	for _, label := range labels {
		b.offeredCounts[label.FlowID]++
		payload := binary.BigEndian.AppendUint64(nil, b.offeredCounts[label.FlowID])
		if b.isBypassed() {
			b.recordPacket(label, payload)
		} else {
			b.enqueuePacket(label, payload)
		}
	}
	b.dropCount += b.finishRead(len(labels), isInputEmpty, func(packets []*scheduler.Packet) {
		for _, packet := range packets {
			b.recordPacket(&packet.Label, packet.Payload)
		}
	})
}

func (b *testBacklog) recordPacket(label *scheduler.Label, payload []byte) {
	number := binary.BigEndian.Uint64(payload)
	if number <= b.lastNumbers[label.FlowID] {
		b.t.Fatalf("packet %d of flow %d followed packet %d", number, label.FlowID, b.lastNumbers[label.FlowID])
	}
	b.lastNumbers[label.FlowID] = number
	b.forwardedCounts[label.FlowID]++
	if label.Route != b.lastRoute {
		b.lastRoute = label.Route
		b.routeCount++
	}
}

func (b *testBacklog) drainQueue() {
	for b.readPackets(true); !b.queue.IsEmpty(); {
		b.readPackets(true)
	}
}

func TestOverloadDelaysAndDropsOnlyTheFlood(t *testing.T) {
	b := newTestBacklog(t)
	flood, call, otherHost := newTestLabel(2, 4, 1, 1), newTestLabel(2, 1, 1, 2), newTestLabel(2, 4, 2, 3)
	for range 30 {
		for range readAheadCount - 2 {
			b.readPackets(false, flood)
		}
		b.readPackets(false, call, otherHost)
		for _, id := range []uint64{call.FlowID, otherHost.FlowID} {
			if b.forwardedCounts[id] != b.offeredCounts[id] {
				t.Fatalf("%d of %d packets of flow %d left by the next batch, expected all", b.forwardedCounts[id], b.offeredCounts[id], id)
			}
		}
	}
	b.drainQueue()
	if lostCount := b.offeredCounts[flood.FlowID] - b.forwardedCounts[flood.FlowID]; lostCount == 0 || b.dropCount != lostCount {
		t.Errorf("%d drops counted and %d packets of the flood lost, expected equal counts above 0", b.dropCount, lostCount)
	}
	if !b.isBypassed() {
		t.Error("packets are queued after the overload has ended")
	}
}

func TestQueuedPacketsLeaveGroupedByRoute(t *testing.T) {
	const siteCount = 16
	b := newTestBacklog(t)
	b.finishRead(lagPacketCount, false, nil)
	for index := range uint64(backlogBatchSize) {
		b.readPackets(false, newTestLabel(mesh.SiteID(1+index%siteCount), 4, 1, index))
	}
	b.drainQueue()
	if b.routeCount != siteCount {
		t.Errorf("the packets left in %d runs of one route, expected %d", b.routeCount, siteCount)
	}
}

func TestInvalidPacketsDoNotPostponeQueuedOnes(t *testing.T) {
	var b backlog
	b.enqueuePacket(newTestLabel(2, 4, 1, 1), nil)
	forwardedCount := 0
	b.finishRead(readAheadCount, false, func(packets []*scheduler.Packet) { forwardedCount += len(packets) })
	if forwardedCount != 1 {
		t.Errorf("%d packets forwarded, expected 1", forwardedCount)
	}
}
