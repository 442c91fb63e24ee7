package selector

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// The interval between the rounds of an exploration doubles from minRoundInterval to maxRoundInterval.
	minRoundInterval = 50 * time.Millisecond
	maxRoundInterval = 6400 * time.Millisecond
	// maxBlockedRoundInterval applies while a flow has no path at all.
	maxBlockedRoundInterval = 800 * time.Millisecond
	// urgentSearchDuration is the age of an exploration after which its queries wake no relay.
	urgentSearchDuration = time.Second
	// explorationIdleTimeout is how long an exploration is kept after a flow last needed it.
	explorationIdleTimeout = 3 * time.Second
	// relayIdleTimeout is how long a queried relay stays an active peer.
	relayIdleTimeout = 3 * time.Second
	// maxRelaySampleCount relays besides the home relays are asked when a path in use has failed.
	maxRelaySampleCount = 10
	// maxRelayLossPercent is the predicted loss that makes a relayed path poor under any policy.
	maxRelayLossPercent = 20
)

// explorationKey identifies the policies that share an exploration, because they permit the same paths.
type explorationKey struct {
	site       mesh.SiteID
	transports policy.TransportSet
	allowRelay bool
}

// exploration is the search for metered and relayed paths to one site.
type exploration struct {
	flowPolicy    *policy.Policy // of the highest priority that needed it
	startTime     mesh.Time
	lastNeedTime  mesh.Time
	lastRoundTime mesh.Time
	isBlocked     bool // a flow that needs it has no path that delivers
	sampleIndex   int  // where in the list of all relays the next sample starts
	relays        []relayAnswer
}

// relayAnswer is the latest leg report of one relay.
type relayAnswer struct {
	relay   *config.Site
	hasLegs bool
}

func newExplorationKey(site mesh.SiteID, flowPolicy *policy.Policy) explorationKey {
	return explorationKey{site, flowPolicy.Transports, flowPolicy.AllowRelay}
}

// isSiteUnreachable reports whether relays in two regions, and all that answered, have no leg to the site.
func (e *exploration) isSiteUnreachable() bool {
	hasTwoRegions := false
	for _, answer := range e.relays {
		if answer.hasLegs {
			return false
		}
		hasTwoRegions = hasTwoRegions || answer.relay.RegionID != e.relays[0].relay.RegionID
	}
	return hasTwoRegions
}

// explore measures the metered tunnels to sites and asks relays for their legs, in rounds
// that become rarer while the need lasts. isBlocked is true if the flow has no path that delivers.
func (s *Selector) explore(now mesh.Time, sites []mesh.SiteID, flowPolicy *policy.Policy, isBlocked bool) {
	for _, site := range sites {
		key := newExplorationKey(site, flowPolicy)
		e := s.explorations[key]
		if e == nil {
			e = &exploration{flowPolicy: flowPolicy, sampleIndex: int(s.random.Int32()), startTime: now, lastRoundTime: now.Add(-maxRoundInterval)}
			s.explorations[key] = e
		}
		if e.lastNeedTime = now; flowPolicy.Priority <= e.flowPolicy.Priority {
			e.flowPolicy = flowPolicy
		}
		interval := min(minRoundInterval+2*s.prober.TimeoutMargin()+e.lastRoundTime.Sub(e.startTime), maxRoundInterval)
		if e.isBlocked = isBlocked; isBlocked {
			interval = min(interval, maxBlockedRoundInterval)
		}
		if now.Sub(e.lastRoundTime) >= interval && (isBlocked || s.prober.HasSpareBudget()) {
			e.lastRoundTime = now
			s.runRound(now, site, e)
		}
	}
}

// restartExploration discards an exploration that began before changeTime, when the paths to site changed.
func (s *Selector) restartExploration(site mesh.SiteID, flowPolicy *policy.Policy, changeTime mesh.Time) {
	key := newExplorationKey(site, flowPolicy)
	if e := s.explorations[key]; e != nil && e.startTime < changeTime {
		delete(s.explorations, key)
	}
}

func (s *Selector) expireExplorations(now mesh.Time) {
	for key, e := range s.explorations {
		if now.Sub(e.lastNeedTime) > explorationIdleTimeout {
			delete(s.explorations, key)
		}
	}
}

func (s *Selector) runRound(now mesh.Time, site mesh.SiteID, e *exploration) {
	s.checkTunnels(now, site, e.flowPolicy, true)
	if !e.flowPolicy.AllowRelay {
		return
	}
	urgency := mesh.Urgent
	if now.Sub(e.startTime) > urgentSearchDuration {
		urgency = mesh.Routine
	}
	for _, relay := range s.listRelays(now, site, e) {
		s.prober.ActivatePeer(now, relay, now.Add(relayIdleTimeout))
		if path, _, ok := s.prober.SelectControlPath(now, relay, 0); ok {
			s.sender.Send(now, path, urgency, wire.LegMessage{Type: wire.MessageLegQuery, Site: site}.Append(nil))
		} else {
			s.checkTunnels(now, relay, e.flowPolicy, false)
		}
	}
}

