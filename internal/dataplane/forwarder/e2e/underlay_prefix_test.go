package e2e

import (
	"net/netip"
	"os"
	"regexp"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
)

// uplinkSettings are the ways in which the client's settings can bind its uplinks.
var uplinkSettings = map[string]string{
	"interface":          "[{name: mpls, interface: mpls}, {name: isp, interface: isp}]",
	"inventory endpoint": "[]",
	"wildcard":           `[{name: mpls, listen: "198.18.6.2:7471"}, {name: isp, listen: "0.0.0.0:7470"}]`,
}

// newMeshWithClientUplinks gives the variant "interface" an address space, which contains the underlay, and the others none.
func newMeshWithClientUplinks(t *testing.T, uplinks string) *testMesh {
	m := newMesh(t, meshOptions{lacksAddressSpace: uplinks != uplinkSettings["interface"], editInventory: func(inventory *config.InventorySpec) {
		if inventory.AddressSpace != nil {
			inventory.AddressSpace = append(inventory.AddressSpace, netip.MustParsePrefix("198.18.0.0/15"), netip.MustParsePrefix("2001:db8:18::/47"))
		}
	}})
	m.client.settings["uplinks"] = uplinks
	m.client.gateway.runScript("ip route add default via 198.19.6.1") // metric 0, as dhclient installs it
	return m
}

// checkHostTraffic tests the client gateway's own connections: one to the Internet,
// as for DNS, one from it, as for SSH, and one to its uplink's router, as for DHCP.
func (m *testMesh) checkHostTraffic(situation string) {
	m.tb.Helper()
	for _, script := range []string{"ping -n -c 1 -W 5 " + internetIPv4, "ping -n -c 1 -W 5 " + internetIPv6, "ping -n -c 1 -W 5 198.19.6.1"} {
		if !m.client.gateway.tryScript("%s", script) {
			m.tb.Errorf("%s: %q failed on the gateway", situation, script)
		}
	}
	for _, script := range []string{"ping -n -c 1 -W 5 -I 198.19.1.1 198.19.6.2", "ping -n -c 1 -W 5 -I 2001:db8:19:1::1 2001:db8:19:6::2"} {
		if !m.underlay.tryScript("%s", script) {
			m.tb.Errorf("%s: %q failed in the underlay", situation, script)
		}
	}
}

func TestDefaultRouteToAHub(t *testing.T) {
	t.Parallel()
	for name, uplinks := range uplinkSettings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMeshWithClientUplinks(t, uplinks)
			m.sites[1].gateway.runScript(`nft 'add table inet exit; add chain inet exit source_nat { type nat hook postrouting priority 100; }
				add rule inet exit source_nat iifname pathmesh0 oifname { mpls, isp } masquerade'`)
			m.startDaemons()
			m.submitEdit(m.server, "site set site-1 prefixes=10.0.1.0/24,fd00:1::/64,0.0.0.0/0,::/0 --allow covered-endpoints")
			// The underlay has no route to the client's LAN, so only the hub's NAT can get these answered.
			m.waitForPing(m.client.host, internetIPv4)
			m.waitForPing(m.client.host, internetIPv6)
			m.waitForPing(m.client.gateway, serverIPv4)
			m.checkHostTraffic("with the gateway running")

			m.countCleartext()
			m.underlay.runScript(`nft 'add rule inet faults arrival iifname { mpls6, isp6 } ip saddr 10.0.6.0/24 counter name cleartext
				add rule inet faults arrival iifname { mpls6, isp6 } ip6 saddr fd00:6::/64 counter name cleartext'`)
			m.client.host.startStreams(internetIPv4, internetIPv6)
			_ = m.client.daemon.stopWithSignal(os.Kill)
			m.checkHostTraffic("with the gateway stopped")
			m.waitForPing(m.client.gateway, "10.0.6.2")
			m.checkNoCleartext("with the gateway stopped")

			m.startDaemon(m.client)
			m.waitForPing(m.client.host, internetIPv4)
			m.submitEdit(m.server, "site set site-1 prefixes=10.0.1.0/24,fd00:1::/64 --allow removed-prefixes")
			m.waitForStatus(m.client, "version 3")
			m.checkNoCleartext("after the removal of the default routes")
			m.checkHostTraffic("after the removal of the default routes")
			m.submitEdit(m.server, "prefix release 0.0.0.0/0 ::/0")
			waitUntil(t, "Internet traffic on the local uplink after the release", func() bool { return m.readCleartextCount() > 0 })
		})
	}
}

