package config

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/config/routetrie"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A removed prefix is one that an edit took from its site or service, and that has no route of its own since. Hosts still send to it,
// so gateways discard its packets until an operator releases it. From levelRemovedPrefixes on, the inventory lists these
// prefixes. Below that level each gateway remembers them itself, and so the inventory also lists every release.
// One that a shorter route covers is absorbed: its packets follow that route, but no cleartext route of that route's site.

// KindPrefix is a range of removed prefixes, which ActionRelease names by its CIDR notation.
// ActionGuard follows the raise to levelRemovedPrefixes in one edit, and lists the prefixes that were removed earlier.
const (
	KindPrefix    Kind   = "prefix"
	ActionRelease Action = "release"
	ActionGuard   Action = "guard"
)

const levelRemovedPrefixes FeatureLevel = 4

// MaxDefaultRouteLength is the longest prefix that stands for the Internet, such as 0.0.0.0/1 or 2000::/3.
// The largest private block, fc00::/7, is longer.
const MaxDefaultRouteLength = 6

// IsDefaultRoute reports whether prefix stands for the Internet. It also does for the zero value.
func IsDefaultRoute(prefix netip.Prefix) bool { return prefix.Bits() <= MaxDefaultRouteLength }

// CoversPrefix reports whether outer contains or equals inner. A default route covers only default
// routes, because its site passes the packets for any other prefix to the Internet, unencrypted.
func CoversPrefix(outer, inner netip.Prefix) bool {
	return outer.Bits() <= inner.Bits() && outer.Contains(inner.Addr()) && IsDefaultRoute(outer) == IsDefaultRoute(inner)
}

// addPrefixes returns table with prefixes, each without a destination.
func addPrefixes(table routetrie.Trie, prefixes []netip.Prefix) routetrie.Trie {
	return table.Update(func(routes routetrie.Transaction) {
		for _, prefix := range prefixes {
			routes.Insert(prefix, mesh.Destination{})
		}
	})
}

func newPrefixTable(prefixes []netip.Prefix) routetrie.Trie {
	return addPrefixes(routetrie.Trie{}, prefixes)
}

// isCovered reports whether one prefix of table covers prefix, or several longer ones together.
func isCovered(table routetrie.Reader, prefix netip.Prefix) bool {
	enclosing, _, _ := table.LookupPrefixLPM(prefix)
	return CoversPrefix(enclosing, prefix) || IsSubdivided(table, prefix)
}

// IsSubdivided reports whether each address of prefix is in a prefix of table that is at least as long.
func IsSubdivided(table routetrie.Reader, prefix netip.Prefix) bool {
	nextAddress := prefix.Addr()
	for subnet := range table.Subnets(prefix) { // in ascending order, an enclosing prefix first
		if subnet.Addr() != nextAddress {
			continue
		}
		if nextAddress = GetLastAddress(subnet).Next(); !prefix.Contains(nextAddress) {
			return true
		}
	}
	return false
}

// isAbsorbed reports whether only a shorter route covers prefix. Default routes have no such state, because their site needs no cleartext route.
func (v *inventory) isAbsorbed(prefix netip.Prefix) bool {
	return !IsDefaultRoute(prefix) && isCovered(v.routes, prefix) && !IsSubdivided(v.routes, prefix)
}

// KeepsDestination reports whether the packets for a prefix of owner, a site or a service of c, stay there if nextOwner takes them.
func (c *Config) KeepsDestination(owner, nextOwner mesh.Destination) bool {
	service := c.Service(owner.Service)
	return nextOwner == owner || owner.Site != 0 && nextOwner == c.GetSiteDestination(owner.Site) ||
		service != nil && slices.Contains(service.Sites, nextOwner.Site)
}

// GetLastAddress returns the highest address of prefix, which must be valid.
func GetLastAddress(prefix netip.Prefix) netip.Addr {
	octets := prefix.Addr().AsSlice()
	for bitIndex := prefix.Bits(); bitIndex < 8*len(octets); bitIndex++ {
		octets[bitIndex/8] |= 0x80 >> (bitIndex % 8)
	}
	address, _ := netip.AddrFromSlice(octets)
	return address
}

