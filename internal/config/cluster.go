package config

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
	"pathmesh.example/pathmesh/internal/mesh"
)

// A site with several gateways is a cluster, and each gateway is a member. Sessions, probes, groups and announcements belong to
// one machine, so each member is a Site with its own ID, name, key and uplinks. The first member is the site's own entry. The
// further ones name it in gateway_of, and hold a copy of its region, prefixes, segments and preferences, which build keeps equal.
//
// The members share their prefixes, so those lead to an implicit service, and routes need no other mechanism.

const (
	// MaxClusterSize is the number of gateways that a site may have.
	MaxClusterSize = 8
	// LevelClusters is the feature level that adds them.
	LevelClusters FeatureLevel = 5
)

// Cluster names the site of a member. It is the zero value for a site with one gateway.
type Cluster struct {
	ID   mesh.SiteID // of the first member
	Name string
}

// ClusterID returns the ID of the first gateway of the site of s, or 0 if s is nil or the site has only one.
func (s *Site) ClusterID() mesh.SiteID {
	if s == nil {
		return 0
	}
	return s.Cluster.ID
}

// IsFurtherGateway reports whether s is a member of a cluster other than the first.
func (s *Site) IsFurtherGateway() bool { return s.Cluster.ID != 0 && s.Cluster.ID != s.ID }

// IsSameSite reports whether the gateways with the two IDs are the same one, or members of one cluster.
func (v *inventory) IsSameSite(first, second mesh.SiteID) bool {
	cluster := v.Site(first).ClusterID()
	return first == second || cluster != 0 && cluster == v.Site(second).ClusterID()
}

// ListGateways returns the gateways of the site that has the one with id, in ID order. The caller must not modify the result.
func (v *inventory) ListGateways(id mesh.SiteID) []mesh.SiteID {
	return v.ListDestinationSites(v.GetSiteDestination(id))
}

// GetSiteDestination returns the destination of the flows to the site that has the gateway with id, whichever gateway takes them.
func (v *inventory) GetSiteDestination(id mesh.SiteID) mesh.Destination {
	return cmp.Or(v.clusters[v.Site(id).ClusterID()], mesh.Destination{Site: id})
}

// IsOneSite reports whether all of gateways, which must not be empty, belong to one site.
func (v *inventory) IsOneSite(gateways []mesh.SiteID) bool {
	return !slices.ContainsFunc(gateways[1:], func(other mesh.SiteID) bool { return !v.IsSameSite(gateways[0], other) })
}

// HasOtherMember reports whether gateways include another installed one of the site that has the gateway with id.
func (v *inventory) HasOtherMember(gateways []mesh.SiteID, id mesh.SiteID) bool {
	return slices.ContainsFunc(gateways, func(other mesh.SiteID) bool {
		return other != id && v.IsSameSite(other, id) && v.Site(other).IsInstalled()
	})
}

// HashMember returns the value in [0, 1) by which the gateway peer orders member among the gateways of its site.
func HashMember(peer, member mesh.SiteID) float64 {
	return float64(hashSitePair(peer, member)>>11) / (1 << 53)
}

// ListedSites returns the sites of s as the operator listed them. Sites also has their further gateways.
func (s *Service) ListedSites() []mesh.SiteID {
	if s.listedSites != nil {
		return s.listedSites
	}
	return s.Sites
}

// resolveCluster returns the site that spec names in gateway_of, or nil if it names none.
func (b *inventoryBuilder) resolveCluster(spec *SiteSpec) (*Site, error) {
	if len(spec.Gateways) > 0 {
		return nil, yamlfile.Errorf("gateways", "an edit changes each gateway under its own name, as in 'pathmesh site add %s gateway_of=%s'",
			spec.Gateways[0].Name, spec.Name)
	}
	if spec.GatewayOf == "" {
		return nil, nil
	}
	first := b.resolveSite(spec.GatewayOf)
	switch {
	case policy.IsSameName(spec.GatewayOf, spec.Name):
		return nil, yamlfile.Errorf("gateway_of", "%q cannot be a further gateway of itself", spec.Name)
	case first == nil:
		return nil, yamlfile.Errorf("gateway_of", "site %q does not exist; it must precede its further gateways", spec.GatewayOf)
	case spec.Region != "" && !policy.IsSameName(spec.Region, first.Region):
		return nil, yamlfile.Errorf("region", "region of gateway %q is %q, expected that of site %q, %q", spec.Name, spec.Region, first.Name, first.Region)
	}
	for _, field := range listSpecFields(SiteSpec{
		Prefixes: spec.Prefixes, PermittedPrefixes: spec.PermittedPrefixes, Segments: spec.Segments,
		RoutePreference: spec.RoutePreference, RoutePreferenceByRegion: spec.RoutePreferenceByRegion,
	}) {
		if field.Value != "" {
			return nil, yamlfile.Errorf(field.Path, "gateway %q takes %s from site %q; set that field there, and unset it here",
				spec.Name, field.Path, first.Name)
		}
	}
	return first, nil
}

