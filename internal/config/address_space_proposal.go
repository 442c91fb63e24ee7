package config

import (
	"net/netip"
	"slices"
)

// privateBlocks are the ranges of RFC 1918, RFC 6598 and RFC 4193, which no host of the Internet has.
var privateBlocks = []netip.Prefix{
	netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("172.16.0.0/12"), netip.MustParsePrefix("192.168.0.0/16"),
	netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("fd00::/8"),
}

// ProposeAddressSpace returns an address space for the prefixes of v. A private prefix is widened as far as its block
// and the tunnels' endpoints permit, so that later sites fit. A public one is not, because its neighbors are on the Internet.
func (v *inventory) ProposeAddressSpace() []netip.Prefix {
	var endpoints, proposal []netip.Prefix
	for site := range v.Sites() {
		for index := range site.Uplinks {
			if address := site.Uplinks[index].Endpoint.Addr().Unmap(); address.IsValid() {
				endpoints = append(endpoints, netip.PrefixFrom(address, address.BitLen()))
			}
		}
	}
	freeBlocks := newPrefixTable(SubtractPrefixes(privateBlocks, endpoints))
	for prefix := range v.Routes() {
		if block, _, isFree := freeBlocks.LookupPrefixLPM(prefix); isFree {
			proposal = append(proposal, block)
		} else if !IsDefaultRoute(prefix) {
			proposal = append(proposal, prefix)
		}
	}
	proposal = mergeSiblings(SubtractPrefixes(proposal, nil))
	if len(proposal) > maxAddressSpaceCount { // The endpoints are interleaved with the prefixes.
		isUnused := func(block netip.Prefix) bool { return !slices.ContainsFunc(proposal, block.Overlaps) }
		return SubtractPrefixes(slices.Concat(proposal, slices.DeleteFunc(slices.Clone(privateBlocks), isUnused)), nil)
	}
	return proposal
}

// mergeSiblings replaces the two halves of a prefix by that prefix, repeatedly. prefixes must be disjoint and ascending.
func mergeSiblings(prefixes []netip.Prefix) (merged []netip.Prefix) {
	for _, prefix := range prefixes {
		for len(merged) > 0 {
			previous, parent := merged[len(merged)-1], netip.PrefixFrom(prefix.Addr(), prefix.Bits()-1).Masked()
			if previous.Bits() != prefix.Bits() || !parent.Contains(previous.Addr()) || IsDefaultRoute(parent) {
				break
			}
			merged, prefix = merged[:len(merged)-1], parent
		}
		merged = append(merged, prefix)
	}
	return merged
}
