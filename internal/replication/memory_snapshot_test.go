package replication_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/wire"
)

// checkResumedReplica takes a snapshot of a replica, with its runtime directory, and lets the group run for snapshotAge.
// Three replicas then acknowledge an edit. The resumed one spends isolationTime alone,
// and then meets only the two that lack the edit, whose processes have restarted.
func checkResumedReplica(t *testing.T, isLeader bool, snapshotAge, isolationTime time.Duration) error {
	t.Helper()
	c := newCluster(t, 6)
	leader, followers := c.waitForLeader()
	resumed := followers[0]
	if isLeader {
		resumed = leader
	}
	snapshot := resumed.disk.CloneDevice()
	c.runFor(snapshotAge)
	holders, others := c.commitOnThreeReplicas()
	resumed.disk = snapshot
	startNodes(resumed)
	startNodes(others...)
	holders = slices.DeleteFunc(holders, func(n *node) bool { return n == resumed })
	c.isolateNodes(holders...)
	c.isolateNodes(resumed)
	c.runFor(isolationTime)
	clear(c.blocked)
	c.isolateNodes(holders...)
	lacking := append(slices.Clone(others), resumed)
	if c.runUntil(20*time.Second, func() bool { return slices.ContainsFunc(lacking, func(n *node) bool { return n.plane.IsLeader() }) }) {
		return errors.New("three replicas without an acknowledged edit elected a leader")
	}
	c.healNetwork()
	c.waitUntilAllVote(10 * time.Second)
	c.waitUntilConverged(5 * time.Second)
	return nil
}

func TestReplicaResumedFromMemorySnapshotDoesNotVote(t *testing.T) {
	for _, isLeader := range []bool{false, true} {
		for _, isolationTime := range []time.Duration{0, time.Minute} {
			if err := checkResumedReplica(t, isLeader, 400*time.Millisecond, isolationTime); err != nil {
				t.Errorf("isLeader %t, isolationTime %v: %v", isLeader, isolationTime, err)
			}
		}
	}
}

// The two have heard nothing of the replica since its snapshot, so all three are in the same state as if it had only paused.
func TestResumedReplicaDoesNotVoteWithThoseCutOffSinceItsSnapshot(t *testing.T) {
	knownbug.ExpectFailure(t, 53, checkResumedReplica(t, false, 0, 0))
	knownbug.ExpectFailure(t, 53, checkResumedReplica(t, false, 100*time.Millisecond, 0)) // too early for its next heartbeat response to reach them
}

func TestPauseAndRestartAreNoRollback(t *testing.T) {
	c := newCluster(t, 6)
	_, followers := c.waitForLeader()
	killNodes(followers[:2]...)
	for offset := time.Duration(0); offset < 2*time.Second; offset += 50 * time.Millisecond {
		leader, _ := c.waitForLeader()
		for _, n := range []*node{leader, followers[2]} {
			n.pauseFor(offset)
			c.runFor(2*offset + time.Second)
			startNodes(n)
		}
		c.runFor(2 * time.Second)
		c.branch().commitEdits(1) // needs all three
	}
}

// One of the two has had pre-votes from the replica since its snapshot.
func TestResumedReplicaDoesNotVoteWithOneThatHeardItWithoutLeader(t *testing.T) {
	c := newCluster(t, 6)
	leader, followers := c.waitForLeader()
	resumed, witness := followers[0], followers[2]
	c.isolateNodes(resumed, witness)
	c.isolateNodes(followers[3])
	c.runFor(time.Second)
	snapshot := resumed.disk.CloneDevice()
	c.runFor(5 * time.Second)
	c.healNetwork()
	c.isolateNodes(followers[2:]...)
	c.runFor(3 * time.Second)
	c.filter = func(_, _ *node, message wire.ConfigMessage) bool {
		_, isSignature := message.(*wire.VersionSignature)
		return !isSignature
	}
	c.branch().commitEdits(1)
	resumed.disk = snapshot
	startNodes(resumed)
	clear(c.blocked)
	c.isolateNodes(leader, followers[1])
	lacking := []*node{resumed, witness, followers[3]}
	if c.runUntil(20*time.Second, func() bool { return slices.ContainsFunc(lacking, func(n *node) bool { return n.plane.IsLeader() }) }) {
		t.Fatal("three replicas without an acknowledged edit elected a leader")
	}
	c.healNetwork()
	c.waitUntilAllVote(10 * time.Second)
	c.waitUntilConverged(5 * time.Second)
}
