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

// checkFailedLink checks P3: no decision gave the flow a path on a link that had delivered nothing in one direction for maxDetectionTime.
func (c *checker) checkFailedLink(flow *flowLog) {
	for _, event := range flow.pathEvents {
		for _, path := range [...]mesh.Path{event.To, event.ToSecond} {
			if event.chooses(path) {
				c.checkPathStart(flow, event, path)
			}
		}
	}
}

func (c *checker) checkPathStart(flow *flowLog, decision pathEvent, path mesh.Path) {
	c.countCheck(&c.FailedLink, decision.Time)
	window := c.getEffectWindow(flow, decision.SiteFlowEvent)
	onset := c.model.FindFailureOnset(groundtruth.NewSymmetricRoute(flow.Source, path), window.End-1)
	if onset+maxDetectionTime > window.Start {
		return
	}
	isDefault := decision.Reason == mesh.ReasonDefaultPath && path == decision.To
	if isDefault && decision.isChange() && c.findDefaultMoveProblem(flow, decision, window) == "" {
		return // P4's own move
	}
	detail := fmt.Sprintf("%s with reason %v on [%s], which has delivered no round trip since %v",
		decision.Kind, decision.Reason, c.model.FormatPath(flow.Source, path), max(onset, 0))
	if decision.Kind != history.FlowPlaced && !decision.IsPlacement || path != decision.To {
		c.addFlowViolation(&c.FailedLink, decision.Time, flow.Source, flow, detail)
		return
	}
	if contact, isConnected := c.findContact(flow.Source, window); isConnected {
		c.addFlowViolation(&c.FailedLink, decision.Time, flow.Source, flow,
			detail+", although the gateway could reach "+c.model.Topology.Site(contact).Name)
		return
	}
	// Only the unchecked default path of P4 may start a flow on a failed link.
	c.countCheck(&c.MeasurementAge, decision.Time)
	if problem := c.findUncheckedDefaultProblem(flow.Source, decision.Reason, window); problem != "" {
		c.addFlowViolation(&c.MeasurementAge, decision.Time, flow.Source, flow,
			fmt.Sprintf("placed unchecked on [%s], but %s", c.model.FormatPath(flow.Source, path), problem))
	}
}

// findContact reports whether, at every time in interval, site could reach a relay, a replica or
// a site that it had heard within mesh.MaxMeasurementAge. contact is one of those at the end of interval.
func (c *checker) findContact(site mesh.SiteID, interval history.Interval) (contact mesh.SiteID, isConnected bool) {
	for part := range c.model.SplitByEpoch(interval) {
		senders := c.model.ListSenders(site, history.Interval{Start: part.End - mesh.MaxMeasurementAge, End: part.Start})
		candidates, snapshot := slices.Concat(c.model.Relays, c.model.Topology.Replicas, senders), c.model.GetUnloadedSnapshot(part.Start)
		index := slices.IndexFunc(candidates, func(candidate mesh.SiteID) bool {
			return candidate != site && c.canConfirmPath(snapshot, site, candidate, part)
		})
		if index < 0 {
			return 0, false
		}
		contact = candidates[index]
	}
	return contact, true
}

// canConfirmPath reports whether some path from site to peer delivers a round trip within maxDetectionTime, throughout epoch.
func (c *checker) canConfirmPath(snapshot groundtruth.Snapshot, site, peer mesh.SiteID, epoch history.Interval) bool {
	for path, quality := range snapshot.Paths(site, peer, nil) {
		deliversAt := func(instant time.Duration) bool {
			return c.isOpenBetweenNATs(site, path, instant) && c.model.FindFailureOnset(newAlternativeRoute(site, path), instant) > instant
		}
		if deliversInTime(quality) && deliversAt(epoch.Start) && deliversAt(epoch.End-1) {
			return true
		}
	}
	return false
}
