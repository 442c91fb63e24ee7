package e2e

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
)

var internetAddresses = []string{internetIPv4, internetIPv6}

// listUplinkAddresses returns the IPv4 and the IPv6 address of the site's uplink "mpls" or "isp".
func (s *testSite) listUplinkAddresses(name string) []string {
	subnet := map[string]int{"mpls": 18, "isp": 19}[name]
	return []string{fmt.Sprintf("198.%d.%d.2", subnet, s.id), fmt.Sprintf("2001:db8:%d:%d::2", subnet, s.id)}
}

// addBreakoutPolicy serves privatePort on the Internet, and lets it break out, preferably by "isp". One target is down.
func (m *testMesh) addBreakoutPolicy(fields string) {
	m.underlay.serveName(privatePort, "internet")
	m.underlay.runScript("nft 'add chain inet faults arrival { type filter hook input priority 0; }'")
	m.submitEdit(m.client, fmt.Sprintf("policy add internet action=breakout prefer=broadband breakout_targets=%s,%s,203.0.113.99 match.dst_ports=%d %s",
		internetIPv4, internetIPv6, privatePort, fields))
}

// failInternet silently drops what the client's uplink "isp" sends to the Internet. Its tunnels keep working.
func (m *testMesh) failInternet() {
	m.underlay.runScript("nft add rule inet faults arrival iifname isp%d icmpv6 type != '{ 135, 136 }' drop;"+
		"nft add rule inet faults arrival iifname isp%[1]d meta l4proto != icmpv6 drop", m.client.id)
}

// waitForSource connects to the Internet until the server sees the expected address, and returns that connection.
func (h segmentHost) waitForSource(family int, expected string) (connection net.Conn) {
	h.tb.Helper()
	waitUntil(h.tb, fmt.Sprintf("a connection from %v that leaves as %s", h, expected), func() bool {
		var line string
		line, connection = h.fetchName(internetAddresses[family], privatePort, 0)
		return line == "internet "+expected
	})
	return connection
}

// waitForBreakout returns when the client's policy has selected its preferred uplink in both families.
func (m *testMesh) waitForBreakout() {
	m.tb.Helper()
	waitUntil(m.tb, "breakout by the preferred uplink", func() bool {
		return strings.Count(m.client.fetchMetrics(), `policy="internet",uplink="isp"} 1`) == len(internetAddresses)
	})
}

func TestBreakoutFailsOverAndResets(t *testing.T) {
	t.Parallel()
	m := newSegmentMesh(t, nil)
	m.startDaemons()
	m.addBreakoutPolicy("match.segments=default,cards")
	m.waitForBreakout()
	clients := []segmentHost{m.findHost("default", clientSite), m.findHost("cards", clientSite)}
	var connections []net.Conn
	for _, client := range clients { // Both have one tuple.
		for family, expected := range m.client.listUplinkAddresses("isp") {
			connections = append(connections, client.waitForName(internetAddresses[family], privatePort, 40000+family, "internet "+expected))
		}
	}
	if line, _ := m.findHost("guest", clientSite).fetchName(internetIPv4, privatePort, 0); line != "" {
		t.Errorf("a segment without the policy reached %q", line)
	}
	// A smaller MTU needs the gateway's ICMP errors to reach each client's segment.
	m.client.gateway.runScript("ip link set dev isp mtu 1400")
	m.underlay.runScript("ip link set dev isp6 mtu 1400")
	m.checkTransfersOutlastRestart(m.client, connections)
	m.waitForBreakout()

	m.failInternet()
	var moved []net.Conn
	for _, client := range clients {
		for family, expected := range m.client.listUplinkAddresses("mpls") {
			moved = append(moved, client.waitForSource(family, expected))
		}
	}
	for index, connection := range connections {
		_ = connection.SetDeadline(time.Now().Add(transferTimeout))
		_, _ = connection.Write([]byte("after the failure"))
		if _, err := connection.Read(make([]byte, 100)); !errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("connection %d on the failed uplink: error %v, expected a reset", index, err)
		}
	}

	m.underlay.runScript("nft flush chain inet faults arrival")
	m.waitForBreakout()
	for index, connection := range moved {
		if !isEchoed(connection, fmt.Sprint(index), 10, transferTimeout) {
			t.Errorf("connection %d has not stayed on its uplink after the return of the preferred one", index)
		}
	}
	m.submitEdit(m.client, "policy add no-cards --before internet action=deny match.segments=cards --allow bypassed-denials")
	waitUntil(t, "the end of a denied connection", func() bool { return !isEchoed(moved[2], "denied", 10, time.Second) })
	if line, _ := clients[1].fetchName(internetIPv6, privatePort, 0); line != "" || !isEchoed(moved[0], "allowed", 10, transferTimeout) {
		t.Errorf("after a denial in segment cards, it reached %q, or a connection of the default segment ended", line)
	}
	m.client.gateway.runScript("nft list table inet pathmesh | nft --check --file -")
}

