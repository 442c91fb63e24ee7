// Package rib is the route table: the inventory's static prefixes and services, and the routes that sites announce.
//
// The longest prefix wins. If several sites have it, statically or by announcement, it leads to an implicit service of those
// sites, among which steering chooses by route preference and then by path cost. A named service keeps its prefix, whoever announces it.
//
// A Table shares the nodes of the configuration's trie until a learned route modifies them. So a mesh without
// announcements pays nothing for this package, and a change costs time in proportion to the routes that it names.
package rib

import (
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/routetrie"
	"pathmesh.example/pathmesh/internal/mesh"
)

// RIB builds the Table of each segment. Only its method Table is safe for concurrent use.
type RIB struct {
	tables atomic.Pointer[tableSet]

	config        *config.Config
	announcements map[mesh.SiteID]announcement
	// overlaps holds the announcing sites of each route that is also static. For any other route, its destination lists exactly those.
	overlaps map[Route][]mesh.SiteID
	pending  map[mesh.SegmentID][]siteChange // for Commit
}

// tableSet is immutable once it is published.
type tableSet struct {
	bySegment map[mesh.SegmentID]*Table // has mesh.DefaultSegment, and each segment that has had a learned route
	empty     *Table                    // for all other segments
}

type announcement struct {
	routes Set
	counts RouteCounts
}

// RouteCounts divides the routes that one site announces.
type RouteCounts struct {
	Accepted int
	Refused  int // outside the site's permitted prefixes in the active version
}

// siteChange adds a site to those that announce a prefix, or removes it.
type siteChange struct {
	prefix  netip.Prefix
	site    mesh.SiteID
	isAdded bool
}

// New returns a RIB with the static routes of active.
func New(active *config.Config) *RIB {
	r := &RIB{config: active, announcements: map[mesh.SiteID]announcement{}}
	r.rebuildTables()
	return r
}

// Table returns the current table of segment, without a lock. The result is the same pointer until a route or the configuration changes.
func (r *RIB) Table(segment mesh.SegmentID) *Table { return r.tables.Load().getTable(segment) }

func (s *tableSet) getTable(segment mesh.SegmentID) *Table {
	if table := s.bySegment[segment]; table != nil {
		return table
	}
	return s.empty
}

// Preview returns the table that segment would have under next, with the current announcements.
func (r *RIB) Preview(next *config.Config, segment mesh.SegmentID) *Table {
	previewed := &RIB{config: next, announcements: r.announcements}
	previewed.rebuildTables()
	return previewed.Table(segment)
}

// CountRoutes returns how many of the routes that site announces are in use.
func (r *RIB) CountRoutes(site mesh.SiteID) RouteCounts { return r.announcements[site].counts }

// CountAllRoutes returns the sums of CountRoutes over all sites.
func (r *RIB) CountAllRoutes() (total RouteCounts) {
	for _, entry := range r.announcements {
		total = RouteCounts{total.Accepted + entry.counts.Accepted, total.Refused + entry.counts.Refused}
	}
	return total
}

// ListAnnouncingSites returns the sites whose announcement of route is accepted, in ID order. The caller must not modify the result.
func (r *RIB) ListAnnouncingSites(route Route) []mesh.SiteID {
	table := r.Table(route.Segment)
	destination, _ := table.routes.Get(route.Prefix)
	return r.listAnnouncingSites(table, route, destination)
}

// listAnnouncingSites takes the destination of route in table.
func (r *RIB) listAnnouncingSites(table *Table, route Route, destination mesh.Destination) []mesh.SiteID {
	if _, isStatic := findStaticRoute(table.Config, route); isStatic {
		return r.overlaps[route]
	}
	return table.ListDestinationSites(destination)
}

// findStaticRoute relies on the inventory's prefixes being in the default segment.
func findStaticRoute(version *config.Config, route Route) (mesh.Destination, bool) {
	if route.Segment != mesh.DefaultSegment {
		return mesh.Destination{}, false
	}
	return version.StaticRoutes().Get(route.Prefix)
}

// IsPermitted reports whether site may announce route. The inventory has no other segment than the default one, so it permits none.
func IsPermitted(site *config.Site, route Route) bool {
	return route.Segment == mesh.DefaultSegment && site.PermitsRoute(route.Prefix)
}

// SetAnnouncement replaces the routes that site, which the active version must have, announces. It takes effect at the next Commit.
// The routes outside the site's permitted prefixes are kept aside, because a later version may permit them.
func (r *RIB) SetAnnouncement(site mesh.SiteID, routes Set) {
	previous, entry := r.announcements[site], r.config.Site(site)
	counts := previous.counts
	for route, isAdded := range previous.routes.Compare(routes) {
		counter := &counts.Refused
		if IsPermitted(entry, route) {
			counter = &counts.Accepted
			r.pending[route.Segment] = append(r.pending[route.Segment], siteChange{route.Prefix, site, isAdded})
		}
		if isAdded {
			*counter++
		} else {
			*counter--
		}
	}
	if r.announcements[site] = (announcement{routes, counts}); routes == "" {
		delete(r.announcements, site)
	}
}

