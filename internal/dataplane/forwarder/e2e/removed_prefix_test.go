package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// rebootWithoutData leaves the site as after a boot with an emptied data directory, before its gateway starts.
func (m *testMesh) rebootWithoutData(site *testSite) {
	_ = site.daemon.stopWithSignal(os.Kill)
	for _, name := range []string{"data", "run"} {
		if err := os.RemoveAll(filepath.Join(site.directory, name)); err != nil {
			m.tb.Fatal(err)
		}
	}
	site.gateway.runScript("echo 0 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding")
	site.resetRouting()
	site.gateway.runScript("%s %q guard install --config %q", site.commandPrefix, m.program, m.writeSettings(site))
	site.gateway.runScript("echo 1 | tee /proc/sys/net/ipv4/ip_forward /proc/sys/net/ipv6/conf/all/forwarding")
}

func TestRemovedPrefixesStayGuardedUntilReleased(t *testing.T) {
	t.Parallel()
	m := startMeshWithoutAddressSpace(t)
	// This site skips the versions that have the later prefixes.
	laggingSite := m.sites[privateOnlySite]
	_ = laggingSite.daemon.stopWithSignal(os.Kill)
	m.addLaterPrefixes()
	m.countCleartext()
	m.client.host.startStreams(serverIPv4, serverIPv6, laterIPv4, laterIPv6, "172.16.0.2")
	for _, edit := range []string{"site set site-3 prefixes=10.0.33.0/24", "service delete service-1"} {
		if output, isSuccess := m.tryCommand(m.server, edit+" --dry-run"); isSuccess || !strings.Contains(output, "--allow removed-prefixes") {
			t.Errorf("the dry run of %q names no hazard:\n%s", edit, output)
		}
		m.submitEdit(m.server, edit+" --allow all")
	}
	m.waitForStatus(m.client, "version 4")
	m.checkNoCleartext("with the gateway running")
	m.waitForPing(m.server.gateway, serverIPv4)
	m.waitForPing(m.server.gateway, serverIPv6)

	m.startDaemon(laggingSite)
	waitUntil(t, "the guard of a prefix that the site never knew", func() bool {
		return strings.Contains(laggingSite.gateway.runScript("ip -6 route show table all"), "blackhole fd09::/64")
	})
	laggingSite.host.startStreams(serverIPv4, laterIPv4, laterIPv6)
	m.checkNoCleartext("at a site that skipped versions")

	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.checkNoCleartext("with the gateway stopped")
	m.rebootWithoutData(m.client)
	m.checkNoCleartext("after a boot")
	m.startDaemon(m.client)
	m.waitForStatus(m.client, "version 4")
	m.checkNoCleartext("after catching up")

	if output := m.runCommand(m.client, "prefix list"); !strings.Contains(output, "172.16.0.0/24") {
		t.Errorf("the list lacks the service's prefix:\n%s", output)
	}
	m.submitEdit(m.server, "prefix release 172.16.0.0/24")
	waitUntil(t, "packets for the released prefix on the default route", func() bool { return m.readCleartextCount() > 0 })
}

func TestNoCleartextForAPrefixThatWasRemovedBeforeTheRaise(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{featureLevel: 3})
	m.startDaemons()
	m.addLaterPrefixes()
	m.submitEdit(m.server, "site set site-3 prefixes=10.0.3.0/24,fd00:3::/64 --allow removed-prefixes")
	m.submitEdit(m.server, "feature-level raise 4")
	// A replacement of the machine has no guard file.
	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.client.gateway.runScript("rm -r %q/data-guard", m.client.directory)
	m.rebootWithoutData(m.client)
	m.startDaemon(m.client)
	m.waitForStatus(m.client, "Configuration:  version 4")
	m.countCleartext()
	m.client.host.startStreams(laterIPv4, laterIPv6)
	m.checkNoCleartext("after catching up")
}
