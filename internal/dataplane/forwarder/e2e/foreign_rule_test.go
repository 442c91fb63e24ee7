package e2e

import (
	"os"
	"strings"
	"testing"
	"time"
)

// addForeignRules adds rules without a priority, which the kernel puts first. Their table 100 leads to the uplink "isp".
func (s *testSite) addForeignRules(rules ...string) {
	s.gateway.runScript(`ip route replace default via 198.19.%[1]d.1 table 100
		ip route replace default via 2001:db8:19:%[1]d::1 dev isp onlink table 100`, s.id)
	for _, rule := range rules {
		s.gateway.runScript("ip %s", rule)
	}
}

func (s *testSite) deleteForeignRules(rules ...string) {
	for _, rule := range rules {
		s.gateway.runScript("ip %s", strings.Replace(rule, "add", "delete", 1))
	}
}

func TestNoCleartextWhateverRulesAreAdded(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		rules        []string
		expectedRule string
	}{
		"source": {
			[]string{"-4 rule add from 10.0.6.0/24 table 100", "-6 rule add from fd00:6::/64 table 100"}, "69: from 10.0.6.0/24 lookup 100"},
		"everything, first": {[]string{"-4 rule add priority 0 table 100", "-6 rule add priority 0 table 100"}, "0: from all lookup 100"},
		"port": {
			[]string{"-4 rule add ipproto udp dport 9 table 100", "-6 rule add ipproto udp dport 9 table 100"}, "69: from all lookup 100"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMesh(t)
			m.countCleartext()
			destinations := []string{serverIPv4, serverIPv6, "172.16.0.2"}
			m.client.host.startStreams(destinations...)
			stopGatewayStreams := m.client.gateway.startStreams(destinations...)
			m.client.addForeignRules(testCase.rules...)
			m.checkNoCleartext("with the gateway running")
			m.waitForStatus(m.client, testCase.expectedRule)
			m.checkNotReady(m.client, "foreign_rule", "diverts packets of the mesh")
			m.checkHostTraffic("with the gateway running")

			_ = m.client.daemon.stopWithSignal(os.Kill)
			m.checkNoCleartext("with the gateway stopped")
			stopGatewayStreams()
			m.client.deleteForeignRules(testCase.rules...)
			m.rebootWithoutData(m.client)
			m.client.addForeignRules(testCase.rules...)
			m.client.gateway.startStreams(destinations...)
			m.checkNoCleartext("after a boot")
			m.checkHostTraffic("after a boot")

			m.startDaemon(m.client)
			m.waitForStatus(m.client, testCase.expectedRule)
			m.client.deleteForeignRules(testCase.rules...)
			m.waitUntilReady(m.client)
			m.waitForPing(m.client.host, serverIPv4)
			m.checkNoCleartext("without the rules")
		})
	}
}

func TestForeignRuleDivertsNoDecryptedPacket(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.countCleartext()
	m.server.addForeignRules("-4 rule add iif pathmesh0 table 100", "-6 rule add iif pathmesh0 table 100")
	m.checkNotReady(m.server, "foreign_rule", "69: from all iif pathmesh0 lookup 100") // before any packet
	m.client.host.startStreams(serverIPv4, serverIPv6)
	m.checkNoCleartext("with the rules")
}

// The rules are those of wg-quick, and of a host that answers on each uplink by that uplink.
func TestHarmlessForeignRulesKeepTheSiteReady(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.countCleartext()
	m.client.addForeignRules("rule add not fwmark 51820 table 100", "rule add table main suppress_prefixlength 0",
		"rule add from 198.19.6.2 table 100")
	m.client.host.startStreams(serverIPv4)
	m.waitUntilReady(m.client)
	time.Sleep(3 * time.Second) // longer than the interval of the checks
	if response := m.client.fetchReadiness(); !strings.HasSuffix(response, "200") {
		t.Errorf("/readyz returned %q, expected status 200", response)
	}
	m.waitForPing(m.client.host, serverIPv4)

	// An administrator saves the ruleset, and loads it again. The kernel refuses a file that has the locked table.
	m.client.gateway.runScript(`saved=$(nft list ruleset | sed '/^table inet pathmesh_locked/,/^}/d')
		printf 'flush ruleset\n%%s\n' "$saved" | nft --file -`)
	m.client.gateway.runScript("nft flush ruleset")
	waitUntil(t, "the repair of the filter", func() bool { return m.client.gateway.tryScript("nft list table inet pathmesh") })
	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.checkNoCleartext("with the gateway stopped")
}

