package shard

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

const (
	// maxProbeGap is how long before an outage the last probe on a path in use may have arrived.
	maxProbeGap = time.Second
	// maxMemberSilence replaces the failover delay for a gateway whose site has another. It is the shortest failure that P5 knows.
	maxMemberSilence = 100 * time.Millisecond
	// memberWatchInterval is how often the probing of a cluster's members is extended.
	memberWatchInterval = 5 * time.Second
)

// HasLeftService reports whether site, which owns flows to the local site, has no route to service or has been unreachable
// for its failover delay. Replies to those flows then need another of its sites. Leaving a member of a cluster for another
// resets no connection, so that needs no delay, and a failed health check suffices.
func (s *Set) HasLeftService(now mesh.Time, site mesh.SiteID, service *config.Service) (hasLeft bool) {
	var isInUse, isUnhealthy bool
	var arrivalTime mesh.Time
	s.readShard(site, func(shard *Shard) {
		peer := shard.probes.FindPeer(site)
		hasLeft = peer.ServiceState(now, service.ID) == mesh.ServiceUnroutable
		isUnhealthy = peer.ServiceState(now, service.ID) == mesh.ServiceUnhealthy
		for _, monitor := range peer.Monitors() {
			isInUse = isInUse || monitor.State() == probe.StateAlive && monitor.CarriesFlows()
			arrivalTime = max(arrivalTime, monitor.LastArrivalTime())
		}
		// The probes of a site that receives nothing still arrive. A new process has sent none yet.
		arrivalTime = max(min(arrivalTime, peer.FindOutageTime()), peer.RestartTime(), peer.HandshakeTime())
	})
	if s.options.Config.HasOtherMember(service.Sites, site) {
		s.watchMembers(now, site)
		return hasLeft || !isInUse && now.Sub(arrivalTime) >= maxMemberSilence || isUnhealthy && s.hasHealthierMember(now, site, service)
	}
	if hasLeft || isInUse {
		return hasLeft
	}
	maxSilence := service.FailoverDelay + maxProbeGap
	isSilent := now.Sub(arrivalTime) >= maxSilence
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

// watchMembers keeps the gateways of the cluster of site probed, so that either end can start a flow at another without a first contact.
// It stops all shards only once in a memberWatchInterval.
func (s *Set) watchMembers(now mesh.Time, site mesh.SiteID) {
	cluster := s.options.Config.Site(site).ClusterID()
	if now < s.memberWatchTimes[cluster] {
		return
	}
	if s.memberWatchTimes == nil {
		s.memberWatchTimes = map[mesh.SiteID]mesh.Time{}
	}
	s.memberWatchTimes[cluster] = now.Add(memberWatchInterval)
	for _, member := range s.options.Config.ListGateways(site) {
		if member != s.options.Site {
			s.WatchServiceSite(now, now.Add(2*memberWatchInterval), member, 0)
		}
	}
}

// hasHealthierMember reports whether another member of the cluster of site has been found healthy for service since site withdrew.
func (s *Set) hasHealthierMember(now mesh.Time, site mesh.SiteID, service *config.Service) bool {
	s.Lock()
	defer s.Unlock()
	peer := s.prober.FindPeer(site)
	return slices.ContainsFunc(service.Sites, func(id mesh.SiteID) bool {
		if id == site || id == s.options.Site || !s.options.Config.IsSameSite(id, site) || !s.WatchServiceSite(now, now.Add(maxProbeGap), id, service.ID) {
			return false
		}
		other := s.prober.FindPeer(id) // A shared dependency fails the checks of all members, so an earlier answer does not count.
		return other.LastRoundTripTime() >= peer.WithdrawalTime() && peer.IsWithdrawalConfirmed(now, service.ID, other)
	})
}

// WatchServiceSite probes site until endTime, and reports whether it is known to be reachable and healthy for service.
func (s *Set) WatchServiceSite(now, endTime mesh.Time, site mesh.SiteID, service mesh.ServiceID) bool {
	s.Lock()
	defer s.Unlock()
	peer := s.findShard(site).probes.ActivatePeer(now, site, endTime)
	return peer.IsReachable() && peer.ServiceState(now, service) <= mesh.ServiceDraining
}

// SelectWatchedPath probes site until endTime, and returns a live path to it if one is known.
func (s *Set) SelectWatchedPath(now, endTime mesh.Time, site mesh.SiteID) (mesh.Path, bool) {
	s.Lock()
	defer s.Unlock()
	probes := s.findShard(site).probes
	probes.ActivatePeer(now, site, endTime)
	path, _, ok := probes.SelectControlPath(now, site, 0)
	return path, ok
}
