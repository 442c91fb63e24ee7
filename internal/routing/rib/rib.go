// Package rib is the route table: the inventory's static prefixes and services, and the routes that sites announce.
//
// The longest prefix wins. If several sites have it, statically or by announcement, it leads to an implicit service of those
// sites, among which steering chooses by route preference and then by path cost. A named service keeps its prefix, whoever announces it.
//
// A Table shares the nodes of the configuration's trie until a learned route modifies them. So a mesh without
// announcements pays nothing for this package, and a change costs time in proportion to the routes that it names.
package rib

import (
	"cmp"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/routetrie"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Route is a prefix in a segment.
type Route struct {
	Prefix  netip.Prefix
	Segment mesh.SegmentID
}

// Origin identifies one announcement: that of a site in a segment.
type Origin struct {
	Site    mesh.SiteID
	Segment mesh.SegmentID
}

// Compare orders by site and then by segment.
func (o Origin) Compare(other Origin) int {
	return cmp.Or(cmp.Compare(o.Site, other.Site), cmp.Compare(o.Segment, other.Segment))
}

// IsPermitted reports whether o may announce prefix under active. No learned route takes addresses from a shared service.
func (o Origin) IsPermitted(active *config.Config, prefix netip.Prefix) bool {
	if !active.Site(o.Site).PermitsSegmentRoute(o.Segment, prefix) {
		return false
	}
	if o.Segment == mesh.DefaultSegment || len(active.SharedServices()) == 0 {
		return true
	}
	_, enclosing, _ := active.SegmentRoutes(o.Segment).LookupPrefixLPM(prefix)
	return !active.IsSharedService(enclosing, o.Segment)
}

// RIB builds the Table of each segment. Only its method Table is safe for concurrent use.
type RIB struct {
	names  *localNames
	tables atomic.Pointer[tableSet]

	site          mesh.SiteID // 0 selects all segments
	config        *config.Config
	announcements map[Origin]announcement
	// overlaps holds the announcing sites of each route that is also static. For any other route, its destination lists exactly those.
	overlaps map[Route][]mesh.SiteID
	pending  map[mesh.SegmentID][]siteChange // for Commit
}

// tableSet is immutable once it is published. Its tables have the same configuration and the same learned services.
type tableSet struct {
	bySegment map[mesh.SegmentID]*Table // has the default segment and the site's others
	empty     *Table                    // for the remaining segments
}

// NoSegment is the Segment of the empty table, which stands for every segment that the local site lacks.
const NoSegment mesh.SegmentID = math.MaxUint16

type announcement struct {
	routes Set
	counts RouteCounts // zero in a segment without a table
}

// RouteCounts divides announced routes.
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

// NewForSite returns a RIB with the static routes of the segments that site has, or of all if site is 0. The tables of the others are empty.
func NewForSite(active *config.Config, site mesh.SiteID) *RIB {
	r := &RIB{site: site, config: active, names: &localNames{site: site}}
	r.rebuildTables()
	return r
}

// ListSegments returns the segments of site in ascending order, or all segments if site is 0. The default one is always among them.
func ListSegments(active *config.Config, site mesh.SiteID) []mesh.SegmentID {
	segments := []mesh.SegmentID{mesh.DefaultSegment}
	if site == 0 {
		return slices.AppendSeq(segments, active.Segments())
	}
	return slices.Compact(append(segments, active.ListSiteSegments(site)...))
}

// Table returns the current table of segment, without a lock. The result is the same pointer until any route or the configuration changes.
func (r *RIB) Table(segment mesh.SegmentID) *Table {
	tables := r.tables.Load()
	return cmp.Or(tables.bySegment[segment], tables.empty)
}

// Preview returns a function like Table for the tables under next, with the current announcements.
func (r *RIB) Preview(next *config.Config) func(mesh.SegmentID) *Table {
	previewed := &RIB{site: r.site, config: next, announcements: r.announcements}
	previewed.rebuildTables()
	return previewed.Table
}

// CountRoutes returns how many of the routes of origin are in use.
func (r *RIB) CountRoutes(origin Origin) RouteCounts { return r.announcements[origin].counts }

// CountAllRoutes returns the sums of CountRoutes over all origins.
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
	return r.listAnnouncingSites(table, route.Prefix, destination)
}

// listAnnouncingSites takes the destination of prefix in table.
func (r *RIB) listAnnouncingSites(table *Table, prefix netip.Prefix, destination mesh.Destination) []mesh.SiteID {
	if _, isStatic := table.GetStaticRoute(prefix); isStatic {
		return r.overlaps[Route{prefix, table.Segment}]
	}
	return table.ListDestinationSites(destination)
}

// SetAnnouncement replaces the routes of origin. It takes effect at the next Commit.
// The routes that are not permitted, or are in a segment without a table, are kept aside for a later version.
func (r *RIB) SetAnnouncement(origin Origin, routes Set) {
	r.setAnnouncement(r.tables.Load(), origin, routes)
}

