package config

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/config/routetrie"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
)

// The address space contains every prefix that the mesh may have, other than default routes. Gateways guard all of it,
// so a prefix is guarded before an edit assigns it, even at a gateway that misses the edit. A mesh that has declared none
// may have any prefix, and its gateways guard only those that they know.

// KindAddressSpace is the one entry, without a name, that holds an AddressSpaceSpec.
const KindAddressSpace Kind = "address-space"

// LevelAddressSpace is the feature level that adds the address space.
const LevelAddressSpace FeatureLevel = 5

const (
	// maxAddressSpaceCount bounds the policy rules of a gateway, which has up to one for each prefix of the address space.
	maxAddressSpaceCount = 1024
	// maxUnguardedCount permits a few prefixes for each site of a large rollout.
	maxUnguardedCount = 16384
	// maxGuardedCount bounds the routes and set elements of a gateway. An exception splits a prefix into one for each bit that it is longer.
	maxGuardedCount = 32768
)

// AddressSpaceSpec is the entry of KindAddressSpace.
type AddressSpaceSpec struct {
	AddressSpace []netip.Prefix `json:"address_space,omitempty" level:"5"`
	// UnguardedPrefixes are exceptions, such as for sites that are still on a carrier's private network. Packets for their
	// addresses follow the hosts' own routes, unencrypted, until an installed site or a service has the address.
	UnguardedPrefixes []netip.Prefix `json:"unguarded_prefixes,omitempty" level:"5"`
}

// Equal reports whether both lists are equal.
func (s AddressSpaceSpec) Equal(other AddressSpaceSpec) bool {
	return slices.Equal(s.AddressSpace, other.AddressSpace) && slices.Equal(s.UnguardedPrefixes, other.UnguardedPrefixes)
}

func (s AddressSpaceSpec) validate() error {
	return cmp.Or(
		validateRanges("address_space", s.AddressSpace, maxAddressSpaceCount),
		validateRanges("unguarded_prefixes", s.UnguardedPrefixes, maxUnguardedCount))
}

func validateRanges(path string, prefixes []netip.Prefix, maxCount int) error {
	if len(prefixes) > maxCount {
		return yamlfile.Errorf(path, "%s has %d prefixes, expected at most %d", path, len(prefixes), maxCount)
	}
	if err := policy.ValidatePrefixes(path, prefixes); err != nil {
		return err
	}
	if index := slices.IndexFunc(prefixes, IsDefaultRoute); index >= 0 {
		return yamlfile.Errorf(yamlfile.IndexPath(path, index), "%v in %s is a default route, expected a prefix of more than %d bits",
			prefixes[index], path, MaxDefaultRouteLength)
	}
	return nil
}

// addressSpace is a valid AddressSpaceSpec with its lookup tables. It is immutable.
type addressSpace struct {
	spec    AddressSpaceSpec
	guarded []netip.Prefix
	// The tables are nil if their list is empty.
	declared, unguarded routetrie.Reader
}

func newAddressSpace(spec AddressSpaceSpec) (space addressSpace, _ error) {
	if err := spec.validate(); err != nil {
		return space, err
	}
	space.spec = AddressSpaceSpec{SortPrefixes(slices.Clone(spec.AddressSpace)), SortPrefixes(slices.Clone(spec.UnguardedPrefixes))}
	if space.guarded = subtractPrefixes(spec.AddressSpace, spec.UnguardedPrefixes, maxGuardedCount+1); len(space.guarded) > maxGuardedCount {
		return space, yamlfile.Errorf("unguarded_prefixes",
			"unguarded_prefixes splits the address_space into more than %d prefixes; list fewer and shorter ones", maxGuardedCount)
	}
	if len(spec.AddressSpace) > 0 {
		space.declared = newPrefixTable(spec.AddressSpace)
	}
	if len(spec.UnguardedPrefixes) > 0 {
		space.unguarded = newPrefixTable(spec.UnguardedPrefixes)
	}
	return space, nil
}

// SubtractPrefixes returns disjoint prefixes, in ascending order, with the addresses of prefixes that excluded lacks.
func SubtractPrefixes(prefixes, excluded []netip.Prefix) []netip.Prefix {
	return subtractPrefixes(prefixes, excluded, math.MaxInt)
}

