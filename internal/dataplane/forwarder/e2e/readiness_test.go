package e2e

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
)

// waitForStatus waits until the output of "pathmesh status" contains expected.
func (m *testMesh) waitForStatus(site *testSite, expected string) {
	m.tb.Helper()
	waitUntil(m.tb, fmt.Sprintf("%q in the status", expected), func() bool {
		output, _ := m.tryCommand(site, "status")
		return strings.Contains(output, expected)
	})
}

func (s *testSite) fetchReadiness() string {
	return s.gateway.runScript("curl --silent --noproxy '*' --write-out '%%{http_code}' http://127.0.0.1:7471/readyz || true")
}

// checkNotReady requires that the status, /readyz, the metrics and the log all report a problem.
func (m *testMesh) checkNotReady(site *testSite, cause, message string) {
	m.tb.Helper()
	m.waitForStatus(site, message)
	if response := site.fetchReadiness(); !strings.Contains(response, message) || !strings.HasSuffix(response, "503") {
		m.tb.Errorf("/readyz returned %q, expected status 503 and %q", response, message)
	}
	metrics := site.fetchMetrics()
	for _, line := range []string{"pathmesh_ready 0", fmt.Sprintf("pathmesh_not_ready{cause=%q} 1", cause)} {
		if !strings.Contains(metrics, line) {
			m.tb.Errorf("the metrics lack %q", line)
		}
	}
	waitUntil(m.tb, message+" in the log", func() bool { return strings.Contains(site.daemon.readOutput(), message) })
}

func (m *testMesh) waitUntilReady(site *testSite) {
	m.tb.Helper()
	waitUntil(m.tb, "status 200 from /readyz", func() bool { return strings.HasSuffix(site.fetchReadiness(), "200") })
}

func TestReadinessNamesKernelSettings(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	// Each fault is at another site, so that they are detected at the same time.
	faults := []struct {
		site                              *testSite
		setting, badValue, cause, message string
	}{
		{m.sites[1], "ipv4/ip_forward", "0", "forwarding_disabled", "net.ipv4.ip_forward=1"},
		{m.sites[2], "ipv4/conf/lan/forwarding", "0", "forwarding_disabled", "net.ipv4.conf.lan.forwarding=1"},
		{m.sites[3], "ipv6/conf/all/forwarding", "0", "forwarding_disabled", "net.ipv6.conf.all.forwarding=1"},
		{m.sites[6], "ipv4/conf/all/rp_filter", "1", "strict_rp_filter", "rp_filter is strict on interface mpls"},
	}
	repairScripts := make(map[*testSite]string)
	for _, fault := range faults {
		m.waitUntilReady(fault.site)
		repairScripts[fault.site] = fault.site.gateway.runScript(`cd /proc/sys/net; echo 0 | tee ipv4/conf/*/rp_filter >/dev/null
			echo "echo $(cat %[1]s) > $PWD/%[1]s"; echo %[2]s > %[1]s`, fault.setting, fault.badValue)
	}
	for _, fault := range faults {
		m.checkNotReady(fault.site, fault.cause, fault.message)
		fault.site.gateway.runScript("%s", repairScripts[fault.site])
	}
	for _, fault := range faults {
		m.waitUntilReady(fault.site)
	}
}

func TestReadinessNamesIgnoredRouterAdvertisements(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{hasIPv6Underlay: true})
	m.startDaemons()
	m.waitUntilReady(m.client)
	// This is what enabling forwarding does to a route from a router advertisement.
	m.client.gateway.runScript("ip -6 route delete default dev isp")
	m.checkNotReady(m.client, "accept_ra", "net.ipv6.conf.isp.accept_ra=2")
}

func TestReadinessNamesDiskFaults(t *testing.T) {
	t.Parallel()
	m := startMesh(t)
	_ = m.client.daemon.stopWithSignal(os.Kill)
	// The mount belongs to the gateway's own mount namespace, and ends with it.
	dataDirectory := filepath.Join(m.client.directory, "data")
	m.client.daemon = m.client.gateway.startScript(
		`exec unshare --mount sh -ec 'mount -t tmpfs -o size=4M tmpfs %q; exec %q run --config %q'`,
		dataDirectory, m.program, m.writeSettings(m.client))
	runInMountNamespace := func(script string) {
		m.client.gateway.runScript("nsenter --mount --target %d sh -ec 'cd %q; %s'", m.client.daemon.command.Process.Pid, dataDirectory, script)
	}
	m.waitUntilReady(m.client)
	runInMountNamespace("! head -c 8M /dev/zero > filler")
	m.checkNotReady(m.client, "disk", "is full")
	runInMountNamespace("rm filler")
	m.waitUntilReady(m.client)
	// A remount fails while a file is open for writing. A read-only mount on top does not.
	runInMountNamespace(`mount --bind -o ro "$PWD" "$PWD"`)
	m.checkNotReady(m.client, "disk", "is read-only")
}

func TestReadinessNamesAnEndpointThatPeersDoNotSee(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{})
	m.client.gateway.runScript(`ip address flush dev isp; ip address add 198.19.6.9/24 dev isp
		ip route add default via 198.19.6.1 metric 102`)
	m.startDaemons()
	m.checkNotReady(m.client, "endpoint_mismatch",
		"uplink isp has the endpoint 198.19.6.2:7470 in the inventory, but peers see 198.19.6.9:7470")
	m.waitUntilReady(m.sites[internetOnlySite]) // behind a NAT
	m.submitEdit(m.server, "site set site-6 uplinks.isp.endpoint=198.19.6.9:7470")
	m.waitUntilReady(m.client)
}

func TestSecondaryAddressAsEndpointIsReady(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{editInventory: func(inventory *config.InventorySpec) {
		inventory.Sites[clientSite-1].Uplinks[1].Endpoint = netip.MustParseAddrPort("198.19.6.9:7470")
	}})
	m.startDaemons()
	m.checkNotReady(m.client, "endpoint_mismatch", "peers see 198.19.6.2:7470")
	m.client.gateway.runScript("ip address add 198.19.6.9/24 dev isp")
	m.waitUntilReady(m.client)
	// This site has not heard from the client, and so uses the inventory's endpoint.
	m.waitForPing(m.sites[internetOnlySite].host, m.client.getHostAddress())
	isDirectPathAlive := regexp.MustCompile(`(?m)^\S*isp *> *site-6:isp +alive`).MatchString
	waitUntil(t, "a direct path", func() bool { return isDirectPathAlive(m.runCommand(m.sites[internetOnlySite], "paths site-6")) })
}

func TestReadinessNamesASecondMachineWithTheSameKey(t *testing.T) {
	t.Parallel()
	for name, siteID := range map[string]int{"public": serverSite, "behind a NAT": internetOnlySite} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMesh(t)
			original, clone := m.sites[siteID], m.client
			m.waitUntilReady(original)
			_ = clone.daemon.stopWithSignal(os.Kill)
			clone.settings["key_file"], clone.settings["data_directory"] = filepath.Join(original.directory, "site.key"), "clone-data"
			m.startDaemon(clone)
			for _, site := range []*testSite{original, clone} {
				m.checkNotReady(site, "duplicate_key", "a second machine uses this site's key")
			}
		})
	}
}
