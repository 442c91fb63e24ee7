package kernelroute

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"

	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// routeTable holds the route with the lowest metric for each prefix.
type routeTable map[netip.Prefix]rtnl.Route

// lookupRoute returns the longest route that contains address, or the zero value.
func (t routeTable) lookupRoute(address netip.Addr) rtnl.Route {
	for length := address.BitLen(); length >= 0; length-- {
		if route, exists := t[netip.PrefixFrom(address, length).Masked()]; exists {
			return route
		}
	}
	return rtnl.Route{}
}

// keepBestRoute adds route, unless t has one for its prefix whose metric is no higher.
func (t routeTable) keepBestRoute(route rtnl.Route) {
	if best, exists := t[route.Prefix]; !exists || route.Metric < best.Metric {
		t[route.Prefix] = route
	}
}

// readSourceTables returns by ID the tables, other than the main one, that other programs' rules select for the host's packets from source.
// It keeps only the routes that contain one of endpoints, because such a table can hold those of the whole Internet.
func readSourceTables(conn *rtnl.Conn, source netip.Addr, endpoints []netip.Addr) (map[uint32]routeTable, error) {
	endpoints = slices.SortedFunc(slices.Values(endpoints), netip.Addr.Compare)
	containsEndpoint := func(prefix netip.Prefix) bool {
		index, _ := slices.BinarySearchFunc(endpoints, prefix.Addr(), netip.Addr.Compare)
		return index < len(endpoints) && prefix.Contains(endpoints[index])
	}
	rules, err := rtnl.RepeatDump(func() ([]netlink.Rule, error) { return netlink.RuleList(netlink.FAMILY_ALL) })
	if err != nil {
		return nil, fmt.Errorf("list routing rules: %w", err)
	}
	tables := make(map[uint32]routeTable)
	for _, rule := range rules {
		from := convertSelector(rule.Src, rule)
		selectsSource := from.Bits() > 0 && from.Contains(source) && rule.Mark == 0 && (rule.IifName == "" || rule.IifName == "lo")
		if !selectsSource || rule.Protocol == routeProtocol || rule.Table == 0 || rule.Table == rtnl.MainTable {
			continue
		}
		routes, err := conn.ListMatchingRoutes(uint32(rule.Table), containsEndpoint)
		if err != nil {
			return nil, err
		}
		table := make(routeTable)
		for _, route := range routes {
			table.keepBestRoute(route)
		}
		tables[uint32(rule.Table)] = table
	}
	return tables, nil
}
