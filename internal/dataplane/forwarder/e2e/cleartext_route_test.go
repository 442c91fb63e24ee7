package e2e

import (
	"syscall"
	"testing"
)

func (m *testMesh) restartWithCleartextRoutes(site *testSite, routes string) {
	_ = site.daemon.stopWithSignal(syscall.SIGTERM)
	site.settings["forwarder"] = "{enabled: true, cleartext_routes: [" + routes + "]}"
	m.startDaemon(site)
}

func TestNoCarrierRouteSendsDecryptedPacketsToAnUplink(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.addLaterPrefixes()
	m.countCleartext()
	m.client.host.startStreams(serverIPv4, serverIPv6, laterIPv4)
	gateway := m.server.gateway
	gateway.runScript("ip route replace 10.9.0.0/24 via 198.18.3.1 proto bgp")
	for _, testCase := range []struct{ object, prefix, arguments string }{
		{"route", "10.0.3.0/25", "via 198.19.3.1 proto dhcp"},
		{"route", "fd00:3::/65", "via 2001:db8:19:3::1 proto ra"},
		{"route", "10.0.3.0/26", "via 198.19.3.1 proto boot"}, // DHCP option 121, as dhclient installs it
		{"route", "10.0.3.0/27", "via 198.19.3.1 proto static"},
		{"address", "10.0.3.0/28", "dev isp"}, // a lease within the site's prefix
	} {
		gateway.runScript("ip %s add %s %s", testCase.object, testCase.prefix, testCase.arguments)
		m.checkNoCleartext(testCase.arguments)
		m.checkNotReady(m.server, "lan_unreachable", "takes "+testCase.prefix+" from the LAN")
		m.checkNoCleartext("after the gateway has read the route " + testCase.arguments)
		gateway.runScript("ip %s delete %s %s", testCase.object, testCase.prefix, testCase.arguments)
	}
}

func TestCleartextRouteAppliesToItsPrefixAndInterface(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.addLaterPrefixes()
	m.restartWithCleartextRoutes(m.server, "{prefix: 10.9.0.0/25, interface: mpls}, {prefix: 10.0.0.0/16, interface: mpls}")
	m.waitForPing(m.client.host, laterIPv4)
	m.countCleartext()
	m.client.host.startStreams(laterIPv4, "10.9.0.200")
	m.server.gateway.runScript("ip route add 10.9.0.0/25 via 198.19.3.1; ip route replace 10.9.0.0/24 via 198.18.3.1")
	m.checkNoCleartext("for another interface and another prefix")

	m.server.host.startStreams("10.0.5.2")
	m.server.gateway.runScript("ip route add default via 198.18.3.1 table 100; ip rule add to 10.0.5.0/24 table 100")
	m.checkNoCleartext("for another site's prefix within a cleartext route")

	m.server.gateway.runScript("ip route delete 10.9.0.0/25")
	waitUntil(t, "packets on the permitted route", func() bool { return m.readCleartextCount() > 0 })
}

func TestOneArmedGatewayDeliversThroughItsUplink(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	// The underlay's router stands for the hosts. It has one address on the shared subnet, and one that OSPF announces.
	m.underlay.runScript("ip address add %s/25 dev isp3; ip address add 10.9.0.200/32 dev lo; ip route add 10.0.6.0/24 via 10.9.0.1", laterIPv4)
	m.server.gateway.runScript("ip address add 10.9.0.1/25 dev isp; ip route add 10.9.0.128/25 via %s proto ospf", laterIPv4)
	m.submitEdit(m.server, "site set site-3 prefixes=10.9.0.0/24 --allow removed-prefixes")
	m.checkNotReady(m.server, "lan_unreachable", "needs forwarder.cleartext_routes")
	m.restartWithCleartextRoutes(m.server, "{prefix: 0.0.0.0/0, interface: isp}")
	// Without this rule the client would reach those addresses without the mesh.
	m.underlay.runScript(`nft 'add chain inet faults local { type filter hook input priority 0; }
		add rule inet faults local iifname != isp3 ip daddr 10.9.0.0/24 drop'`)
	m.waitForPing(m.client.host, laterIPv4)
	m.waitForPing(m.client.host, "10.9.0.200")
	m.waitUntilReady(m.server)
}
