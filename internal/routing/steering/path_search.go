package steering

import (
	"math/rand/v2"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// The interval between the rounds of a search doubles from one tick to maxRoundInterval.
	maxRoundInterval = 6400 * time.Millisecond
	// maxBlockedRoundInterval applies while a flow has no path, so that it leaves within 3 s once one delivers.
	maxBlockedRoundInterval = 500 * time.Millisecond
	// blockedRoundInterval leaves a round its answer within that time.
	blockedRoundInterval = maxBlockedRoundInterval - 100*time.Millisecond
	// urgentSearchDuration is the age of a search until which it asks many relays, and wakes them.
	urgentSearchDuration = 700 * time.Millisecond
	// searchIdleTimeout is how long a search is kept after a flow last needed it, and a relay stays an active peer.
	searchIdleTimeout = 3 * time.Second
	// maxRelaySampleCount relays besides the home relays are asked in an urgent round for a blocked flow, and for a detour.
	maxRelaySampleCount = 10
	// siteOutageDuration is how long relays without legs are taken to show that the site is down. By then the
	// flows of a service have left it, so a dead data center does not make every branch contact every relay.
	siteOutageDuration = 5 * time.Second
	// meteredLegRound is the first round that asks for metered legs, counted from 0.
	meteredLegRound = 3
	// maxReportAge is how long the report of a relay serves the flows that have a path.
	maxReportAge = 2 * time.Second
	// maxExhaustivePairCount bounds the sites times the relays of a mesh in which every site may ask every relay at once.
	maxExhaustivePairCount = 2000
)

// pathSearcher finds the metered and relayed paths that nothing measures otherwise. It only starts tests, and knows no flow:
// a path that answers gets a monitor in the prober, where the next plan sees it.
type pathSearcher struct {
	config   *config.Config
	random   *rand.Rand
	prober   *probe.Prober
	sender   pathgroup.Sender
	planner  *selector.Planner
	searches map[searchKey]*pathSearch
}

// searchKey identifies the policies that share a search, because they permit the same paths.
type searchKey struct {
	site       mesh.SiteID
	transports policy.TransportSet
	allowRelay bool
}

// pathSearch finds the metered and relayed paths to one site.
type pathSearch struct {
	flowPolicy    *policy.Policy // of the highest priority that needed it
	slas          []policy.SLA   // of the policies that needed it, without those that are stricter than another
	startTime     mesh.Time
	lastNeedTime  mesh.Time
	lastRoundTime mesh.Time
	isBlocked     bool            // a flow that needs it has no path that delivers
	blockedTime   mesh.Time       // when such a flow last needed it
	roundNeed     selector.Search // the highest since the last round
	drainTime     mesh.Time       // when a plan last had selector.SearchUndrained
	roundCount    int
	sampleIndex   int // where in the list of all relays the next sample starts

	// The regions of the relays that have no useful leg to the site. With two, and none that has one, the fault is probably at the site.
	failedRegions []config.RegionID
	hasUsefulLeg  bool
	legTime       mesh.Time                 // when a relay last reported any leg, or 0
	tested        []prediction              // the relayed paths that it has tested
	reportTimes   map[mesh.SiteID]mesh.Time // when each relay last reported a leg
}

// hasRecentReport reports whether another query to relay would only repeat an answer.
func (s *pathSearch) hasRecentReport(now mesh.Time, relay mesh.SiteID) bool {
	reportTime, exists := s.reportTimes[relay]
	return exists && now.Sub(reportTime) < maxReportAge && !s.acceptsAnyPath(now) && s.roundCount != meteredLegRound
}

// addSLA notes that flows with sla need the search.
func (s *pathSearch) addSLA(sla policy.SLA) {
	isWithin := func(strict, loose policy.SLA) bool {
		return strict.Latency <= loose.Latency && strict.Jitter <= loose.Jitter && strict.LossPercent <= loose.LossPercent
	}
	if !slices.ContainsFunc(s.slas, func(other policy.SLA) bool { return isWithin(sla, other) }) {
		s.slas = append(slices.DeleteFunc(s.slas, func(other policy.SLA) bool { return isWithin(other, sla) }), sla)
	}
}

// acceptsAnyPath reports whether a path beyond the SLA is of use.
func (s *pathSearch) acceptsAnyPath(now mesh.Time) bool {
	return s.isBlocked || now.Sub(s.drainTime) < searchIdleTimeout
}

