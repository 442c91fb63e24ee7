package shard

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// maxProbeGap is how long before an outage the last probe on a path in use may have arrived.
const maxProbeGap = time.Second

// HasLeftService reports whether site, which owns flows to the local site, has no route
// to service or has been silent for its failover delay. Replies to those flows then need another of its sites.
func (s *Set) HasLeftService(now mesh.Time, site mesh.SiteID, service *config.Service) (hasLeft bool) {
	maxSilence := service.FailoverDelay
	if !selector.NeedsFastFailover(maxSilence) {
		maxSilence += maxProbeGap
	}
	isHeard := func(monitor *probe.Monitor) bool {
		return monitor.State() == probe.StateAlive && monitor.CarriesFlows() || now.Sub(monitor.LastArrivalTime()) < maxSilence
	}
	s.readShard(site, func(shard *Shard) {
		peer := shard.probes.FindPeer(site)
		hasLeft = peer.ServiceState(now, service.ID) == mesh.ServiceUnroutable || !slices.ContainsFunc(peer.Monitors(), isHeard)
	})
	return hasLeft
}

// WatchServiceSite probes site until endTime, and reports whether it is known to be reachable and healthy for service.
func (s *Set) WatchServiceSite(now, endTime mesh.Time, site mesh.SiteID, service mesh.ServiceID) bool {
	s.Lock()
	defer s.Unlock()
	peer := s.findShard(site).probes.ActivatePeer(now, site, endTime)
	return peer.IsReachable() && peer.ServiceState(now, service) <= mesh.ServiceDraining
}
