package wire

import (
	"hash/crc32"
	"net/netip"

	"pathmesh.example/pathmesh/internal/mesh"
)

// TunnelReport lists the direct tunnels on which a replica hears the other replicas and their home relays.
// It counts only packets that arrived since the replica applied a version with HubDigest.
type TunnelReport struct {
	_         struct{} `cbor:",toarray"`
	HubDigest uint64   // config.Config.HubDigest
	Sites     []HeardSite
	// UnstableUplinks holds the local uplinks that may not be bound after a restart, such as those on a former endpoint.
	UnstableUplinks mesh.UplinkSet
}

// HeardSite is the part of a TunnelReport about one site.
type HeardSite struct {
	_    struct{} `cbor:",toarray"`
	Site mesh.SiteID
	// RemoteUplinks holds, for each local uplink, the uplinks of Site that it hears.
	RemoteUplinks [mesh.MaxUplinks]mesh.UplinkSet
	// PublicUplinks holds the uplinks of Site that are heard from their endpoint in the inventory.
	PublicUplinks mesh.UplinkSet
	// MovedSources holds, for each uplink of a replica, HashEndpoint of another source than that endpoint, or 0.
	MovedSources [mesh.MaxUplinks]uint32
}

// HashEndpoint shortens endpoint, so that a TunnelReport fits in one packet. The result is not 0.
func HashEndpoint(endpoint netip.AddrPort) uint32 {
	return max(crc32.ChecksumIEEE(endpoint.AppendTo(nil)), 1)
}
