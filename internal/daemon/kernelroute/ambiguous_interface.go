package kernelroute

import (
	"fmt"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// A wildcard port without an interface takes any default route. If that route's interface has an address of the site, it is either
// a LAN or a carrier that leased such an address, and nothing on the host tells which. It then gets the restrictions of both:
// no decrypted packet leaves by it, and that address exempts no packet of the host from the mesh.
// So does an interface that leads to the site, and by which a port on a loopback address reaches its peers.

// maxAbsentLANCount limits the former LANs whose interface does not exist. One may be late at boot, but those of containers never return.
const maxAbsentLANCount = 64

func isWildcardPort(binding uplink.Binding) bool {
	return binding.Interface == "" && binding.Address.Addr().IsUnspecified()
}

// isInferredUplink reports whether link counts as an uplink of a wildcard or loopback port, although the settings do not show it to be one.
func (h *hostState) isInferredUplink(link uplink.Link) bool {
	return h.isUplink[link.Index] && (slices.ContainsFunc(h.bindings, isWildcardPort) || h.loopbackPorts != nil) &&
		!h.isBoundLink(link) && h.cleartextPrefixes[link.Name] == nil
}

// isBoundLink reports whether a binding names link or one of its addresses.
func (h *hostState) isBoundLink(link uplink.Link) bool {
	return slices.ContainsFunc(h.bindings, func(binding uplink.Binding) bool {
		_, isSelected := binding.SelectLink([]uplink.Link{link})
		return isSelected
	})
}

func (h *hostState) isAmbiguousAddress(link uplink.Link, address netip.Addr, own prefixSet) bool {
	return own.hasSpecificCover(newHostPrefix(address)) && h.isInferredUplink(link)
}

// listRetainedLANs returns the names of the former LANs that no port has shown to be anything else. For a wildcard port, those
// are the ambiguous ones, and those without an address, as at boot. So one becomes a LAN again once the port takes another route.
func (h *hostState) listRetainedLANs(own prefixSet) []string {
	if h.previous == nil {
		return nil
	}
	absentCount := 0
	for _, name := range h.previous.LANInterfaces {
		if _, exists := (uplink.Binding{Interface: name}).SelectLink(h.links); !exists {
			absentCount++
		}
	}
	return slices.DeleteFunc(slices.Clone(h.previous.LANInterfaces), func(name string) bool {
		link, exists := uplink.Binding{Interface: name}.SelectLink(h.links)
		if !exists && absentCount > maxAbsentLANCount {
			return true
		}
		if h.tracksTransitLinks {
			return exists && (h.hasEndpointRoute[link.Index] || h.isBoundLink(link))
		}
		if !slices.ContainsFunc(h.bindings, isWildcardPort) {
			return true
		}
		if h.hasSiteAddress(link.Index, own) {
			return !h.isInferredUplink(link)
		}
		return slices.ContainsFunc(link.Addresses, func(address netip.Prefix) bool { return address.Addr().IsGlobalUnicast() })
	})
}

// markFormerLANs keeps a former LAN from being exempt while it does not lead to the site, because a carrier can have passed for a LAN.
// A default route then makes it an uplink. It stays among the LANs, so it is released when it leads to the site again.
func (h *hostState) markFormerLANs() {
	if h.previous == nil || !h.tracksTransitLinks {
		return
	}
	own := newPrefixSet(h.previous.Inventory.listOwnPrefixes())
	countsDefaultRoutes := h.loopbackPorts != nil || h.isAddressMissing
	for _, link := range h.links {
		if !slices.Contains(h.previous.LANInterfaces, link.Name) || h.hasSiteAddress(link.Index, own) {
			continue
		}
		isCandidate := slices.Contains(h.previous.Underlay.Interfaces, link.Name) || countsDefaultRoutes && h.hasDefaultRoute(link)
		if isCandidate && !h.hasSiteRoute(link, own) && !h.hasSummaryRoute(link, own) {
			h.isUplink[link.Index] = true
		}
	}
}

func (h *hostState) hasDefaultRoute(link uplink.Link) bool {
	for prefix, route := range h.bestRoutes {
		if config.IsDefaultRoute(prefix) && (usesLink(route.NextHops, link) || usesLink(h.backupNextHops[prefix], link)) {
			return true
		}
	}
	return false
}

// leadsToSite reports whether link has an address of the site or, as a transit link, the best route to a part of its prefixes.
// While an uplink's address is missing, such a route may be from that uplink's new interface. A summary counts only while no
// default route makes an uplink, because a loopback port's backup carrier has one too.
func (h *hostState) leadsToSite(link uplink.Link, own prefixSet) bool {
	switch {
	case h.hasSiteAddress(link.Index, own):
		return true
	case h.loopbackPorts != nil:
		return h.hasSiteRoute(link, own)
	}
	return h.tracksTransitLinks && !h.isAddressMissing && (h.hasSiteRoute(link, own) || h.hasSummaryRoute(link, own))
}

func (h *hostState) hasSiteRoute(link uplink.Link, own prefixSet) bool {
	for prefix, route := range h.bestRoutes {
		if usesLink(route.NextHops, link) && own.hasSpecificCover(prefix) {
			return true
		}
	}
	return false
}

// hasSummaryRoute reports whether link has the longest route that contains one of the site's prefixes, other than a default route.
func (h *hostState) hasSummaryRoute(link uplink.Link, own prefixSet) bool {
	for prefix := range own.members {
		if route, _ := h.findCoveringRoute(prefix, own); usesLink(route.NextHops, link) && !config.IsDefaultRoute(route.Prefix) {
			return true
		}
	}
	return false
}

func usesLink(nextHops []rtnl.NextHop, link uplink.Link) bool {
	return slices.ContainsFunc(nextHops, func(nextHop rtnl.NextHop) bool { return nextHop.LinkIndex == link.Index })
}

// checkInterfaceRoles returns an error for the first ambiguous interface.
func (h *hostState) checkInterfaceRoles(own prefixSet) error {
	for _, link := range h.links {
		switch {
		case !h.isInferredUplink(link) || !h.leadsToSite(link, own):
		case h.loopbackPorts != nil:
			return fmt.Errorf("interface %s leads both to the site and to the peers of the uplink at %v, so no decrypted packet leaves by it; "+
				"if it is the LAN, list it in forwarder.cleartext_routes", link.Name, h.bindings[h.loopbackPorts[0]].Address)
		default:
			return fmt.Errorf("interface %s has an address of the site and may carry the uplink with listen %v, so no decrypted packet leaves by it; "+
				"set that uplink's interface in the settings", link.Name, h.bindings[slices.IndexFunc(h.bindings, isWildcardPort)].Address)
		}
	}
	return nil
}
