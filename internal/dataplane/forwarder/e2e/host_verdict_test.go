package e2e

import (
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
)

// waitForHostChecks returns once the gateway has completed a check of its host that began after the call.
// It shows a strict rp_filter to one check, and the correct value to a later one. That is the first step of each.
func (m *testMesh) waitForHostChecks(site *testSite) {
	for _, step := range []struct{ value, expectedLog string }{
		{"1", `msg="not ready" cause=strict_rp_filter`}, {"2", `resolved" cause=strict_rp_filter`},
	} {
		site.gateway.runScript("echo %s | tee /proc/sys/net/ipv4/conf/*/rp_filter", step.value)
		waitUntil(m.tb, step.expectedLog, func() bool { return strings.Contains(site.daemon.readOutput(), step.expectedLog) })
	}
}

func TestFirewallOfAnUnusedFamilyKeepsTheSiteReady(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{editInventory: func(inventory *config.InventorySpec) {
		client := &inventory.Sites[clientSite-1]
		client.Prefixes = client.Prefixes[:1] // only IPv4
	}})
	m.startDaemons()
	m.client.gateway.runScript("nft 'add table ip6 host; add chain ip6 host forward { type filter hook forward priority 0; policy drop; }'")
	m.waitForHostChecks(m.client)
	if strings.Contains(m.client.daemon.readOutput(), "cause=host_firewall") {
		t.Error("a site without an IPv6 prefix reported its IPv6 firewall")
	}
}

func TestUnrelatedDiscardsBlameNoRule(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{})
	m.server.gateway.runScript("ip route add 10.9.0.128/25 via 198.19.3.1")
	m.startDaemons()
	m.addLaterPrefixes()
	m.countCleartext()
	m.server.addForeignRules("rule add from 198.19.3.2 table 100", "rule add fwmark 5 table 100")
	m.client.host.tryScript("ping -n -c 6 -i 0.05 -W 0.1 10.9.0.200")
	m.server.gateway.tryScript("ping -n -c 6 -i 0.05 -W 0.1 -I isp 10.0.6.2")
	m.waitForHostChecks(m.server)
	if strings.Contains(m.server.daemon.readOutput(), "cause=foreign_rule") {
		t.Error("the gateway reported a rule that diverted no packet of the mesh")
	}
	m.checkNoCleartext("after the pings")
}

func TestReadinessNamesATranslationToTheLANAddress(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.client.gateway.runScript(`nft 'add table ip host; add chain ip host nat { type nat hook postrouting priority 100; }
		add rule ip host nat oifname pathmesh0 snat to 10.0.6.1'`)
	m.client.host.startStreams(serverIPv4)
	m.waitForStatus(m.client, "translates the source")
}
