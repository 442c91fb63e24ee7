package e2e

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
)

func (n *namespace) forgetConnections() {
	n.runInside(func() error { return netlink.ConntrackTableFlush(netlink.ConntrackTable) })
}

// The streams begin before the policy, while a firewall makes the kernel track them.
// A reboot then empties the kernel's table of connections, and the hosts keep sending until the gateway starts.
func TestBreakoutFlowsOutlastAReboot(t *testing.T) {
	t.Parallel()
	m := newSegmentMesh(t, nil)
	m.client.gateway.runScript(`nft 'add table inet host; add chain inet host input { type filter hook input priority 0; }
		add rule inet host input ct state established accept'`)
	m.startDaemons()
	clients := []segmentHost{m.findHost("default", clientSite), m.findHost("cards", clientSite)}
	var streams []*echoStream
	for _, address := range internetAddresses {
		m.underlay.serveEchoAt(&net.UDPAddr{IP: net.ParseIP(address), Port: privatePort})
		for _, client := range clients {
			streams = append(streams, client.startStream(streamOptions{address: address, port: privatePort, size: 100, interval: 20 * time.Millisecond}))
		}
	}
	m.addBreakoutPolicy("match.segments=default,cards")
	m.waitForBreakout()
	var connections []net.Conn
	for family, expected := range m.client.listUplinkAddresses("isp") {
		connections = append(connections, clients[0].waitForSource(family, expected), clients[1].waitForSource(family, expected))
	}
	waitForReplies := func() {
		for _, stream := range streams {
			count := stream.countReplies()
			waitUntil(t, "replies from the Internet", func() bool { return stream.countReplies() > count+2 })
		}
	}
	waitForReplies()

	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.client.gateway.forgetConnections()
	time.Sleep(200 * time.Millisecond)
	m.startDaemon(m.client)
	waitForReplies()
	m.waitForBreakout()
	for index, connection := range connections { // Each continues if it gets its former port, and is reset otherwise.
		_ = connection.SetDeadline(time.Now().Add(transferTimeout))
		_, _ = connection.Write([]byte("after the reboot"))
		if _, err := connection.Read(make([]byte, 100)); err != nil && !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("connection %d: error %v, expected an echo or a reset", index, err)
		}
	}
}

func TestDeniedHostReachesNoInternetWhileItsGatewayIsDown(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.addBreakoutPolicy("")
	m.waitForBreakout()
	m.submitEdit(m.client, "policy add denial --before internet action=deny --allow all match.dst_ports="+fmt.Sprint(markedPort))
	waitUntil(t, "the denial", func() bool { return !m.client.readApplyTime(3).IsZero() })
	_ = m.client.daemon.stopWithSignal(os.Kill)
	capture := startCleartextCapture(m.underlay)
	for family, address := range internetAddresses {
		destinations, unspecified := []netip.Addr{netip.MustParseAddr(address)}, []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()}[family]
		newMarkedSender(m.client.host, secretMarker, "host", unspecified, destinations).sendRound(0)
		waitUntil(t, "the gateway's own packet", func() bool {
			newMarkedSender(m.client.gateway, controlMarker, "gateway", unspecified, destinations).sendRound(0)
			time.Sleep(100 * time.Millisecond)
			secrets, controls := capture.takePackets()
			if len(secrets) > 0 {
				t.Errorf("denied packets reached the Internet: %v", secrets)
			}
			return len(controls) > 0
		})
	}
}
