package rib_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

var (
	testPrefixes  = []string{"10.64.0.0/16", "10.64.1.0/24", "10.64.1.128/25", "10.64.2.0/24", "10.65.0.0/24", "172.16.0.0/24", "fd00:1::/48"}
	testSegments  = []mesh.SegmentID{mesh.DefaultSegment, configtest.CardSegment, configtest.GuestSegment, 300}
	testAddresses = []string{"10.64.0.1", "10.64.1.1", "10.64.1.129", "10.64.2.1", "10.65.0.1", "172.16.0.1", "fd00:1::1", "10.0.6.1"}
)

const localSite = 3

// routeModel is the specification of a RIB, by exhaustive search.
type routeModel struct {
	config        *config.Config
	announcements map[rib.Origin][]netip.Prefix
}

// listSites returns the sites of the longest prefix that contains address.
func (m *routeModel) listSites(segment mesh.SegmentID, address netip.Addr) (sites []mesh.SiteID) {
	if !m.config.HasSegment(localSite, segment) {
		return nil
	}
	for length := address.BitLen(); length >= 0 && len(sites) == 0; length-- {
		prefix, _ := address.Prefix(length)
		for service := range m.config.Services() {
			if slices.Contains(service.GetPrefixes(segment), prefix) {
				return service.Sites
			}
		}
		for site := range m.config.Sites() {
			isPermitted := !m.isSharedService(segment, prefix) && slices.ContainsFunc(site.GetPermittedPrefixes(segment), func(p netip.Prefix) bool {
				return p.Contains(address) && p.Bits() <= length
			})
			isAnnounced := isPermitted && slices.Contains(m.announcements[rib.Origin{Site: site.ID, Segment: segment}], prefix)
			if slices.Contains(site.GetPrefixes(segment), prefix) || isAnnounced {
				sites = append(sites, site.ID)
			}
		}
	}
	return sites
}

func (m *routeModel) isSharedService(segment mesh.SegmentID, prefix netip.Prefix) bool {
	_, destination, _ := m.config.SegmentRoutes(segment).LookupPrefixLPM(prefix)
	return m.config.IsSharedService(destination, segment)
}

func (m *routeModel) checkTables(t *rapid.T, routes *rib.RIB) {
	isShared := m.config.ImplicitServices().Len() > 0
	for _, segment := range testSegments {
		table := routes.Table(segment)
		m.checkTable(t, segment, table)
		for _, destination := range table.IterateWithin(netip.Prefix{}) {
			isShared = isShared || destination.Service != 0 && routes.Table(mesh.DefaultSegment).Service(destination.Service).IsImplicit()
		}
	}
	if routes.Table(mesh.DefaultSegment).HasImplicitServices() != isShared {
		t.Fatalf("HasImplicitServices is %v, expected %v", !isShared, isShared)
	}
}

func (m *routeModel) checkTable(t *rapid.T, segment mesh.SegmentID, table *rib.Table) {
	for _, text := range testAddresses {
		address := netip.MustParseAddr(text)
		destination, _ := table.LookupDestination(address)
		expected := m.listSites(segment, address)
		if actual := table.ListDestinationSites(destination); !slices.Equal(actual, expected) {
			t.Fatalf("segment %d: %v leads to sites %v, expected %v", segment, address, actual, expected)
		}
		for site := range m.config.Sites() {
			if table.OwnsAddress(site.ID, address) != slices.Contains(expected, site.ID) {
				t.Fatalf("segment %d: wrong ownership of %v by site %d; its sites are %v", segment, address, site.ID, expected)
			}
		}
	}
}

func checkChanges(t *rapid.T, previous, next *rib.Table) {
	changes := slices.Collect(next.IterateChanges(previous))
	for _, text := range testPrefixes {
		prefix := netip.MustParsePrefix(text)
		before, _ := previous.GetRoute(prefix)
		after, _ := next.GetRoute(prefix)
		if !slices.Equal(previous.ListDestinationSites(before), next.ListDestinationSites(after)) && !slices.Contains(changes, prefix) {
			t.Fatalf("the changes %v lack %v", changes, prefix)
		}
	}
}

func TestChangesOfALargeTableListOnlyTheirPrefixes(t *testing.T) {
	routes := rib.NewForSite(configtest.ApplyText(t, configtest.NewWithAddressSpace(t, 7), "update site site-6 permitted_prefixes=10.64.0.0/16"), 0)
	var announced []netip.Prefix
	for index := range 10_000 {
		announced = append(announced, netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 64, byte(index >> 8), byte(index)}), 32))
	}
	var tables []*rib.Table
	for withdrawnCount := range 100 {
		routes.SetAnnouncement(rib.Origin{Site: 6}, rib.NewSet(announced[withdrawnCount:]...))
		routes.Commit()
		tables = append(tables, routes.Table(mesh.DefaultSegment))
	}
	for index, previous := range tables {
		if changeCount := len(slices.Collect(tables[99].IterateChanges(previous))); changeCount != 99-index {
			t.Errorf("%d changes since table %d, expected %d", changeCount, index, 99-index)
		}
	}
}

