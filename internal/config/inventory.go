package config

import (
	"iter"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/config/routetrie"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// ReplicaCount is the size of the replica group.
const ReplicaCount = wire.ReplicaCount

// inventory is the part of a Config that policy edits do not change. In each
// slice that is indexed by ID, the entry with ID n is at index n-1.
type inventory struct {
	regions      []string       // by RegionID
	networks     []string       // by NetworkID
	carriers     []carrier      // by CarrierID
	sites        []*Site        // by SiteID; nil if revoked
	services     []*Service     // by ServiceID; nil if deleted
	segments     []segmentEntry // by SegmentID
	applications *policy.Applications
	replicas     []mesh.SiteID // fixed by version 1
	operators    []OperatorSpec
	revokedKeys  []PublicKey
	settings     map[string]ScopedSettings // by the scope's key
	// Both lists are sorted. See removed_prefixes.go.
	removedPrefixes, releasedPrefixes []netip.Prefix
	addressSpace                      addressSpace

	// finalize derives the remaining fields.
	relays           []mesh.SiteID
	clusterMembers   map[mesh.SiteID][]mesh.SiteID    // by Cluster.ID; expandClusters derives it
	clusters         map[mesh.SiteID]mesh.Destination // their implicit services
	sitesByName      siteIndex
	sitesByKey       siteIndex
	routes           routetrie.Trie   // of the default segment
	segmentRoutes    []routetrie.Trie // by SegmentID; the zero value for a segment that never had a route
	sharedServices   []*Service
	implicitServices ImplicitServices
	inventoryDigest  Digest
}

type carrier struct {
	CarrierSpec
	networkID NetworkID
}

// getByID returns the entry with id, or the zero value if id is out of range.
func getByID[ID ~uint16 | ~uint32, Entry any](entries []Entry, id ID) (entry Entry) {
	if index := uint(id) - 1; index < uint(len(entries)) {
		return entries[index]
	}
	return entry
}

func iterateNonNil[Entry any](entries []*Entry) iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, entry := range entries {
			if entry != nil && !yield(entry) {
				return
			}
		}
	}
}

// Site returns the site with id, or nil if it is unknown or revoked.
func (v *inventory) Site(id mesh.SiteID) *Site { return getByID(v.sites, id) }

// SiteByName returns the site with name, ignoring case, or nil.
func (v *inventory) SiteByName(name string) *Site {
	return v.findSite(v.sitesByName, hashName(name), func(site *Site) bool { return policy.IsSameName(site.Name, name) })
}

// SiteByExchangeKey returns the site with the X25519 public key, or nil.
func (v *inventory) SiteByExchangeKey(key [keySize]byte) *Site {
	return v.findSite(v.sitesByKey, hashKey(key), func(site *Site) bool { return site.PublicKey.Exchange == key })
}

// SiteByPublicKey returns the site with key, or nil.
func (v *inventory) SiteByPublicKey(key PublicKey) *Site {
	return v.findSite(v.sitesByKey, hashKey(key.Exchange), func(site *Site) bool { return site.PublicKey == key })
}

// Sites iterates over the sites in ID order.
func (v *inventory) Sites() iter.Seq[*Site] { return iterateNonNil(v.sites) }

// SiteCount returns the number of sites that are not revoked.
func (v *inventory) SiteCount() int { return len(v.sitesByName) }

// MaxSiteID returns the highest ID that was ever assigned to a site.
func (v *inventory) MaxSiteID() mesh.SiteID { return mesh.SiteID(len(v.sites)) }

// Service returns the service with id, which may be implicit, or nil.
func (v *inventory) Service(id mesh.ServiceID) *Service {
	if id&ImplicitServiceFlag != 0 {
		return v.implicitServices.Get(id)
	}
	return getByID(v.services, id)
}

// ServiceByName returns the service with name, ignoring case, or nil.
func (v *inventory) ServiceByName(name string) *Service {
	for service := range v.Services() {
		if policy.IsSameName(service.Name, name) {
			return service
		}
	}
	return nil
}

// Services iterates over the named services in ID order.
func (v *inventory) Services() iter.Seq[*Service] { return iterateNonNil(v.services) }

// Operators returns the keys that may sign edits.
func (v *inventory) Operators() []OperatorSpec { return v.operators }

func (v *inventory) findOperator(name string) int {
	return slices.IndexFunc(v.operators, func(operator OperatorSpec) bool { return policy.IsSameName(operator.Name, name) })
}

// IsRevoked reports whether key was revoked.
func (v *inventory) IsRevoked(key PublicKey) bool { return slices.Contains(v.revokedKeys, key) }

// Carriers returns the carriers in ID order.
func (v *inventory) Carriers() []CarrierSpec {
	specs := make([]CarrierSpec, len(v.carriers))
	for index, entry := range v.carriers {
		specs[index] = entry.CarrierSpec
	}
	return specs
}

// findCarrier returns the ID of the carrier with name, or 0.
func (v *inventory) findCarrier(name string) CarrierID {
	return CarrierID(1 + slices.IndexFunc(v.carriers, func(entry carrier) bool { return policy.IsSameName(entry.Name, name) }))
}

// RegionName returns the name of the region with id, or "".
func (v *inventory) RegionName(id RegionID) string { return getByID(v.regions, id) }

// Relays returns the sites that forward for other sites, in ID order.
func (v *inventory) Relays() []mesh.SiteID { return v.relays }

// Replicas returns the five replica sites. They and their order are the same in every version.
func (v *inventory) Replicas() []mesh.SiteID { return v.replicas }

// IsReplica reports whether the site with id is a replica.
func (v *inventory) IsReplica(id mesh.SiteID) bool { return slices.Contains(v.replicas, id) }

// IsHub reports whether the site with id is a relay or a replica. All of those probe each other.
func (v *inventory) IsHub(id mesh.SiteID) bool {
	site := v.Site(id)
	return site.IsInstalled() && (site.Relay || v.IsReplica(id))
}

// MayHaveManyPeers reports whether most sites may probe the site with id: it is a hub or a member of a cluster, or serves a service.
func (v *inventory) MayHaveManyPeers(id mesh.SiteID) bool {
	for service := range v.Services() {
		if slices.Contains(service.Sites, id) {
			return true
		}
	}
	return v.IsHub(id) || v.Site(id).ClusterID() != 0
}

// HasSameInventory reports whether other has the same sites, services, carriers and operators.
func (v *inventory) HasSameInventory(other *Config) bool {
	return v.inventoryDigest == other.inventoryDigest
}
