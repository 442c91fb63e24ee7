package kernelroute

import (
	"maps"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// The main table has a route to the device for each remote static prefix, so that a routing daemon can announce it to the LAN.
// These routes grow with the mesh, but they are no part of the guard, so neither an edit nor a restart waits for them.
var announcedClass = rtnl.RouteClass{Table: rtnl.MainTable, Metric: deviceMetric, Protocol: routeProtocol}

// announcement determines those routes. It is immutable.
type announcement struct {
	config *config.Config
	site   mesh.SiteID
	// shared holds Guard.Shared. In the main table, these prefixes and default routes would capture the underlay's packets.
	shared  prefixSet
	targets map[rtnl.Family]rtnl.Target // nil while the device is down
}

func (a *announcement) includesRoute(prefix netip.Prefix, destination mesh.Destination) bool {
	return a.targets != nil && !config.IsDefaultRoute(prefix) && !a.shared.hasMember(prefix) &&
		isRemoteDestination(a.config, a.site, destination) && !a.config.IsPlannedDestination(destination)
}

func (a *announcement) includesPrefix(prefix netip.Prefix) bool {
	destination, _ := a.config.StaticRoutes().Get(prefix)
	return a.includesRoute(prefix, destination)
}

// listPossibleChanges returns prefixes among which are all that only one of a and previous includes. Both must have the same targets.
func (a *announcement) listPossibleChanges(previous *announcement) []netip.Prefix {
	prefixes := slices.Concat(slices.Concat(a.shared.runs, previous.shared.runs)...)
	for _, change := range a.config.ListRouteChanges(previous.config) {
		prefixes = append(prefixes, change.Prefix)
	}
	if a.config.PlannedSiteCount() > 0 || previous.config.PlannedSiteCount() > 0 {
		for site := range a.config.Sites() {
			if site.IsInstalled() != previous.config.Site(site.ID).IsInstalled() {
				prefixes = append(prefixes, site.Prefixes...)
			}
		}
	}
	return config.SortPrefixes(prefixes)
}

// SelectTarget implements rtnl.Plan.
func (a *announcement) SelectTarget(prefix netip.Prefix) rtnl.Target {
	if !a.includesPrefix(prefix) {
		return rtnl.Target{}
	}
	return a.targets[rtnl.GetFamily(prefix)]
}

// IteratePrefixes implements rtnl.Plan.
func (a *announcement) IteratePrefixes(yield func(netip.Prefix) bool) {
	a.config.Routes()(func(prefix netip.Prefix, _ mesh.Destination) bool { return yield(prefix) })
}

// announcer maintains those routes. It is not safe for concurrent use.
type announcer struct {
	rtnl.TableWriter[*announcement]
}

func newAnnouncer(conn *rtnl.Conn) *announcer {
	return &announcer{rtnl.TableWriter[*announcement]{Conn: conn, Class: announcedClass}}
}

// canUpdate reports whether updateRoutes can reach next.
func (a *announcer) canUpdate(next *announcement) bool {
	installed, isKnown := a.GetInstalledPlan()
	return isKnown && maps.Equal(installed.targets, next.targets)
}

// updateRoutes changes only the routes that differ between the installed announcement and next.
func (a *announcer) updateRoutes(next *announcement) error {
	installed, _ := a.GetInstalledPlan()
	return a.UpdateRoutes(next, slices.Values(next.listPossibleChanges(installed)))
}
