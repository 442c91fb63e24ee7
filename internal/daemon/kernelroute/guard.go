// Package kernelroute makes the kernel send the mesh's prefixes to the TUN device, and never to an uplink.
//
// The rules, the routes and the filter that discard packets are called the guard. They need neither the device nor the
// process, so they stay after a crash, and a file restores them at boot. Data flows one way:
//
//	host.go       the host's interfaces and main routing table, with the LANs that the settings or migration.go declare
//	underlay.go   the host's own traffic on the other interfaces
//	inventory.go  the address space of a configuration, and the prefixes that it does not stand for
//	guard.go      all combined into a Guard, which guard_file.go stores
//	layout.go     a Guard as kernel rules and routes
//	filter.go     a Guard as the packet filter that backs them up against other programs' rules
//	segment*.go   the same three steps for the segments other than the default one
//	apply.go      changes the kernel to match, in an order that opens no gap
//	kernel.go     does all that once, at boot
//	installer.go  repeats it after every change of the configuration or the host
//	announcer.go  then updates the routes that a routing daemon announces to the LAN
//	learned.go    and those for the learned prefixes that lie within a local one
//
// foreign_rules.go and delivery.go report what keeps packets from passing.
package kernelroute

import (
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
)

// Guard is everything that determines the rules and the discarding routes.
type Guard struct {
	Format    int       `json:"format"`
	Inventory Inventory `json:"inventory"`
	// LANInterfaces are the only ones, besides lo and the device, by which any packet may leave.
	LANInterfaces []string     `json:"lan_interfaces,omitempty"`
	LANSource     LANSource    `json:"lan_source"`
	SegmentLANs   []SegmentLAN `json:"segment_lans,omitempty"`
	Tracking      Tracking     `json:"tracking,omitzero"`
	// FormerUplinks are those of the earlier release, while LANSource is LANSourcePending.
	FormerUplinks []string `json:"former_uplinks,omitempty"`
	// Shared lists the remote prefixes that also contain addresses of the underlay. The address space is always treated like those.
	Shared   []netip.Prefix `json:"shared"`
	Local    []LocalPrefix  `json:"local"`
	Underlay Underlay       `json:"underlay"`
	// SharedLocal lists the prefixes of the site and its services that contain addresses of the underlay.
	SharedLocal []netip.Prefix `json:"shared_local,omitempty"`
	// SharedEndpoints lists the addresses of uplinks, of any site, within Shared, SharedLocal or the address space.
	SharedEndpoints []netip.Prefix `json:"shared_endpoints,omitempty"`
	// SharedResolvers lists the addresses within Shared or SharedLocal that have a host route through an uplink.
	SharedResolvers []netip.Prefix `json:"shared_resolvers,omitempty"`
	// SpaceResolvers lists such addresses in the unassigned part of the address space. They also bypass its route to the device.
	SpaceResolvers []netip.Prefix `json:"space_resolvers,omitempty"`
	// Permitted holds the site's permitted_prefixes. DeviceName is empty if there are none.
	Permitted  []netip.Prefix `json:"permitted,omitempty"`
	DeviceName string         `json:"device_name,omitempty"`
}

// LocalPrefix is a part of the guarded addresses that the main table delivers.
type LocalPrefix struct {
	Prefix netip.Prefix `json:"prefix"`
	// MinRouteLength excludes the shorter routes that remain when the LAN is down, such as an uplink's default route.
	MinRouteLength int `json:"min_route_length"`
}

// guardBuilder holds the prefixes of the Inventory of a Guard as sets.
type guardBuilder struct {
	*Guard
	host                  *hostState
	own, discarded, space prefixSet
}

// newGuard returns the Guard for inventory on host. endpoints are the underlay addresses of all sites. active may be older than inventory.
func newGuard(active *config.Config, inventory Inventory, endpoints []netip.Addr, host *hostState) *Guard {
	inventory.Exposed = inventory.listExposedPrefixes(host.cleartextPrefixes)
	b := guardBuilder{
		Guard: &Guard{Format: guardFileFormat, Inventory: inventory, LANInterfaces: host.lanNames, LANSource: host.lanSource},
		host:  host, own: newPrefixSet(inventory.listOwnPrefixes()),
		discarded: inventory.newDiscardedSet(), space: newPrefixSet(inventory.listSpacePrefixes()),
	}
	b.SegmentLANs = host.segmentLANs
	if host.lanSource == LANSourcePending {
		b.FormerUplinks = host.formerUplinks
	}
	b.Underlay, _ = host.describeUnderlay(active, inventory)
	b.addSharedPrefixes(slices.Concat(endpoints, host.listUplinkAddresses()))
	b.addResolvers(active)
	b.addOwnPrefixes()
	b.addLANRoutes()
	if site := active.Site(inventory.SiteID); site != nil && len(site.PermittedPrefixes) > 0 {
		b.Permitted, b.DeviceName = site.PermittedPrefixes, host.deviceName
	}
	return b.Guard
}

