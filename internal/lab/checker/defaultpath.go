package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// maxProbeInterval is the interval within which each path in use is probed.
const maxProbeInterval = time.Second

// findUncheckedDefaultProblem returns why site must not start a flow on an unchecked path during window, or "" if it may.
func (c *checker) findUncheckedDefaultProblem(site mesh.SiteID, reason mesh.Reason, window history.Interval) string {
	silence := history.Interval{Start: window.End - mesh.MaxMeasurementAge, End: window.Start - c.getObservationDelay()}
	_, uptime := c.model.GetProcessState(site, c.getEarliestTime(site, window.End)-1)
	switch senders := c.model.ListSenders(site, silence); {
	case reason != mesh.ReasonDefaultPath:
		return fmt.Sprintf("with reason %v", reason)
	case uptime.Start > silence.Start && c.model.IsRunning(site, uptime.Start):
		return fmt.Sprintf("the gateway had run for only %v", window.End-1-uptime.Start)
	case len(senders) > 0:
		return fmt.Sprintf("the gateway had heard %s within %v", c.model.Topology.Site(senders[0]).Name, mesh.MaxMeasurementAge)
	}
	return ""
}

// findDefaultMoveProblem returns why the flow must not go to its default path unchecked during window, or "" if it may:
// after mesh.MaxMeasurementAge of probes that none of its paths answered.
func (c *checker) findDefaultMoveProblem(flow *flowLog, move pathEvent, window history.Interval) string {
	undisturbed := checker{model: c.model.WithoutDisturbances()} // A gateway may have probed during a pause of its host.
	silence := history.Interval{Start: undisturbed.subtractRunningTime(flow.Source, window.End, mesh.MaxMeasurementAge), End: window.Start}
	if c.model.WasStopped(flow.Source, silence) {
		return fmt.Sprintf("but the gateway had probed for less than %v since its start", mesh.MaxMeasurementAge)
	}
	for _, path := range [...]mesh.Path{move.From, move.FromSecond} {
		if period, found := c.findAnsweringPeriod(flow.Source, path, silence); found {
			return fmt.Sprintf("but [%s] delivered for %v from %v", c.model.FormatPath(flow.Source, path), period.Length(), period.Start)
		}
	}
	return ""
}

// findAnsweringPeriod returns a part of interval in which source's path, which may be zero, was usable for long enough to answer a probe.
func (c *checker) findAnsweringPeriod(source mesh.SiteID, path mesh.Path, interval history.Interval) (history.Interval, bool) {
	if path.Site == 0 {
		return history.Interval{}, false
	}
	route := groundtruth.NewSymmetricRoute(source, path)
	for active := range c.listDecidingPeriods(source, interval) {
		for _, span := range groundtruth.Trace(c.model, route, active, isUsable) {
			span.Start = c.findDeliveryStart(source, path, span.Start)
			if span.Class && span.Length() > maxProbeInterval+c.model.FindMaxLatency(route, span.Interval)+c.getTolerance() {
				return span.Interval, true
			}
		}
	}
	return history.Interval{}, false
}

