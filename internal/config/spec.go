package config

import (
	"maps"
	"net/netip"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// InventorySpec is the inventory as written in a file.
type InventorySpec struct {
	Carriers     []CarrierSpec            `json:"carriers"`
	Segments     []string                 `json:"segments,omitempty"`
	Sites        []SiteSpec               `json:"sites"`
	Services     []ServiceSpec            `json:"services,omitempty"`
	Replicas     []string                 `json:"replicas"` // site names
	Operators    []OperatorSpec           `json:"operators"`
	Applications []policy.ApplicationSpec `json:"applications,omitempty"`
	// Settings is nil if the file omits it.
	Settings *SettingsSpec `json:"settings,omitempty"`
	// See AddressSpaceSpec for these two.
	AddressSpace      []netip.Prefix `json:"address_space,omitempty"`
	UnguardedPrefixes []netip.Prefix `json:"unguarded_prefixes,omitempty"`
}

// CarrierSpec describes a provider of uplinks. Two uplinks reach each other only if their carriers have the same Network.
type CarrierSpec struct {
	Name      string           `json:"name"`
	Network   string           `json:"network"`
	Transport policy.Transport `json:"transport"`
}

// SiteSpec is the file form of a Site.
type SiteSpec struct {
	Name      string         `json:"name"`
	GatewayOf string         `json:"gateway_of,omitempty" level:"5"` // see cluster.go
	Region    string         `json:"region,omitempty"`
	Relay     bool           `json:"relay,omitempty"`
	PublicKey PublicKey      `json:"public_key,omitzero"` // zero for a planned site
	Prefixes  []netip.Prefix `json:"prefixes,omitempty"`
	// See SiteRouting.
	PermittedPrefixes       []netip.Prefix             `json:"permitted_prefixes,omitempty" level:"5"`
	RoutePreference         RoutePreference            `json:"route_preference,omitempty" level:"5"`
	RoutePreferenceByRegion map[string]RoutePreference `json:"route_preference_by_region,omitempty" level:"5"`
	Segments                map[string]SiteSegmentSpec `json:"segments,omitempty" level:"5"` // by name

	Uplinks []UplinkSpec `json:"uplinks"`
	// Gateways are those besides the one that Name, PublicKey and Uplinks describe. Only a file has them; see FlattenSites.
	Gateways []GatewaySpec `json:"gateways,omitempty" level:"5"`
}

// UplinkSpec is the file form of an Uplink.
type UplinkSpec struct {
	Name             string         `json:"name,omitempty"` // default: Carrier
	Carrier          string         `json:"carrier"`
	Capacity         units.Rate     `json:"capacity"`
	DownloadCapacity units.Rate     `json:"download_capacity,omitempty" level:"4"`
	Metered          bool           `json:"metered,omitempty"`
	NAT              bool           `json:"nat,omitempty"`
	Endpoint         netip.AddrPort `json:"endpoint,omitzero"`
}

// ServiceSpec is the file form of a Service.
type ServiceSpec struct {
	Name          string          `json:"name"`
	Sites         []string        `json:"sites"`
	Prefixes      []netip.Prefix  `json:"prefixes,omitempty"`
	FailoverDelay *units.Duration `json:"failover_delay,omitempty"` // default: DefaultFailoverDelay
	Segment       string          `json:"segment,omitempty" level:"5"`
	SharedWith    []string        `json:"shared_with,omitempty" level:"5"` // segment names
}

// ResolveFailoverDelay returns the failover delay of s, or the default if it has none.
func (s ServiceSpec) ResolveFailoverDelay() time.Duration {
	if s.FailoverDelay == nil {
		return DefaultFailoverDelay
	}
	return s.FailoverDelay.Duration()
}

// OperatorSpec names a key that may sign edits and requests to remote gateways.
type OperatorSpec struct {
	Name      string    `json:"name"`
	PublicKey PublicKey `json:"public_key"`
	// ReadOnly limits the key to remote requests that change nothing.
	ReadOnly bool `json:"read_only,omitempty" level:"2"`
}

// ExportSite returns the file form of site.
func (v *inventory) ExportSite(site *Site) SiteSpec {
	spec := SiteSpec{
		Name: site.Name, Region: site.Region, Relay: site.Relay, PublicKey: site.PublicKey, Prefixes: site.Prefixes,
		PermittedPrefixes: site.PermittedPrefixes, RoutePreference: site.RoutePreference, Segments: v.exportSiteSegments(site),
		RoutePreferenceByRegion: maps.Clone(site.RoutePreferenceByRegion), // fields.Apply modifies a map in place
	}
	if site.IsFurtherGateway() {
		spec = SiteSpec{Name: site.Name, GatewayOf: site.Cluster.Name, Relay: site.Relay, PublicKey: site.PublicKey}
	}
	for _, uplink := range site.Uplinks {
		if !uplink.IsVacant() {
			spec.Uplinks = append(spec.Uplinks, UplinkSpec{
				Name: uplink.Name, Carrier: uplink.Carrier, Capacity: uplink.Capacity, DownloadCapacity: uplink.DownloadCapacity,
				Metered: uplink.Metered, NAT: uplink.NAT, Endpoint: uplink.Endpoint,
			})
		}
	}
	return spec
}

// ExportService returns the file form of service.
func (v *inventory) ExportService(service *Service) ServiceSpec {
	spec := ServiceSpec{Name: service.Name, Sites: v.ListSiteNames(service.ListedSites()), Prefixes: service.Prefixes}
	spec.Segment, spec.SharedWith = getByID(v.segments, service.Segment).name, v.ListSegmentNames(service.SharedWith)
	if service.FailoverDelay != DefaultFailoverDelay {
		spec.FailoverDelay = new(units.Duration(service.FailoverDelay))
	}
	return spec
}

// ListSiteNames returns the names of the sites with ids, all of which must exist.
func (v *inventory) ListSiteNames(ids []mesh.SiteID) []string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = v.Site(id).Name
	}
	return names
}
