package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"
)

// addModem gives the client's gateway an interface to the underlay that its settings do not name, with longer routes into the server's site.
func (m *testMesh) addModem() {
	m.client.gateway.connectTo(m.underlay, "modem", "modem6")
	m.underlay.runScript("ip address add 192.0.2.1/24 dev modem6; ip address add 2001:db8:2::1/64 dev modem6")
	m.client.gateway.runScript(`ip address add 192.0.2.2/24 dev modem; ip route add 10.0.3.0/25 via 192.0.2.1
		ip address add 2001:db8:2::2/64 dev modem; ip route add fd00:3::/65 via 2001:db8:2::1`)
}

func (m *testMesh) waitForPings(source *namespace, addresses ...string) {
	m.tb.Helper()
	for _, address := range addresses {
		m.waitForPing(source, address)
	}
}

func TestUndeclaredInterfaceIsUntrusted(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{})
	m.addModem()
	m.countCleartext()
	for _, site := range m.sites[1:] {
		m.startDaemon(site)
	}
	m.waitUntilReady(m.client)
	for _, source := range []*namespace{m.client.host, m.client.gateway} {
		source.startStreams(serverIPv4, serverIPv6)
	}
	m.checkNoCleartext("with its routes into another site")
	m.waitForPings(m.client.host, serverIPv4, serverIPv6)
	m.waitForPings(m.client.gateway, "192.0.2.1", "2001:db8:2::1")

	// Nor may its packets enter the mesh with a source of the site.
	m.server.host.runScript(`nft 'add table inet host; add chain inet host input { type filter hook input priority 0; }
		add rule inet host input ip saddr 10.0.6.66 counter; add rule inet host input ip6 saddr fd00:6::66 counter'`)
	m.underlay.runScript(`ip address add 10.0.6.66/32 dev lo; ip address add fd00:6::66/128 dev lo
		ip route add 10.0.3.0/24 via 192.0.2.2; ip route add fd00:3::/64 via 2001:db8:2::2; ping -n -c 1 -W 5 2001:db8:2::2
		ping -n -c 5 -i 0.1 -W 0.1 -I 10.0.6.66 %s || ping -n -c 5 -i 0.1 -W 0.1 -I fd00:6::66 %s || true`, serverIPv4, serverIPv6)
	if counters := m.server.host.runScript("nft list table inet host"); strings.Count(counters, "packets 0") != 2 {
		t.Errorf("the server received packets from the modem:\n%s", counters)
	}
}

func TestNewGatewayWithoutTheLANSettingForwardsNothing(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{})
	delete(m.client.settings, "lan")
	m.countCleartext()
	for _, site := range m.sites[1:] {
		m.startDaemon(site)
	}
	m.checkNotReady(m.client, "lan_setting", "lan (10.0.6.1/24), mpls (198.18.6.2/24), isp (198.19.6.2/24)")
	m.waitForPings(m.client.gateway, serverIPv4, serverIPv6)
	m.waitForPings(m.client.host, "10.0.6.1", "fd00:6::1") // An operator can still log in.
	if m.client.host.tryScript("ping -n -c 1 -W 0.5 %s || ping -n -c 1 -W 0.5 %s", serverIPv4, serverIPv6) {
		t.Error("the gateway forwarded a packet")
	}
	m.checkNoCleartext("without the setting")
}

func TestPrefixThatIsAddedWhileTheGatewayIsStoppedIsGuarded(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.countCleartext()
	_ = m.client.daemon.stopWithSignal(syscall.SIGTERM)
	m.submitEdit(m.server, "site set site-3 prefixes=10.0.3.0/24,fd00:3::/64,10.9.0.0/24,fd09::/64")
	stopHost, stopGateway := m.client.host.startStreams(laterIPv4, laterIPv6), m.client.gateway.startStreams(laterIPv4, laterIPv6)
	m.checkNoCleartext("with the gateway stopped")
	stopHost()
	stopGateway()

	m.client.gateway.runScript("rm -r %q/data-guard", m.client.directory)
	m.rebootWithoutData(m.client)
	m.client.addForeignRules("-4 rule add table 100", "-6 rule add table 100")
	m.client.host.startStreams(laterIPv4, laterIPv6)
	m.client.gateway.startStreams(laterIPv4, laterIPv6)
	m.checkNoCleartext("after a boot with only the genesis file, and another program's rules")
}

