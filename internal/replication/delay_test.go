package replication_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/replication"
)

// fillQueue raises the delay of what n sends to 2 s, so gradually that no heartbeat times out.
func (n *node) fillQueue() {
	for delay := time.Duration(0); delay <= 2*time.Second; delay += 50 * time.Millisecond {
		n.cluster.schedule(delay, func() { n.cluster.addedDelays[n] = delay })
	}
}

func TestEditsCommitWhileQueueOfLeaderFills(t *testing.T) {
	for offset := time.Duration(0); offset < 4*time.Second; offset += 200 * time.Millisecond {
		c := newCluster(t, 6)
		leader, _ := c.waitForLeader()
		leader.fillQueue()
		c.runFor(offset)
		c.branch().expectOutcome(replication.OutcomeAcknowledged)
	}
}

func TestSlowLeaderStaysIfSuccessorIsNoFaster(t *testing.T) {
	for name, addFault := range map[string]func(c *cluster, leader *node, followers []*node){
		"all links are slow": func(c *cluster, _ *node, _ []*node) { c.delay = 400 * time.Millisecond },
		"the quorum needs it": func(_ *cluster, leader *node, followers []*node) {
			killNodes(followers[:2]...)
			leader.fillQueue()
		},
		"its predecessor was slow": func(c *cluster, leader *node, _ []*node) {
			leader.fillQueue()
			c.runFor(5 * time.Second)
			clear(c.addedDelays)
			successor, _ := c.waitForLeader()
			successor.fillQueue()
		},
	} {
		c := newCluster(t, 6)
		leader, followers := c.waitForLeader()
		addFault(c, leader, followers)
		leader, _ = c.waitForLeader()
		if c.runUntil(30*time.Second, func() bool { return !leader.plane.IsLeader() }) {
			t.Errorf("%s: the leader was replaced, expected no election", name)
		}
	}
}

func TestEditSurvivesElectionOnSlowLinks(t *testing.T) {
	for offset := time.Duration(0); offset < 2*time.Second; offset += 200 * time.Millisecond {
		c := newCluster(t, 6)
		c.delay = 240 * time.Millisecond
		c.runFor(3 * time.Second)
		leader, _ := c.waitForLeader()
		c.schedule(offset, func() { killNodes(leader) })
		c.branch().expectOutcome(replication.OutcomeAcknowledged)
	}
}

func TestLeaderCommitsWithRoundTripOverOneSecond(t *testing.T) {
	c := newCluster(t, 6)
	for ; c.delay < 550*time.Millisecond; c.delay += 50 * time.Millisecond {
		c.runFor(time.Second)
	}
	leader, _ := c.waitForLeader()
	leader.expectOutcome(replication.OutcomeAcknowledged)
}
