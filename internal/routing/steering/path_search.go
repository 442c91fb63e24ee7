package steering

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// The interval between the rounds of a search doubles from one tick to maxRoundInterval.
	maxRoundInterval = 6400 * time.Millisecond
	// maxBlockedRoundInterval applies while a flow has no path, so that it leaves within 3 s once one delivers.
	maxBlockedRoundInterval = 500 * time.Millisecond
	// urgentSearchDuration is the age of a search until which it asks many relays, and wakes them.
	urgentSearchDuration = 700 * time.Millisecond
	// searchIdleTimeout is how long a search is kept after a flow last needed it, and a relay stays an active peer.
	searchIdleTimeout = 3 * time.Second
	// maxRelaySampleCount relays besides the home relays are asked in an urgent round for a blocked flow, and for a detour.
	maxRelaySampleCount = 10
	// siteOutageDuration is how long relays without legs are taken to show that the site is down. By then the
	// flows of a service have left it, so a dead data center does not make every branch contact every relay.
	siteOutageDuration = 5 * time.Second
	// maxLegQueryRoundTrip is the longest round trip to a relay with which a failover waits for its report.
	maxLegQueryRoundTrip = 400 * time.Millisecond
	// maxExhaustivePairCount bounds the sites times the relays of a mesh in which every site may ask every relay at once.
	maxExhaustivePairCount = 2000
)

// searchKey identifies the policies that share a search, because they permit the same paths.
type searchKey struct {
	site       mesh.SiteID
	transports policy.TransportSet
	allowRelay bool
}

// pathSearch finds the metered and relayed paths to one site.
type pathSearch struct {
	flowPolicy    *policy.Policy // of the highest priority that needed it
	startTime     mesh.Time
	lastNeedTime  mesh.Time
	lastRoundTime mesh.Time
	isBlocked     bool      // a flow that needs it has no path that delivers
	blockedTime   mesh.Time // when such a flow last needed it
	needsDetour   bool      // a plan since the last round had selector.SearchDetour
	drainTime     mesh.Time // when a plan last had selector.SearchUndrained
	roundCount    int
	sampleIndex   int // where in the list of all relays the next sample starts

	// The regions of the relays that have no leg to the site. With two, and none that has one, the site is probably unreachable.
	failedRegions []config.RegionID
	legTime       mesh.Time // when a relay last reported one, or 0
}

func newSearchKey(site mesh.SiteID, flowPolicy *policy.Policy) searchKey {
	return searchKey{site, flowPolicy.Transports, flowPolicy.AllowRelay}
}

// searchPaths measures the metered tunnels to site and asks relays for their legs, in rounds that become rarer while the need lasts.
func (s *Steering) searchPaths(now mesh.Time, site mesh.SiteID, flowPolicy *policy.Policy, need selector.Search) {
	key, isBlocked := newSearchKey(site, flowPolicy), need >= selector.SearchBlocked
	current := s.searches[key]
	if !isBlocked && s.prober.FindPeer(site).DependsOnCongestedCellular(now) {
		return // Every path crosses that queue, and the search would add to it.
	}
	wasBlocked := current != nil && now.Sub(current.blockedTime) <= 4*s.prober.TickInterval()
	// A flow that is newly blocked must not wait for the rare rounds of an earlier search.
	if current == nil || isBlocked && !wasBlocked {
		current = &pathSearch{flowPolicy: flowPolicy, sampleIndex: int(s.random.Int32()), startTime: now, lastRoundTime: now.Add(-maxRoundInterval)}
		s.searches[key] = current
	}
	current.lastNeedTime, current.isBlocked = now, isBlocked || wasBlocked
	current.needsDetour = current.needsDetour || need == selector.SearchDetour
	if isBlocked {
		current.blockedTime = now
	}
	if need == selector.SearchUndrained {
		current.drainTime = now
	}
	if flowPolicy.Priority <= current.flowPolicy.Priority {
		current.flowPolicy = flowPolicy
	}
	interval := min(s.prober.TickInterval()+2*s.prober.TimeoutMargin(now)+current.lastRoundTime.Sub(current.startTime), maxRoundInterval)
	if isBlocked {
		interval = min(interval, maxBlockedRoundInterval)
	}
	// A path through a new relay takes three rounds: to test the first leg, to test the second, and to report it.
	if isBlocked && s.mayAskEveryRelay() && now.Sub(current.startTime) < mesh.MaxFailoverTime {
		interval = min(interval, maxBlockedRoundInterval/2+2*s.prober.TimeoutMargin(now))
	}
	if now.Sub(current.lastRoundTime) >= interval && (isBlocked || flowPolicy.IsCritical() || s.prober.HasSpareBudget(now)) {
		current.lastRoundTime = now
		s.runRound(now, site, current)
		current.roundCount, current.needsDetour = current.roundCount+1, false
	}
}