func TestLeaseThatOverlapsARemotePrefixLeaksNothing(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.countCleartext()
	m.underlay.runScript("ip address add %s/24 dev isp6; ip address add %s/64 dev isp6", serverIPv4, serverIPv6)
	m.client.gateway.runScript("ip address add 10.0.3.99/24 dev isp; ip address add fd00:3::99/64 dev isp")
	m.waitUntilGuardHas(m.client, "fd00:3::99")
	checkGatewayPackets := func(situation string) {
		for _, source := range []string{"10.0.6.1", "10.0.3.99", ""} {
			m.sendFromGateway(source, serverIPv4)
		}
		for _, source := range []string{"fd00:6::1", "fd00:3::99", ""} {
			m.sendFromGateway(source, serverIPv6)
		}
		m.checkNoCleartext(situation)
	}
	// Neighbor discovery has the addresses of the subnet.
	m.underlay.runScript("nft insert rule inet faults arrival icmpv6 type { nd-neighbor-solicit, nd-neighbor-advert } accept")
	checkGatewayPackets("with the gateway running")
	m.checkNotReady(m.client, "address_overlap", "the subnet 10.0.3.0/24 of interface isp overlaps the prefix 10.0.3.0/24")
	m.waitForPings(m.client.host, serverIPv4, serverIPv6)
	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.client.addForeignRules("-4 rule add table 100", "-6 rule add table 100")
	checkGatewayPackets("with the gateway stopped, and another program's rules")
}

// waitUntilGuardHas returns once a pass has put text into the filter, which is its last step.
func (m *testMesh) waitUntilGuardHas(site *testSite, text string) {
	m.tb.Helper()
	waitUntil(m.tb, text+" in the filter", func() bool { return site.gateway.tryScript("nft list table inet pathmesh_locked | grep -q %s", text) })
}

func TestHostsUnderlayTrafficWorksWithinTheAddressSpace(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	// No site has these addresses of the carrier: a subnet, a resolver and an administrator.
	m.underlay.runScript(`ip address add 10.222.0.1/30 dev isp6; ip address add fd00:222::1/64 dev isp6
		for number in 1 2; do ip address add 10.223.0.$number/32 dev lo; ip address add fd00:223::$number/128 dev lo; done
		nft 'add chain inet faults dns { type filter hook input priority 0; }
			add rule inet faults dns ip daddr 10.223.0.1 udp dport 53 counter; add rule inet faults dns ip6 daddr fd00:223::1 udp dport 53 counter'`)
	m.client.gateway.runScript(`ip address add 10.222.0.2/30 dev isp; ip address add fd00:222::2/64 dev isp
		ip route add 10.223.0.1 via 10.222.0.1 proto dhcp; ip route add fd00:223::1 via fd00:222::1`)
	m.waitUntilGuardHas(m.client, "fd00:223::1")
	m.waitUntilReady(m.client)
	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.waitForPings(m.client.gateway, "10.222.0.1", "fd00:222::1")
	m.waitForPings(m.underlay, "-I 10.223.0.2 10.222.0.2", "-I fd00:223::2 fd00:222::2")
	waitUntil(t, "DNS queries at the carrier", func() bool {
		m.client.gateway.sendQueries("10.223.0.1", "fd00:223::1")
		return !strings.Contains(m.underlay.runScript("nft list chain inet faults dns"), "packets 0")
	})
	m.countCleartext()
	m.client.host.startStreams("10.222.0.1", "fd00:222::1", "10.223.0.1", "fd00:223::1")
	m.client.gateway.startStreams("10.223.0.1", "fd00:223::1", "10.223.0.2", "fd00:223::2")
	m.underlay.runScript("nft insert rule inet faults arrival icmpv6 type { nd-neighbor-solicit, nd-neighbor-advert } accept; nft reset counters")
	m.checkNoCleartext("for other packets to those addresses")
}

