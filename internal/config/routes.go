package config

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config/routetrie"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
)

// The static routes are the prefixes of the inventory's sites and services. They serve validation and the kernel's guard.
// Decisions on packets and flows use package rib, which adds the learned routes.
// Unless a method takes a segment, it concerns the default one.

var emptyRoutes = routetrie.Trie{}.Update(func(routetrie.Transaction) {})

// SegmentRoutes returns the table of the static routes of segment, which is empty for an unknown one.
func (v *inventory) SegmentRoutes(segment mesh.SegmentID) routetrie.Trie {
	routes := getByID(v.segmentRoutes, segment)
	if segment == mesh.DefaultSegment {
		routes = v.routes
	}
	if routes.Reader == nil {
		return emptyRoutes
	}
	return routes
}

// StaticRoutes returns the table of the static routes.
func (v *inventory) StaticRoutes() routetrie.Trie { return v.routes }

// Routes iterates over the static routes in ascending order.
func (v *inventory) Routes() iter.Seq2[netip.Prefix, mesh.Destination] { return v.routes.AllSorted() }

// LookupRoute returns the longest prefix of a site or a service that contains all of prefix, which it may equal.
func (v *inventory) LookupRoute(prefix netip.Prefix) (netip.Prefix, mesh.Destination, bool) {
	return v.routes.LookupPrefixLPM(prefix)
}

// RoutesWithin iterates over the routes that prefix contains.
func (v *inventory) RoutesWithin(prefix netip.Prefix) iter.Seq2[netip.Prefix, mesh.Destination] {
	return v.routes.Subnets(prefix)
}

// ImplicitServices returns the services of the static prefixes that several sites have. The caller must not modify them.
func (v *inventory) ImplicitServices() ImplicitServices { return v.implicitServices }

// ListDestinationSites returns the sites of destination, or nil if it is zero or no service of v. The caller must not modify the result.
func (v *inventory) ListDestinationSites(destination mesh.Destination) []mesh.SiteID {
	if service := v.Service(destination.Service); service != nil {
		return service.Sites
	}
	if destination.Site != 0 {
		return []mesh.SiteID{destination.Site}
	}
	return nil
}

// DescribeDestination returns the kind and the name of an existing destination, for messages.
func (v *inventory) DescribeDestination(destination mesh.Destination) string {
	service := v.Service(destination.Service)
	switch {
	case service == nil:
		return fmt.Sprintf("site %q", v.Site(destination.Site).Name)
	case service.IsImplicit() && v.IsOneSite(service.Sites):
		return fmt.Sprintf("site %q", v.Site(service.Sites[0]).Cluster.Name)
	case service.IsImplicit():
		return `sites "` + strings.Join(v.ListSiteNames(service.Sites), `", "`) + `"`
	}
	return fmt.Sprintf("service %q", service.Name)
}

// RouteChange is a static route that differs between two versions. A zero destination means no route.
// The destinations are equal if only the sites of the route's service differ.
type RouteChange struct {
	Prefix         netip.Prefix
	Previous, Next mesh.Destination
}

// ListRouteChanges is ListSegmentRouteChanges for the default segment.
func (v *inventory) ListRouteChanges(previous *Config) []RouteChange {
	return v.ListSegmentRouteChanges(previous, mesh.DefaultSegment)
}

// ListSegmentRouteChanges returns the static routes of segment that differ from those of previous, in ascending order.
// It reads only the prefixes of the entries that differ, which is why it is cheap for consecutive versions.
func (v *inventory) ListSegmentRouteChanges(previous *Config, segment mesh.SegmentID) (changes []RouteChange) {
	compareRoutes := func(prefixes []netip.Prefix) {
		for _, prefix := range prefixes {
			before, _ := previous.SegmentRoutes(segment).Get(prefix)
			after, _ := v.SegmentRoutes(segment).Get(prefix)
			if before != after || after.Service != 0 && !slices.Equal(previous.Service(before.Service).Sites, v.Service(after.Service).Sites) {
				changes = append(changes, RouteChange{prefix, before, after})
			}
		}
	}
	for entry := range v.iterateChangedPrefixLists(previous.inventory, segment) {
		compareRoutes(entry.previous)
		compareRoutes(entry.next)
	}
	slices.SortFunc(changes, func(a, b RouteChange) int { return a.Prefix.Compare(b.Prefix) })
	return slices.Compact(changes)
}

