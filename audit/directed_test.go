package main

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// These tests aim at combinations of faults that a random schedule meets rarely or only briefly.

// maxRebootTime is the time within which a rebooted gateway routes without any replica (P2).
const maxRebootTime = 2 * time.Second

var replicaNames = []string{"dc-europe", "dc-north", "dc-east", "dc-south", "dc-west"}

// An edit forbids mpls while a minority is cut off. Branches and replicas that applied it then lose their disks,
// and restart either among that minority, whose gateways all have the older version, or cut off from everybody else.
func TestGatewayWithLostDiskNeverRoutesOnOlderVersion(t *testing.T) {
	c := startCluster(t)
	lagging := []string{"dc-south", "dc-west", "south-1", "west-1"}
	amongLagging, cutOff := []string{"europe-1", "europe-2", "dc-east"}, []string{"europe-3", "europe-4", "dc-north"}
	firstSplit := c.partition(lagging...)
	var committed editAttempt
	c.waitUntil("an edit on the majority side", func() bool {
		committed = c.submitEdit("dc-europe", "transports", "broadband")
		return committed.Outcome == outcomeAcknowledged
	})
	victims := slices.Concat(amongLagging, cutOff)
	for _, name := range victims {
		c.waitForVersion(name, committed.Version)
	}
	kills := []*fault{
		c.inject(fault{Action: actionKill, Target: targetSites, Sites: c.selectSites("europe-1", "europe-3", "dc-north"), Disk: "old"}),
		c.inject(fault{Action: actionKill, Target: targetSites, Sites: c.selectSites("europe-2", "europe-4", "dc-east"), Disk: "empty"}),
	}
	splits := []*fault{c.partition(slices.Concat(lagging, amongLagging)...), c.partition(cutOff...)}
	c.heal(append(kills, firstSplit)...)

	peers := map[string]string{
		"europe-1": "dc-south", "europe-2": "dc-south", "dc-east": "dc-south",
		"europe-3": "europe-4", "europe-4": "europe-3", "dc-north": "europe-3",
	}
	runConcurrently(victims, func(name string) {
		c.waitForStart(name)
		if decision := c.openFlow(name, "payment", peers[name], 8*time.Second); decision != nil {
			t.Errorf("%s decided without a quorum after it had version %d: %s", name, committed.Version, c.record.formatEvent(decision))
		}
	})
	c.heal(splits...)
	for _, name := range victims {
		c.waitUntil("the confirmation of "+name, func() bool {
			state := c.getLocalState(name)
			return state.GetState() == "confirmed" && state.GetVersion() >= committed.Version
		})
		c.openPlacedFlow(name, "payment", "dc-europe", "isp-a")
	}
	c.expectChecksHold(checkVersionOrder, checkVersionContent, checkLostDisk)
}

// This is the control of the previous test: only a lost disk needs the replicas.
func TestRebootedGatewayRoutesWithAllReplicasDead(t *testing.T) {
	c := startCluster(t)
	committed := c.submitEdit("dc-europe", "transports", "broadband")
	c.waitForVersion("europe-1", committed.Version)
	c.inject(fault{Action: actionKill, Target: targetSites, Sites: c.selectSites(replicaNames...)})
	c.heal(c.inject(fault{Action: actionKill, Target: targetSites, Sites: c.selectSites("europe-1"), Reboot: true}))
	c.waitForStart("europe-1")
	decision := c.openPlacedFlow("europe-1", "payment", "europe-2", "isp-a")
	if decision.Time > decision.Request.Time+maxRebootTime || !decision.IsProvisional || decision.Version != committed.Version {
		t.Errorf("%s; expected a provisional decision under version %d within %v",
			c.record.formatEvent(decision), committed.Version, maxRebootTime)
	}
	c.expectChecksHold(checkVersionOrder)
}

// The gateway is killed as it reports a move, which the delay of its new path may still keep from the destination.
func TestCrashDoesNotUndoMove(t *testing.T) {
	c := startCluster(t)
	var decisions []*flowEvent
	for _, name := range []string{"europe-1", "europe-2", "europe-3"} {
		decisions = append(decisions, c.openPlacedFlow(name, "payment", "dc-north", "mpls"))
		c.inject(fault{
			Action: actionDegrade, Target: targetUplinks, Sites: c.selectSites(name),
			Carrier: "isp-a", Direction: "out", Delay: 300 * time.Millisecond,
		})
	}
	c.sleep(3 * time.Second)
	kills := []fault{{}, {Reboot: true}, {Disk: "empty"}}
	runConcurrently(decisions, func(decision *flowEvent) {
		sites := map[int32]bool{decision.Path.Local.Site: true}
		failure := c.inject(fault{Action: actionFail, Target: targetUplinks, Sites: sites, Carrier: "mpls"})
		move := c.waitForEvent(decision, eventMoved)
		if move == nil {
			return
		}
		kill := kills[slices.Index(decisions, decision)]
		kill.Action, kill.Target, kill.Sites = actionKill, targetSites, sites
		c.heal(c.inject(kill), failure)
		// A stream that connects after the restoration reports the flow as existing. After a reboot, the
		// client opens the tuple again, and the dwell checks permit the earlier path only if the peer never left it.
		restored := c.waitForEvent(move, eventRestored, eventExisting, eventDecided)
		if restored != nil && restored.Path != move.Path && !kill.isReboot() {
			t.Errorf("%s, after %s", c.record.formatEvent(restored), c.record.formatEvent(move))
		}
	})
	c.expectChecksHold(checkOwnerDwell, checkPeerDwell, checkFlowRetention)
}

