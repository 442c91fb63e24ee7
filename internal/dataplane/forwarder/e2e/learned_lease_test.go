package e2e

import (
	"testing"

	"pathmesh.example/pathmesh/internal/config"
)

func TestLeaseThatOverlapsALearnedPrefixLeaksNothing(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t, func(site *config.SiteSpec) { site.PermittedPrefixes = parsePrefixList("10.64.0.0/16 fd00:64::/32") })
	m.sites[1].settings["routes"] = "{import_table: 100}"
	m.startDaemons()
	m.waitForSite(stableIPv4, "site-1")
	m.countCleartext()
	// With static neighbors, a packet reaches the underlay although nothing there has its address.
	m.client.gateway.runScript(`for address in %s %s; do ip neighbor replace $address lladdr "%s" dev isp; done
		ip address add 10.64.2.3/24 dev isp; ip address add fd00:64::3/64 dev isp`,
		stableIPv4, stableIPv6, m.underlay.runScript(`printf %%s $(ip link show dev isp6 | awk '/link.ether/ {print $2}')`))
	m.waitUntilGuardHas(m.client, "fd00:64::3")
	m.client.gateway.startStreams(stableIPv4, stableIPv6)
	m.checkNoCleartext("from the lease's address")
}

func TestLearnedPrefixTakesNoCleartextRouteOfASummary(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t, func(site *config.SiteSpec) { site.PermittedPrefixes = parsePrefixList("10.64.0.0/16 fd00:64::/32") })
	m.sites[1].settings["routes"] = "{import_table: 100}"
	m.client.settings["forwarder"] = `{enabled: true,
		cleartext_routes: [{prefix: 10.64.0.0/10, interface: mpls}, {prefix: 'fd00:64::/31', interface: mpls}]}`
	m.startDaemons()
	m.client.gateway.runScript("ip route add 10.64.0.0/10 via 198.18.6.1; ip route add fd00:64::/31 via 2001:db8:18:6::1")
	m.submitEdit(m.client, "site set site-6 prefixes=10.0.6.0/24,fd00:6::/64,10.64.0.0/10,fd00:64::/31 --allow all")
	m.waitForStatus(m.client, "version 2")
	m.countCleartext()
	m.client.host.startStreams(stableIPv4, stableIPv6)
	m.checkNoCleartext("within the summary")
	m.client.host.startStreams("10.65.0.2", "fd00:65::2")
	waitUntil(t, "packets for the rest of the summary on the cleartext route", func() bool { return m.readCleartextCount() > 0 })
}
