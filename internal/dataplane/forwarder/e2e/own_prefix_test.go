package e2e

import (
	"os"
	"testing"
)

func TestGatewaysPacketsForItsOwnPrefixLeaveByNoUplink(t *testing.T) {
	t.Parallel()
	m := startMeshWithoutAddressSpace(t)
	m.countCleartext()
	gateway := m.client.gateway
	gateway.startStreams("10.0.6.2", "fd00:6::2")
	gateway.runScript("ip route add 10.0.6.0/25 via 198.19.6.1; ip route add fd00:6::/65 via 2001:db8:19:6::1")
	m.checkNoCleartext("with a carrier's route")
	gateway.runScript("ip route delete 10.0.6.0/25; ip route delete fd00:6::/65")

	// The site's prefixes now contain its uplinks' addresses, and those of the other sites.
	m.submitEdit(m.server, "site set site-6 prefixes=10.0.6.0/24,fd00:6::/64,198.19.0.0/16,2001:db8:19::/48 --allow all")
	m.waitForStatus(m.client, "version 2")
	for _, addresses := range []string{"198.19.1.1 198.19.6.2", "2001:db8:19:1::1 2001:db8:19:6::2"} {
		m.waitForPing(m.underlay, "-I "+addresses)
	}
	m.underlay.runScript(`nft 'add rule inet faults arrival ip daddr 198.19.200.2 counter name cleartext
		add rule inet faults arrival ip6 daddr 2001:db8:19:200::2 counter name cleartext'`)
	gateway.startStreams("198.19.200.2", "2001:db8:19:200::2")

	_ = m.client.daemon.stopWithSignal(os.Kill)
	gateway.runScript("ip link set dev lan down")
	m.checkNoCleartext("with the LAN down")
	m.client.addForeignRules("-4 rule add table 100", "-6 rule add table 100")
	m.checkNoCleartext("with another program's rule")
}

func TestRulesAloneKeepTheGatewaysPacketsForItsOwnPrefixOffTheUplinks(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{})
	m.countCleartext()
	gateway := m.client.gateway
	gateway.runScript("%q guard install --config %q; nft flush ruleset", m.program, m.writeSettings(m.client))
	for _, address := range []string{"10.0.6.2", "fd00:6::2", "198.19.6.2", "2001:db8:19:6::2"} {
		m.waitForPing(m.client.host, address)
	}
	m.checkHostTraffic("with the rules alone")
	gateway.runScript("ip link set dev lan down")
	gateway.startStreams("10.0.6.2", "fd00:6::2")
	m.checkNoCleartext("with the LAN down")
}
