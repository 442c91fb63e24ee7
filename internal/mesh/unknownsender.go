package mesh

import "net/netip"

// UnknownSender is the source of packets whose site, key or uplink the active version lacks. It may hold a later version.
type UnknownSender struct {
	Site   SiteID         // 0 if there is no such sender
	Source netip.AddrPort // invalid on a relayed path
	// IsOfMesh means that it sent a handshake for this mesh and the local key, and may be past version 1. Other packets can come from anybody.
	IsOfMesh bool
}
