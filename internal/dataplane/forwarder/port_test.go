package forwarder

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/sys/udp"
)

func TestRefusedSegmentationIsRemembered(t *testing.T) {
	receiver, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	socket, err := udp.ListenShared(udp.Options{Address: netip.MustParseAddrPort("127.0.0.1:0"), BufferSize: 1 << 20}, false)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	// The kernel does not segment for a socket without checksums.
	if err := socket.Control(func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1)
	}); err != nil {
		t.Fatal(err)
	}
	var writer portWriter
	writer.setPort(newPort([]*udp.Socket{socket}))
	var refusedIndexes []int
	for index := range segmentationRetryCount + 2 {
		initialDropCount := writer.writer.DropCount()
		err := writer.writeMessage(udp.Message{Payload: make([]byte, 200), SegmentSize: 100, Remote: receiver.LocalAddr().(*net.UDPAddr).AddrPort()})
		if writer.writer.DropCount() > initialDropCount {
			refusedIndexes = append(refusedIndexes, index)
		}
		_ = receiver.SetReadDeadline(time.Now().Add(time.Minute))
		for range 2 {
			if size, readErr := receiver.Read(make([]byte, 200)); err != nil || size != 100 {
				t.Fatalf("message %d: received %d bytes (errors %v and %v), expected 100", index, size, err, readErr)
			}
		}
	}
	if len(refusedIndexes) != 2 {
		t.Errorf("the kernel refused the messages %v, expected the first and the last", refusedIndexes)
	}
}