func TestTablesFollowAnnouncementsAndEdits(t *testing.T) {
	base := configtest.ApplyText(t, configtest.NewWithSegments(t, 8),
		"update site site-6 route_preference=1 permitted_prefixes=10.64.0.0/16,fd00::/16 segments.cards.permitted_prefixes=10.0.0.0/8;"+
			"update site site-7 segments.cards.permitted_prefixes=10.64.0.0/16 segments.guest.permitted_prefixes=10.0.0.0/8 "+
			"route_preference=1 permitted_prefixes=10.64.0.0/15,172.16.0.0/12; update site site-8 permitted_prefixes=10.64.1.0/24")
	sites, prefixes := rapid.SampledFrom([]mesh.SiteID{6, 7, 8}), rapid.SliceOfNDistinct(rapid.SampledFrom(testPrefixes), 1, 3, rapid.ID)
	routes := rapid.SliceOf(rapid.Map(rapid.SampledFrom(testPrefixes), netip.MustParsePrefix))
	rapid.Check(t, func(r *rapid.T) {
		actual, model := rib.NewForSite(base, localSite), routeModel{base, map[rib.Origin][]netip.Prefix{}}
		earlierTables := []*rib.Table{actual.Table(mesh.DefaultSegment)}
		r.Repeat(map[string]func(*rapid.T){
			"announce": func(r *rapid.T) {
				for _, site := range rapid.SliceOfN(sites, 1, 3).Draw(r, "sites") {
					if model.config.Site(site) != nil {
						origin := rib.Origin{Site: site, Segment: rapid.SampledFrom(testSegments).Draw(r, "segment")}
						model.announcements[origin] = routes.Draw(r, "routes")
						actual.SetAnnouncement(origin, rib.NewSet(model.announcements[origin]...))
					}
				}
				actual.Commit()
			},
			"edit": func(r *rapid.T) {
				site, list := fmt.Sprint("site site-", sites.Draw(r, "site")), strings.Join(prefixes.Draw(r, "prefixes"), ",")
				text := rapid.SampledFrom([]string{
					"update " + site + " prefixes=" + list, "update " + site + " !prefixes", "update " + site + " permitted_prefixes=" + list,
					"set service other sites=site-1,site-3 prefixes=" + list, "delete service other", "set policy other priority=1", "delete site site-8",
					"update " + site + " segments.cards.prefixes=" + list, "update " + site + " segments.cards.permitted_prefixes=" + list,
					"update site site-3 !segments.guest", "update site site-3 segments.guest.prefixes=10.0.3.0/24",
					"set service other sites=site-1 shared_with=cards prefixes=" + list, "update service service-1 !shared_with",
				}).Draw(r, "edit")
				if next, err := model.config.ApplyUnverified(&config.Edit{Operations: configtest.ParseOperations(t, text)}); err == nil {
					earlierModel, earlierTable := model, actual.Table(mesh.DefaultSegment)
					model.config = next
					model.checkTable(r, mesh.DefaultSegment, actual.Preview(next)(mesh.DefaultSegment))
					actual.SetConfig(next)
					earlierModel.checkTable(r, mesh.DefaultSegment, earlierTable) // A reader may still hold it.
				}
			},
			"": func(r *rapid.T) {
				model.checkTables(r, actual)
				earlierTables = append(earlierTables, actual.Table(mesh.DefaultSegment))
				checkChanges(r, rapid.SampledFrom(earlierTables).Draw(r, "earlier table"), actual.Table(mesh.DefaultSegment))
			},
		})
	})
}

func newSet(prefixes ...string) rib.Set {
	routes := make([]netip.Prefix, len(prefixes))
	for index, text := range prefixes {
		routes[index] = netip.MustParsePrefix(text)
	}
	return rib.NewSet(routes...)
}

func TestRoutesOutsidePermittedPrefixesAreCounted(t *testing.T) {
	base := configtest.ApplyText(t, configtest.NewWithAddressSpace(t, 7), "update site site-6 permitted_prefixes=10.64.0.0/16,fd00::/16")
	routes := rib.NewForSite(base, 0)
	routes.SetAnnouncement(rib.Origin{Site: 6}, newSet("10.64.0.0/16", "10.64.9.0/24", "fd00:1::/48", "10.64.0.0/15", "10.0.7.0/25", "::/0"))
	if actual, expected := routes.CountRoutes(rib.Origin{Site: 6}), (rib.RouteCounts{Accepted: 3, Refused: 3}); actual != expected {
		t.Errorf("counts %+v, expected %+v", actual, expected)
	}
	routes.SetConfig(configtest.ApplyText(t, base, "update site site-6 permitted_prefixes=10.64.9.0/24"))
	if actual, expected := routes.CountRoutes(rib.Origin{Site: 6}), (rib.RouteCounts{Accepted: 1, Refused: 5}); actual != expected {
		t.Errorf("counts after the edit %+v, expected %+v", actual, expected)
	}
}

