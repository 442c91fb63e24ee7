package kernelroute

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// routeProtocol marks the installed rules and routes.
const routeProtocol = rtnl.OwnProtocol

// deviceGroup is the interface group of the TUN device. It lets a lookup in the main table ignore the routes to the device.
const deviceGroup = 7470

// Each remote prefix is in one of the first three tables. A prefix is never in an earlier table
// than a longer one that it contains, so consulting them in order preserves the longest match.
const (
	exclusiveTable = 7470 + iota // no packet for these prefixes may use an uplink
	sharedTable                  // the address space, and prefixes that contain underlay addresses; the host's underlay traffic skips them
	defaultTable                 // default routes; the host's traffic skips them unless its source belongs to the site
	localTable                   // rejects packets for a local prefix that has no permitted route
	learnedTable                 // see learned.go
)

// ownTables holds the routes of a Guard.
var ownTables = []uint32{exclusiveTable, sharedTable, defaultTable, localTable}

const (
	throwMetric = 1
	// deviceMetric loses to a static IPv4 route for the same prefix.
	deviceMetric  = 50
	discardMetric = 100
	// spaceDiscardMetric tells the address space from the remote prefixes when the guard file is lost.
	spaceDiscardMetric = 101
)

// The priorities of the rules precede those that operators and VPN clients commonly use, but not one that is added
// later without a priority. The kernel deletes a rule by a partial match, so no rule has a subset of the fields of another with its priority.
const (
	priorityExclusive = 70 + iota
	priorityTunnelPort
	priorityUplinkInterface
	priorityFromUplink
	priorityToUplink
	priorityShared
	priorityFromSiteUplink
	priorityLocalRoute
	priorityLocalFallback
	priorityFromSite
	priorityHost
	priorityDefault
	priorityEnd // the target of the rules that exempt a packet
)

// hostInterface is the input interface of the host's own packets.
const hostInterface = "lo"

// icmpErrorTypes holds the ranges of the messages that quote a packet, other than redirects.
var icmpErrorTypes = map[rtnl.Family][]struct{ first, last uint8 }{rtnl.IPv4: {{3, 3}, {11, 12}}, rtnl.IPv6: {{1, 4}}}

// linkLocalPrefix is within ::/0, but never leaves its link.
var linkLocalPrefix = netip.MustParsePrefix("fe80::/10")

// listRules returns the rules with the exemptions first, so that adding them in order never blocks the underlay.
func (g *Guard) listRules() (rules []rtnl.Rule) {
	v := &g.Inventory
	for _, family := range []rtnl.Family{rtnl.IPv4, rtnl.IPv6} {
		if !containsPrefix(func(prefix netip.Prefix) bool { return rtnl.GetFamily(prefix) == family },
			v.AddressSpace, v.Site, v.Served, v.Remote, v.Removed, v.Absorbed) {
			continue
		}
		all := slices.Concat([]rtnl.Rule{{Priority: priorityEnd}}, g.listExemptions(), g.listLookups(family))
		rules = append(rules, selectFamilyRules(all, family)...)
	}
	return rules
}

// selectFamilyRules completes the rules whose addresses, if they have any, are of family.
func selectFamilyRules(rules []rtnl.Rule, family rtnl.Family) (selected []rtnl.Rule) {
	for _, rule := range rules {
		if selector := cmp.Or(rule.To, rule.From); !selector.IsValid() || rtnl.GetFamily(selector) == family {
			rule.Family, rule.Protocol = family, routeProtocol
			selected = append(selected, rule)
		}
	}
	return selected
}

// listExemptions returns the rules that pass the host's underlay traffic to the host's own rules and tables.
func (g *Guard) listExemptions() (rules []rtnl.Rule) {
	for _, port := range g.Underlay.TunnelPorts {
		rules = append(rules, rtnl.Rule{Priority: priorityTunnelPort, UDPSourcePort: port})
	}
	for _, name := range g.Underlay.Interfaces {
		rules = append(rules, rtnl.Rule{Priority: priorityUplinkInterface, OutputInterface: name})
	}
	for _, subnet := range g.Underlay.Subnets {
		fromRule := rtnl.Rule{Priority: priorityFromUplink, From: subnet}
		// If the uplink is the LAN too, its address is also the source of the host's traffic to other sites.
		if slices.ContainsFunc(g.Inventory.Site, func(own netip.Prefix) bool { return !config.IsDefaultRoute(own) && own.Overlaps(subnet) }) {
			fromRule.Priority = priorityFromSiteUplink
		}
		rules = append(rules, fromRule)
	}
	for _, neighbors := range slices.Concat(g.Underlay.listNeighbors(), g.Underlay.OverlappedRouters) {
		rules = append(rules, rtnl.Rule{Priority: priorityToUplink, To: neighbors})
	}
	for index := range rules {
		rules[index].InputInterface, rules[index].Goto = hostInterface, priorityEnd
	}
	return rules
}

