package kernelroute

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

const (
	// segmentTableBase plus the ID of a segment is its table. The base itself discards the packets of closed interfaces.
	segmentTableBase = 7_470_000

	// maxMarkID follows the IDs of the segments and those that stand for the uplinks, which have tables too.
	maxMarkID = config.MaxSegmentID + mesh.MaxUplinks

	// The main table has the routes of all LANs. These two tables hide those of the other segments from the default one.
	localMaskTable = 7475 // within the local prefixes, before the guard consults the main table
	mainMaskTable  = 7476 // everywhere, before the host's last rule does

	// At equal length, a shared service precedes a LAN, and that the device.
	sharedServiceMetric = 30
	lanMetric           = 40
)

var wholeAddressRanges = []netip.Prefix{netip.PrefixFrom(netip.IPv4Unspecified(), 0), netip.PrefixFrom(netip.IPv6Unspecified(), 0)}

func getSegmentTable(id mesh.SegmentID) uint32 { return segmentTableBase + uint32(id) }

func isSegmentTable(table uint32) bool {
	return table == localMaskTable || table == mainMaskTable || table >= segmentTableBase && table <= getSegmentTable(maxMarkID)
}

// listSegmentTables returns every table for which isSegmentTable is true.
func listSegmentTables() []uint32 {
	tables := []uint32{localMaskTable, mainMaskTable}
	for id := range maxMarkID + 1 {
		tables = append(tables, getSegmentTable(id))
	}
	return tables
}

// tableBuilder collects the routes of one table. A later route replaces an earlier one with its prefix and metric.
type tableBuilder struct {
	table  uint32
	routes map[routeKey]rtnl.Route
}

func newTableBuilder(table uint32) tableBuilder {
	return tableBuilder{table: table, routes: make(map[routeKey]rtnl.Route)}
}

func (b tableBuilder) addRoute(route rtnl.Route) {
	route.Table = b.table
	b.routes[getRouteKey(route)] = route
}

// addCopy adds a route for prefix through one next hop of original, a route of reading.
func (b tableBuilder) addCopy(prefix netip.Prefix, metric uint32, reading *hostReading, original rtnl.Route) {
	nextHop := reading.selectNextHop(original)
	nextHop.IsOnLink = nextHop.Gateway.IsValid() // The kernel may otherwise find the router on the LAN of another segment.
	b.addRoute(rtnl.Route{Prefix: prefix, Metric: metric, Type: rtnl.RouteUnicast, NextHops: []rtnl.NextHop{nextHop}})
}

// listRoutes returns the routes in an order that depends only on them.
func (b tableBuilder) listRoutes() []rtnl.Route {
	return slices.SortedFunc(maps.Values(b.routes), func(first, second rtnl.Route) int {
		return cmp.Or(first.Prefix.Compare(second.Prefix), cmp.Compare(first.Metric, second.Metric))
	})
}

// clipRoutes returns the unicast routes within prefix, and the longest that contains it with prefix in place of its own.
func (r *hostReading) clipRoutes(prefix netip.Prefix) (routes []rtnl.Route) {
	if covering, exists := r.lookupRoute(prefix); exists {
		covering.Prefix = prefix
		routes = append(routes, covering)
	}
	for within, route := range r.bestRoutes {
		if within.Bits() > prefix.Bits() && prefix.Contains(within.Addr()) {
			routes = append(routes, route)
		}
	}
	return slices.DeleteFunc(routes, func(route rtnl.Route) bool { return len(route.NextHops) == 0 })
}

// addSegmentTable sends everything to the device, except what the segment's LANs and the site's shared services have.
func (p *segmentPlanner) addSegmentTable(segment *segmentState) {
	table := newTableBuilder(getSegmentTable(segment.ID))
	addRemotePrefix := func(prefix netip.Prefix) {
		table.addRoute(rtnl.Route{Prefix: prefix, Metric: discardMetric, Type: rtnl.RouteBlackhole})
		if segment.device.IsUp {
			table.addRoute(rtnl.Route{
				Prefix: prefix, Metric: deviceMetric, Type: rtnl.RouteUnicast,
				Source: segment.selectSource(rtnl.GetFamily(prefix)), NextHops: []rtnl.NextHop{{LinkIndex: segment.device.Index}},
			})
		}
	}
	for _, prefix := range wholeAddressRanges {
		addRemotePrefix(prefix)
	}
	for prefix, route := range segment.lans.bestRoutes {
		table.addCopy(prefix, lanMetric, segment.lans, route)
	}
	imported := p.addSharedServiceRoutes(segment, table)
	// A prefix of another site keeps its longest match within those routes, and one of this site does within that.
	local := slices.AppendSeq(imported, maps.Keys(segment.lans.bestRoutes))
	for _, outer := range config.SubtractPrefixes(local, nil) {
		for prefix, destination := range p.config.SegmentRoutes(segment.ID).Subnets(outer) {
			isRemote := isRemoteDestination(p.config, p.site, destination)
			if route, exists := segment.lans.lookupRoute(prefix); !isRemote && exists && !segment.Imported[prefix] {
				table.addCopy(prefix, lanMetric, segment.lans, route)
			} else if isRemote && !p.config.IsPlannedDestination(destination) {
				addRemotePrefix(prefix)
			}
			if !segment.Imported[prefix] && slices.ContainsFunc(imported, prefix.Overlaps) {
				segment.Imported[prefix] = false
			}
		}
	}
	for _, prefix := range p.listAnnounceablePrefixes(segment) {
		addRemotePrefix(prefix)
	}
	p.routes = append(p.routes, table.listRoutes()...)
}

