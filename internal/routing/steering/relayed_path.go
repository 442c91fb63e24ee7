package steering

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/wire"
)

// Relayed paths are ranked from their two legs, which are measured anyway, and only the best are tested end to end.
const (
	// maxLegQueryRoundTrip is the longest round trip to a relay with which a failover waits for its report.
	maxLegQueryRoundTrip = 400 * time.Millisecond
	// A tested path keeps worse ones from being tested until its answer is trialMargin late, and for trialDuration after its answer.
	// If flows still search then, it was of no use.
	trialMargin, trialDuration = 250 * time.Millisecond, 700 * time.Millisecond
	// maxBlockedTrialCount paths between the same two uplinks are tested at a time for a flow without a path, because a leg may
	// have failed since its last round trip.
	maxBlockedTrialCount = 2
)

// prediction is what the two legs of a relayed path suggest about it.
type prediction struct {
	path      mesh.Path
	rank      selector.Candidate // without a PathState
	roundTrip time.Duration
	testTime  mesh.Time
}

// handleLegReport tests, end to end, the most promising path through relay for each search for the reported site.
func (s *pathSearcher) handleLegReport(now mesh.Time, relay mesh.SiteID, report wire.LegMessage) {
	for transports := range policy.AllTransports + 1 {
		if current := s.searches[searchKey{report.Site, transports, true}]; current != nil {
			s.recordLegs(now, relay, report, current)
			s.testReportedPaths(now, relay, report, current)
		}
	}
}

func (s *pathSearcher) recordLegs(now mesh.Time, relay mesh.SiteID, report wire.LegMessage, current *pathSearch) {
	if len(report.Legs) > 0 {
		current.legTime, current.reportTimes[relay] = now, now
	}
	hasUsefulLeg := slices.ContainsFunc(report.Legs, func(leg wire.Leg) bool { return current.isUseful(now, new(addLeg(policy.Metrics{}, leg))) })
	current.hasUsefulLeg = current.hasUsefulLeg || hasUsefulLeg
	if region := s.config.Site(relay).RegionID; !hasUsefulLeg && !slices.Contains(current.failedRegions, region) {
		current.failedRegions = append(current.failedRegions, region)
	}
}

func (s *pathSearcher) testReportedPaths(now mesh.Time, relay mesh.SiteID, report wire.LegMessage, current *pathSearch) {
	if current.isBlocked && !s.isStillBlocked(now, current) {
		return // The outage has ended, or its flows have left.
	}
	// The first path to answer gets a blocked flow, so a degraded one is tested only after the good ones had their time.
	acceptsDegradedPath := current.acceptsAnyPath(now) && now.Sub(current.startTime) > urgentSearchDuration/2
	predictions := s.composeRelayedPaths(now, relay, report, current, false)
	// What blocks a flow may have taken other local uplinks too, which their idle tunnels do not show yet.
	if !current.isBlocked && len(predictions) > 0 {
		predictions = predictions[:1]
	}
	hasTunnel := current.isBlocked && s.hasFoundTunnel(now, report.Site, current)
	for _, predicted := range predictions {
		isDegraded, isDrained := predicted.rank.Tier >= selector.TierBad, predicted.rank.Tier == selector.TierDrained
		// Sites fall back to cellular together, and tests of paths that are no better than its tunnels would overload its trunk.
		attributes, _ := s.prober.DescribePath(predicted.path)
		if hasTunnel && attributes.MeteredCount > 0 && (isDegraded || !current.flowPolicy.IsCritical()) {
			continue
		}
		if (acceptsDegradedPath || !isDegraded) && (current.isBlocked || !isDrained) && !s.hasBetterTrial(now, current, &predicted) {
			s.startTrial(now, current, predicted)
		}
	}
}

// hasBetterTrial reports whether enough paths that are no worse than predicted are being tested, or have just answered.
func (s *pathSearcher) hasBetterTrial(now mesh.Time, current *pathSearch, predicted *prediction) bool {
	trialCount := 0
	for _, other := range current.tested {
		hasSameEnds := other.path.Local == predicted.path.Local && other.path.Remote == predicted.path.Remote
		isRival := other.path != predicted.path && other.rank.Compare(&predicted.rank) <= 0 && (hasSameEnds || !current.isBlocked)
		if isRival && s.isTrialRunning(now, &other) {
			trialCount++
		}
	}
	return trialCount >= maxBlockedTrialCount || trialCount > 0 && !current.isBlocked
}

func (s *pathSearcher) isTrialRunning(now mesh.Time, trial *prediction) bool {
	lateness := now.Sub(trial.testTime) - trial.roundTrip
	if lateness >= trialDuration {
		return false
	}
	monitor := s.prober.MonitorPath(trial.path)
	return monitor != nil && (lateness < trialMargin || monitor.State() == probe.StateAlive && !monitor.IsOverdue(now))
}

// startTrial tests the path of predicted. Only its first test makes it a trial, so that the search goes on to the next best.
func (s *pathSearcher) startTrial(now mesh.Time, current *pathSearch, predicted prediction) {
	s.testUnlessReady(now, predicted.path, 0)
	if !slices.ContainsFunc(current.tested, func(other prediction) bool { return other.path == predicted.path }) {
		predicted.testTime = now
		current.tested = append(current.tested, predicted)
	}
}

