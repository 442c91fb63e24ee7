package replication_test

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/replication/gossip"
)

// installExport restarts n on the branch's version as its genesis file.
func (n *node) installExport(restart func(...*node)) {
	c := n.cluster
	killNodes(n)
	c.waitUntilConverged(5 * time.Second)
	c.runFor(time.Second)
	n.genesis = c.branch().plane.Config()
	restart(n)
	c.waitUntilAllVote(10 * time.Second)
}

func TestVersionOfExportedGenesisIsPassedOn(t *testing.T) {
	for name, replacedCount := range map[string]int{"on the relays": 2, "on all replicas": 5} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7)
			lagging := c.nodes[6]
			killNodes(lagging)
			c.branch().commitEdits(1)
			for _, n := range c.nodes[:replacedCount] {
				n.installExport(wipeNodes)
			}
			c.runFor(time.Second)
			killNodes(c.nodes[2:]...)
			startNodes(lagging)
			lagging.waitForState(3*time.Second, replication.StateConfirmed, 2)
		})
	}
}

func TestKeyChangesBeforeExportedGenesisArePassedOn(t *testing.T) {
	for name, hasLostData := range map[string]bool{"by another branch": true, "from the relays' logs": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 7)
			lagging := c.nodes[6]
			killNodes(lagging)
			for _, n := range c.nodes[2:5] {
				killNodes(n)
				c.runFor(3 * time.Second)
				checkResult(t, n.submitKeyChange(), acknowledged, "")
				n.installExport(wipeNodes)
			}
			for _, relay := range c.nodes[:2] {
				if hasLostData {
					relay.installExport(wipeNodes)
				} else {
					relay.installExport(startNodes)
				}
			}
			c.checkRecovery()
			if !hasLostData {
				killNodes(c.branch())
			}
			wipeNodes(lagging)
			lagging.waitForState(25*time.Second, replication.StateConfirmed, 5)
		})
	}
}

func TestRecoveredVersionLogIsNotCorruptAtNextStart(t *testing.T) {
	for name, hasQuorum := range map[string]bool{"confirmed by a quorum": true, "accepted by an operator": false} {
		t.Run(name, func(t *testing.T) {
			c := newEditedCluster(t)
			n := c.branch()
			data, err := n.disk.ReadFile(gossip.LogName)
			checkError(t, err, "")
			checkError(t, n.disk.ReplaceFile(gossip.LogName, slices.Concat(data, make([]byte, 512), []byte("second sector"))), "")
			rebootNodes(n)
			if hasQuorum {
				c.waitUntilConverged(3 * time.Second)
			}
			killNodes(c.replicas()...)
			if !hasQuorum {
				c.runFor(time.Second)
				rebootNodes(n) // the rewritten log must still count as lost
				checkError(t, awaitResult(n, time.Second, n.plane.AcceptLocalVersion), "")
			}
			rebootNodes(n)
			n.waitForState(rebootTimeout, replication.StateProvisional, 4)
		})
	}
}