// subtractPrefixes returns only the first maxCount prefixes.
func subtractPrefixes(prefixes, excluded []netip.Prefix, maxCount int) (remainder []netip.Prefix) {
	table := newPrefixTable(excluded)
	var addRemainder func(prefix netip.Prefix)
	addRemainder = func(prefix netip.Prefix) {
		if _, _, isExcluded := table.LookupPrefixLPM(prefix); isExcluded || len(remainder) == maxCount {
			return
		}
		for range table.Subnets(prefix) {
			addRemainder(netip.PrefixFrom(prefix.Addr(), prefix.Bits()+1))
			addRemainder(netip.PrefixFrom(GetLastAddress(prefix), prefix.Bits()+1).Masked())
			return
		}
		remainder = append(remainder, prefix)
	}
	var outermost netip.Prefix
	for _, prefix := range SortPrefixes(slices.Clone(prefixes)) { // an enclosing prefix first
		if !outermost.Contains(prefix.Addr()) {
			outermost = prefix
			addRemainder(prefix)
		}
	}
	return remainder
}

// AddressSpace returns the declaration, with each list in ascending order.
func (v *inventory) AddressSpace() AddressSpaceSpec { return v.addressSpace.spec }

// GuardedAddressSpace returns the address space without the unguarded prefixes, as disjoint prefixes in ascending order.
func (v *inventory) GuardedAddressSpace() []netip.Prefix { return v.addressSpace.guarded }

// IsUnguarded reports whether all of prefix is within the unguarded prefixes.
func (v *inventory) IsUnguarded(prefix netip.Prefix) bool {
	return v.addressSpace.unguarded != nil && isCovered(v.addressSpace.unguarded, prefix)
}

// IsPlannedDestination reports whether destination is a planned site.
func (v *inventory) IsPlannedDestination(destination mesh.Destination) bool {
	site := v.Site(destination.Site)
	return site != nil && site.IsPlanned()
}

// checkAddressSpace examines the entries that differ from base, or all if the address space does.
func (b *inventoryBuilder) checkAddressSpace() error {
	if b.addressSpace.declared == nil {
		return nil
	}
	isSameSpace := b.addressSpace.declared == b.base.addressSpace.declared
	for site := range b.Sites() {
		if isSameSpace && site == b.base.Site(site.ID) {
			continue
		}
		owner := mesh.Destination{Site: site.ID}
		if err := cmp.Or(
			b.checkWithinAddressSpace("prefixes", site.Prefixes, owner), b.checkWithinAddressSpace("permitted_prefixes", site.PermittedPrefixes, owner),
		); err != nil {
			return yamlfile.PrefixPath(formatEntryPath("sites", site.ID), err)
		}
	}
	for service := range b.Services() {
		prefixes := service.GetPrefixes(mesh.DefaultSegment)
		if err := b.checkWithinAddressSpace("prefixes", prefixes, mesh.Destination{Service: service.ID}); err != nil {
			return yamlfile.PrefixPath(formatEntryPath("services", service.ID), err)
		}
	}
	return nil
}

func (v *inventory) checkWithinAddressSpace(path string, prefixes []netip.Prefix, owner mesh.Destination) error {
	for index, prefix := range prefixes {
		if !IsDefaultRoute(prefix) && !isCovered(v.addressSpace.declared, prefix) {
			return yamlfile.Errorf(yamlfile.IndexPath(path, index),
				"prefix %v of %s is outside the address_space; see 'pathmesh address-space'", prefix, v.DescribeDestination(owner))
		}
	}
	return nil
}

func (b *inventoryBuilder) addressSpaceTable() entryTable[AddressSpaceSpec] {
	return entryTable[AddressSpaceSpec]{
		get: func(name string) (AddressSpaceSpec, bool) { return b.addressSpace.spec, name == "" },
		put: b.putAddressSpace, delete: func(string) error { return errors.New("cannot be deleted") },
	}
}

func (b *inventoryBuilder) putAddressSpace(spec AddressSpaceSpec) (err error) {
	b.addressSpace, err = newAddressSpace(spec)
	return err
}

func (t *transaction) checkAddressSpaceOperation(operation Operation) error {
	if t.base.FeatureLevel < LevelAddressSpace {
		return fmt.Errorf("an address space %w", t.base.newLevelError(LevelAddressSpace))
	}
	if operation.Name != "" {
		return fmt.Errorf("the entry of kind %s has no name", KindAddressSpace)
	}
	return nil
}

func (v *inventory) appendAddressSpace(data []byte) []byte {
	spec := v.addressSpace.spec
	if spec.Equal(AddressSpaceSpec{}) {
		return data
	}
	return appendList(appendList(append(data, extensionAddressSpace), spec.AddressSpace, appendPrefix), spec.UnguardedPrefixes, appendPrefix)
}

func (d *snapshotDecoder) readAddressSpace() {
	d.recordError(d.builder.putAddressSpace(AddressSpaceSpec{AddressSpace: d.readPrefixes(), UnguardedPrefixes: d.readPrefixes()}))
}
