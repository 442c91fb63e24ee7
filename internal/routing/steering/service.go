package steering

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// listSites returns the sites that serve destination. The slice is valid until the next call.
func (s *Steering) listSites(destination mesh.Destination) []mesh.SiteID {
	if destination.Service == 0 {
		s.singleSite[0] = destination.Site
		return s.singleSite[:]
	}
	if service := s.config.Service(destination.Service); service != nil {
		return service.Sites
	}
	return nil
}

// listServingSites returns the sites of destination that may take new flows: those whose service state is no worse than
// that of any reachable site. So a failed health check has no effect if all sites have one. The caller must not modify it.
func (s *Steering) listServingSites(now mesh.Time, destination mesh.Destination) []mesh.SiteID {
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

// needsFastFailover reports whether the service of group has a failover delay below the time that a failure takes to show at RateNormal.
func (s *Steering) needsFastFailover(group *flow.Group) bool {
	service := s.config.Service(group.Destination.Service)
	return service != nil && service.FailoverDelay < time.Second
}

// leaveWithdrawnSite moves the flows of group to another site if theirs says that it cannot serve them, and reports whether so.
func (s *Steering) leaveWithdrawnSite(now mesh.Time, u *usage, current *selector.PathState, group *flow.Group) bool {
	state := u.monitor.Peer.ServiceState(now, group.Destination.Service)
	if group.Destination.Service == 0 || state <= mesh.ServiceDraining {
		return false
	}
	sites := s.listServingSites(now, group.Destination)
	if slices.Contains(sites, u.path.Site) {
		return false
	}
	described := s.describeGroup(u, current, group)
	described.Alternatives = s.describePaths(now, sites, nil)
	if state == mesh.ServiceUnhealthy { // A shared dependency fails the checks of all sites, so the others must have reported since.
		described.StartTime = u.monitor.Peer.WithdrawalTime()
	}
	plan := s.planner.Leave(now, &described)
	s.requestSamples(now, plan, sites, group.Policy)
	s.moveFlows(now, plan, group)
	return true
}
