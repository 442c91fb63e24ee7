package e2e

import (
	"strings"
	"testing"
)

func TestTraceNamesNoRouterWithTheDestinationsAddress(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	// The server's host becomes the third hop to two addresses, and sends its errors from outside the site's prefixes.
	m.server.host.runScript(`sysctl -q net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1
		ip link add next up type veth peer name end; ip link set end up
		ip route add 10.0.3.200 dev next; ip route add fd00:3::200 dev next
		nft 'add table inet router; add chain inet router output { type filter hook output priority 0; }
			add rule inet router output icmp type time-exceeded ip saddr set 192.0.2.9
			add rule inet router output icmpv6 type time-exceeded ip6 saddr set 2001:db8:9::9'`)
	m.server.gateway.runScript(`ip route add 10.0.3.200 via %[1]s; ip route add 192.0.2.9 via %[1]s
		ip route add fd00:3::200 via %[2]s; ip route add 2001:db8:9::9 via %[2]s`, serverIPv4, serverIPv6)
	for destination, expected := range map[string]string{"10.0.3.200": "10.0.3.0", "fd00:3::200": "fd00:3::"} {
		var output string
		waitUntil(t, "an error from the third hop to "+destination, func() bool {
			output = m.client.host.runScript("ping -n -c 1 -W 1 -t 3 %s || true", destination)
			return strings.Contains(output, "xceeded")
		})
		if !strings.Contains(output, "From "+expected+" ") {
			t.Errorf("the third hop to %s is not %s:\n%s", destination, expected, output)
		}
	}
}
