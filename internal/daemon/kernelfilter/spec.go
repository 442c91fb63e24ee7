// Package kernelfilter maintains the nftables table "inet pathmesh", the second layer of the guard.
//
// Routing rules are ordered, and the kernel puts a rule that is added without a priority ahead of all others. This table
// judges each packet by the interface that routing has chosen, so no rule can override it. Nor can another table: a drop is final.
//
//	spec.go     what the table must enforce, and its address ranges
//	ruleset.go  a Spec as sets, chains and rules
//	segment.go  the rules that keep segments apart, and shared_service.go those that join them
//	breakout.go the rules for connections that leave directly, whose packets breakout_table.go passes to the process
//	policies.go policies as rules, for the shared services
//	dns_table.go passes DNS answers to the process
//	table.go    installs and removes the table, and a copy that other programs cannot change
//	digest.go   tells whether another program has changed a table
//	monitor.go  reads its counters, which show what the host's own firewall does to the mesh's packets
//
// firewall_rules.go and legacy_table.go read that firewall's rules where the counters do not suffice.
package kernelfilter

import (
	"maps"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
)

// Class says which packets for a prefix may leave by an uplink, which is any interface but lo, the device and Spec.LANs.
type Class uint8

// The classes. Underlay traffic is the host's own, if it comes from a tunnel port or an uplink's subnet, or goes to such a subnet.
const (
	ClassUnrestricted Class = iota // all
	ClassLocal                     // none, except for the underlay traffic of addSharedRules within Spec.SharedLocalPrefixes
	ClassExclusive                 // none
	ClassShared                    // the underlay traffic of addSharedRules
	ClassDefault                   // underlay traffic, and the host's packets whose source is not in Spec.OwnPrefixes
)

// Spec determines the content of the table.
type Spec struct {
	DeviceName string
	// LANs names the interfaces by which any packet may leave, and whose packets may enter the mesh.
	LANs []string
	// Classes applies by longest match. An address without a match is unrestricted.
	Classes map[netip.Prefix]Class
	// Exceptions lists, by interface name, the prefixes that may leave by that interface whatever their class.
	// The packets from such an interface may enter the mesh. An exception does not extend to a longer prefix of Classes.
	Exceptions      map[string][]netip.Prefix
	OwnPrefixes     []netip.Prefix // of the site and its services
	ExitPrefixes    []netip.Prefix // the default routes that OwnPrefixes omits
	UplinkAddresses []netip.Prefix // each as a prefix
	UplinkSubnets   []netip.Prefix
	UplinkNeighbors []netip.Prefix // UplinkSubnets without the parts that the mesh has too
	TunnelPorts     []uint16
	SharedEndpoints []netip.Prefix // the tunnels' addresses within ClassShared or SharedLocalPrefixes
	SharedResolvers []netip.Prefix // the addresses within those that may get DNS and BGP by an uplink
	// SharedLocalPrefixes are those of ClassLocal that contain underlay addresses.
	SharedLocalPrefixes []netip.Prefix
	// HostAddresses are the host's own within OwnPrefixes, each as a prefix. Masquerading would give packets such a source.
	HostAddresses []netip.Prefix
	// DivertedPrefixes are those that the main table sends to an uplink, so their discarded packets show no rule at fault.
	DivertedPrefixes []netip.Prefix
	// All other fields concern the default segment.
	SegmentSpec
}

// listExceptionMembers returns prefixes whose longest match tells whether an address may leave by the interface called name.
func (s *Spec) listExceptionMembers(name string) map[netip.Prefix]bool {
	members := newMembers(s.Exceptions[name])
	for prefix := range s.Classes {
		isCovering := func(exception netip.Prefix) bool {
			return exception.Bits() < prefix.Bits() && exception.Contains(prefix.Addr())
		}
		if slices.ContainsFunc(s.Exceptions[name], isCovering) && !members[prefix] {
			members[prefix] = false
		}
	}
	return members
}

// boundary starts a range of addresses with one value, which ends before the next boundary or with the address family.
type boundary[Value comparable] struct {
	address netip.Addr
	value   Value
}

// listBoundaries flattens the longest match among the prefixes of one address size. Unmatched addresses have the zero value.
// The boundaries ascend, and each changes the value.
func listBoundaries[Value comparable](values map[netip.Prefix]Value, addressSize int) (boundaries []boundary[Value]) {
	addBoundary := func(address netip.Addr, value Value) {
		if last := len(boundaries) - 1; last >= 0 && boundaries[last].address == address {
			boundaries = boundaries[:last]
		}
		var previous Value
		if len(boundaries) > 0 {
			previous = boundaries[len(boundaries)-1].value
		}
		if address.IsValid() && value != previous {
			boundaries = append(boundaries, boundary[Value]{address, value})
		}
	}
	enclosing := []netip.Prefix{{}} // a stack; values has no entry for its first element
	closePrefixesBefore := func(address netip.Addr) {
		for last := len(enclosing) - 1; last > 0 && !enclosing[last].Contains(address); last-- {
			addBoundary(config.GetLastAddress(enclosing[last]).Next(), values[enclosing[last-1]])
			enclosing = enclosing[:last]
		}
	}
	for _, prefix := range slices.SortedFunc(maps.Keys(values), netip.Prefix.Compare) {
		if prefix.Addr().BitLen() == 8*addressSize {
			closePrefixesBefore(prefix.Addr())
			addBoundary(prefix.Addr(), values[prefix])
			enclosing = append(enclosing, prefix)
		}
	}
	closePrefixesBefore(netip.Addr{})
	return boundaries
}

// selectBoundaries returns the boundaries of the ranges whose value isSelected accepts. It must not accept the zero value.
func selectBoundaries[Value comparable](boundaries []boundary[Value], isSelected func(Value) bool) (selected []boundary[bool]) {
	isInside := false
	for _, entry := range boundaries {
		if isSelected(entry.value) != isInside {
			isInside = !isInside
			selected = append(selected, boundary[bool]{entry.address, isInside})
		}
	}
	return selected
}
