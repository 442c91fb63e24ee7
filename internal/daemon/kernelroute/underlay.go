package kernelroute

import (
	"fmt"
	"iter"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
)

// Underlay identifies the host's own traffic on its uplinks.
type Underlay struct {
	Interfaces  []string       `json:"interfaces"`
	Subnets     []netip.Prefix `json:"subnets"`
	TunnelPorts []uint16       `json:"tunnel_ports"`
	// Overlaps lists the parts of Subnets that the mesh or a LAN has too. The host's packets to those are no underlay traffic.
	Overlaps []netip.Prefix `json:"overlaps,omitempty"`
	// OverlappedRouters lists the uplinks' routers within Overlaps, which still get DHCP, DNS and BGP.
	OverlappedRouters []netip.Prefix `json:"overlapped_routers,omitempty"`
}

// listNeighbors returns the addresses to which the host may send any packet by an uplink.
func (u Underlay) listNeighbors() []netip.Prefix {
	return config.SubtractPrefixes(u.Subnets, u.Overlaps)
}

func (u *Underlay) addOverlaps(overlaps []netip.Prefix, host *hostState) {
	for link, address := range host.iterateUplinkAddresses() {
		for _, router := range host.routers[link.Index] {
			if address.Contains(router) && slices.ContainsFunc(overlaps, newHostPrefix(router).Overlaps) {
				u.OverlappedRouters = append(u.OverlappedRouters, newHostPrefix(router))
			}
		}
	}
	u.Overlaps, u.OverlappedRouters = config.SortPrefixes(append(u.Overlaps, overlaps...)), config.SortPrefixes(u.OverlappedRouters)
}

// iterateUplinkAddresses yields each address of an uplink with the length of its subnet, except the link-local ones.
func (h *hostState) iterateUplinkAddresses() iter.Seq2[uplink.Link, netip.Prefix] {
	return func(yield func(uplink.Link, netip.Prefix) bool) {
		for _, link := range h.links {
			for _, address := range link.Addresses {
				if h.isUplink(link.Index) && !address.Addr().IsLinkLocalUnicast() && !yield(link, address) {
					return
				}
			}
		}
	}
}

func (h *hostState) listUplinkAddresses() (addresses []netip.Addr) {
	for _, address := range h.iterateUplinkAddresses() {
		addresses = append(addresses, address.Addr())
	}
	return addresses
}

// listUplinkHostRoutes returns the single addresses that the main table sends to an uplink, as DHCP clients do for a carrier's resolvers.
func (h *hostState) listUplinkHostRoutes() (addresses []netip.Prefix) {
	for prefix, route := range h.bestRoutes {
		if prefix.IsSingleIP() && h.usesUplink(route) {
			addresses = append(addresses, prefix)
		}
	}
	return config.SortPrefixes(addresses)
}

// describeUnderlay also returns an error for the first subnet of a carrier that overlaps another site's prefix.
func (h *hostState) describeUnderlay(active *config.Config, inventory Inventory) (underlay Underlay, overlapErr error) {
	for _, binding := range h.bindings {
		if binding.Interface != "" {
			underlay.Interfaces = append(underlay.Interfaces, binding.Interface)
		}
		if binding.Address.Port() != 0 {
			underlay.TunnelPorts = append(underlay.TunnelPorts, binding.Address.Port())
		}
	}
	var overlaps []netip.Prefix
	for link, address := range h.iterateUplinkAddresses() {
		underlay.Interfaces = append(underlay.Interfaces, link.Name)
		if address.Bits() == 0 {
			continue
		}
		subnet := address.Masked()
		remoteOverlaps := listRemoteOverlaps(subnet, active, inventory)
		if overlapErr == nil && len(remoteOverlaps) > 0 && (h.isBound(link) || len(h.routers[link.Index]) > 0) {
			overlapErr = fmt.Errorf("the subnet %v of interface %s overlaps the prefix %v of the mesh, so the host reaches only the router there; "+
				"renumber one of them", subnet, link.Name, remoteOverlaps[0])
		}
		underlay.Subnets = append(underlay.Subnets, subnet)
		overlaps = slices.Concat(overlaps, remoteOverlaps, listPermittedOverlaps(subnet, active), h.listLANOverlaps(subnet, inventory))
	}
	slices.Sort(underlay.Interfaces)
	slices.Sort(underlay.TunnelPorts)
	underlay.Interfaces, underlay.TunnelPorts = slices.Compact(underlay.Interfaces), slices.Compact(underlay.TunnelPorts)
	underlay.Subnets = config.SortPrefixes(underlay.Subnets)
	underlay.addOverlaps(overlaps, h)
	return underlay, overlapErr
}

// listRemoteOverlaps returns the remote prefixes that overlap subnet. It omits a hub's shorter prefix,
// which is a summary that commonly contains the carriers' private subnets too.
func listRemoteOverlaps(subnet netip.Prefix, active *config.Config, inventory Inventory) (overlaps []netip.Prefix) {
	for _, prefix := range inventory.Remote {
		if !prefix.Overlaps(subnet) || config.IsDefaultRoute(prefix) {
			continue
		}
		// withholdNewExemptions covers a prefix that only the guard file knows.
		known, owner, _ := active.LookupRoute(prefix)
		if prefix.Bits() >= subnet.Bits() || known == prefix && !slices.ContainsFunc(active.ListDestinationSites(owner), active.IsHub) {
			overlaps = append(overlaps, prefix)
		}
	}
	return overlaps
}

// listPermittedOverlaps returns the ranges that overlap subnet, and in which a site may announce a route at any time.
// They are not reported, because such a range is commonly much larger than its routes.
func listPermittedOverlaps(subnet netip.Prefix, active *config.Config) (overlaps []netip.Prefix) {
	for site := range active.InstalledSites() {
		for _, prefix := range site.PermittedPrefixes {
			if prefix.Overlaps(subnet) && !config.IsDefaultRoute(prefix) {
				overlaps = append(overlaps, prefix)
			}
		}
	}
	return overlaps
}

// listLANOverlaps returns the subnets of the LANs that belong to the site and overlap subnet.
func (h *hostState) listLANOverlaps(subnet netip.Prefix, inventory Inventory) (overlaps []netip.Prefix) {
	for _, link := range h.links {
		for _, address := range link.Addresses {
			if !h.isUplink(link.Index) && address.Overlaps(subnet) && slices.ContainsFunc(inventory.listOwnPrefixes(), address.Overlaps) {
				overlaps = append(overlaps, address.Masked())
			}
		}
	}
	return overlaps
}
