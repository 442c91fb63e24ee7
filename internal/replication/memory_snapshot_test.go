package replication_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// A memory snapshot includes the runtime directory.
func TestReplicaResumedFromMemorySnapshotDoesNotVote(t *testing.T) {
	c := newCluster(t, 6)
	_, followers := c.waitForLeader()
	snapshot := followers[0].disk.CloneDevice()
	holders, others := c.commitOnThreeReplicas()
	holders[0].disk = snapshot
	startNodes(holders[0])
	c.isolateNodes(holders[1:]...)
	lacking := slices.Concat(others, holders[:1])
	var violation error
	if c.runUntil(20*time.Second, func() bool { return slices.ContainsFunc(lacking, func(n *node) bool { return n.plane.IsLeader() }) }) {
		violation = errors.New("three replicas without an acknowledged edit elected a leader")
	}
	knownbug.ExpectFailure(t, 53, violation)
}
