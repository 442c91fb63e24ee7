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

const (
	// maxEditTime is the time within which an edit ends (P1).
	maxEditTime = 5 * time.Second
	// maxSplitDetectionTime is the time after a split from which its minority side refuses every edit (P1).
	maxSplitDetectionTime = time.Second
	// QuorumSize is the number of replicas that must store an edit.
	QuorumSize = 3
)

// checkEditDurability checks P1 on every edit.
func (c *checker) checkEditDurability() {
	for _, edit := range c.model.History.ListEdits() {
		c.EditDurability.Checked++
		if problem := c.findEditProblem(edit); problem != "" {
			c.addViolation(&c.EditDurability, edit.ReplyTime, edit.Site,
				fmt.Sprintf("edit %q, requested at %v, was %s (version %d), but %s", edit.ID, edit.RequestTime, edit.Outcome, edit.Version, problem))
		}
	}
}

// findEditProblem returns why edit breaks P1, or "" if it does not.
func (c *checker) findEditProblem(edit history.SiteEdit) string {
	if problem := c.findContentProblem(edit); problem != "" {
		return problem
	}
	window := c.addClockUncertainty(history.NewClosedInterval(edit.RequestTime, edit.ReplyTime))
	deadline := edit.RequestTime + maxEditTime + c.model.History.Run.ObservationDelay
	state, period := c.model.GetProcessState(edit.Site, edit.RequestTime)
	if state == history.ProcessRunning && min(period.End, edit.ReplyTime) > deadline {
		return fmt.Sprintf("it took %v, expected at most %v", edit.ReplyTime-edit.RequestTime, maxEditTime)
	}
	isAnswered := state == history.ProcessRunning && edit.ReplyTime < min(period.End, c.model.History.Scenario.EndTime())
	if edit.Outcome == history.EditUnknown && isAnswered {
		if c.hadSteadyMajority(edit.Site, window) {
			return "its gateway and a majority of the replicas stayed connected throughout"
		}
		window.Start -= maxSplitDetectionTime
		if count := c.countReachableReplicas(edit.Site, window); count < QuorumSize {
			return fmt.Sprintf("only %d replicas had been reachable since %v before it, expected a refusal", count, maxSplitDetectionTime)
		}
	}
	if edit.Outcome != history.EditAcknowledged {
		return ""
	}
	if count := c.countReachableReplicas(edit.Site, window); count < QuorumSize {
		return fmt.Sprintf("only %d replicas were reachable, expected at least %d", count, QuorumSize)
	}
	if version := c.model.History.FindFinalConfig().Version; version < edit.Version && c.hasFinalQuorum(window) {
		return fmt.Sprintf("the final configuration has version %d", version)
	}
	return ""
}

// findContentProblem compares the edit's outcome with every configuration that was read from a gateway.
func (c *checker) findContentProblem(edit history.SiteEdit) string {
	for index := range c.model.History.Sites {
		for _, sample := range c.model.History.Sites[index].Configs {
			holdsEdit, siteName := slices.Contains(sample.Labels, edit.ID), c.model.Topology.Sites[index].Name
			if edit.Outcome == history.EditRefused && holdsEdit {
				return fmt.Sprintf("version %d at %s holds it", sample.Version, siteName)
			}
			if edit.Outcome == history.EditAcknowledged && sample.Version >= edit.Version && !holdsEdit {
				return fmt.Sprintf("version %d at %s lacks it", sample.Version, siteName)
			}
		}
	}
	return ""
}

// hasFinalQuorum reports whether the replicas had the run's last maxEditTime to apply an edit that committed
// during window. A replica that rebooted since then votes again only with a quorum of others, or with all.
func (c *checker) hasFinalQuorum(window history.Interval) bool {
	endTime, runningCount, provenCount := c.model.History.Scenario.EndTime(), 0, 0
	for _, replica := range c.model.Topology.Replicas {
		state, period := c.model.GetProcessState(replica, endTime)
		if state != history.ProcessRunning || max(period.Start, window.End)+maxEditTime > endTime {
			continue
		}
		runningCount++
		if !c.hasRebootedSince(replica, window.Start) {
			provenCount++
		}
	}
	return provenCount >= QuorumSize || runningCount == len(c.model.Topology.Replicas)
}

