package steering

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

const (
	// placementTimeout is how long a new flow waits for any path to answer.
	// It allows for a handshake and a hole punch over a link with a round-trip time of 900 ms.
	placementTimeout = 4 * time.Second
	// maxPlacementTime bounds the wait of a flow whose destination has answered.
	maxPlacementTime = placementTimeout + mesh.MaxRoundTripAge
)

// PlaceFlow implements flow.Selector.
func (s *Steering) PlaceFlow(now mesh.Time, destination mesh.Destination, flowPolicy *policy.Policy, requestTime mesh.Time) mesh.Decision {
	var cacheKey serviceKey
	if destination.Site == 0 {
		cacheKey = serviceKey{destination.Service, flowPolicy.ID}
	}
	if decision, ok := s.services.findDecision(now, s.prober, cacheKey); ok {
		return decision
	}
	for _, site := range s.listSites(destination) {
		s.prober.ActivatePeer(now, site, now.Add(PeerIdleTimeout))
	}
	if !s.isEnabled {
		return mesh.Decision{Reason: mesh.ReasonPending}
	}
	if site := s.config.Site(destination.Site); destination.Service == 0 && site != nil && site.IsPlanned() {
		return mesh.Decision{Reason: mesh.ReasonUnreachable}
	}
	sites, startTime := s.listServingSites(now, destination, flowPolicy), max(requestTime, s.enableTime)
	request := selector.Request{
		Policy: flowPolicy, WaitTime: s.prober.ProbingDuration(now, startTime), FirstAnswerTime: s.findFirstAnswerTime(now, sites, startTime),
	}
	request.IsOverdue = request.WaitTime+s.prober.TickInterval() > maxPlacementTime // The next tick is the next attempt.
	if request.FirstAnswerTime != 0 {
		s.testPreferredTunnels(now, sites, flowPolicy, requestTime)
	}
	request.Paths = s.describePaths(now, sites)
	s.keepMember(request.Paths, destination.Site)
	if request.FirstAnswerTime != 0 {
		s.markTransitOutages(now, request.Paths)
	}
	plan := s.planner.Place(now, request)
	measurements := measurementRequest{plan: plan, flowPolicy: flowPolicy, sites: sites}
	if len(plan.Targets) > 0 {
		measurements.current = plan.Targets[0].PathState
	}
	s.awaitPreferredTunnels(plan)
	s.requestMeasurements(now, &measurements)
	switch plan.Reason {
	case mesh.ReasonPending:
		isAnswering := func(site mesh.SiteID) bool { return s.isAnswering(now, site, flowPolicy) }
		if (plan.RetryTime != 0 || slices.ContainsFunc(sites, isAnswering)) && !request.IsOverdue {
			return mesh.Decision{Reason: mesh.ReasonPending}
		}
		return s.placeWithoutAnswer(now, sites, flowPolicy, requestTime, request.WaitTime)
	case mesh.ReasonShed:
		return mesh.Decision{Reason: plan.Reason, MeasurementAge: now.Sub(plan.OldestTime)}
	}
	if s.awaitsAlternative(now, destination, &request, plan.Targets[0].PathState) {
		return mesh.Decision{Reason: mesh.ReasonPending}
	}
	s.services.storeDecision(now, s.prober, cacheKey, plan)
	return plan.Decide(now, &plan.Targets[0])
}

// isAnswering reports whether site has just completed a handshake, or a round trip on a permitted path.
// On a slow path that takes most of placementTimeout, and the round trip that P3 accepts may follow it.
func (s *Steering) isAnswering(now mesh.Time, site mesh.SiteID, flowPolicy *policy.Policy) bool {
	peer := s.prober.FindPeer(site)
	return now.Sub(peer.HandshakeTime()) < mesh.MaxRoundTripAge || slices.ContainsFunc(peer.Monitors(), func(monitor *probe.Monitor) bool {
		return now.Sub(monitor.EchoArrivalTime()) < mesh.MaxRoundTripAge && monitor.RoundTrip() < mesh.MaxRoundTripAge &&
			describeUnmeasured(monitor.Path, monitor.Attributes).IsPermittedBy(flowPolicy)
	})
}

// awaitPreferredTunnels keeps the signals that open a NAT from backing off on the tunnels for which plan waits by the default order.
func (s *Steering) awaitPreferredTunnels(plan *selector.Plan) {
	for _, path := range plan.Tests {
		if plan.RetryTime != 0 && !path.Path.IsRelayed() && !path.IsUplinkSilent {
			s.prober.MonitorPath(path.Path).AwaitAnswer(plan.RetryTime)
		}
	}
}

// AddSecondPath implements flow.Selector.
func (s *Steering) AddSecondPath(now mesh.Time, decision mesh.Decision, flowPolicy *policy.Policy) mesh.Decision {
	if !s.hasRedundancy(flowPolicy) {
		return decision
	}
	first := describeMonitor(now, s.prober, s.prober.MonitorPath(decision.Path))
	s.monitorSecondPaths(&first, flowPolicy)
	pair := selector.Pair{Policy: flowPolicy, First: &first, Paths: s.describePaths(now, []mesh.SiteID{decision.Path.Site})}
	pair.MeasuredTime = s.prober.FindPeer(decision.Path.Site).MeasuredTime()
	decision, plan := s.planner.AddSecondPath(now, &pair, decision)
	s.requestMeasurements(now, &measurementRequest{plan: plan, flowPolicy: flowPolicy})
	return decision
}

