package e2e

import (
	"os/exec"
	"strings"
	"testing"
	"time"
)

func TestReadinessNamesALegacyFirewallThatBlocksTheLAN(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("iptables-legacy"); err != nil {
		t.Skipf("this test requires iptables-legacy: %v", err)
	}
	m := newMesh(t, meshOptions{})
	m.sites[1].settings["lan"] = "[{interface: lan}, {interface: vrrp}]"
	m.startDaemons()
	m.waitForPing(m.client.host, serverIPv6)
	// The hosts of this site send to a VRRP address on an interface of its own, which its firewall accepts.
	vrrpSite := m.sites[1]
	vrrpSite.gateway.runScript(`ip link add link lan name vrrp up type macvlan; ip address add 10.0.1.254/32 dev vrrp
		iptables-legacy --wait -A FORWARD -i vrrp -j ACCEPT; iptables-legacy --wait -A FORWARD -i lan -j DROP`)
	m.waitUntilReady(vrrpSite)
	for _, testCase := range []struct{ program, address, family string }{
		{"iptables-legacy", serverIPv4, "IPv4"}, {"ip6tables-legacy", serverIPv6, "IPv6"},
	} {
		m.client.gateway.runScript("%s --wait -A FORWARD -i lan -j DROP", testCase.program)
		stopStream := m.client.host.startStreams(testCase.address)
		m.checkNotReady(m.client, "host_firewall", "drops every forwarded "+testCase.family+" packet")
		m.client.gateway.runScript("%s --wait -F FORWARD", testCase.program)
		m.waitUntilReady(m.client)
		stopStream()
	}
	vrrpSite.host.startStreams(serverIPv4)
	time.Sleep(3 * time.Second) // longer than the interval of the checks
	if response := vrrpSite.fetchReadiness(); !strings.HasSuffix(response, "200") {
		t.Errorf("/readyz returned %q behind a firewall that accepts the VRRP interface, expected status 200", response)
	}
}
