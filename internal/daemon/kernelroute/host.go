package kernelroute

import (
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// hostReading is one reading of the host's interfaces and main routing table. It is immutable.
type hostReading struct {
	links       []uplink.Link
	linkByIndex map[int]uplink.Link
	device      uplink.Link // the TUN device; zero if it does not exist
	allRoutes   []rtnl.Route
	// bestRoutes holds the route with the lowest metric for each prefix. It omits routes to the device.
	bestRoutes map[netip.Prefix]rtnl.Route
	// routers holds the gateways of all routes by interface index, and hasDefaultRoute whether one of those routes is a default route.
	routers         map[int][]netip.Addr
	hasDefaultRoute map[int]bool
}

// readHost also returns the routes of the main table that have routeProtocol.
func readHost(conn *rtnl.Conn, deviceName string) (_ *hostReading, announced []rtnl.Entry, _ error) {
	links, err := uplink.ReadLinks()
	if err != nil {
		return nil, nil, err
	}
	routes, err := conn.ListMatchingRoutes(rtnl.MainTable, func(route rtnl.Route) bool {
		if route.Protocol == routeProtocol {
			announced = append(announced, rtnl.NewEntry(route))
		}
		return route.Protocol != routeProtocol
	})
	return newHostReading(links, routes, deviceName), announced, err
}

func newHostReading(links []uplink.Link, mainRoutes []rtnl.Route, deviceName string) *hostReading {
	reading := &hostReading{
		links: links, allRoutes: mainRoutes, linkByIndex: make(map[int]uplink.Link), bestRoutes: make(map[netip.Prefix]rtnl.Route),
		routers: make(map[int][]netip.Addr), hasDefaultRoute: make(map[int]bool),
	}
	for _, link := range links {
		reading.linkByIndex[link.Index] = link
		if link.Name == deviceName {
			reading.device = link
		}
	}
	for _, route := range mainRoutes {
		reading.addRoute(route)
	}
	return reading
}

func (r *hostReading) addRoute(route rtnl.Route) {
	if route.Type == rtnl.RouteUnicast && (len(route.NextHops) == 0 || route.NextHops[0].LinkIndex == r.device.Index) {
		return
	}
	if best, exists := r.bestRoutes[route.Prefix]; !exists || route.Metric < best.Metric {
		r.bestRoutes[route.Prefix] = route
	}
	for _, nextHop := range route.NextHops {
		index := nextHop.LinkIndex
		r.hasDefaultRoute[index] = r.hasDefaultRoute[index] || config.IsDefaultRoute(route.Prefix)
		if nextHop.Gateway.IsValid() && !slices.Contains(r.routers[index], nextHop.Gateway) {
			r.routers[index] = append(r.routers[index], nextHop.Gateway)
		}
	}
}

// lookupRoute returns the longest route that contains or equals prefix.
func (r *hostReading) lookupRoute(prefix netip.Prefix) (rtnl.Route, bool) {
	for length := prefix.Bits(); length >= 0; length-- {
		if route, exists := r.bestRoutes[netip.PrefixFrom(prefix.Addr(), length).Masked()]; exists {
			return route, true
		}
	}
	return rtnl.Route{}, false
}

func (r *hostReading) hasSiteAddress(linkIndex int, own prefixSet) bool {
	return slices.ContainsFunc(r.linkByIndex[linkIndex].Addresses, func(address netip.Prefix) bool {
		return own.hasSpecificCover(newHostPrefix(address.Addr()))
	})
}

func (r *hostReading) hasCarrier(nextHop rtnl.NextHop) bool {
	return r.linkByIndex[nextHop.LinkIndex].IsUp
}

func (r *hostReading) isWorking(route rtnl.Route) bool {
	return slices.ContainsFunc(route.NextHops, r.hasCarrier)
}

// selectNextHop returns the first next hop of route that has a carrier, or else its first.
func (r *hostReading) selectNextHop(route rtnl.Route) rtnl.NextHop {
	return route.NextHops[max(slices.IndexFunc(route.NextHops, r.hasCarrier), 0)]
}

// hostState is a hostReading with the declared roles of its interfaces. Here an uplink is any interface but a LAN, lo and the device.
type hostState struct {
	*hostReading
	deviceName        string
	bindings          []uplink.Binding
	bindUplink        func(*config.Uplink) uplink.Binding // see Options
	cleartextPrefixes map[string][]netip.Prefix           // see Options
	lanSource         LANSource
	// lanNames holds the declared LANs, including those that do not exist now, but not those of boundLANNames.
	lanNames []string
	// boundLANNames holds the declared LANs that have the address of an uplink's port, and therefore count as uplinks.
	boundLANNames []string
	formerUplinks []string // set by migrateLANs
	// wholeHost also has the interfaces of segmentLANs and the segments' devices, and segmentRoutes holds the routes through them.
	wholeHost     *hostReading
	segmentLANs   []SegmentLAN
	segmentRoutes []rtnl.Route
}

// newHostState takes the guard of the previous pass or process, or nil.
func newHostState(reading *hostReading, options Options, bindings []uplink.Binding, segmentLANs []SegmentLAN, previous *Guard) *hostState {
	h := &hostState{hostReading: reading, deviceName: options.DeviceName, bindings: bindings, cleartextPrefixes: options.CleartextPrefixes}
	h.bindUplink = options.BindUplink
	h.setSegmentLANs(segmentLANs)
	declaredNames := options.LANs
	if h.lanSource = LANSourceSettings; declaredNames == nil {
		declaredNames, h.lanSource = h.migrateLANs(previous)
	}
	for _, name := range slices.Sorted(slices.Values(declaredNames)) {
		if link, exists := (uplink.Binding{Interface: name}).SelectLink(h.links); exists && !link.IsLoopback && h.isBound(link) {
			h.boundLANNames = append(h.boundLANNames, name)
		} else {
			h.lanNames = append(h.lanNames, name)
		}
	}
	return h
}

// isBound reports whether the port of an uplink names link or one of its addresses.
func (h *hostState) isBound(link uplink.Link) bool {
	return slices.ContainsFunc(h.bindings, func(binding uplink.Binding) bool {
		_, isSelected := binding.SelectLink([]uplink.Link{link})
		return isSelected
	})
}

// isUplink also reports true for an interface that is newer than the reading.
func (h *hostState) isUplink(linkIndex int) bool {
	link := h.linkByIndex[linkIndex]
	_, isLAN := slices.BinarySearch(h.lanNames, link.Name)
	return !isLAN && !link.IsLoopback && linkIndex != h.device.Index
}

func (h *hostState) listUplinkNames() (names []string) {
	for _, link := range h.links {
		if h.isUplink(link.Index) {
			names = append(names, link.Name)
		}
	}
	return names
}

func (h *hostState) usesUplink(route rtnl.Route) bool {
	return slices.ContainsFunc(route.NextHops, func(nextHop rtnl.NextHop) bool { return h.isUplink(nextHop.LinkIndex) })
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
	return !h.isUplink(linkIndex) || slices.ContainsFunc(h.cleartextPrefixes[h.linkByIndex[linkIndex].Name], isCovering)
}

// findCoveringRoute returns the longest route that contains or equals prefix, one of the site's own, if it may carry decrypted packets.
//
// A default route must use a LAN with an address of the site, because it may otherwise lead to the Internet.
func (h *hostState) findCoveringRoute(prefix netip.Prefix, own prefixSet) (rtnl.Route, bool) {
	switch route, exists := h.lookupRoute(prefix); {
	case !exists:
		return route, false
	case route.Prefix == prefix || len(route.NextHops) == 0:
		return route, route.Prefix == prefix && (config.IsDefaultRoute(prefix) || !h.exposesPrefix(route, prefix))
	case config.IsDefaultRoute(route.Prefix):
		return route, h.hasSiteAddress(route.NextHops[0].LinkIndex, own) && !h.usesUplink(route)
	default:
		return route, !h.exposesPrefix(route, prefix)
	}
}

// listLANRoutes returns the routes that can take precedence over the mesh, such as that of a management subnet within a hub's summary.
// A route through an uplink never does: a carrier or its DHCP server can install one.
func (h *hostState) listLANRoutes() (routes []rtnl.Route) {
	for prefix, route := range h.bestRoutes {
		if !h.usesUplink(route) && !config.IsDefaultRoute(prefix) && !prefix.Addr().IsLinkLocalUnicast() {
			routes = append(routes, route)
		}
	}
	slices.SortFunc(routes, func(a, b rtnl.Route) int { return a.Prefix.Compare(b.Prefix) })
	return routes
}

// selectSource returns a local address of the site, or an invalid one. As the preferred source of the
// routes to the device, it lets the gateway's own packets, such as ICMP errors, pass the forwarder's source check.
func (h *hostState) selectSource(family rtnl.Family, site, remote prefixSet) (source netip.Addr) {
	for _, link := range h.links {
		for _, address := range link.Addresses {
			prefix := newHostPrefix(address.Addr())
			isOwn := site.findCovering(prefix).Bits() > remote.findCovering(prefix).Bits()
			if !isOwn || rtnl.GetFamily(prefix) != family || !address.Addr().IsGlobalUnicast() {
				continue
			}
			if !h.isUplink(link.Index) {
				return address.Addr()
			}
			source = address.Addr()
		}
	}
	return source
}