// checkTunnels checks the permitted tunnels to site that lack a proof.
func (s *Selector) checkTunnels(now mesh.Time, site mesh.SiteID, flowPolicy *policy.Policy, includesMetered bool) {
	for path, attributes := range s.prober.Tunnels(s.config.Site(site)) {
		if isPermitted(flowPolicy, path, attributes) && (includesMetered || attributes.MeteredCount == 0) {
			s.checkPath(now, path)
		}
	}
}

func (s *Selector) checkPath(now mesh.Time, path mesh.Path) {
	if monitor := s.prober.MonitorPath(path); !monitor.IsProven(now) {
		s.prober.Check(now, monitor)
	}
}

// listRelays returns the relays to ask for legs to site: the home relays of both ends, which
// have one leg measured already, and from the third round on a random sample of the others.
func (s *Selector) listRelays(now mesh.Time, site mesh.SiteID, e *exploration) []mesh.SiteID {
	localSite := s.prober.Site().ID
	relays := slices.Concat(s.config.HomeRelays(localSite), s.config.HomeRelays(site))
	if all := s.config.Relays(); now.Sub(e.startTime) > 2*minRoundInterval && len(all) > 0 && !e.isSiteUnreachable() {
		sampleCount := 1
		if now.Sub(e.startTime) < siteSearchTimeout && e.isBlocked {
			sampleCount = maxRelaySampleCount
		}
		// A relay is sampled in two successive rounds, because the first may only establish a tunnel to it.
		e.sampleIndex++
		firstIndex := e.sampleIndex / 2
		for offset := range min(sampleCount, len(all)) {
			relays = append(relays, all[(firstIndex+offset)%len(all)])
		}
	}
	slices.Sort(relays)
	return slices.DeleteFunc(slices.Compact(relays), func(relay mesh.SiteID) bool { return relay == site || relay == localSite })
}

// HandleLegReport checks, end to end, the most promising path through relay for each exploration of the reported site.
// The report only selects what to measure. No decision uses it.
func (s *Selector) HandleLegReport(now mesh.Time, relay mesh.SiteID, report wire.LegMessage) {
	for transports := range policy.AllTransports + 1 {
		if e := s.explorations[explorationKey{report.Site, transports, true}]; e != nil {
			e.relays = slices.DeleteFunc(e.relays, func(answer relayAnswer) bool { return answer.relay.ID == relay })
			e.relays, s.hasNewInput = append(e.relays, relayAnswer{s.config.Site(relay), len(report.Legs) > 0}), true
			// The first path to answer gets a blocked flow, so a poor one is checked only after the good ones had their time.
			acceptsPoorPath := e.isBlocked && now.Sub(e.startTime) > 2*betterPathTimeout
			if path, predicted, ok := s.composeRelayedPath(now, relay, report, e.flowPolicy); ok && (acceptsPoorPath || predicted < tierOutOfSLA) {
				s.checkPath(now, path)
			}
		}
	}
}

// composeRelayedPath returns the combination of a live tunnel to relay and a reported leg with the lowest predicted cost.
func (s *Selector) composeRelayedPath(now mesh.Time, relay mesh.SiteID, report wire.LegMessage, flowPolicy *policy.Policy) (best mesh.Path, predicted tier, ok bool) {
	var bestPrediction candidate
	for _, monitor := range s.prober.FindPeer(relay).Monitors() {
		if monitor.State() != probe.StateAlive || monitor.Path.IsRelayed() || monitor.IsOverdue(now) {
			continue
		}
		first, _ := s.database.EstimateLeg(now, monitor)
		for _, leg := range report.Legs {
			path := mesh.Path{
				Site: report.Site, Relay: relay,
				Local: monitor.Path.Local, RelayIn: monitor.Path.Remote, RelayOut: leg.RelayOut, Remote: leg.Remote,
			}
			attributes, exists := s.prober.DescribePath(path)
			if !exists || !isPermitted(flowPolicy, path, attributes) {
				continue
			}
			metrics := first
			metrics.LatencyMs += float64(leg.LatencyMs)
			metrics.JitterMs = max(metrics.JitterMs, float64(leg.JitterMs))
			metrics.LossPercent += float64(leg.LossPercent)
			metrics.RelayCount, metrics.MeteredCount = 1, float64(attributes.MeteredCount)
			prediction := candidate{cost: flowPolicy.Cost(&metrics)}
			if !flowPolicy.SLA.IsMetBy(&metrics) || metrics.LossPercent > maxRelayLossPercent {
				prediction.tier = tierOutOfSLA
			}
			if !ok || prediction.isBetterThan(&bestPrediction) {
				best, bestPrediction, ok = path, prediction, true
			}
		}
	}
	return best, bestPrediction.tier, ok
}
