package kernelroute

import (
	"iter"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
)

func newHostPrefix(address netip.Addr) netip.Prefix {
	return netip.PrefixFrom(address, address.BitLen())
}

// prefixSet is an immutable set of masked prefixes. A search costs one map lookup for each distinct length.
type prefixSet struct {
	members map[netip.Prefix]bool
	lengths []int // descending
}

func newPrefixSet(prefixes []netip.Prefix) prefixSet {
	set := prefixSet{members: make(map[netip.Prefix]bool, len(prefixes))}
	for _, prefix := range prefixes {
		set.members[prefix] = true
		if !slices.Contains(set.lengths, prefix.Bits()) {
			set.lengths = append(set.lengths, prefix.Bits())
		}
	}
	slices.Sort(set.lengths)
	slices.Reverse(set.lengths)
	return set
}

// iterateCovering yields the members that contain or equal prefix, longest first.
func (s prefixSet) iterateCovering(prefix netip.Prefix) iter.Seq[netip.Prefix] {
	return func(yield func(netip.Prefix) bool) {
		for _, length := range s.lengths {
			candidate := netip.PrefixFrom(prefix.Addr(), length).Masked()
			if length <= prefix.Bits() && s.members[candidate] && !yield(candidate) {
				return
			}
		}
	}
}

// findCovering returns the longest member that contains or equals prefix. If there is none, the result's Bits is -1.
func (s prefixSet) findCovering(prefix netip.Prefix) netip.Prefix {
	for member := range s.iterateCovering(prefix) {
		return member
	}
	return netip.Prefix{}
}

// hasSpecificCover reports whether a member other than a default route contains or equals prefix.
func (s prefixSet) hasSpecificCover(prefix netip.Prefix) bool {
	return !config.IsDefaultRoute(s.findCovering(prefix))
}
