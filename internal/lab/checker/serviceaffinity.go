package checker

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

// minNoticedReturn is the total time for which a site must deliver during an outage before a gateway has to notice it.
const minNoticedReturn = time.Second

// checkServiceAffinity checks that the flow left a site of its service only after that site was unreachable for the failover delay.
func (c *checker) checkServiceAffinity(flow *flowLog) {
	if flow.Destination.Service == 0 {
		return
	}
	delay := c.model.Topology.Services[flow.Destination.Service-1].FailoverDelay
	for _, change := range flow.pathEvents {
		if change.Site != flow.Source || !change.isChange() || change.From == change.To {
			continue
		}
		c.countCheck(&c.ServiceAffinity, change.Time)
		if c.model.Topology.IsSameSite(change.From.Site, change.To.Site) {
			continue
		}
		// As for P5, a move may follow its cause by up to failureLookback.
		window := c.getEffectWindow(flow, change.SiteFlowEvent)
		lookback := history.Interval{Start: window.Start - delay - failureLookback, End: window.End}
		if c.lackedPathsFor(flow.Source, change.From.Site, history.Interval{Start: lookback.Start, End: window.End - 1}, delay) {
			continue
		}
		if len(c.model.Topology.ListGateways(change.From.Site)) == 1 &&
			measureLongestOutage(c.model.ListBlockedPeriods(flow.Source, change.From.Site, lookback), window) >= delay {
			continue
		}
		isShort := func(outages []history.Interval) bool { return measureLongestOutage(outages, window) < delay }
		if outages := c.listOutages(flow, c.listPathsToSite(flow, change.From.Site, lookback), lookback, isShort); isShort(outages) {
			c.addFlowViolation(&c.ServiceAffinity, change.Time, flow.Source, flow, fmt.Sprintf(
				"%s from [%s] to [%s] with reason %v, but its site had been unreachable for at most %v, expected %v",
				change.Kind, c.model.FormatPath(flow.Source, change.From), c.model.FormatPath(flow.Source, change.To),
				change.Reason, measureLongestOutage(outages, window), delay))
		}
	}
}

// lackedPathsFor reports whether, for duration within interval, source had no path at all to the site that has the gateway id.
// That implies such an outage, and costs far less than to trace every path.
func (c *checker) lackedPathsFor(source, id mesh.SiteID, interval history.Interval, duration time.Duration) bool {
	outageStart := interval.Start
	for part := range c.model.SplitByEpoch(interval) {
		for _, member := range c.model.Topology.ListGateways(id) {
			for range c.model.GetUnloadedSnapshot(part.Start).Paths(source, member, nil) {
				outageStart = part.End
				break
			}
		}
		if part.End-outageStart >= max(duration, 1) {
			return true
		}
	}
	return false
}

// listOutages returns, in order, the maximal parts of interval in which none of paths delivered.
// Each path can only shorten them, so it disregards the remaining paths once isShort accepts them.
func (c *checker) listOutages(
	flow *flowLog, paths iter.Seq2[mesh.Path, history.Interval], interval history.Interval, isShort func([]history.Interval) bool,
) []history.Interval {
	outages := []history.Interval{interval}
	for path, period := range paths {
		// A period that is shorter than the round trip completes none.
		if !slices.ContainsFunc(outages, period.Overlaps) ||
			period.Length() < c.model.MeasureRoute(newAlternativeRoute(flow.Source, path), period.Start).Latency() {
			continue
		}
		var remainders []history.Interval
		for _, outage := range outages {
			remainders = append(remainders,
				history.Interval{Start: outage.Start, End: min(outage.End, period.Start)},
				history.Interval{Start: max(outage.Start, period.End), End: outage.End})
		}
		if outages = slices.DeleteFunc(remainders, history.Interval.IsEmpty); isShort(outages) {
			break
		}
	}
	return outages
}

// measureLongestOutage returns the longest time from the start of one of outages to the end of
// one, or to a move during window, in which the returns between them total under minNoticedReturn.
func measureLongestOutage(outages []history.Interval, window history.Interval) (longest time.Duration) {
	for index, first := range outages {
		end, remainder := first.End, minNoticedReturn
		for _, next := range outages[index+1:] {
			if next.Start-end >= remainder {
				break
			}
			end, remainder = next.End, remainder-(next.Start-end)
		}
		if end+remainder > window.Start {
			end += remainder
		}
		longest = max(longest, min(end, window.End-1)-first.Start)
	}
	return longest
}