func (r *RIB) setAnnouncement(tables *tableSet, origin Origin, routes Set) {
	entry := r.announcements[origin]
	if tables.bySegment[origin.Segment] == nil {
		entry.routes = routes
	}
	for prefix, isAdded := range entry.routes.Compare(routes) {
		counter := &entry.counts.Refused
		if origin.IsPermitted(r.config, prefix) {
			counter = &entry.counts.Accepted
			r.pending[origin.Segment] = append(r.pending[origin.Segment], siteChange{prefix, origin.Site, isAdded})
		}
		if isAdded {
			*counter++
		} else {
			*counter--
		}
	}
	if r.announcements[origin] = (announcement{routes, entry.counts}); routes == "" {
		delete(r.announcements, origin)
	}
}

// Commit publishes the changes since the previous call.
func (r *RIB) Commit() {
	if len(r.pending) > 0 {
		r.publishChanges(r.copyTables(r.tables.Load()))
	}
}

// copyTables returns a copy of current with the active configuration. The caller may modify it until it is published.
func (r *RIB) copyTables(current *tableSet) *tableSet {
	services := current.empty.learnedServices.Clone()
	copyTable := func(table *Table) *Table {
		next := *table
		next.Config, next.learnedServices = r.config, services
		return &next
	}
	tables := &tableSet{make(map[mesh.SegmentID]*Table, len(current.bySegment)), copyTable(current.empty)}
	for segment, table := range current.bySegment {
		tables.bySegment[segment] = copyTable(table)
	}
	return tables
}

// publishChanges applies the pending changes to tables, which no reader has yet.
func (r *RIB) publishChanges(tables *tableSet) {
	for _, segment := range slices.Sorted(maps.Keys(r.pending)) {
		next, changes := tables.bySegment[segment], r.pending[segment]
		prefixes := make([]netip.Prefix, 0, len(changes))
		next.routes = next.routes.Update(func(routes routetrie.Transaction) {
			var sites []mesh.SiteID
			for _, change := range changes {
				current, _ := routes.Get(change.prefix)
				sites = append(sites[:0], r.listAnnouncingSites(next, change.prefix, current)...)
				if index, _ := slices.BinarySearch(sites, change.site); change.isAdded {
					sites = slices.Insert(sites, index, change.site)
				} else {
					sites = slices.Delete(sites, index, index+1)
				}
				r.putRoute(next, routes, change.prefix, sites)
				prefixes = append(prefixes, change.prefix)
			}
		})
		next.changes = next.changes.appendBatch(prefixes)
	}
	clear(r.pending)
	r.tables.Store(tables)
}

// putRoute sets the destination of prefix from its announcing sites and the static route of next. It does not retain sites.
func (r *RIB) putRoute(next *Table, routes routetrie.Transaction, prefix netip.Prefix, sites []mesh.SiteID) {
	route := Route{prefix, next.Segment}
	previous, _ := routes.Get(prefix)
	destination, isStatic := next.GetStaticRoute(prefix)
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
		routes.Delete(prefix)
	} else {
		routes.Insert(prefix, destination)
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
	tables := r.copyTables(current)
	for _, segment := range next.ListChangedSegments(previous) {
		before, after := current.bySegment[segment], tables.bySegment[segment]
		if before == nil {
			continue
		}
		var prefixes []netip.Prefix
		after.routes = after.routes.Update(func(routes routetrie.Transaction) {
			for _, change := range next.ListSegmentRouteChanges(previous, segment) {
				destination, _ := before.routes.Get(change.Prefix)
				r.putRoute(after, routes, change.Prefix, r.listAnnouncingSites(before, change.Prefix, destination))
				prefixes = append(prefixes, change.Prefix)
			}
		})
		after.changes = after.changes.appendBatch(prefixes)
	}
	r.tables.Store(tables)
}

// canUpdateIncrementally reports whether there are learned routes to keep, and next permits the same ones in the same tables.
// The IDs of implicit services may differ between versions after a hash collision, so a change of those services also needs a rebuild.
func (r *RIB) canUpdateIncrementally(next *config.Config) bool {
	for origin := range r.announcements {
		before, after := r.config.Site(origin.Site), next.Site(origin.Site)
		if after == nil || !slices.Equal(before.GetPermittedPrefixes(origin.Segment), after.GetPermittedPrefixes(origin.Segment)) {
			return false
		}
	}
	hasSharedServices := len(r.config.SharedServices())+len(next.SharedServices()) > 0
	return len(r.announcements) > 0 && next.ImplicitServices().HasSameServices(r.config.ImplicitServices()) &&
		slices.Equal(ListSegments(r.config, r.site), ListSegments(next, r.site)) &&
		(!hasSharedServices || len(next.ListChangedSegments(r.config)) == 1)
}

// rebuildTables takes time in proportion to the learned routes.
func (r *RIB) rebuildTables() {
	static := &tableSet{map[mesh.SegmentID]*Table{}, NewStaticSegmentTable(r.config, NoSegment)}
	for _, segment := range ListSegments(r.config, r.site) {
		static.bySegment[segment] = NewStaticSegmentTable(r.config, segment)
		static.bySegment[segment].names = r.names
	}
	announcements := r.announcements
	r.announcements, r.overlaps, r.pending = map[Origin]announcement{}, map[Route][]mesh.SiteID{}, map[mesh.SegmentID][]siteChange{}
	for _, origin := range slices.SortedFunc(maps.Keys(announcements), Origin.Compare) {
		if r.config.Site(origin.Site) != nil {
			r.setAnnouncement(static, origin, announcements[origin].routes)
		}
	}
	r.publishChanges(r.copyTables(static))
}
