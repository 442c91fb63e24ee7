package kernelroute

import (
	"cmp"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// hostOptions gives the host's interfaces their roles.
type hostOptions struct {
	deviceName        string
	bindings          []uplink.Binding
	cleartextPrefixes map[string][]netip.Prefix // see Options
	isSiteAddress     func(netip.Addr) bool     // nil without a configuration
	isSitePrefix      func(netip.Prefix) bool   // likewise
	// listPeerEndpoints returns those that the uplink with a binding's index can reach. It is nil without a configuration.
	listPeerEndpoints func(bindingIndex int) []netip.Addr
	// sourceTables holds the result of readSourceTables for each loopback port, by the binding's index.
	sourceTables map[int]map[uint32]routeTable
	// previous has the interfaces' former roles. It may be nil.
	previous *Guard
	// isCatchingUp is set if bindings may lack uplinks, because their configuration is outdated.
	isCatchingUp bool
}

// hostState is one reading of the host's interfaces and main routing table.
type hostState struct {
	hostOptions
	links       []uplink.Link
	linkByIndex map[int]uplink.Link
	isUplink    map[int]bool // by interface index
	// loopbackPorts holds the indexes of the bindings whose address is on no carrier's interface.
	loopbackPorts []int
	// isAddressMissing is set if no interface has the address of a binding, which may be a loopback address.
	isAddressMissing bool
	// tracksTransitLinks is set if a missing or a loopback address is what can make uplinks of the interfaces with a default route.
	tracksTransitLinks bool
	// hasEndpointRoute holds, by interface index, whether those reach a peer by a route other than a default route.
	hasEndpointRoute map[int]bool
	hasIPv6Router    map[int]bool // by interface index
	device           uplink.Link  // the TUN device; zero if it does not exist
	// retainedUplinks names the uplinks of previous that still count, including interfaces that do not exist now.
	retainedUplinks []string
	// bestRoutes holds the route with the lowest metric for each prefix. It omits routes to the device.
	bestRoutes routeTable
	// backupNextHops holds the next hops of the other routes for those prefixes.
	backupNextHops map[netip.Prefix][]rtnl.NextHop
	// installedRoutes are the routes of the main table that have routeProtocol.
	installedRoutes []rtnl.Route
}

func readHostState(conn *rtnl.Conn, options hostOptions) (*hostState, error) {
	links, err := uplink.ReadLinks()
	if err != nil {
		return nil, err
	}
	routes, err := conn.ListRoutes(rtnl.MainTable)
	if err != nil {
		return nil, err
	}
	options.sourceTables = make(map[int]map[uint32]routeTable)
	for _, index := range (&hostState{hostOptions: options, links: links}).listLoopbackPorts(routes) {
		options.sourceTables[index], err = readSourceTables(conn, options.bindings[index].Address.Addr(), options.listPeerEndpoints(index))
		if err != nil {
			return nil, err
		}
	}
	return newHostState(links, routes, options), nil
}

func newHostState(links []uplink.Link, mainRoutes []rtnl.Route, options hostOptions) *hostState {
	host := &hostState{
		hostOptions: options, links: links, hasIPv6Router: make(map[int]bool), backupNextHops: make(map[netip.Prefix][]rtnl.NextHop),
		hasEndpointRoute: make(map[int]bool),
		linkByIndex:      make(map[int]uplink.Link), isUplink: make(map[int]bool), bestRoutes: make(routeTable),
	}
	for _, link := range links {
		host.linkByIndex[link.Index] = link
		if link.Name == options.deviceName {
			host.device = link
		}
	}
	host.loopbackPorts = host.listLoopbackPorts(mainRoutes)
	isLAN := host.findLANs(mainRoutes)
	isCandidate := host.resolveBindings(mainRoutes, isLAN)
	for _, route := range mainRoutes {
		host.addRoute(route, isCandidate)
	}
	host.markPreferredUplinks()
	host.markEndpointRoutes(isLAN)
	host.markFormerLANs()
	return host
}

// resolveBindings marks the interfaces of the bindings as uplinks. It returns, by index, those that a default route makes uplinks too.
func (h *hostState) resolveBindings(mainRoutes []rtnl.Route, isLAN map[int]bool) (isCandidate map[int]bool) {
	// A port with no interface of its own can use any that has a default route.
	unboundPortCount, hasLoopbackPort := 0, h.loopbackPorts != nil
	if len(h.bindings) == 0 {
		unboundPortCount = 1
	}
	for _, binding := range h.bindings {
		switch link, ok := binding.SelectLink(h.links); {
		case ok && !link.IsLoopback:
			h.isUplink[link.Index] = true
		case binding.Interface != "", ok && binding.DependsOnLinks():
		case !ok && binding.DependsOnLinks() && h.previous != nil:
			h.isAddressMissing = true
		default:
			unboundPortCount++
		}
	}
	isAddressPort := func(binding uplink.Binding) bool { return binding.Interface == "" && binding.DependsOnLinks() }
	h.tracksTransitLinks = hasLoopbackPort || unboundPortCount == 0 && slices.ContainsFunc(h.bindings, isAddressPort)
	h.retainedUplinks = h.listRetainedUplinks()
	isCandidate = make(map[int]bool)
	mayUseLAN := unboundPortCount > 0 && h.countUnboundUplinks(mainRoutes) < unboundPortCount
	for _, link := range h.links {
		isCandidate[link.Index] = mayUseLAN || unboundPortCount > 0 && !h.isKnownLAN(link) || hasLoopbackPort && !isLAN[link.Index] ||
			h.isAddressMissing && !slices.Contains(h.previous.LANInterfaces, link.Name)
		if slices.Contains(h.retainedUplinks, link.Name) {
			h.isUplink[link.Index] = true
		}
	}
	return isCandidate
}

// markPreferredUplinks marks the interfaces of the default route that a wildcard port takes, whatever their addresses.
func (h *hostState) markPreferredUplinks() {
	for _, binding := range h.bindings {
		if binding.DependsOnLinks() {
			continue
		}
		for _, wildcard := range []netip.Addr{netip.IPv4Unspecified(), netip.IPv6Unspecified()} {
			if wildcard.Is4() || !binding.Address.Addr().Is4() {
				for _, nextHop := range h.bestRoutes[netip.PrefixFrom(wildcard, 0)].NextHops {
					h.isUplink[nextHop.LinkIndex] = true
				}
			}
		}
	}
}

// isKnownLAN reports whether link was a LAN, or has an address of the site and has not been an uplink, which a carrier could give one.
func (h *hostState) isKnownLAN(link uplink.Link) bool {
	if h.previous != nil && slices.Contains(h.previous.LANInterfaces, link.Name) {
		return true
	}
	return (h.previous == nil || !slices.Contains(h.previous.Underlay.Interfaces, link.Name)) &&
		h.isSiteAddress != nil && slices.ContainsFunc(link.Addresses, func(address netip.Prefix) bool { return h.isSiteAddress(address.Addr()) })
}

// countUnboundUplinks returns the number of interfaces, other than a LAN, that no binding selects and that have or had a default route.
func (h *hostState) countUnboundUplinks(mainRoutes []rtnl.Route) int {
	names := make(map[string]bool)
	for _, name := range h.retainedUplinks {
		names[name] = true
	}
	for _, route := range mainRoutes {
		for _, nextHop := range route.NextHops {
			if link, exists := h.linkByIndex[nextHop.LinkIndex]; exists && config.IsDefaultRoute(route.Prefix) && !h.isKnownLAN(link) {
				names[link.Name] = true
			}
		}
	}
	for _, binding := range h.bindings {
		link, _ := binding.SelectLink(h.links)
		delete(names, cmp.Or(binding.Interface, link.Name))
	}
	delete(names, h.deviceName)
	return len(names)
}

// listRetainedUplinks returns the names of the former uplinks that still count. An interface that has lost its address, its default
// route or its inventory entry still leads to a carrier. So only one that an address of the site shows to be a LAN is released.
// So is a former LAN, which markFormerLANs judges anew.
func (h *hostState) listRetainedUplinks() []string {
	if h.previous == nil {
		return nil
	}
	own := newPrefixSet(h.previous.Inventory.listOwnPrefixes())
	return slices.DeleteFunc(slices.Clone(h.previous.Underlay.Interfaces), func(name string) bool {
		link, exists := uplink.Binding{Interface: name}.SelectLink(h.links)
		isLAN := h.hasSiteAddress(link.Index, own) && !h.isAddressMissing || h.tracksTransitLinks && slices.Contains(h.previous.LANInterfaces, name)
		return !h.isCatchingUp && exists && isLAN && h.cleartextPrefixes[name] == nil
	})
}

func (h *hostState) addRoute(route rtnl.Route, isUplinkCandidate map[int]bool) {
	if route.Protocol == routeProtocol {
		h.installedRoutes = append(h.installedRoutes, route)
		return
	}
	// An interface that is newer than h.links may be an uplink. Its notification causes another pass.
	if slices.ContainsFunc(route.NextHops, func(nextHop rtnl.NextHop) bool { return h.linkByIndex[nextHop.LinkIndex].Index != nextHop.LinkIndex }) {
		return
	}
	if route.Type == rtnl.RouteUnicast && (len(route.NextHops) == 0 || route.NextHops[0].LinkIndex == h.device.Index) {
		return
	}
	backup := route
	if best, exists := h.bestRoutes[route.Prefix]; !exists || route.Metric < best.Metric {
		h.bestRoutes[route.Prefix], backup = route, best
	}
	if len(backup.NextHops) > 0 {
		h.backupNextHops[route.Prefix] = append(h.backupNextHops[route.Prefix], backup.NextHops...)
	}
	for _, nextHop := range route.NextHops {
		if isUplinkCandidate[nextHop.LinkIndex] && config.IsDefaultRoute(route.Prefix) {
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

// exposesPrefix reports whether route would send the decrypted packets for prefix to an uplink that the settings do not permit.
// A route's protocol does not show that an operator wrote it: DHCP clients install a carrier's routes as "boot" or "static".
func (h *hostState) exposesPrefix(route rtnl.Route, prefix netip.Prefix) bool {
	return slices.ContainsFunc(route.NextHops, func(nextHop rtnl.NextHop) bool { return !h.permitsCleartext(nextHop.LinkIndex, prefix) })
}

func (h *hostState) permitsCleartext(linkIndex int, prefix netip.Prefix) bool {
	isCovering := func(permitted netip.Prefix) bool {
		return permitted.Bits() <= prefix.Bits() && permitted.Overlaps(prefix)
	}
	return !h.isUplink[linkIndex] || slices.ContainsFunc(h.cleartextPrefixes[h.linkByIndex[linkIndex].Name], isCovering)
}

// listRouteInterfaces returns the names of the interfaces, other than uplinks, that have a route for exactly prefix. It never returns nil.
func (h *hostState) listRouteInterfaces(prefix netip.Prefix) []string {
	names := []string{}
	for _, nextHop := range slices.Concat(h.bestRoutes[prefix].NextHops, h.backupNextHops[prefix]) {
		if link, exists := h.linkByIndex[nextHop.LinkIndex]; exists && !h.isUplink[link.Index] {
			names = append(names, link.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (h *hostState) listLANInterfaces(own prefixSet) []string {
	names := h.listRetainedLANs(own)
	for _, link := range h.links {
		if !h.isUplink[link.Index] && h.leadsToSite(link, own) {
			names = append(names, link.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (h *hostState) hasSiteAddress(linkIndex int, own prefixSet) bool {
	return slices.ContainsFunc(h.linkByIndex[linkIndex].Addresses, func(address netip.Prefix) bool {
		return own.hasSpecificCover(newHostPrefix(address.Addr()))
	})
}

func (h *hostState) hasCarrier(nextHop rtnl.NextHop) bool {
	return h.linkByIndex[nextHop.LinkIndex].IsUp
}

func (h *hostState) isWorking(route rtnl.Route) bool {
	return slices.ContainsFunc(route.NextHops, h.hasCarrier)
}

// selectNextHop returns the first next hop of route that has a carrier, or else its first.
func (h *hostState) selectNextHop(route rtnl.Route) rtnl.NextHop {
	return route.NextHops[max(slices.IndexFunc(route.NextHops, h.hasCarrier), 0)]
}

func (h *hostState) describeUnderlay(own prefixSet) Underlay {
	underlay := Underlay{Interfaces: slices.Clone(h.retainedUplinks)}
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
			switch {
			case address.Addr().IsLinkLocalUnicast() || address.Bits() == 0:
			case h.isAmbiguousAddress(link, address.Addr(), own):
				underlay.AmbiguousSubnets = append(underlay.AmbiguousSubnets, address.Masked())
			default:
				underlay.Subnets = append(underlay.Subnets, address.Masked())
			}
		}
	}
	slices.Sort(underlay.Interfaces)
	slices.Sort(underlay.TunnelPorts)
	underlay.Interfaces, underlay.TunnelPorts = slices.Compact(underlay.Interfaces), slices.Compact(underlay.TunnelPorts)
	underlay.Subnets, underlay.AmbiguousSubnets = config.SortPrefixes(underlay.Subnets), config.SortPrefixes(underlay.AmbiguousSubnets)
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

// listUplinkHostRoutes returns the single addresses within prefixes that the main table sends to an uplink.
func (h *hostState) listUplinkHostRoutes(prefixes prefixSet) (addresses []netip.Prefix) {
	for prefix, route := range h.bestRoutes {
		if prefix.IsSingleIP() && h.usesUplink(route) && prefixes.findCovering(prefix).IsValid() {
			addresses = append(addresses, prefix)
		}
	}
	return config.SortPrefixes(addresses)
}

// findCoveringRoute returns the longest route that contains or equals prefix, one of the site's own, if it may carry decrypted packets.
//
// A default route must use a LAN with an address of the site, because it may otherwise lead to the Internet.
func (h *hostState) findCoveringRoute(prefix netip.Prefix, own prefixSet) (rtnl.Route, bool) {
	for length := prefix.Bits(); length >= 0; length-- {
		route, exists := h.bestRoutes[netip.PrefixFrom(prefix.Addr(), length).Masked()]
		if !exists {
			continue
		}
		if length == prefix.Bits() || len(route.NextHops) == 0 {
			return route, length == prefix.Bits() && (config.IsDefaultRoute(prefix) || !h.exposesPrefix(route, prefix))
		}
		if config.IsDefaultRoute(route.Prefix) {
			return route, h.hasSiteAddress(route.NextHops[0].LinkIndex, own) && !h.usesUplink(route)
		}
		return route, !h.exposesPrefix(route, prefix)
	}
	return rtnl.Route{}, false
}

// listOverrides returns the prefixes of the routes that take precedence over a remote prefix, such as a management
// subnet within a hub's summary. A route through an uplink never does: a carrier or its DHCP server can install one.
func (h *hostState) listOverrides(remote, own prefixSet) (overrides []netip.Prefix) {
	for prefix, route := range h.bestRoutes {
		if h.usesUplink(route) || config.IsDefaultRoute(prefix) || prefix.Addr().IsLinkLocalUnicast() {
			continue
		}
		covering := remote.findCovering(prefix)
		if covering.Bits() > own.findCovering(prefix).Bits() && (covering != prefix || route.Metric < deviceMetric) {
			overrides = append(overrides, prefix)
		}
	}
	return config.SortPrefixes(overrides)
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
