package selector

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// listServingSites returns the sites of destination that may take new flows: those whose service state is no worse than
// that of any reachable site. So a failed health check has no effect if all sites have one. The caller must not modify it.
func (s *Selector) listServingSites(now mesh.Time, destination mesh.Destination) []mesh.SiteID {
	sites := s.listSites(destination)
	if destination.Service == 0 {
		return sites
	}
	getState := func(site mesh.SiteID) mesh.ServiceState {
		return s.prober.FindPeer(site).ServiceState(now, destination.Service)
	}
	bestState, worstState := mesh.ServiceUnroutable, mesh.ServiceAvailable
	for _, site := range sites {
		worstState = max(worstState, getState(site))
		if s.prober.FindPeer(site).IsReachable() {
			bestState = min(bestState, getState(site))
		}
	}
	if worstState <= bestState {
		return sites
	}
	return slices.DeleteFunc(slices.Clone(sites), func(site mesh.SiteID) bool { return getState(site) > bestState })
}

// leaveWithdrawnSite moves the flows of group to another site if theirs reports that it cannot serve them.
func (s *Selector) leaveWithdrawnSite(now mesh.Time, u *usage, group *flow.Group) {
	state := u.monitor.Peer.ServiceState(now, group.Destination.Service)
	if group.Destination.Service == 0 || state <= mesh.ServiceDraining {
		return
	}
	// A shared dependency fails the health checks of all sites, so the others must have reported since.
	minProofTime := mesh.Time(0)
	if state == mesh.ServiceUnhealthy {
		minProofTime = u.monitor.Peer.WithdrawalTime()
	}
	if sites := s.listServingSites(now, group.Destination); !slices.Contains(sites, u.path.Site) {
		ranked := s.rankPaths(now, sites, group.Policy, minProofTime)
		s.checkUnproven(now, sites, group.Policy, minProofTime)
		s.moveFlows(now, group, ranked, mesh.ReasonDrain, 1)
	}
}