// hasFoundTunnel reports whether a permitted, undrained tunnel to site is up, and has answered since current began.
func (s *pathSearcher) hasFoundTunnel(now mesh.Time, site mesh.SiteID, current *pathSearch) bool {
	return slices.ContainsFunc(s.prober.FindPeer(site).Monitors(), func(monitor *probe.Monitor) bool {
		if monitor.Path.IsRelayed() || s.prober.IsDrained(monitor.Path) ||
			monitor.LastRoundTripTime() < max(current.startTime, now.Add(-2*maxBlockedRoundInterval)) {
			return false
		}
		return monitor.State() == probe.StateAlive && describeUnmeasured(monitor.Path, monitor.Attributes).IsPermittedBy(current.flowPolicy)
	})
}

// testUnreportedLegs tests a path to each uplink of site through relay, if its report would leave too little of a failover's
// time for that. If isSiteFar, every report would.
func (s *pathSearcher) testUnreportedLegs(now mesh.Time, relay, site mesh.SiteID, current *pathSearch, isSiteFar bool) {
	if _, roundTrip, _ := s.prober.SelectControlPath(now, relay, 0); roundTrip <= maxLegQueryRoundTrip && !isSiteFar {
		return
	}
	for remote := range mesh.UplinkIndex(mesh.MaxUplinks) {
		report := wire.LegMessage{Site: site}
		for relayOut := range mesh.UplinkIndex(mesh.MaxUplinks) {
			report.Legs = append(report.Legs, wire.Leg{RelayOut: relayOut, Remote: remote})
		}
		for _, predicted := range s.composeRelayedPaths(now, relay, report, current, true) {
			s.testUnlessReady(now, predicted.path, 0)
		}
	}
}

// composeRelayedPaths returns, for each local uplink, the best combination of a live tunnel to relay and a reported leg, best first.
// With includesSuspect, it does not wait for the test of a slow tunnel or of its uplink.
func (s *pathSearcher) composeRelayedPaths(
	now mesh.Time, relay mesh.SiteID, report wire.LegMessage, current *pathSearch, includesSuspect bool,
) []prediction {
	var predictions []prediction
	for _, monitor := range s.prober.FindPeer(relay).Monitors() {
		first, isUsable := s.prober.EstimateLeg(now, monitor)
		isUsable = isUsable || includesSuspect && monitor.State() == probe.StateAlive && monitor.Timeout(now) > maxLegQueryRoundTrip
		if !isUsable || monitor.Path.IsRelayed() {
			continue
		}
		for _, leg := range report.Legs {
			path := mesh.JoinLegs(monitor.Path, mesh.Path{Site: report.Site, Local: leg.RelayOut, Remote: leg.Remote})
			if attributes, exists := s.prober.DescribePath(path); exists && describeUnmeasured(path, attributes).IsPermittedBy(current.flowPolicy) {
				predictions = append(predictions, s.predictPath(path, attributes, addLeg(first, leg), current))
			}
		}
	}
	slices.SortStableFunc(predictions, func(a, b prediction) int { return a.rank.Compare(&b.rank) })
	var covered mesh.UplinkSet
	return slices.DeleteFunc(predictions, func(predicted prediction) bool {
		isCovered := covered.Contains(predicted.path.Local)
		covered = covered.With(predicted.path.Local, true)
		return isCovered
	})
}

// predictPath ranks a relayed path with metrics as the selector would once it is measured. It is good if it meets the SLA of the
// highest priority that needs the search, and marginal if it meets only another.
func (s *pathSearcher) predictPath(path mesh.Path, attributes probe.Attributes, metrics policy.Metrics, current *pathSearch) prediction {
	metrics.RelayCount, metrics.MeteredCount = 1, float64(attributes.MeteredCount)
	state := describeUnmeasured(path, attributes)
	state.IsDrained, state.Estimate = s.prober.IsDrained(path), &estimator.Estimate{Mean: metrics, Upper: metrics}
	rank := s.planner.Evaluate(state, current.flowPolicy)
	isRelayMetered := s.config.Site(path.Relay).Uplinks[path.RelayOut].Metered // Another relay's line is likely to work.
	switch {
	case isRelayMetered || metrics.LossPercent >= probe.OutageLossPercent:
		rank.Tier = max(rank.Tier, selector.TierBad)
	case rank.Tier == selector.TierBad && current.meetsAnySLA(&metrics):
		rank.Tier = selector.TierMarginal
	}
	rank.PathState = nil
	return prediction{path: path, rank: rank, roundTrip: time.Duration(metrics.LatencyMs * float64(time.Millisecond))}
}

// addLeg returns the metrics of a path that consists of a leg with the metrics first, and of second.
func addLeg(first policy.Metrics, second wire.Leg) policy.Metrics {
	first.LatencyMs += float64(second.LatencyMs)
	first.JitterMs = max(first.JitterMs, float64(second.JitterMs))
	first.LossPercent += float64(second.LossPercent)
	return first
}