// restartSearch discards a search that began before changeTime, when the paths to site changed.
func (s *Steering) restartSearch(site mesh.SiteID, flowPolicy *policy.Policy, changeTime mesh.Time) {
	key := newSearchKey(site, flowPolicy)
	if current := s.searches[key]; current != nil && current.startTime < changeTime {
		delete(s.searches, key)
	}
}

func (s *Steering) expireSearches(now mesh.Time) {
	for key, current := range s.searches {
		if now.Sub(current.lastNeedTime) > searchIdleTimeout {
			delete(s.searches, key)
		}
	}
}

func (s *Steering) runRound(now mesh.Time, site mesh.SiteID, current *pathSearch) {
	s.testTunnels(now, site, current.flowPolicy, true, current.getMinRoundTripTime())
	if !current.flowPolicy.AllowRelay {
		return
	}
	urgency := mesh.Urgent
	if now.Sub(current.startTime) > urgentSearchDuration {
		urgency = mesh.Routine
	}
	forbidden := policy.AllTransports &^ current.flowPolicy.Transports
	query := wire.LegMessage{
		Type: wire.MessageLegQuery, Site: site, ForbiddenTransports: uint8(forbidden), NeedsMeteredLegs: current.roundCount > 2,
	}.Append(nil)
	for _, relay := range s.listRelays(now, site, current) {
		s.prober.ActivatePeer(now, relay, now.Add(searchIdleTimeout))
		path, _, isReachable := s.prober.SelectControlPath(now, relay, 0)
		if isReachable {
			s.sender.Send(now, path, urgency, query)
		}
		// What blocks the flow may have taken the best path to the relay too.
		if other, _, _ := s.prober.SelectControlPath(now, relay, current.roundCount); current.isBlocked && other != path {
			s.sender.Send(now, other, urgency, query)
		}
		if !isReachable || current.isBlocked {
			hasFirstLeg := s.findFirstLiveRank(relay, current.flowPolicy, current.getMinRoundTripTime()) != selector.NoDefaultRank
			isForbiddenOnly := isReachable && s.findFirstLiveRank(relay, current.flowPolicy, 0) == selector.NoDefaultRank
			needsMeteredLeg := !hasFirstLeg && (urgency == mesh.Routine || current.isBlocked && s.isMeteredLegUrgent(site, relay))
			s.testTunnels(now, relay, current.flowPolicy, isForbiddenOnly || needsMeteredLeg, current.getMinRoundTripTime())
		}
	}
}

// isMeteredLegUrgent reports whether a search for site must not wait for the unmetered tunnels to relay, because none can answer.
// That holds only for the home relays of site, because sites fall back to a cellular trunk together.
func (s *Steering) isMeteredLegUrgent(site, relay mesh.SiteID) bool {
	return s.prober.HasOnlyMeteredUplinks() && slices.Contains(s.config.HomeRelays(site), relay)
}

// getMinRoundTripTime returns the time before which a round trip proves nothing, because what blocks a flow may have taken that path too.
func (s *pathSearch) getMinRoundTripTime() mesh.Time {
	if s.isBlocked && s.roundCount > 1 { // The first rounds usually find a path.
		return s.startTime
	}
	return 0
}

// testTunnels calls testUnlessReady for the permitted tunnels to site.
func (s *Steering) testTunnels(now mesh.Time, site mesh.SiteID, flowPolicy *policy.Policy, includesMetered bool, minTime mesh.Time) {
	for path, attributes := range s.prober.Tunnels(s.config.Site(site)) {
		if describeUnmeasured(path, attributes).IsPermittedBy(flowPolicy) && (includesMetered || attributes.MeteredCount == 0) {
			s.testUnlessReady(now, path, minTime)
		}
	}
}

