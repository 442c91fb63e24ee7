package checker

import (
	"fmt"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/mesh"
)

// maxDetectionTime is how long after the onset of a failure a new flow may still start on the failed link (P3).
const maxDetectionTime = 3 * time.Second

// checkFailedLink checks P3: the flow did not start on a link that had delivered nothing in one direction for maxDetectionTime.
func (c *checker) checkFailedLink(flow *history.FlowLog) {
	placement := flow.FindPlacement()
	if placement == nil {
		return
	}
	c.FailedLink.Checked++
	window := c.getEffectWindow(flow, history.SiteFlowEvent{Site: flow.Source, FlowEvent: placement})
	onset := c.model.FindFailureOnset(groundtruth.NewSymmetricRoute(flow.Source, placement.Path), window.End-1)
	if onset+maxDetectionTime > window.Start {
		return
	}
	hubs := slices.Concat(c.model.Relays, c.model.Topology.Replicas)
	if placement.Reason == mesh.ReasonDefaultPath {
		// A gateway that hears nobody takes the default path unchecked (P4). It probes
		// relays but not replicas, and needs as long to detect a repair as a failure.
		hubs, window.Start = c.model.Relays, window.Start-maxDetectionTime
	}
	if contact, isConnected := c.findContact(flow.Source, hubs, window); isConnected {
		c.addFlowViolation(&c.FailedLink, placement.Time, flow.Source, flow, fmt.Sprintf(
			"placed with reason %v on [%s], which has delivered no round trip since %v, although the gateway could reach %s",
			placement.Reason, c.model.FormatPath(flow.Source, placement.Path), max(onset, 0), c.model.Topology.Site(contact).Name))
	}
}

// findContact reports whether, at every time in interval, site could reach one of hubs or
// a site that it had heard within mesh.MaxMeasurementAge. contact is one of those at the end of interval.
func (c *checker) findContact(site mesh.SiteID, hubs []mesh.SiteID, interval history.Interval) (contact mesh.SiteID, isConnected bool) {
	for part := range c.model.SplitByEpoch(interval) {
		senders := c.model.ListSenders(site, history.Interval{Start: part.End - mesh.MaxMeasurementAge, End: part.Start})
		candidates, snapshot := slices.Concat(hubs, senders), c.model.GetUnloadedSnapshot(part.Start)
		index := slices.IndexFunc(candidates, func(candidate mesh.SiteID) bool {
			return candidate != site && canConfirmPath(snapshot, site, candidate)
		})
		if index < 0 {
			return 0, false
		}
		contact = candidates[index]
	}
	return contact, true
}

// canConfirmPath reports whether some path from site to peer delivers a round trip within maxDetectionTime.
func canConfirmPath(snapshot groundtruth.Snapshot, site, peer mesh.SiteID) bool {
	for _, quality := range snapshot.Paths(site, peer, nil) {
		if groundtruth.Delivers(quality) && quality.Latency() <= maxDetectionTime {
			return true
		}
	}
	return false
}