// SortPrefixes sorts prefixes in place and removes duplicates.
func SortPrefixes(prefixes []netip.Prefix) []netip.Prefix {
	slices.SortFunc(prefixes, netip.Prefix.Compare)
	return slices.Compact(prefixes)
}

// RemovedPrefixes returns the removed prefixes that no operator has released, in ascending order.
func (v *inventory) RemovedPrefixes() []netip.Prefix { return v.removedPrefixes }

// MergeRemovedPrefixes returns RemovedPrefixes and those of formerPrefixes, which a gateway guarded under other versions,
// that v does not account for, without the absorbed ones. Unless appliesReleases is set, that includes the released ones.
func (v *inventory) MergeRemovedPrefixes(formerPrefixes []netip.Prefix, appliesReleases bool) []netip.Prefix {
	merged := slices.DeleteFunc(slices.Clone(formerPrefixes), func(prefix netip.Prefix) bool { return isCovered(v.routes, prefix) })
	if len(merged) > 0 {
		known := addPrefixes(v.routes, v.removedPrefixes)
		if appliesReleases {
			known = addPrefixes(known, v.releasedPrefixes)
		}
		merged = slices.DeleteFunc(merged, func(prefix netip.Prefix) bool { return isCovered(known, prefix) })
	}
	return SortPrefixes(slices.DeleteFunc(append(merged, v.removedPrefixes...), v.isAbsorbed))
}

// MergeAbsorbedPrefixes is MergeRemovedPrefixes for the absorbed ones. A gateway passes the previous result as formerAbsorbed,
// and the prefixes that it guarded and that were not its site's as formerForeign, which count only while the inventory has no list.
func (c *Config) MergeAbsorbedPrefixes(formerAbsorbed, formerForeign []netip.Prefix, appliesReleases bool) []netip.Prefix {
	merged := slices.Clone(formerAbsorbed)
	if c.FeatureLevel < levelRemovedPrefixes {
		merged = append(merged, formerForeign...)
	}
	if appliesReleases && len(merged) > 0 {
		released := newPrefixTable(c.releasedPrefixes)
		merged = slices.DeleteFunc(merged, func(prefix netip.Prefix) bool { return isCovered(released, prefix) })
	}
	return SortPrefixes(slices.DeleteFunc(append(merged, c.removedPrefixes...), func(prefix netip.Prefix) bool { return !c.isAbsorbed(prefix) }))
}

// releasePrefix applies an operation of KindPrefix. It concerns only the prefixes that earlier edits removed.
func (t *transaction) releasePrefix(operation Operation) error {
	if operation.Action != ActionRelease {
		return fmt.Errorf("unsupported action %.16q, expected release", operation.Action)
	}
	if t.base.FeatureLevel < levelRemovedPrefixes {
		return fmt.Errorf("a release needs feature level %d, and the mesh is at level %d; see 'pathmesh feature-level'",
			levelRemovedPrefixes, t.base.FeatureLevel)
	}
	prefix, _ := netip.ParsePrefix(operation.Name)
	if err := policy.ValidatePrefix(prefix); err != nil {
		return err
	}
	// An absorbed prefix need not be listed: a gateway may remember it from a lower feature level.
	mayRelease := t.base.isAbsorbed(prefix) || slices.ContainsFunc(t.base.removedPrefixes, func(removed netip.Prefix) bool {
		return CoversPrefix(prefix, removed)
	})
	if route, destination, _ := t.base.LookupRoute(prefix); CoversPrefix(route, prefix) && !mayRelease {
		return fmt.Errorf("its addresses are in use, by %v of %s", route, t.base.DescribeDestination(destination))
	}
	t.getInventory()
	t.releases = append(t.releases, prefix)
	return nil
}

// guardSpec holds the field of ActionGuard.
type guardSpec struct {
	Prefixes []netip.Prefix `json:"prefixes"`
}