// withholdNewExemptions removes the exemptions within guarded addresses that previous, which may be nil, lacks. A gateway that is
// catching up cannot tell whether a site has those addresses: its configuration is old, and its guard file omits most prefixes.
func (g *Guard) withholdNewExemptions(previous *Guard, host *hostState) {
	if previous == nil {
		previous = new(Guard)
	}
	g.SpaceResolvers = slices.DeleteFunc(g.SpaceResolvers, func(resolver netip.Prefix) bool {
		return !slices.Contains(previous.SpaceResolvers, resolver)
	})
	if len(g.SpaceResolvers) == 0 {
		g.SpaceResolvers = nil // as in a file
	}
	added := config.SubtractPrefixes(g.Underlay.listNeighbors(), previous.Underlay.listNeighbors())
	if len(added) == 0 {
		return
	}
	guarded := slices.DeleteFunc(slices.Concat(g.Inventory.AddressSpace, g.Inventory.Remote), config.IsDefaultRoute)
	g.Underlay.addOverlaps(config.SubtractPrefixes(added, config.SubtractPrefixes(added, guarded)), host)
}

func (b guardBuilder) addSharedPrefixes(underlayAddresses []netip.Addr) {
	// Most of the thousands of endpoints are outside these, which a binary search shows several times faster than the sets.
	guarded := slices.Concat(b.Inventory.AddressSpace, b.Inventory.listOwnPrefixes())
	for _, run := range b.discarded.runs {
		guarded = appendOutermost(guarded, run, b.Inventory.AddressSpace)
	}
	guarded = config.SubtractPrefixes(slices.DeleteFunc(guarded, config.IsDefaultRoute), nil)
	for _, address := range underlayAddresses {
		index, isFirst := slices.BinarySearchFunc(guarded, address, func(prefix netip.Prefix, address netip.Addr) int {
			return prefix.Addr().Compare(address)
		})
		if !isFirst && (index == 0 || !guarded[index-1].Contains(address)) {
			continue
		}
		endpoint := newHostPrefix(address)
		isGuarded := b.space.hasSpecificCover(endpoint)
		if b.own.hasSpecificCover(endpoint) {
			b.SharedLocal, isGuarded = append(b.SharedLocal, b.own.findCovering(endpoint)), true
		}
		for prefix := range b.discarded.iterateCovering(endpoint) {
			if !config.IsDefaultRoute(prefix) {
				b.Shared, isGuarded = append(b.Shared, prefix), true
			}
		}
		if isGuarded {
			b.SharedEndpoints = append(b.SharedEndpoints, endpoint)
		}
	}
	b.SharedLocal, b.Shared = config.SortPrefixes(b.SharedLocal), config.SortPrefixes(b.Shared)
	b.SharedEndpoints = config.SortPrefixes(b.SharedEndpoints)
}

func (b guardBuilder) addResolvers(active *config.Config) {
	shared := newPrefixSet(slices.Concat(b.Shared, b.SharedLocal))
	for _, resolver := range b.host.listUplinkHostRoutes() {
		assigned, _, _ := active.LookupRoute(resolver)
		if shared.hasSpecificCover(resolver) {
			b.SharedResolvers = append(b.SharedResolvers, resolver)
		} else if config.IsDefaultRoute(assigned) && b.isUnlistedSpace(resolver) {
			b.SpaceResolvers = append(b.SpaceResolvers, resolver)
		}
	}
}

// isUnlistedSpace reports whether the address space guards prefix, and no prefix of the Inventory does.
func (b guardBuilder) isUnlistedSpace(prefix netip.Prefix) bool {
	return b.space.hasSpecificCover(prefix) && !b.own.hasSpecificCover(prefix) && !b.discarded.hasSpecificCover(prefix)
}

func (b guardBuilder) addOwnPrefixes() {
	for _, prefix := range b.Inventory.listOwnPrefixes() {
		if config.IsDefaultRoute(prefix) {
			continue // The site is the mesh's exit to the Internet.
		}
		local := LocalPrefix{Prefix: prefix, MinRouteLength: prefix.Bits()}
		if route, ok := b.host.findCoveringRoute(prefix, b.own); ok && !config.IsDefaultRoute(route.Prefix) {
			local.MinRouteLength = route.Prefix.Bits()
		}
		b.Local = append(b.Local, local)
	}
}

// addLANRoutes adds the parts of the remote prefixes and of the address space that have a route through a LAN.
func (b guardBuilder) addLANRoutes() {
	isAdded := make(map[netip.Prefix]bool)
	for _, route := range b.host.listLANRoutes() {
		prefix, covering := route.Prefix, b.discarded.findCovering(route.Prefix)
		overridesRemote := covering.Bits() > b.own.findCovering(prefix).Bits() && (covering != prefix || route.Metric < deviceMetric)
		if b.isUnlistedSpace(prefix) && len(route.NextHops) > 0 || !b.isUnlistedSpace(prefix) && overridesRemote {
			b.Local, isAdded[prefix] = append(b.Local, LocalPrefix{Prefix: prefix, MinRouteLength: prefix.Bits()}), true
		}
	}
	// These also yield to a shorter route. A removed prefix may still be the site's LAN, from which an operator must reach the gateway.
	for _, prefix := range slices.Concat(b.Inventory.Removed, b.Inventory.Exposed, b.Inventory.listSpacePrefixes()) {
		route, ok := b.host.findCoveringRoute(prefix, b.own)
		if ok && len(route.NextHops) > 0 && !b.host.usesUplink(route) && !config.IsDefaultRoute(route.Prefix) && !isAdded[prefix] {
			b.Local = append(b.Local, LocalPrefix{Prefix: prefix, MinRouteLength: route.Prefix.Bits()})
		}
	}
}