// findLocalRanges returns, for each local prefix, the outermost guarded prefix around it that is no default route. One rule serves all
// local prefixes of such a range, because the earlier tables have taken its other packets. A local prefix that only a default route
// contains has no entry: its packets follow the host's own rules, and only the filter keeps them off the uplinks.
func (g *Guard) findLocalRanges() map[netip.Prefix]netip.Prefix {
	guarded := g.Inventory.newDiscardedSet(g.Inventory.AddressSpace, g.Inventory.listOwnPrefixes())
	ranges := make(map[netip.Prefix]netip.Prefix)
	for _, local := range g.Local {
		for prefix := range guarded.iterateCovering(local.Prefix) {
			if !config.IsDefaultRoute(prefix) {
				ranges[local.Prefix] = prefix
			}
		}
	}
	return ranges
}

// listLocalLookups returns the rules that send the packets for the local prefixes to the main table.
func (g *Guard) listLocalLookups() (rules []rtnl.Rule) {
	ranges, minLengths := g.findLocalRanges(), make(map[netip.Prefix]int)
	for _, local := range g.Local {
		if outer, exists := ranges[local.Prefix]; exists && (minLengths[outer] == 0 || local.MinRouteLength < minLengths[outer]) {
			minLengths[outer] = local.MinRouteLength
		}
	}
	for _, outer := range slices.SortedFunc(maps.Keys(minLengths), netip.Prefix.Compare) {
		rules = append(rules, rtnl.Rule{
			Priority: priorityLocalRoute, To: outer, Table: rtnl.MainTable, MinPrefixLength: minLengths[outer], SuppressedGroup: deviceGroup,
		})
	}
	// The kernel repeats a failed IPv6 lookup with a source address. That can be an uplink's, which priorityFromUplink would exempt.
	underlay := slices.Concat(g.Shared, g.SharedLocal, g.Underlay.Subnets)
	for _, prefix := range config.SubtractPrefixes(slices.DeleteFunc(g.Inventory.listOwnPrefixes(), config.IsDefaultRoute), nil) {
		isWithin := func(other netip.Prefix) bool { return other.Bits() >= prefix.Bits() && prefix.Contains(other.Addr()) }
		if prefix.Addr().Is6() && !containsPrefix(isWithin, g.Inventory.Remote, g.Inventory.Removed, g.Inventory.Exposed) &&
			!slices.ContainsFunc(underlay, prefix.Overlaps) {
			rules = append(rules, rtnl.Rule{Priority: priorityUplinkInterface, InputInterface: hostInterface, To: prefix, Goto: priorityLocalRoute})
			rules = g.appendLearnedLookup(rules, rtnl.Rule{Priority: priorityTunnelPort, InputInterface: hostInterface, To: prefix})
		}
	}
	return rules
}

// appendLearnedLookup appends rule with learnedTable as its table. Only a mesh with an address space has learned routes.
func (g *Guard) appendLearnedLookup(rules []rtnl.Rule, rule rtnl.Rule) []rtnl.Rule {
	if rule.Table = learnedTable; len(g.Inventory.AddressSpace) > 0 {
		return append(rules, rule)
	}
	return rules
}

func (g *Guard) listLookups(family rtnl.Family) []rtnl.Rule {
	rules := g.appendLearnedLookup(g.listLocalLookups(), rtnl.Rule{Priority: priorityShared})
	// The site announces a new route at once, while the next pass may be seconds away. The forwarder writes only packets for the site's addresses.
	for _, prefix := range g.Permitted {
		rules = append(rules, rtnl.Rule{
			Priority: priorityToUplink, InputInterface: g.DeviceName, To: prefix,
			Table: rtnl.MainTable, MinPrefixLength: prefix.Bits(), SuppressedGroup: deviceGroup,
		})
	}
	rules = append(rules,
		rtnl.Rule{Priority: priorityLocalFallback, Table: localTable},
		rtnl.Rule{Priority: priorityExclusive, Table: exclusiveTable},
		rtnl.Rule{Priority: priorityShared, Table: sharedTable})
	isFamilyDefault := func(prefix netip.Prefix) bool {
		return config.IsDefaultRoute(prefix) && rtnl.GetFamily(prefix) == family
	}
	if !containsPrefix(isFamilyDefault, g.Inventory.Remote, g.Inventory.Removed, g.Inventory.Exposed) {
		return rules
	}
	for _, prefix := range g.Inventory.listOwnPrefixes() {
		if !config.IsDefaultRoute(prefix) {
			rules = append(rules, rtnl.Rule{Priority: priorityFromSite, InputInterface: hostInterface, From: prefix, Table: defaultTable})
		}
	}
	// The kernel routes an error about a forwarded packet before it selects a source address, and the error quotes that packet.
	for _, types := range icmpErrorTypes[family] {
		rules = append(rules, rtnl.Rule{
			Priority: priorityFromSite, InputInterface: hostInterface, FirstICMPType: types.first, LastICMPType: types.last, Table: defaultTable,
		})
	}
	return append(rules,
		rtnl.Rule{Priority: priorityHost, InputInterface: hostInterface, Goto: priorityEnd},
		rtnl.Rule{Priority: priorityDefault, Table: defaultTable})
}

