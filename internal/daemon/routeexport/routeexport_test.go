package routeexport

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
	"pathmesh.example/pathmesh/internal/testing/netnstest"
)

// silentSite is the only site that is unreachable, or 0.
type silentSite mesh.SiteID

func (s silentSite) IsReachable(site mesh.SiteID) bool { return site != mesh.SiteID(s) }

type fixture struct {
	*Exporter
	tb     testing.TB
	config *config.Config
	routes *rib.RIB
}

func newFixture(tb testing.TB) *fixture {
	netnstest.EnterNamespace(tb)
	netnstest.RunCommands(tb, "link add name device up type veth peer name peer\nlink set dev peer up\nlink show dev device")
	conn, err := rtnl.Dial()
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(conn.Close)
	exporter := New(Options{Site: 6, Table: 101, DefaultDeviceName: "device", ReportError: func(err error) { tb.Error(err) }})
	exporter.writer.Conn = conn
	active := configtest.ApplyText(tb, configtest.NewWithAddressSpace(tb, 6), "update site site-1 permitted_prefixes=100.0.0.0/8,fd00::/16;"+
		"update site site-2 permitted_prefixes=100.0.0.0/8; update site site-6 permitted_prefixes=100.0.0.0/8")
	f := &fixture{exporter, tb, active, rib.NewForSite(active, 0)}
	f.SetRoutes(f.routes.Table(mesh.DefaultSegment), silentSite(0))
	if err := f.replaceRoutes(tb.Context()); err != nil {
		tb.Fatal(err)
	}
	return f
}

func (f *fixture) announceRoutes(site mesh.SiteID, prefixes ...string) {
	var routes []netip.Prefix
	for _, text := range prefixes {
		routes = append(routes, netip.MustParsePrefix(text))
	}
	f.routes.SetAnnouncement(rib.Origin{Site: site}, rib.NewSet(routes...))
	f.routes.Commit()
}

func (f *fixture) exportRoutes(silent silentSite) {
	f.SetRoutes(f.routes.Table(mesh.DefaultSegment), silent)
	installed, _ := f.writer.GetInstalledPlan()
	if err := f.updateRoutes(f.tb.Context(), installed); err != nil {
		f.tb.Fatal(err)
	}
}

// checkTable compares the table's routes within the range of within.
func (f *fixture) checkTable(within string, expected ...string) {
	f.tb.Helper()
	routes, err := f.writer.Conn.ListRoutes(f.options.Table)
	var actual []string
	for _, route := range routes {
		if netip.MustParsePrefix(within).Overlaps(route.Prefix) {
			actual = append(actual, route.Prefix.String())
		}
	}
	if err != nil || !slices.Equal(actual, expected) {
		f.tb.Errorf("routes %v with error %v, expected %v", actual, err, expected)
	}
}

func TestTableHoldsTheRoutesOfReachableRemoteSites(t *testing.T) {
	f := newFixture(t)
	f.checkTable("10.0.4.0/22", "10.0.4.0/24", "10.0.5.0/24")
	f.announceRoutes(1, "100.0.1.0/24", "100.0.2.0/24", "100.0.3.0/24", "fd00:1::/48")
	f.announceRoutes(2, "100.0.2.0/24")
	f.announceRoutes(6, "100.0.3.0/24")
	f.exportRoutes(0)
	f.checkTable("100.0.0.0/8", "100.0.1.0/24", "100.0.2.0/24")
	f.checkTable("fd00::/16", "fd00:1::/48")

	f.exportRoutes(1)
	f.checkTable("100.0.0.0/8", "100.0.2.0/24")
	f.checkTable("10.0.1.0/24")

	f.announceRoutes(1, "100.0.2.0/24", "100.0.3.0/24")
	f.announceRoutes(6)
	f.routes.SetConfig(configtest.ApplyText(t, f.config, "update site site-4 prefixes=10.0.7.0/24"))
	f.exportRoutes(0)
	f.checkTable("100.0.0.0/8", "100.0.2.0/24", "100.0.3.0/24")
	f.checkTable("10.0.4.0/22", "10.0.5.0/24", "10.0.7.0/24")
	f.checkTable("fd00::/16")
}

func TestRepairKeepsOtherProgramsRoutes(t *testing.T) {
	f := newFixture(t)
	netnstest.RunCommands(t, "route delete 10.0.5.0/24 table 101\nroute add 10.0.6.0/24 dev peer table 101\n"+
		"route add 10.0.7.0/24 dev device table 101 proto 74 metric 50")
	if err := f.replaceRoutes(t.Context()); err != nil {
		t.Fatal(err)
	}
	f.checkTable("10.0.4.0/22", "10.0.4.0/24", "10.0.5.0/24", "10.0.6.0/24")
	New(f.options).RemoveRoutes()
	f.checkTable("0.0.0.0/0", "10.0.6.0/24")
}

// BenchmarkExport uses a table of 100,000 routes. It requires root.
func BenchmarkExport(b *testing.B) {
	prefixes := make([]string, 100_000)
	for index := range prefixes {
		prefixes[index] = fmt.Sprintf("100.%d.%d.%d/28", index>>10, byte(index>>2), byte(index<<6))
	}
	b.Run("all routes", func(b *testing.B) {
		f := newFixture(b)
		f.announceRoutes(1, prefixes...)
		for index := 0; b.Loop(); index++ {
			f.exportRoutes(silentSite(index % 2))
		}
	})
	for name, isSiteLost := range map[string]bool{"one route": false, "one small site": true} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b)
			f.announceRoutes(1, prefixes...)
			f.exportRoutes(0)
			for index := 0; b.Loop(); index++ {
				if isSiteLost {
					f.exportRoutes(silentSite(index % 2 * 5))
				} else {
					f.announceRoutes(2, []string{"100.200.0.0/24"}[:index%2]...)
					f.exportRoutes(0)
				}
			}
		})
	}
}
