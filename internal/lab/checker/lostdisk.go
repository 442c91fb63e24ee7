package checker

import (
	"fmt"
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
	var acknowledged versionObservations
	for _, edit := range c.model.History.ListEdits() {
		if edit.Outcome == history.EditAcknowledged {
			acknowledged.add(versionObservation{time: edit.ReplyTime, version: edit.Version})
		}
	}
	for _, activation := range c.model.Activations {
		if !losesDisk(&activation) {
			continue
		}
		required := acknowledged.findNewestBefore(activation.End - c.model.History.Run.ClockUncertainty)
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
	c.addFlowViolation(&c.VersionOrder, event.Time, site, &history.FlowLog{Flow: &records.Flows[event.Number], Source: site},
		fmt.Sprintf("%s under version %d after a start with a lost disk at %v, but %s", event.Kind, event.Version, startTime, problem))
}

// hadIndirectRead reports whether a site that reached a quorum between startTime and endTime could have passed its read on to site.
func (c *checker) hadIndirectRead(site mesh.SiteID, startTime, endTime time.Duration) bool {
	interval := c.addClockUncertainty(history.NewClosedInterval(startTime, endTime))
	return slices.ContainsFunc(c.model.ListSenders(site, interval), func(sender mesh.SiteID) bool {
		return len(c.model.ListDeliveries(site, sender)) > 0 && c.countReachableReplicas(sender, interval) >= QuorumSize
	})
}

// findDecisionStart returns the first time, from instant on, at which P2 lets site decide: after a start
// with a lost disk, that is when it reports a version.
func (c *checker) findDecisionStart(site mesh.SiteID, instant time.Duration) time.Duration {
	start, versions := instant, c.model.History.Site(site).Versions
	for index := range c.model.Activations {
		activation := &c.model.Activations[index]
		if !losesDisk(activation) || activation.Start > instant || !activation.StopsGateway(site) {
			continue
		}
		firstIndex := slices.IndexFunc(versions, func(applied history.AppliedVersion) bool { return applied.Time >= activation.End })
		if firstIndex < 0 {
			return scenario.Forever
		}
		start = max(start, versions[firstIndex].Time)
	}
	return start
}
