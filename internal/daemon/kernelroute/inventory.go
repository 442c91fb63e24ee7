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
	Version uint64         `json:"version"`
	Site    []netip.Prefix `json:"site"`
	Served  []netip.Prefix `json:"served"` // of the services that the site serves
	Remote  []netip.Prefix `json:"remote"`
	// Removed lists the prefixes that edits removed and no operator has released. They are guarded like Remote, without a route to the device.
	Removed []netip.Prefix `json:"removed,omitempty"`
	// Absorbed lists the removed prefixes that a shorter route covers. Their packets follow that route.
	Absorbed []netip.Prefix `json:"absorbed,omitempty"`
	// Exposed lists those of Absorbed that a cleartext route of the site could send to an uplink. They are guarded like Removed. newGuard sets it.
	Exposed []netip.Prefix `json:"exposed,omitempty"`
}

func newInventory(active *config.Config, site mesh.SiteID) Inventory {
	inventory := Inventory{MeshID: hex.EncodeToString(active.MeshID[:]), SiteID: site, Version: active.Version}
	for prefix, destination := range active.Routes() {
		switch {
		case destination.Site == site:
			inventory.Site = append(inventory.Site, prefix)
		case destination.Service != 0 && slices.Contains(active.Service(destination.Service).Sites, site):
			inventory.Served = append(inventory.Served, prefix)
		default:
			inventory.Remote = append(inventory.Remote, prefix)
		}
	}
	return inventory
}

func (v Inventory) listOwnPrefixes() []netip.Prefix { return slices.Concat(v.Site, v.Served) }

// listDiscardedPrefixes returns the prefixes that have a blackhole route.
func (v Inventory) listDiscardedPrefixes() []netip.Prefix {
	return slices.Concat(v.Remote, v.Removed, v.Exposed)
}

// listExposedPrefixes takes the value of Options.CleartextPrefixes.
func (v Inventory) listExposedPrefixes(cleartextPrefixes map[string][]netip.Prefix) (exposed []netip.Prefix) {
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
	own, remote, selected := newPrefixSet(v.listOwnPrefixes()), newPrefixSet(v.listDiscardedPrefixes()), newPrefixSet(prefixes)
	return slices.DeleteFunc(append(v.listOwnPrefixes(), prefixes...), func(prefix netip.Prefix) bool {
		return !selected.findCovering(prefix).IsValid() || own.findCovering(prefix).Bits() <= remote.findCovering(prefix).Bits()
	})
}

func (v Inventory) isSameSite(other Inventory) bool {
	return v.MeshID == other.MeshID && v.SiteID == other.SiteID
}

func (v Inventory) hasSamePrefixes(other Inventory) bool {
	return v.isSameSite(other) && slices.Equal(v.Site, other.Site) && slices.Equal(v.Served, other.Served) &&
		slices.Equal(v.Remote, other.Remote) && slices.Equal(v.Removed, other.Removed) && slices.Equal(v.Absorbed, other.Absorbed)
}

// haveSamePrefixes reports whether site guards the same prefixes in the same way under both configurations.
func haveSamePrefixes(first, second *config.Config, site mesh.SiteID) bool {
	return first.HasSameInventory(second) ||
		newInventory(first, site).hasSamePrefixes(newInventory(second, site)) && slices.Equal(first.RemovedPrefixes(), second.RemovedPrefixes())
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