// hadSteadyMajority reports whether site and a majority of the replicas all had a usable direct path to each other
// throughout interval. A replica that has rebooted does not count, because it may be waiting for the proof of its disk.
func (c *checker) hadSteadyMajority(site mesh.SiteID, interval history.Interval) bool {
	members := []mesh.SiteID{site}
	replicaCount := 0
	for _, replica := range c.model.Topology.Replicas {
		state, period := c.model.GetProcessState(replica, interval.Start)
		isSteady := state == history.ProcessRunning && period.End >= interval.End && !c.hasRebootedSince(replica, -scenario.Forever)
		if isSteady && !slices.ContainsFunc(members, func(member mesh.SiteID) bool { return !c.hadSteadyPath(member, replica, interval) }) {
			members, replicaCount = append(members, replica), replicaCount+1
		}
	}
	return replicaCount >= QuorumSize
}

func (c *checker) hadSteadyPath(source, destination mesh.SiteID, interval history.Interval) bool {
	if source == destination {
		return true
	}
	// An edit that meets an election takes about five round trips, and needs as long again for timeouts.
	isFast := func(quality underlay.Quality) bool { return isUsable(quality) && quality.Latency() <= maxEditTime/10 }
	for path := range c.model.GetUnloadedSnapshot(interval.Start).Paths(source, destination, nil) {
		if !path.IsRelayed() && c.isOpen(source, path, interval.Start) &&
			c.holdsThroughout(groundtruth.NewSymmetricRoute(source, path), interval, isFast) {
			return true
		}
	}
	return false
}

func (c *checker) hasRebootedSince(site mesh.SiteID, instant time.Duration) bool {
	return slices.ContainsFunc(c.model.Activations, func(activation groundtruth.Activation) bool {
		return activation.Event.Reboot && activation.End > instant && slices.Contains(activation.Event.Sites, site)
	})
}

// countReachableReplicas returns the number of replicas that, during interval, a message from site
// could have reached and whose answer could have reached site.
func (c *checker) countReachableReplicas(site mesh.SiteID, interval history.Interval) int {
	receivers := c.listConnectedSites(site, interval, groundtruth.Snapshot.CanSend)
	senders := c.listConnectedSites(site, interval, func(snapshot groundtruth.Snapshot, near, far mesh.SiteID) bool {
		return snapshot.CanSend(far, near)
	})
	return len(slices.DeleteFunc(receivers, func(other mesh.SiteID) bool {
		return !slices.Contains(c.model.Topology.Replicas, other) || !slices.Contains(senders, other)
	}))
}

// hopPredicate reports whether a chain that has reached the site near extends to the site far.
type hopPredicate func(snapshot groundtruth.Snapshot, near, far mesh.SiteID) bool

// listConnectedSites returns site, and the relays and replicas on any chain from it whose hops each exist at some time in interval.
func (c *checker) listConnectedSites(site mesh.SiteID, interval history.Interval, hasHop hopPredicate) []mesh.SiteID {
	connected := []mesh.SiteID{site}
	forwarders := slices.Concat(c.model.Topology.Replicas, c.model.Relays)
	for index := 0; index < len(connected); index++ {
		for part := range c.model.SplitByEpoch(interval) {
			for _, next := range forwarders {
				if !slices.Contains(connected, next) && c.model.IsRunning(next, part.Start) &&
					hasHop(c.model.GetUnloadedSnapshot(part.Start), connected[index], next) {
					connected = append(connected, next)
				}
			}
		}
	}
	return connected
}
