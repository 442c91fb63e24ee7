package checker

import (
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// A flow may stay on a path that delivers nothing, while a permitted path to its site delivers,
	// for maxFailoverTime, or for slowFailoverBase plus 1.5 round trips of that path if that is longer.
	maxFailoverTime  = 3 * time.Second
	slowFailoverBase = 1200 * time.Millisecond
	// The failed path's round trip is added to that limit if it exceeds maxFastRoundTrip, because packets in flight hide the failure.
	maxFastRoundTrip = 1100 * time.Millisecond
	// maxSubtractedPause is the longest pause of the source that does not restart that count.
	maxSubtractedPause = time.Second
)

// checkFailover counts one check for each period in which the flow's source kept it on a path that delivered nothing.
// Each path of a pair is checked by itself. A flow is not on a paused path, which carries none of its packets.
func (c *checker) checkFailover(flow *flowLog) {
	c.checkTenures(flow, func(owner history.Binding) mesh.Path { return owner.Path })
	c.checkTenures(flow, func(owner history.Binding) mesh.Path { return history.GetCopyPath(owner.Second) })
}

// checkTenures checks each period for which getPath returns one path.
func (c *checker) checkTenures(flow *flowLog, getPath func(owner history.Binding) mesh.Path) {
	var tenure history.Interval
	var path mesh.Path
	for interval, state := range flow.States() {
		if state.Phase != history.PhaseRouted {
			continue
		}
		if getPath(state.Owner) != path || interval.Start != tenure.End {
			c.checkTenure(flow, path, tenure)
			path, tenure.Start = getPath(state.Owner), interval.Start
		}
		tenure.End = interval.End
	}
	c.checkTenure(flow, path, tenure)
}

func (c *checker) checkTenure(flow *flowLog, path mesh.Path, tenure history.Interval) {
	if path == (mesh.Path{}) {
		return
	}
	route := groundtruth.NewSymmetricRoute(flow.Source, path)
	for _, span := range groundtruth.TraceDelivery(c.model, route, tenure, deliversNothing) {
		if !span.Class {
			continue
		}
		c.countCheck(&c.Failover, span.Start)
		allowance := c.computeSlowPathAllowance(route, span.Start)
		if alternative, period, found := c.findMissedAlternative(flow, path.Site, span.Interval, allowance); found {
			c.addFlowViolation(&c.Failover, period.Start+maxFailoverTime+allowance, flow.Source, flow, fmt.Sprintf(
				"stayed on [%s], which delivered nothing from %v, while [%s] delivered for %v from %v",
				c.model.FormatPath(flow.Source, path), span.Start, c.model.FormatPath(flow.Source, alternative), period.Length(), period.Start))
		}
	}
}

// computeSlowPathAllowance returns the round-trip time of route just before it failed at onset, or 0 up to maxFastRoundTrip.
func (c *checker) computeSlowPathAllowance(route groundtruth.Route, onset time.Duration) time.Duration {
	if roundTrip := c.model.MeasureRoute(route, onset-1).Latency(); roundTrip > maxFastRoundTrip {
		return roundTrip
	}
	return 0
}

// findMissedAlternative returns a path to site that delivered during outage for longer than a failover to it may take, plus allowance.
func (c *checker) findMissedAlternative(
	flow *flowLog, site mesh.SiteID, outage history.Interval, allowance time.Duration,
) (mesh.Path, history.Interval, bool) {
	outage.Start = c.findDecisionStart(flow.Source, outage)
	if c.measureFailoverTime(flow.Source, outage) <= maxFailoverTime+allowance+c.getTolerance() {
		return mesh.Path{}, history.Interval{}, false
	}
	for _, part := range c.listPolicyPeriods(flow, outage) {
		for alternative, period := range c.listPathsToSite(flow, site, part) {
			elapsedTime := c.measureFailoverTime(flow.Source, period) - allowance - c.getTolerance()
			if elapsedTime > maxFailoverTime &&
				elapsedTime > slowFailoverBase+c.model.FindMaxLatency(newAlternativeRoute(flow.Source, alternative), period)*3/2 {
				return alternative, period, true
			}
		}
	}
	return mesh.Path{}, history.Interval{}, false
}

// listPolicyPeriods returns interval and, if the source applied edits of the flow's policy in it, the parts between those.
func (c *checker) listPolicyPeriods(flow *flowLog, interval history.Interval) []history.Interval {
	periods, remainder := []history.Interval{interval}, interval
	for _, report := range c.model.History.Site(flow.Source).Versions {
		if remainder.Contains(report.Time) && !slices.Equal(
			c.listAppliedPolicies(flow, history.NewClosedInterval(report.Time, report.Time+1)),
			c.listAppliedPolicies(flow, history.NewClosedInterval(report.Time+1, report.Time+1))) {
			periods = append(periods, history.Interval{Start: remainder.Start, End: c.getEarliestTime(flow.Source, report.Time)})
			remainder.Start = report.Time + 1
		}
	}
	if remainder != interval {
		periods = append(periods, remainder)
	}
	return periods
}

// measureFailoverTime returns the highest count of site's running time in period, which a stop or a long pause restarts.
func (c *checker) measureFailoverTime(site mesh.SiteID, period history.Interval) (longest time.Duration) {
	var count time.Duration
	for state, statePeriod := range c.model.ListProcessStates(site, period) {
		if state == history.ProcessRunning {
			count += statePeriod.Intersect(period).Length()
		} else if state == history.ProcessStopped || statePeriod.Length() > maxSubtractedPause {
			count = 0
		}
		longest = max(longest, count)
	}
	return longest
}