// isUseful reports whether a path with metrics could serve a flow that needs the search. If a leg is not, no path over it is.
func (s *pathSearch) isUseful(now mesh.Time, metrics *policy.Metrics) bool {
	return s.acceptsAnyPath(now) || s.meetsAnySLA(metrics)
}

func (s *pathSearch) meetsAnySLA(metrics *policy.Metrics) bool {
	return slices.ContainsFunc(s.slas, func(sla policy.SLA) bool { return sla.IsMetBy(metrics) })
}

func newSearchKey(site mesh.SiteID, flowPolicy *policy.Policy) searchKey {
	return searchKey{site, flowPolicy.Transports, flowPolicy.AllowRelay}
}

// searchPaths measures the metered tunnels to site and asks relays for their legs, in rounds that become rarer while the need lasts.
func (s *pathSearcher) searchPaths(now mesh.Time, site mesh.SiteID, flowPolicy *policy.Policy, need selector.Search) {
	key, isBlocked := newSearchKey(site, flowPolicy), need >= selector.SearchBlocked
	current := s.searches[key]
	if !isBlocked && s.prober.FindPeer(site).DependsOnCongestedCellular(now) {
		return // Every path crosses that queue, and the search would add to it.
	}
	wasBlocked := current != nil && s.isStillBlocked(now, current)
	// A flow that is newly blocked must not wait for the rare rounds of an earlier search.
	isNew := current == nil || isBlocked && !wasBlocked
	if isNew {
		current = &pathSearch{
			flowPolicy: flowPolicy, sampleIndex: int(s.random.Int32()), startTime: now, lastRoundTime: now.Add(-maxRoundInterval),
			reportTimes: make(map[mesh.SiteID]mesh.Time),
		}
		s.searches[key] = current
	}
	previousNeedTime := current.lastNeedTime
	current.lastNeedTime, current.isBlocked = now, isBlocked || wasBlocked
	current.roundNeed = max(current.roundNeed, need)
	if isBlocked {
		current.blockedTime = now
	}
	if need == selector.SearchUndrained {
		current.drainTime = now
	}
	if flowPolicy.Priority <= current.flowPolicy.Priority {
		current.flowPolicy = flowPolicy
	}
	current.addSLA(flowPolicy.SLA)
	interval := min(s.prober.TickInterval()+2*s.prober.TimeoutMargin(now)+current.lastRoundTime.Sub(current.startTime), maxRoundInterval)
	if isBlocked {
		interval = min(interval, blockedRoundInterval)
	}
	// A path through a new relay takes three rounds: to test the first leg, to test the second, and to report it.
	if isBlocked && s.mayAskEveryRelay() && now.Sub(current.startTime) < mesh.MaxFailoverTime {
		interval = min(interval, maxBlockedRoundInterval/2+2*s.prober.TimeoutMargin(now))
	}
	if now.Sub(current.lastRoundTime) >= interval && (isBlocked || flowPolicy.IsCritical() || s.prober.HasSpareBudget(now)) {
		current.lastRoundTime = now
		s.runRound(now, site, current)
		current.roundCount, current.roundNeed = current.roundCount+1, selector.SearchNone
	}
	if isSiteFar := need == selector.SearchUnreported; isSiteFar || isNew && isBlocked {
		for _, relay := range s.listRelays(now, site, current) {
			s.testUnreportedLegs(now, relay, site, current, isSiteFar)
		}
	} else if isBlocked { // After an outage of the local site, a failover's time runs from the return of the relays.
		for _, relay := range s.config.Relays() {
			if peer := s.prober.FindPeer(relay); peer != nil && relay != site && peer.ReachableTime() > previousNeedTime {
				s.testUnreportedLegs(now, relay, site, current, false)
			}
		}
	}
}

// isStillBlocked reports whether a flow without a path has just needed current. It does so in every tick.
func (s *pathSearcher) isStillBlocked(now mesh.Time, current *pathSearch) bool {
	return now.Sub(current.blockedTime) <= 4*s.prober.TickInterval()
}

// findLegTime returns selector.Site.LegTime for the flows of flowPolicy to site.
func (s *pathSearcher) findLegTime(now mesh.Time, site mesh.SiteID, flowPolicy *policy.Policy) mesh.Time {
	current := s.searches[newSearchKey(site, flowPolicy)]
	switch {
	case current == nil:
		return 0
	case current.legTime != 0 && len(current.failedRegions) == 0: // A relay that fell silent may have delivered until the next round.
		return min(now, current.legTime.Add(maxBlockedRoundInterval))
	}
	return current.legTime
}

