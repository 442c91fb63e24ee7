package forwarder

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/dataplane/tundevice"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestRateLimitHoldsOnlyItsPriorityUntilItEnds(t *testing.T) {
	m := newTestMesh(t)
	path, paymentTuple := m.client.decision.Path, replacePort(serverTuple, paymentPort)
	m.client.transferPackets(m.server, newPacket(serverTuple, ippacket.FlagSYN))
	m.client.transferPackets(m.server, newPacket(paymentTuple, ippacket.FlagSYN))
	initialBytes := m.client.ReadSentBytes(path)

	// At 8 bit/s, the bucket's initial tokens pass two of these packets, and no more within the test.
	m.client.SetRateLimits(path, mesh.RateLimits{policy.DefaultPriority: 8})
	bulk, payment := newPacket(serverTuple, 0, make([]byte, 1000)...), newPacket(paymentTuple, 0)
	m.client.injectPackets(bulk, bulk, bulk)
	m.server.expectPackets(bulk, bulk)
	time.Sleep(20 * time.Millisecond) // for the third packet, if it were sent
	m.client.transferPackets(m.server, payment)

	const cookieSize = 8 // No reply has acknowledged it.
	overhead := wire.FlowHeaderSize + cookieSize + datapath.GetOverhead(path) + mesh.IPv4HeadersSize + ethernetHeaderSize
	expectedBytes := initialBytes
	expectedBytes[0] += uint64(len(payment) + overhead)
	expectedBytes[policy.DefaultPriority] += uint64(2 * (len(bulk) + overhead))
	if sentBytes := m.client.ReadSentBytes(path); sentBytes != expectedBytes {
		t.Errorf("sent bytes %v, expected %v", sentBytes, expectedBytes)
	}
	m.client.SetRateLimits(path, mesh.RateLimits{})
	m.server.expectPackets(bulk)
}

func TestLongQueueLeavesInOrder(t *testing.T) {
	m := newTestMesh(t)
	uplink := &m.client.uplinks[0]
	m.client.options.Device = queueRepeater{m.client.device}
	pool := m.client.startSenderPool(uplink)
	defer pool.stopWorkers()
	packets, sender := newPackets(serverTuple, minParallelPacketCount+10), m.client.newBatchSender()
	for part := range slices.Chunk(packets, minParallelPacketCount) {
		var batch []*scheduler.Packet
		for _, packet := range part {
			label := scheduler.Label{Route: datapath.Route{Path: directPath, Priority: policy.DefaultPriority}, HeaderSize: wire.FlowHeaderSize}
			batch = append(batch, &scheduler.Packet{Label: label, Payload: encodePayload(packet)})
		}
		if batch = pool.delegatePackets(batch); len(batch) == minParallelPacketCount {
			t.Fatal("the large batch was not delegated")
		}
		sender.sendPackets(batch)
	}
	m.server.expectPackets(packets...)
}

// queueRepeater is a Device that seems to have two queues.
type queueRepeater struct{ *memoryDevice }

func (d queueRepeater) Queues() []tundevice.Queue { return []tundevice.Queue{d, d} }
