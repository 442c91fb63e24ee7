package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestICMPErrorsAboutDecryptedPacketsStayInTheMesh(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	hub := m.sites[1]
	hub.host.runScript("ip address add 10.90.0.2/32 dev lo; ip address add fd90::2/128 dev lo")
	hub.gateway.runScript("ip route add 10.90.0.0/24 via 10.0.1.2; ip route add fd90::/64 via fd00:1::2")
	// The client's gateway has no route to its new prefixes, so it answers with an error.
	m.submitEdit(m.server, "site set site-6 prefixes=10.0.6.0/24,fd00:6::/64,10.66.0.0/24,fd66::/64")
	m.submitEdit(m.server, "site set site-1 prefixes=10.0.1.0/24,fd00:1::/64,0.0.0.0/0,::/0 --allow covered-endpoints")
	m.waitForPing(m.client.host, "10.90.0.2")
	m.waitForPing(m.client.host, "fd90::2")
	m.countCleartext()
	pingArguments := []string{"-I 10.90.0.2 10.66.0.2", "-I fd90::2 fd66::2"}
	for _, arguments := range pingArguments {
		waitUntil(t, "an error for ping "+arguments, func() bool {
			isAnswered := hub.host.tryScript("ping -n -c 1 -W 1 %s | grep -i 'destination.*unreachable'", arguments)
			m.checkNoCleartext("after ping " + arguments)
			return isAnswered
		})
	}

	m.client.addForeignRules("-4 rule add iif lo table 100", "-6 rule add iif lo table 100")
	m.client.gateway.runScript(`nft 'add table inet host; add chain inet host output { type filter hook output priority 0; }
		add rule inet host output oifname isp ip daddr 10.90.0.2 counter; add rule inet host output oifname isp ip6 daddr fd90::2 counter'`)
	waitUntil(t, "errors of both families that are routed to an uplink", func() bool {
		for _, arguments := range pingArguments {
			hub.host.tryScript("ping -n -c 1 -W 1 %s", arguments)
		}
		return !strings.Contains(m.client.gateway.runScript("nft list table inet host"), "packets 0")
	})
	m.checkNoCleartext("with a rule that diverts the errors")
}

// isolateStateDirectory gives the gateway its own /var/lib, and returns the directory that it sees as /var/lib/pathmesh-guard.
func (s *testSite) isolateStateDirectory() (locationDirectory string) {
	stateDirectory := filepath.Join(s.directory, "state")
	locationDirectory = filepath.Join(stateDirectory, "pathmesh-guard")
	s.gateway.runScript("mkdir -p %q", locationDirectory)
	s.commandPrefix = fmt.Sprintf(`unshare --mount sh -ec 'mount --bind %q /var/lib; exec "$@"' sh`, stateDirectory)
	return locationDirectory
}

func TestNoCleartextAtBootWithAMistakeInTheSettings(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{lacksAddressSpace: true})
	locationDirectory := m.client.isolateStateDirectory()
	m.startDaemons()
	m.addLaterPrefixes()
	m.countCleartext()
	_ = m.client.daemon.stopWithSignal(os.Kill)
	checkBoot := func(correctText, mistypedText string, expectsSuccess bool) {
		path := m.writeSettings(m.client)
		text, err := os.ReadFile(path)
		if err := errors.Join(err, os.WriteFile(path, []byte(strings.Replace(string(text), correctText, mistypedText, 1)), 0o600)); err != nil {
			t.Fatal(err)
		}
		m.client.resetRouting()
		if m.client.gateway.tryScript("%s %q guard install --config %q", m.client.commandPrefix, m.program, path) != expectsSuccess {
			t.Errorf("with %q: expected success=%v from guard install", mistypedText, expectsSuccess)
		}
		for _, address := range []string{serverIPv4, serverIPv6, laterIPv4, laterIPv6} {
			m.client.host.tryScript("ping -n -c 1 -W 0.1 %s", address)
		}
		// These replies show that no packet waits for a neighbor entry when the next case removes the guard.
		m.waitForPing(m.client.host, "10.0.6.1")
		m.waitForPing(m.client.host, "fd00:6::1")
		m.checkNoCleartext(fmt.Sprintf("with %q", mistypedText))
	}
	checkBoot("data_directory:", "data_directry:", false)
	checkBoot("data_directory: data", "data_directory: dta", true)
	m.client.gateway.runScript("rm -r %q", locationDirectory)
	checkBoot("key_file:", "log_levl: debug\nkey_file:", false)
	checkBoot("forwarder:", "\tforwarder:", false)
	checkBoot("enabled: true", "enabled: tue", false)
}

