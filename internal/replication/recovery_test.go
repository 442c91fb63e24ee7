package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/replication/replica"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/wire"
)

// checkRecovery expects five voters, a working group and no lost edit.
func (c *cluster) checkRecovery() {
	c.tb.Helper()
	c.waitUntilAllVote(6 * time.Second)
	c.branch().commitEdits(1)
	c.waitUntilConverged(4 * time.Second)
}

func (n *node) damageLogs(damage func(data []byte) []byte) {
	for _, name := range []string{replica.LogName, gossip.LogName} {
		data, err := n.disk.ReadFile(name)
		checkError(n.cluster.tb, err, "")
		checkError(n.cluster.tb, n.disk.ReplaceFile(name, damage(slices.Clone(data))), "")
	}
	startNodes(n)
}

func flipMiddleBit(data []byte) []byte {
	data[len(data)/2] ^= 1
	return data
}

func (n *node) countRecords(name string) int {
	_, records, err := store.OpenLog(n.disk.Clone(), name)
	checkError(n.cluster.tb, err, "")
	return len(records)
}

func TestTwoReplicasRecoverFromBadDisks(t *testing.T) {
	for name, restartNode := range map[string]func(n *node, oldDisk *store.Memory){
		"intact":    func(n *node, _ *store.Memory) { rebootNodes(n) },
		"old":       func(n *node, oldDisk *store.Memory) { n.rebootWithDisk(oldDisk) },
		"empty":     func(n *node, _ *store.Memory) { wipeNodes(n) },
		"truncated": func(n *node, _ *store.Memory) { n.damageLogs(func(data []byte) []byte { return data[:len(data)*3/4] }) },
		"corrupt":   func(n *node, _ *store.Memory) { n.damageLogs(flipMiddleBit) },
	} {
		for _, rebootCount := range []int{0, 1, 3} {
			t.Run(fmt.Sprintf("%s with %d others rebooted", name, rebootCount), func(t *testing.T) {
				c := newCluster(t, 6)
				leader, followers := c.waitForLeader()
				leaderDisk, followerDisk := leader.disk.Clone(), followers[3].disk.Clone()
				c.branch().commitEdits(5)
				restartNode(leader, leaderDisk)
				restartNode(followers[3], followerDisk)
				rebootNodes(followers[:rebootCount]...)
				c.checkRecovery()
				killNodes(followers[:2]...) // the recovered replicas are now needed for a quorum
				c.branch().commitEdits(1)
				if versions := c.branch().fetchVersions(); len(versions) != 7 {
					t.Errorf("history has %d versions, expected 7", len(versions))
				}
			})
		}
	}
}

func TestThreeRestartedProcessesNeedNoOtherReplica(t *testing.T) {
	c := newCluster(t, 6)
	c.branch().commitEdits(2)
	killNodes(c.replicas()...)
	startNodes(c.nodes[:3]...)
	c.branch().commitEdits(1)
	c.waitUntilConverged(2 * time.Second)
}

// commitOnThreeReplicas returns the replicas that hold an acknowledged edit, which is not certified, and those that lack it.
func (c *cluster) commitOnThreeReplicas() (holders, others []*node) {
	leader, followers := c.waitForLeader()
	holders, others = []*node{followers[0], followers[1], leader}, followers[2:]
	c.isolateNodes(others...)
	c.filter = func(_, _ *node, message wire.ConfigMessage) bool {
		_, isSignature := message.(*wire.VersionSignature)
		return !isSignature
	}
	c.branch().commitEdits(1)
	clear(c.blocked)
	return holders, others
}

func (c *cluster) cloneDisks() map[*node]*store.Memory {
	disks := map[*node]*store.Memory{}
	for _, n := range c.nodes {
		disks[n] = n.disk.Clone()
	}
	return disks
}

// checkNoQuorum expects that nodes elect no leader for a long time, and that edits are refused.
func (c *cluster) checkNoQuorum(nodes ...*node) {
	c.tb.Helper()
	if c.runUntil(20*time.Second, func() bool { return slices.ContainsFunc(nodes, func(n *node) bool { return n.plane.IsLeader() }) }) {
		c.tb.Fatal("an unproven replica helped to elect a leader")
	}
	checkResult(c.tb, c.branch().expectOutcome(refused), refused, "not proven current")
}

func TestEditOnExactlyThreeReplicasSurvivesRollbackOfOne(t *testing.T) {
	c := newCluster(t, 6)
	oldDisks := c.cloneDisks()
	holders, others := c.commitOnThreeReplicas()
	holders[0].rebootWithDisk(oldDisks[holders[0]])
	c.isolateNodes(holders[1:]...)
	c.checkNoQuorum(append(others, holders[0])...)
	c.healNetwork()
	c.checkRecovery()
}

func TestEditOnOneRemainingDiskSurvivesPowerLoss(t *testing.T) {
	c := newCluster(t, 6)
	oldDisks := c.cloneDisks()
	holders, _ := c.commitOnThreeReplicas()
	rebootNodes(c.nodes...)
	holders[2].rebootWithDisk(oldDisks[holders[2]])
	wipeNodes(holders[1])
	c.healNetwork()
	c.checkRecovery()
}

