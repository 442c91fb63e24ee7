package kernelroute

import (
	"net/netip"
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
		wasLoopback := !hasLink && h.previous != nil && slices.Contains(h.previous.LoopbackAddresses, binding.Address.Addr())
		if wasLoopback || link.IsLoopback || link.IsDummy || slices.Contains(link.Addresses, address) && !slices.ContainsFunc(mainRoutes, leavesByLink) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// markEndpointRoutes marks the interfaces by which the loopbackPorts reach their peers, whatever their addresses and other routes.
// A peer that only a known LAN's default route leads to is absent, if another interface leads to others.
// A backup of such a route counts too, unless it uses a LAN.
func (h *hostState) markEndpointRoutes(isLAN map[int]bool) {
	for _, index := range h.loopbackPorts {
		var defaultLANs []int
		hasCarrierRoute := false
		for _, endpoint := range h.listPeerEndpoints(index) {
			if endpoint.Is4() != h.bindings[index].Address.Addr().Is4() {
				continue
			}
			route := h.lookupRoute(endpoint)
			for _, nextHop := range h.backupNextHops[route.Prefix] {
				if !isLAN[nextHop.LinkIndex] {
					h.isUplink[nextHop.LinkIndex] = true
				}
			}
			for _, nextHop := range route.NextHops {
				if config.IsDefaultRoute(route.Prefix) && h.isKnownLAN(h.linkByIndex[nextHop.LinkIndex]) {
					defaultLANs = append(defaultLANs, nextHop.LinkIndex)
					continue
				}
				h.isUplink[nextHop.LinkIndex], hasCarrierRoute = true, true
				h.hasEndpointRoute[nextHop.LinkIndex] = h.hasEndpointRoute[nextHop.LinkIndex] || !config.IsDefaultRoute(route.Prefix)
			}
		}
		if !hasCarrierRoute {
			for _, linkIndex := range defaultLANs {
				h.isUplink[linkIndex] = true
			}
		}
	}
}

// findLANs returns, by index, the known LANs and the interfaces with the best route into a part of the site's prefixes,
// such as a transit link to its router.
func (h *hostState) findLANs(mainRoutes []rtnl.Route) (isLAN map[int]bool) {
	isLAN = make(map[int]bool)
	for _, link := range h.links {
		isLAN[link.Index] = h.isKnownLAN(link)
	}
	bestRoutes := make(map[netip.Prefix]rtnl.Route)
	for _, route := range mainRoutes {
		if route.Protocol == routeProtocol || h.isSitePrefix == nil || !h.isSitePrefix(route.Prefix) {
			continue
		}
		if best, exists := bestRoutes[route.Prefix]; !exists || route.Metric < best.Metric {
			bestRoutes[route.Prefix] = route
		}
	}
	for _, route := range bestRoutes {
		for _, nextHop := range route.NextHops {
			isLAN[nextHop.LinkIndex] = true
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