func TestNoCleartextAfterAChangeOfLoopback(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.countCleartext()
	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.client.host.startStreams(serverIPv4, serverIPv6)
	for _, script := range []string{"ip link set dev lo down; ip link set dev lo up", "echo 1 > /proc/sys/net/ipv6/conf/lo/disable_ipv6"} {
		m.client.gateway.runScript("%q guard install --config %q; %s", m.program, m.writeSettings(m.client), script)
		m.checkNoCleartext("after " + script)
	}
}

func TestNoCleartextThroughAFormerUplink(t *testing.T) {
	t.Parallel()
	const addCarrierRoutes = "ip route replace 10.0.3.0/25 via 198.19.6.1; ip route replace fd00:3::/65 via 2001:db8:19:6::1"
	const deleteDefaultRoutes = "ip route delete default dev isp; ip -6 route delete default dev isp"
	for name, testCase := range map[string]struct{ uplinks, script, edit string }{
		"changed address": {
			uplinkSettings["inventory endpoint"],
			deleteDefaultRoutes + "; ip -4 address flush dev isp; ip address add 198.19.6.3/24 dev isp; " + addCarrierRoutes, "",
		},
		"lost default route": {uplinkSettings["wildcard"], deleteDefaultRoutes, ""},
		"removed by an edit": {uplinkSettings["inventory endpoint"], "true", "site set site-6 --unset uplinks.isp --allow all"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, meshOptions{})
			m.client.settings["uplinks"] = testCase.uplinks
			m.client.gateway.runScript(addCarrierRoutes)
			m.startDaemons()
			m.countCleartext()
			m.client.host.startStreams(serverIPv4, serverIPv6)
			m.client.gateway.runScript("%s", testCase.script)
			if testCase.edit != "" {
				m.submitEdit(m.server, testCase.edit)
			}
			m.submitEdit(m.server, "site set site-3 prefixes=10.0.3.0/24,fd00:3::/64,10.9.0.0/24")
			waitUntil(t, "a pass of the installer after the change", func() bool {
				return strings.Contains(m.client.gateway.runScript("ip route"), "10.9.0.0/24 dev")
			})
			m.checkNoCleartext("after the change")
			_ = m.client.daemon.stopWithSignal(os.Kill)
			m.startDaemon(m.client)
			m.waitForPing(m.client.host, serverIPv4)
			m.waitForPing(m.client.host, serverIPv6)
			m.checkNoCleartext("after a restart")
		})
	}
}

func TestNoCleartextThroughACarrierRouteBesideALANRoute(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.addLaterPrefixes()
	m.countCleartext()
	m.client.gateway.runScript(`ip route add 10.0.2.0/25 via 10.0.6.2; ip route add fd00:2::/65 via fd00:6::2
		ip route add 10.0.2.0/26 via 198.19.6.1; ip route add fd00:2::/120 via 2001:db8:19:6::1`)
	m.client.host.runScript("ip address add 10.0.2.100/32 dev lo; ip address add fd00:2::100/128 dev lo")
	m.waitForPing(m.client.gateway, "10.0.2.100")
	m.waitForPing(m.client.gateway, "fd00:2::100")
	m.client.host.startStreams("10.0.2.2", "fd00:2::2", laterIPv4, laterIPv6)
	m.checkNoCleartext("with a carrier's route within a LAN route within a remote prefix")

	m.server.gateway.runScript(`ip route add 10.8.0.0/15 via %s; ip route add fd08::/15 via %s metric 1
		ip route add 10.8.0.0/15 via 198.19.3.1 metric 200; ip route add fd08::/15 via 2001:db8:19:3::1 metric 200
		ip route delete 10.9.0.0/24; ip route delete fd09::/64`, serverIPv4, serverIPv6)
	m.waitForPing(m.client.host, laterIPv4)
	m.waitForPing(m.client.host, laterIPv6)
	m.server.gateway.runScript("ip route delete 10.8.0.0/15 dev lan; ip route delete fd08::/15 dev lan")
	m.checkNoCleartext("after the withdrawal of the LAN's routes")
}

