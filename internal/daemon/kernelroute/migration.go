package kernelroute

import (
	"maps"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/uplink"
	"pathmesh.example/pathmesh/internal/sys/rtnl"
)

// Release 0.3 had no setting lan, and trusted every interface that it did not take for an uplink. A gateway whose settings
// still lack it, and whose guard file that release wrote, selects its LANs once. The guard file then keeps them.

// LANSource says what declared the LANs of a Guard.
type LANSource string

// The sources.
const (
	LANSourceEarlierRelease LANSource = "" // which did not write the field
	LANSourceSettings       LANSource = "settings"
	LANSourceMigration      LANSource = "migration"
	// LANSourcePending is a migration that has found no LAN yet, because the gateway started before the network was configured.
	LANSourcePending LANSource = "pending"
	// LANSourceNone is a gateway without the setting that has nothing to migrate.
	LANSourceNone LANSource = "none"
)

// migrateLANs returns the LANs of a gateway whose settings declare none. previous may be nil.
func (h *hostState) migrateLANs(previous *Guard) ([]string, LANSource) {
	switch {
	case previous == nil || previous.LANSource == LANSourceSettings || previous.LANSource == LANSourceNone:
		return nil, LANSourceNone
	case previous.LANSource == LANSourceMigration:
		return previous.LANInterfaces, LANSourceMigration
	}
	if h.formerUplinks = previous.FormerUplinks; previous.LANSource == LANSourceEarlierRelease {
		h.formerUplinks = previous.Underlay.Interfaces
	}
	isLAN := make(map[string]bool)
	for _, name := range previous.LANInterfaces { // One that has no address now may be late at a boot.
		link, _ := uplink.Binding{Interface: name}.SelectLink(h.links)
		isLAN[name] = !h.hasDefaultRoute[link.Index]
	}
	for index := range h.findSiteLinks(previous) {
		isLAN[h.linkByIndex[index].Name] = true
	}
	for _, link := range h.links { // A VRRP backup has no address on its virtual interface.
		isLAN[link.Name] = isLAN[link.Name] || link.MacvlanParent != 0 && isLAN[h.linkByIndex[link.MacvlanParent].Name] && !h.hasDefaultRoute[link.Index]
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(isLAN)), func(name string) bool {
		link, exists := uplink.Binding{Interface: name}.SelectLink(h.links)
		wasUplink := slices.Contains(h.formerUplinks, name)
		return !isLAN[name] || wasUplink || h.cleartextPrefixes[name] != nil || exists && (link.IsLoopback || h.isBound(link))
	})
	if len(names) == 0 && len(h.cleartextPrefixes) == 0 && len(previous.Inventory.listOwnPrefixes()) > 0 {
		return nil, LANSourcePending
	}
	return names, LANSourceMigration
}

// findSiteLinks returns the indexes of the interfaces that have an address of the site, a route into it, or a
// subnet that took precedence over a remote prefix. An interface with a default route may be a carrier's, whose routes
// prove nothing. It needs such an address, or the route for exactly a prefix of the site. A summary suffices
// if no interface has such an address, because the site must be behind one.
func (h *hostState) findSiteLinks(previous *Guard) map[int]bool {
	own, isSiteLink := newPrefixSet(previous.Inventory.listOwnPrefixes()), make(map[int]bool)
	markLinks := func(route rtnl.Route, permitsDefaultRoute bool) {
		for _, nextHop := range route.NextHops {
			if permitsDefaultRoute || !h.hasDefaultRoute[nextHop.LinkIndex] {
				isSiteLink[nextHop.LinkIndex] = true
			}
		}
	}
	for _, link := range h.links {
		if h.hasSiteAddress(link.Index, own) {
			isSiteLink[link.Index] = true
		}
	}
	isOnSiteSubnet := len(isSiteLink) > 0
	for _, prefix := range slices.Concat(own.runs...) {
		if route, _ := h.lookupRoute(prefix); !config.IsDefaultRoute(route.Prefix) {
			markLinks(route, route.Prefix == prefix || !isOnSiteSubnet)
		}
	}
	for _, route := range h.allRoutes {
		if own.hasSpecificCover(route.Prefix) {
			markLinks(route, false)
		}
	}
	for _, local := range previous.Local {
		if route := h.bestRoutes[local.Prefix]; len(route.NextHops) > 0 && !route.NextHops[0].Gateway.IsValid() {
			markLinks(route, false)
		}
	}
	return isSiteLink
}