// RoutesAbsentFrom iterates over the routes whose prefix is no route of other, in ascending order.
func (c *Config) RoutesAbsentFrom(other *Config) iter.Seq2[netip.Prefix, mesh.Destination] {
	return func(yield func(netip.Prefix, mesh.Destination) bool) {
		for _, change := range other.ListRouteChanges(c) {
			if change.Next == (mesh.Destination{}) && !yield(change.Prefix, change.Previous) {
				return
			}
		}
	}
}

// prefixListChange holds the prefixes of one site or named service in two versions.
type prefixListChange struct {
	owner          mesh.Destination
	previous, next []netip.Prefix
}

// iterateChangedPrefixLists yields the sites, and then the services, whose routes in segment may differ from those in previous.
func (v *inventory) iterateChangedPrefixLists(previous *inventory, segment mesh.SegmentID) iter.Seq[prefixListChange] {
	return func(yield func(prefixListChange) bool) {
		if v == previous {
			return
		}
		for id := mesh.SiteID(1); id <= max(v.MaxSiteID(), previous.MaxSiteID()); id++ {
			before, after := previous.Site(id), v.Site(id)
			if before != after && !slices.Equal(before.GetPrefixes(segment), after.GetPrefixes(segment)) &&
				!yield(prefixListChange{mesh.Destination{Site: id}, before.GetPrefixes(segment), after.GetPrefixes(segment)}) {
				return
			}
		}
		for id := mesh.ServiceID(1); int(id) <= max(len(v.services), len(previous.services)); id++ {
			before, after := previous.Service(id), v.Service(id)
			if before != after && !yield(prefixListChange{mesh.Destination{Service: id}, before.GetPrefixes(segment), after.GetPrefixes(segment)}) {
				return
			}
		}
	}
}

// ListChangedSegments returns, in ascending order, the default segment and all others whose
// routes or permitted prefixes may differ from those in previous.
func (v *inventory) ListChangedSegments(previous *Config) []mesh.SegmentID {
	return v.listChangedSegments(previous.inventory)
}

func (v *inventory) listChangedSegments(previous *inventory) []mesh.SegmentID {
	isChanged := map[mesh.SegmentID]bool{mesh.DefaultSegment: true}
	addSegments := func(version, other *inventory) {
		for site := range version.Sites() {
			if site == other.Site(site.ID) {
				continue
			}
			for _, entry := range site.Segments {
				isChanged[entry.ID] = true
			}
		}
		for service := range version.Services() {
			if service == other.Service(service.ID) {
				continue
			}
			for _, id := range slices.Concat(service.SharedWith, []mesh.SegmentID{service.Segment}) {
				isChanged[id] = true
			}
		}
	}
	if len(v.segments) > 0 {
		addSegments(v, previous)
		addSegments(previous, v)
	}
	return slices.Sorted(maps.Keys(isChanged))
}

// updateRoutes derives the static routes of v from those of base.
func (v *inventory) updateRoutes(base *inventory) (err error) {
	v.implicitServices, v.segmentRoutes = base.implicitServices.Clone(), make([]routetrie.Trie, len(v.segments))
	copy(v.segmentRoutes, base.segmentRoutes)
	v.updateClusterServices(base)
	for _, segment := range v.listChangedSegments(base) {
		routes := &v.routes
		if segment != mesh.DefaultSegment {
			routes = &v.segmentRoutes[segment-1]
		}
		if *routes, err = v.deriveSegmentRoutes(base, segment); err != nil {
			return err
		}
	}
	return nil
}

// deriveSegmentRoutes makes all removals before the additions, so that a prefix can move.
func (v *inventory) deriveSegmentRoutes(base *inventory, segment mesh.SegmentID) (derived routetrie.Trie, err error) {
	entries := slices.Collect(v.iterateChangedPrefixLists(base, segment))
	derived = base.SegmentRoutes(segment).Update(func(routes routetrie.Transaction) {
		for _, entry := range entries {
			v.removeRoutes(routes, entry.previous, entry.owner)
		}
		for _, entry := range entries {
			if err = v.addRoutes(routes, entry.next, entry.owner); err != nil {
				err = v.locateRouteError(entry.owner, segment, err)
				return
			}
		}
	})
	return derived, err
}

// locateRouteError adds the path of the entry of owner, and the segment, to an error of newAssignmentError.
func (v *inventory) locateRouteError(owner mesh.Destination, segment mesh.SegmentID, err error) error {
	path := formatOwnerPath(owner)
	if fieldError, ok := errors.AsType[*yamlfile.FieldError](err); ok && segment != mesh.DefaultSegment {
		if err = yamlfile.Errorf(fieldError.Path, "in segment %q, %w", v.SegmentName(segment), fieldError.Err); owner.Site != 0 {
			path += ".segments." + v.SegmentName(segment)
		}
	}
	return yamlfile.PrefixPath(path, err)
}

