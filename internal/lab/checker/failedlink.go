package checker

import (
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// maxDetectionTime is how long after the onset of a failure a new flow may still start on the failed link (P3).
const maxDetectionTime = 3 * time.Second

// checkFailedLink checks P3: the flow did not start on a path that had delivered nothing, in one direction or both, for maxDetectionTime.
func (c *checker) checkFailedLink(flow *history.FlowLog) {
	placement := flow.FindPlacement()
	if placement == nil {
		return
	}
	c.FailedLink.Checked++
	window := c.getEffectWindow(flow, history.SiteFlowEvent{Site: flow.Source, FlowEvent: placement})
	detectionWindow := history.Interval{Start: window.Start - maxDetectionTime, End: window.End}
	route := groundtruth.NewSymmetricRoute(flow.Source, placement.Path)
	if !c.holdsThroughout(route, detectionWindow, deliversNothing) {
		return
	}
	// An isolated gateway takes the default path unchecked, and needs as long to detect a repair as a failure.
	if placement.Reason == mesh.ReasonDefaultPath {
		window = detectionWindow
	}
	if c.wasIsolated(flow.Source, window) {
		return
	}
	spans := groundtruth.Trace(c.model, route, history.Interval{Start: min(0, detectionWindow.Start), End: window.End}, deliversNothing)
	c.addFlowViolation(&c.FailedLink, placement.Time, flow.Source, flow, fmt.Sprintf(
		"placed with reason %v on [%s], which has delivered no round trip since %v",
		placement.Reason, c.model.FormatPath(flow.Source, placement.Path), spans[len(spans)-1].Start))
}

func deliversNothing(quality underlay.Quality) bool { return quality.RoundTripDelivery() == 0 }

// holdsThroughout reports whether route satisfies a monotonic predicate during all of a non-empty interval.
func (c *checker) holdsThroughout(route groundtruth.Route, interval history.Interval, predicate func(underlay.Quality) bool) bool {
	spans := groundtruth.Trace(c.model, route, interval, predicate)
	return len(spans) == 1 && spans[0].Class
}

// wasIsolated reports whether, at some time in interval, site could reach no relay,
// no replica and no site from which it had ever received a packet.
func (c *checker) wasIsolated(site mesh.SiteID, interval history.Interval) bool {
	senders := c.model.ListSenders(site, history.Interval{Start: -scenario.Forever, End: interval.End})
	contacts := slices.Concat(c.model.Relays, c.model.Topology.Replicas, senders)
	for part := range c.model.SplitByEpoch(interval) {
		snapshot := c.model.GetUnloadedSnapshot(part.Start)
		if !slices.ContainsFunc(contacts, func(contact mesh.SiteID) bool { return contact != site && snapshot.CanReach(site, contact) }) {
			return true
		}
	}
	return false
}
