package config

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// LevelRoutes is the feature level that adds SiteRouting, and the route announcements that it permits.
const LevelRoutes FeatureLevel = 5

// maxPermittedPrefixCount bounds the linear search that each learned route takes.
const maxPermittedPrefixCount = 256

// RoutePreference ranks the sites that have the same prefix or serve the same service. The higher value wins, and the default is 0.
type RoutePreference uint16

// SiteRouting is the part of a Site that governs its routes. The zero value permits no announcement and states no preference.
type SiteRouting struct {
	// PermittedPrefixes are the ranges within which the site may announce routes.
	PermittedPrefixes []netip.Prefix
	RoutePreference   RoutePreference
	// RoutePreferenceByRegion replaces RoutePreference for the flows that the sites of a region open. Its keys are region names.
	RoutePreferenceByRegion map[string]RoutePreference
}

// PermitsRoute reports whether the site may announce prefix.
func (r *SiteRouting) PermitsRoute(prefix netip.Prefix) bool {
	return slices.ContainsFunc(r.PermittedPrefixes, func(permitted netip.Prefix) bool { return CoversPrefix(permitted, prefix) })
}

// StatesRoutePreference reports whether the site has a preference other than the default, or one for a region.
func (r *SiteRouting) StatesRoutePreference() bool {
	return r.RoutePreference != 0 || len(r.RoutePreferenceByRegion) > 0
}

// GetRoutePreference returns the preference of the site for the flows that a site of region opens.
func (r *SiteRouting) GetRoutePreference(region string) RoutePreference {
	for name, preference := range r.RoutePreferenceByRegion {
		if policy.IsSameName(name, region) { // At most one key matches.
			return preference
		}
	}
	return r.RoutePreference
}

func (r *SiteRouting) isZero() bool {
	return len(r.PermittedPrefixes) == 0 && !r.StatesRoutePreference()
}

func (r *SiteRouting) validate() error {
	return validateRanges("permitted_prefixes", r.PermittedPrefixes, maxPermittedPrefixCount)
}

// checkPermittedPrefixesAreGuarded keeps learned routes within the guarded address space, which every gateway routes to its
// forwarder. Elsewhere, a gateway that has not heard of a route would send its packets unencrypted.
func (v *inventory) checkPermittedPrefixesAreGuarded() error {
	for site := range v.Sites() {
		for index, prefix := range site.PermittedPrefixes {
			path := yamlfile.IndexPath(formatEntryPath("sites", site.ID)+".permitted_prefixes", index)
			if v.addressSpace.declared == nil {
				return yamlfile.Errorf(path, "permitted_prefixes of site %q need an address_space; see 'pathmesh address-space'", site.Name)
			}
			if v.addressSpace.unguarded != nil && v.addressSpace.unguarded.OverlapsPrefix(prefix) {
				return yamlfile.Errorf(path, "permitted prefix %v of site %q overlaps the unguarded_prefixes", prefix, site.Name)
			}
		}
	}
	return nil
}

// checkPreferenceRegions returns an error for a key of RoutePreferenceByRegion that is no region, or the same one as another key.
func (v *inventory) checkPreferenceRegions() error {
	for site := range v.Sites() {
		if len(site.RoutePreferenceByRegion) == 0 {
			continue
		}
		isListed := make([]bool, len(v.regions))
		for _, name := range slices.Sorted(maps.Keys(site.RoutePreferenceByRegion)) {
			path := formatEntryPath("sites", site.ID) + ".route_preference_by_region." + name
			index := slices.IndexFunc(v.regions, func(region string) bool { return policy.IsSameName(region, name) })
			if index < 0 {
				return yamlfile.Errorf(path, "route_preference_by_region of site %q names region %q, which no site has", site.Name, name)
			}
			if isListed[index] {
				return yamlfile.Errorf(path, "route_preference_by_region of site %q names region %q twice", site.Name, v.regions[index])
			}
			isListed[index] = true
		}
	}
	return nil
}

// appendSiteRouting appends extensionSiteRouting, unless no site has any.
func (v *inventory) appendSiteRouting(data []byte) []byte {
	var sites []*Site
	for site := range v.Sites() {
		if !site.isZero() {
			sites = append(sites, site)
		}
	}
	if len(sites) == 0 {
		return data
	}
	return appendList(append(data, extensionSiteRouting), sites, func(data []byte, site *Site) []byte {
		data = appendList(appendSiteID(data, site.ID), site.PermittedPrefixes, appendPrefix)
		data = binary.AppendUvarint(data, uint64(site.RoutePreference))
		return appendList(data, slices.Sorted(maps.Keys(site.RoutePreferenceByRegion)), func(data []byte, region string) []byte {
			return binary.AppendUvarint(appendString(data, region), uint64(site.RoutePreferenceByRegion[region]))
		})
	})
}

func (d *snapshotDecoder) readSiteRouting(int) struct{} {
	id := d.readSiteID(0)
	routing := SiteRouting{PermittedPrefixes: d.readPrefixes(), RoutePreference: RoutePreference(d.readCount(math.MaxUint16))}
	for range d.readCount(len(d.builder.regions)) {
		if routing.RoutePreferenceByRegion == nil {
			routing.RoutePreferenceByRegion = make(map[string]RoutePreference)
		}
		region := d.readString()
		routing.RoutePreferenceByRegion[region] = RoutePreference(d.readCount(math.MaxUint16))
	}
	if site := d.builder.Site(id); site != nil {
		site.SiteRouting = routing
		d.recordError(routing.validate())
	} else {
		d.recordError(fmt.Errorf("permitted prefixes or route preference of unknown site ID %d", id))
	}
	return struct{}{}
}
