package tundevice

import (
	"errors"
	"net"
	"os"
	"testing"

	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

const testMTU = 1372

func TestFirstWriteToASegmentsDeviceMayBeAFrame(t *testing.T) {
	netnstest.EnterNamespace(t)
	device, err := NewSet(&Device{mtu: testMTU}, nil).OpenSegmentDevice(1)
	if err != nil {
		t.Skipf("this test requires /dev/net/tun: %v", err)
	}
	const headerSize = 20
	frame := make([]byte, ippacket.OffloadHeaderSize+headerSize)
	frame[ippacket.OffloadHeaderSize] = 4<<4 | headerSize/4
	if err := errors.Join(device.WriteFrame(frame), device.Close()); err != nil {
		t.Fatal(err)
	}
	if err := device.WriteFrame(frame); !errors.Is(err, os.ErrClosed) {
		t.Errorf("after Close: error %v, expected %v", err, os.ErrClosed)
	}
}

func TestSegmentsDeviceOutlastsACrashAndGrowsWhenBusy(t *testing.T) {
	netnstest.EnterNamespace(t)
	crashed, err := openDevice("pmseg1", testMTU, true, nil)
	if err != nil {
		t.Skipf("this test requires /dev/net/tun: %v", err)
	}
	_ = crashed.current.Load().Close()
	device, err := openDevice("pmseg1", testMTU, true, nil)
	if err != nil {
		t.Fatal(err)
	}
	if first := device.current.Load(); first.index != crashed.current.Load().index || len(first.queues) != 1 {
		t.Errorf("interface %d with %d queues, expected the same interface with one", first.index, len(first.queues))
	}
	if device.growth.isPending.Swap(false) {
		device.addQueues() // on this thread, which alone is in the namespace
	}
	if count := len(device.current.Load().queues); count != len(device.Queues()) {
		t.Errorf("a busy device has %d of %d queues", count, len(device.Queues()))
	}
	_ = device.Close()
	if _, err := net.InterfaceByName("pmseg1"); err == nil {
		t.Error("the interface outlasts Close")
	}
}
