package e2e

import (
	"net"
	"testing"
)

// sendFromGateway sends a datagram from the client gateway's address source. The guard may refuse it.
func (m *testMesh) sendFromGateway(source, destination string) {
	var socket net.PacketConn
	m.client.gateway.runInside(func() (err error) { socket, err = net.ListenPacket("udp", net.JoinHostPort(source, "0")); return err })
	defer socket.Close()
	_, _ = socket.WriteTo([]byte("secret"), &net.UDPAddr{IP: net.ParseIP(destination), Port: 9})
}

func TestNoCleartextWhileAWildcardPortTakesTheLANsDefaultRoute(t *testing.T) {
	t.Parallel()
	m := newMeshWithClientUplinks(t, uplinkSettings["wildcard"])
	m.client.gateway.runScript("ip route add default via 10.0.6.2 metric 9000; ip route add default via fd00:6::2 metric 9000")
	m.startDaemons()
	m.submitEdit(m.server, "site set site-1 prefixes=10.0.1.0/24,fd00:1::/64,0.0.0.0/0,::/0 --allow covered-endpoints")
	m.waitForStatus(m.client, "version 2")
	m.countCleartext()
	m.underlay.runScript(`nft 'add rule inet faults arrival iifname { mpls6, isp6 } ip saddr 10.0.6.0/24 counter name cleartext
		add rule inet faults arrival iifname { mpls6, isp6 } ip6 saddr fd00:6::/64 counter name cleartext'`)
	// This route sends whatever the guard exempts to the carrier, as the default route does when it returns.
	m.client.gateway.runScript("ip route add %s via 198.19.6.1; ip route add %s via 2001:db8:19:6::1", internetIPv4, internetIPv6)
	checkGatewayPackets := func(situation string) {
		m.sendFromGateway("10.0.6.1", internetIPv4)
		m.sendFromGateway("fd00:6::1", internetIPv6)
		m.checkNoCleartext(situation)
	}
	checkGatewayPackets("with a backup route through the LAN")

	m.client.gateway.runScript("ip route add 0.0.0.0/0 via 10.0.6.2 metric 1; ip route delete default via 198.19.6.1 metric 0")
	m.submitEdit(m.server, "site set site-3 prefixes=10.0.3.0/24,fd00:3::/64,10.9.0.0/24")
	waitUntil(t, "a pass after the change", func() bool { return m.client.gateway.runScript("ip route show 10.9.0.0/24") != "" })
	checkGatewayPackets("with the LAN's route preferred")
	m.waitForPing(m.client.host, "10.0.6.1")
	m.waitForPing(m.client.host, "fd00:6::1")

	m.client.gateway.runScript("ip route add default via 198.19.6.1")
	m.waitForPing(m.client.host, serverIPv4)
	m.waitForPing(m.client.host, serverIPv6)
	checkGatewayPackets("after the outage")
}

func TestNoCleartextThroughAWildcardPortsUplinkWithAnAddressOfTheSite(t *testing.T) {
	t.Parallel()
	m := newMeshWithClientUplinks(t, uplinkSettings["wildcard"])
	m.client.gateway.runScript(`ip address add 10.0.6.250/29 dev isp; ip address add fd00:6::1:2/112 dev isp nodad
		ip link add management up type veth peer name management-peer; ip link set management-peer up
		ip address add 192.0.2.2/24 dev management; ip route add default via 192.0.2.1 metric 9000
		ip route add 10.0.6.128/26 via 198.19.6.1; ip route add fd00:6::2:0/112 via 2001:db8:19:6::1`)
	m.startDaemons()
	m.waitForPing(m.server.host, "10.0.6.2")
	m.waitForPing(m.server.host, "fd00:6::2")
	m.countCleartext()
	m.server.host.startStreams("10.0.6.130", "fd00:6::2:2")
	m.checkNoCleartext("with a carrier's route for a part of the site")
}
