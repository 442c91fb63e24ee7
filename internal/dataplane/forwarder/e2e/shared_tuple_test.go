package e2e

import (
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// The kernel finds the reply direction of a connection in the default zone, whatever the zone of the packet.
func TestSharedServiceAnswersATupleThatItUsesInItsOwnSegment(t *testing.T) {
	t.Parallel()
	m := newSegmentMesh(t, nil)
	m.startDaemons()
	service := netip.AddrPortFrom(netip.MustParseAddr(sharedIPv4), sharedPort)
	serviceSocket := m.server.host.listenUDPAt(net.UDPAddrFromAddrPort(service))
	isDelivered := func(sender, receiver *net.UDPConn, destination netip.AddrPort) bool {
		_, _ = sender.WriteToUDPAddrPort([]byte(sender.LocalAddr().String()), destination)
		_ = receiver.SetReadDeadline(time.Now().Add(500 * time.Millisecond))
		for buffer := make([]byte, 100); ; {
			if size, err := receiver.Read(buffer); err != nil || string(buffer[:size]) == sender.LocalAddr().String() {
				return err == nil
			}
		}
	}
	guest, contested := m.findHost("guest", clientSite), netip.MustParseAddrPort("10.0.6.2:123")
	otherSocket, defaultSocket := guest.listenUDPAt(&net.UDPAddr{Port: 124}), m.client.host.listenUDPAt(net.UDPAddrFromAddrPort(contested))
	waitUntil(t, "a guest's datagram from another port", func() bool { return isDelivered(otherSocket, serviceSocket, service) })
	waitUntil(t, "the service's datagram", func() bool { return isDelivered(serviceSocket, defaultSocket, contested) })
	var violation error
	if !isDelivered(guest.listenUDPAt(net.UDPAddrFromAddrPort(contested)), serviceSocket, service) {
		violation = errors.New("the guest's datagram with the same tuple was dropped")
	}
	knownbug.ExpectFailure(t, 1060, violation)
}