// StartsListingPrefixes reports whether a raise of c to level starts the list of removed prefixes.
func (c *Config) StartsListingPrefixes(level FeatureLevel) bool {
	return c.FeatureLevel < levelRemovedPrefixes && level >= levelRemovedPrefixes
}

// PlanPrefixGuard returns the ActionGuard for the removed prefixes among the keys of formerOwners, or no operation.
// Its values are the sites and services of c that have had the prefix.
func (c *Config) PlanPrefixGuard(formerOwners map[netip.Prefix][]mesh.Destination) []Operation {
	removed := c.MergeRemovedPrefixes(slices.Collect(maps.Keys(formerOwners)), true)
	for prefix, owners := range formerOwners {
		_, nextOwner, _ := c.LookupRoute(prefix)
		if c.isAbsorbed(prefix) && !slices.ContainsFunc(owners, func(owner mesh.Destination) bool { return c.KeepsDestination(owner, nextOwner) }) {
			removed = append(removed, prefix)
		}
	}
	if len(removed) == 0 {
		return nil
	}
	return []Operation{{Action: ActionGuard, Kind: KindPrefix, Changes: fields.Flatten(guardSpec{SortPrefixes(removed)})}}
}

func (t *transaction) guardPrefixes(operation Operation) error {
	if !t.base.StartsListingPrefixes(t.featureLevel) {
		return fmt.Errorf("the action guard must follow the raise to feature level %d in one edit", levelRemovedPrefixes)
	}
	var spec guardSpec
	if err := fields.Apply(&spec, operation.Changes); err != nil {
		return err
	}
	t.getInventory()
	t.formerPrefixes = append(t.formerPrefixes, spec.Prefixes...)
	return policy.ValidatePrefixes("prefixes", spec.Prefixes)
}

// trackRemovedPrefixes updates the lists of next, whose inventory the transaction has just built.
func (t *transaction) trackRemovedPrefixes(next *Config) error {
	if next.FeatureLevel < levelRemovedPrefixes {
		return nil
	}
	releases := newPrefixTable(t.releases)
	removed := slices.DeleteFunc(slices.Clone(next.removedPrefixes), func(prefix netip.Prefix) bool { return isCovered(releases, prefix) })
	remaining := newPrefixTable(removed)
	for _, prefix := range t.releases {
		if enclosing, _, _ := remaining.LookupPrefixLPM(prefix); CoversPrefix(enclosing, prefix) {
			return fmt.Errorf("prefix %v is a part of the removed prefix %v, which can only be released whole", prefix, enclosing)
		}
	}
	removed = append(removed, t.formerPrefixes...)
	for prefix, owner := range t.base.RoutesAbsentFrom(next) {
		if _, nextOwner, _ := next.LookupRoute(prefix); !next.isAbsorbed(prefix) || !t.base.KeepsDestination(owner, nextOwner) {
			removed = append(removed, prefix)
		}
	}
	removed = SortPrefixes(slices.DeleteFunc(removed, func(prefix netip.Prefix) bool {
		return isCovered(next.routes, prefix) && !next.isAbsorbed(prefix)
	}))
	if len(t.releases) == 0 && slices.Equal(removed, next.removedPrefixes) {
		return nil
	}
	next.removedPrefixes, next.releasedPrefixes = removed, SortPrefixes(slices.Concat(next.releasedPrefixes, t.releases))
	return next.updateInventoryDigest()
}

func (v *inventory) appendRemovedPrefixes(data []byte) []byte {
	if len(v.removedPrefixes) > 0 {
		data = appendList(append(data, extensionRemovedPrefixes), v.removedPrefixes, appendPrefix)
	}
	if len(v.releasedPrefixes) > 0 {
		data = appendList(append(data, extensionReleasedPrefixes), v.releasedPrefixes, appendPrefix)
	}
	return data
}

func (d *snapshotDecoder) readMaskedPrefixes() []netip.Prefix {
	prefixes := d.readPrefixes()
	d.recordError(policy.ValidatePrefixes("prefixes", prefixes))
	return prefixes
}