func TestPrefixThatCoversTheUnderlay(t *testing.T) {
	t.Parallel()
	for name, uplinks := range uplinkSettings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMeshWithClientUplinks(t, uplinks)
			m.startDaemons()
			m.server.host.runScript("ip address add 198.19.200.2/32 dev lo")
			m.server.gateway.runScript("ip route add 198.19.200.0/24 via %s", serverIPv4)
			m.submitEdit(m.server, "site set site-3 prefixes=10.0.3.0/24,fd00:3::/64,198.18.0.0/15,2001:db8:18::/47 --allow covered-endpoints")
			m.waitForPing(m.client.host, "198.19.200.2")
			m.waitForPing(m.client.gateway, "198.19.200.2")
			m.checkHostTraffic("with the gateway running")
			_ = m.client.daemon.stopWithSignal(os.Kill)
			m.checkHostTraffic("with the gateway stopped")

			// This prefix covers only an endpoint that the inventory lacks: that of the NAT of site 4.
			m.startDaemon(m.client)
			m.submitEdit(m.server, "site set site-3 prefixes=10.0.3.0/24,fd00:3::/64,198.19.4.0/24 --allow removed-prefixes")
			m.submitEdit(m.server, "prefix release 198.18.0.0/15 2001:db8:18::/47")
			m.waitForStatus(m.client, "version 4")
			m.waitForPing(m.client.host, "10.0.4.2")
			waitUntil(t, "a direct path to site 4", func() bool {
				output, _ := m.tryCommand(m.client, "paths site-4")
				return regexp.MustCompile(`(?m)^isp > site-4:isp +alive`).MatchString(output)
			})
		})
	}
}

func TestLocalRouteWithinARemotePrefix(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{})
	m.client.settings["lan"] = "[{interface: lan}, {interface: management}]"
	m.startDaemons()
	management := newNamespace(t)
	m.client.gateway.connectTo(management, "management", "gateway")
	management.runScript(`ip address add 10.200.0.2/24 dev gateway; ip route add default via 10.200.0.1
		ip address add fd00:200::2/64 dev gateway; ip route add default via fd00:200::1`)
	m.submitEdit(m.server, "site set site-1 prefixes=10.0.0.0/8,fd00::/16")
	m.waitForStatus(m.client, "version 2")
	m.client.gateway.runScript("ip address add 10.200.0.1/24 dev management; ip address add fd00:200::1/64 dev management")
	m.waitForPing(m.client.host, "10.200.0.2")
	m.waitForPing(m.client.host, "fd00:200::2")
	m.waitForPing(m.client.host, serverIPv4)
	m.countCleartext()
	m.client.host.startStreams("10.200.0.2", "fd00:200::2")
	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.waitForPing(management, "10.200.0.1")
	m.client.gateway.runScript("ip link set dev management down")
	m.checkNoCleartext("with the management network down")
	m.client.gateway.tryScript("ping -n -c 1 -W 0.1 -I isp 10.200.0.2 || ping -n -c 1 -W 0.1 -I isp fd00:200::2")
	m.checkNoCleartext("from a socket that is bound to an uplink")

	m.client.gateway.connectTo(m.underlay, "modem", "modem6")
	m.underlay.runScript("ip address add 192.0.2.1/24 dev modem6; ip address add 2001:db8:2::1/64 dev modem6")
	m.client.gateway.runScript(`ip address add 192.0.2.2/24 dev modem; ip route add 10.200.0.0/24 via 192.0.2.1
		ip address add 2001:db8:2::2/64 dev modem; ip route add fd00:200::/64 via 2001:db8:2::1`)
	m.checkNoCleartext("with the same route on another interface")
}
