package forwarder

import (
	"log/slog"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config/policy"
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
	f := &Forwarder{options: Options{Device: device, Logger: slog.New(slog.DiscardHandler)}}
	f.writeDevice(make([][]byte, 3))
	f.writeDevice(make([][]byte, 2))
	if dropCount := f.counters.drops[DropOutputError].Load(); dropCount != 3 || !slices.Equal(device.batchSizes, []int{1, 1}) {
		t.Errorf("%d drops and writes of %v packets, expected 3 drops and two single packets", dropCount, device.batchSizes)
	}
}

func TestTunnelPacketsAreNotCoalesced(t *testing.T) {
	m := newTestMesh(t)
	for destination, expected := range map[string][]int{"10.0.4.2:4789": {1, 1}, "10.0.4.2:443": {2}} {
		device := new(batchRecorder)
		f := &Forwarder{options: Options{Site: 4, Device: device, Wake: func() {}}, cache: newFlowCache(testMaxFlows)}
		f.config.Store(m.config)
		worker := &ingress{Forwarder: f}
		tuple := ippackettest.NewTuple(policy.ProtocolUDP, "10.0.3.2:1000", destination)
		for range 2 {
			worker.receivePacket(mesh.Path{Site: 3}, append(make([]byte, deviceOffset), newPacket(tuple, 0)...))
		}
		worker.flushPackets()
		if !slices.Equal(device.batchSizes, expected) {
			t.Errorf("packets to %s were written in batches of %v, expected %v", destination, device.batchSizes, expected)
		}
	}
}
