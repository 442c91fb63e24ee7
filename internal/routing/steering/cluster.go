package steering

import (
	"math"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/units"
)

// Each gateway orders the members of a remote cluster by rendezvous hashing, weighted by their capacity. So thousands of gateways spread
// evenly without a message, each keeps its flows on few paths, and losing a member changes the choice of only those that had it.

// memberLoadDivisor makes the next member the first once the local flows take that share of a member's capacity. So one large site spreads too.
const memberLoadDivisor = 10

// describeMember returns the selector.Member of the gateway with id.
func (s *Steering) describeMember(id mesh.SiteID) selector.Member {
	site := s.config.Site(id)
	if site.ClusterID() == 0 {
		return selector.Member{}
	}
	var rate units.Rate
	for _, monitor := range s.prober.FindPeer(id).Monitors() {
		if u := s.inUseByPath[monitor.Path]; u != nil {
			for _, group := range u.groups {
				rate += group.Rate()
			}
		}
	}
	// The lowest of exponential variables falls to each in proportion to its rate. A capacity in bit/s keeps this one below 1.
	capacity := sumCapacities(site)
	draw := -math.Log1p(-config.HashMember(s.prober.Site().ID, id)) / float64(capacity)
	return selector.Member{Cluster: site.ClusterID(), Order: float64(rate*memberLoadDivisor/capacity) + draw}
}

// sumCapacities returns the capacity of the unmetered uplinks of site, but at least 1 kbit/s.
func sumCapacities(site *config.Site) (capacity units.Rate) {
	for _, uplink := range site.Uplinks {
		if !uplink.Metered {
			capacity += uplink.Capacity
		}
	}
	return max(capacity, units.Kbit)
}

// keepMember makes the gateway with id the first member in states, so that flows that have been there leave it only for a reason.
func (s *Steering) keepMember(states []selector.PathState, id mesh.SiteID) {
	cluster := s.config.Site(id).ClusterID()
	if cluster == 0 {
		return
	}
	for index := range states {
		if states[index].Path.Site == id {
			states[index].Member = selector.Member{Cluster: cluster, Order: -1}
		}
	}
}

// listOtherMembers returns the other gateways of the site of group that may take its flows.
func (s *Steering) listOtherMembers(now mesh.Time, group *flow.Group, flowPolicy *policy.Policy) []mesh.SiteID {
	id := group.Path.Site
	if group.Destination.Service == 0 || s.config.Site(id).ClusterID() == 0 {
		return nil
	}
	members := s.listAvailableSites(now, mesh.Destination{Site: id, Service: group.Destination.Service}, flowPolicy)
	return slices.DeleteFunc(slices.Clone(members), func(member mesh.SiteID) bool { return member == id })
}

// needsFastFailover reports whether either end of group has other gateways. They can take over as soon as the other end notices a loss.
func (s *Steering) needsFastFailover(group *flow.Group) bool {
	return s.prober.Site().ClusterID() != 0 || s.config.Site(group.Path.Site).ClusterID() != 0
}