// Commit publishes the changes since the previous call.
func (r *RIB) Commit() {
	if len(r.pending) > 0 {
		current := r.tables.Load()
		r.publishChanges(&tableSet{maps.Clone(current.bySegment), current.empty})
	}
}

// publishChanges applies the pending changes to tables, which no reader has yet.
func (r *RIB) publishChanges(tables *tableSet) {
	for segment, changes := range r.pending {
		next := *tables.getTable(segment)
		next.learnedServices = next.learnedServices.Clone()
		prefixes := make([]netip.Prefix, 0, len(changes))
		next.routes = next.routes.Update(func(routes routetrie.Transaction) {
			var sites []mesh.SiteID
			for _, change := range changes {
				route := Route{change.prefix, segment}
				current, _ := routes.Get(route.Prefix)
				sites = append(sites[:0], r.listAnnouncingSites(&next, route, current)...)
				if index, _ := slices.BinarySearch(sites, change.site); change.isAdded {
					sites = slices.Insert(sites, index, change.site)
				} else {
					sites = slices.Delete(sites, index, index+1)
				}
				r.putRoute(&next, routes, route, sites)
				prefixes = append(prefixes, route.Prefix)
			}
		})
		next.changes = next.changes.appendBatch(prefixes)
		tables.bySegment[segment] = &next
	}
	clear(r.pending)
	r.tables.Store(tables)
}

// putRoute sets the destination of route from its announcing sites and the static route of next. It does not retain sites.
func (r *RIB) putRoute(next *Table, routes routetrie.Transaction, route Route, sites []mesh.SiteID) {
	previous, _ := routes.Get(route.Prefix)
	destination, isStatic := findStaticRoute(next.Config, route)
	if delete(r.overlaps, route); isStatic && len(sites) > 0 {
		r.overlaps[route] = slices.Clone(sites)
	}
	if service := next.Service(destination.Service); len(sites) > 0 && (service == nil || service.IsImplicit()) {
		if isStatic {
			sites = slices.Compact(slices.Sorted(slices.Values(slices.Concat(sites, next.ListDestinationSites(destination)))))
		}
		destination = next.learnedServices.Acquire(sites, config.ImplicitServiceFlag|config.LearnedServiceFlag)
	}
	next.learnedServices.Release(previous)
	if destination == (mesh.Destination{}) {
		routes.Delete(route.Prefix)
	} else {
		routes.Insert(route.Prefix, destination)
	}
}

// SetConfig activates next and publishes all changes. It drops the announcements of the sites that next lacks.
func (r *RIB) SetConfig(next *config.Config) {
	previous := r.config
	if !r.canUpdateIncrementally(next) {
		r.config = next
		r.rebuildTables()
		return
	}
	r.Commit()
	r.config = next
	current := r.tables.Load()
	tables := &tableSet{map[mesh.SegmentID]*Table{}, &Table{Config: next, routes: current.empty.routes}}
	for segment, table := range current.bySegment {
		tables.bySegment[segment] = &Table{next, table.routes, table.learnedServices, table.changes}
	}
	before, after := current.getTable(mesh.DefaultSegment), tables.getTable(mesh.DefaultSegment)
	after.learnedServices = after.learnedServices.Clone()
	var prefixes []netip.Prefix
	after.routes = after.routes.Update(func(routes routetrie.Transaction) {
		for _, change := range next.ListRouteChanges(previous) {
			route := Route{change.Prefix, mesh.DefaultSegment}
			destination, _ := before.routes.Get(route.Prefix)
			r.putRoute(after, routes, route, r.listAnnouncingSites(before, route, destination))
			prefixes = append(prefixes, route.Prefix)
		}
	})
	after.changes = after.changes.appendBatch(prefixes)
	r.tables.Store(tables)
}

// canUpdateIncrementally reports whether there are learned routes to keep, and next differs only in ways that ListRouteChanges covers.
// The IDs of implicit services may differ between versions after a hash collision, so a change of those services also needs a rebuild.
func (r *RIB) canUpdateIncrementally(next *config.Config) bool {
	for id := range r.announcements {
		if site := next.Site(id); site == nil || !slices.Equal(site.PermittedPrefixes, r.config.Site(id).PermittedPrefixes) {
			return false
		}
	}
	return len(r.announcements) > 0 && next.ImplicitServices().HasSameServices(r.config.ImplicitServices())
}

// rebuildTables takes time in proportion to the learned routes.
func (r *RIB) rebuildTables() {
	announcements := r.announcements
	r.announcements, r.overlaps, r.pending = map[mesh.SiteID]announcement{}, map[Route][]mesh.SiteID{}, map[mesh.SegmentID][]siteChange{}
	for _, site := range slices.Sorted(maps.Keys(announcements)) {
		if r.config.Site(site) != nil {
			r.SetAnnouncement(site, announcements[site].routes)
		}
	}
	r.publishChanges(&tableSet{
		bySegment: map[mesh.SegmentID]*Table{mesh.DefaultSegment: NewStaticTable(r.config)},
		empty:     &Table{Config: r.config, routes: routetrie.Trie{}.Update(func(routetrie.Transaction) {})},
	})
}
