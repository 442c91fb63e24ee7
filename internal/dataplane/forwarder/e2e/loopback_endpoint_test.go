package e2e

import "testing"

// newMeshWithLoopbackPort gives the client's uplink "mpls" a route to its peers in place of a default route.
// address holds the arguments of "ip address add" for 192.0.2.6. The interface "endpoint" stands for a dummy one.
func newMeshWithLoopbackPort(t *testing.T, address string) *testMesh {
	m := newMesh(t, meshOptions{})
	m.client.settings["uplinks"] = `[{name: mpls, listen: "192.0.2.6:7471"}, {name: isp, interface: isp}]`
	m.client.gateway.runScript(`ip link add name endpoint up type bridge; ip address add %s
		ip route delete default dev mpls; ip -6 route delete default dev mpls; ip route add 198.18.0.0/16 via 198.18.6.1`, address)
	m.underlay.runScript("ip route add 192.0.2.6 via 198.18.6.2")
	return m
}

func TestNoCleartextThroughTheCarrierOfAPortOnALoopbackAddress(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct{ address, script string }{
		"routes for another site": {"192.0.2.6/32 dev lo", "true"},
		"routes for both sites": {
			"192.0.2.6/32 dev lo", "ip route add 10.0.6.128/25 via 198.18.6.1; ip route add fd00:6:0:0:8000::/65 via 2001:db8:18:6::1",
		},
		"source rule": {
			"192.0.2.6/32 dev lo", "ip route delete 198.18.0.0/16; ip route add default via 198.18.6.1 table 100; ip rule add from 192.0.2.6 table 100",
		},
		"subnet on a dummy interface": {"192.0.2.6/29 dev endpoint", "ip route add 192.0.2.0/24 dev endpoint"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMeshWithLoopbackPort(t, testCase.address)
			m.client.gateway.runScript(`ip route add 10.0.2.0/25 via 198.18.6.1 proto bgp; ip route add fd00:2::/65 via 2001:db8:18:6::1 proto bgp
				%s`, testCase.script)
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
	for name, testCase := range map[string]struct{ addressInterface, ipv4Route, ipv6Route string }{
		"default route":             {"lo", "default", "default"},
		"default route and a dummy": {"endpoint", "default", "default"},
		"route to the peers":        {"lo", "198.18.0.0/16", "2001:db8:18::/48"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMeshWithLoopbackPort(t, "192.0.2.6/32 dev "+testCase.addressInterface)
			gateway := m.client.gateway
			gateway.connectTo(m.underlay, "backup", "backup6")
			m.underlay.runScript("ip address add 198.20.6.1/24 dev backup6; ip address add 2001:db8:20:6::1/64 dev backup6")
			gateway.runScript(`ip address add 198.20.6.2/24 dev backup; ip address add 2001:db8:20:6::2/64 dev backup
				for prefix in %s 10.0.6.0/24 10.0.2.0/25; do ip route add $prefix via 198.20.6.1 metric 500; done
				for prefix in %s fd00:6::/64 fd00:2::/65; do ip route add $prefix via 2001:db8:20:6::1 metric 500; done`,
				testCase.ipv4Route, testCase.ipv6Route)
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

func TestNoCleartextThroughACarrierThatOnceLookedLikeALAN(t *testing.T) {
	t.Parallel()
	m := newMeshWithLoopbackPort(t, "192.0.2.6/32 dev lo")
	gateway := m.client.gateway
	gateway.runScript("ip route delete 198.18.0.0/16; ip route add 198.18.3.0/24 via 198.19.6.1; ip route add 10.0.6.128/25 via 198.18.6.1")
	m.startDaemons()
	gateway.runScript("ip route add default via 198.18.6.1; ip route delete 10.0.6.128/25")
	gateway.runScript("ip route add 10.0.2.0/25 via 198.18.6.1; ip route add fd00:2::/65 via 2001:db8:18:6::1")
	m.submitEdit(m.server, "site set site-3 prefixes=10.0.3.0/24,fd00:3::/64,10.9.0.0/24,fd09::/64")
	m.waitForStatus(m.client, "version 2") // follows a pass of the installer
	m.countCleartext()
	m.client.host.startStreams("10.0.2.2", "fd00:2::2")
	m.checkNoCleartext("with the carrier's routes for another site")
}

func TestUplinksWithAndWithoutAnInterfaceShareAPort(t *testing.T) {
	t.Parallel()
	m := newMeshWithClientUplinks(t, "[{name: mpls, interface: mpls}]")
	m.startDaemons()
	m.failUplink(clientSite, "mpls", "meta l4proto udp")
	m.waitForPing(m.client.host, serverIPv4)
}
