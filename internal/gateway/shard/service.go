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
// to service or has been unreachable for its failover delay. Replies to those flows then need another of its sites.
func (s *Set) HasLeftService(now mesh.Time, site mesh.SiteID, service *config.Service) (hasLeft bool) {
	maxSilence := service.FailoverDelay
	if !selector.NeedsFastFailover(maxSilence) {
		maxSilence += maxProbeGap
	}
	var isInUse bool
	var arrivalTime mesh.Time
	s.readShard(site, func(shard *Shard) {
		peer := shard.probes.FindPeer(site)
		hasLeft = peer.ServiceState(now, service.ID) == mesh.ServiceUnroutable
		for _, monitor := range peer.Monitors() {
			isInUse = isInUse || monitor.State() == probe.StateAlive && monitor.CarriesFlows()
			arrivalTime = max(arrivalTime, monitor.LastArrivalTime())
		}
		// The probes of a site that receives nothing still arrive. A new process has sent none yet.
		arrivalTime = max(min(arrivalTime, peer.FindOutageTime()), peer.RestartTime(), peer.HandshakeTime())
	})
	if hasLeft || isInUse {
		return hasLeft
	}
	isSilent := now.Sub(arrivalTime) >= maxSilence
	if selector.NeedsFastFailover(service.FailoverDelay) {
		return isSilent
	}
	// The silence may be an outage of the local site, so another site must have answered during it.
	for _, other := range service.Sites {
		if other != site && other != s.options.Site {
			s.WatchServiceSite(now, now.Add(maxProbeGap), other, service.ID)
		}
	}
	return isSilent && slices.ContainsFunc(slices.Concat(service.Sites, s.options.Config.Relays()), func(other mesh.SiteID) (hasAnswered bool) {
		s.readShard(other, func(shard *Shard) {
			peer := shard.probes.FindPeer(other)
			hasAnswered = peer.IsReachable() && now.Sub(peer.ReachableTime()) >= maxSilence && peer.LastRoundTripTime().Sub(arrivalTime) > maxProbeGap
		})
		return hasAnswered
	})
}

// FindUnhealthyTime returns when site reported that it is unhealthy for service, or 0 unless another site has been found healthy since.
func (s *Set) FindUnhealthyTime(now mesh.Time, site mesh.SiteID, service *config.Service) mesh.Time {
	var state mesh.ServiceState
	s.readShard(site, func(shard *Shard) { state = shard.probes.FindPeer(site).ServiceState(now, service.ID) })
	if state != mesh.ServiceUnhealthy {
		return 0
	}
	s.Lock()
	defer s.Unlock()
	peer := s.prober.FindPeer(site)
	isReplacement := func(id mesh.SiteID) bool {
		if id == site || id == s.options.Site || !s.WatchServiceSite(now, now.Add(maxProbeGap), id, service.ID) {
			return false
		}
		other := s.prober.FindPeer(id) // A shared dependency fails the checks of all sites, so an earlier answer does not count.
		return other.LastRoundTripTime() >= peer.WithdrawalTime() && peer.IsWithdrawalConfirmed(now, service.ID, other)
	}
	if peer.ServiceState(now, service.ID) != state || !slices.ContainsFunc(service.Sites, isReplacement) {
		return 0
	}
	return peer.WithdrawalTime()
}

// WatchServiceSite probes site until endTime, and reports whether it is known to be reachable and healthy for service.
func (s *Set) WatchServiceSite(now, endTime mesh.Time, site mesh.SiteID, service mesh.ServiceID) bool {
	s.Lock()
	defer s.Unlock()
	peer := s.findShard(site).probes.ActivatePeer(now, site, endTime)
	return peer.IsReachable() && peer.ServiceState(now, service) <= mesh.ServiceDraining
}
