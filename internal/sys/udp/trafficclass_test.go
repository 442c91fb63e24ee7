package udp

import (
	"net/netip"
	"testing"
)

func TestTrafficClassIsSentAndReceived(t *testing.T) {
	const trafficClass = 46<<2 | 2
	for _, addresses := range [][2]string{{"127.0.0.1", "127.0.0.1"}, {"::", "127.0.0.1"}, {"::", "::1"}} {
		options := Options{Address: netip.AddrPortFrom(netip.MustParseAddr(addresses[0]), 0), Timestamps: true, Coalesce: true}
		sockets, err := ListenGroup(options, []Queue{{Blocking: true}}, nil)
		if err != nil {
			t.Skipf("the host lacks an address family: %v", err)
		}
		socket := sockets[0]
		t.Cleanup(func() { _ = socket.Close() })
		if err := socket.EnableTrafficClass(); err != nil {
			t.Fatal(err)
		}
		// The message has every kind of control message that can accompany the traffic class.
		remote, writer := netip.AddrPortFrom(netip.MustParseAddr(addresses[1]), socket.LocalAddr().Port()), socket.NewWriter(1)
		writer.Write(Message{
			Payload: make([]byte, 20), SegmentSize: 10, Remote: remote, Local: remote.Addr(), HopLimit: 9, TrafficClass: trafficClass,
		})
		if err := writer.Flush(); err != nil {
			t.Skipf("the host cannot reach %v: %v", remote, err)
		}
		messages, err := socket.NewReader(1, MaxCoalescedSize).Read()
		if err != nil || messages[0].TrafficClass != trafficClass || messages[0].SegmentSize != 10 {
			t.Errorf("%v: received %+v (error %v), expected traffic class %d and segments of 10 bytes", addresses, messages, err, trafficClass)
		}
	}
}