func TestOwnPrefixWithinAHubsSummaryIsDelivered(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.addLaterPrefixes()
	m.submitEdit(m.server, "site set site-1 prefixes=10.0.1.0/24,fd00:1::/64,10.8.0.0/13,fd08::/13")
	m.waitForStatus(m.server, "version 3")
	m.server.gateway.runScript(`ip route add 10.0.0.0/8 via %s; ip route add fd00::/8 via %s
		ip route delete 10.9.0.0/24; ip route delete fd09::/64`, serverIPv4, serverIPv6)
	m.waitForPing(m.client.host, laterIPv4)
	m.waitForPing(m.client.host, laterIPv6)
}

func TestICMPErrorsToALANHostLeaveByNoUplink(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	m.countCleartext()
	// The uplink's subnet contains the server. The gateway knows nothing of the host's second addresses.
	m.client.gateway.runScript(`ip address add 10.0.3.200/24 dev mpls; ip address add fd00:3::200/64 dev mpls nodad
		nft 'add table inet host; add chain inet host output { type filter hook output priority 0; }
		add rule inet host output oifname != lan ip daddr 10.0.6.2 counter; add rule inet host output oifname != lan ip6 daddr fd00:6::2 counter
		add rule inet host output ip daddr 10.50.0.2 counter; add rule inet host output ip6 daddr fd50::2 counter'`)
	waitUntil(t, "the uplink's subnet in the filter", func() bool {
		return m.client.gateway.tryScript(`nft list set inet pathmesh uplink_subnets_IPv4 | grep 10.0.3.0
			nft list set inet pathmesh uplink_subnets_IPv6 | grep fd00:3::`)
	})
	// Neighbor discovery on the LAN must not depend on the diverted route.
	m.waitForPing(m.client.host, serverIPv6)
	m.client.host.runScript("ip address add 10.50.0.2/32 dev lo; ip address add fd50::2/128 dev lo")
	m.client.addForeignRules("-4 rule add iif lo to 10.0.6.2 table 100", "-6 rule add iif lo to fd00:6::2 table 100")
	waitUntil(t, "errors of both families that are routed to an uplink", func() bool {
		for source, server := range map[string]string{"10.0.6.2": serverIPv4, "10.50.0.2": serverIPv4, "fd00:6::2": serverIPv6, "fd50::2": serverIPv6} {
			m.client.host.tryScript("ping -n -c 1 -W 0.1 -s 1400 -M do -I %s %s", source, server)
		}
		return !strings.Contains(m.client.gateway.runScript("nft list table inet host"), "packets 0")
	})
	m.checkNoCleartext("with a rule that diverts the errors")
}

func TestNoCleartextAtBootAfterTheGuardFileHasMovedBack(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{lacksAddressSpace: true})
	m.client.isolateStateDirectory()
	m.startDaemons()
	defaultSettings := m.client.settings["forwarder"]
	m.client.settings["forwarder"] = "{enabled: true, guard_file: custom/guard.json}"
	m.restartDaemon(m.client)
	m.addLaterPrefixes()
	m.countCleartext()
	m.client.settings["forwarder"] = defaultSettings
	m.rebootWithoutData(m.client)
	m.client.host.startStreams(laterIPv4, laterIPv6)
	m.checkNoCleartext("after a boot")
	m.failUplink(clientSite, "isp", "meta l4proto udp")
	m.failUplink(clientSite, "mpls", "meta l4proto udp")
	m.startDaemon(m.client)
	m.waitForStatus(m.client, "version 1")
	m.checkNoCleartext("while the gateway catches up")
}
