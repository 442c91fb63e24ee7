package config

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
)

// ListQuorumSites returns the replicas and their home relays, in ascending order.
func (c *Config) ListQuorumSites() []mesh.SiteID {
	sites := slices.Clone(c.Replicas())
	for _, replica := range c.Replicas() {
		sites = append(sites, c.HomeRelays(replica)...)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}