// testUnlessReady tests path unless it is ready and has completed a round trip that began at or after minTime.
func (s *Steering) testUnlessReady(now mesh.Time, path mesh.Path, minTime mesh.Time) {
	monitor := s.prober.MonitorPath(path)
	if state := s.describeMonitor(now, monitor); !state.IsReady(now) || state.LastRoundTripTime < minTime {
		s.prober.Test(now, monitor)
	}
}

// mayAskEveryRelay reports whether the relays could serve the exhaustive searches that a regional outage would start.
func (s *Steering) mayAskEveryRelay() bool {
	return s.config.SiteCount()*len(s.config.Relays()) <= maxExhaustivePairCount
}

// listRelays returns the relays to ask for legs to site: the home relays of both ends, which
// have one leg measured already, and from the third round on a random sample of the others.
// For a blocked flow it adds the relays that have a live tunnel, which cost only a query, and soon all relays if it may.
func (s *Steering) listRelays(now mesh.Time, site mesh.SiteID, current *pathSearch) []mesh.SiteID {
	localSite, age, all := s.prober.Site().ID, now.Sub(current.startTime), s.config.Relays()
	relays := slices.Concat(s.config.HomeRelays(localSite), s.config.HomeRelays(site))
	maxLength := len(relays) + maxRelaySampleCount
	for _, relay := range all {
		if current.isBlocked && current.roundCount > 0 && len(relays) < maxLength && s.prober.FindPeer(relay).IsReachable() {
			relays = append(relays, relay)
		}
	}
	isSiteUnreachable := current.legTime == 0 && len(current.failedRegions) >= 2 && (!current.isBlocked || age < siteOutageDuration)
	if current.isBlocked && age > urgentSearchDuration/2 && s.mayAskEveryRelay() {
		relays = append(relays, all...)
	} else if age > 2*s.prober.TickInterval() && !isSiteUnreachable {
		sampleCount := 1
		if age < urgentSearchDuration && current.isBlocked || current.needsDetour {
			sampleCount = maxRelaySampleCount
		}
		// A relay is sampled in two successive rounds, because the first may only establish a tunnel to it.
		current.sampleIndex++
		for offset := range min(sampleCount, len(all)) {
			relays = append(relays, all[(current.sampleIndex/2+offset)%len(all)])
		}
	}
	slices.Sort(relays)
	return slices.DeleteFunc(slices.Compact(relays), func(relay mesh.SiteID) bool { return relay == site || relay == localSite })
}

// HandleLegReport tests, end to end, the most promising path through relay for each search for the reported site.
// The report selects what to measure, and moves no flow.
func (s *Steering) HandleLegReport(now mesh.Time, relay mesh.SiteID, report wire.LegMessage) {
	for transports := range policy.AllTransports + 1 {
		current := s.searches[searchKey{report.Site, transports, true}]
		if current == nil {
			continue
		}
		if len(report.Legs) > 0 {
			current.legTime = now
		}
		if region := s.config.Site(relay).RegionID; len(report.Legs) == 0 && !slices.Contains(current.failedRegions, region) {
			current.failedRegions = append(current.failedRegions, region)
		}
		// The first path to answer gets a blocked flow, so a degraded one is tested only after the good ones had their time.
		acceptsDegradedPath := (current.isBlocked || now.Sub(current.drainTime) < searchIdleTimeout) &&
			now.Sub(current.startTime) > urgentSearchDuration/2
		predictions := s.composeRelayedPaths(now, relay, report, current.flowPolicy, false)
		// What blocks a flow may have taken other local uplinks too, which their idle tunnels do not show yet.
		if !current.isBlocked && len(predictions) > 0 {
			predictions = predictions[:1]
		}
		hasTunnel := current.isBlocked && s.hasFoundTunnel(now, report.Site, current)
		for _, predicted := range predictions {
			// Sites fall back to cellular together, and tests of paths that are no better than its tunnels would overload its trunk.
			attributes, _ := s.prober.DescribePath(predicted.path)
			if hasTunnel && attributes.MeteredCount > 0 && (predicted.isDegraded || !current.flowPolicy.IsCritical()) {
				continue
			}
			if (acceptsDegradedPath || !predicted.isDegraded) && (current.isBlocked || !predicted.isDrained) {
				s.testUnlessReady(now, predicted.path, 0)
			}
		}
	}
}

