package steering

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// listSites returns the gateways that serve destination. If that has a site besides its service, they are only those of that site.
// The slice is valid until the next call.
func (s *Steering) listSites(destination mesh.Destination) []mesh.SiteID {
	if destination.Service == 0 {
		s.singleSite[0] = destination.Site
		return s.singleSite[:]
	}
	service := s.getService(destination.Service)
	switch {
	case service == nil:
		return nil
	case destination.Site == 0:
		return service.Sites
	}
	return slices.DeleteFunc(slices.Clone(service.Sites), func(id mesh.SiteID) bool { return !s.config.IsSameSite(id, destination.Site) })
}

// listServingSites returns the sites of destination that may take new flows of flowPolicy. The caller must not modify the result.
func (s *Steering) listServingSites(now mesh.Time, destination mesh.Destination, flowPolicy *policy.Policy) []mesh.SiteID {
	return s.keepPreferredSites(s.listAvailableSites(now, destination, flowPolicy), flowPolicy)
}

// listAvailableSites returns the sites of destination whose service state is no worse than that of any site that flows
// of flowPolicy can reach. So a failed health check has no effect if all sites have one. The caller must not modify the result.
func (s *Steering) listAvailableSites(now mesh.Time, destination mesh.Destination, flowPolicy *policy.Policy) []mesh.SiteID {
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
		if s.HasPermittedPath(site, flowPolicy) {
			bestState = min(bestState, getState(site))
		}
	}
	if worstState <= bestState {
		return sites
	}
	return slices.DeleteFunc(slices.Clone(sites), func(site mesh.SiteID) bool { return getState(site) > bestState })
}

// HasPermittedPath implements flow.Selector.
func (s *Steering) HasPermittedPath(site mesh.SiteID, flowPolicy *policy.Policy) bool {
	return slices.ContainsFunc(s.prober.FindPeer(site).Monitors(), func(monitor *probe.Monitor) bool {
		return monitor.IsLive(s.lastTickTime) && describeUnmeasured(monitor.Path, monitor.Attributes).IsPermittedBy(flowPolicy)
	})
}

// hasLostSite reports whether an edit has removed the site of group from its service.
func (s *Steering) hasLostSite(group *flow.Group) bool {
	service := s.getService(group.Destination.Service)
	return service != nil && !slices.Contains(service.Sites, group.Path.Site)
}

// findLastRestartTime returns selector.Service.RestartTime.
func (s *Steering) findLastRestartTime(site mesh.SiteID, flowPolicy *policy.Policy) mesh.Time {
	restartTime := s.prober.FindPeer(site).RestartTime()
	if flowPolicy.AllowRelay {
		for _, relay := range s.config.Relays() {
			restartTime = max(restartTime, s.prober.FindPeer(relay).RestartTime())
		}
	}
	return restartTime
}

// describeService returns the service of group without its other paths, or nil. The result is valid until the next call.
func (s *Steering) describeService(now mesh.Time, group *flow.Group) *selector.Service {
	service, peer := s.getService(group.Destination.Service), s.prober.FindPeer(group.Path.Site)
	if service == nil {
		return nil
	}
	state, isSiteRemoved := peer.ServiceState(now, service.ID), !slices.Contains(service.Sites, group.Path.Site)
	s.service = selector.Service{
		FailoverDelay: service.FailoverDelay, OtherPaths: s.service.OtherPaths[:0], IsSiteRemoved: isSiteRemoved,
		IsWithdrawn: isSiteRemoved || state > mesh.ServiceDraining && s.hasReplacementSite(now, group),
	}
	if state == mesh.ServiceUnhealthy { // A shared dependency fails the checks of all sites.
		s.service.WithdrawalTime = peer.WithdrawalTime()
	}
	return &s.service
}

// hasReplacementSite reports whether group can reach a site with a better service state than its own.
func (s *Steering) hasReplacementSite(now mesh.Time, group *flow.Group) bool {
	peer, service := s.prober.FindPeer(group.Path.Site), group.Destination.Service
	return slices.ContainsFunc(s.listBetterSites(now, group.Destination, group.Path.Site), func(site mesh.SiteID) bool {
		return s.HasPermittedPath(site, group.Policy) && peer.IsWithdrawalConfirmed(now, service, s.prober.FindPeer(site))
	})
}

// searchServingSites looks for metered and relayed paths to the other sites, if that of group cannot serve it.
func (s *Steering) searchServingSites(now mesh.Time, group *flow.Group) {
	if s.prober.FindPeer(group.Path.Site).ServiceState(now, group.Destination.Service) <= mesh.ServiceDraining {
		return
	}
	for _, site := range s.listBetterSites(now, group.Destination, group.Path.Site) {
		if !s.HasPermittedPath(site, group.Policy) {
			s.searcher.searchPaths(now, site, group.Policy, selector.SearchUndrained)
		}
	}
}

// recordSilentSite keeps until when site was reachable, for the flows that leave their path's timers for the default path.
func (s *Steering) recordSilentSite(site mesh.SiteID, reachableTime mesh.Time) {
	s.silentSites[site] = max(s.silentSites[site], reachableTime)
}

func (s *Steering) expireSilentSites() {
	for site, reachableTime := range s.silentSites {
		if peer := s.prober.FindPeer(site); peer == nil || peer.LastRoundTripTime() > reachableTime {
			delete(s.silentSites, site)
		}
	}
}
