package forwarder

import (
	"errors"
	"os"
	"testing"

	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

func TestFirstWriteToASegmentsDeviceMayBeAFrame(t *testing.T) {
	netnstest.EnterNamespace(t)
	device, err := NewDeviceSet(&TUNDevice{mtu: DefaultMTU}, nil).OpenSegmentDevice(1)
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
