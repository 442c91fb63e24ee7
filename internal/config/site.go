package config

import (
	"cmp"
	"net/netip"
	"slices"
	"strings"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// These IDs start at 1, are dense, are stable across configuration versions and are never reused.
type (
	// RegionID identifies a region.
	RegionID uint16
	// CarrierID identifies a carrier.
	CarrierID uint16
	// NetworkID identifies a set of carriers that reach each other.
	NetworkID uint16
)

// Site is the inventory entry of one gateway. It is immutable, and versions share the *Site of an unchanged site.
type Site struct {
	ID        mesh.SiteID
	RegionID  RegionID
	Relay     bool
	Name      string
	Region    string
	PublicKey PublicKey
	// Uplinks is indexed by mesh.UplinkIndex. An uplink keeps its index in every
	// version: removing one leaves a vacant element, and the slice never shrinks.
	Uplinks  []Uplink
	Prefixes []netip.Prefix
	SiteRouting
	// Segments lists those other than the default one, in ascending order. Prefixes and PermittedPrefixes are of the default one.
	Segments []SiteSegment
	Cluster  Cluster

	removedUplinkNames *[mesh.MaxUplinks]string // by vacant index; nil if there are none
	tokenGeneration    uint64                   // counts the enrollments and cancellations, each of which voids the site's earlier tokens
}

// Uplink is one WAN link of a site. The zero value is a vacant element of Site.Uplinks.
type Uplink struct {
	Name             string
	Carrier          string
	Endpoint         netip.AddrPort // invalid if the inventory does not know it
	Capacity         units.Rate     // from the site
	DownloadCapacity units.Rate     // to the site; 0 if the inventory does not state it
	CarrierID        CarrierID
	NetworkID        NetworkID
	Transport        policy.Transport
	Metered          bool
	NAT              bool
}

// Service is a destination that any of several sites can serve. It is immutable.
type Service struct {
	ID       mesh.ServiceID
	Name     string
	Sites    []mesh.SiteID // every gateway of the listed sites
	Prefixes []netip.Prefix
	// FailoverDelay is the time for which its site must be unreachable before an established flow moves to another site.
	FailoverDelay time.Duration
	Segment       mesh.SegmentID
	SharedWith    []mesh.SegmentID // in ascending order

	listedSites []mesh.SiteID // nil stands for Sites
}

const (
	// DefaultFailoverDelay outlasts a pause or a restart of a gateway, because a change of site resets every connection.
	DefaultFailoverDelay = 3 * time.Second
	// maxFailoverDelay exceeds the time for which any transport protocol retransmits.
	maxFailoverDelay = time.Hour
)

// IsVacant reports whether u was removed by an edit.
func (u *Uplink) IsVacant() bool { return u.CarrierID == 0 }

// CanReach reports whether a tunnel can join u and other.
func (u *Uplink) CanReach(other *Uplink) bool { return u.NetworkID == other.NetworkID && !u.IsVacant() }

// Uplink returns the uplink at index, or nil if s is nil or index is out of range or vacant.
// Use it for an index that comes from a peer, which may run another version.
func (s *Site) Uplink(index mesh.UplinkIndex) *Uplink {
	if s == nil || int(index) >= len(s.Uplinks) || s.Uplinks[index].IsVacant() {
		return nil
	}
	return &s.Uplinks[index]
}

// FindUplink returns the index of the uplink with name.
func (s *Site) FindUplink(name string) (mesh.UplinkIndex, bool) {
	index := findUplink(s.Uplinks, name)
	return mesh.UplinkIndex(max(index, 0)), index >= 0
}

func findUplink(uplinks []Uplink, name string) int {
	return slices.IndexFunc(uplinks, func(uplink Uplink) bool { return !uplink.IsVacant() && policy.IsSameName(uplink.Name, name) })
}

// validate checks the properties of s that do not depend on other inventory entries.
func (s *Site) validate() error {
	if err := policy.ValidateName(s.Name); err != nil {
		return yamlfile.PrefixPath("name", err)
	}
	uplinkCount := 0
	for index := range s.Uplinks {
		if s.Uplinks[index].IsVacant() {
			continue
		}
		uplinkCount++
		if err := s.Uplinks[index].validate(s.Uplinks[:index]); err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath("uplinks", index), err)
		}
	}
	return cmp.Or(checkUplinkCount(uplinkCount), policy.ValidatePrefixes("prefixes", s.Prefixes), s.SiteRouting.validate())
}

func checkUplinkCount(count int) error {
	if count < 1 || count > mesh.MaxUplinks {
		return yamlfile.Errorf("uplinks", "uplink count is %d, expected 1 to %d", count, mesh.MaxUplinks)
	}
	return nil
}

func validateIdentity(name string, key PublicKey) error {
	if err := policy.ValidateName(name); err != nil {
		return yamlfile.PrefixPath("name", err)
	}
	if key == (PublicKey{}) {
		return yamlfile.Errorf("public_key", "a public key is required; pathmesh keygen creates one")
	}
	return nil
}

func (u *Uplink) validate(precedingUplinks []Uplink) error {
	address := u.Endpoint.Addr()
	switch {
	case findUplink(precedingUplinks, u.Name) >= 0:
		return yamlfile.Errorf("name", "uplink name %q is used twice; two uplinks of one carrier need explicit names", u.Name)
	case strings.Contains(u.Name, "."):
		return yamlfile.Errorf("name", "uplink name %q contains a dot, which separates field names in edits", u.Name)
	case u.Capacity <= 0 || u.Capacity > units.MaxRate:
		return yamlfile.Errorf("capacity", "uplink %q requires a positive capacity, such as 100Mbit", u.Name)
	case u.DownloadCapacity < 0 || u.DownloadCapacity > units.MaxRate:
		return yamlfile.Errorf("download_capacity", "uplink %q has %v, expected a rate of at most %v", u.Name, u.DownloadCapacity, units.MaxRate)
	case u.Endpoint.IsValid() &&
		(u.Endpoint.Port() == 0 || address.IsUnspecified() || address.IsMulticast() || address.Is4In6() || address.Zone() != ""):
		return yamlfile.Errorf("endpoint", "peers cannot send to %v, expected a unicast address and a port, such as 192.0.2.1:7470", u.Endpoint)
	}
	return yamlfile.PrefixPath("name", policy.ValidateName(u.Name))
}
