package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestDryRunCountsFlowsAcrossTheMesh(t *testing.T) {
	t.Parallel()
	m := newMesh(t, meshOptions{extraSiteCount: 1})
	// No ping is sent, so these are the only flows. The operator's gateway has none of them.
	for _, site := range m.sites[1:] {
		m.startDaemon(site)
	}
	m.client.host.startStreams(serverIPv4, serverIPv6, "172.16.0.2")
	m.sites[internetOnlySite].host.startStreams(serverIPv4)
	m.server.host.startStreams("10.0.1.2")
	waitForDryRun := func(site *testSite, edit, pattern string) {
		t.Helper()
		var output string
		defer func() { t.Logf("%s:\n%s", edit, output) }()
		waitUntil(t, pattern, func() bool {
			output, _ = m.tryCommand(site, fmt.Sprintf("--key %q/operator.key %s --dry-run", m.directory, edit))
			return regexp.MustCompile("(?s)" + pattern).MatchString(output)
		})
	}
	const typo = "site set site-3 prefixes=10.0.33.0/24,fd00:3::/64"
	for edit, pattern := range map[string]string{
		typo:                       `site-3 +0 +1 +0.site-4 +0 +1 +0.site-6 +0 +1 +0.*across 7 sites, 0 live flows would move, 3 would be cut and 0`,
		"service delete service-1": `across 7 sites, 0 live flows would move, 1 would be cut and 0`,
		"site revoke site-6":       `across 7 sites, 0 live flows would move, 3 would be cut and 0`,
		"policy add block action=deny match.dst_ports=9 --before voice": `across 7 sites, 0 live flows would move, 0 would be cut and 5 would be denied`,
		"policy set default transports=cellular":                        `across 7 sites, 0 live flows would move, 5 would be cut and 0`,
	} {
		waitForDryRun(m.sites[privateOnlySite], edit, pattern)
	}
	waitForDryRun(m.client, typo+" --key=", `NO PATH.* 1 would lose every path.*not counted; that needs an operator's key`)
	readOnlyKey := filepath.Join(m.directory, "helpdesk.key")
	m.submitEdit(m.server, "operator add helpdesk read_only=true public_key="+strings.TrimSpace(m.runCommand(m.server, "keygen "+readOnlyKey)))
	waitForDryRun(m.client, typo+" --key "+readOnlyKey, `across 7 sites, 0 live flows would move, 3 would be cut`)
	_ = m.sites[internetOnlySite].daemon.stopWithSignal(os.Kill)
	waitForDryRun(m.client, typo, `across 6 sites, 0 live flows would move, 2 would be cut.*1 site did not answer: site-4`)
}
