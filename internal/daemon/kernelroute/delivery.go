package kernelroute

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// Delivery describes how the host reaches the site's own prefixes and those of its services. It is immutable.
type Delivery struct {
	inventory Inventory
	// isRoutable tells for each of those prefixes whether a part of it is local, or has a permitted route on an interface with a carrier.
	isRoutable map[netip.Prefix]bool
	// isForwarded holds those that have a route through an interface other than loopback.
	isForwarded         map[netip.Prefix]bool
	isRoutableInSegment map[segmentPrefix]bool // for the site's services in the other segments
	segmentErr          error
	// diverted is a part of a LAN's subnet that a carrier's route takes, or invalid.
	diverted netip.Prefix
	// SettingErr says what is wrong with the setting lan, and OverlapErr which subnet of a carrier the mesh has too.
	SettingErr, OverlapErr error
	// ForwardingInterfaces lists, by family, the interfaces on which the kernel must forward.
	ForwardingInterfaces map[rtnl.Family][]string
	// lanNames lists, by family, the interfaces by which the site's packets arrive and leave.
	lanNames map[rtnl.Family][]string
	// UplinksWithoutIPv6Router lists the interfaces of IPv6 uplinks that have no route through a router.
	UplinksWithoutIPv6Router []string
}

// ForwardingFaults holds the families that the kernel does not forward.
type ForwardingFaults struct{ IPv4, IPv6 bool }

// CheckPrefix returns an error if the host is known to be unable to deliver to prefix. It returns nil if d is nil.
func (d *Delivery) CheckPrefix(prefix netip.Prefix, faults ForwardingFaults) error {
	if d == nil {
		return nil
	}
	if isRoutable, isKnown := d.isRoutable[prefix]; isKnown && !isRoutable {
		return fmt.Errorf("no working route to %v", prefix)
	}
	if d.isForwarded[prefix] && (prefix.Addr().Is4() && faults.IPv4 || prefix.Addr().Is6() && faults.IPv6) {
		return fmt.Errorf("forwarding to %v is off", prefix)
	}
	return nil
}

// CheckSitePrefixes returns an error if a carrier diverts the LAN's packets,
// or if the site has prefixes and none is routable. One alone may be a reserve or a summary.
func (d *Delivery) CheckSitePrefixes() error {
	if d.diverted.IsValid() {
		return fmt.Errorf("a route through an uplink takes %v from the LAN, so its packets are discarded; filter that route", d.diverted)
	}
	prefixes := d.inventory.Site
	if len(prefixes) == 0 || slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return d.isRoutable[prefix] }) {
		return nil
	}
	return fmt.Errorf("no working route to the site's prefix %v; the LAN is down, is missing from the setting lan, "+
		"or needs a route for that prefix; "+
		"one through an uplink needs forwarder.cleartext_routes", prefixes[0])
}

func (h *hostState) describeDelivery(active *config.Config, inventory Inventory) *Delivery {
	delivery := &Delivery{
		inventory: inventory, ForwardingInterfaces: make(map[rtnl.Family][]string), lanNames: make(map[rtnl.Family][]string),
		isRoutable: make(map[netip.Prefix]bool), isForwarded: make(map[netip.Prefix]bool),
	}
	own := newPrefixSet(inventory.listOwnPrefixes())
	for _, prefix := range inventory.listOwnPrefixes() {
		delivery.isRoutable[prefix] = false
		if route, ok := h.findCoveringRoute(prefix, own); ok {
			delivery.addRoute(h, prefix, route)
		}
	}
	for _, route := range h.bestRoutes {
		// Neither a subnet of the underlay nor a LAN within a default route shows that the shorter prefix is reachable.
		prefix := own.findCovering(route.Prefix)
		switch {
		case config.IsDefaultRoute(prefix):
		case h.exposesPrefix(route, route.Prefix):
			// The lowest prefix makes the message stable.
			if h.isWithinLAN(route.Prefix) && (!delivery.diverted.IsValid() || route.Prefix.Compare(delivery.diverted) < 0) {
				delivery.diverted = route.Prefix
			}
		default:
			delivery.addRoute(h, prefix, route)
		}
	}
	for _, link := range h.links {
		for _, address := range link.Addresses {
			hostPrefix := newHostPrefix(address.Addr())
			prefix := own.findCovering(hostPrefix)
			if !config.IsDefaultRoute(prefix) && link.IsUp && (prefix == hostPrefix || h.permitsCleartext(link.Index, hostPrefix)) {
				delivery.isRoutable[prefix] = true
			}
		}
	}
	for family, names := range delivery.ForwardingInterfaces {
		slices.Sort(names)
		delivery.lanNames[family] = slices.Concat(names, h.lanNames)
		delivery.ForwardingInterfaces[family] = append(names, h.deviceName)
	}
	delivery.SettingErr = h.checkLANSetting(delivery)
	_, delivery.OverlapErr = h.describeUnderlay(active, inventory)
	delivery.UplinksWithoutIPv6Router = h.listUplinksWithoutIPv6Router()
	return delivery
}

