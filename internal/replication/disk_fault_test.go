package replication_test

import (
	"syscall"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/wire"
)

// stallDisk delays every job of the executor by duration.
func (n *node) stallDisk(duration time.Duration) { n.diskTime = n.cluster.now.Add(duration) }

func TestLeaderWhoseDiskHangsIsReplaced(t *testing.T) {
	c := newCluster(t, 6)
	for range 2 {
		leader, _ := c.waitForLeader()
		leader.stallDisk(time.Minute)
		c.branch().commitEdits(3)
		checkError(t, leader.plane.CheckDisk(), "has not completed")
		if status := c.branch().queryReplicas()[leader.site-1]; status.Phase != wire.ReplicaStorageFailed || leader.plane.IsLeader() {
			t.Errorf("status %+v, expected %v and another leader", status, wire.ReplicaStorageFailed)
		}
	}
	c.runFor(time.Minute)
	c.checkRecovery()
}

func TestFollowersWhoseDisksHangCountTowardNoQuorum(t *testing.T) {
	c := newCluster(t, 6)
	_, followers := c.waitForLeader()
	for _, n := range followers[:3] {
		n.stallDisk(20 * time.Second)
	}
	c.branch().submitEdit(c.newEdit(0))
	c.branch().expectOutcome(refused)
	c.runFor(20 * time.Second)
	c.checkRecovery()
}

func TestFullDiskBlocksNoNewGroup(t *testing.T) {
	c := newCluster(t, 6)
	for _, full := range c.replicas() {
		full.diskError = syscall.ENOSPC
		for _, rebooted := range [][]*node{c.replicas(), c.listOtherNodes([]*node{full})} {
			rebootNodes(rebooted...)
			c.runFor(10 * time.Second)
			c.branch().commitEdits(1)
		}
		full.diskError = nil
		c.checkRecovery()
	}
}

func TestEditOnOneFullDiskSurvivesPowerLoss(t *testing.T) {
	c := newCluster(t, 6)
	holders, _ := c.commitOnThreeReplicas()
	holders[0].diskError = syscall.ENOSPC
	rebootNodes(c.nodes...)
	wipeNodes(holders[1:]...)
	c.healNetwork()
	c.runFor(10 * time.Second)
	c.branch().commitEdits(1)
	holders[0].diskError = nil
	c.checkRecovery()
}
