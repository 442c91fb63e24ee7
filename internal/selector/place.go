package selector

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/policy"
	"pathmesh.example/pathmesh/internal/probe"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// placementTimeout is how long a new flow waits for any path to answer.
	// It allows for a handshake and a hole punch over a link with a round-trip time of 900 ms.
	placementTimeout = 4 * time.Second
	// betterPathTimeout is how long a flow that has a path waits for the answer of a better one.
	betterPathTimeout = 150 * time.Millisecond
)

// PlaceFlow implements flow.Selector.
func (s *Selector) PlaceFlow(now mesh.Time, destination mesh.Destination, flowPolicy *policy.Policy, _ units.Rate, requestTime mesh.Time) mesh.Decision {
	cacheKey := serviceKey{destination.Service, flowPolicy.ID}
	if decision, ok := s.services.findDecision(now, cacheKey); ok {
		return decision
	}
	sites := s.listSites(destination)
	isMeasured := false
	for _, site := range sites {
		peer := s.prober.ActivatePeer(now, site, now.Add(PeerIdleTimeout))
		isMeasured = isMeasured || peer.WasMeasuredAt(now, max(requestTime, s.enableTime))
	}
	if !s.isEnabled {
		return mesh.Decision{Reason: mesh.ReasonPending}
	}
	waitTime := s.prober.ProbingDuration(now, max(requestTime, s.enableTime))
	ranked := s.rankPaths(now, sites, flowPolicy, 0)
	if !isMeasured {
		s.checkDefaultTunnel(now, sites, flowPolicy)
	}
	if !isMeasured || !ranked.isSatisfactory() || ranked.hasUnproven {
		isWaiting := s.checkUnproven(now, sites, flowPolicy, 0)
		if !ranked.isSatisfactory() && !isWaiting {
			s.explore(now, sites, flowPolicy, len(ranked.candidates) == 0)
		}
		switch {
		case len(ranked.candidates) == 0:
			return s.placeWithoutProof(now, sites, flowPolicy, waitTime)
		case !isMeasured:
			return s.placeByDefaultOrder(now, sites, flowPolicy, ranked.candidates)
		case isWaiting && waitTime < betterPathTimeout && (!ranked.isSatisfactory() || isFallback(ranked.candidates[0].monitor)):
			return mesh.Decision{Reason: mesh.ReasonPending}
		}
	}
	s.services.storeChoice(now, cacheKey, &ranked)
	return s.placeByRank(now, flowPolicy, &ranked)
}

// placeByRank decides for a flow whose destination has fresh measurements and at least one candidate.
func (s *Selector) placeByRank(now mesh.Time, flowPolicy *policy.Policy, ranked *ranking) mesh.Decision {
	chosen := s.choosePath(ranked.candidates, flowPolicy, preferLowestCost)
	if flowPolicy.AllowShed && (chosen.estimate.LowerBound.LossPercent > flowPolicy.SLA.LossPercent || isCongested(chosen.estimate, flowPolicy)) {
		return mesh.Decision{Reason: mesh.ReasonShed, MeasurementAge: now.Sub(ranked.oldestTime)}
	}
	if chosen.tier < tierOutOfSLA && isCongested(chosen.estimate, flowPolicy) {
		// Demand exceeds the good paths, so the flow leaves them to higher priorities.
		if index := slices.IndexFunc(ranked.candidates, func(c candidate) bool { return c.tier == tierOutOfSLA && !isFallback(c.monitor) }); index >= 0 {
			chosen = &ranked.candidates[index]
		}
	}
	return chosen.decidePlacement(now, flowPolicy, ranked.oldestTime)
}

func (c *candidate) decidePlacement(now mesh.Time, flowPolicy *policy.Policy, oldestTime mesh.Time) mesh.Decision {
	if c.tier < tierOutOfSLA || flowPolicy.SLA.IsMetBy(&c.estimate.Metrics) {
		return c.decide(now, mesh.ReasonWithinSLA, oldestTime)
	}
	return c.decide(now, mesh.ReasonBestEffort, oldestTime)
}

// isFallback reports whether the path is of a kind that is measured only on demand.
func isFallback(monitor *probe.Monitor) bool {
	return monitor.MeteredCount > 0 || monitor.Path.IsRelayed()
}

// placeWithoutProof decides for a flow that has waited for waitTime and that no path has answered.
func (s *Selector) placeWithoutProof(now mesh.Time, sites []mesh.SiteID, flowPolicy *policy.Policy, waitTime time.Duration) mesh.Decision {
	if s.prober.IsIsolated(now) {
		if path, ok := s.findDefaultTunnel(sites, flowPolicy); ok {
			return mesh.Decision{Path: path, Reason: mesh.ReasonDefaultPath}
		}
	}
	if waitTime < placementTimeout {
		return mesh.Decision{Reason: mesh.ReasonPending}
	}
	return mesh.Decision{Reason: mesh.ReasonUnreachable}
}
