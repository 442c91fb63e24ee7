package kernelroute

import (
	"cmp"
	"errors"
	"maps"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// routeKey identifies a route within the kernel.
type routeKey struct {
	table, metric uint32
	prefix        netip.Prefix
}

func getRouteKey(route rtnl.Route) routeKey {
	return routeKey{table: route.Table, metric: route.Metric, prefix: route.Prefix}
}

// kernelState is a set of rules, and of routes in ownTables and the segments' tables, with routeProtocol.
type kernelState struct {
	rules  []rtnl.Rule
	routes []rtnl.Route
	// exclusive stands for further routes, none of which has the routeKey of one of routes.
	exclusive exclusiveRoutes
}

// exclusiveRoutes is a blackhole route in exclusiveTable for each of prefixes, and one to the device unless targets is nil.
// Only these routes grow with the mesh, so a pass compares their prefixes, and builds the routes of those that differ.
type exclusiveRoutes struct {
	prefixes []netip.Prefix // ascending
	targets  map[rtnl.Family]rtnl.Target
}

// listRoutesExcept returns the routes of s, without those of the exclusive prefixes that have the same routes in other.
func (s kernelState) listRoutesExcept(other exclusiveRoutes) []rtnl.Route {
	routes, targets, shared := slices.Clone(s.routes), s.exclusive.targets, other.prefixes
	if !maps.Equal(targets, other.targets) {
		shared = nil
	}
	for _, prefix := range s.exclusive.prefixes {
		for len(shared) > 0 && shared[0] != prefix && shared[0].Compare(prefix) < 0 {
			shared = shared[1:]
		}
		if len(shared) > 0 && shared[0] == prefix {
			shared = shared[1:]
			continue
		}
		class := rtnl.RouteClass{Table: exclusiveTable, Metric: discardMetric, Protocol: routeProtocol}
		routes = append(routes, rtnl.Target{Type: rtnl.RouteBlackhole}.NewRoute(class, prefix))
		if class.Metric = deviceMetric; targets != nil {
			routes = append(routes, targets[rtnl.GetFamily(prefix)].NewRoute(class, prefix))
		}
	}
	return routes
}

func readKernelState(conn *rtnl.Conn) (kernelState, error) {
	rules, err := conn.ListRules(routeProtocol)
	if err != nil {
		return kernelState{}, err
	}
	state := kernelState{rules: rules}
	tables := slices.Clone(ownTables)
	for _, rule := range rules {
		if isSegmentTable(rule.Table) {
			tables = append(tables, rule.Table)
		}
	}
	if len(tables) > len(ownTables) {
		tables = append(tables, segmentTableBase) // It has a rule only while an interface is closed.
	}
	slices.Sort(tables)
	for _, table := range slices.Compact(tables) {
		routes, err := conn.ListRoutes(table)
		if err != nil {
			return kernelState{}, err
		}
		state.routes = append(state.routes, slices.DeleteFunc(routes, func(route rtnl.Route) bool { return route.Protocol != routeProtocol })...)
	}
	return state, nil
}

// listGuardedPrefixes returns the prefixes whose packets s discards.
func (s kernelState) listGuardedPrefixes() (addressSpace, remote []netip.Prefix) {
	for _, route := range s.listRoutesExcept(exclusiveRoutes{}) {
		if isSegmentTable(route.Table) {
			continue
		}
		if route.Type == rtnl.RouteBlackhole && route.Metric == spaceDiscardMetric {
			addressSpace = append(addressSpace, route.Prefix)
		} else if route.Type == rtnl.RouteBlackhole {
			remote = append(remote, route.Prefix)
		}
	}
	return addressSpace, remote
}

// applyState changes the kernel from installed to expected. It continues after a failure and returns the first error.
//
// What discards packets is added first and deleted last, and a throw route exists only while the rules for its local prefix do.
func applyState(conn *rtnl.Conn, installed, expected kernelState) error {
	installed.routes, expected.routes = installed.listRoutesExcept(expected.exclusive), expected.listRoutesExcept(installed.exclusive)
	change := &kernelChange{conn: conn, obsoleteRoutes: make(map[routeKey]rtnl.Route, len(installed.routes))}
	for _, route := range installed.routes {
		change.obsoleteRoutes[getRouteKey(route)] = route
	}
	change.addRoutes(expected.routes, rtnl.RouteBlackhole, rtnl.RouteUnreachable)
	obsoleteRules := change.addRules(installed.rules, expected.rules)
	change.addRoutes(expected.routes, rtnl.RouteThrow, rtnl.RouteUnicast)
	change.deleteRoutes(rtnl.RouteThrow, rtnl.RouteUnicast)
	change.deleteRoutes(rtnl.RouteBlackhole, rtnl.RouteUnreachable)
	for _, rule := range obsoleteRules {
		change.recordError(conn.DeleteRule(rule), unix.ENOENT)
	}
	return change.firstErr
}

type kernelChange struct {
	conn           *rtnl.Conn
	obsoleteRoutes map[routeKey]rtnl.Route // installed, and not yet found among the expected routes
	firstErr       error
}

func (c *kernelChange) recordError(err error, harmlessErrors ...error) {
	if !slices.ContainsFunc(harmlessErrors, func(harmless error) bool { return errors.Is(err, harmless) }) {
		c.firstErr = cmp.Or(c.firstErr, err)
	}
}

// recordAddition ignores the lack of IPv6, because such a host can neither leak nor forward it.
func (c *kernelChange) recordAddition(family rtnl.Family, err error) {
	if !rtnl.IsMissingFamily(family, err) {
		c.recordError(err)
	}
}

func (c *kernelChange) addRoutes(routes []rtnl.Route, types ...rtnl.RouteType) {
	for _, route := range routes {
		if !slices.Contains(types, route.Type) {
			continue
		}
		installed := c.obsoleteRoutes[getRouteKey(route)]
		delete(c.obsoleteRoutes, getRouteKey(route))
		if !installed.Equal(route) {
			c.recordAddition(rtnl.GetFamily(route.Prefix), c.conn.ReplaceRoute(route))
		}
	}
}

func (c *kernelChange) deleteRoutes(types ...rtnl.RouteType) {
	for _, route := range c.obsoleteRoutes {
		if slices.Contains(types, route.Type) {
			c.recordError(c.conn.DeleteRoute(route), unix.ESRCH)
		}
	}
}

// addRules adds the missing rules and returns the obsolete ones.
func (c *kernelChange) addRules(installed, expected []rtnl.Rule) (obsolete []rtnl.Rule) {
	surplusCounts := make(map[rtnl.Rule]int, len(installed))
	for _, rule := range installed {
		surplusCounts[rule]++
	}
	for _, rule := range expected {
		if surplusCounts[rule] == 0 {
			c.recordAddition(rule.Family, c.conn.AddRule(rule))
		}
		surplusCounts[rule]--
	}
	for _, rule := range installed {
		if surplusCounts[rule] > 0 {
			surplusCounts[rule]--
			obsolete = append(obsolete, rule)
		}
	}
	return obsolete
}