// hasFoundTunnel reports whether a permitted, undrained tunnel to site is up, and has answered since current began.
func (s *Steering) hasFoundTunnel(now mesh.Time, site mesh.SiteID, current *pathSearch) bool {
	return slices.ContainsFunc(s.prober.FindPeer(site).Monitors(), func(monitor *probe.Monitor) bool {
		if monitor.Path.IsRelayed() || s.prober.IsDrained(monitor.Path) ||
			monitor.LastRoundTripTime() < max(current.startTime, now.Add(-2*maxBlockedRoundInterval)) {
			return false
		}
		return monitor.State() == probe.StateAlive && describeUnmeasured(monitor.Path, monitor.Attributes).IsPermittedBy(current.flowPolicy)
	})
}

// hasSlowHomeRelay reports whether the leg report of a home relay of either end would leave too little of a failover's time for a test.
func (s *Steering) hasSlowHomeRelay(now mesh.Time, site mesh.SiteID) bool {
	return slices.ContainsFunc(slices.Concat(s.config.HomeRelays(s.prober.Site().ID), s.config.HomeRelays(site)), func(relay mesh.SiteID) bool {
		_, roundTrip, isReachable := s.prober.SelectControlPath(now, relay, 0)
		return relay != site && isReachable && roundTrip > maxLegQueryRoundTrip
	})
}

// testUnreportedLegs tests a path through each home relay to each uplink of site.
func (s *Steering) testUnreportedLegs(now mesh.Time, site mesh.SiteID, flowPolicy *policy.Policy) {
	for _, relay := range s.listRelays(now, site, s.searches[newSearchKey(site, flowPolicy)]) {
		for remote := range mesh.UplinkIndex(mesh.MaxUplinks) {
			report := wire.LegMessage{Site: site}
			for relayOut := range mesh.UplinkIndex(mesh.MaxUplinks) {
				report.Legs = append(report.Legs, wire.Leg{RelayOut: relayOut, Remote: remote})
			}
			for _, predicted := range s.composeRelayedPaths(now, relay, report, flowPolicy, true) {
				s.testUnlessReady(now, predicted.path, 0)
			}
		}
	}
}

// prediction is what the two legs of a relayed path suggest about it.
type prediction struct {
	path       mesh.Path
	cost       float64
	isDegraded bool
	isDrained  bool
}

func comparePredictions(a, b prediction) int {
	return cmp.Or(cmp.Compare(a.getTier(), b.getTier()), cmp.Compare(a.cost, b.cost))
}

func (p prediction) getTier() selector.Tier {
	switch {
	case p.isDrained:
		return selector.TierDrained
	case p.isDegraded:
		return selector.TierBad
	}
	return selector.TierGood
}

// composeRelayedPaths returns, for each local uplink, the best combination of a live tunnel to relay and a reported leg, best first.
// With includesSuspect, it does not wait for the test of a slow tunnel or of its uplink.
func (s *Steering) composeRelayedPaths(
	now mesh.Time, relay mesh.SiteID, report wire.LegMessage, flowPolicy *policy.Policy, includesSuspect bool,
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
			attributes, exists := s.prober.DescribePath(path)
			if !exists || !describeUnmeasured(path, attributes).IsPermittedBy(flowPolicy) {
				continue
			}
			metrics := first
			metrics.LatencyMs += float64(leg.LatencyMs)
			metrics.JitterMs = max(metrics.JitterMs, float64(leg.JitterMs))
			metrics.LossPercent += float64(leg.LossPercent)
			metrics.RelayCount, metrics.MeteredCount = 1, float64(attributes.MeteredCount)
			isRelayMetered := monitor.Peer.Site.Uplinks[leg.RelayOut].Metered // Another relay's line is likely to work.
			isDegraded := isRelayMetered || !flowPolicy.SLA.IsMetBy(&metrics) || metrics.LossPercent >= probe.OutageLossPercent
			predictions = append(predictions, prediction{path, flowPolicy.Cost(&metrics), isDegraded, s.prober.IsDrained(path)})
		}
	}
	slices.SortStableFunc(predictions, comparePredictions)
	var covered mesh.UplinkSet
	return slices.DeleteFunc(predictions, func(predicted prediction) bool {
		isCovered := covered.Contains(predicted.path.Local)
		covered = covered.With(predicted.path.Local, true)
		return isCovered
	})
}
