package forwarder

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// lan is the local hosts of one segment, and the device that leads to them.
type lan struct {
	segment mesh.SegmentID
	device  Device
}

// findLAN returns nil if the local site has no hosts in segment. It is safe for concurrent use.
func (f *Forwarder) findLAN(segment mesh.SegmentID) *lan {
	if segment != mesh.DefaultSegment {
		return nil
	}
	return &f.defaultLAN
}

// getRoutes returns the routes and policies of segment under the active version, or nil if it has none. It is safe for concurrent use.
func (f *Forwarder) getRoutes(segment mesh.SegmentID) *rib.Table {
	if segment != mesh.DefaultSegment {
		return nil
	}
	return f.routes.Load()
}

// updateRoutes takes over the core's routes, and reports whether they have changed.
func (f *Forwarder) updateRoutes(active *rib.Table) (isChanged bool) {
	return f.routes.Swap(active) != active
}
