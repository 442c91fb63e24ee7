package kernelroute

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// listLoopbackPorts returns the indexes of the bindings without an interface whose address is on lo, on a dummy interface,
// or alone on one without routes. One whose address is missing is included if it was before.
func (h *hostState) listLoopbackPorts(mainRoutes []rtnl.Route) (indexes []int) {
	for index, binding := range h.bindings {
		link, hasLink := binding.SelectLink(h.links)
		if binding.Interface != "" || !binding.DependsOnLinks() {
			continue
		}
		address := newHostPrefix(binding.Address.Addr())
		leavesByLink := func(route rtnl.Route) bool {
			return rtnl.GetFamily(route.Prefix) == rtnl.GetFamily(address) && route.Prefix != address && !route.Prefix.Addr().IsLinkLocalUnicast() &&
				usesLink(route.NextHops, link)
		}
		// A bridge that has a router is a carrier's, whose port is missing.
		isRouter := func(nextHop rtnl.NextHop) bool { return nextHop.LinkIndex == link.Index && nextHop.Gateway.IsValid() }
		isDummy := link.IsDummy && !slices.ContainsFunc(mainRoutes, func(route rtnl.Route) bool { return slices.ContainsFunc(route.NextHops, isRouter) })
		wasLoopback := !hasLink && h.previous != nil && slices.Contains(h.previous.LoopbackAddresses, binding.Address.Addr())
		if wasLoopback || link.IsLoopback || isDummy || slices.Contains(link.Addresses, address) && !slices.ContainsFunc(mainRoutes, leavesByLink) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// markEndpointRoutes marks the interfaces by which the loopbackPorts reach their peers, whatever their addresses and other routes.
// A peer that only a known LAN's default route leads to is absent, if another interface leads to others.
func (h *hostState) markEndpointRoutes(isLAN map[int]bool) {
	for _, index := range h.loopbackPorts {
		var defaultLANs []int
		hasCarrierRoute := false
		for _, route := range h.listEndpointRoutes(index) {
			for _, nextHop := range route.NextHops {
				link, exists := h.linkByIndex[nextHop.LinkIndex]
				switch {
				case !exists || link.Index == h.device.Index:
				case config.IsDefaultRoute(route.Prefix) && h.isKnownLAN(link):
					defaultLANs = append(defaultLANs, link.Index)
				default:
					h.isUplink[link.Index], hasCarrierRoute = true, true
					h.hasEndpointRoute[link.Index] = h.hasEndpointRoute[link.Index] || !config.IsDefaultRoute(route.Prefix)
				}
			}
			for _, nextHop := range h.backupNextHops[route.Prefix] {
				if !isLAN[nextHop.LinkIndex] {
					h.isUplink[nextHop.LinkIndex] = true
				}
			}
		}
		if !hasCarrierRoute {
			for _, linkIndex := range defaultLANs {
				h.isUplink[linkIndex] = true
			}
		}
	}
}

// listEndpointRoutes returns the best route to each peer of a loopback port, in the main table and in each of its sourceTables.
func (h *hostState) listEndpointRoutes(bindingIndex int) (routes []rtnl.Route) {
	for _, endpoint := range h.listPeerEndpoints(bindingIndex) {
		if endpoint.Is4() != h.bindings[bindingIndex].Address.Addr().Is4() {
			continue
		}
		routes = append(routes, h.bestRoutes.lookupRoute(endpoint))
		for _, table := range h.sourceTables[bindingIndex] {
			routes = append(routes, table.lookupRoute(endpoint))
		}
	}
	return routes
}

// findLANs returns, by index, the known LANs and the interfaces with the best route into a part of the site's prefixes,
// such as a transit link to its router.
func (h *hostState) findLANs(mainRoutes []rtnl.Route) (isLAN map[int]bool) {
	isLAN = make(map[int]bool)
	for _, link := range h.links {
		isLAN[link.Index] = h.isKnownLAN(link)
	}
	bestRoutes := make(routeTable)
	for _, route := range mainRoutes {
		if route.Protocol != routeProtocol && h.isSitePrefix != nil && h.isSitePrefix(route.Prefix) {
			bestRoutes.keepBestRoute(route)
		}
	}
	for _, route := range bestRoutes {
		for _, nextHop := range route.NextHops {
			isLAN[nextHop.LinkIndex] = true
		}
	}
	return isLAN
}
