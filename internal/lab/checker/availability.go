package checker

import (
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// A gateway finds a path that delivers within maxDetectionTime plus maxOpenRoundTrips,
	// which a first contact through a NAT needs for hole punching, the handshake and P3's probe.
	maxOpenRoundTrips = 4
	maxOpenTime       = maxDetectionTime + maxOpenRoundTrips*maxDeliveryRoundTrip
)

// checkAvailability checks that the request for flow neither waited nor was refused while a permitted path delivered.
// A gateway that places no flow keeps every other promise. After a reboot, the client's request for the same tuple is checked too.
func (c *checker) checkAvailability(flow *flowLog) {
	c.checkRequest(flow, flow.Events, history.Interval{Start: flow.RequestTime, End: c.model.History.Scenario.EndTime()}, 0)
	for index, event := range flow.Events {
		if event.Site != flow.Source || event.Kind != history.FlowRemoved {
			continue
		}
		wait, laterEvents := history.Interval{Start: c.findRebootTime(flow.Source, event.Time), End: flow.Lifetime.End}, flow.Events[index+1:]
		if !wait.IsEmpty() && !slices.ContainsFunc(laterEvents, func(later history.SiteFlowEvent) bool {
			return later.Site == flow.Source && later.Time < wait.Start
		}) {
			last, _ := findLastEvent(flow.pathEvents, func(e pathEvent) bool { return e.Site == flow.Source && e.Time <= event.Time })
			c.checkRequest(flow, laterEvents, wait, last.To.Site)
		}
	}
}

// checkRequest checks the request at wait.Start. Its reply is the source's first among events. lastSite is 0 for a new flow.
func (c *checker) checkRequest(flow *flowLog, events []history.SiteFlowEvent, wait history.Interval, lastSite mesh.SiteID) {
	c.countCheck(&c.Availability, wait.Start)
	var decision *history.SiteFlowEvent
	if index := slices.IndexFunc(events, func(event history.SiteFlowEvent) bool { return event.Site == flow.Source }); index >= 0 {
		reply := events[index]
		wait.End = min(wait.End, c.getEarliestTime(flow.Source, reply.Time))
		if reply.Kind == history.FlowRefused && c.checkRefusal(flow, reply) {
			return
		}
		if reply.HasPath() || reply.Kind == history.FlowRefused {
			decision = &reply
		}
	}
	getDeadline := func(path mesh.Path, resumeTime, deliveryTime time.Duration) time.Duration {
		return max(deliveryTime+c.getSiteWaitTime(flow, path.Site, lastSite)+c.getDefaultOrderWaitTime(flow, wait, path, decision),
			c.findAffinityDeadline(flow, wait, resumeTime, path.Site))
	}
	if path, period, found := c.findOpenPath(flow, wait, wait.Start, getDeadline); found {
		c.addFlowViolation(&c.Availability, period.End, flow.Source, flow, fmt.Sprintf(
			"got no decision while [%s] delivered for %v from %v", c.model.FormatPath(flow.Source, path), period.Length(), period.Start))
	}
}

// checkRefusal reports whether refusal is a violation.
func (c *checker) checkRefusal(flow *flowLog, refusal history.SiteFlowEvent) bool {
	window := c.getEffectWindow(flow, refusal)
	if slices.ContainsFunc(c.listAppliedPolicies(flow, window), func(version *policy.Policy) bool {
		return refusal.Reason == mesh.ReasonDenied && version.Denies || refusal.Reason == mesh.ReasonShed && version.AllowShed
	}) {
		return false
	}
	lookback := history.Interval{Start: max(window.Start-maxOpenTime-c.getTolerance()-1, 0), End: window.End}
	path, period, found := c.findOpenPath(flow, lookback, window.End, func(_ mesh.Path, _, deliveryTime time.Duration) time.Duration {
		return deliveryTime + maxDetectionTime
	})
	if found {
		c.addFlowViolation(&c.Availability, refusal.Time, flow.Source, flow, fmt.Sprintf(
			"refused with reason %v although [%s] had delivered for at least %v",
			refusal.Reason, c.model.FormatPath(flow.Source, path), period.Length()))
	}
	return found
}

// getSiteWaitTime returns how long a request may wait while a path to site delivers, apart from round trips.
// If lastSite is not 0, service_affinity forbids any other site for the service's failover_delay.
func (c *checker) getSiteWaitTime(flow *flowLog, site, lastSite mesh.SiteID) time.Duration {
	if service := flow.Destination.Service; service != 0 && lastSite != 0 && !c.model.Topology.IsSameSite(site, lastSite) {
		return max(maxDetectionTime, c.model.Topology.Services[service-1].FailoverDelay)
	}
	return maxDetectionTime
}

// findOpenPath returns a permitted path that both ends could use beyond getDeadline and the round
// trips that open it, and that period, which is part of interval and ends no earlier than minEndTime.
func (c *checker) findOpenPath(
	flow *flowLog, interval history.Interval, minEndTime time.Duration,
	getDeadline func(path mesh.Path, resumeTime, deliveryTime time.Duration) time.Duration,
) (mesh.Path, history.Interval, bool) {
	isLongEnough := func(period history.Interval) bool {
		return period.End >= minEndTime && period.Length() > maxDetectionTime
	}
	for active := range c.listDecidingPeriods(flow.Source, interval) {
		for _, site := range c.model.ListDestinationSites(flow.Destination) {
			serving := history.Interval{Start: c.findDecisionStart(site, active), End: active.End}
			if !isLongEnough(serving) {
				continue
			}
			for path, period := range c.listLastingPaths(flow, site, serving, isLongEnough) {
				// A destination that knows nothing of the flow has no reason to open its NAT.
				if period.Start = c.findOpenTime(flow.Source, path, period.Start); !isLongEnough(period) {
					continue
				}
				setupTime := maxOpenRoundTrips * c.model.FindMaxLatency(newAlternativeRoute(flow.Source, path), period)
				if period.End > getDeadline(path, active.Start, period.Start)+setupTime+c.getTolerance() {
					return path, period, true
				}
			}
		}
	}
	return mesh.Path{}, history.Interval{}, false
}
