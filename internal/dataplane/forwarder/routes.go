package forwarder

import (
	"net/netip"
	"slices"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// routeTables publishes the core's routes to the goroutines that move packets. A table or a map is immutable once it is stored.
type routeTables struct {
	defaultTable  atomic.Pointer[rib.Table]
	segmentTables atomic.Pointer[map[mesh.SegmentID]*rib.Table] // of the site's other segments
}

// getRoutes returns the routes and policies of segment under the active version, or nil if it has none. It is safe for concurrent use.
func (t *routeTables) getRoutes(segment mesh.SegmentID) *rib.Table {
	if segment == mesh.DefaultSegment {
		return t.defaultTable.Load()
	}
	return (*t.segmentTables.Load())[segment]
}

// DefaultRoutes returns the routes of the default segment, which is the only one of a PeerAdapter. It is safe for concurrent use.
func (t *routeTables) DefaultRoutes() *rib.Table { return t.getRoutes(mesh.DefaultSegment) }

// updateRoutes takes over the core's routes, and reports whether they have changed.
// active is the table of the default segment, which is replaced whenever that of any segment is.
func (t *routeTables) updateRoutes(active *rib.Table, site mesh.SiteID, getSegmentRoutes func(mesh.SegmentID) *rib.Table) (isChanged bool) {
	if t.defaultTable.Swap(active) == active {
		return false
	}
	routes := make(map[mesh.SegmentID]*rib.Table)
	for _, segment := range active.ListSiteSegments(site) {
		if segment != mesh.DefaultSegment && getSegmentRoutes != nil {
			routes[segment] = getSegmentRoutes(segment)
		}
	}
	t.segmentTables.Store(&routes)
	return true
}

// hasGainedPrefix reports whether the site with id has a prefix in active that it lacks in the same segment of previous.
func hasGainedPrefix(previous, active *config.Config, id mesh.SiteID) bool {
	before, after := previous.Site(id), active.Site(id)
	return before != nil && before != after && slices.ContainsFunc(active.ListSiteSegments(id), func(segment mesh.SegmentID) bool {
		isNew := func(prefix netip.Prefix) bool { return !slices.Contains(before.GetPrefixes(segment), prefix) }
		return slices.ContainsFunc(after.GetPrefixes(segment), isNew)
	})
}