func TestPlannedSiteYieldsToEnclosingRoute(t *testing.T) {
	genesis, err := config.NewGenesis(configtest.NewRolloutInventory(6, 7), nil)
	if err != nil {
		t.Fatal(err)
	}
	withSummary := configtest.ApplyText(t, genesis, "update site site-1 prefixes=10.0.0.0/16")
	installed := configtest.ApplyText(t, withSummary, "update site site-7 public_key="+configtest.SiteKey(7).Public().String())
	for version, expected := range map[*config.Config]mesh.SiteID{genesis: 7, withSummary: 1, installed: 7} {
		if destination, _ := rib.NewStaticTable(version).LookupDestination(netip.MustParseAddr("10.0.7.1")); destination.Site != expected {
			t.Errorf("version %d: destination %+v, expected site %d", version.Version, destination, expected)
		}
	}
}

func TestLookupDoesNotAllocate(t *testing.T) {
	routes := rib.NewForSite(configtest.ApplyText(t, configtest.NewWithAddressSpace(t, 7),
		"update site site-6 permitted_prefixes=10.64.0.0/16; update site site-7 permitted_prefixes=10.64.0.0/16"), 0)
	routes.SetAnnouncement(rib.Origin{Site: 6}, newSet("10.64.1.0/24"))
	routes.SetAnnouncement(rib.Origin{Site: 7}, newSet("10.64.1.0/24"))
	routes.Commit()
	address, isOwned := netip.MustParseAddr("10.64.1.1"), false
	if count := testing.AllocsPerRun(10, func() { isOwned = routes.Table(mesh.DefaultSegment).OwnsAddress(7, address) }); count != 0 || !isOwned {
		t.Errorf("%v allocations and ownership %v, expected 0 and true", count, isOwned)
	}
}

func TestSetOperationsMatchThoseOfLists(t *testing.T) {
	var all []netip.Prefix
	for index := range 300 {
		all = append(all, netip.PrefixFrom(netip.AddrFrom4([4]byte{24, 24, byte(index / 2), byte(index % 2 * 24)}), 24+index%2*8),
			netip.PrefixFrom(netip.AddrFrom16([16]byte{0xfd, byte(index >> 8), byte(index)}), 24+index%3*20))
	}
	all = slices.Collect(rib.NewSet(all...).All())
	// Ranges give the long runs that the merge skips in blocks.
	ranges := rapid.SliceOfN(rapid.Custom(func(r *rapid.T) []netip.Prefix {
		rest := all[rapid.IntRange(0, len(all)).Draw(r, "first index"):]
		return rest[:rapid.IntRange(0, len(rest)).Draw(r, "length")]
	}), 0, 5)
	rapid.Check(t, func(r *rapid.T) {
		leftList, rightList := slices.Concat(ranges.Draw(r, "left")...), slices.Concat(ranges.Draw(r, "right")...)
		left, right := rib.NewSet(leftList...), rib.NewSet(rightList...)
		var onlyLeft, onlyRight []netip.Prefix
		for prefix, isAdded := range left.Compare(right) {
			if isAdded {
				onlyRight = append(onlyRight, prefix)
			} else {
				onlyLeft = append(onlyLeft, prefix)
			}
		}
		expectedLeft := left.Filter(func(prefix netip.Prefix) bool { return !slices.Contains(rightList, prefix) })
		expectedRight := right.Filter(func(prefix netip.Prefix) bool { return !slices.Contains(leftList, prefix) })
		if rib.NewSet(onlyLeft...) != expectedLeft || rib.NewSet(onlyRight...) != expectedRight || left.Subtract(right) != expectedLeft ||
			left.Toggle(right) != rib.NewSet(slices.Concat(onlyLeft, onlyRight)...) || left.Union(right) != rib.NewSet(slices.Concat(leftList, rightList)...) {
			r.Fatalf("wrong result for the sets %x and %x", left, right)
		}
	})
}

func FuzzParseSet(f *testing.F) {
	f.Add([]byte(newSet(testPrefixes...)))
	f.Add([]byte(newSet("0.0.0.0/0", "::/0", "192.0.2.1/32", "2001:db8::1/128")))
	f.Add([]byte{24, 10, 0})
	f.Add([]byte{8, 10, 8, 9})
	f.Add([]byte{7, 11})
	f.Fuzz(func(t *testing.T, data []byte) {
		set, err := rib.ParseSet(data)
		if err != nil {
			return
		}
		routes, other := slices.Collect(set.All()), newSet(testPrefixes...)
		if rib.NewSet(routes...) != set || set.Len() != len(routes) || set.Toggle(other).Toggle(other) != set || set.Toggle(set) != "" {
			t.Errorf("set %x with routes %v is not canonical", data, routes)
		}
	})
}