// groupRemotePrefixes returns the address space and the remote and the removed prefixes by table.
func (g *Guard) groupRemotePrefixes() map[uint32][]netip.Prefix {
	groups, shared := map[uint32][]netip.Prefix{sharedTable: g.Inventory.listSpacePrefixes()}, newPrefixSet(g.Shared)
	groups[exclusiveTable] = slices.DeleteFunc(g.Inventory.listDiscardedPrefixes(), func(prefix netip.Prefix) bool {
		switch {
		case config.IsDefaultRoute(prefix):
			groups[defaultTable] = append(groups[defaultTable], prefix)
		case shared.hasMember(prefix):
			groups[sharedTable] = append(groups[sharedTable], prefix)
		default:
			return false
		}
		return true
	})
	return groups
}

// planRoutes returns the routes of g, and the routes to the device if host has one that is up.
func (g *Guard) planRoutes(host *hostState) (routes []rtnl.Route, exclusive exclusiveRoutes) {
	routes = g.listLocalRoutes(host)
	bypassing := slices.Concat(g.Inventory.listOwnPrefixes(), g.SpaceResolvers, []netip.Prefix{linkLocalPrefix})
	for _, local := range g.Local {
		bypassing = append(bypassing, local.Prefix)
	}
	bypassing = config.SortPrefixes(bypassing)
	remote, space, targets := newPrefixSet(g.Inventory.Remote), newPrefixSet(g.Inventory.listSpacePrefixes()), g.selectRouteTargets(host)
	exclusive = exclusiveRoutes{prefixes: make([]netip.Prefix, 0, len(g.Inventory.Remote)), targets: targets}
	withoutDevice := newPrefixSet(g.Inventory.Removed, g.Inventory.Exposed)
	for table, prefixes := range g.groupRemotePrefixes() {
		// Unlike an unreachable route, a blackhole lets a connection attempt during a restart succeed on its retry.
		for _, prefix := range prefixes {
			if table == exclusiveTable && !withoutDevice.hasMember(prefix) {
				exclusive.prefixes = append(exclusive.prefixes, prefix)
				continue
			}
			blackhole := rtnl.Route{Table: table, Prefix: prefix, Metric: discardMetric, Type: rtnl.RouteBlackhole}
			if space.hasMember(prefix) {
				blackhole.Metric = spaceDiscardMetric
			}
			routes = append(routes, blackhole)
			if targets != nil && (remote.hasMember(prefix) || space.hasMember(prefix)) {
				routes = append(routes, targets[rtnl.GetFamily(prefix)].NewRoute(rtnl.RouteClass{Table: table, Metric: deviceMetric}, prefix))
			}
		}
		discarded := newPrefixSet(prefixes)
		for _, prefix := range bypassing {
			if discarded.findCovering(prefix).IsValid() {
				routes = append(routes, rtnl.Route{Table: table, Prefix: prefix, Metric: throwMetric, Type: rtnl.RouteThrow})
			}
		}
	}
	for index := range routes {
		routes[index].Protocol = routeProtocol
	}
	exclusive.prefixes = config.SortPrefixes(exclusive.prefixes)
	return routes, exclusive
}

// listLocalRoutes returns the routes of localTable.
func (g *Guard) listLocalRoutes(host *hostState) (routes []rtnl.Route) {
	own, remote, ranges := newPrefixSet(g.Inventory.listOwnPrefixes()), newPrefixSet(g.Inventory.Remote), g.findLocalRanges()
	for _, local := range g.Local {
		if !ranges[local.Prefix].IsValid() {
			continue
		}
		routes = append(routes, rtnl.Route{Table: localTable, Prefix: local.Prefix, Metric: discardMetric, Type: rtnl.RouteUnreachable})
		// The rule for the prefix refuses a default route, because no length tells a LAN's from an uplink's. Nor does it find
		// a route behind a longer one to the device. So those need a copy, which the kernel deletes with its interface.
		route, ok := host.findCoveringRoute(local.Prefix, own)
		isHidden := route.Prefix != local.Prefix && remote.findCovering(local.Prefix).Bits() >= route.Prefix.Bits()
		if ok && len(route.NextHops) > 0 && (config.IsDefaultRoute(route.Prefix) || isHidden) {
			routes = append(routes, rtnl.Route{
				Table: localTable, Prefix: local.Prefix, Metric: deviceMetric, Type: rtnl.RouteUnicast,
				NextHops: []rtnl.NextHop{host.selectNextHop(route)},
			})
		}
	}
	return routes
}

// selectRouteTargets returns nil unless host has a device that is up.
func (g *Guard) selectRouteTargets(host *hostState) map[rtnl.Family]rtnl.Target {
	if !host.device.IsUp {
		return nil
	}
	site, remote := newPrefixSet(g.Inventory.Site), newPrefixSet(g.Inventory.Remote)
	return map[rtnl.Family]rtnl.Target{
		rtnl.IPv4: {Type: rtnl.RouteUnicast, Source: host.selectSource(rtnl.IPv4, site, remote), LinkIndex: host.device.Index},
		rtnl.IPv6: {Type: rtnl.RouteUnicast, Source: host.selectSource(rtnl.IPv6, site, remote), LinkIndex: host.device.Index},
	}
}
