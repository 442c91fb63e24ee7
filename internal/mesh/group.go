package mesh

import (
	"iter"
	"net/netip"
)

// GroupLabel identifies a path group among those of its owner. It is never 0.
type GroupLabel uint32

// GroupEpoch counts the changes of a group's primary and second path, modulo 256.
type GroupEpoch uint8

// IsAfter reports whether e is newer than other, in serial number arithmetic (RFC 1982).
func (e GroupEpoch) IsAfter(other GroupEpoch) bool { return int8(e-other) > 0 }

// PathSet holds the paths of a group. They all lead to one site.
type PathSet struct {
	Primary Path
	Second  SecondPath
}

// Reverse returns s as the remote site sees it. localSite is the site from which s is seen.
func (s PathSet) Reverse(localSite SiteID) PathSet {
	s.Primary, s.Second = s.Primary.Reverse(localSite), s.Second.Reverse(localSite)
	return s
}

// HasSameFlowPaths reports whether s and other differ at most in whether copies are paused.
func (s PathSet) HasSameFlowPaths(other PathSet) bool {
	return s.Primary == other.Primary && s.Second.Path == other.Second.Path
}

// IsChangedBy reports whether replacing s with next is a path change under P5. Dropping either path of a pair is none.
func (s PathSet) IsChangedBy(next PathSet) bool {
	keepsOnePath := !next.Second.Exists() && (next.Primary == s.Primary || next.Primary == s.Second.Path)
	return !keepsOnePath && !s.HasSameFlowPaths(next)
}

// ListFlowPaths yields the primary path, and the second path if there is one.
func (s PathSet) ListFlowPaths() iter.Seq[Path] {
	return func(yield func(Path) bool) {
		if yield(s.Primary) && s.Second.Exists() {
			yield(s.Second.Path)
		}
	}
}

// Initiator is the end of a connection whose host opened it, as the local site sees it.
type Initiator uint8

// The initiators.
const (
	InitiatorUnknown Initiator = iota
	InitiatorLocal
	InitiatorRemote
)

// Reverse returns i as the remote site sees it.
func (i Initiator) Reverse() Initiator {
	return [...]Initiator{InitiatorUnknown, InitiatorRemote, InitiatorLocal}[i]
}

// ConnectionKey identifies a connection, as the local site sees it. It contains no pointer,
// so IPv4 addresses are IPv4-mapped. The zero value means "no tuple".
type ConnectionKey struct {
	LocalAddress, RemoteAddress [16]byte
	LocalPort, RemotePort       uint16
	Segment                     SegmentID
	Protocol                    uint8
}

// NewConnectionKey returns the key of a connection between two endpoints. It drops IPv6 zones.
func NewConnectionKey(segment SegmentID, protocol uint8, local, remote netip.AddrPort) ConnectionKey {
	return ConnectionKey{local.Addr().As16(), remote.Addr().As16(), local.Port(), remote.Port(), segment, protocol}
}

// IsZero reports whether k means "no tuple".
func (k ConnectionKey) IsZero() bool { return k == ConnectionKey{} }

// Reverse returns k as the remote site sees it.
func (k ConnectionKey) Reverse() ConnectionKey {
	return ConnectionKey{k.RemoteAddress, k.LocalAddress, k.RemotePort, k.LocalPort, k.Segment, k.Protocol}
}

// LocalEndpoint returns the address and port of the local host.
func (k ConnectionKey) LocalEndpoint() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(k.LocalAddress).Unmap(), k.LocalPort)
}

// RemoteEndpoint returns the address and port of the remote host.
func (k ConnectionKey) RemoteEndpoint() netip.AddrPort { return k.Reverse().LocalEndpoint() }
