package e2e

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"
)

const clientPrefixes = "10.0.6.0/24,fd00:6::/64"

// rebootBothEnds restarts the client's and the server's gateway without their groups and connections.
func (m *testMesh) rebootBothEnds() {
	for _, site := range []*testSite{m.client, m.server} {
		_ = site.daemon.stopWithSignal(os.Kill)
		site.removeRuntimeState()
	}
	m.startDaemon(m.client)
	m.startDaemon(m.server)
}

// removeRuntimeState deletes the groups and connections of a stopped gateway, as a reboot does.
func (s *testSite) removeRuntimeState() {
	s.gateway.runScript("cd %q/run; rm groups connections", s.directory)
}

// dialUDP returns a socket from port to the same port at remoteAddress.
func (n *namespace) dialUDP(remoteAddress string, port uint16) (socket net.Conn) {
	n.runInside(func() (err error) {
		remote := net.UDPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(remoteAddress), port))
		socket, err = net.DialUDP("udp", &net.UDPAddr{Port: int(port)}, remote)
		return err
	})
	n.tb.Cleanup(func() { _ = socket.Close() })
	return socket
}

func TestDenialEndsAUDPFlowThatBothGatewaysForgot(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	serverByClient := map[net.Conn]net.Conn{
		m.client.host.dialUDP(serverIPv4, feedPort):   m.server.host.dialUDP("10.0.6.2", feedPort),
		m.client.host.dialUDP(serverIPv6, feedPort+1): m.server.host.dialUDP("fd00:6::2", feedPort+1),
	}
	for client, server := range serverByClient {
		waitUntil(t, "a request", func() bool { return transferByte(client, server, time.Second) == nil })
	}
	m.rebootBothEnds()
	m.waitForPing(m.server.host, m.client.getHostAddress())
	for client, server := range serverByClient {
		waitUntil(t, "a reply", func() bool { return transferByte(server, client, time.Second) == nil })
	}
	m.denySource(clientPrefixes, m.client, m.server)
	countDenials := func() int { return m.server.sumMetrics(`forwarder_drops_total{cause="denied"}`) }
	for client, server := range serverByClient {
		// The read discards what arrived before the denial.
		previousCount := countDenials()
		waitUntil(t, "the denial of a reply", func() bool {
			return transferByte(server, client, 100*time.Millisecond) != nil && countDenials() > previousCount
		})
		for err := error(nil); err == nil; _, err = client.Read([]byte{0}) {
			_ = client.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		}
		if transferByte(server, client, time.Second) == nil || transferByte(client, server, time.Second) == nil {
			t.Errorf("the denied flow from %v delivered data", client.LocalAddr())
		}
	}
}

func TestDeniedConnectionThatBothGatewaysForgotIsReset(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	client, server := m.connectFromLowPort(serverIPv4, lowClientPort)
	ipv6Client, ipv6Server := m.connectFromLowPort(serverIPv6, lowClientPort+1)
	m.denySource(clientPrefixes, m.client, m.server)
	m.rebootBothEnds()
	m.waitForPing(m.server.host, m.client.getHostAddress())
	for _, end := range []net.Conn{server, ipv6Server, client, ipv6Client} {
		if err := transferByte(end, end, 30*time.Second); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("the host at %v got the error %v, expected a reset", end.LocalAddr(), err)
		}
	}
}
