package replication_test

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	acknowledged = replication.OutcomeAcknowledged
	refused      = replication.OutcomeRefused
	unknown      = replication.OutcomeUnknown
)

// isRaftMessage reports whether message is a Raft message of one of messageTypes.
func isRaftMessage(message wire.ConfigMessage, messageTypes ...raftpb.MessageType) bool {
	envelope, ok := message.(*wire.RaftMessage)
	var decoded raftpb.Message
	return ok && proto.Unmarshal(envelope.Data, &decoded) == nil && slices.Contains(messageTypes, decoded.GetType())
}

func TestEditThroughAnyGatewayReachesAll(t *testing.T) {
	c := newCluster(t, 8)
	for index, n := range c.nodes {
		if result := n.expectOutcome(acknowledged); result.Version != uint64(index+2) {
			t.Fatalf("edit through site %d produced version %d, expected %d", n.site, result.Version, index+2)
		}
		c.waitUntilConverged(100 * time.Millisecond)
	}
}

func TestCommitTakesThreeRoundTripsAndOneWrite(t *testing.T) {
	c := newCluster(t, 6)
	c.jitter = 0
	c.runFor(time.Second)
	startTime := c.now
	c.branch().commitEdits(1)
	if elapsedTime, floor := c.now.Sub(startTime), 6*c.delay+c.diskDelay; elapsedTime > floor {
		t.Errorf("commit took %v, expected at most %v", elapsedTime, floor)
	}
}

func TestInvalidEditIsRefusedBeforeCommit(t *testing.T) {
	c := newCluster(t, 6)
	c.branch().commitEdits(1)
	c.runFor(time.Second)
	c.filter = func(_, _ *node, message wire.ConfigMessage) bool {
		if isRaftMessage(message, raftpb.MsgApp) {
			t.Fatal("the leader appended an entry")
		}
		return true
	}
	wronglySigned, err := config.ParseEdit(c.newEdit(0).Payload(), c.newEdit(0).Signature())
	checkError(t, err, "")
	for expectedReason, edit := range map[string]*config.Edit{
		"cost":      c.newEdit(0, "cost=latency_ms +"),
		"version":   c.newEdit(1),
		"signature": wronglySigned,
		"truncated": {ID: "unsigned"},
		"absent": configtest.SignEdit(t, c.genesis, "dangling",
			configtest.NewOperation(t, config.ActionDelete, config.KindPolicy, "absent")),
		"other contents": configtest.SignEdit(t, c.genesis, "edit-1",
			configtest.NewOperation(t, config.ActionDelete, config.KindPolicy, "payment")),
	} {
		checkResult(t, c.branch().submitEdit(edit), refused, expectedReason)
	}
}

func TestRefusalOfRetryIsFinal(t *testing.T) {
	c := newCluster(t, 6)
	edit := c.newEdit(2)
	checkResult(t, c.branch().retryEdit(edit), refused, "version")
	c.branch().commitEdits(1)
	// A delayed first attempt would be valid now.
	checkResult(t, c.branch().submitEdit(edit), refused, "version")
	checkResult(t, c.branch().lookUpEdit(edit.ID), refused, "version")
}

func TestRetryAndLookUpReturnTheOriginalVersion(t *testing.T) {
	c := newCluster(t, 7)
	edit := c.newEdit(1)
	checkResult(t, c.branch().lookUpEdit(edit.ID), unknown, "not committed as of version 1")
	expected := c.branch().submitEdit(edit)
	checkResult(t, expected, acknowledged, "")
	c.branch().commitEdits(1)
	if retry, lookup := c.nodes[6].retryEdit(edit), c.nodes[6].lookUpEdit(edit.ID); retry != expected || lookup != expected {
		t.Errorf("retry %+v and look-up %+v, expected %+v", retry, lookup, expected)
	}
}

func TestMinoritySideRefusesWithinThreeSeconds(t *testing.T) {
	for name, hasLeader := range map[string]bool{"with the leader": true, "without the leader": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7)
			c.runFor(time.Second)
			leader, followers := c.waitForLeader()
			if hasLeader {
				c.isolateNodes(c.branch(), followers[0], leader)
			} else {
				c.isolateNodes(c.branch(), followers[0], followers[1])
				c.runFor(300 * time.Millisecond)
			}
			startTime := c.now
			c.branch().expectOutcome(refused)
			if elapsedTime := c.now.Sub(startTime); elapsedTime > 3*time.Second {
				t.Errorf("refusal took %v, expected at most 3s", elapsedTime)
			}
			checkResult(t, c.branch().retryEdit(c.newEdit(0)), unknown, "no quorum")
			checkResult(t, c.branch().lookUpEdit("edit-1"), unknown, "is unreachable")
			c.nodes[6].commitEdits(3)
			c.healNetwork()
			c.waitUntilConverged(3 * time.Second)
		})
	}
}

