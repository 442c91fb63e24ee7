package wire

import "pathmesh.example/pathmesh/internal/mesh"

// TunnelReport lists the direct tunnels on which a replica hears the other replicas and their home relays.
// It counts only packets that arrived since the replica applied a version with HubDigest.
type TunnelReport struct {
	_         struct{} `cbor:",toarray"`
	HubDigest uint64   // config.Config.HubDigest
	Sites     []HeardSite
}

// HeardSite is the part of a TunnelReport about one site.
type HeardSite struct {
	_    struct{} `cbor:",toarray"`
	Site mesh.SiteID
	// RemoteUplinks holds, for each local uplink, the uplinks of Site that it hears.
	RemoteUplinks [mesh.MaxUplinks]mesh.UplinkSet
	// PublicUplinks holds the uplinks of Site that are heard from their endpoint in the inventory.
	PublicUplinks mesh.UplinkSet
}
