package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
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
	previousCount := c.nodes[0].writeCount // It omits the runtime directory, which is in memory and holds the replica's progress.
	c.runFor(time.Minute)
	if count := c.nodes[0].writeCount - previousCount; count != 0 {
		t.Errorf("%d writes to the data directory, expected 0", count)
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

func TestEditCommitsWithoutPathBetweenGatewayAndLeader(t *testing.T) {
	for _, direction := range []string{"outbound", "inbound", "both"} {
		for _, isReplica := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, replica %t", direction, isReplica), func(t *testing.T) {
				c := newCluster(t, 6)
				leader, followers := c.waitForLeader()
				gateway := c.branch()
				if isReplica {
					gateway = followers[0]
				}
				c.blocked[[2]*node{gateway, leader}] = direction != "inbound"
				c.blocked[[2]*node{leader, gateway}] = direction != "outbound"
				checkResult(t, gateway.submitEdit(c.newEdit(99)), replication.OutcomeRefused, "version")
				gateway.expectOutcome(replication.OutcomeAcknowledged)
				c.healNetwork()
				c.runFor(5 * time.Second) // delivers the direct requests
				c.waitUntilConverged(5 * time.Second)
				if version, expected := leader.getVersion(), c.genesis.Version+1; version != expected {
					t.Errorf("version %d, expected %d", version, expected)
				}
			})
		}
	}
}

// A follower that restarts may forward one request twice, and the leader may reject one copy and propose the other.
func TestRejectionOfForwardedEditDoesNotRefuseIt(t *testing.T) {
	c := newCluster(t, 6)
	leader, _ := c.waitForLeader()
	gateway := c.branch()
	var requestIDs []uint64
	c.filter = func(_, _ *node, message wire.ConfigMessage) bool {
		switch message := message.(type) {
		case *wire.EditRequest:
			requestIDs = append(requestIDs, message.RequestID)
			return false
		case *wire.ForwardedEdit:
			requestIDs = append(requestIDs, message.Request.RequestID)
			c.isolateNodes(gateway)
			c.schedule(c.delay, func() {
				gateway.wake(func(now mesh.Time) {
					for _, requestID := range requestIDs {
						reply := &wire.ReplicaReply{RequestID: requestID, Code: wire.ReplyUnavailable}
						gateway.plane.HandleMessage(now, mesh.Path{Site: leader.site}, wire.EncodeConfigMessage(reply))
					}
				})
			})
			return false
		}
		return true
	}
	gateway.expectOutcome(replication.OutcomeUnknown)
}

func TestDelayedResponsesAttractNoEditToMinority(t *testing.T) {
	c := newCluster(t, 6)
	leader, followers := c.waitForLeader()
	c.addedDelays[followers[1]] = 5 * time.Second
	c.runFor(6 * time.Second)
	c.isolateNodes(c.branch(), leader, followers[0])
	c.runFor(time.Second)
	c.branch().expectOutcome(replication.OutcomeRefused)
}
