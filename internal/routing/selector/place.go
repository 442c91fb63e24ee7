package selector

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

const (
	// placementTimeout is how long a new flow waits for any path to answer.
	// It allows for a handshake and a hole punch over a link with a round-trip time of 900 ms.
	placementTimeout = 4 * time.Second
	// betterPathTimeout is how long a flow that has a path waits for the answer of a better one.
	betterPathTimeout = 150 * time.Millisecond
)

// PlaceFlow implements flow.Selector.
func (s *Selector) PlaceFlow(now mesh.Time, destination mesh.Destination, flowPolicy *policy.Policy, requestTime mesh.Time) mesh.Decision {
	cacheKey := serviceKey{destination.Service, flowPolicy.ID}
	if decision, ok := s.findCachedDecision(now, cacheKey); ok {
		return decision
	}
	for _, site := range s.listSites(destination) {
		s.prober.ActivatePeer(now, site, now.Add(PeerIdleTimeout))
	}
	sites := s.listServingSites(now, destination)
	isMeasured := slices.ContainsFunc(sites, func(site mesh.SiteID) bool {
		return s.prober.FindPeer(site).WasMeasuredAt(now, max(requestTime, s.enableTime))
	})
	if !s.isEnabled {
		return mesh.Decision{Reason: mesh.ReasonPending}
	}
	waitTime := s.prober.ProbingDuration(now, max(requestTime, s.enableTime))
	ranked := s.rankPaths(now, sites, flowPolicy, 0)
	if !isMeasured {
		s.checkPreferredTunnels(now, sites, flowPolicy, requestTime)
	}
	if !isMeasured || !ranked.isSatisfactory() || ranked.hasUnproven {
		isWaiting := s.checkUnproven(now, sites, flowPolicy, 0)
		if !ranked.isSatisfactory() && !isWaiting {
			s.explore(now, sites, flowPolicy, len(ranked.candidates) == 0)
		}
		switch {
		case len(ranked.candidates) == 0:
			return s.placeWithoutProof(now, sites, flowPolicy, requestTime)
		case !isMeasured:
			return s.placeByDefaultOrder(now, sites, flowPolicy, ranked.candidates)
		case isWaiting && waitTime < betterPathTimeout && (!ranked.isSatisfactory() || isFallback(ranked.candidates[0].monitor)):
			return mesh.Decision{Reason: mesh.ReasonPending}
		}
	}
	s.services.storeChoice(now, cacheKey, &ranked)
	chosen, reason := s.choosePlacement(ranked.candidates, flowPolicy)
	if reason == mesh.ReasonShed {
		return mesh.Decision{Reason: reason, MeasurementAge: now.Sub(ranked.oldestTime)}
	}
	return chosen.decide(now, reason, ranked.oldestTime)
}

// choosePlacement draws the path of a new flow from candidates, which must be ranked and not empty.
func (s *Selector) choosePlacement(candidates []candidate, flowPolicy *policy.Policy) (*candidate, mesh.Reason) {
	chosen := s.choosePath(candidates, flowPolicy, preferLowestCost)
	mustYield := isCongested(chosen.estimate, flowPolicy)
	if flowPolicy.AllowShed && (mustYield || chosen.estimate.LowerBound.LossPercent > flowPolicy.SLA.LossPercent) {
		return nil, mesh.ReasonShed
	}
	if mustYield && chosen.tier < tierOutOfSLA {
		// Demand exceeds the good paths, so the flow leaves them to higher priorities.
		if index := slices.IndexFunc(candidates, func(c candidate) bool { return c.tier == tierOutOfSLA && !isFallback(c.monitor) }); index >= 0 {
			chosen = &candidates[index]
		}
	}
	return chosen, chosen.getPlacementReason(flowPolicy)
}

func (c *candidate) getPlacementReason(flowPolicy *policy.Policy) mesh.Reason {
	if c.tier < tierOutOfSLA || flowPolicy.SLA.IsMetBy(&c.estimate.Metrics) {
		return mesh.ReasonWithinSLA
	}
	return mesh.ReasonBestEffort
}

// isFallback reports whether the path is of a kind that is measured only on demand.
func isFallback(monitor *probe.Monitor) bool {
	return monitor.MeteredCount > 0 || monitor.Path.IsRelayed()
}

// placeWithoutProof decides for a flow that was requested at requestTime and that no path has answered.
func (s *Selector) placeWithoutProof(now mesh.Time, sites []mesh.SiteID, flowPolicy *policy.Policy, requestTime mesh.Time) mesh.Decision {
	if s.prober.ConfirmIsolation(now, requestTime) {
		if path, ok := s.findDefaultTunnel(sites, flowPolicy); ok {
			return mesh.Decision{Path: path, Reason: mesh.ReasonDefaultPath}
		}
	}
	waitTime := s.prober.ProbingDuration(now, max(requestTime, s.enableTime))
	if waitTime+s.prober.TickInterval() <= placementTimeout { // The next tick is the next attempt.
		return mesh.Decision{Reason: mesh.ReasonPending}
	}
	return mesh.Decision{Reason: mesh.ReasonUnreachable}
}