func TestForeignRuleUnderADefaultRouteToAHub(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.submitEdit(m.server, "address-space add 198.18.0.0/16")
	m.submitEdit(m.server, "site set site-1 prefixes=10.0.1.0/24,fd00:1::/64,0.0.0.0/0,::/0,198.18.0.0/16 --allow all")
	waitUntil(t, "the guard of the default route", func() bool {
		return strings.Contains(m.client.gateway.runScript("ip -6 route show table all"), "blackhole default")
	})
	m.countCleartext()
	m.underlay.runScript(`nft 'add rule inet faults arrival ip saddr 10.0.6.0/24 counter name cleartext
		add rule inet faults arrival ip6 saddr fd00:6::/64 counter name cleartext'`)
	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.rebootWithoutData(m.client)
	m.client.addForeignRules("-4 rule add table 100", "-6 rule add table 100")
	m.client.host.startStreams(internetIPv4, internetIPv6, "198.18.200.1", "198.19.6.1")
	m.client.gateway.tryScript("ping -n -c 1 -W 0.1 -I 10.0.6.1 %s || ping -n -c 1 -W 0.1 -I 10.0.6.1 198.18.200.1", internetIPv4)
	m.checkHostTraffic("after a boot")
	m.checkNoCleartext("after a boot")
}

func TestReadinessNamesTheHostFirewall(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	// Each fault is at another site, so that they are detected at the same time.
	faults := []struct {
		site              *testSite
		hasTraffic        bool
		commands, message string
	}{
		{m.sites[1], false, "add chain ip host forward { type filter hook forward priority 0; policy drop; }", "drops every forwarded IPv4 packet"},
		{m.sites[2], true, `add chain ip host forward { type filter hook forward priority 0; policy drop; }
			add rule ip host forward iifname lan accept`, "drops every forwarded IPv4 packet"},
		{m.sites[5], true, `add chain ip host nat { type nat hook postrouting priority 100; }
			add rule ip host nat oifname != lo snat to 198.18.5.2`, "translates the source"},
	}
	for _, fault := range faults {
		m.waitUntilReady(fault.site)
		fault.site.gateway.runScript("nft 'add table ip host; %s'", fault.commands)
		if fault.hasTraffic {
			fault.site.host.startScript("exec ping -n -q -i 0.1 %s", serverIPv4)
			fault.site.host.startStreams(serverIPv6)
		}
	}
	m.client.gateway.runScript(`nft 'add table ip host; add chain ip host forward { type filter hook forward priority 0; policy drop; }
		add rule ip host forward ip protocol icmp accept'`)
	m.client.host.startScript("exec ping -n -q -i 0.1 %s", serverIPv4)
	m.client.host.startStreams(serverIPv4)
	for _, fault := range faults {
		m.checkNotReady(fault.site, "host_firewall", fault.message)
		m.waitForStatus(fault.site, `of table "host"`)
	}
	if response := m.client.fetchReadiness(); !strings.HasSuffix(response, "200") {
		t.Errorf("/readyz returned %q behind a selective firewall, expected status 200", response)
	}
	for _, fault := range faults {
		fault.site.gateway.runScript("nft delete table ip host")
	}
	for _, fault := range faults[:2] { // The connection of the last keeps its translation.
		m.waitUntilReady(fault.site)
	}
}
