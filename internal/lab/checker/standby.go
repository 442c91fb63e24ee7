package checker

import (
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

// A standby is down once a few requests have timed out. Besides a failure, a rise in its round-trip time of minDownDelay causes that.
const (
	minDownDelay = 100 * time.Millisecond
	// delaySampleInterval is the resolution at which such a rise is found.
	delaySampleInterval = 20 * time.Millisecond
)

// checkStandbys checks the rules of P5 for the standbys of each end: the policy permits them, P4 governs their
// choice, and one that works is replaced at most once in a dwell time, unless the flow changes its path in between.
func (c *checker) checkStandbys(flow *flowLog) {
	var previous groundtruth.StandbyPeriod
	var replacementTimes []time.Duration
	for _, period := range c.model.ListStandbyPeriods(history.FlowID{Source: flow.Source, Number: flow.Number}) {
		sender := flow.Source
		if period.IsReturn {
			sender = period.Path.Site
		}
		window := c.addClockUncertainty(history.NewClosedInterval(c.getEarliestTime(sender, period.Start), period.Start))
		report := func(verdict *Verdict, problem string) {
			if c.countCheck(verdict, period.Start); problem != "" {
				c.addFlowViolation(verdict, period.Start, sender, flow,
					fmt.Sprintf("got the standby [%s], %s", c.model.FormatPath(flow.Source, period.Path), problem))
			}
		}
		report(&c.PermittedPath, c.findStandbyPolicyProblem(flow, sender, period.Path, window))
		report(&c.MeasurementAge, c.findStandbyAgeProblem(flow.Source, period.Path, window))
		hasMoved := slices.ContainsFunc(flow.pathEvents, func(event pathEvent) bool {
			return event.Site == sender && event.AddsPath() && event.Time > previous.Start && event.Time <= period.Start
		})
		if hasMoved || previous.Path.Site != period.Path.Site || previous.IsReturn != period.IsReturn {
			replacementTimes = nil
		} else if previous.Path != period.Path && !c.mayHaveBeenDown(flow.Source, previous.Path, period.Start) {
			replacementTimes = append(replacementTimes, period.Start)
			report(&c.Dwell, describeEarlyReplacement(replacementTimes, c.getTolerance()))
		}
		previous = period
	}
}

func (c *checker) findStandbyPolicyProblem(flow *flowLog, sender mesh.SiteID, path mesh.Path, window history.Interval) string {
	tunnels, tunnelCount := underlay.SplitPath(flow.Source, path)
	isMetered := slices.ContainsFunc(tunnels[:tunnelCount], func(tunnel underlay.Tunnel) bool {
		return c.model.Topology.Uplink(tunnel.From).Metered || c.model.Topology.Uplink(tunnel.To).Metered
	})
	versions := c.model.ListPolicyRevisions(flow.Policy, c.findVersionRange(sender, window), window.End+c.getTolerance())
	switch {
	case !slices.ContainsFunc(versions, func(version *policy.Policy) bool { return c.isPermitted(flow.Source, path, version) }):
		return "which its policy does not permit"
	case isMetered && c.findHighestPriority(versions[0]) > policy.LowestInteractivePriority:
		return "which is metered, although the flow is neither critical nor interactive"
	}
	return ""
}

// findHighestPriority returns the least number that flowPolicy or any edit of it states, because a revision's priority does not follow the edits.
func (c *checker) findHighestPriority(flowPolicy *policy.Policy) int {
	priority := flowPolicy.Priority
	for _, event := range c.model.History.Scenario.Events {
		if edit := event.Edit; edit != nil && edit.Policy.Name == flowPolicy.Name && edit.Policy.Priority != nil {
			priority = min(priority, *edit.Policy.Priority)
		}
	}
	return priority
}

// findStandbyAgeProblem accepts a fresh measurement at either end, because either may have chosen the standby for both.
func (c *checker) findStandbyAgeProblem(source mesh.SiteID, path mesh.Path, window history.Interval) string {
	if c.findDeliveryProblem(path.Site, path.Reverse(source), window, mesh.MaxMeasurementAge) == "" {
		return ""
	}
	return c.findDeliveryProblem(source, path, window, mesh.MaxMeasurementAge)
}

// mayHaveBeenDown reports whether the requests of either end may have timed out on standby
// recently enough for a decision at replacementTime (P4).
func (c *checker) mayHaveBeenDown(source mesh.SiteID, standby mesh.Path, replacementTime time.Duration) bool {
	interval := history.NewClosedInterval(replacementTime-mesh.MaxMeasurementAge, replacementTime)
	for _, site := range []mesh.SiteID{source, standby.Site} {
		for state := range c.model.ListProcessStates(site, interval) {
			if state != history.ProcessRunning {
				return true
			}
		}
	}
	route := groundtruth.NewSymmetricRoute(source, standby)
	if slices.ContainsFunc(groundtruth.TraceDelivery(c.model, route, interval, isFailed), func(span groundtruth.Span[bool]) bool { return span.Class }) {
		return true
	}
	minLatency := scenario.Forever
	for instant := interval.Start; instant < interval.End; instant += delaySampleInterval {
		latency := c.model.MeasureRoute(route, instant).Latency()
		if minLatency = min(minLatency, latency); latency-minLatency >= minDownDelay {
			return true
		}
	}
	return false
}

// describeEarlyReplacement returns "" unless the last two of replacementTimes are within one dwell time.
func describeEarlyReplacement(replacementTimes []time.Duration, tolerance time.Duration) string {
	if count := len(replacementTimes); count > 1 && replacementTimes[count-1]-replacementTimes[count-2] < mesh.MinDwellTime-tolerance {
		return fmt.Sprintf("in place of one that worked, as it had %v earlier", replacementTimes[count-1]-replacementTimes[count-2])
	}
	return ""
}