func TestEditIsUnknownIfMajorityVanishesInFlight(t *testing.T) {
	c := newCluster(t, 6)
	c.filter = func(_, _ *node, message wire.ConfigMessage) bool { return !isRaftMessage(message, raftpb.MsgAppResp) }
	edit := c.newEdit(0)
	checkResult(t, c.branch().submitEdit(edit), unknown, "did not answer")
	c.healNetwork()
	checkResult(t, c.branch().retryEdit(edit), acknowledged, "")
	if versions := c.branch().fetchVersions(); len(versions) != 1 {
		t.Errorf("history %v, expected one version", versions)
	}
}

func TestEditsResumeWithinTwoSecondsOfLeaderFailure(t *testing.T) {
	for name, failLeader := range map[string]func(*node){
		"killed": func(n *node) { killNodes(n) },
		"frozen": func(n *node) { n.pauseFor(6 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 6)
			for range 10 {
				leader, _ := c.waitForLeader()
				startTime := c.now
				failLeader(leader)
				c.branch().commitEdits(1)
				if elapsedTime := c.now.Sub(startTime); elapsedTime > 2*time.Second {
					t.Errorf("edit took %v, expected at most 2s", elapsedTime)
				}
				if leader.process == nil {
					startNodes(leader)
				}
				c.waitUntilConverged(7 * time.Second)
			}
		})
	}
}

func TestFailedWriteIsNeverAcknowledged(t *testing.T) {
	for _, diskError := range []error{syscall.ENOSPC, syscall.EIO} {
		c := newCluster(t, 6)
		_, followers := c.waitForLeader()
		followers[0].diskError, followers[1].diskError = diskError, diskError
		c.branch().commitEdits(2)
		followers[2].diskError = diskError
		c.branch().expectOutcome(unknown)
		checkResult(t, c.branch().expectOutcome(refused), refused, diskError.Error())
		if version := followers[0].getVersion(); version != 1 {
			t.Errorf("version %d was applied without being stored", version)
		}
		for _, follower := range followers {
			follower.diskError = nil
		}
		c.waitUntilAllVote(3 * time.Second)
		c.branch().commitEdits(1)
		c.waitUntilConverged(3 * time.Second)
	}
}

func TestSlowDiskBuildsNoBacklog(t *testing.T) {
	c := newCluster(t, 6)
	c.diskDelay = 400 * time.Millisecond
	const editCount = 60
	for range editCount {
		c.branch().startEdit(c.newEdit(0))
		c.runFor(100 * time.Millisecond)
	}
	c.waitUntil(3*time.Second, "all edits are acknowledged", func() bool { return len(c.acknowledged) == editCount })
	c.waitUntilConverged(5 * time.Second)
}

func (n *node) startEdit(edit *config.Edit) {
	n.wake(func(now mesh.Time) {
		n.plane.SubmitEdit(now, edit, func(_ mesh.Time, result replication.EditResult) { n.cluster.recordResult(edit.ID, result) })
	})
}

func TestGroupCommitsOverSlowLinks(t *testing.T) {
	c := newStoppedCluster(t, configtest.NewInventory(6), 1)
	c.delay = 450 * time.Millisecond
	startNodes(c.nodes...)
	c.waitUntilConverged(20 * time.Second)
	c.runFor(3 * time.Second)
	c.branch().commitEdits(3)
}

func TestMultiPacketEditsCommitUnderLoss(t *testing.T) {
	c := newCluster(t, 7)
	c.lossRate, c.jitter = 0.1, 20*time.Millisecond
	for range 10 {
		var changes []string
		for index := range 40 {
			changes = append(changes, fmt.Sprintf("labels.key-%d=%s", index, strings.Repeat("x", 100+c.editCount)))
		}
		c.branch().startEdit(c.newEdit(0, changes...))
	}
	c.waitUntil(editTimeout, "all edits are acknowledged", func() bool { return len(c.acknowledged) == 10 })
	c.waitUntilConverged(3 * time.Second)
}

// BenchmarkCommit measures the CPU time of one edit, summed over five replicas and one branch.
func BenchmarkCommit(b *testing.B) {
	c := newCluster(b, 6)
	operation := configtest.NewOperation(b, config.ActionUpdate, config.KindPolicy, "payment", "priority=1")
	for index := 0; b.Loop(); index++ {
		edit := configtest.SignEdit(b, c.genesis, config.EditID(fmt.Sprint("edit-", index)), operation)
		checkResult(b, c.branch().submitEdit(edit), acknowledged, "")
	}
}

func TestReplicaThatCannotReceiveDoesNotBlockElections(t *testing.T) {
	c := newCluster(t, 6)
	for _, n := range c.nodes {
		c.blocked[[2]*node{n, c.nodes[0]}] = true
	}
	c.runFor(4 * time.Second)
	leader, _ := c.waitForLeader()
	killNodes(leader)
	c.branch().commitEdits(1)
}