// The gateways are isolated for long enough to take the default path, mpls, unchecked. Then only their other uplink is repaired.
func TestNoFlowStartsOnDeadUplinkAfterIsolation(t *testing.T) {
	c := startCluster(t)
	names := []string{"europe-1", "europe-2", "europe-3", "europe-4", "europe-5", "north-1", "east-1", "south-1", "west-1"}
	sites := c.selectSites(names...)
	c.inject(fault{Action: actionFail, Target: targetUplinks, Sites: sites, Carrier: "mpls"})
	isolation := c.inject(fault{Action: actionFail, Target: targetUplinks, Sites: sites})
	c.sleep(isolationTime + timingTolerance)
	c.openPlacedFlow(names[0], "payment", "dc-europe", "mpls")
	// With this delay, no probe has been answered yet when the flows open.
	c.inject(fault{Action: actionDegrade, Target: targetUplinks, Sites: sites, Carrier: "isp-a", Delay: 100 * time.Millisecond})
	c.heal(isolation)
	c.sleep(timingTolerance + scanStep)
	runConcurrently(names, func(name string) {
		c.expectCarrier(name, c.openFlow(name, "payment", "dc-europe", eventTimeout), "isp-a")
	})
	c.expectChecksHold(checkFailedLink, checkDefaultPath, checkUncheckedDefault)
}

// The minority still hears the leader, or is the leader, but nothing that it sends arrives.
func TestMinorityRefusesEditsInOutboundSplit(t *testing.T) {
	c := startCluster(t)
	for _, isLeader := range []bool{false, true} {
		index := -1
		if !c.waitUntil("a replica", func() bool {
			index = slices.IndexFunc(replicaNames, func(name string) bool { return c.getLocalState(name).GetIsLeader() == isLeader })
			return index >= 0
		}) {
			return
		}
		side := []string{replicaNames[index], c.record.Sites[c.findSite(replicaNames[index])].Region + "-1"}
		split := c.inject(fault{Action: actionPartition, Target: targetSide, Sites: c.selectSites(side...), Direction: "out"})
		c.sleep(maxSplitDetectionTime)
		runConcurrently(side, func(via string) {
			if attempt := c.submitEdit(via, "labels.via", fmt.Sprint(via, isLeader)); attempt.Outcome != outcomeRefused {
				t.Errorf("the edit through %s was %v after %v, expected a refusal", via, attempt.Outcome, attempt.Call.length())
			}
		})
		c.heal(split)
		c.waitUntil("an edit after the split", func() bool {
			return c.submitEdit(side[1], "labels.healed", side[1]).Outcome == outcomeAcknowledged
		})
	}
	c.expectChecksHold(checkMinorityRefusal, checkEditMajority, checkEditDeadline)
}

// The alternative gains a little delay just before the failure, which resembles a growing queue.
func TestLowPriorityFlowsLeaveDeadPathForDelayedAlternative(t *testing.T) {
	c := startCluster(t)
	var decisions []*flowEvent
	for _, name := range []string{"europe-1", "europe-2", "east-1", "south-1", "west-1"} {
		for range 4 {
			decisions = append(decisions, c.openPlacedFlow(name, "backup", "dc-north", "mpls"))
		}
	}
	c.sleep(5 * time.Second) // The gateways learn the alternative's usual delay.
	north := [2]string{"north"}
	c.inject(fault{Action: actionDegrade, Target: targetTrunk, Regions: north, Carrier: "isp-a", Delay: 20 * time.Millisecond})
	c.sleep(500 * time.Millisecond)
	failure := c.inject(fault{Action: actionFail, Target: targetTrunk, Regions: north, Carrier: "mpls"})
	for _, decision := range decisions {
		if move := c.waitForEvent(decision, eventMoved); move != nil {
			t.Logf("moved %v after the failure", move.Time-failure.Inject.End)
		}
	}
	c.expectChecksHold(checkFailover)
}

// A change of site resets a connection, so only an outage of the failover delay may cause one.
func TestShortPauseOfServiceSiteKeepsFlows(t *testing.T) {
	c := startCluster(t)
	c.sleep(2 * time.Second) // The gateways measure both sites, and prefer the one in their region.
	var decisions []*flowEvent
	for _, name := range []string{"europe-1", "europe-2", "europe-3", "europe-4", "europe-5"} {
		decisions = append(decisions, c.openPlacedFlow(name, "payment", "payments", "mpls"))
	}
	pause := fault{Action: actionPause, Target: targetSites, Sites: map[int32]bool{decisions[0].Path.Remote.Site: true}}
	for _, length := range []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond} {
		c.sleep(2 * time.Second)
		paused := c.inject(pause)
		c.sleep(length)
		c.heal(paused)
	}
	c.sleep(2 * time.Second)
	onset := c.inject(pause).Inject.Start
	for _, decision := range decisions {
		var move *flowEvent
		if !pause.Sites[decision.Path.Remote.Site] || !c.waitUntil("a move to the other site", func() bool {
			move = c.findSiteChange(decision)
			return move != nil
		}) {
			continue
		}
		if move.Time < onset+failoverDelay-timingTolerance {
			t.Errorf("%s, %v after the long pause began; expected at least %v", c.record.formatEvent(move), move.Time-onset, failoverDelay)
		}
	}
	c.expectChecksHold(checkServiceAffinity)
}

// findSiteChange returns the first move of a flow to another site, or nil.
func (c *cluster) findSiteChange(decision *flowEvent) *flowEvent {
	move := c.findEvent(decision, eventMoved)
	for move != nil && move.Path.Remote.Site == decision.Path.Remote.Site {
		move = c.findEvent(move, eventMoved)
	}
	return move
}
