package replication_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/wire"
)

func connectPeers(nodes []*node) {
	for _, n := range nodes {
		n.trafficPeers = nodes
	}
}

func (n *node) waitForState(timeout time.Duration, expectedState replication.State, expectedVersion uint64) {
	n.cluster.tb.Helper()
	n.cluster.waitUntil(timeout, fmt.Sprintf("site %d is %v on version %d", n.site, expectedState, expectedVersion), func() bool {
		return n.plane.State() == expectedState && n.getVersion() == expectedVersion
	})
}

func TestHealedSplitTakesOneTransferPerGateway(t *testing.T) {
	c := newCluster(t, 16)
	minority := slices.Concat(c.nodes[1:3], c.nodes[8:])
	connectPeers(c.branches())
	c.isolateNodes(minority...)
	for range 15 {
		c.runFor(4 * time.Second)
		c.branch().commitEdits(1)
	}
	c.runFor(time.Second)
	c.healNetwork()
	transferCounts := map[*node]int{}
	c.filter = func(_, to *node, message wire.ConfigMessage) bool {
		if _, isUpdate := message.(*wire.Update); isUpdate {
			transferCounts[to]++
		}
		return true
	}
	c.waitUntilConverged(3 * time.Second)
	c.runFor(3 * time.Second)
	for _, n := range c.nodes[8:] {
		if transferCounts[n] != 1 {
			t.Errorf("site %d received %d updates, expected 1", n.site, transferCounts[n])
		}
	}
}

func TestQuietHalvesWithoutRelaysRejoinAfterLongSplit(t *testing.T) {
	inventory := configtest.NewInventory(9)
	inventory.Sites[0].Relay, inventory.Sites[1].Relay = false, false
	c := newStoppedCluster(t, inventory, 1)
	startNodes(c.nodes...)
	c.waitUntilConverged(4 * time.Second)
	c.branch().commitEdits(1)
	c.waitUntilConverged(100 * time.Millisecond) // neighbors get pushes
	c.isolateNodes(c.nodes[6:]...)
	c.branch().commitEdits(3)
	c.runFor(10 * time.Minute)
	c.healNetwork()
	c.waitUntilConverged(3 * time.Second)
}

func TestGatewaysConvergeWithoutReplicasRelaysOrTraffic(t *testing.T) {
	c := newCluster(t, 16)
	killNodes(c.nodes[6:]...)
	c.branch().commitEdits(3)
	c.runFor(4 * time.Second)
	killNodes(c.replicas()...)
	startNodes(c.branches()...)
	c.branch().waitForState(0, replication.StateConfirmed, 4)
	c.waitUntilConverged(15 * time.Second)
}

func TestIdleBranchSendsAlmostNothing(t *testing.T) {
	c := newCluster(t, 6)
	c.runFor(5 * time.Second)
	messageCount := 0
	c.filter = func(from, _ *node, message wire.ConfigMessage) bool {
		if from == c.branch() && message != nil {
			messageCount++
		}
		return true
	}
	c.runFor(2 * time.Minute)
	if messageCount > 5 {
		t.Errorf("%d messages in 2 minutes, expected at most 5", messageCount)
	}
}

func TestGatewayThatLagsBeyondTheKeptEditsGetsSnapshot(t *testing.T) {
	c := newCluster(t, 7)
	killNodes(c.nodes[6])
	var changes []string
	for index := range 500 {
		changes = append(changes, fmt.Sprintf("labels.key-%d=%s", index, strings.Repeat("x", 200)))
	}
	for range 4 {
		checkResult(t, c.branch().submitEdit(c.newEdit(0, changes...)), acknowledged, "")
	}
	c.runFor(4 * time.Second)
	snapshotCount := 0
	c.filter = func(_, _ *node, message wire.ConfigMessage) bool {
		if update, ok := message.(*wire.Update); ok && update.Snapshot != nil {
			snapshotCount++
		}
		return true
	}
	startNodes(c.nodes[6])
	c.waitUntilConverged(2 * time.Second)
	startNodes(c.nodes[6])
	c.nodes[6].waitForState(0, replication.StateConfirmed, 5)
	if snapshotCount != 1 {
		t.Errorf("%d snapshots were sent, expected 1", snapshotCount)
	}
}

func TestReplicaThatJustResumedConfirmsNoOldVersion(t *testing.T) {
	c := newCluster(t, 6)
	_, followers := c.waitForLeader()
	followers[0].pauseFor(8 * time.Second)
	c.isolateNodes(followers[0])
	c.branch().commitEdits(3)
	c.runFor(4 * time.Second)
	c.healNetwork()
	c.isolateNodes(c.branch(), followers[0])
	wipeNodes(c.branch())
	c.runFor(4500 * time.Millisecond)
	c.healNetwork()
	c.waitUntilConverged(3 * time.Second)
}

func TestGenesisFileMayBeReplacedOnlyByExport(t *testing.T) {
	c := newCluster(t, 6)
	n := c.branch()
	n.commitEdits(2)
	c.waitUntilConverged(time.Second)
	n.genesis = n.plane.Config()
	n.commitEdits(2)
	c.waitUntilConverged(time.Second)
	startNodes(n)
	n.waitForState(0, replication.StateConfirmed, 5)
	n.genesis = configtest.New(t, 7)
	checkError(t, n.startProcess(), "does not belong to this genesis file")
}

func TestObservePeerVersionAndIdleAdvanceDoNotAllocate(t *testing.T) {
	c := newCluster(t, 6)
	plane := c.branch().plane
	if allocationCount := testing.AllocsPerRun(100, func() {
		plane.ObservePeerVersion(c.now, 1, 1)
		plane.Advance(c.now)
	}); allocationCount != 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}

// partitionOneWay drops what side sends to the other nodes, and all but the probes that they send to side.
func (c *cluster) partitionOneWay(side []*node) {
	c.blockOutput(side...)
	c.filter = func(from, to *node, message wire.ConfigMessage) bool {
		return message == nil || slices.Contains(side, from) == slices.Contains(side, to)
	}
}

func TestPullPrefersReachablePeer(t *testing.T) {
	c := newCluster(t, 30)
	side := c.nodes[28:]
	connectPeers(c.nodes)
	killNodes(side[0])
	c.branch().commitEdits(1)
	c.runFor(5 * time.Second)
	c.partitionOneWay(side)
	startNodes(side[0])
	side[0].waitForState(2500*time.Millisecond, replication.StateConfirmed, 2)
}

func TestOriginalGenesisFileAfterAnExportIsRefusedWithTheRemedy(t *testing.T) {
	c := newCluster(t, 7)
	n := c.nodes[6]
	killNodes(n)
	c.branch().commitEdits(1)
	c.runFor(4 * time.Second)
	export := c.branch().plane.Config()
	n.genesis = export
	startNodes(n)
	c.branch().commitEdits(1)
	c.waitUntilConverged(3 * time.Second)
	killNodes(n)
	n.genesis = c.genesis
	err := n.startProcess()
	checkError(t, err, "builds on version 2, but genesis_file has version 1")
	knownbug.ExpectFailure(t, 559, err)
	for _, n.genesis = range []*config.Config{export, c.branch().plane.Config()} {
		startNodes(n)
		n.waitForState(0, replication.StateConfirmed, 3)
	}
}
