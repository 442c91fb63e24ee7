package kernelroute

import (
	"maps"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/kernelfilter"
)

var classByTable = map[uint32]kernelfilter.Class{
	exclusiveTable: kernelfilter.ClassExclusive, sharedTable: kernelfilter.ClassShared, defaultTable: kernelfilter.ClassDefault,
}

// newFilterSpec returns the filter that drops what the rules and routes of g would not have sent.
func (g *Guard) newFilterSpec(host *hostState, segments segmentPlan) kernelfilter.Spec {
	spec := kernelfilter.Spec{
		SegmentSpec: segments.filter,
		DeviceName:  host.deviceName, LANs: g.LANInterfaces, Classes: make(map[netip.Prefix]kernelfilter.Class),
		Exceptions: make(map[string][]netip.Prefix), OwnPrefixes: slices.DeleteFunc(g.Inventory.listOwnPrefixes(), config.IsDefaultRoute),
		UplinkSubnets: g.Underlay.Subnets, UplinkNeighbors: g.Underlay.listNeighbors(), TunnelPorts: g.Underlay.TunnelPorts,
		SharedEndpoints: g.SharedEndpoints, SharedLocalPrefixes: g.SharedLocal,
		SharedResolvers: slices.Concat(g.SharedResolvers, g.SpaceResolvers, g.Underlay.OverlappedRouters),
	}
	for _, prefix := range slices.Concat(kernelfilter.LinkScopePrefixes, g.Inventory.listOwnPrefixes()) {
		spec.Classes[prefix] = kernelfilter.ClassUnrestricted
	}
	for _, prefix := range spec.OwnPrefixes {
		spec.Classes[prefix] = kernelfilter.ClassLocal
	}
	spec.ExitPrefixes = slices.DeleteFunc(g.Inventory.listOwnPrefixes(), func(prefix netip.Prefix) bool { return !config.IsDefaultRoute(prefix) })
	for _, address := range host.listUplinkAddresses() {
		spec.UplinkAddresses = append(spec.UplinkAddresses, newHostPrefix(address))
	}
	spec.UplinkAddresses = config.SortPrefixes(spec.UplinkAddresses)
	// Only routing must tell a remote prefix from the address space around it, unless it is a hole in a cleartext route.
	space, cleartext := newPrefixSet(g.Inventory.AddressSpace), slices.Concat(slices.Collect(maps.Values(host.cleartextPrefixes))...)
	own := newPrefixSet(spec.OwnPrefixes)
	for _, prefix := range g.Inventory.AddressSpace { // also those that a remote prefix covers in the routing tables
		if !own.hasSpecificCover(prefix) {
			spec.Classes[prefix] = kernelfilter.ClassShared
		}
	}
	for _, prefix := range g.Inventory.Announceable {
		spec.Classes[prefix] = kernelfilter.ClassLocal
	}
	for table, prefixes := range g.groupRemotePrefixes() {
		if table == exclusiveTable && len(cleartext) == 0 && !slices.ContainsFunc(g.Inventory.AddressSpace, config.IsDefaultRoute) {
			runs := newPrefixSet(prefixes).runs // One scan omits most of those that the loop would search for.
			prefixes = nil
			for _, run := range runs {
				prefixes = appendOutermost(prefixes, run, g.Inventory.AddressSpace)
			}
		}
		for _, prefix := range prefixes {
			if table != exclusiveTable || !space.hasSpecificCover(prefix) || slices.ContainsFunc(cleartext, prefix.Overlaps) {
				spec.Classes[prefix] = classByTable[table]
			}
		}
	}
	for name, prefixes := range host.cleartextPrefixes {
		spec.Exceptions[name] = g.Inventory.intersectOwnPrefixes(prefixes)
	}
	spec.HostAddresses, spec.DivertedPrefixes = host.listAddressesWithin(newPrefixSet(spec.OwnPrefixes)), g.listDivertedPrefixes(host)
	return spec
}

func (h *hostState) listAddressesWithin(prefixes prefixSet) (addresses []netip.Prefix) {
	for _, link := range h.links {
		for _, address := range link.Addresses {
			if prefix := newHostPrefix(address.Addr()); prefixes.findCovering(prefix).IsValid() {
				addresses = append(addresses, prefix)
			}
		}
	}
	return config.SortPrefixes(addresses)
}

// listDivertedPrefixes returns the prefixes whose packets bypass the device, and that have a route through an uplink.
func (g *Guard) listDivertedPrefixes(host *hostState) []netip.Prefix {
	var prefixes []netip.Prefix
	diverted := slices.Clone(g.SpaceResolvers)
	for _, local := range g.Local {
		prefixes = append(prefixes, local.Prefix)
		if route, _ := host.lookupRoute(local.Prefix); host.usesUplink(route) && !config.IsDefaultRoute(route.Prefix) {
			diverted = append(diverted, local.Prefix)
		}
	}
	local := newPrefixSet(prefixes)
	for prefix, route := range host.bestRoutes {
		if host.usesUplink(route) && local.findCovering(prefix).IsValid() {
			diverted = append(diverted, prefix)
		}
	}
	return config.SortPrefixes(diverted)
}
