package kernelroute

import (
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// listLoopbackPorts returns the indexes of the bindings without an interface whose address is on lo, or alone on an interface without routes.
func (h *hostState) listLoopbackPorts(mainRoutes []rtnl.Route) (indexes []int) {
	for index, binding := range h.bindings {
		link, _ := binding.SelectLink(h.links)
		if binding.Interface != "" || !binding.DependsOnLinks() {
			continue
		}
		address := newHostPrefix(binding.Address.Addr())
		leavesByLink := func(route rtnl.Route) bool {
			return rtnl.GetFamily(route.Prefix) == rtnl.GetFamily(address) && route.Prefix != address && !route.Prefix.Addr().IsLinkLocalUnicast() &&
				slices.ContainsFunc(route.NextHops, func(nextHop rtnl.NextHop) bool { return nextHop.LinkIndex == link.Index })
		}
		if link.IsLoopback || slices.Contains(link.Addresses, address) && !slices.ContainsFunc(mainRoutes, leavesByLink) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// markEndpointRoutes marks the interfaces by which the loopbackPorts reach their peers, whatever their addresses and other routes.
func (h *hostState) markEndpointRoutes() {
	for _, index := range h.loopbackPorts {
		for _, endpoint := range h.listPeerEndpoints(index) {
			route := h.lookupRoute(endpoint)
			for _, nextHop := range route.NextHops {
				h.isUplink[nextHop.LinkIndex] = true
				h.hasEndpointRoute[nextHop.LinkIndex] = h.hasEndpointRoute[nextHop.LinkIndex] || !config.IsDefaultRoute(route.Prefix)
			}
		}
	}
}

// findLANs returns, by index, the known LANs and the interfaces with a route into the site's prefixes, such as a transit link to its router.
func (h *hostState) findLANs(mainRoutes []rtnl.Route) (isLAN map[int]bool) {
	isLAN = make(map[int]bool)
	for _, link := range h.links {
		isLAN[link.Index] = h.isKnownLAN(link)
	}
	for _, route := range mainRoutes {
		for _, nextHop := range route.NextHops {
			isLAN[nextHop.LinkIndex] = isLAN[nextHop.LinkIndex] || h.isSitePrefix != nil && h.isSitePrefix(route.Prefix)
		}
	}
	return isLAN
}

// lookupRoute returns the longest route that contains address, or the zero value.
func (h *hostState) lookupRoute(address netip.Addr) rtnl.Route {
	for length := address.BitLen(); length >= 0; length-- {
		if route, exists := h.bestRoutes[netip.PrefixFrom(address, length).Masked()]; exists {
			return route
		}
	}
	return rtnl.Route{}
}
