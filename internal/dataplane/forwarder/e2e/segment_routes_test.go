package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Two sites announce one prefix, each in another segment. The client's tables come from an edit while it runs.
func TestSegmentsImportAndExportTheirOwnRoutes(t *testing.T) {
	t.Parallel()
	const prefix, address = "192.168.90.0/24", "192.168.90.2"
	siteBySegment := map[string]mesh.SiteID{"cards": serverSite, "guest": privateOnlySite}
	m := newSegmentMesh(t, func(inventory *config.InventorySpec) {
		for segment, id := range siteBySegment {
			site := &inventory.Sites[id-1]
			site.Segments[segment] = config.SiteSegmentSpec{Prefixes: site.Prefixes, PermittedPrefixes: parsePrefixList("192.168.0.0/16")}
		}
	})
	m.startNameServers()
	for segment, id := range siteBySegment {
		m.sites[id].settings["routes"] = fmt.Sprintf("{segments: {%s: {import_table: 110}}}", segment)
		m.findHost(segment, id).runScript("ip address add %s dev lo", address)
	}
	m.startDaemons()
	m.submitEdit(m.client, "settings set --site site-6 routes.segments.cards.export_table=111 routes.segments.guest.export_table=112")
	waitForExport := func(table int, isExpected bool) {
		t.Helper()
		waitUntil(t, fmt.Sprintf("the presence of %s in table %d to be %v", prefix, table, isExpected), func() bool {
			return strings.Contains(m.client.gateway.runScript("ip route show table all %s", prefix), fmt.Sprint(" table ", table, " ")) == isExpected
		})
	}
	for segment, id := range siteBySegment {
		m.sites[id].gateway.runScript("ip route add %s via 10.0.%d.2 dev %s table 110", prefix, id, segment)
		m.findHost(segment, clientSite).waitForName(address, privatePort, 0, fmt.Sprintf("%s@%d 10.0.6.2", segment, id))
	}
	waitForExport(111, true)
	m.server.gateway.runScript("ip route delete %s table 110", prefix)
	waitForExport(111, false)
	waitForExport(112, true)
	m.submitEdit(m.client, "settings unset --site site-6 routes.segments.guest.export_table --allow all")
	waitForExport(112, false)
	m.server.gateway.runScript("ip route add %s via 10.0.3.2 dev cards table 110", prefix)
	waitForExport(111, true)
	_ = m.client.daemon.stopWithSignal(os.Kill) // The segment's device stays, but a router must stop using this gateway.
	waitForExport(111, false)
}
