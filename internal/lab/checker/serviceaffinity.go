package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

// checkServiceAffinity checks that the flow left a site of its service only after that site was unreachable for the failover delay.
func (c *checker) checkServiceAffinity(flow *history.FlowLog) {
	if flow.Destination.Service == 0 {
		return
	}
	delay := c.model.Topology.Services[flow.Destination.Service-1].FailoverDelay
	for _, change := range flow.ListPathChanges() {
		if change.Site != flow.Source {
			continue
		}
		c.ServiceAffinity.Checked++
		if change.To.Site == change.From.Site {
			continue
		}
		var outage time.Duration
		for _, observed := range listObservations(flow, change) {
			// As for P5, a move may follow its cause by up to failureLookback.
			window := c.getEffectWindow(flow, observed.SiteFlowEvent)
			window.Start -= delay + failureLookback
			outage = max(outage, c.measureLongestOutage(flow, change.From.Site, window))
		}
		if outage < delay {
			c.addFlowViolation(&c.ServiceAffinity, change.Time, flow.Source, flow, fmt.Sprintf(
				"%s from [%s] to [%s] with reason %v, but its site had been unreachable for at most %v, expected %v",
				change.Kind, c.model.FormatPath(flow.Source, change.From), c.model.FormatPath(flow.Source, change.To),
				change.Reason, outage, delay))
		}
	}
}

// measureLongestOutage returns the length of the longest part of interval in which no permitted path of flow to site delivered.
func (c *checker) measureLongestOutage(flow *history.FlowLog, site mesh.SiteID, interval history.Interval) time.Duration {
	var periods []history.Interval
	for path, period := range c.listDeliveringPaths(flow, site, interval) {
		// A period that is shorter than the round trip completes none.
		if period.Length() >= c.model.MeasureRoute(groundtruth.NewSymmetricRoute(flow.Source, path), period.Start).Latency() {
			periods = append(periods, period)
		}
	}
	slices.SortFunc(periods, func(a, b history.Interval) int { return cmp.Compare(a.Start, b.Start) })
	longest, outageStart := time.Duration(0), interval.Start
	for _, period := range periods {
		longest, outageStart = max(longest, period.Start-outageStart), max(outageStart, period.End)
	}
	return max(longest, interval.End-1-outageStart)
}