// restartSearch discards a search that began before changeTime, when the paths to site changed.
func (s *pathSearcher) restartSearch(site mesh.SiteID, flowPolicy *policy.Policy, changeTime mesh.Time) {
	key := newSearchKey(site, flowPolicy)
	if current := s.searches[key]; current != nil && current.startTime < changeTime {
		delete(s.searches, key)
	}
}

func (s *pathSearcher) expireSearches(now mesh.Time) {
	for key, current := range s.searches {
		if now.Sub(current.lastNeedTime) > searchIdleTimeout {
			delete(s.searches, key)
		}
	}
}

func (s *pathSearcher) runRound(now mesh.Time, site mesh.SiteID, current *pathSearch) {
	for path, attributes := range s.prober.Tunnels(s.config.Site(site)) {
		if describeUnmeasured(path, attributes).IsPermittedBy(current.flowPolicy) && !s.crossesLossyUplink(now, path, current) {
			s.testUnlessReady(now, path, current.getMinRoundTripTime())
		}
	}
	if !current.flowPolicy.AllowRelay {
		return
	}
	urgency := mesh.Urgent
	if now.Sub(current.startTime) > urgentSearchDuration {
		urgency = mesh.Routine
	}
	forbidden := policy.AllTransports &^ current.flowPolicy.Transports
	query := wire.LegMessage{
		Type: wire.MessageLegQuery, Site: site, ForbiddenTransports: uint8(forbidden), NeedsMeteredLegs: current.roundCount >= meteredLegRound,
		AcceptsOlderLegs: !current.isBlocked,
	}.Append(nil)
	for _, relay := range s.listRelays(now, site, current) {
		s.prober.ActivatePeer(now, relay, now.Add(searchIdleTimeout))
		if current.hasRecentReport(now, relay) {
			continue
		}
		path, _, isReachable := s.prober.SelectControlPath(now, relay, 0)
		if isReachable {
			s.sender.Send(now, path, urgency, query)
		}
		// What blocks the flow may have taken the best path to the relay too.
		if other, _, _ := s.prober.SelectControlPath(now, relay, current.roundCount); current.isBlocked && other != path {
			s.sender.Send(now, other, urgency, query)
		}
		if !isReachable || current.isBlocked {
			hasFirstLeg := isReachable && s.findFirstLiveRank(relay, current.flowPolicy, current.getMinRoundTripTime()) != selector.NoDefaultRank
			isForbiddenOnly := isReachable && s.findFirstLiveRank(relay, current.flowPolicy, 0) == selector.NoDefaultRank
			needsMeteredLeg := !hasFirstLeg && (urgency == mesh.Routine || current.isBlocked && s.isMeteredLegUrgent(site, relay))
			s.testTunnels(now, relay, current.flowPolicy, isForbiddenOnly || needsMeteredLeg, current.getMinRoundTripTime())
		}
	}
}

// crossesLossyUplink reports whether the loss that other paths have shown of an uplink of tunnel makes it useless to current.
func (s *pathSearcher) crossesLossyUplink(now mesh.Time, tunnel mesh.Path, current *pathSearch) bool {
	estimate := s.prober.MonitorPath(tunnel).Estimate(now)
	return estimate.LossScope.IsUplink() && !current.isUseful(now, &policy.Metrics{LossPercent: estimate.Lower.LossPercent})
}

