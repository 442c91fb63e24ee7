package kernelroute

import (
	"fmt"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/daemon/uplink"
)

// A wildcard port without an interface takes any default route. If that route's interface has an address of the site, it is either
// a LAN or a carrier that leased such an address, and nothing on the host tells which. It then gets the restrictions of both:
// no decrypted packet leaves by it, and that address exempts no packet of the host from the mesh.
// So does an interface that leads to the site, and by which a port on a loopback address reaches its peers.

func isWildcardPort(binding uplink.Binding) bool {
	return binding.Interface == "" && binding.Address.Addr().IsUnspecified()
}

// isInferredUplink reports whether link counts as an uplink of a wildcard or loopback port, although the settings do not show it to be one.
func (h *hostState) isInferredUplink(link uplink.Link) bool {
	isSelecting := func(binding uplink.Binding) bool {
		_, isSelected := binding.SelectLink([]uplink.Link{link})
		return isSelected
	}
	return h.isUplink[link.Index] && (slices.ContainsFunc(h.bindings, isWildcardPort) || h.loopbackPorts != nil) &&
		!slices.ContainsFunc(h.bindings, isSelecting) && h.cleartextPrefixes[link.Name] == nil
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
	return slices.DeleteFunc(slices.Clone(h.previous.LANInterfaces), func(name string) bool {
		link, _ := uplink.Binding{Interface: name}.SelectLink(h.links)
		if h.loopbackPorts != nil {
			return h.hasEndpointRoute[link.Index]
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

// leadsToSite reports whether link has an address of the site or, beside a loopback port, the best route to a part of its prefixes.
func (h *hostState) leadsToSite(link uplink.Link, own prefixSet) bool {
	return h.hasSiteAddress(link.Index, own) || h.loopbackPorts != nil && h.hasSiteRoute(link, own)
}

func (h *hostState) hasSiteRoute(link uplink.Link, own prefixSet) bool {
	for prefix, route := range h.bestRoutes {
		if len(route.NextHops) > 0 && route.NextHops[0].LinkIndex == link.Index && own.hasSpecificCover(prefix) {
			return true
		}
	}
	return false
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
