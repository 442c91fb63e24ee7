package gateway

import (
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// lockingSelector is the steering as the flow table calls it: with the shards locked, because it reads their monitors.
type lockingSelector Gateway

func (s *lockingSelector) PlaceFlow(now mesh.Time, destination mesh.Destination, flowPolicy *policy.Policy, requestTime mesh.Time) mesh.Decision {
	s.shards.Lock()
	defer s.shards.Unlock()
	return s.steering.PlaceFlow(now, destination, flowPolicy, requestTime)
}

func (s *lockingSelector) AddSecondPath(now mesh.Time, decision mesh.Decision, flowPolicy *policy.Policy) mesh.Decision {
	s.shards.Lock()
	defer s.shards.Unlock()
	return s.steering.AddSecondPath(now, decision, flowPolicy)
}

func (s *lockingSelector) GetEvidence(now mesh.Time, path mesh.Path) pathgroup.Evidence {
	s.shards.Lock()
	defer s.shards.Unlock()
	return s.steering.GetEvidence(now, path)
}

func (s *lockingSelector) RequestRoundTrip(now mesh.Time, path mesh.Path) {
	s.shards.Lock()
	defer s.shards.Unlock()
	s.steering.RequestRoundTrip(now, path)
}

func (s *lockingSelector) SelectControlPath(now mesh.Time, site mesh.SiteID, attempt int) (mesh.Path, time.Duration, bool) {
	return s.shards.SelectControlPath(now, site, attempt)
}

func (s *lockingSelector) HasPermittedPath(site mesh.SiteID, flowPolicy *policy.Policy) bool {
	s.shards.Lock()
	defer s.shards.Unlock()
	return s.steering.HasPermittedPath(site, flowPolicy)
}

func (s *lockingSelector) GetLastRoundTripTime(site mesh.SiteID) mesh.Time {
	s.shards.Lock()
	defer s.shards.Unlock()
	if peer := s.prober.FindPeer(site); peer != nil {
		return peer.LastRoundTripTime()
	}
	return 0
}

func (s *lockingSelector) AddGroup(now mesh.Time, group *flow.Group) {
	s.shards.Lock()
	defer s.shards.Unlock()
	s.steering.AddGroup(now, group)
}

func (s *lockingSelector) RemoveGroup(now mesh.Time, group *flow.Group) {
	s.shards.Lock()
	defer s.shards.Unlock()
	s.steering.RemoveGroup(now, group)
}
