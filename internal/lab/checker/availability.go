package checker

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// A gateway finds a path that delivers within maxDetectionTime plus maxOpenRoundTrips,
	// which a first contact through a NAT needs for hole punching, the handshake and P3's probe.
	maxOpenRoundTrips = 4
	maxOpenTime       = maxDetectionTime + maxOpenRoundTrips*maxDeliveryRoundTrip
	// maxDoubtTime is for how long after a reboot other sites may hold the tuples that a gateway has forgotten.
	maxDoubtTime = 35 * time.Second
	// maxFirstAnswerTime is for how long a site that such a gateway has never heard may have been reachable.
	maxFirstAnswerTime = 1500 * time.Millisecond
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

// findAffinityDeadline returns until when service_affinity may keep a request that is pending during wait from site, or 0.
// A source that has rebooted cannot know which site of a service holds a tuple. So it waits for the answer of each,
// or until the failover delay has passed since that site was last known to be reachable, and since the source resumed at resumeTime.
func (c *checker) findAffinityDeadline(flow *flowLog, wait history.Interval, resumeTime time.Duration, site mesh.SiteID) (deadline time.Duration) {
	// A first boot counts as a reboot, and a process that starts before that doubt has ended inherits it.
	doubt := history.Interval{Start: wait.Start - maxDoubtTime, End: wait.End}
	if flow.Destination.Service == 0 || doubt.Start >= 0 && !c.model.WasStopped(flow.Source, doubt) {
		return 0
	}
	delay := c.model.Topology.Services[flow.Destination.Service-1].FailoverDelay
	wait.Start = resumeTime
	for _, other := range c.model.ListDestinationSites(flow.Destination) {
		if other == site {
			continue
		}
		roundTrip := c.findMinDelay(flow.Source, other, wait.Start) + c.findMinDelay(other, flow.Source, wait.Start)
		deadline = max(deadline, wait.Start+maxFirstAnswerTime+maxOpenRoundTrips*min(roundTrip, maxDeliveryRoundTrip))
		for _, outage := range c.listOutages(flow, other, wait, func(outages []history.Interval) bool { return len(outages) == 0 }) {
			// No path counts during the source's startup, although the site may have answered then.
			startup, _ := c.model.FindStartup(flow.Source, outage.Start)
			noticeTime := max(outage.Start, startup.End) + maxDetectionTime
			if outage.Start == wait.Start && c.model.FindNextSiteDelivery(other, flow.Source, wait.Start) >= outage.End {
				noticeTime = outage.Start + maxFirstAnswerTime
			}
			deadline = max(deadline, noticeTime+delay)
		}
	}
	return deadline
}

// getDefaultOrderWaitTime returns how much longer P4 may have made a request wait, which got decision, or none if that is nil.
// A flow that goes by the default order takes a path only once P3's check of each earlier tunnel has timed out.
func (c *checker) getDefaultOrderWaitTime(flow *flowLog, wait history.Interval, path mesh.Path, decision *history.SiteFlowEvent) time.Duration {
	if decision != nil {
		if !decision.HasPath() || decision.Reason != mesh.ReasonDefaultPath {
			return 0
		}
		path = decision.Path
	}
	for _, flowPolicy := range c.listAppliedPolicies(flow, wait) {
		for _, site := range c.model.ListDestinationSites(flow.Destination) {
			for tunnel := range c.listConfiguredTunnels(flow.Source, site) {
				if c.isPermitted(flow.Source, tunnel, flowPolicy) && (path.IsRelayed() || c.isPreferred(flow.Source, tunnel, path, flowPolicy)) {
					return maxDeliveryRoundTrip
				}
			}
		}
	}
	return 0
}

// listConfiguredTunnels yields the tunnels from source to site that the inventory has, whether they deliver or not.
func (c *checker) listConfiguredTunnels(source, site mesh.SiteID) iter.Seq[mesh.Path] {
	return func(yield func(mesh.Path) bool) {
		topology := c.model.Topology
		for local := range mesh.UplinkIndex(len(topology.Site(source).Uplinks)) {
			network := topology.GetCarrier(scenario.UplinkID{Site: source, Index: local}).Network
			for remote := range mesh.UplinkIndex(len(topology.Site(site).Uplinks)) {
				isReachable := topology.GetCarrier(scenario.UplinkID{Site: site, Index: remote}).Network == network
				if isReachable && !yield(mesh.Path{Site: site, Local: local, Remote: remote}) {
					return
				}
			}
		}
	}
}

// findOpenPath returns a permitted path that both ends could use beyond getDeadline and the round
// trips that open it, and that period, which is part of interval and ends no earlier than minEndTime.
func (c *checker) findOpenPath(
	flow *flowLog, interval history.Interval, minEndTime time.Duration,
	getDeadline func(path mesh.Path, resumeTime, deliveryTime time.Duration) time.Duration,
) (mesh.Path, history.Interval, bool) {
	for active := range c.listDecidingPeriods(flow.Source, interval) {
		for _, site := range c.model.ListDestinationSites(flow.Destination) {
			serving := history.Interval{Start: c.findDecisionStart(site, active), End: active.End}
			if serving.Length() <= maxDetectionTime || serving.End < minEndTime {
				continue
			}
			for path, period := range c.listDeliveringPaths(flow, site, serving) {
				// A destination that knows nothing of the flow has no reason to open its NAT.
				period.Start = c.findOpenTime(flow.Source, path, period.Start)
				setupTime := maxOpenRoundTrips * c.model.FindMaxLatency(newAlternativeRoute(flow.Source, path), period)
				if period.End >= minEndTime && period.Length() > maxDetectionTime &&
					period.End > getDeadline(path, active.Start, period.Start)+setupTime+c.getTolerance() {
					return path, period, true
				}
			}
		}
	}
	return mesh.Path{}, history.Interval{}, false
}
