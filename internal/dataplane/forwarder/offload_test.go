package forwarder

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket/ippackettest"
	"pathmesh.example/pathmesh/internal/mesh"
)

// batchRecorder is a Device that records the number of packets in each write.
type batchRecorder struct {
	Device
	refusesBatches bool
	batchSizes     []int
}

func (d *batchRecorder) Write(buffers [][]byte, _ int) (int, error) {
	if d.refusesBatches && len(buffers) > 1 {
		return 0, unix.EINVAL
	}
	d.batchSizes = append(d.batchSizes, len(buffers))
	return len(buffers), nil
}

func TestRefusedCoalescingIsCountedAndNotRepeated(t *testing.T) {
	device := &batchRecorder{refusesBatches: true}
	writer := &deviceWriter{counters: new(counters), logger: slog.New(slog.DiscardHandler)}
	writer.writeDevice(&lan{device: device}, make([][]byte, 3))
	writer.writeDevice(&lan{device: device}, make([][]byte, 2))
	if dropCount := writer.counters.drops[DropOutputError].Load(); dropCount != 3 || !slices.Equal(device.batchSizes, []int{1, 1}) {
		t.Errorf("%d drops and writes of %v packets, expected 3 drops and two single packets", dropCount, device.batchSizes)
	}
}

func TestTunnelPacketsAreNotCoalesced(t *testing.T) {
	m := newTestMesh(t)
	sealer := m.client.options.Codec.NewSealer()
	sealer.SetRoute(0, datapath.Route{Path: directPath})
	for destination, expected := range map[string][]int{"10.0.4.2:4789": {1, 1}, "10.0.4.2:443": {2}} {
		device := new(batchRecorder)
		f := &Forwarder{options: Options{Site: 4, Wake: func() {}}, defaultLAN: lan{device: device}}
		f.defaultTable.Store(m.server.routes)
		f.connections.Store(m.server.Connections())
		f.isLANOpen.Store(true)
		worker := &ingress{Forwarder: f, coreTime: m.Now, opener: m.server.options.Codec.NewOpener()}
		worker.batch.buffers = [][]byte{make([]byte, DefaultMTU), make([]byte, DefaultMTU)}
		tuple := ippackettest.NewTuple(policy.ProtocolUDP, "10.0.3.2:1000", destination)
		for range 2 {
			worker.receiveDatagram(0, sealer.Seal(nil, encodePayload(newPacket(tuple, 0))))
		}
		worker.flushPackets()
		if !slices.Equal(device.batchSizes, expected) {
			t.Errorf("packets to %s were written in batches of %v, expected %v", destination, device.batchSizes, expected)
		}
	}
}

func TestPacketThatTheDeviceRefusesCountsAsLost(t *testing.T) {
	m, packet := newTestMesh(t), newPacket(serverTuple, ippacket.FlagSYN)
	m.server.device.isDown.Store(true)
	m.client.injectPackets(packet)
	m.server.expectDrops(DropOutputError, 1)
	m.server.device.isDown.Store(false)
	m.client.transferPackets(m.server, packet)
	m.server.expectCounters(directPath.Reverse(3), mesh.DataCounters{Received: 1, Expected: 2})
}

func TestOffloadedSegmentsArriveOnceAndInOrder(t *testing.T) {
	const segmentCount, headersSize = 20, 40
	data := make([]byte, segmentCount*testSegmentSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	small, large := newPacket(serverTuple, ippacket.FlagACK), newPacket(serverTuple, ippacket.FlagACK, data...)
	for name, uplinks := range map[string]struct{ second, failed mesh.Path }{"originals": {}, "copies": {secondPath, directPath}} {
		m := newTestMesh(t)
		m.client.decision.Second.Path = uplinks.second
		m.client.openConnection(m.server, serverTuple)
		if uplinks.failed.Site != 0 {
			m.client.SetUplinkSockets(uplinks.failed.Local, nil)
		}
		m.client.injectPackets(small, large, small)
		m.server.expectPackets(small)
		m.waitUntil("all segments", func() bool { return len(m.server.device.written) > segmentCount })
		var joined []byte
		for range segmentCount {
			joined = append(joined, (<-m.server.device.written)[headersSize:]...)
		}
		if m.server.expectPackets(small); !bytes.Equal(joined, data) {
			t.Errorf("%s: the segments hold other data than was sent", name)
		}
		if count := m.server.device.frameCount.Load(); uplinks.failed.Site == 0 && count >= segmentCount {
			t.Errorf("%s: %d frames, expected joined segments", name, count)
		}
	}
}
