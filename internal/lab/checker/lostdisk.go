package checker

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/groundtruth"
	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// checkLostDisks checks that a gateway whose data was lost decides nothing until it holds a version
// that a quorum read after its start (P2). Such a version includes every edit that was acknowledged before.
func (c *checker) checkLostDisks() {
	for _, activation := range c.model.Activations {
		if !losesDisk(&activation) {
			continue
		}
		required := c.acknowledged.findNewestBefore(activation.End - c.model.History.Run.ClockUncertainty)
		for _, site := range activation.Event.Sites {
			c.checkFirstDecision(site, activation.End, required.version)
		}
	}
}

func losesDisk(activation *groundtruth.Activation) bool {
	return activation.Event.Disk == scenario.DiskOld || activation.Event.Disk == scenario.DiskEmpty
}

// checkFirstDecision checks the first decision of site after it started without its data.
// checkDecisionVersions covers the later ones.
func (c *checker) checkFirstDecision(site mesh.SiteID, startTime time.Duration, requiredVersion uint64) {
	records := c.model.History.Site(site)
	index := slices.IndexFunc(records.FlowEvents, func(event history.FlowEvent) bool {
		return event.Time >= startTime && isDecision(&event)
	})
	if index < 0 {
		return
	}
	c.VersionOrder.Checked++
	event := &records.FlowEvents[index]
	replicaCount := c.countReachableReplicas(site, c.addClockUncertainty(history.NewClosedInterval(startTime, event.Time)))
	var problem string
	switch {
	case event.Version < requiredVersion:
		problem = fmt.Sprintf("version %d was acknowledged before", requiredVersion)
	case replicaCount < QuorumSize && !c.hadIndirectRead(site, startTime, event.Time):
		problem = fmt.Sprintf("only %d replicas were reachable since", replicaCount)
	default:
		return
	}
	flow := &flowLog{FlowLog: &history.FlowLog{Flow: &records.Flows[event.Number], Source: site}}
	c.addFlowViolation(&c.VersionOrder, event.Time, site, flow,
		fmt.Sprintf("%s under version %d after a start with a lost disk at %v, but %s", event.Kind, event.Version, startTime, problem))
}

// checkRestorationVersions checks P2 on the restorations that are decisions. A gateway with a lost disk makes none before it has a version.
func (c *checker) checkRestorationVersions(flow *flowLog) {
	for _, event := range flow.pathEvents {
		if !event.isDecision || event.Kind != history.FlowBound {
			continue
		}
		c.VersionOrder.Checked++
		window := c.getEffectWindow(flow, event.SiteFlowEvent)
		var problem string
		if version := c.findVersionRange(flow.Source, window).First; event.Version < version {
			problem = fmt.Sprintf("had reported version %d", version)
		}
		if c.findDecisionStart(flow.Source, window) >= window.End+c.getTolerance() {
			problem = "had lost its disk, and held no version that a quorum had read"
		}
		if problem != "" {
			c.addFlowViolation(&c.VersionOrder, event.Time, flow.Source, flow, fmt.Sprintf(
				"restored under version %d on [%s], which it did not take from its peer, but the gateway %s",
				event.Version, c.model.FormatPair(flow.Source, event.Path, event.Second), problem))
		}
	}
}

// hadIndirectRead reports whether a site that reached a quorum between startTime and endTime could have passed its read on to site.
func (c *checker) hadIndirectRead(site mesh.SiteID, startTime, endTime time.Duration) bool {
	interval := c.addClockUncertainty(history.NewClosedInterval(startTime, endTime))
	return slices.ContainsFunc(c.model.ListSenders(site, interval), func(sender mesh.SiteID) bool {
		return len(c.model.ListDeliveries(site, sender)) > 0 && c.countReachableReplicas(sender, interval) >= QuorumSize
	})
}

// findDecisionStart returns the time from which P2 lets site decide until the end of interval: after a start
// with a lost disk, that is when it reports a version.
func (c *checker) findDecisionStart(site mesh.SiteID, interval history.Interval) time.Duration {
	start := interval.Start
	for _, period := range c.model.ListLostDisks(site) {
		if period.Overlaps(interval) {
			start = max(start, period.End)
		}
	}
	return start
}

// listDecidingPeriods yields the maximal parts of interval in which site runs and P2 lets it decide.
func (c *checker) listDecidingPeriods(site mesh.SiteID, interval history.Interval) iter.Seq[history.Interval] {
	return func(yield func(history.Interval) bool) {
		for remainder := interval; !remainder.IsEmpty(); {
			state, period := c.model.GetProcessState(site, remainder.Start)
			part := remainder.Intersect(period)
			part.Start = c.findDecisionStart(site, part)
			if state == history.ProcessRunning && !part.IsEmpty() && !yield(part) {
				return
			}
			remainder.Start = period.End
		}
	}
}
