package e2e

import (
	"cmp"
	"net"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"
)

// connectFromLowPort returns both ends of a TCP connection whose client has the lower port, and which sends no keepalives.
func (m *testMesh) connectFromLowPort(address string, clientPort int) (client, server net.Conn) {
	var listener net.Listener
	endpoint := net.JoinHostPort(address, strconv.Itoa(feedPort))
	m.waitForPing(m.client.host, address)
	m.server.host.runInside(func() (err error) {
		listener, err = (&net.ListenConfig{KeepAlive: -1}).Listen(m.tb.Context(), "tcp", endpoint)
		return err
	})
	defer listener.Close()
	m.client.host.runInside(func() (err error) {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{Port: clientPort}, Timeout: time.Minute, KeepAlive: -1}
		if client, err = dialer.Dial("tcp", endpoint); err == nil {
			server, err = listener.Accept()
		}
		return err
	})
	m.tb.Cleanup(func() { _, _ = client.Close(), server.Close() })
	return client, server
}

func transferByte(sender, receiver net.Conn, timeout time.Duration) error {
	if _, err := sender.Write([]byte{0}); err != nil {
		return err
	}
	_ = receiver.SetReadDeadline(time.Now().Add(timeout))
	_, err := receiver.Read([]byte{0})
	return err
}

func TestNoGatewayResumesADeniedConnectionThatItHasForgotten(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	serverByClient := make(map[net.Conn]net.Conn)
	for index, address := range []string{serverIPv4, serverIPv6} {
		client, server := m.connectFromLowPort(address, lowClientPort+index)
		serverByClient[client] = server
	}
	m.denySource("10.0.6.0/24,fd00:6::/64", m.client, m.server)
	m.rebootBothEnds()
	m.waitForPing(m.server.host, m.client.getHostAddress())
	for client, server := range serverByClient {
		if transferByte(server, client, time.Second) == nil || transferByte(client, server, time.Second) == nil {
			t.Errorf("the denied connection from %v delivered data", client.LocalAddr())
		}
	}
}

func TestIdleConnectionSurvivesTheRestartOfBothGateways(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.denySource("10.0.3.0/24,fd00:3::/64", m.client, m.server)
	client, server := m.connectFromLowPort(serverIPv4, lowClientPort)
	ipv6Client, ipv6Server := m.connectFromLowPort(serverIPv6, lowClientPort+1)
	for _, site := range []*testSite{m.client, m.server} {
		_ = site.daemon.stopWithSignal(syscall.SIGTERM)
	}
	m.startDaemon(m.client)
	m.startDaemon(m.server)
	m.waitForPing(m.client.host, serverIPv4)
	for sender, receiver := range map[net.Conn]net.Conn{server: client, ipv6Client: ipv6Server} {
		if err := transferByte(sender, receiver, time.Minute); err != nil {
			t.Errorf("from %v: %v", sender.LocalAddr(), err)
		}
	}
}

func TestDeniedHostCannotReuseTheIdentifierOfAPing(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.denySource("10.0.6.0/24,fd00:6::/64", m.client, m.server)
	for guest, server := range map[string]string{"10.0.6.2": serverIPv4, "fd00:6::2": serverIPv6} {
		m.waitForPing(m.server.host, "-e 1 "+guest)
		if m.client.host.tryPing("-e 1 " + server) {
			t.Errorf("%s answered a denied echo request", server)
		}
	}
}

func TestNewConnectionSurvivesTheCrashOfBothGateways(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	client, server := m.connectFromLowPort(serverIPv4, lowClientPort)
	ipv6Client, ipv6Server := m.connectFromLowPort(serverIPv6, lowClientPort+1)
	for _, site := range []*testSite{m.client, m.server} {
		_ = site.daemon.stopWithSignal(os.Kill)
	}
	m.startDaemon(m.client)
	m.startDaemon(m.server)
	m.denySource("10.0.3.0/24,fd00:3::/64", m.client, m.server)
	for sender, receiver := range map[net.Conn]net.Conn{server: client, ipv6Client: ipv6Server} {
		if err := transferByte(sender, receiver, time.Minute); err != nil {
			t.Errorf("from %v: %v", sender.LocalAddr(), err)
		}
	}
}

// After the reboots, nothing but the connection's first segment makes either gateway look for the other.
func TestIdleConnectionSurvivesTheRebootOfBothGateways(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	client, server := m.connectFromLowPort(serverIPv4, lowClientPort)
	m.rebootBothEnds()
	if err := cmp.Or(transferByte(server, client, 30*time.Second), transferByte(client, server, 30*time.Second)); err != nil {
		t.Error(err)
	}
}