func TestHubsRepliesFromAnUplinksAddressStayInTheMesh(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	hub, hubAddresses := m.sites[1], []string{"198.19.1.2", "2001:db8:19:1::2"}
	m.submitEdit(m.server, "site set site-1 prefixes=10.0.1.0/24,fd00:1::/64,0.0.0.0/0,::/0 --allow covered-endpoints")
	m.waitForStatus(hub, "version 2")
	m.waitForPings(m.client.host, hubAddresses...)
	m.underlay.runScript("ip address add 10.223.0.2/32 dev lo; ip address add fd00:223::2/128 dev lo")
	m.waitForPings(m.underlay, "-I 10.223.0.2 "+hubAddresses[0], "-I fd00:223::2 "+hubAddresses[1])
	m.countCleartext()
	hub.addForeignRules("-4 rule add iif lo table 100", "-6 rule add iif lo table 100")
	for _, address := range hubAddresses {
		m.client.host.tryScript("ping -n -c 3 -i 0.05 -W 0.1 %s", address)
	}
	m.checkNoCleartext("with a rule that diverts the replies")
}

func TestImportedSiteKeepsItsPresentServiceUntilItIsInstalled(t *testing.T) {
	t.Parallel()
	for name, lacksAddressSpace := range map[string]bool{"unguarded prefixes": false, "no address space": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, meshOptions{lacksAddressSpace: lacksAddressSpace})
			// The underlay stands for the private network, and for a site on it.
			m.underlay.runScript(`ip address add %s/32 dev lo; ip address add %s/128 dev lo
				ip route add 10.0.6.0/24 via 198.18.6.2; ip route add fd00:6::/64 via 2001:db8:18:6::2`, laterIPv4, laterIPv6)
			m.startDaemons()
			if !lacksAddressSpace {
				m.submitEdit(m.client, "address-space add --unguarded 10.8.0.0/13 fd08::/13")
			}
			m.waitForPings(m.client.host, laterIPv4, laterIPv6)
			m.submitEdit(m.client, "site add legacy region=east prefixes=10.9.0.0/24,fd09::/64 uplinks.isp.capacity=1Mbit uplinks.isp.nat=true")
			waitUntil(t, "the planned site", func() bool { return strings.Contains(m.runCommand(m.client, "site list"), "planned") })
			m.waitForPings(m.client.host, laterIPv4, laterIPv6)

			m.submitEdit(m.client, "site set legacy public_key="+m.runCommand(m.client, "keygen "+m.directory+"/legacy.key | tr -d '\\n'"))
			waitUntil(t, "the installed site", func() bool { return !strings.Contains(m.runCommand(m.client, "site list"), "planned") })
			m.countCleartext()
			m.client.host.startStreams(laterIPv4, laterIPv6)
			m.checkNoCleartext("after the installation")
		})
	}
}

func TestFlushedRulesetOpensNoGap(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	if !m.underlay.tryScript("nft 'add table inet probe { flags owner; }'") {
		t.Skip("this test requires tables with an owner, from Linux 5.12")
	}
	m.countCleartext()
	m.client.addForeignRules("-4 rule add table 100", "-6 rule add table 100")
	m.client.host.startStreams(serverIPv4, serverIPv6)
	for range 3 {
		m.client.gateway.runScript("nft flush ruleset")
		waitUntil(t, "the repair of the filter", func() bool { return m.client.gateway.tryScript("nft list table inet pathmesh") })
	}
	m.checkNoCleartext("after the flushes")
}
