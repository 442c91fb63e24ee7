package rib

import (
	"iter"
	"net/netip"
	"slices"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/config/routetrie"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Table is a version of the configuration together with the routes of one segment, static and learned. It is immutable,
// so one atomic load gives the data plane policies, services and routes that agree. Lookups neither lock nor allocate.
//
// The route methods of the embedded Config see only the static routes of the default segment.
type Table struct {
	*config.Config
	Segment mesh.SegmentID

	routes          routetrie.Trie
	learnedServices config.ImplicitServices
	changes         changeLog
	names           *localNames // nil in a table that belongs to no RIB
}

// localNames holds the addresses that the local site has learned. They are not a part of any version.
type localNames struct {
	site   mesh.SiteID
	source atomic.Pointer[config.LearnedNames]
}

// SetLearnedNames makes the tables of r, present and future, classify the flows that its site opens by names.
func (r *RIB) SetLearnedNames(names config.LearnedNames) { r.names.source.Store(&names) }

// NewStaticTable returns the table of the default segment without learned routes.
func NewStaticTable(active *config.Config) *Table {
	return NewStaticSegmentTable(active, mesh.DefaultSegment)
}

// NewStaticSegmentTable returns the table of segment without learned routes.
func NewStaticSegmentTable(active *config.Config, segment mesh.SegmentID) *Table {
	return &Table{Config: active, Segment: segment, routes: active.SegmentRoutes(segment)}
}

// Classify is ClassifyByNames for the table's segment.
func (t *Table) Classify(origin mesh.SiteID, tuple policy.FiveTuple, dscp policy.DSCP) *policy.Policy {
	var names config.LearnedNames
	if t.names != nil && origin == t.names.site && t.names.source.Load() != nil {
		names = *t.names.source.Load()
	}
	return t.ClassifyByNames(t.Segment, origin, tuple, dscp, names)
}

// FindDenial is FindDenialInSegment for the table's segment.
func (t *Table) FindDenial(origin mesh.SiteID, id policy.ID, tuple policy.FiveTuple) *policy.Policy {
	return t.FindDenialInSegment(t.Segment, origin, id, tuple)
}

// LookupDestination returns the site or service with the longest prefix that contains address.
// The service is implicit if several sites have that prefix.
//
// A planned site's prefix yields to the next shorter route, so that importing a site does not cut off its transit through a hub.
func (t *Table) LookupDestination(address netip.Addr) (mesh.Destination, bool) {
	address = address.Unmap()
	destination, ok := t.routes.Lookup(address)
	if t.PlannedSiteCount() > 0 && t.IsPlannedDestination(destination) {
		_, destination = t.FindRoute(address)
	}
	return destination, ok
}

// FindRoute is LookupDestination with the prefix of the route, which is invalid if there is none. It is slower.
func (t *Table) FindRoute(address netip.Addr) (prefix netip.Prefix, destination mesh.Destination) {
	prefix, destination, isRouted := t.routes.LookupPrefixLPM(netip.PrefixFrom(address.Unmap(), address.Unmap().BitLen()))
	for enclosing, other := prefix, destination; isRouted; {
		if !t.IsPlannedDestination(other) {
			return enclosing, other
		}
		enclosing, other, isRouted = t.routes.LookupPrefixLPM(netip.PrefixFrom(enclosing.Addr(), enclosing.Bits()-1).Masked())
	}
	return prefix, destination
}

// OwnsAddress reports whether site is among the sites of the longest prefix that contains address.
// Only then may it send from that address, or receive packets for it.
func (t *Table) OwnsAddress(site mesh.SiteID, address netip.Addr) bool {
	destination, ok := t.LookupDestination(address)
	return ok && t.HasDestinationSite(destination, site)
}

// HasDestinationSite reports whether site is among the sites of destination, which must be that of a route of t.
func (t *Table) HasDestinationSite(destination mesh.Destination, site mesh.SiteID) bool {
	if destination.Service != 0 {
		return slices.Contains(t.Service(destination.Service).Sites, site)
	}
	return destination.Site == site
}

// Service returns the service with id, which may be implicit, or nil.
func (t *Table) Service(id mesh.ServiceID) *config.Service {
	if id&config.LearnedServiceFlag != 0 {
		return t.learnedServices.Get(id)
	}
	return t.Config.Service(id)
}

// ListDestinationSites returns the sites of destination, or nil if it is zero or no service of t. The caller must not modify the result.
func (t *Table) ListDestinationSites(destination mesh.Destination) []mesh.SiteID {
	if service := t.learnedServices.Get(destination.Service); service != nil {
		return service.Sites
	}
	return t.Config.ListDestinationSites(destination)
}

// HasImplicitServices reports whether several sites share any prefix.
func (t *Table) HasImplicitServices() bool {
	return t.learnedServices.Len()+t.ImplicitServices().Len() > 0
}

// HasSameLearnedServices reports whether Service resolves the same learned IDs in t and other.
func (t *Table) HasSameLearnedServices(other *Table) bool {
	return t.learnedServices.HasSameServices(other.learnedServices)
}

// GetRoute returns the destination of exactly prefix.
func (t *Table) GetRoute(prefix netip.Prefix) (mesh.Destination, bool) { return t.routes.Get(prefix) }

// GetStaticRoute is GetRoute without the learned routes.
func (t *Table) GetStaticRoute(prefix netip.Prefix) (mesh.Destination, bool) {
	return t.SegmentRoutes(t.Segment).Get(prefix)
}

// IterateContaining iterates over the routes whose prefix contains or equals prefix, the longest first.
func (t *Table) IterateContaining(prefix netip.Prefix) iter.Seq2[netip.Prefix, mesh.Destination] {
	return t.routes.Supernets(prefix)
}

// IterateWithin iterates over the routes that prefix contains or equals, in ascending order. An invalid prefix selects all.
func (t *Table) IterateWithin(prefix netip.Prefix) iter.Seq2[netip.Prefix, mesh.Destination] {
	if !prefix.IsValid() {
		return t.routes.AllSorted()
	}
	return t.routes.Subnets(prefix)
}