// A acknowledges an entry and is wiped, and B's acknowledgement then commits it.
// If A copied the state of B, C and D in between and kept its ID, then A, C and D would elect a leader without the entry.
func TestWipedReplicaCannotLoseAcknowledgedEntry(t *testing.T) {
	c := newCluster(t, 6)
	leader, followers := c.waitForLeader()
	replicaA, replicaB := followers[0], followers[1]
	receiver := replicaA
	c.filter = func(_, to *node, message wire.ConfigMessage) bool {
		return to == receiver || !isRaftMessage(message, raftpb.MsgApp)
	}
	c.branch().startEdit(c.newEdit(0))
	c.runFor(300 * time.Millisecond)
	wipeNodes(replicaA)
	c.blocked[[2]*node{replicaA, leader}] = true
	c.runFor(time.Second)
	receiver = replicaB
	c.waitUntil(time.Second, "the edit is acknowledged", func() bool { return len(c.acknowledged) == 1 })
	c.healNetwork()
	c.isolateNodes(leader, replicaB)
	c.checkNoQuorum(replicaA, followers[2], followers[3])
	c.healNetwork()
	c.checkRecovery()
}

// A votes for L and is wiped, while B, C and D are still in the previous term. B's vote then elects L.
// If A copied their state in between and kept its ID, it would vote for C in the same term.
func TestWipedReplicaCannotVoteTwiceInOneTerm(t *testing.T) {
	c := newCluster(t, 6)
	c.runFor(time.Second)
	startNodes(c.replicas()...)
	replicaL, replicaA, replicaB := c.nodes[0], c.nodes[1], c.nodes[2]
	hasVoted := false
	c.filter = func(from, to *node, message wire.ConfigMessage) bool {
		hasVoted = hasVoted || from == replicaA && isRaftMessage(message, raftpb.MsgVoteResp)
		if isRaftMessage(message, raftpb.MsgVote) {
			replicaB.pauseFor(200 * time.Millisecond) // within the timeout of the campaign
			return to == replicaA || to == replicaB
		}
		return !isRaftMessage(message, raftpb.MsgApp, raftpb.MsgHeartbeat) && (from == replicaL || !isRaftMessage(message, raftpb.MsgPreVote))
	}
	c.waitUntil(2*time.Second, "A votes", func() bool { return hasVoted })
	wipeNodes(replicaA)
	c.waitUntil(time.Second, "L is elected", replicaL.plane.IsLeader)
	c.healNetwork()
	c.isolateNodes(replicaL, replicaB)
	c.checkNoQuorum(replicaA, c.nodes[3], c.nodes[4])
	c.healNetwork()
	c.checkRecovery()
}

func TestLogsAreCompactedAndHistoryIsKept(t *testing.T) {
	c := newCluster(t, 6)
	leader, followers := c.waitForLeader()
	killNodes(followers[:2]...)
	const editCount = 330
	operation := configtest.NewOperation(t, config.ActionUpdate, config.KindPolicy, "payment", "priority=1")
	newEdit := func(index int) *config.Edit {
		return configtest.SignEdit(t, c.genesis, config.EditID(fmt.Sprint("priority-", index)), operation)
	}
	for index := range editCount {
		checkResult(t, leader.submitEdit(newEdit(index)), acknowledged, "")
	}
	c.runFor(4 * time.Second)
	for _, name := range []string{replica.LogName, gossip.LogName} {
		if recordCount := leader.countRecords(name); recordCount > editCount/2 {
			t.Errorf("%s has %d records after %d edits, expected a compaction", name, recordCount, editCount)
		}
	}
	startNodes(followers[:2]...) // need a Raft snapshot
	c.runFor(time.Second)
	killNodes(c.replicas()...)
	startNodes(followers[:3]...)
	c.branch().commitEdits(1)
	if versions := followers[0].fetchVersions(); len(versions) != editCount+1 {
		t.Errorf("history has %d versions, expected %d", len(versions), editCount+1)
	}
	if result := c.branch().retryEdit(newEdit(0)); result.Version != 2 {
		t.Errorf("retry of the first edit: %+v, expected version 2", result)
	}
}

func TestEditThatIsTwiceInTheLogAppliesOnceAfterPowerLoss(t *testing.T) {
	c := newCluster(t, 7)
	edit := c.newEdit(0)
	c.nodes[6].startEdit(edit)
	checkResult(t, c.branch().retryEdit(edit), acknowledged, "")
	c.branch().commitEdits(1)
	rebootNodes(c.replicas()...)
	c.checkRecovery()
	if versions := c.branch().fetchVersions(); len(versions) != 3 {
		t.Errorf("history %v, expected 3 versions", versions)
	}
}

func TestOneWayContactMakesNoReplicaStopVoting(t *testing.T) {
	c := newCluster(t, 6)
	blockInput := func(nodes []*node) {
		for _, n := range nodes {
			c.blockOutput(c.listOtherNodes([]*node{n})...)
		}
	}
	blockInput(c.nodes[2:5])
	c.runFor(30 * time.Second)
	c.healNetwork()
	blockInput(c.nodes[3:5])
	c.waitForLeader()
	c.branch().commitEdits(1)
}

func TestEditThatLacksItsSignaturesSpreadsWhenAMajorityReturns(t *testing.T) {
	c := newCluster(t, 6)
	holders, _ := c.commitOnThreeReplicas()
	killNodes(holders...)
	c.healNetwork()
	c.runFor(10 * time.Second)
	if version := c.branch().getVersion(); version != 1 {
		t.Fatalf("the branch has version %d without three signatures, expected 1", version)
	}
	startNodes(holders[0])
	c.waitUntil(10*time.Second, "the branch has the edit without a further one", func() bool { return c.branch().getVersion() == 2 })
}
