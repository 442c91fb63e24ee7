package kernelroute

import (
	"encoding/hex"
	"maps"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Inventory is the prefixes of one configuration, as one site sees them.
type Inventory struct {
	MeshID string      `json:"mesh_id"`
	SiteID mesh.SiteID `json:"site_id"`
	// Version is that of the configuration. The file keeps the first version with the same prefixes.
	Version uint64 `json:"version"`
	// AddressSpace is guarded as a whole, without the unguarded prefixes. Its prefixes are disjoint.
	AddressSpace []netip.Prefix `json:"address_space,omitempty"`
	Site         []netip.Prefix `json:"site"`
	Served       []netip.Prefix `json:"served"` // of the services that the site serves
	// Remote omits the prefixes for which AddressSpace has the same effect. So at a branch it does not grow with the mesh.
	Remote []netip.Prefix `json:"remote"`
	// Removed lists the prefixes that edits removed and no operator has released. They are guarded like Remote, without a route to the device.
	Removed []netip.Prefix `json:"removed,omitempty"`
	// Absorbed lists the removed prefixes that a shorter route covers. Their packets follow that route.
	Absorbed []netip.Prefix `json:"absorbed,omitempty"`
	// Announceable lists the ranges, within a shorter prefix of the site that has a cleartext route, in which only other sites may announce
	// routes. The guard does not follow announcements, so no packet for such a range takes the cleartext route.
	Announceable []netip.Prefix `json:"announceable,omitempty"`
	// Exposed lists those of Absorbed that a cleartext route of the site could send to an uplink. They are guarded like Removed. newGuard sets it.
	Exposed []netip.Prefix `json:"exposed,omitempty"`
}

// newInventory returns an Inventory with the site's own prefixes, and without the remote and the removed ones.
func newInventory(active *config.Config, site mesh.SiteID) Inventory {
	inventory := Inventory{
		MeshID: hex.EncodeToString(active.MeshID[:]), SiteID: site, Version: active.Version, AddressSpace: active.GuardedAddressSpace(),
	}
	if entry := active.Site(site); entry != nil {
		inventory.Site = config.SortPrefixes(slices.Clone(entry.Prefixes))
	}
	for service := range active.Services() {
		if slices.Contains(service.Sites, site) {
			inventory.Served = append(inventory.Served, service.GetPrefixes(mesh.DefaultSegment)...)
		}
	}
	inventory.Served = config.SortPrefixes(inventory.Served)
	return inventory
}

// isRemoteDestination reports whether destination is a site or a service, and site is not among its sites.
func isRemoteDestination(active *config.Config, site mesh.SiteID, destination mesh.Destination) bool {
	if destination.Service != 0 {
		return !slices.Contains(active.ListDestinationSites(destination), site)
	}
	return destination.Site != 0 && destination.Site != site
}

// selectRemotePrefixes returns the value of Remote, for an inventory whose other fields are set. endpoints are as for newGuard.
//
// A planned site has no gateway, so hosts keep reaching it as they did before it was added. Its
// prefix is therefore listed only if previous guarded it, and unless the operator has made it an exception.
func (v Inventory) selectRemotePrefixes(active *config.Config, previous Inventory, endpoints []netip.Addr, host *hostState) (remote []netip.Prefix) {
	var wasGuarded prefixSet
	if active.PlannedSiteCount() > 0 {
		wasGuarded = previous.newDiscardedSet()
	}
	addRoute := func(prefix netip.Prefix, destination mesh.Destination) bool {
		if isRemoteDestination(active, v.SiteID, destination) &&
			(!active.IsPlannedDestination(destination) || wasGuarded.hasMember(prefix) && !active.IsUnguarded(prefix)) {
			remote = append(remote, prefix)
		}
		return true
	}
	if len(v.AddressSpace) == 0 {
		active.Routes()(addRoute)
		return remote
	}
	routes := active.StaticRoutes()
	remote = slices.Grow(remote, len(previous.Remote))
	for _, exception := range v.listAddressSpaceExceptions(active, host) {
		routes.Supernets(exception)(addRoute)
		routes.Subnets(exception)(addRoute)
	}
	for _, route := range host.listLANRoutes() { // Nothing within a blackhole route needs to bypass it.
		routes.Supernets(route.Prefix)(addRoute)
	}
	for _, address := range endpoints {
		if _, isCovered := routes.Lookup(address); isCovered {
			routes.Supernets(newHostPrefix(address))(addRoute)
		}
	}
	for block := range 1 << config.MaxDefaultRouteLength {
		firstOctet := byte(block << (8 - config.MaxDefaultRouteLength))
		for _, address := range []netip.Addr{netip.AddrFrom4([4]byte{firstOctet}), netip.AddrFrom16([16]byte{firstOctet})} {
			routes.Supernets(netip.PrefixFrom(address, config.MaxDefaultRouteLength))(addRoute)
		}
	}
	if len(remote) == 0 {
		return nil // as in a file
	}
	return config.SortPrefixes(remote)
}

// listAddressSpaceExceptions returns disjoint prefixes whose packets do not simply go to the device.
// A remote prefix that overlaps one needs its own routes.
func (v Inventory) listAddressSpaceExceptions(active *config.Config, host *hostState) []netip.Prefix {
	exceptions := slices.Concat(v.listOwnPrefixes(), v.Removed, v.Absorbed, active.AddressSpace().UnguardedPrefixes)
	for _, route := range host.listLANRoutes() {
		if len(route.NextHops) > 0 {
			exceptions = append(exceptions, route.Prefix)
		}
	}
	for _, address := range host.iterateUplinkAddresses() {
		exceptions = append(exceptions, address.Masked())
	}
	return config.SubtractPrefixes(slices.DeleteFunc(exceptions, config.IsDefaultRoute), nil)
}

func (v Inventory) selectAnnounceablePrefixes(active *config.Config, host *hostState) (announceable []netip.Prefix) {
	local, cleartext := active.Site(v.SiteID), slices.Concat(slices.Collect(maps.Values(host.cleartextPrefixes))...)
	if local == nil || len(cleartext) == 0 {
		return nil
	}
	own := newPrefixSet(v.listOwnPrefixes())
	for site := range active.InstalledSites() {
		for _, prefix := range site.PermittedPrefixes {
			if own.hasSpecificCover(prefix) && !own.hasMember(prefix) && !local.PermitsRoute(prefix) && slices.ContainsFunc(cleartext, prefix.Overlaps) {
				announceable = append(announceable, prefix)
			}
		}
	}
	return config.SortPrefixes(announceable)
}

// selectInventory returns the prefixes to guard. One that was guarded before stays so until a release. saved may be nil.
func selectInventory(input installerInput, site mesh.SiteID, saved *Guard, endpoints []netip.Addr, k *kernel, host *hostState) Inventory {
	inventory := newInventory(input.config, site)
	var previous Inventory
	if saved != nil && saved.Inventory.isSameSite(inventory) {
		previous = saved.Inventory
	}
	if input.isCatchingUp && previous.Version >= inventory.Version {
		return previous
	}
	// A later version than input.config may have added a prefix again after its release, or extended the address space.
	isNewestVersion := !input.isCatchingUp && inventory.Version >= previous.Version
	inventory.Removed = input.config.MergeRemovedPrefixes(previous.listAllPrefixes(), isNewestVersion)
	inventory.Absorbed = input.config.MergeAbsorbedPrefixes(previous.Absorbed, slices.Concat(previous.Remote, previous.Removed), isNewestVersion)
	inventory.Remote = inventory.selectRemotePrefixes(input.config, previous, endpoints, host)
	inventory.Announceable = inventory.selectAnnounceablePrefixes(input.config, host)
	if inventory.Version < previous.Version {
		inventory.extendAddressSpace(previous.AddressSpace)
	}
	if input.isCatchingUp { // If the guard file was lost too, only the kernel remembers the later versions.
		inventory.addInstalledPrefixes(k)
	}
	if previous.hasSamePrefixes(inventory) {
		return previous
	}
	inventory.Version = max(inventory.Version, previous.Version)
	return inventory
}

func (v *Inventory) extendAddressSpace(prefixes []netip.Prefix) {
	v.AddressSpace = config.SubtractPrefixes(slices.Concat(v.AddressSpace, prefixes), nil)
}

func (v *Inventory) addInstalledPrefixes(k *kernel) {
	addressSpace, remote := k.installed.listGuardedPrefixes()
	v.extendAddressSpace(addressSpace)
	space := newPrefixSet(v.AddressSpace)
	for _, route := range k.announced { // Release 0.1 has no other routes.
		if !space.findCovering(route.Prefix).IsValid() {
			remote = append(remote, route.Prefix)
		}
	}
	known := newPrefixSet(v.listAllPrefixes())
	v.Remote = config.SortPrefixes(append(v.Remote, slices.DeleteFunc(remote, known.hasMember)...))
}

func (v Inventory) listOwnPrefixes() []netip.Prefix { return slices.Concat(v.Site, v.Served) }

// listDiscardedPrefixes returns the prefixes, other than those of the address space, that have a blackhole route.
func (v Inventory) listDiscardedPrefixes() []netip.Prefix {
	return slices.Concat(v.Remote, v.Removed, v.Exposed)
}

// newDiscardedSet returns the set of listDiscardedPrefixes and of others.
func (v Inventory) newDiscardedSet(others ...[]netip.Prefix) prefixSet {
	return newPrefixSet(append(others, v.Remote, v.Removed, v.Exposed)...)
}

// listSpacePrefixes returns the prefixes of AddressSpace that need routes: a prefix of the mesh that covers one decides for all of it.
func (v Inventory) listSpacePrefixes() []netip.Prefix {
	if len(v.AddressSpace) == 0 {
		return nil
	}
	listed := v.newDiscardedSet(v.listOwnPrefixes())
	return slices.DeleteFunc(slices.Clone(v.AddressSpace), listed.hasSpecificCover)
}

// listExposedPrefixes takes the value of Options.CleartextPrefixes.
func (v Inventory) listExposedPrefixes(cleartextPrefixes map[string][]netip.Prefix) (exposed []netip.Prefix) {
	if len(v.Absorbed) == 0 {
		return nil
	}
	own, remote := newPrefixSet(v.listOwnPrefixes()), newPrefixSet(v.Remote)
	permitted := slices.Concat(slices.Collect(maps.Values(cleartextPrefixes))...)
	for _, prefix := range v.Absorbed {
		if own.findCovering(prefix).Bits() > remote.findCovering(prefix).Bits() && slices.ContainsFunc(permitted, prefix.Overlaps) {
			exposed = append(exposed, prefix)
		}
	}
	return exposed
}

func (v Inventory) listAllPrefixes() []netip.Prefix {
	return slices.Concat(v.Site, v.Served, v.Remote, v.Removed, v.Absorbed)
}

// intersectOwnPrefixes returns the parts of prefixes that belong to the site or its services. A part may contain longer remote prefixes.
func (v Inventory) intersectOwnPrefixes(prefixes []netip.Prefix) []netip.Prefix {
	own, selected := newPrefixSet(v.listOwnPrefixes()), newPrefixSet(prefixes)
	remote := v.newDiscardedSet(v.Announceable)
	return slices.DeleteFunc(append(v.listOwnPrefixes(), prefixes...), func(prefix netip.Prefix) bool {
		return !selected.findCovering(prefix).IsValid() || own.findCovering(prefix).Bits() <= remote.findCovering(prefix).Bits()
	})
}

func (v Inventory) isSameSite(other Inventory) bool {
	return v.MeshID == other.MeshID && v.SiteID == other.SiteID
}

func (v Inventory) hasSamePrefixes(other Inventory) bool {
	return v.isSameSite(other) && slices.Equal(v.AddressSpace, other.AddressSpace) && slices.Equal(v.Announceable, other.Announceable) &&
		slices.Equal(v.Site, other.Site) && slices.Equal(v.Served, other.Served) &&
		slices.Equal(v.Remote, other.Remote) && slices.Equal(v.Removed, other.Removed) && slices.Equal(v.Absorbed, other.Absorbed)
}

func listEndpoints(active *config.Config) (endpoints []netip.Addr) {
	for site := range active.Sites() {
		for index := range site.Uplinks {
			if endpoint := site.Uplinks[index].Endpoint; endpoint.IsValid() {
				endpoints = append(endpoints, endpoint.Addr().Unmap())
			}
		}
	}
	return endpoints
}