// selectSource returns an address of the segment for the host's ICMP errors, which must pass the forwarder's source check, or an invalid one.
func (s *segmentState) selectSource(family rtnl.Family) netip.Addr {
	for _, address := range s.Addresses {
		if rtnl.GetFamily(address) == family {
			return address.Addr()
		}
	}
	return netip.Addr{}
}

// addSharedServiceRoutes sets segment.Imported, and returns the prefixes of the site's services that are shared with segment.
func (p *segmentPlanner) addSharedServiceRoutes(segment *segmentState, table tableBuilder) (imported []netip.Prefix) {
	for _, service := range p.listServedSharedServices() {
		if !service.IsSharedWith(segment.ID) {
			continue
		}
		lans := p.host.hostReading
		if owner := p.findSegment(service.Segment); owner != nil {
			lans = owner.lans
		}
		for _, prefix := range service.Prefixes {
			table.addRoute(rtnl.Route{Prefix: prefix, Metric: sharedServiceMetric + 1, Type: rtnl.RouteUnreachable})
			for _, route := range lans.clipRoutes(prefix) {
				if service.Segment != mesh.DefaultSegment || !p.host.usesUplink(route) {
					table.addCopy(route.Prefix, sharedServiceMetric, lans, route)
				}
			}
		}
		imported = append(imported, service.Prefixes...)
	}
	for _, prefix := range imported {
		if segment.Imported == nil {
			segment.Imported = make(map[netip.Prefix]bool)
		}
		segment.Imported[prefix] = true
	}
	return imported
}

// listAnnounceablePrefixes returns the ranges, within a route of the segment's LANs, in which only other sites may announce routes.
func (p *segmentPlanner) listAnnounceablePrefixes(segment *segmentState) (announceable []netip.Prefix) {
	local := p.config.Site(p.site)
	for _, site := range p.announcingSites {
		for _, prefix := range site.GetPermittedPrefixes(segment.ID) {
			if _, isRouted := segment.lans.lookupRoute(prefix); isRouted && !local.PermitsSegmentRoute(segment.ID, prefix) {
				announceable = append(announceable, prefix)
			}
		}
	}
	return announceable
}

// addMaskingTables gives the default segment, wherever a route of another would win in the main table, the route that it has without those.
func (p *segmentPlanner) addMaskingTables(guard *Guard) {
	host, localMask, mainMask := p.host, newTableBuilder(localMaskTable), newTableBuilder(mainMaskTable)
	own := newPrefixSet(guard.Inventory.listOwnPrefixes())
	var localMasked, mainMasked []netip.Prefix
	addMask := func(table tableBuilder, prefix netip.Prefix, route rtnl.Route, isUsable bool) {
		table.addRoute(rtnl.Route{Prefix: prefix, Metric: discardMetric, Type: rtnl.RouteUnreachable})
		if isUsable && len(route.NextHops) > 0 {
			table.addCopy(prefix, lanMetric, host.hostReading, route)
		}
	}
	for _, foreign := range host.segmentRoutes {
		isHidden := func(route rtnl.Route) bool {
			return route.Prefix.Bits() < foreign.Prefix.Bits() || route.Prefix == foreign.Prefix && route.Metric >= foreign.Metric
		}
		if route, exists := host.lookupRoute(foreign.Prefix); isHidden(route) {
			addMask(mainMask, foreign.Prefix, route, exists)
			mainMasked = append(mainMasked, foreign.Prefix)
		}
		for _, local := range guard.Local {
			overlap := local.Prefix
			if foreign.Prefix.Bits() > overlap.Bits() {
				overlap = foreign.Prefix
			}
			if !local.Prefix.Overlaps(foreign.Prefix) {
				continue
			}
			if route, isPermitted := host.findCoveringRoute(overlap, own); isHidden(route) {
				addMask(localMask, overlap, route, isPermitted)
				localMasked = append(localMasked, overlap)
			}
		}
	}
	addLongerRoutes := func(table tableBuilder, masked prefixSet) {
		for prefix := range host.bestRoutes {
			if !masked.hasMember(prefix) && masked.findCovering(prefix).IsValid() {
				table.addRoute(rtnl.Route{Prefix: prefix, Metric: throwMetric, Type: rtnl.RouteThrow})
			}
		}
		p.routes = append(p.routes, table.listRoutes()...)
	}
	addLongerRoutes(localMask, newPrefixSet(localMasked))
	addLongerRoutes(mainMask, newPrefixSet(mainMasked))
	for _, prefix := range wholeAddressRanges {
		p.routes = append(p.routes, rtnl.Route{Table: segmentTableBase, Prefix: prefix, Metric: discardMetric, Type: rtnl.RouteBlackhole})
	}
}