// checkLANSetting takes a delivery whose isRoutable is complete.
func (h *hostState) checkLANSetting(delivery *Delivery) error {
	ownPrefixes := delivery.inventory.listOwnPrefixes()
	if (h.lanSource == LANSourceNone || h.lanSource == LANSourcePending) && len(ownPrefixes) > 0 {
		return fmt.Errorf("the settings lack lan, so no packet is forwarded; list the interfaces that lead to the site, "+
			"as in 'lan: [{interface: NAME}]'; the host has %s", h.formatUplinks())
	}
	if len(h.boundLANNames) > 0 {
		return fmt.Errorf("interface %s is in lan, but has the address of an uplink, so no decrypted packet leaves by it; "+
			"if it is both, list it in forwarder.cleartext_routes instead", h.boundLANNames[0])
	}
	for link, address := range h.iterateUplinkAddresses() {
		for _, prefix := range ownPrefixes {
			if !delivery.isRoutable[prefix] && !config.IsDefaultRoute(prefix) && prefix.Contains(address.Addr()) && !h.isBound(link) {
				return fmt.Errorf("interface %s has an address of the site's prefix %v, but is not in lan, so no packet is forwarded by it", link.Name, prefix)
			}
		}
	}
	return nil
}

// formatUplinks names each interface that is no LAN, with its first address.
func (h *hostState) formatUplinks() string {
	var descriptions []string
	for _, link := range h.links {
		if h.isUplink(link.Index) && len(link.Addresses) > 0 {
			descriptions = append(descriptions, fmt.Sprintf("%s (%v)", link.Name, link.Addresses[0]))
		} else if h.isUplink(link.Index) {
			descriptions = append(descriptions, link.Name)
		}
	}
	return strings.Join(descriptions, ", ")
}

func (h *hostState) isWithinLAN(prefix netip.Prefix) bool {
	return slices.ContainsFunc(h.links, func(link uplink.Link) bool {
		return !h.isUplink(link.Index) &&
			slices.ContainsFunc(link.Addresses, func(address netip.Prefix) bool { return config.CoversPrefix(address.Masked(), prefix) })
	})
}

func (d *Delivery) addRoute(host *hostState, prefix netip.Prefix, route rtnl.Route) {
	if host.isWorking(route) {
		d.isRoutable[prefix] = true
	}
	family := rtnl.GetFamily(prefix)
	for _, nextHop := range route.NextHops {
		link := host.linkByIndex[nextHop.LinkIndex]
		if link.IsLoopback {
			continue
		}
		d.isForwarded[prefix] = true
		if !slices.Contains(d.ForwardingInterfaces[family], link.Name) {
			d.ForwardingInterfaces[family] = append(d.ForwardingInterfaces[family], link.Name)
		}
	}
}

func (h *hostState) listUplinksWithoutIPv6Router() (names []string) {
	for _, binding := range h.bindings {
		link, ok := binding.SelectLink(h.links)
		if ok && link.IsUp && binding.Address.Addr().Is6() && !slices.ContainsFunc(h.routers[link.Index], netip.Addr.Is6) {
			names = append(names, link.Name)
		}
	}
	return names
}
