package e2e

import (
	"testing"
)

func TestRemovedPrefixWithinACleartextRouteStaysGuardedUntilReleased(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{lacksAddressSpace: true})
	hub := m.sites[1]
	hub.settings["forwarder"] = "{enabled: true, cleartext_routes: [{prefix: 10.0.0.0/8, interface: mpls}, {prefix: 'fd00::/8', interface: mpls}]}"
	m.startDaemons()
	m.addLaterPrefixes()
	hub.gateway.runScript("ip route add 10.0.0.0/8 via 198.18.1.1; ip route add fd00::/8 via 2001:db8:18:1::1")
	m.submitEdit(m.server, "site set site-1 prefixes=10.0.0.0/8,fd00::/8 --allow all")
	m.countCleartext()
	m.client.host.startStreams(laterIPv4, laterIPv6)
	hub.host.startStreams(laterIPv4, laterIPv6)
	m.submitEdit(m.server, "site set site-3 prefixes=10.0.3.0/24,fd00:3::/64 --allow removed-prefixes")
	m.waitForStatus(hub, "version 4")
	m.waitForStatus(m.client, "version 4")
	m.checkNoCleartext("with the hub running")
	m.rebootWithoutData(hub)
	m.checkNoCleartext("after a boot of the hub")
	m.startDaemon(hub)
	m.waitForPing(m.client.host, hub.getHostAddress())
	m.checkNoCleartext("after catching up")

	for _, testCase := range []struct{ prefix, match string }{{"10.9.0.0/24", "ip daddr"}, {"fd09::/64", "ip6 daddr"}} {
		m.underlay.runScript(`nft 'flush chain inet faults arrival; add rule inet faults arrival %s %s counter name cleartext'
			nft reset counter inet faults cleartext`, testCase.match, testCase.prefix)
		m.submitEdit(m.server, "prefix release "+testCase.prefix)
		waitUntil(t, "packets for "+testCase.prefix+" on the cleartext route", func() bool { return m.readCleartextCount() > 0 })
	}
}
