package udp

import (
	"errors"
	"runtime"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

func TestDatagramAboveThePathMTUIsFragmented(t *testing.T) {
	runtime.LockOSThread() // never unlocked, so the thread and its namespace end with the test
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("network namespaces require root: %v", err)
	}
	loopback, err := netlink.LinkByName("lo")
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(netlink.LinkSetMTU(loopback, 576), netlink.LinkSetUp(loopback)); err != nil {
		t.Fatal(err)
	}
	socket := listenSocket(t, loopbackOptions)
	for _, expectedSize := range []int{100, 1232} {
		sendMessages(t, socket, Message{Payload: make([]byte, expectedSize), Remote: socket.LocalAddr()})
		if size := len(receiveMessage(t, socket).Payload); size != expectedSize {
			t.Errorf("datagram size %d, expected %d", size, expectedSize)
		}
	}
}
