package kernelroute

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// The main table has a route to the device for each remote prefix, so that a routing daemon can announce it to the LAN.
// These routes grow with the mesh, but they are no part of the guard, so neither an edit nor a restart waits for them.

// announcedRoute is a route of the main table with routeProtocol, in a quarter of the memory of an rtnl.Route.
type announcedRoute struct {
	prefix netip.Prefix
	target routeTarget
}

// routeTarget is the same for all routes to the device in one family.
type routeTarget struct {
	source    netip.Addr
	linkIndex int
}

func newAnnouncedRoute(route rtnl.Route) announcedRoute {
	announced := announcedRoute{prefix: route.Prefix, target: routeTarget{source: route.Source}}
	if len(route.NextHops) > 0 {
		announced.target.linkIndex = route.NextHops[0].LinkIndex
	}
	return announced
}

func (t routeTarget) newRoute(table uint32, prefix netip.Prefix) rtnl.Route {
	return rtnl.Route{
		Table: table, Prefix: prefix, Metric: deviceMetric, Type: rtnl.RouteUnicast, Protocol: routeProtocol,
		Source: t.source, NextHops: []rtnl.NextHop{{LinkIndex: t.linkIndex}},
	}
}

// announcement determines those routes. It is immutable.
type announcement struct {
	config *config.Config
	site   mesh.SiteID
	// shared holds Guard.Shared. In the main table, these prefixes and default routes would capture the underlay's packets.
	shared  map[netip.Prefix]bool
	targets map[rtnl.Family]routeTarget // nil while the device is down
}

func (a *announcement) includesRoute(prefix netip.Prefix, destination mesh.Destination) bool {
	return a.targets != nil && !config.IsDefaultRoute(prefix) && !a.shared[prefix] &&
		isRemoteDestination(a.config, a.site, destination) && !a.config.IsPlannedDestination(destination)
}

func (a *announcement) includesPrefix(prefix netip.Prefix) bool {
	destination, _ := a.config.StaticRoutes().Get(prefix)
	return a.includesRoute(prefix, destination)
}

// listPossibleChanges returns prefixes among which are all that only one of a and previous includes. Both must have the same targets.
func (a *announcement) listPossibleChanges(previous *announcement) []netip.Prefix {
	prefixes := slices.AppendSeq(slices.Collect(maps.Keys(a.shared)), maps.Keys(previous.shared))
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

// announcer maintains those routes. It is not safe for concurrent use.
type announcer struct {
	kernelChange
	current *announcement // nil if the content of the main table is unknown
}

// canUpdate reports whether updateRoutes can reach next.
func (a *announcer) canUpdate(next *announcement) bool {
	return a.current != nil && maps.Equal(a.current.targets, next.targets)
}

// updateRoutes changes only the routes that differ between the current announcement and next.
func (a *announcer) updateRoutes(next *announcement) error {
	for _, prefix := range next.listPossibleChanges(a.current) {
		if isIncluded := next.includesPrefix(prefix); isIncluded && !a.current.includesPrefix(prefix) {
			a.addRoute(next, prefix)
		} else if !isIncluded && a.current.includesPrefix(prefix) {
			a.deleteRoute(prefix)
		}
	}
	return a.finishChange(next)
}

// replaceRoutes compares all routes with installed, a reading of the main table, which it sorts.
func (a *announcer) replaceRoutes(ctx context.Context, installed []announcedRoute, next *announcement) error {
	slices.SortFunc(installed, func(a, b announcedRoute) int { return a.prefix.Compare(b.prefix) })
	for _, route := range installed {
		if target := next.targets[rtnl.GetFamily(route.prefix)]; !next.includesPrefix(route.prefix) {
			a.deleteRoute(route.prefix)
		} else if route.target != target {
			a.recordAddition(rtnl.GetFamily(route.prefix), a.conn.ReplaceRoute(target.newRoute(rtnl.MainTable, route.prefix)))
		}
	}
	for prefix, destination := range next.config.Routes() {
		if a.recordError(ctx.Err()); ctx.Err() != nil {
			break
		}
		_, isInstalled := slices.BinarySearchFunc(installed, prefix, func(route announcedRoute, prefix netip.Prefix) int {
			return route.prefix.Compare(prefix)
		})
		if !isInstalled && next.includesRoute(prefix, destination) {
			a.addRoute(next, prefix)
		}
	}
	return a.finishChange(next)
}

// addRoute leaves another program's route with the same prefix and metric. Packets follow the guard's tables in any case.
func (a *announcer) addRoute(next *announcement, prefix netip.Prefix) {
	family := rtnl.GetFamily(prefix)
	if err := a.conn.AddRoute(next.targets[family].newRoute(rtnl.MainTable, prefix)); !errors.Is(err, unix.EEXIST) {
		a.recordAddition(family, err)
	}
}

func (a *announcer) deleteRoute(prefix netip.Prefix) {
	a.recordError(a.conn.DeleteRoute(routeTarget{}.newRoute(rtnl.MainTable, prefix)), unix.ESRCH)
}

func (a *announcer) finishChange(next *announcement) (err error) {
	err, a.firstErr, a.current = a.firstErr, nil, next
	if err != nil {
		a.current = nil
	}
	return err
}
