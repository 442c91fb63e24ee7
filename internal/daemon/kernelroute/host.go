package kernelroute

import (
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// hostState is one reading of the host's interfaces and main routing table.
type hostState struct {
	deviceName    string
	bindings      []uplink.Binding
	links         []uplink.Link
	linkByIndex   map[int]uplink.Link
	isUplink      map[int]bool // by interface index
	hasIPv6Router map[int]bool // by interface index
	device        uplink.Link  // the TUN device; zero if it does not exist
	// bestRoutes holds the route with the lowest metric for each prefix. It omits routes to the device.
	bestRoutes map[netip.Prefix]rtnl.Route
	// installedRoutes are the routes of the main table that have routeProtocol.
	installedRoutes []rtnl.Route
}

func readHostState(conn *rtnl.Conn, deviceName string, bindings []uplink.Binding) (*hostState, error) {
	links, err := uplink.ReadLinks()
	if err != nil {
		return nil, err
	}
	routes, err := conn.ListRoutes(rtnl.MainTable)
	if err != nil {
		return nil, err
	}
	return newHostState(links, routes, deviceName, bindings), nil
}

func newHostState(links []uplink.Link, mainRoutes []rtnl.Route, deviceName string, bindings []uplink.Binding) *hostState {
	host := &hostState{
		deviceName: deviceName, bindings: bindings, links: links, hasIPv6Router: make(map[int]bool),
		linkByIndex: make(map[int]uplink.Link), isUplink: make(map[int]bool), bestRoutes: make(map[netip.Prefix]rtnl.Route),
	}
	for _, link := range links {
		host.linkByIndex[link.Index] = link
		if link.Name == deviceName {
			host.device = link
		}
	}
	// A port with no interface of its own can use any that has a default route.
	hasUnboundPort := len(bindings) == 0
	for _, binding := range bindings {
		if link, ok := binding.SelectLink(links); ok && !link.IsLoopback {
			host.isUplink[link.Index] = true
		} else if binding.Interface == "" {
			hasUnboundPort = true
		}
	}
	for _, route := range mainRoutes {
		host.addRoute(route, hasUnboundPort)
	}
	return host
}

func (h *hostState) addRoute(route rtnl.Route, hasUnboundPort bool) {
	if route.Protocol == routeProtocol {
		h.installedRoutes = append(h.installedRoutes, route)
		return
	}
	if route.Type == rtnl.RouteUnicast && (len(route.NextHops) == 0 || route.NextHops[0].LinkIndex == h.device.Index) {
		return
	}
	if best, exists := h.bestRoutes[route.Prefix]; !exists || route.Metric < best.Metric {
		h.bestRoutes[route.Prefix] = route
	}
	for _, nextHop := range route.NextHops {
		if hasUnboundPort && isDefaultRoute(route.Prefix) {
			h.isUplink[nextHop.LinkIndex] = true
		}
		if nextHop.Gateway.Is6() {
			h.hasIPv6Router[nextHop.LinkIndex] = true
		}
	}
}

func (h *hostState) usesUplink(route rtnl.Route) bool {
	return slices.ContainsFunc(route.NextHops, func(nextHop rtnl.NextHop) bool { return h.isUplink[nextHop.LinkIndex] })
}

func (h *hostState) isWorking(route rtnl.Route) bool {
	return slices.ContainsFunc(route.NextHops, func(nextHop rtnl.NextHop) bool { return h.linkByIndex[nextHop.LinkIndex].IsUp })
}

func (h *hostState) describeUnderlay() Underlay {
	var underlay Underlay
	for _, binding := range h.bindings {
		if binding.Interface != "" {
			underlay.Interfaces = append(underlay.Interfaces, binding.Interface)
		}
		if binding.Address.Port() != 0 {
			underlay.TunnelPorts = append(underlay.TunnelPorts, binding.Address.Port())
		}
	}
	for index := range h.isUplink {
		link := h.linkByIndex[index]
		underlay.Interfaces = append(underlay.Interfaces, link.Name)
		for _, address := range link.Addresses {
			if !address.Addr().IsLinkLocalUnicast() && address.Bits() > 0 {
				underlay.Subnets = append(underlay.Subnets, address.Masked())
			}
		}
	}
	slices.Sort(underlay.Interfaces)
	slices.Sort(underlay.TunnelPorts)
	underlay.Interfaces, underlay.TunnelPorts = slices.Compact(underlay.Interfaces), slices.Compact(underlay.TunnelPorts)
	underlay.Subnets = sortPrefixes(underlay.Subnets)
	return underlay
}

func (h *hostState) listUplinkAddresses() (addresses []netip.Addr) {
	for index := range h.isUplink {
		for _, address := range h.linkByIndex[index].Addresses {
			addresses = append(addresses, address.Addr())
		}
	}
	return addresses
}

// findCoveringRoute returns the longest route that contains or equals prefix, one of the site's own, if it may carry decrypted packets.
//
// A route for exactly prefix is deliberate. A shorter one must not use an uplink, unless that interface is the LAN too.
// A default route must use an interface with an address of the site, because it may otherwise lead to the Internet.
func (h *hostState) findCoveringRoute(prefix netip.Prefix, own prefixSet) (rtnl.Route, bool) {
	for length := prefix.Bits(); length >= 0; length-- {
		route, exists := h.bestRoutes[netip.PrefixFrom(prefix.Addr(), length).Masked()]
		if !exists {
			continue
		}
		if length == prefix.Bits() || len(route.NextHops) == 0 {
			return route, length == prefix.Bits()
		}
		nextHop := route.NextHops[0]
		hasSiteAddress := slices.ContainsFunc(h.linkByIndex[nextHop.LinkIndex].Addresses, func(address netip.Prefix) bool {
			return own.hasSpecificCover(newHostPrefix(address.Addr()))
		})
		if isDefaultRoute(route.Prefix) {
			return route, hasSiteAddress && !h.usesUplink(route)
		}
		return route, !h.usesUplink(route) || hasSiteAddress && !nextHop.Gateway.IsValid()
	}
	return rtnl.Route{}, false
}

// listOverrides returns the prefixes of the routes that take precedence over a remote prefix, such as a management
// subnet within a hub's summary. A route through an uplink never does: a carrier or its DHCP server can install one.
func (h *hostState) listOverrides(remote, own prefixSet) (overrides []netip.Prefix) {
	for prefix, route := range h.bestRoutes {
		if h.usesUplink(route) || isDefaultRoute(prefix) || prefix.Addr().IsLinkLocalUnicast() {
			continue
		}
		covering := remote.findCovering(prefix)
		if covering.Bits() > own.findCovering(prefix).Bits() && (covering != prefix || route.Metric < deviceMetric) {
			overrides = append(overrides, prefix)
		}
	}
	return sortPrefixes(overrides)
}

// selectSource returns a local address in one of prefixes, or an invalid one. As the preferred source of
// the routes to the device, it lets the gateway's own packets, such as ICMP errors, pass the forwarder's source check.
func (h *hostState) selectSource(family rtnl.Family, site, remote prefixSet) (source netip.Addr) {
	for _, link := range h.links {
		for _, address := range link.Addresses {
			prefix := newHostPrefix(address.Addr())
			isOwn := site.findCovering(prefix).Bits() > remote.findCovering(prefix).Bits()
			if !isOwn || rtnl.GetFamily(prefix) != family || !address.Addr().IsGlobalUnicast() {
				continue
			}
			if !h.isUplink[link.Index] {
				return address.Addr()
			}
			source = address.Addr()
		}
	}
	return source
}
