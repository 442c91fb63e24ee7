package checker

import (
	"iter"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// Availability is no promise, so it yields to the two waits that promises demand: that of service_affinity after a boot, and that of P4.

const (
	// maxDoubtTime is for how long after a reboot other sites may hold the tuples that a gateway has forgotten.
	maxDoubtTime = 35 * time.Second
	// maxFirstAnswerTime is for how long a site that such a gateway has never heard may have been reachable.
	maxFirstAnswerTime = 1500 * time.Millisecond
)

// findAffinityDeadline returns until when service_affinity may keep a request that is pending during wait from site, or 0.
// A source that has rebooted cannot know which site of a service holds a tuple. So it waits for the answer of each,
// or until the failover delay has passed since that site was last known to be reachable, and since the source resumed at resumeTime.
func (c *checker) findAffinityDeadline(flow *flowLog, wait history.Interval, resumeTime time.Duration, site mesh.SiteID) (deadline time.Duration) {
	isInDoubt := c.mayHaveForgottenFlows(flow.Source, wait.Start) || c.mayHaveForgottenFlows(flow.Source, resumeTime)
	if flow.Destination.Service == 0 || !isInDoubt {
		return 0
	}
	delay := c.model.Topology.Services[flow.Destination.Service-1].FailoverDelay
	wait.Start = resumeTime
	for _, other := range c.model.ListDestinationSites(flow.Destination) {
		if other == site || c.hasAnsweredSinceFirstBoot(flow, other, wait.Start) {
			continue
		}
		deadline = max(deadline, c.findAnswerDeadline(flow.Source, other, wait.Start))
		for _, outage := range c.listGatewayOutages(flow, other, wait) {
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

// listGatewayOutages is listOutages for the gateway with id alone. Only that member of a cluster knows which flows it holds.
func (c *checker) listGatewayOutages(flow *flowLog, id mesh.SiteID, interval history.Interval) []history.Interval {
	return c.listOutages(flow, c.listDeliveringPaths(flow, id, interval), interval, func(outages []history.Interval) bool { return len(outages) == 0 })
}

// mayHaveForgottenFlows reports whether other sites may hold flows of source at instant that it does not know of.
// A first boot counts as a reboot, and a process that starts before that doubt has ended inherits it.
func (c *checker) mayHaveForgottenFlows(source mesh.SiteID, instant time.Duration) bool {
	startup, hasRestarted := c.model.FindStartup(source, instant)
	if instant-c.findDecisionStart(source, history.NewClosedInterval(startup.Start, instant)) >= maxDoubtTime {
		return false
	}
	if !hasRestarted {
		return true
	}
	_, downtime := c.model.GetProcessState(source, startup.Start-1)
	lastRunTime := downtime.Start - 1
	if state, period := c.model.GetProcessState(source, lastRunTime); state == history.ProcessPaused {
		lastRunTime = period.Start - 1
	}
	return c.hadRebooted(source, downtime.Start, startup.Start) || c.mayHaveForgottenFlows(source, lastRunTime)
}

// findAnswerDeadline returns when site has answered a query that source began at queryTime, if it stays reachable.
func (c *checker) findAnswerDeadline(source, site mesh.SiteID, queryTime time.Duration) time.Duration {
	roundTrip := c.findMinDelay(source, site, queryTime) + c.findMinDelay(site, source, queryTime)
	return queryTime + maxFirstAnswerTime + maxOpenRoundTrips*min(roundTrip, maxDeliveryRoundTrip)
}

// hasAnsweredSinceFirstBoot reports whether the source of flow has never stopped, and site must have
// told it before instant that it holds none of its flows. The source asks with its first flow to the service.
func (c *checker) hasAnsweredSinceFirstBoot(flow *flowLog, site mesh.SiteID, instant time.Duration) bool {
	requests := c.model.History.Site(flow.Source).Flows
	first := requests[slices.IndexFunc(requests, func(request history.Flow) bool { return request.Destination == flow.Destination })]
	query := history.Interval{Start: first.RequestTime, End: c.findAnswerDeadline(flow.Source, site, first.RequestTime)}
	state, period := c.model.GetProcessState(flow.Source, query.Start)
	return query.End <= instant && state == history.ProcessRunning && period.End >= query.End &&
		!c.model.WasStopped(flow.Source, history.NewClosedInterval(0, instant)) &&
		len(c.listGatewayOutages(flow, site, query)) == 0
}

// wasMeasured reports whether the source of flow had exchanged packets with a site of its destination
// a few seconds before instant, and has run since. The default order then does not apply.
func (c *checker) wasMeasured(flow *flowLog, instant time.Duration) bool {
	exchange := history.Interval{Start: instant - 2*maxDetectionTime, End: instant - maxDetectionTime}
	return !c.model.WasStopped(flow.Source, history.NewClosedInterval(exchange.Start, instant)) &&
		slices.ContainsFunc(c.model.ListDestinationSites(flow.Destination), func(site mesh.SiteID) bool {
			return c.model.FindNextSiteDelivery(flow.Source, site, exchange.Start) < exchange.End &&
				c.model.FindNextSiteDelivery(site, flow.Source, exchange.Start) < exchange.End
		})
}

// getDefaultOrderWaitTime returns how much longer P4 may have made a request wait while path delivered. decision is nil if it got none.
// A flow that goes by the default order takes a path only once P3's check of each earlier tunnel has timed out.
func (c *checker) getDefaultOrderWaitTime(flow *flowLog, wait history.Interval, path mesh.Path, decision *history.SiteFlowEvent) time.Duration {
	chosen := path
	switch {
	case decision != nil && decision.HasPath() && decision.Reason == mesh.ReasonDefaultPath:
		chosen = decision.Path
	case decision != nil, c.wasMeasured(flow, wait.Start):
		return 0
	}
	for _, flowPolicy := range c.listAppliedPolicies(flow, wait) {
		for _, site := range c.model.ListDestinationSites(flow.Destination) {
			for tunnel := range c.listConfiguredTunnels(flow.Source, site) {
				precedes := func(other mesh.Path) bool {
					return other.IsRelayed() || c.isPreferred(flow.Source, tunnel, other, flowPolicy)
				}
				if c.isPermitted(flow.Source, tunnel, flowPolicy) && (precedes(path) || precedes(chosen)) {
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
