package replication_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/wire"
)

// newClusterWithSeparateRelays returns a cluster whose two relays are no replicas, those relays, and its branches.
func newClusterWithSeparateRelays(t *testing.T) (c *cluster, relays, branches []*node) {
	inventory := configtest.NewInventory(11)
	for index := range inventory.Sites {
		inventory.Sites[index].Relay = index == 5 || index == 6
	}
	c = newStoppedCluster(t, inventory, 1)
	startNodes(c.nodes...)
	c.waitUntilConverged(4 * time.Second)
	return c, c.nodes[5:7], c.nodes[7:]
}

func (c *cluster) checkEditsReach(branches []*node) error {
	for range 4 {
		c.runFor(7 * time.Second)
		c.nodes[0].commitEdits(1)
		c.runFor(3 * time.Second)
		for _, branch := range branches {
			if expected := c.nodes[0].getVersion(); branch.getVersion() != expected {
				return fmt.Errorf("site %d has version %d after 3 s, expected %d", branch.site, branch.getVersion(), expected)
			}
		}
	}
	return nil
}

func TestVersionsPassRelaysThatCannotStoreThem(t *testing.T) {
	c, relays, branches := newClusterWithSeparateRelays(t)
	for _, relay := range relays {
		relay.diskError = errors.New("read-only file system")
	}
	if err := c.checkEditsReach(branches); err != nil {
		t.Error(err)
	}
}

// The filter stands for a raise of the feature level, which those relays neither apply nor report.
func TestVersionsPassRelaysOfThePreviousRelease(t *testing.T) {
	c, relays, branches := newClusterWithSeparateRelays(t)
	for _, relay := range relays {
		relay.maxFeatureLevel = config.PreviousFeatureLevel
	}
	c.filter = func(_, to *node, message wire.ConfigMessage) bool {
		_, isUpdate := message.(*wire.Update)
		return !isUpdate || to.maxFeatureLevel == 0
	}
	if err := c.checkEditsReach(branches); err != nil {
		t.Error(err)
	}
}

func TestVersionsPassRelaysWhoseDisksHang(t *testing.T) {
	c, relays, branches := newClusterWithSeparateRelays(t)
	for _, relay := range relays {
		relay.diskTime = c.now.Add(time.Hour)
	}
	if err := c.checkEditsReach(branches); err != nil {
		t.Error(err)
	}
}

func TestBranchThatWasStoppedHearsOfTheVersionThatItsRelaysCannotStore(t *testing.T) {
	c, relays, branches := newClusterWithSeparateRelays(t)
	for _, relay := range relays {
		relay.diskError = errors.New("read-only file system")
	}
	killNodes(branches...)
	c.runFor(5 * time.Second)
	c.nodes[0].commitEdits(1)
	c.runFor(5 * time.Second)
	startNodes(branches...)
	c.runFor(3 * time.Second)
	for _, branch := range branches {
		branch.waitForState(0, replication.StateConfirmed, 2)
	}
}