// listClusters returns the members of each cluster in ID order, by the ID of the first. Only the further members' Cluster counts.
func (v *inventory) listClusters() (map[mesh.SiteID][]mesh.SiteID, error) {
	clusters := map[mesh.SiteID][]mesh.SiteID{}
	for site := range v.Sites() {
		if !site.IsFurtherGateway() {
			continue
		}
		path, first := formatEntryPath("sites", site.ID)+".gateway_of", v.Site(site.Cluster.ID)
		switch {
		case first == nil:
			return nil, yamlfile.Errorf(path, "site %q still has the gateway %q; revoke that too, or unset its gateway_of", site.Cluster.Name, site.Name)
		case first.IsFurtherGateway():
			return nil, yamlfile.Errorf(path, "%q cannot have the gateway %q, because it is itself a gateway of site %q",
				first.Name, site.Name, first.Cluster.Name)
		case len(clusters[first.ID]) == MaxClusterSize:
			return nil, yamlfile.Errorf(path, "site %q would have more than the maximum of %d gateways", first.Name, MaxClusterSize)
		}
		members := slices.Concat(clusters[first.ID], []mesh.SiteID{first.ID, site.ID})
		slices.Sort(members)
		clusters[first.ID] = slices.Compact(members)
	}
	return clusters, nil
}

// expandClusters gives each member the fields of its site, and each service the members of its sites. It replaces only the entries that differ.
func (b *inventoryBuilder) expandClusters() (err error) {
	if b.clusterMembers, err = b.listClusters(); err != nil || len(b.clusterMembers)+len(b.base.clusterMembers) == 0 {
		return err
	}
	for site := range b.Sites() {
		expanded, first := *site, b.Site(cmp.Or(site.Cluster.ID, site.ID))
		if expanded.Cluster = (Cluster{}); b.clusterMembers[first.ID] != nil {
			expanded.Cluster = Cluster{first.ID, first.Name}
			expanded.RegionID, expanded.Region, expanded.Prefixes = first.RegionID, first.Region, first.Prefixes
			expanded.SiteRouting, expanded.Segments = first.SiteRouting, first.Segments
		}
		if expanded.Cluster != site.Cluster || site.IsFurtherGateway() && !reflect.DeepEqual(&expanded, site) {
			b.sites[site.ID-1] = new(expanded)
		}
	}
	for service := range b.Services() {
		listed := service.ListedSites()
		sites := slices.Clone(listed)
		for _, id := range listed {
			for _, member := range b.clusterMembers[b.Site(id).ClusterID()] {
				if !slices.Contains(sites, member) {
					sites = append(sites, member)
				}
			}
		}
		if !slices.Equal(sites, service.Sites) {
			expanded := *service
			expanded.Sites, expanded.listedSites = sites, listed
			b.services[service.ID-1] = &expanded
		}
	}
	return nil
}

// updateClusterServices gives each cluster an implicit service, whether or not it has a prefix. It must precede the changes of routes.
func (v *inventory) updateClusterServices(base *inventory) {
	v.clusters = make(map[mesh.SiteID]mesh.Destination, len(v.clusterMembers))
	for _, id := range slices.Sorted(maps.Keys(v.clusterMembers)) {
		v.clusters[id] = v.implicitServices.Acquire(v.clusterMembers[id], ImplicitServiceFlag)
	}
	for _, destination := range base.clusters {
		v.implicitServices.Release(destination)
	}
}

// checkPolicyClusters refuses a scope with a further gateway but without its site. A flow may use any member, so it would apply to none.
func (c *Config) checkPolicyClusters() error {
	if len(c.clusters) == 0 {
		return nil
	}
	for index, entry := range c.Policies.All() {
		if !entry.IsScoped() {
			continue
		}
		for _, name := range entry.Spec().Sites {
			if site := c.SiteByName(name); site != nil && !entry.AppliesAt(site.Origin()) {
				return yamlfile.Errorf(yamlfile.IndexPath("policies", index)+".sites",
					"policy %q lists %q, which is a gateway of site %q; list that site, which covers all of its gateways", entry.Name, name, site.Cluster.Name)
			}
		}
	}
	return nil
}

// appendClusters appends extensionClusters, unless no site has several gateways.
func (v *inventory) appendClusters(data []byte) []byte {
	if len(v.clusterMembers) == 0 {
		return data
	}
	sites := slices.DeleteFunc(slices.Collect(v.Sites()), func(site *Site) bool { return !site.IsFurtherGateway() })
	return appendList(append(data, extensionClusters), sites, func(data []byte, site *Site) []byte {
		return appendSiteID(appendSiteID(data, site.ID), site.Cluster.ID)
	})
}

func (d *snapshotDecoder) readClusterMember(int) struct{} {
	id, firstID := d.readSiteID(0), d.readSiteID(0)
	if site, first := d.builder.Site(id), d.builder.Site(firstID); site != nil && first != nil && id != firstID {
		site.Cluster = Cluster{firstID, first.Name}
	} else {
		d.recordError(fmt.Errorf("site ID %d is a further gateway of site ID %d, expected two different known sites", id, firstID))
	}
	return struct{}{}
}
