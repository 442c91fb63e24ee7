package e2e

import "testing"

// newMeshWithLoopbackPort gives the client's uplink "mpls" an address on addressInterface, and a route to its peers in place of a default route.
func newMeshWithLoopbackPort(t *testing.T, addressInterface string) *testMesh {
	m := newMesh(t, meshOptions{})
	m.client.settings["uplinks"] = `[{name: mpls, listen: "192.0.2.6:7471"}, {name: isp, interface: isp}]`
	m.client.gateway.runScript(`ip link add name endpoint up type bridge; ip address add 192.0.2.6/32 dev %s
		ip route delete default dev mpls; ip -6 route delete default dev mpls; ip route add 198.18.0.0/16 via 198.18.6.1`, addressInterface)
	m.underlay.runScript("ip route add 192.0.2.6 via 198.18.6.2")
	return m
}

func TestNoCleartextThroughTheCarrierOfAPortOnALoopbackAddress(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"routes for another site": "true",
		"routes for both sites":   "ip route add 10.0.6.128/25 via 198.18.6.1; ip route add fd00:6:0:0:8000::/65 via 2001:db8:18:6::1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMeshWithLoopbackPort(t, "lo")
			m.client.gateway.runScript(`ip route add 10.0.2.0/25 via 198.18.6.1 proto bgp; ip route add fd00:2::/65 via 2001:db8:18:6::1 proto bgp
				%s`, script)
			m.startDaemons()
			m.waitForPing(m.client.host, serverIPv6)
			m.countCleartext()
			m.client.host.startStreams("10.0.2.2", "fd00:2::2")
			m.server.host.startStreams("10.0.6.130", "fd00:6:0:0:8000::2")
			m.checkNoCleartext("with the carrier's routes")
			m.waitForPing(m.client.host, "10.0.2.2")
			m.waitForPing(m.client.host, "fd00:2::2")
		})
	}
}

func TestNoCleartextThroughTheBackupCarrierOfAPortOnALoopbackAddress(t *testing.T) {
	t.Parallel()
	for _, addressInterface := range []string{"lo", "endpoint"} {
		t.Run(addressInterface, func(t *testing.T) {
			t.Parallel()
			m := newMeshWithLoopbackPort(t, addressInterface)
			gateway := m.client.gateway
			gateway.connectTo(m.underlay, "backup", "backup6")
			m.underlay.runScript("ip address add 198.20.6.1/24 dev backup6; ip address add 2001:db8:20:6::1/64 dev backup6")
			gateway.runScript(`ip address add 198.20.6.2/24 dev backup; ip address add 2001:db8:20:6::2/64 dev backup
				for prefix in default 10.0.6.0/24 10.0.2.0/25; do ip route add $prefix via 198.20.6.1 metric 500; done
				for prefix in default fd00:6::/64 fd00:2::/65; do ip route add $prefix via 2001:db8:20:6::1 metric 500; done`)
			m.startDaemons()
			m.waitForPing(m.client.host, serverIPv6)
			m.countCleartext()
			m.client.host.startStreams("10.0.2.2", "fd00:2::2")
			m.server.host.startStreams("10.0.6.2", "fd00:6::2")
			m.checkNoCleartext("with the carrier's routes for another site")
			gateway.runScript("ip link set dev lan down")
			m.waitForStatus(m.client, "not ready")
			m.checkNoCleartext("with the carrier's routes for the site as the only ones")
		})
	}
}

func TestUplinksWithAndWithoutAnInterfaceShareAPort(t *testing.T) {
	t.Parallel()
	m := newMeshWithClientUplinks(t, "[{name: mpls, interface: mpls}]")
	m.startDaemons()
	m.failUplink(clientSite, "mpls", "meta l4proto udp")
	m.waitForPing(m.client.host, serverIPv4)
}
