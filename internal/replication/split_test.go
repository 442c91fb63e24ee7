package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/wire"
)

func TestMinoritySideRefusesEditsOneSecondAfterSplit(t *testing.T) {
	for direction, split := range map[string]func(c *cluster, side []*node){
		"outbound": func(c *cluster, side []*node) { c.blockOutput(side...) },
		"inbound":  func(c *cluster, side []*node) { c.blockOutput(c.listOtherNodes(side)...) },
		"both":     func(c *cluster, side []*node) { c.isolateNodes(side...) },
	} {
		for _, hasLeader := range []bool{false, true} {
			for _, delay := range []time.Duration{10 * time.Millisecond, 150 * time.Millisecond} {
				t.Run(fmt.Sprintf("%s, leader %t, delay %v", direction, hasLeader, delay), func(t *testing.T) {
					c := newCluster(t, 6)
					c.delay = delay
					c.runFor(3 * time.Second)
					leader, followers := c.waitForLeader()
					side := []*node{c.branch(), followers[0], followers[1]}
					if hasLeader {
						side[1] = leader
					}
					split(c, side)
					c.runFor(time.Second)
					for _, n := range slices.Concat(side, side) {
						n.expectOutcome(replication.OutcomeRefused)
					}
					c.healNetwork()
					c.waitUntilConverged(5 * time.Second)
				})
			}
		}
	}
}

func TestReplicaWithoutQuorumWritesNothing(t *testing.T) {
	c := newCluster(t, 6)
	killNodes(c.nodes[2:5]...)
	c.runFor(5 * time.Second)
	before := c.nodes[0].diskTime
	c.runFor(time.Minute)
	if c.nodes[0].diskTime != before {
		t.Errorf("last write at %v, expected none after %v", c.nodes[0].diskTime, before)
	}
}

func TestEditReachesSuccessorOfLeaderThatCannotReceive(t *testing.T) {
	for offset := time.Duration(0); offset < 1500*time.Millisecond; offset += 100 * time.Millisecond { // of the leader's quorum check
		c := newCluster(t, 6)
		c.runFor(offset)
		leader, _ := c.waitForLeader()
		c.blockOutput(c.listOtherNodes([]*node{leader})...)
		c.branch().expectOutcome(replication.OutcomeAcknowledged)
	}
}

func TestLeaderWhoseFollowersCannotReceiveAttractsNoEdit(t *testing.T) {
	for offset := time.Duration(0); offset < 1500*time.Millisecond; offset += 100 * time.Millisecond { // of the leader's quorum check
		c := newCluster(t, 6)
		c.runFor(offset)
		_, followers := c.waitForLeader()
		killNodes(followers[1])
		c.blockOutput(c.listOtherNodes(followers[2:])...)
		c.runFor(time.Second)
		// An edit that reached the leader would stay unknown, because its refusal is lost.
		c.filter = func(_, _ *node, message wire.ConfigMessage) bool {
			_, isReply := message.(*wire.ReplicaReply)
			return !isReply
		}
		c.branch().expectOutcome(replication.OutcomeRefused)
	}
}

func TestEditReachesSuccessorOfLeaderThatRarelyReceives(t *testing.T) {
	for offset := time.Duration(0); offset < 1500*time.Millisecond; offset += 100 * time.Millisecond {
		c := newCluster(t, 6)
		c.runFor(offset)
		leader, _ := c.waitForLeader()
		faultTime := c.now
		c.filter = func(_, to *node, message wire.ConfigMessage) bool {
			_, isRaft := message.(*wire.RaftMessage)
			return to != leader || isRaft && c.now.Sub(faultTime)%(1400*time.Millisecond) >= 1250*time.Millisecond
		}
		c.branch().expectOutcome(replication.OutcomeAcknowledged)
	}
}
