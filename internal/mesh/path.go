package mesh

// SiteID identifies a site. IDs start at 1, are stable across configuration versions and are never reused.
type SiteID uint32

// ServiceID identifies a multi-site service, with the same rules as SiteID.
type ServiceID uint32

// SegmentID identifies a segment: an isolated set of LANs, routes and flows, whose addresses may overlap those of other segments.
type SegmentID uint16

// DefaultSegment is the segment of every LAN interface and prefix that names no other.
const DefaultSegment SegmentID = 0

// UplinkIndex is the index of an uplink in its site's inventory entry.
type UplinkIndex uint8

// MaxUplinks is the maximum number of uplinks of one site.
const MaxUplinks = 4

// Path is one tunnel, or two tunnels through a relay, as seen from the local site.
// The zero value means "no path".
type Path struct {
	Site     SiteID      `json:"site"`                // the remote site
	Relay    SiteID      `json:"relay,omitempty"`     // 0 on a direct path
	Local    UplinkIndex `json:"local"`               // the local site's uplink
	Remote   UplinkIndex `json:"remote"`              // the remote site's uplink
	RelayIn  UplinkIndex `json:"relay_in,omitempty"`  // the relay's uplink that faces the local site; 0 on a direct path
	RelayOut UplinkIndex `json:"relay_out,omitempty"` // the relay's uplink that faces the remote site; 0 on a direct path
}

// IsRelayed reports whether p crosses a relay.
func (p Path) IsRelayed() bool { return p.Relay != 0 }

// Reverse returns p as the remote site sees it. localSite is the site from which p is seen.
func (p Path) Reverse(localSite SiteID) Path {
	return Path{Site: localSite, Relay: p.Relay, Local: p.Remote, Remote: p.Local, RelayIn: p.RelayOut, RelayOut: p.RelayIn}
}

// FirstLeg returns the tunnel by which p leaves the local site. It is p itself on a direct path.
func (p Path) FirstLeg() Path {
	if !p.IsRelayed() {
		return p
	}
	return Path{Site: p.Relay, Local: p.Local, Remote: p.RelayIn}
}

// SecondLeg returns the tunnel from the relay to the remote site, as the relay sees it. p must be relayed.
func (p Path) SecondLeg() Path {
	return Path{Site: p.Site, Local: p.RelayOut, Remote: p.Remote}
}

// JoinLegs returns the relayed path whose FirstLeg and SecondLeg are the given tunnels.
func JoinLegs(firstLeg, secondLeg Path) Path {
	return Path{
		Site: secondLeg.Site, Relay: firstLeg.Site,
		Local: firstLeg.Local, RelayIn: firstLeg.Remote, RelayOut: secondLeg.Local, Remote: secondLeg.Remote,
	}
}

// Destination is the target of a flow. Exactly one field is non-zero.
type Destination struct {
	Site    SiteID    `json:"site,omitempty"`
	Service ServiceID `json:"service,omitempty"`
}

// UplinkSet is a set of one site's uplinks. The zero value is empty.
type UplinkSet uint8

// AllUplinks contains every UplinkIndex.
const AllUplinks UplinkSet = 1<<MaxUplinks - 1

// Contains reports whether index is in s.
func (s UplinkSet) Contains(index UplinkIndex) bool { return s&(1<<index) != 0 }

// With returns s with index added if isMember is true, and removed otherwise.
func (s UplinkSet) With(index UplinkIndex, isMember bool) UplinkSet {
	if isMember {
		return s | 1<<index
	}
	return s &^ (1 << index)
}
