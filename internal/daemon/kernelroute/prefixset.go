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

// maxRunCount exceeds the number of sorted lists that one prefixSet joins.
const maxRunCount = 8

// prefixSet is an immutable set of masked prefixes. A search costs one binary search for each distinct length.
// A hub with a summary builds several of 100,000 prefixes in each pass, so a sorted list is neither copied nor hashed.
type prefixSet struct {
	runs    [][]netip.Prefix // each is sorted
	lengths []int            // descending
}

// newPrefixSet retains lists, which the caller must not modify afterwards.
func newPrefixSet(lists ...[]netip.Prefix) (set prefixSet) {
	var hasLength [129]bool
	for _, list := range lists {
		start := 0
		for index, prefix := range list {
			if hasLength[max(prefix.Bits(), 0)] = true; index+1 == len(list) || compareMasked(prefix, list[index+1]) > 0 {
				set.runs, start = append(set.runs, list[start:index+1]), index+1
			}
		}
	}
	if len(set.runs) > maxRunCount {
		set.runs = [][]netip.Prefix{slices.SortedFunc(slices.Values(slices.Concat(lists...)), compareMasked)}
	}
	for length, isPresent := range slices.Backward(hasLength[:]) {
		if isPresent {
			set.lengths = append(set.lengths, length)
		}
	}
	return set
}

// compareMasked is netip.Prefix.Compare without masking its arguments again, which takes most of that one's time.
func compareMasked(a, b netip.Prefix) int {
	if order := a.Addr().Compare(b.Addr()); order != 0 {
		return order
	}
	return a.Bits() - b.Bits()
}

func (s prefixSet) hasMember(prefix netip.Prefix) bool {
	for _, run := range s.runs {
		if _, isFound := slices.BinarySearchFunc(run, prefix, compareMasked); isFound {
			return true
		}
	}
	return false
}

// iterateCovering yields the members that contain or equal prefix, longest first.
func (s prefixSet) iterateCovering(prefix netip.Prefix) iter.Seq[netip.Prefix] {
	return func(yield func(netip.Prefix) bool) {
		for _, length := range s.lengths {
			if length > prefix.Bits() {
				continue
			}
			if candidate := netip.PrefixFrom(prefix.Addr(), length).Masked(); s.hasMember(candidate) && !yield(candidate) {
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

// appendOutermost appends the prefixes of sorted that lie within none of enclosing, which must be sorted and disjoint.
func appendOutermost(outermost, sorted, enclosing []netip.Prefix) []netip.Prefix {
	for _, prefix := range sorted {
		for len(enclosing) > 0 && !enclosing[0].Contains(prefix.Addr()) && enclosing[0].Addr().Less(prefix.Addr()) {
			enclosing = enclosing[1:]
		}
		if len(enclosing) == 0 || !enclosing[0].Contains(prefix.Addr()) || enclosing[0].Bits() > prefix.Bits() {
			outermost = append(outermost, prefix)
		}
	}
	return outermost
}

// containsPrefix is slices.ContainsFunc for several lists, which it does not copy.
func containsPrefix(isMatch func(netip.Prefix) bool, lists ...[]netip.Prefix) bool {
	return slices.ContainsFunc(lists, func(list []netip.Prefix) bool { return slices.ContainsFunc(list, isMatch) })
}