// findPreferredDefaultPath returns a tunnel that default_path orders before chosen, and that P3's check must have shown alive.
// That check probes the candidates at once, so it must see each tunnel that has been usable since the destination could first answer.
func (c *checker) findPreferredDefaultPath(flow *flowLog, chosen mesh.Path, window history.Interval) (mesh.Path, bool) {
	policies, chosenRoute := c.listAppliedPolicies(flow, window), groundtruth.NewSymmetricRoute(flow.Source, chosen)
	roundTrip := c.model.MeasureRoute(chosenRoute, window.End-1).Latency()
	period := history.Interval{Start: min(window.Start, window.End-roundTrip-c.getTolerance()), End: window.End}
	spans := groundtruth.Trace(c.model, chosenRoute, period, groundtruth.Delivers)
	if index := slices.IndexFunc(spans, func(span groundtruth.Span[bool]) bool { return span.Class }); index > 0 {
		period.Start = spans[index].Start - c.getTolerance()
	}
	for path := range c.listPermittedPaths(flow, chosen.Site, window) {
		if path.IsRelayed() {
			break
		}
		if slices.ContainsFunc(policies, func(applied *policy.Policy) bool { return !c.isPreferred(flow.Source, path, chosen, applied) }) {
			continue
		}
		route := newAlternativeRoute(flow.Source, path)
		// A tunnel between two NATs that opens during the wait must leave time for one more probe.
		probeTime := window.End - c.getTolerance() - maxProbeInterval - c.model.FindMaxLatency(route, window)
		isOpen := c.isOpenBetweenNATs(flow.Source, path, period.Start) || c.isOpenBetweenNATs(flow.Source, path, probeTime)
		if !isOpen || !c.holdsThroughout(route, period, isUsable) {
			continue
		}
		// Tracing every path is slow, and only needed now.
		check := history.Interval{Start: c.findCheckStart(flow, window, period.Start), End: window.End}
		if c.holdsThroughout(route, check, isUsable) && !c.outlastsCheck(flow.Source, path, check) {
			return path, true
		}
	}
	return mesh.Path{}, false
}

// findCheckStart returns the first time in window, and latestTime at the latest, from which a round trip on a permitted path to the destination
// of flow could complete. P3's check may have begun then, and its requests on a tunnel that recovered later may have been lost.
func (c *checker) findCheckStart(flow *flowLog, window history.Interval, latestTime time.Duration) time.Duration {
	startTime := latestTime
	for _, site := range c.model.ListDestinationSites(flow.Destination) {
		for path := range c.listPermittedPaths(flow, site, window) {
			route := newAlternativeRoute(flow.Source, path)
			for _, span := range groundtruth.Trace(c.model, route, window, deliversNothing) {
				span.Start = c.findDeliveryStart(flow.Source, path, span.Start)
				if !span.Class && span.Length() >= c.model.MeasureRoute(route, span.Start).Latency() {
					startTime = min(startTime, span.Start-c.getTolerance())
				}
			}
		}
	}
	return startTime
}

// outlastsCheck reports whether check lasted for P3's longest round trip, and source's tunnel could not answer in that time
// because it had to be opened first. That takes a signal, which may wait for a probe interval, and one more round trip.
func (c *checker) outlastsCheck(source mesh.SiteID, tunnel mesh.Path, check history.Interval) bool {
	roundTrip := c.model.FindMaxLatency(newAlternativeRoute(source, tunnel), check)
	return check.Length() >= maxDeliveryRoundTrip && !c.isOpen(source, tunnel, check.Start) && maxProbeInterval+2*roundTrip > maxDeliveryRoundTrip
}

// isPreferred reports whether the default_path of flowPolicy orders source's tunnel before
// other: by the less preferred transport of their two ends, and then by inventory order.
func (c *checker) isPreferred(source mesh.SiteID, tunnel, other mesh.Path, flowPolicy *policy.Policy) bool {
	getRank := func(path mesh.Path) (rank int) {
		for _, uplink := range [...]scenario.UplinkID{{Site: source, Index: path.Local}, {Site: path.Site, Index: path.Remote}} {
			rank = max(rank, slices.Index(flowPolicy.DefaultPath, c.model.Topology.GetCarrier(uplink).Transport))
		}
		return rank
	}
	order := cmp.Compare(getRank(tunnel), getRank(other))
	if !other.IsRelayed() {
		order = cmp.Or(order, cmp.Compare(tunnel.Local, other.Local), cmp.Compare(tunnel.Remote, other.Remote))
	}
	return order < 0
}

// holdsThroughout reports whether route satisfies a monotonic predicate during all of a non-empty interval.
func (c *checker) holdsThroughout(route groundtruth.Route, interval history.Interval, predicate func(underlay.Quality) bool) bool {
	spans := groundtruth.Trace(c.model, route, interval, predicate)
	return len(spans) == 1 && spans[0].Class
}
