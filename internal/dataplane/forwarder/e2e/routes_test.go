package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
)

// Both data centers, sites 1 and 2, reach these addresses through their LAN hosts.
const (
	movedIPv4, movedPrefix = "10.64.1.2", "10.64.1.0/24"
	stableIPv4             = "10.64.2.2"
	stableIPv6             = "fd00:64::2"
)

// routeMesh has an HTTP server at both data centers, which answers with its site's name.
type routeMesh struct{ *testMesh }

func newRouteMesh(tb testing.TB, editDataCenter func(site *config.SiteSpec)) routeMesh {
	m := routeMesh{newMesh(tb, meshOptions{editInventory: func(inventory *config.InventorySpec) {
		inventory.Sites[0].RoutePreference = 200
		editDataCenter(&inventory.Sites[0])
		editDataCenter(&inventory.Sites[1])
	}})}
	for _, site := range m.sites[1:3] {
		site.host.runScript("for address in %s %s %s; do ip address add $address dev lo; done", movedIPv4, stableIPv4, stableIPv6)
		site.gateway.runScript(`for table in main 100; do
			ip route add 10.64.1.0/24 via 10.0.%[1]d.2 table $table; ip route add 10.64.2.0/24 via 10.0.%[1]d.2 table $table
			ip route add fd00:64::/48 via fd00:%[1]d::2 table $table; done`, site.id)
		serveHTTP(site.host, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "site-", site.id) })
	}
	return m
}

func parsePrefixList(text string) (prefixes []netip.Prefix) {
	for field := range strings.FieldsSeq(text) {
		prefixes = append(prefixes, netip.MustParsePrefix(field))
	}
	return prefixes
}

// waitForSite returns the first new connection from the client's host to address that reaches the site with name.
func (m routeMesh) waitForSite(address, name string) (connection net.Conn) {
	m.tb.Helper()
	waitUntil(m.tb, fmt.Sprintf("a connection to %s at %s", address, name), func() bool {
		var err error
		m.client.host.runInside(func() error {
			connection, err = net.DialTimeout("tcp", net.JoinHostPort(address, "80"), 2*time.Second)
			return nil
		})
		if err != nil {
			return false
		}
		opened := connection
		m.tb.Cleanup(func() { _ = opened.Close() })
		return callService(connection) == name
	})
	return connection
}

func (m routeMesh) expectSite(name string, connections ...net.Conn) {
	m.tb.Helper()
	for _, connection := range connections {
		if answer := callService(connection); answer != name {
			m.tb.Errorf("the established connection to %v got %q, expected %s", connection.RemoteAddr(), answer, name)
		}
	}
}

func (m routeMesh) waitForOutput(site *testSite, arguments, expected string) {
	m.tb.Helper()
	var output string
	defer func() {
		if m.tb.Failed() {
			m.tb.Logf("last output:\n%s", output)
		}
	}()
	waitUntil(m.tb, fmt.Sprintf("%q from 'pathmesh %s'", expected, arguments), func() bool {
		output, _ = m.tryCommand(site, arguments)
		return strings.Contains(strings.Join(strings.Fields(output), " "), expected)
	})
}

func TestStaticPrefixAtTwoSitesFollowsPreference(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t, func(site *config.SiteSpec) {
		site.Prefixes = append(site.Prefixes, parsePrefixList("10.64.0.0/16 fd00:64::/48")...)
	})
	m.startDaemons()
	established := []net.Conn{m.waitForSite(stableIPv4, "site-1"), m.waitForSite(stableIPv6, "site-1")}
	m.waitForOutput(m.client, "routes "+stableIPv4, "10.64.2.2 follows 10.64.0.0/16, the longest prefix, to site-1 (site-2: lower route preference).")

	m.submitEdit(m.sites[3], "site set site-2 route_preference_by_region.region-1=300")
	m.waitForSite(stableIPv6, "site-2")
	m.waitForOutput(m.client, "explain --protocol tcp --source 10.0.6.2:1 --destination 10.64.2.2:80",
		"Destination: site-1 or site-2 Route: 10.64.0.0/16, the longest prefix, to site-2 (site-1: lower route preference)")
	m.waitForOutput(m.server, "routes "+stableIPv4, "to site-1 (site-2: lower route preference)")
	m.expectSite("site-1", established...)

	_ = m.sites[2].daemon.stopWithSignal(os.Kill)
	m.waitForSite(stableIPv4, "site-1")
	m.waitForOutput(m.client, "routes "+stableIPv4, "to site-1 (site-2: not answering)")
	m.expectSite("site-1", established...)
}

func TestWithdrawalMovesOnlyItsPrefix(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t, func(site *config.SiteSpec) { site.PermittedPrefixes = parsePrefixList("10.64.0.0/16 fd00:64::/32") })
	for _, site := range m.sites[1:3] {
		site.settings["routes"] = "{import_table: 100}"
	}
	// Neither counts: one is not permitted, and the other leads to an uplink.
	m.sites[1].gateway.runScript("ip route add 10.0.3.0/25 via 10.0.1.2 table 100; ip route add 10.64.3.0/24 via 198.18.1.1 table 100")
	m.startDaemons()
	m.waitForOutput(m.sites[1], "routes", "This site announces 3 routes, and withholds 1 outside its permitted_prefixes")
	m.waitForOutput(m.client, "routes", "Learned routes: 6 in use")
	if count := m.sites[1].sumMetrics(`local_routes{state="not_permitted"}`); count != 1 {
		t.Errorf("the metric counts %d routes that are not permitted, expected 1", count)
	}
	established := []net.Conn{m.waitForSite(stableIPv4, "site-1"), m.waitForSite(stableIPv6, "site-1")}
	m.waitForSite(movedIPv4, "site-1")

	m.sites[1].gateway.runScript("ip route delete %s table 100", movedPrefix)
	moved := m.waitForSite(movedIPv4, "site-2")
	m.sites[2].gateway.runScript("ip route delete 10.64.2.0/24 table 100")
	m.waitForOutput(m.client, "routes 10.64.0.0/16", "NOTE 10.64.1.0/24 site-2 learned 0 - 10.64.2.0/24 site-1 learned 200 -")
	m.expectSite("site-1", established...)

	m.sites[1].gateway.runScript("ip route add %s via 10.0.1.2 table 100", movedPrefix)
	m.waitForSite(movedIPv4, "site-1")
	m.expectSite("site-2", moved)
	m.expectSite("site-1", established...)

	_ = m.client.daemon.stopWithSignal(os.Kill)
	m.startDaemon(m.client)
	m.waitForSite(movedIPv4, "site-1")
	m.expectSite("site-2", moved)
	m.expectSite("site-1", established...)
}

func TestSiteWithSummaryReachesLearnedPrefix(t *testing.T) {
	t.Parallel()
	m := newRouteMesh(t, func(site *config.SiteSpec) { site.PermittedPrefixes = parsePrefixList("10.64.0.0/16") })
	m.sites[1].settings["routes"] = "{import_table: 100}"
	m.startDaemons()
	m.waitForPing(m.client.host, stableIPv4)
	m.submitEdit(m.server, "site set site-6 prefixes=10.0.6.0/24,10.64.0.0/12 --allow all")
	m.waitForOutput(m.client, "routes "+stableIPv4, "10.64.2.0/24 site-1 learned 200 - 10.64.0.0/12 site-6 static")
	m.waitForPing(m.client.host, stableIPv4)
}