// isMeteredLegUrgent reports whether a search for site must not wait for the unmetered tunnels to relay, because none can answer.
// That holds only for the home relays of site, because sites fall back to a cellular trunk together.
func (s *pathSearcher) isMeteredLegUrgent(site, relay mesh.SiteID) bool {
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
func (s *pathSearcher) testTunnels(now mesh.Time, site mesh.SiteID, flowPolicy *policy.Policy, includesMetered bool, minTime mesh.Time) {
	for path, attributes := range s.prober.Tunnels(s.config.Site(site)) {
		if describeUnmeasured(path, attributes).IsPermittedBy(flowPolicy) && (includesMetered || attributes.MeteredCount == 0) {
			s.testUnlessReady(now, path, minTime)
		}
	}
}

// findFirstLiveRank returns the lowest default rank of a live, permitted tunnel to site
// with a round trip since minTime, or selector.NoDefaultRank.
func (s *pathSearcher) findFirstLiveRank(site mesh.SiteID, flowPolicy *policy.Policy, minTime mesh.Time) int {
	rank := selector.NoDefaultRank
	for _, monitor := range s.prober.FindPeer(site).Monitors() {
		if monitor.State() == probe.StateAlive && !monitor.Path.IsRelayed() && monitor.LastRoundTripTime() >= minTime {
			rank = min(rank, selector.ComputeDefaultRank(flowPolicy, describeUnmeasured(monitor.Path, monitor.Attributes)))
		}
	}
	return rank
}

// testUnlessReady tests path unless it is ready and has completed a round trip that began at or after minTime.
func (s *pathSearcher) testUnlessReady(now mesh.Time, path mesh.Path, minTime mesh.Time) {
	monitor := s.prober.MonitorPath(path)
	if state := describeMonitor(now, s.prober, monitor); !state.IsReady(now) || state.LastRoundTripTime < minTime {
		s.prober.Test(now, monitor)
	}
}

// mayAskEveryRelay reports whether the relays could serve the exhaustive searches that a regional outage would start.
func (s *pathSearcher) mayAskEveryRelay() bool {
	return s.config.SiteCount()*len(s.config.Relays()) <= maxExhaustivePairCount
}

// listRelays returns the relays to ask for legs to site: the home relays of both ends, which
// have one leg measured already, and from the third round on a random sample of the others.
// No relay avoids a fault of an uplink better than the local site's own, which need no handshake.
// For a blocked flow it adds the relays that have a live tunnel, which cost only a query, and soon all relays if it may.
func (s *pathSearcher) listRelays(now mesh.Time, site mesh.SiteID, current *pathSearch) []mesh.SiteID {
	localSite, age, all := s.prober.Site().ID, now.Sub(current.startTime), s.config.Relays()
	relays, needsOtherRelays := s.config.HomeRelays(localSite), current.roundNeed != selector.SearchOtherUplink || current.acceptsAnyPath(now)
	if needsOtherRelays {
		relays = append(relays, s.config.HomeRelays(site)...)
	}
	maxLength := len(relays) + maxRelaySampleCount
	for _, relay := range all {
		if current.isBlocked && current.roundCount > 0 && len(relays) < maxLength && s.prober.FindPeer(relay).IsReachable() {
			relays = append(relays, relay)
		}
	}
	isSiteAtFault := !current.hasUsefulLeg && len(current.failedRegions) >= 2 && (!current.isBlocked || age < siteOutageDuration)
	if current.isBlocked && age > urgentSearchDuration/2 && s.mayAskEveryRelay() {
		relays = append(relays, all...)
	} else if age > 2*s.prober.TickInterval() && needsOtherRelays && !isSiteAtFault {
		sampleCount := 1
		if age < urgentSearchDuration && current.isBlocked || current.roundNeed == selector.SearchDetour {
			sampleCount = maxRelaySampleCount
		}
		// A relay is sampled in two successive rounds, because the first may only establish a tunnel to it.
		current.sampleIndex++
		for offset := range min(sampleCount, len(all)) {
			relays = append(relays, all[(current.sampleIndex/2+offset)%len(all)])
		}
	}
	slices.Sort(relays)
	relays = slices.DeleteFunc(slices.Compact(relays), func(relay mesh.SiteID) bool { return relay == site || relay == localSite })
	if current.acceptsAnyPath(now) {
		return relays
	}
	return slices.DeleteFunc(s.dropUselessRelays(now, relays, current), func(relay mesh.SiteID) bool { return s.prober.IsLate(now, relay) })
}

// dropUselessRelays removes the relays to which every measured tunnel already breaks the SLAs. Those tunnels are probed anyway, so
// a local fault costs no query for any site. If it shows on the tunnels to two relays, and none is useful, the others are dropped too.
func (s *pathSearcher) dropUselessRelays(now mesh.Time, relays []mesh.SiteID, current *pathSearch) []mesh.SiteID {
	const minUselessCount = 2
	uselessCount, hasUsefulRelay := 0, false
	relays = slices.DeleteFunc(relays, func(relay mesh.SiteID) bool {
		isMeasured := false
		for _, monitor := range s.prober.FindPeer(relay).Monitors() {
			estimate := monitor.Estimate(now)
			isPermitted := describeUnmeasured(monitor.Path, monitor.Attributes).IsPermittedBy(current.flowPolicy)
			if monitor.Path.IsRelayed() || estimate.SampleCount == 0 || !isPermitted {
				continue
			}
			if current.isUseful(now, &estimate.Mean) {
				hasUsefulRelay = true
				return false
			}
			isMeasured = true
		}
		if isMeasured {
			uselessCount++
		}
		return isMeasured
	})
	if !hasUsefulRelay && uselessCount >= minUselessCount {
		return nil
	}
	return relays
}
