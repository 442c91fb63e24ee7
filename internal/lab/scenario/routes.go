package scenario

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/announce"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

var (
	// PermittedRanges are the permitted_prefixes of every site that an announce or a withdraw event selects.
	PermittedRanges = []netip.Prefix{netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("fd00:64::/32")}
	// routeAddressSpace also has the private ranges, for the prefixes that edits assign.
	routeAddressSpace = []netip.Prefix{
		netip.MustParsePrefix("10.0.0.0/8"), PermittedRanges[0], netip.MustParsePrefix("172.16.0.0/12"),
		netip.MustParsePrefix("192.168.0.0/16"), netip.MustParsePrefix("fd00::/8"),
	}
)

// ChangesRoutes reports whether the action is announce or withdraw.
func (a Action) ChangesRoutes() bool { return a == ActionAnnounce || a == ActionWithdraw }

// HasRoutes reports whether any site announces routes.
func (s *Scenario) HasRoutes() bool { return len(s.AnnouncingSites) > 0 }

func resolveRoutes(event *Event, spec *eventSpec) error {
	if event.TargetsLeader {
		return yamlfile.Errorf("sites.role", "the inventory permits the routes before the run, so this event cannot select the %s", roleLeader)
	}
	count := yamlfile.GetOrDefault(spec.PrefixCount, 1)
	if err := cmp.Or(checkPresent("prefixes", len(spec.Prefixes) > 0), policy.ValidatePrefixes("prefixes", spec.Prefixes),
		checkRange("prefix_count", count, 1, announce.MaxRouteCount/max(len(spec.Prefixes), 1))); err != nil {
		return err
	}
	var prefixes []netip.Prefix
	for index, prefix := range spec.Prefixes {
		for range count {
			if policy.ValidatePrefix(prefix) != nil {
				return yamlfile.Errorf("prefix_count", "%d prefixes from %v exceed the address family", count, spec.Prefixes[index])
			}
			prefixes, prefix = append(prefixes, prefix), netip.PrefixFrom(config.GetLastAddress(prefix).Next(), prefix.Bits())
		}
	}
	event.Routes, event.WatchedPrefixes = rib.NewSet(prefixes...), []netip.Prefix{prefixes[0], prefixes[len(prefixes)-1]}
	return resolveFlap(event, spec)
}

// indexRouteEvents must follow the events.
func (s *Scenario) indexRouteEvents() error {
	routesBySite := map[mesh.SiteID]rib.Set{}
	for _, event := range s.Events {
		if !event.Action.ChangesRoutes() {
			continue
		}
		s.WatchedPrefixes = append(s.WatchedPrefixes, event.WatchedPrefixes...)
		for _, site := range event.Sites {
			if routesBySite[site] = routesBySite[site].Union(event.Routes); routesBySite[site].Len() > announce.MaxRouteCount {
				return yamlfile.Errorf(yamlfile.IndexPath("events", event.Index), "the events have %d routes at site %s, expected at most %d",
					routesBySite[site].Len(), s.Topology.Site(site).Name, announce.MaxRouteCount)
			}
		}
	}
	s.AnnouncingSites, s.WatchedPrefixes = slices.Sorted(maps.Keys(routesBySite)), config.SortPrefixes(s.WatchedPrefixes)
	return nil
}

// MayAnnounce reports whether the inventory gives site the PermittedRanges.
func (s *Scenario) MayAnnounce(site mesh.SiteID) bool {
	_, isListed := slices.BinarySearch(s.AnnouncingSites, site)
	return isListed
}

// addRouteEvents draws from a stream of its own, and appends its events. So they change nothing else that a seed draws.
func (g *fileGenerator) addRouteEvents() {
	g.random = (&Scenario{Seed: g.file.Seed}).NewRandom("random routes", 0)
	names := g.drawSiteNames(g.siteNames, 4)
	permitted, refused := netip.MustParsePrefix("100.64.0.0/24"), netip.MustParsePrefix("100.0.0.0/8")
	g.file.Events = append(g.file.Events, eventSpec{
		Action: ActionAnnounce, Sites: &siteSelector{Names: names[:3]}, Prefixes: []netip.Prefix{permitted}, PrefixCount: new(drawElement(g, 2, 50, 1000)),
	})
	for index := range drawInteger(g.random, 4, 8) {
		event := g.drawFault([]Action{ActionWithdraw, ActionAnnounce, ActionWithdraw}[index%3])
		event.Sites = &siteSelector{Names: g.drawSiteNames(names, drawInteger(g.random, 1, 2))}
		event.Prefixes = []netip.Prefix{drawElement(g, permitted, permitted, netip.MustParsePrefix("100.64.1.0/24"), PermittedRanges[1], refused)}
		if event.For != nil && g.drawBool(0.2) {
			event.Flap = &flapSpec{Down: g.drawMilliseconds(50, 4000), Up: g.drawMilliseconds(200, 4000)}
		}
		g.file.Events = append(g.file.Events, event)
	}
}
