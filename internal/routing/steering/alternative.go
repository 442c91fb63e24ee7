package steering

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// alternativeTimeout is how long new flows wait for an alternative to a drained uplink or a withdrawn site.
// It covers a handshake and a test on a cellular or relayed path.
const alternativeTimeout = 2 * time.Second

// alternativeWait is a period in which new flows have found no such alternative. It ends with the first that does, or after a window without flows.
type alternativeWait struct{ startTime, lastNeedTime mesh.Time }

// awaitsAlternative reports whether a new flow, whose best ready path is target, must wait for
// a site that has not withdrawn or is preferred, or a path that is not drained. Nothing else may be measuring those, so it searches for them.
func (s *Steering) awaitsAlternative(
	now mesh.Time, destination mesh.Destination, request *selector.Request, target *selector.PathState,
) (mustWait bool) {
	sites := s.appendPreferredSites(s.listBetterSites(now, destination, target.Path.Site), now, destination, target.Path.Site)
	if target.IsDrained {
		sites = append(sites, target.Path.Site)
		mustWait = s.testUndrainedPaths(now, request)
	} else {
		delete(s.alternativeWaits, newSearchKey(target.Path.Site, request.Policy))
	}
	for _, site := range sites {
		key, need := newSearchKey(site, request.Policy), selector.SearchUndrained
		wait, exists := s.alternativeWaits[key]
		if !exists {
			wait.startTime = now
		}
		s.alternativeWaits[key] = alternativeWait{wait.startTime, now}
		if s.prober.ProbingDuration(now, wait.startTime) < alternativeTimeout && !s.hasFallenSilent(now, site, target) {
			need, mustWait = selector.SearchBlocked, true
		}
		s.searcher.searchPaths(now, site, request.Policy, need)
	}
	return mustWait && request.WaitTime < placementTimeout-time.Second // Its own path may need another round trip.
}

// hasFallenSilent reports whether site is unreachable, although it answered within the window on the local uplink on which target delivers.
// So a less preferred site takes new flows at once when the other dies.
func (s *Steering) hasFallenSilent(now mesh.Time, site mesh.SiteID, target *selector.PathState) bool {
	peer := s.prober.FindPeer(site)
	return !peer.IsReachable() && slices.ContainsFunc(peer.Monitors(), func(monitor *probe.Monitor) bool {
		return monitor.Path.Local == target.Path.Local && monitor.State() >= probe.StateDown &&
			monitor.LastRoundTripTime() != 0 && now.Sub(monitor.LastRoundTripTime()) < estimator.WindowDuration
	})
}

// testUndrainedPaths tests the undrained paths of request that lack only a recent round trip, and reports whether an answer is expected.
func (s *Steering) testUndrainedPaths(now mesh.Time, request *selector.Request) (isExpected bool) {
	for index := range request.Paths {
		path := &request.Paths[index]
		isAlive := path.Liveness == selector.LivenessUp || path.Liveness == selector.LivenessSuspect && !path.IsOverdue && !path.IsUplinkSilent
		if isAlive && !path.IsDrained && !path.IsReady(now) && path.Timeout < mesh.MaxRoundTripAge && path.IsPermittedBy(request.Policy) {
			s.RequestRoundTrip(now, path.Path)
			isExpected = true
		}
	}
	return isExpected
}

// listBetterSites returns the remote sites of destination whose service state, as far as it is known, is better than that of site.
func (s *Steering) listBetterSites(now mesh.Time, destination mesh.Destination, site mesh.SiteID) []mesh.SiteID {
	state := s.prober.FindPeer(site).ServiceState(now, destination.Service)
	if destination.Service == 0 || state == mesh.ServiceAvailable {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.listSites(destination)), func(other mesh.SiteID) bool {
		return other == s.prober.Site().ID || !s.config.Site(other).IsInstalled() ||
			s.prober.FindPeer(other).ServiceState(now, destination.Service) >= state
	})
}

func (s *Steering) expireAlternativeWaits(now mesh.Time) {
	for key, wait := range s.alternativeWaits {
		if now.Sub(wait.lastNeedTime) >= estimator.WindowDuration {
			delete(s.alternativeWaits, key)
		}
	}
}