func TestBreakoutFallsBackToAHubAndLeaksNothing(t *testing.T) {
	t.Parallel()
	const publicPrefix, publicAddress = "192.0.2.0/24", "192.0.2.9"
	m := newMesh(t, meshOptions{editInventory: func(inventory *config.InventorySpec) {
		inventory.AddressSpace = append(inventory.AddressSpace, netip.MustParsePrefix(publicPrefix))
		server := &inventory.Sites[serverSite-1]
		server.Prefixes = append(server.Prefixes, parsePrefixList("0.0.0.0/0 ::/0 "+publicPrefix)...)
	}})
	m.server.gateway.runScript(`ip route add %s via 10.0.3.2
		nft 'add table inet exit; add chain inet exit source_nat { type nat hook postrouting priority 100; }
			add rule inet exit source_nat iifname pathmesh0 oifname mpls masquerade'`, publicPrefix)
	m.server.host.runScript("ip address add %s/32 dev lo", publicAddress)
	m.server.host.serveName(privatePort, "server")
	m.startDaemons()
	m.addBreakoutPolicy("transports=broadband sites=site-6 --allow all")
	m.waitForBreakout()
	client, hubAddresses := segmentHost{m.client.host, m.client, "default"}, m.server.listUplinkAddresses("mpls")
	client.waitForName(internetIPv4, privatePort, 0, "internet 198.19.6.2")
	client.waitForName(publicAddress, privatePort, 0, "server 10.0.6.2")
	client.waitForName(serverIPv6, privatePort, 0, "server fd00:6::2")
	m.underlay.serveName(sharedPort, "internet")
	client.waitForName(internetIPv4, sharedPort, 0, "internet "+hubAddresses[0]) // The policy does not match it.

	// A policy by DSCP takes only its packets, and does not lift a denial.
	m.submitEdit(m.client, "policy add marked action=breakout match.dscp=af41 transports=private sites=site-6 --allow all "+
		"breakout_targets="+internetIPv4+","+internetIPv6)
	m.submitEdit(m.client, "policy add no-ping action=deny match.protocols=icmpv6 --allow all")
	m.underlay.runScript("nft add rule inet faults arrival ip saddr 198.18.3.2 drop") // the hub's exit
	waitUntil(t, "a marked ping", func() bool { return client.tryScript("ping -n -c 1 -W 1 -Q 0x88 %s", internetIPv4) })
	waitUntil(t, "the denial", func() bool { return !client.tryScript("ping -n -c 1 -W 1 -Q 0x88 %s", internetIPv6) })
	if client.tryPing(internetIPv4) {
		t.Error("a ping without that DSCP broke out")
	}

	capture := startCleartextCapture(m.client.host)
	m.underlay.runScript("ip route add 10.0.6.0/24 via 198.19.6.2")
	for marker, source := range map[string]string{secretMarker: internetIPv4, controlMarker: "10.0.3.2"} {
		sender := map[string]*namespace{secretMarker: m.underlay, controlMarker: m.server.host}[marker]
		newMarkedSender(sender, marker, "unsolicited", netip.MustParseAddr(source), listHostAddresses(clientSite, 2)).sendRound(0)
	}

	m.failInternet()
	viaHub := client.waitForSource(1, hubAddresses[1])
	m.underlay.runScript("nft flush chain inet faults arrival")
	m.waitForBreakout()
	if !isEchoed(viaHub, "hub", 10, transferTimeout) {
		t.Error("a connection has not stayed at the hub after the return of the uplink")
	}
	if secrets, controls := capture.takePackets(); len(secrets) > 0 || len(controls) == 0 {
		t.Errorf("the host received %v from the Internet and %v from the mesh, expected only the latter", secrets, controls)
	}

	// A paused gateway cannot notice a failure, so its selection expires.
	_ = m.client.daemon.command.Process.Signal(syscall.SIGSTOP)
	waitUntil(t, "the end of breakout at a paused gateway", func() bool {
		line, _ := client.fetchName(internetIPv4, privatePort, 0)
		return line == ""
	})
	_ = m.client.daemon.command.Process.Signal(syscall.SIGCONT)

	m.submitEdit(m.client, "policy set internet allow_relay=false --allow all")
	client.waitForSource(0, "198.19.6.2")
	m.failInternet()
	waitUntil(t, "the suspicion", func() bool { return !strings.Contains(m.client.fetchMetrics(), `policy="internet",uplink=`) })
	if line, _ := client.fetchName(internetIPv4, privatePort, 0); line != "" {
		t.Errorf("a policy without allow_relay reached %q", line)
	}
}

// BenchmarkBreakoutFailover measures the time from a silent failure of the uplink until a new connection starts that succeeds.
func BenchmarkBreakoutFailover(b *testing.B) {
	m := startMesh(b)
	m.addBreakoutPolicy("")
	var delays []float64
	for b.Loop() {
		m.underlay.runScript("nft flush chain inet faults arrival")
		m.waitForBreakout()
		time.Sleep(time.Second + time.Duration(len(delays))*17*time.Millisecond)
		m.underlay.runScript("nft add rule inet faults arrival iifname isp6 drop")
		failureTime := time.Now()
		m.client.host.runInside(func() error {
			for {
				startTime := time.Now()
				if connection, err := net.DialTimeout("tcp", net.JoinHostPort(internetIPv4, fmt.Sprint(privatePort)), 10*time.Millisecond); err == nil {
					delays = append(delays, float64(startTime.Sub(failureTime).Milliseconds()))
					return connection.Close()
				} else if time.Since(failureTime) > transferTimeout {
					return err
				}
			}
		})
	}
	reportMedian(b, delays, "ms")
}
