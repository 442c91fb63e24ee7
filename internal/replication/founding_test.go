package replication_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
)

func (n *node) foundGroup() (hasGroup bool, err error) {
	n.wake(func(now mesh.Time) { hasGroup, err = n.plane.FoundGroup(now) })
	return hasGroup, err
}

// All that the replicas hold and hear equals a first boot, if the genesis file has no other gateway or one of them still runs it.
func TestEmptyReplicasWithInputsOfFirstBootReuseNoVersionNumber(t *testing.T) {
	for _, siteCount := range []int{5, 6} {
		c := newCluster(t, siteCount)
		c.nodes[0].commitEdits(1)
		c.wipeReplicasAlone()
		if siteCount > 5 {
			c.stateFirstVersion()
		}
		c.checkEditsRefused("does not show that the mesh is new")
		checkError(t, c.nodes[0].restoreGroup(false), "")
		if result := c.nodes[0].submitEdit(c.newEdit(0)); result.Outcome != acknowledged || result.Version <= 2 {
			t.Errorf("%d sites: result %+v after the restore, expected a version above 2", siteCount, result)
		}
	}
}

func TestAcceptedLocalVersionDoesNotFoundGroup(t *testing.T) {
	c := newCluster(t, 5)
	c.nodes[0].commitEdits(1)
	c.wipeReplicasAlone()
	checkError(t, awaitResult(c.nodes[0], time.Second, c.nodes[0].plane.AcceptLocalVersion), "")
	c.checkEditsRefused("does not show that the mesh is new")
}

func TestCommandAtAnyReplicaFoundsGroupAtFirstVersion(t *testing.T) {
	for _, index := range []int{0, 3} {
		c := newStoppedCluster(t, configtest.NewInventory(6), 1)
		c.isNewMesh = false
		startNodes(c.nodes[index])
		_, err := c.nodes[index].foundGroup() // before the others run, and without the branch
		checkError(t, err, "")
		for _, replica := range c.replicas() {
			if replica.process == nil {
				startNodes(replica)
			}
		}
		c.runFor(5 * time.Second)
		if hasGroup, err := c.nodes[1].foundGroup(); !hasGroup || err != nil {
			t.Fatalf("a second command found a group: %t, with error %v; expected a group and no error", hasGroup, err)
		}
		if result := c.nodes[0].submitEdit(c.newEdit(0)); result.Outcome != acknowledged || result.Version != 2 {
			t.Errorf("result %+v, expected version 2", result)
		}
	}
}

func TestFoundingCommandIsRefusedBesideLaterVersion(t *testing.T) {
	c := newEditedCluster(t)
	_, err := c.nodes[0].foundGroup()
	checkError(t, err, "the mesh is not new")
	wipeNodes(c.replicas()...)
	c.runFor(5 * time.Second)
	_, err = c.nodes[0].foundGroup()
	checkError(t, err, "the mesh is not new")
	_, err = c.branch().foundGroup()
	checkError(t, err, "not one of the five replicas")
}
