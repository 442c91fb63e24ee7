package uplink

import (
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
)

// SetSource makes a wildcard port send from source. With an invalid source, it replies from
// the address that a request reached, and forgets which those were.
func (p *Ports) SetSource(uplink mesh.UplinkIndex, source netip.Addr) {
	if current := p.ports[uplink]; current != nil {
		current.sockets[0].SetSource(source) // All sockets of a port share their sources.
	}
}

// SourceSearch finds a source address that works after an uplink's address was replaced, but stayed on the interface.
// Peers keep sending to the old address, and the kernel may prefer it too, so neither reveals the new one.
//
// It tries only addresses that appeared after the uplink first worked. An interface that has had several addresses
// all along keeps the kernel's choice through an outage. The zero value is ready for use.
type SourceSearch struct {
	hasWorked bool
	baseline  []netip.Addr // the addresses that were present when the uplink first worked, and ever since
	source    netip.Addr   // invalid for the kernel's choice
}

// HasOverride reports whether the search has replaced the kernel's choice.
func (s *SourceSearch) HasOverride() bool { return s.source.IsValid() }

// SelectSource returns the source address for the next interval, and whether it must be passed to Ports.SetSource.
// addresses are those of the interface. isWorking and isDown are both false while there is no verdict.
func (s *SourceSearch) SelectSource(addresses []netip.Addr, isWorking, isDown bool) (source netip.Addr, hasChanged bool) {
	if isWorking && !s.hasWorked {
		s.hasWorked, s.baseline = true, slices.Clone(addresses)
	}
	s.baseline = slices.DeleteFunc(s.baseline, func(address netip.Addr) bool { return !slices.Contains(addresses, address) })
	if s.source.IsValid() && !slices.Contains(addresses, s.source) {
		s.source = netip.Addr{}
		return s.source, true
	}
	if !isDown || len(addresses) < 2 {
		return s.source, false
	}
	// The kernel lists IPv4 addresses oldest first. After the last candidate comes the kernel's choice.
	var candidates []netip.Addr
	for _, address := range slices.Backward(addresses) {
		if s.hasWorked && !slices.Contains(s.baseline, address) {
			candidates = append(candidates, address)
		}
	}
	s.source = append(candidates, netip.Addr{})[slices.Index(candidates, s.source)+1]
	return s.source, true
}