// markTransitOutages treats a tunnel without a recent round trip like one over a long silent uplink, if it crosses a trunk
// or a route that is down. A flow to a new destination then waits for one test of it, and not for the slowest possible answer.
func (s *Steering) markTransitOutages(now mesh.Time, paths []selector.PathState) {
	for index := range paths {
		path := &paths[index]
		if path.Liveness < selector.LivenessDown || now.Sub(path.LastRoundTripTime) < mesh.MaxRoundTripAge {
			continue
		}
		if s.transitOutages == nil {
			s.transitOutages = s.prober.FindTransitOutages(now)
		}
		if s.transitOutages.Affects(s.prober.MonitorPath(path.Path)) {
			path.IsUplinkSilent, path.UplinkSilenceTime = true, min(path.UplinkSilenceTime, now.Add(-mesh.MaxRoundTripAge))
		}
	}
}

// findFirstAnswerTime returns 0 if one of sites had fresh measurements at startTime. Otherwise it returns when one answered, or now.
func (s *Steering) findFirstAnswerTime(now mesh.Time, sites []mesh.SiteID, startTime mesh.Time) mesh.Time {
	answerTime := now
	for _, site := range sites {
		switch peer := s.prober.FindPeer(site); {
		case peer.WasMeasuredAt(now, startTime):
			return 0
		case peer.WasMeasuredAt(now, now):
			answerTime = min(answerTime, peer.MeasuredTime())
		}
	}
	return max(answerTime, now.Add(-s.prober.ProbingDuration(now, 0))) // A pause is no wait for a preferred path.
}

// placeWithoutAnswer decides for a flow that has waited for waitTime without a path.
func (s *Steering) placeWithoutAnswer(
	now mesh.Time, sites []mesh.SiteID, flowPolicy *policy.Policy, requestTime mesh.Time, waitTime time.Duration,
) mesh.Decision {
	if s.prober.ConfirmIsolation(now, requestTime) {
		if path, ok := s.findDefaultTunnel(sites, flowPolicy); ok {
			return mesh.Decision{Path: path, Reason: mesh.ReasonDefaultPath}
		}
	}
	if waitTime+s.prober.TickInterval() <= placementTimeout { // The next tick is the next attempt.
		return mesh.Decision{Reason: mesh.ReasonPending}
	}
	return mesh.Decision{Reason: mesh.ReasonUnreachable}
}

// findDefaultTunnel returns the first tunnel to sites in default order, without regard to measurements.
func (s *Steering) findDefaultTunnel(sites []mesh.SiteID, flowPolicy *policy.Policy) (best mesh.Path, ok bool) {
	return s.findDefaultTunnelExcept(sites, flowPolicy, func(mesh.Path) bool { return false })
}

// findDefaultTunnelExcept is findDefaultTunnel without the tunnels for which isExcluded returns true.
func (s *Steering) findDefaultTunnelExcept(
	sites []mesh.SiteID, flowPolicy *policy.Policy, isExcluded func(mesh.Path) bool,
) (best mesh.Path, ok bool) {
	bestRank := selector.NoDefaultRank
	for _, site := range sites {
		for path, attributes := range s.prober.Tunnels(s.config.Site(site)) {
			if rank := selector.ComputeDefaultRank(flowPolicy, describeUnmeasured(path, attributes)); rank < bestRank && !isExcluded(path) {
				best, bestRank = path, rank
			}
		}
	}
	return best, bestRank != selector.NoDefaultRank
}

// testPreferredTunnels tests, once after requestTime, the metered tunnels that the default order
// puts before an unmetered one, or before all live ones. Nothing else would measure them.
func (s *Steering) testPreferredTunnels(now mesh.Time, sites []mesh.SiteID, flowPolicy *policy.Policy, requestTime mesh.Time) {
	for _, site := range sites {
		tunnels, lastUnmeteredRank := s.prober.Tunnels(s.config.Site(site)), 0
		for path, attributes := range tunnels {
			rank := selector.ComputeDefaultRank(flowPolicy, describeUnmeasured(path, attributes))
			if attributes.MeteredCount == 0 && rank != selector.NoDefaultRank {
				lastUnmeteredRank = max(lastUnmeteredRank, rank)
			}
		}
		maxRank := lastUnmeteredRank
		if liveRank := s.searcher.findFirstLiveRank(site, flowPolicy, 0); liveRank != selector.NoDefaultRank {
			maxRank = max(maxRank, liveRank)
		}
		for path, attributes := range tunnels {
			rank := selector.ComputeDefaultRank(flowPolicy, describeUnmeasured(path, attributes))
			if attributes.MeteredCount > 0 && rank < maxRank && s.prober.MonitorPath(path).LastTestTime() < requestTime {
				s.searcher.testUnlessReady(now, path, 0)
			}
		}
	}
}
