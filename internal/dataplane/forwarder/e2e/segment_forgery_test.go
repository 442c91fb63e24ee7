package e2e

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// sendDatagram sends payload from source, which the host need not have.
func (n *namespace) sendDatagram(source, destination netip.AddrPort, payload []byte) {
	dialer := net.Dialer{LocalAddr: net.UDPAddrFromAddrPort(source), Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_TRANSPARENT, 1)
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_TRANSPARENT, 1)
		})
	}}
	n.runInside(func() error {
		connection, err := dialer.Dial("udp", destination.String())
		if err != nil {
			return err
		}
		defer connection.Close()
		_, err = connection.Write(payload)
		return err
	})
}

// The kernel finds a packet's connection in the same way for every protocol, and UDP needs no sequence number.
func TestForgedReplyDoesNotReachTheConnectionOfAnotherSegment(t *testing.T) {
	t.Parallel()
	m := newSegmentMesh(t, nil)
	m.startDaemons()
	m.addBreakoutPolicy("")
	m.waitForBreakout()
	// The server's gateway has breakout too, and a shared service in its default segment.
	gateway, cards := m.server.gateway, m.findHost("cards", serverSite)
	gateway.runScript(`nft 'add table inet test; add chain inet test replies { type filter hook prerouting priority -150; }
		add rule inet test replies udp dport 40000 ct direction reply counter'`)
	for _, testCase := range []struct {
		server    *namespace
		addresses []string
		port      uint16
		forgers   []*namespace
	}{
		{m.underlay, internetAddresses, privatePort, []*namespace{m.findHost("guest", serverSite).namespace, m.server.host}},
		{m.server.host, []string{sharedIPv4, sharedIPv6}, sharedPort, []*namespace{m.findHost("guest", serverSite).namespace, m.underlay}},
	} {
		m.underlay.runScript("ip route replace 10.0.3.1 via 198.19.3.2; ip route replace fd00:3::1 via 2001:db8:19:3::2")
		for family, address := range testCase.addresses {
			destination := netip.AddrPortFrom(netip.MustParseAddr(address), testCase.port)
			socket := testCase.server.listenUDPAt(net.UDPAddrFromAddrPort(destination))
			var masqueraded netip.AddrPort
			waitUntil(t, "a datagram at "+address, func() bool {
				cards.sendDatagram(netip.AddrPortFrom(netip.MustParseAddr(m.server.listAddresses(2)[family]), 40000), destination, nil)
				_ = socket.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
				_, masqueraded, _ = socket.ReadFromUDPAddrPort(nil)
				return masqueraded.IsValid() && masqueraded.Addr().String() != m.server.listAddresses(2)[family]
			})
			_ = socket.Close()
			for _, forger := range testCase.forgers {
				forger.sendDatagram(destination, masqueraded, nil)
				m.waitForPing(forger, m.server.listAddresses(1)[family]) // The datagram has preceded it.
			}
		}
	}
	if rules := gateway.runScript("nft list table inet test"); !strings.Contains(rules, "counter packets 0 ") {
		t.Errorf("the kernel took forged packets for replies:\n%s", rules)
	}
}

func TestDHCPServerGetsNoRelayedRequestForAnotherSegment(t *testing.T) {
	t.Parallel()
	const dhcpPort, relayAddressOffset, messageSize, cardsAddress = 67, 24, 300, "10.0.106.1"
	m := newSegmentMesh(t, nil)
	m.client.gateway.runScript("ip address add %s/24 dev cards", cardsAddress)
	m.startDaemons()
	server, guest := m.client.gateway.listenUDP(dhcpPort), m.findHost("guest", clientSite)
	m.waitForPing(guest.namespace, "10.0.6.1")
	for _, relayAddress := range []string{cardsAddress, "0.0.0.0"} {
		request := make([]byte, messageSize)
		copy(request[relayAddressOffset:], netip.MustParseAddr(relayAddress).AsSlice())
		guest.sendDatagram(netip.MustParseAddrPort("10.0.6.2:68"), netip.MustParseAddrPort(fmt.Sprint("10.0.6.1:", dhcpPort)), request)
	}
	request := make([]byte, messageSize)
	_ = server.SetReadDeadline(time.Now().Add(transferTimeout))
	if _, err := server.Read(request); err != nil {
		t.Fatal(err)
	}
	var violation error
	if request[relayAddressOffset] != 0 {
		violation = errors.New("a guest's request claims to be relayed for segment cards, expected the gateway to drop it")
	}
	knownbug.ExpectFailure(t, 960, violation)
}
