package replication_test

import (
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/replication/replica"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/wire"
)

func copyFiles(tb testing.TB, from, to *store.Memory, names ...string) {
	for _, name := range names {
		data, err := from.ReadFile(name)
		checkError(tb, err, "")
		checkError(tb, to.ReplaceFile(name, data), "")
	}
}

func TestVouchRefusesLogWithoutItsLastSyncedEntry(t *testing.T) {
	c := newCluster(t, 6)
	oldDisks := c.cloneDisks()
	holders, _ := c.commitOnThreeReplicas() // no gateway has applied the edit
	killNodes(holders...)
	c.healNetwork()
	copyFiles(t, oldDisks[holders[0]], holders[0].disk, replica.LogName)
	rebootNodes(holders[0])
	c.runFor(4 * time.Second)
	checkError(t, holders[0].markDiskCurrent(), "replica.log has lost writes")
	startNodes(holders[1:]...)
	c.checkRecovery()
}

func TestVouchRefusesLogsBehindTheVersionFile(t *testing.T) {
	c := newCluster(t, 6)
	n := c.nodes[0]
	oldDisk := n.disk.Clone()
	n.commitEdits(1)
	c.waitUntilConverged(time.Second)
	killNodes(c.nodes...)
	copyFiles(t, oldDisk, n.disk, replica.LogName, replica.PositionLogName, gossip.LogName)
	rebootNodes(n)
	c.runFor(time.Second)
	checkError(t, n.markDiskCurrent(), "had applied version 2")
}

func TestVouchRefusesLogOfAnotherReplica(t *testing.T) {
	c := newEditedCluster(t)
	killNodes(c.nodes[:3]...)
	copyFiles(t, c.nodes[3].disk, c.nodes[0].disk, replica.LogName)
	rebootNodes(c.nodes[:2]...)
	c.runFor(4 * time.Second)
	checkError(t, c.nodes[0].markDiskCurrent(), "belongs to another replica")
	startNodes(c.nodes[2])
	c.checkRecovery()
}

func TestVouchResumesWithLearnersOfDeadLeader(t *testing.T) {
	c := newEditedCluster(t)
	leader, followers := c.waitForLeader()
	bootstrapped := map[*node]bool{}
	c.filter = func(from, to *node, message wire.ConfigMessage) bool {
		if _, isBootstrap := message.(*wire.Bootstrap); isBootstrap {
			bootstrapped[to] = true
		}
		_, isRaft := message.(*wire.RaftMessage)
		return !isRaft || !bootstrapped[from]
	}
	rebootNodes(followers[:2]...)
	c.runFor(4 * time.Second)
	c.branch().commitEdits(1)
	killNodes(leader)
	c.healNetwork()
	c.runFor(4 * time.Second)
	checkResult(t, c.branch().expectOutcome(refused), refused, "is learner")
	checkError(t, awaitResult(followers[0], 20*time.Second, followers[0].plane.MarkCurrent), "")
	if result := c.branch().expectOutcome(acknowledged); result.Version != 6 {
		t.Errorf("the next edit is version %d, expected 6", result.Version)
	}
	startNodes(leader)
	c.checkRecovery()
}

func TestVersionWithTwoContentsIsReportedAndReplaced(t *testing.T) {
	c := newCluster(t, 6)
	holders, others := c.nodes[:3], c.nodes[3:]
	image := holders[0].disk.CloneDevice()
	killNodes(others...)
	c.runFor(3 * time.Second)
	holders[0].commitEdits(1)
	c.waitUntilConverged(time.Second)
	killNodes(holders...)
	c.acknowledged, holders[0].appliedVersion = nil, 0 // the operator's wrong word loses the edit
	holders[0].rebootWithDisk(image)
	startNodes(others...)
	c.runFor(3 * time.Second)
	checkError(t, holders[0].markDiskCurrent(), "")
	delete(c.digests, 2)
	c.branch().commitEdits(1)
	c.waitUntilConverged(3 * time.Second)
	delete(c.digests, 2)
	startNodes(holders[1:]...)
	c.runFor(5 * time.Second)
	if detail := c.branch().queryReplicas()[1].Detail; !strings.Contains(detail, "signed version 2 has other contents") {
		t.Errorf("detail %q, expected a report of the two contents", detail)
	}
	c.checkRecovery()
}
