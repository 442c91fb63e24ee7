package scenario

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
)

type role string

const (
	roleReplica role = "replica"
	roleLeader  role = "leader"
	roleRelay   role = "relay"
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *role) UnmarshalText(text []byte) error {
	return parseEnum(r, "role", text, roleReplica, roleLeader, roleRelay)
}

// selectSites returns the sorted sites of a selector.
func (s *Scenario) selectSites(selector *siteSelector, random *rand.Rand) ([]mesh.SiteID, error) {
	sites, err := s.filterSites(selector)
	if err != nil {
		return nil, err
	}
	return drawSites(selector, sites, random), nil
}

// selectUplinks returns the sorted uplinks of a selector. Its fraction or count applies
// to uplinks, or to sites if it names a conduit, because a cut affects all uplinks in it.
func (s *Scenario) selectUplinks(selector *uplinkSelector, requireNAT bool, random *rand.Rand) ([]UplinkID, error) {
	sites, sitesError := s.filterSites(&selector.siteSelector)
	if err := cmp.Or(
		sitesError,
		s.names.carriers.checkOptionalName("carrier", selector.Carrier),
		s.names.conduits.checkOptionalName("conduit", selector.Conduit),
	); err != nil {
		return nil, err
	}
	listUplinks := func(site mesh.SiteID) (uplinks []UplinkID) {
		for index, uplink := range s.Topology.Site(site).Uplinks {
			carrier := s.Topology.Carriers[uplink.Carrier]
			isMatch := matchesName(selector.Carrier, carrier.Name) && cmp.Or(selector.Transport, carrier.Transport) == carrier.Transport
			if isMatch && matchesName(selector.Conduit, uplink.Conduit) && (uplink.NAT || !requireNAT) {
				uplinks = append(uplinks, UplinkID{Site: site, Index: mesh.UplinkIndex(index)})
			}
		}
		return uplinks
	}
	if selector.Conduit == "" {
		return drawTargets(&selector.siteSelector, sites, random, listUplinks), nil
	}
	sites = slices.DeleteFunc(sites, func(site mesh.SiteID) bool { return len(listUplinks(site)) == 0 })
	var uplinks []UplinkID
	for _, site := range drawSites(&selector.siteSelector, sites, random) {
		uplinks = append(uplinks, listUplinks(site)...)
	}
	return uplinks, nil
}

func drawSites(selector *siteSelector, sites []mesh.SiteID, random *rand.Rand) []mesh.SiteID {
	return drawTargets(selector, sites, random, func(site mesh.SiteID) []mesh.SiteID { return []mesh.SiteID{site} })
}

// drawTargets samples the targets that listTargets returns for sites. For the leader role
// it draws one sample for each site, of which Event.ResolveLeader later keeps one.
func drawTargets[T mesh.SiteID | UplinkID](
	selector *siteSelector, sites []mesh.SiteID, random *rand.Rand, listTargets func(mesh.SiteID) []T,
) []T {
	var targets []T
	if selector.Role == roleLeader {
		for _, site := range sites {
			targets = append(targets, drawSample(selector, listTargets(site), random)...)
		}
		return targets
	}
	for _, site := range sites {
		targets = append(targets, listTargets(site)...)
	}
	return drawSample(selector, targets, random)
}

// filterSites returns the sorted sites that match every field of selector, before its fraction or count.
func (s *Scenario) filterSites(selector *siteSelector) ([]mesh.SiteID, error) {
	if err := s.checkSelector(selector); err != nil {
		return nil, err
	}
	var sites []mesh.SiteID
	for index := range s.Topology.Sites {
		site := &s.Topology.Sites[index]
		region := s.Topology.Regions[site.Region].Name
		if matchesName(selector.Name, site.Name) && matchesList(selector.Names, site.Name) &&
			matchesName(selector.Region, region) && matchesList(selector.Regions, region) &&
			matchesName(selector.Profile, site.Profile) && s.matchesRole(selector.Role, site) {
			sites = append(sites, site.ID)
		}
	}
	return sites, nil
}

func (s *Scenario) checkSelector(selector *siteSelector) error {
	if selector.Fraction != nil && selector.Count != nil {
		return yamlfile.Errorf("count", "a selector takes fraction or count, not both")
	}
	_, namesError := s.names.sites.findIndexes("names", selector.Names)
	_, regionsError := s.names.regions.findIndexes("regions", selector.Regions)
	return cmp.Or(
		s.names.sites.checkOptionalName("name", selector.Name),
		namesError,
		s.names.regions.checkOptionalName("region", selector.Region),
		regionsError,
		s.names.profiles.checkOptionalName("profile", selector.Profile),
		checkRange("count", yamlfile.GetOrDefault(selector.Count, 0), 0, math.MaxInt32),
	)
}

// matchesName reports whether a selector's field is absent or equals name.
func matchesName(field, name string) bool { return field == "" || strings.EqualFold(field, name) }

// matchesList reports whether a selector's list is absent or contains name.
func matchesList(list []string, name string) bool {
	return list == nil || slices.ContainsFunc(list, func(element string) bool { return strings.EqualFold(element, name) })
}

func (s *Scenario) matchesRole(expectedRole role, site *Site) bool {
	switch expectedRole {
	case roleRelay:
		return site.Relay
	case roleReplica, roleLeader:
		return slices.Contains(s.Topology.Replicas, site.ID)
	}
	return true
}

// drawSample applies a selector's fraction or count to candidates and keeps their order.
func drawSample[T mesh.SiteID | UplinkID](selector *siteSelector, candidates []T, random *rand.Rand) []T {
	sampleSize := yamlfile.GetOrDefault(selector.Count, len(candidates))
	if selector.Fraction != nil {
		sampleSize = roundShare(len(candidates), selector.Fraction.Fraction())
	}
	if sampleSize >= len(candidates) {
		return candidates
	}
	indexes := random.Perm(len(candidates))[:sampleSize]
	slices.Sort(indexes)
	sample := make([]T, sampleSize)
	for sampleIndex, index := range indexes {
		sample[sampleIndex] = candidates[index]
	}
	return sample
}

func (s *Scenario) selectTrunk(selector *trunkSelector) (*TrunkTarget, error) {
	region, regionError := s.names.regions.findIndex("region", selector.Region)
	carrier, carrierError := s.names.carriers.findIndex("carrier", selector.Carrier)
	return &TrunkTarget{Region: region, Carrier: carrier}, cmp.Or(regionError, carrierError)
}

func (s *Scenario) selectCore(selector *coreSelector) (*CoreTarget, error) {
	regions, err := s.names.regions.findIndexes("between", selector.Between)
	if err := cmp.Or(err, checkLength("between", len(regions), 2, 2)); err != nil {
		return nil, err
	}
	target := &CoreTarget{Regions: [2]int(regions), Network: AllNetworks}
	if selector.Network != "" {
		target.Network, err = s.names.networks.findIndex("network", selector.Network)
	}
	return target, err
}
