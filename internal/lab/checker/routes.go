package checker

import (
	"fmt"
	"net/netip"
	"slices"
	"sort"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

const (
	// maxQuietSpreadTime applies if, for maxSpreadTime, no link between the two sites and the relays has been overloaded,
	// and the only faults have been lasting kills.
	maxQuietSpreadTime = time.Second
	// maxSpreadTime applies while a path with a delivery of minSpreadDelivery and a round trip of maxSpreadRoundTrip joins the two sites.
	maxSpreadTime      = 15 * time.Second
	minSpreadDelivery  = 0.9
	maxSpreadRoundTrip = 500 * time.Millisecond
	// spreadSampleInterval is the resolution at which the paths are judged, with their queues.
	spreadSampleInterval = 50 * time.Millisecond

	// A site may damp a route that it has withdrawn dampedWithdrawalCount times within dampingWindow, until maxDampingTime after the last.
	dampedWithdrawalCount = 4
	dampingWindow         = 2 * time.Minute
	maxDampingTime        = 61 * time.Second
)

// routeVersion is the state of one prefix at its origin from time on. The versions of a route alternate, and the first is absent.
type routeVersion struct {
	time      time.Duration
	isPresent bool
	// dampingEnd is the time until which the origin may withhold a present route.
	dampingEnd time.Duration
}

// routeTrace is what one gateway showed of one route of origin.
type routeTrace struct {
	observer, origin mesh.SiteID
	prefix           netip.Prefix
	versions         []routeVersion
	periods          []history.RoutePeriod
	crossedLinks     map[underlay.LinkID]bool // nil until listCrossedLinks is called
}

// checkRoutes checks the promise routes on the samples of the scenario's watched prefixes.
func (c *checker) checkRoutes() {
	h := c.model.History
	for _, prefix := range h.Scenario.WatchedPrefixes {
		versions := listRouteVersions(h, prefix)
		for _, observer := range h.ListSiteIDs() {
			periods := slices.DeleteFunc(slices.Clone(h.Site(observer).Routes), func(period history.RoutePeriod) bool { return period.Prefix != prefix })
			c.checkRoutePermission(observer, periods)
			for _, origin := range h.Scenario.AnnouncingSites {
				if isPermittedRoute(h.Scenario, origin, prefix) {
					trace := &routeTrace{observer: observer, origin: origin, prefix: prefix, versions: versions[origin], periods: periods}
					c.checkRouteOrder(trace)
					c.allowForLateHosts(func() []mesh.SiteID { return append([]mesh.SiteID{observer, origin}, c.model.Relays...) },
						func(c *checker) { c.checkRouteSpread(trace) })
				}
			}
		}
	}
}

func isPermittedRoute(s *scenario.Scenario, site mesh.SiteID, prefix netip.Prefix) bool {
	return s.MayAnnounce(site) &&
		slices.ContainsFunc(scenario.PermittedRanges, func(permitted netip.Prefix) bool { return config.CoversPrefix(permitted, prefix) })
}

func listRouteVersions(h *history.History, prefix netip.Prefix) map[mesh.SiteID][]routeVersion {
	bySite := map[mesh.SiteID][]routeVersion{}
	for _, site := range h.Scenario.AnnouncingSites {
		bySite[site] = []routeVersion{{time: -scenario.Forever}}
	}
	for _, fault := range h.Faults {
		event := &h.Scenario.Events[fault.Event]
		if !event.Action.ChangesRoutes() || rib.NewSet(prefix).Subtract(event.Routes) != "" {
			continue
		}
		for _, site := range event.Sites {
			next, versions := routeVersion{time: fault.Time, isPresent: fault.Active == (event.Action == scenario.ActionAnnounce)}, bySite[site]
			last := versions[len(versions)-1]
			if next.isPresent == last.isPresent {
				continue
			}
			if index := len(versions) + 1 - 2*dampedWithdrawalCount; next.isPresent && index > 0 && last.time-versions[index].time <= dampingWindow {
				next.dampingEnd = last.time + maxDampingTime
			}
			bySite[site] = append(versions, next)
		}
	}
	return bySite
}

func (c *checker) checkRoutePermission(observer mesh.SiteID, periods []history.RoutePeriod) {
	for _, period := range periods {
		c.Routes.Checked++
		for _, site := range period.Sites {
			if !isPermittedRoute(c.model.History.Scenario, site, period.Prefix) {
				c.addViolation(&c.Routes, period.Start, observer,
					fmt.Sprintf("uses %v of %s, which is outside that site's permitted prefixes", period.Prefix, c.model.Topology.Site(site).Name))
			}
		}
	}
}

// checkRouteOrder checks that each change at one process has a newer version at the origin. A new process begins with its stored copy.
func (c *checker) checkRouteOrder(trace *routeTrace) {
	index := 0 // of the oldest version that the gateway may have
	for _, period := range trace.periods {
		if period.IsFirst {
			index = 0
		}
		isPresent := slices.Contains(period.Sites, trace.origin)
		if isPresent == trace.versions[index].isPresent {
			continue
		}
		c.Routes.Checked++
		if index++; index == len(trace.versions) || trace.versions[index].time > period.Start+c.model.History.Run.ClockUncertainty {
			c.addViolation(&c.Routes, period.Start, trace.observer,
				fmt.Sprintf("%s, although that site has made no such change since the gateway's previous state", c.describeRoute(trace, isPresent)))
			return
		}
	}
}

func (c *checker) describeRoute(trace *routeTrace, isPresent bool) string {
	verb := "lacks"
	if isPresent {
		verb = "has"
	}
	return fmt.Sprintf("%s %v of %s", verb, trace.prefix, c.model.Topology.Site(trace.origin).Name)
}

// checkRouteSpread checks that no gateway contradicts the origin for longer than a change may take.
func (c *checker) checkRouteSpread(trace *routeTrace) {
	for index, version := range trace.versions[1:] {
		expected := history.Interval{Start: max(version.time, version.dampingEnd), End: scenario.Forever}
		if index+2 < len(trace.versions) {
			expected.End = trace.versions[index+2].time
		}
		c.countCheck(&c.Routes, version.time)
		for _, stale := range trace.listPeriods(!version.isPresent) {
			stale = stale.Intersect(expected)
			if stale.Start += c.getTolerance(); stale.End-stale.Start < maxQuietSpreadTime {
				continue
			}
			if endTime, limit := c.findLateSpread(trace, stale); limit > 0 {
				c.addViolation(&c.Routes, endTime, trace.observer, fmt.Sprintf("%s, which changed at %v, although the two sites were connected for over %v",
					c.describeRoute(trace, !version.isPresent), version.time, limit))
				break
			}
		}
	}
}

// listPeriods returns the maximal intervals in which one process had the route of the origin, or lacked it.
func (t *routeTrace) listPeriods(isPresent bool) (intervals []history.Interval) {
	isContinued := false
	for _, period := range t.periods {
		isMatch := slices.Contains(period.Sites, t.origin) == isPresent
		if isMatch && isContinued && !period.IsFirst {
			intervals[len(intervals)-1].End = period.End
		} else if isMatch {
			intervals = append(intervals, history.Interval{Start: period.Start, End: period.End})
		}
		isContinued = isMatch
	}
	return intervals
}

// findLateSpread returns the first time in stale at which a limit on the spread had passed, and that limit. It is 0 if there is none.
func (c *checker) findLateSpread(trace *routeTrace, stale history.Interval) (endTime, limit time.Duration) {
	connectedTime := stale.Start
	for instant := stale.Start; instant < stale.End; instant += spreadSampleInterval {
		switch {
		case !c.areConnected(trace, instant):
			connectedTime = instant + spreadSampleInterval
		case instant-connectedTime >= maxSpreadTime:
			return instant, maxSpreadTime
		case instant-connectedTime >= maxQuietSpreadTime && c.isQuiet(trace, history.Interval{Start: instant - maxSpreadTime, End: instant}):
			return instant, maxQuietSpreadTime
		}
	}
	return 0, 0
}

func (c *checker) areConnected(trace *routeTrace, instant time.Duration) bool {
	if isRunning := c.model.IsRunning(trace.observer, instant); !isRunning || trace.observer == trace.origin {
		return isRunning
	}
	for path := range c.model.GetUnloadedSnapshot(instant).Paths(trace.observer, trace.origin, nil) {
		quality := c.model.MeasureRoute(groundtruth.NewSymmetricRoute(trace.observer, path), instant)
		if quality.Forward.MeanDelivery*quality.Reverse.MeanDelivery >= minSpreadDelivery && quality.Latency() <= maxSpreadRoundTrip &&
			c.isOpenBetweenNATs(trace.observer, path, instant) {
			return true
		}
	}
	return false
}

// isQuiet reports whether interval has no overloaded link that the route may cross, and no fault but kills that span all of it.
func (c *checker) isQuiet(trace *routeTrace, interval history.Interval) bool {
	return !c.hasOverload(trace, interval) && !slices.ContainsFunc(c.model.Activations, func(activation groundtruth.Activation) bool {
		isLastingKill := activation.Event.Action == scenario.ActionKill && activation.Start <= interval.Start && activation.End >= interval.End
		if activation.Event.Action == scenario.ActionRebind {
			return interval.Contains(activation.Start)
		}
		return !activation.Event.Action.ChangesRoutes() && !isLastingKill && activation.Overlaps(interval)
	})
}

// hasOverload relies on an overloaded link's queue changing, and so being sampled, at least once in interval.
func (c *checker) hasOverload(trace *routeTrace, interval history.Interval) bool {
	links, crossedLinks := c.model.History.Links, c.listCrossedLinks(trace)
	index := sort.Search(len(links), func(index int) bool { return links[index].Time >= interval.Start })
	for ; index < len(links) && links[index].Time < interval.End; index++ {
		if links[index].Overloaded && crossedLinks[links[index].Link] {
			return true
		}
	}
	return false
}

// listCrossedLinks returns the links of all tunnels between the origin, the relays and the observer.
func (c *checker) listCrossedLinks(trace *routeTrace) map[underlay.LinkID]bool {
	if trace.crossedLinks != nil {
		return trace.crossedLinks
	}
	trace.crossedLinks = map[underlay.LinkID]bool{}
	sites := append([]mesh.SiteID{trace.origin, trace.observer}, c.model.Relays...)
	for _, sender := range sites {
		for _, receiver := range sites {
			for _, link := range c.model.ListTunnelLinks(sender, receiver) {
				trace.crossedLinks[link] = true
			}
		}
	}
	return trace.crossedLinks
}