func formatOwnerPath(owner mesh.Destination) string {
	if owner.Service != 0 {
		return formatEntryPath("services", owner.Service)
	}
	return formatEntryPath("sites", owner.Site)
}

func (v *inventory) removeRoutes(routes routetrie.Transaction, prefixes []netip.Prefix, owner mesh.Destination) {
	for _, prefix := range prefixes {
		current, _ := routes.Get(prefix)
		if current == owner {
			routes.Delete(prefix)
			continue
		}
		sites := slices.DeleteFunc(slices.Clone(v.ListDestinationSites(current)), func(site mesh.SiteID) bool { return site == owner.Site })
		v.replaceRouteSites(routes, prefix, current, sites)
	}
}

func (v *inventory) addRoutes(routes routetrie.Transaction, prefixes []netip.Prefix, owner mesh.Destination) error {
	for index, prefix := range prefixes {
		current, exists := routes.Get(prefix)
		if !exists {
			routes.Insert(prefix, owner)
			continue
		}
		sites := v.ListDestinationSites(current)
		siteIndex, isListedTwice := slices.BinarySearch(sites, owner.Site)
		if owner.Service != 0 || current.Service != 0 && !v.Service(current.Service).IsImplicit() || isListedTwice {
			return v.newAssignmentError(index, prefix, current, owner, "")
		}
		v.replaceRouteSites(routes, prefix, current, slices.Insert(slices.Clone(sites), siteIndex, owner.Site))
	}
	return nil
}

func (v *inventory) replaceRouteSites(routes routetrie.Transaction, prefix netip.Prefix, current mesh.Destination, sites []mesh.SiteID) {
	routes.Insert(prefix, v.implicitServices.Acquire(sites, ImplicitServiceFlag))
	v.implicitServices.Release(current)
}

func (v *inventory) newAssignmentError(index int, prefix netip.Prefix, first, second mesh.Destination, advice string) error {
	return yamlfile.Errorf(yamlfile.IndexPath("prefixes", index), "prefix %v is assigned to both %s and %s%s",
		prefix, v.DescribeDestination(first), v.DescribeDestination(second), advice)
}

// checkSharedPrefixes returns an error if a site has joined the sites of a prefix since previous, and that is likely a typing error,
// because none of them states a preference. None does below LevelRoutes. It never refuses a removal.
func (c *Config) checkSharedPrefixes(previous *inventory) (err error) {
	for _, segment := range c.listChangedSegments(previous) {
		err = cmp.Or(err, c.checkSharedSegmentPrefixes(previous, segment))
	}
	return err
}

func (c *Config) checkSharedSegmentPrefixes(previous *inventory, segment mesh.SegmentID) error {
	// In reverse, the error is at the later of two new sites.
	for _, entry := range slices.Backward(slices.Collect(c.iterateChangedPrefixLists(previous, segment))) {
		for index, prefix := range entry.next {
			destination, _ := c.SegmentRoutes(segment).Get(prefix)
			if destination == entry.owner {
				continue
			}
			sites := c.Service(destination.Service).Sites
			if slices.ContainsFunc(sites, func(site mesh.SiteID) bool { return c.Site(site).StatesRoutePreference() }) ||
				previous.hasRouteToSite(segment, prefix, entry.owner.Site) || c.IsOneSite(sites) || c.Site(entry.owner.Site).IsFurtherGateway() {
				continue
			}
			other := sites[slices.IndexFunc(sites, func(site mesh.SiteID) bool { return !c.IsSameSite(site, entry.owner.Site) })]
			first, second := mesh.Destination{Site: min(other, entry.owner.Site)}, mesh.Destination{Site: max(other, entry.owner.Site)}
			return c.locateRouteError(entry.owner, segment, c.newAssignmentError(index, prefix, first, second,
				"; if both reach it, give at least one of them a route_preference"))
		}
	}
	return nil
}

func (v *inventory) hasRouteToSite(segment mesh.SegmentID, prefix netip.Prefix, site mesh.SiteID) bool {
	if v.Site(site) == nil {
		return false
	}
	destination, _ := v.SegmentRoutes(segment).Get(prefix)
	return destination.Site == site || destination.Service&ImplicitServiceFlag != 0 && slices.Contains(v.ListDestinationSites(destination), site)
}
