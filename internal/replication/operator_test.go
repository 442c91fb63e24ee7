package replication_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
)

func TestMarkCurrentResumesWithOneReplicaDeadAndTwoRebooted(t *testing.T) {
	c := newCluster(t, 6)
	c.branch().commitEdits(3)
	killNodes(c.nodes[4])
	rebootNodes(c.nodes[:2]...)
	c.runFor(4 * time.Second)
	checkResult(t, c.branch().expectOutcome(refused), refused, "pathmesh replica vouch")
	checkError(t, c.nodes[0].markDiskCurrent(), "")
	c.branch().commitEdits(1)
	c.waitUntilConverged(3 * time.Second)
	startNodes(c.nodes[4])
	c.checkRecovery()
}

func TestMarkCurrentAndRestoreRefuseWhenNotApplicable(t *testing.T) {
	c := newCluster(t, 6)
	c.branch().commitEdits(20)
	checkError(t, c.branch().markDiskCurrent(), replication.ErrNotReplica.Error())
	checkError(t, c.branch().restoreGroup(true), replication.ErrNotReplica.Error())
	checkError(t, c.nodes[0].markDiskCurrent(), "nothing to vouch for")
	checkError(t, c.nodes[0].restoreGroup(true), "nothing to restore")
	killNodes(c.replicas()...)
	wipeNodes(c.nodes[0])
	c.nodes[1].damageLogs(flipMiddleBit)
	c.runFor(time.Second)
	checkError(t, c.nodes[0].markDiskCurrent(), "missing or corrupt")
	checkError(t, c.nodes[1].markDiskCurrent(), "missing or corrupt")
	checkError(t, c.nodes[0].restoreGroup(true), "missing: site-3, site-4, site-5")
}

func TestMarkCurrentOnOldDiskFallsBackToRecovery(t *testing.T) {
	c := newCluster(t, 6)
	_, followers := c.waitForLeader()
	oldDisk := followers[0].disk.Clone()
	c.branch().commitEdits(3)
	c.isolateNodes(followers[0])
	followers[0].rebootWithDisk(oldDisk)
	c.runFor(time.Second)
	checkError(t, followers[0].markDiskCurrent(), "")
	c.healNetwork()
	c.runFor(time.Second)
	c.checkRecovery()
}

func TestRestoreAfterAllDisksAreLost(t *testing.T) {
	for name, isolationTime := range map[string]time.Duration{"gateway reachable at once": 0, "group formed first": 5 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 6)
			c.branch().commitEdits(3)
			c.waitUntilConverged(time.Second)
			for _, n := range c.replicas() {
				n.appliedVersion = 0 // P2 cannot hold if every reachable disk is lost
			}
			c.isolateNodes(c.branch())
			wipeNodes(c.replicas()...)
			c.runFor(isolationTime)
			c.healNetwork()
			c.runFor(4 * time.Second)
			checkResult(t, c.branch().expectOutcome(refused), refused, "signed version 4")
			checkError(t, c.nodes[2].restoreGroup(false), "")
			restoredVersion := c.nodes[2].getVersion()
			c.checkRecovery()
			if version := c.branch().getVersion(); restoredVersion <= 4 || version != restoredVersion+1 {
				t.Errorf("versions %d after the restore and %d after one edit, expected consecutive ones above 4", restoredVersion, version)
			}
		})
	}
}

func TestRestoreWithMissingReplicas(t *testing.T) {
	c := newCluster(t, 6)
	c.branch().commitEdits(3)
	c.runFor(time.Second)
	c.isolateNodes(c.nodes[3:5]...)
	wipeNodes(c.nodes[:2]...)
	c.runFor(5 * time.Second)
	checkError(t, c.nodes[0].restoreGroup(false), "start site-4, site-5")
	checkError(t, c.nodes[0].restoreGroup(true), "")
	c.branch().commitEdits(1)
	c.healNetwork()
	c.runFor(3 * time.Second) // the old group's members are evicted and rejoin
	killNodes(c.nodes[1:3]...)
	c.branch().commitEdits(1)
	c.waitUntilConverged(2 * time.Second)
	if versions := c.branch().fetchVersions(); len(versions) != 6 {
		t.Errorf("history has %d versions, expected 5 edits and the restore", len(versions))
	}
}

func (n *node) submitKeyChange() replication.EditResult {
	c := n.cluster
	c.editCount++
	n.key = configtest.SiteKey(n.site + 1000)
	operation := configtest.NewOperation(c.tb, config.ActionUpdate, config.KindSite,
		fmt.Sprint("site-", n.site), "public_key="+n.key.Public().String())
	return c.branch().submitEdit(configtest.SignEdit(c.tb, c.genesis, config.EditID(fmt.Sprint("key-", c.editCount)), operation))
}

func TestAllReplicaHardwareIsReplacedInTurn(t *testing.T) {
	c := newCluster(t, 7)
	laggingNode := c.nodes[6]
	laggingNode.trafficPeers = []*node{c.branch()}
	killNodes(laggingNode)
	for _, n := range c.replicas() {
		killNodes(n)
		c.runFor(3 * time.Second)
		result := n.submitKeyChange()
		checkResult(t, result, acknowledged, "")
		c.waitUntil(3*time.Second, "the key change is applied", func() bool { return c.branch().getVersion() == result.Version })
		n.genesis = c.branch().plane.Config()
		wipeNodes(n)
		c.checkRecovery()
	}
	startNodes(laggingNode) // trusts none of the current keys
	c.waitUntilConverged(2 * time.Second)
}

func TestKeyChangeThatWouldLoseTheQuorumIsRefused(t *testing.T) {
	c := newCluster(t, 6)
	killNodes(c.nodes[3:5]...)
	c.runFor(3 * time.Second)
	checkResult(t, c.nodes[0].submitKeyChange(), refused, "would leave 2 voting replicas")
	checkResult(t, c.nodes[3].submitKeyChange(), acknowledged, "")
	checkResult(t, c.nodes[4].submitKeyChange(), acknowledged, "")
}

func TestConcurrentKeyChangesLeaveThreeKeysThatSign(t *testing.T) {
	c := newCluster(t, 6)
	_, followers := c.waitForLeader()
	killNodes(followers[1])
	c.runFor(3 * time.Second)
	acknowledgedCount := 0
	for _, n := range followers[2:] {
		operation := configtest.NewOperation(t, config.ActionUpdate, config.KindSite,
			fmt.Sprint("site-", n.site), "public_key="+configtest.SiteKey(n.site+1000).Public().String())
		edit := configtest.SignEdit(t, c.genesis, config.EditID(fmt.Sprint("key-", n.site)), operation)
		c.branch().plane.SubmitEdit(c.now, edit, func(_ mesh.Time, result replication.EditResult) {
			if result.Outcome == acknowledged {
				acknowledgedCount++
			}
		})
	}
	if c.runFor(editTimeout); acknowledgedCount != 1 {
		t.Fatalf("%d key changes were acknowledged, expected 1", acknowledgedCount)
	}
	c.branch().commitEdits(1)
	c.branch().waitForState(3*time.Second, replication.StateConfirmed, 3)
}
