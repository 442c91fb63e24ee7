package e2e

import "testing"

func TestPathMTUDiscoveryWorksBehindARouterOutsideTheSitesPrefixes(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	router, host := m.server.host, newNamespace(t)
	router.connectTo(host, "narrow", "lan")
	m.server.gateway.runScript(`ip address add 192.168.9.1/24 dev lan; ip address add fd77::1/64 dev lan
		ip route add 10.9.0.0/24 via 192.168.9.2; ip route add fd09::/64 via fd77::2`)
	router.runScript(`ip address flush dev lan scope global; ip address add 192.168.9.2/24 dev lan; ip address add fd77::2/64 dev lan
		ip route replace default via 192.168.9.1; ip route replace default via fd77::1; ip link set dev narrow mtu 1280
		ip address add 10.9.0.1/24 dev narrow; ip address add fd09::1/64 dev narrow`)
	host.runScript(`ip link set dev lan mtu 1280; ip address add %s/24 dev lan; ip address add %s/64 dev lan
		ip route add default via 10.9.0.1; ip route add default via fd09::1`, laterIPv4, laterIPv6)
	m.submitEdit(m.server, "site set site-3 prefixes=10.0.3.0/24,fd00:3::/64,10.9.0.0/24,fd09::/64")
	for _, address := range []string{laterIPv4, laterIPv6} {
		m.waitForPing(m.client.host, address)
		waitUntil(t, "the path MTU to "+address, func() bool {
			return m.client.host.tryScript("ping -n -c 1 -W 1 -M do -s 1300 %[1]s || ip route get %[1]s | grep 'mtu 1280'", address)
		})
	}
}
