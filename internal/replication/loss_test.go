package replication_test

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/wire"
)

// rebootTimeout is the time within which P2 promises that a rebooted gateway routes.
const rebootTimeout = 2 * time.Second

func copyVersionLog(tb testing.TB, from, to *store.Memory, modify func(data []byte) []byte) *store.Memory {
	data, err := from.ReadFile(gossip.LogName)
	checkError(tb, err, "")
	checkError(tb, to.ReplaceFile(gossip.LogName, modify(slices.Clone(data))), "")
	return to
}

func TestLostDataDecidesNothingAmongLaggingPeers(t *testing.T) {
	for name, testCase := range map[string]struct {
		loseData       func(backup, current *store.Memory) *store.Memory
		expectedReason string
	}{
		"empty": {func(_, _ *store.Memory) *store.Memory { return store.NewMemory() }, "missing or empty"},
		"copy":  {func(backup, _ *store.Memory) *store.Memory { return backup }, "is a copy"},
		"old log alone": {func(backup, _ *store.Memory) *store.Memory {
			return copyVersionLog(t, backup, store.NewMemory(), slices.Clip)
		}, "no quorum has confirmed"},
		"old log in place": {func(backup, current *store.Memory) *store.Memory {
			return copyVersionLog(t, backup, current, slices.Clip)
		}, "rolled back"},
		"truncated": {func(_, current *store.Memory) *store.Memory {
			return copyVersionLog(t, current, current, func(data []byte) []byte { return data[:len(data)-1] })
		}, "rolled back"},
		"corrupt": {func(_, current *store.Memory) *store.Memory {
			return copyVersionLog(t, current, current, func(data []byte) []byte { data[len(data)-100] ^= 1; return data })
		}, "corrupt"},
	} {
		for role, lostIndex := range map[string]int{"replica": 2, "branch": 6} {
			t.Run(name+" on a "+role, func(t *testing.T) {
				c := newCluster(t, 11)
				connectPeers(c.nodes)
				c.branch().commitEdits(1)
				c.waitUntilConverged(time.Second)
				lost, lagging := c.nodes[lostIndex], slices.Concat(c.nodes[:2], c.nodes[7:])
				backup := lost.disk.Clone()
				c.isolateNodes(lagging...)
				c.runFor(3 * time.Second)
				c.branch().commitEdits(1)
				lost.waitForState(3*time.Second, replication.StateConfirmed, 3)
				c.healNetwork()
				c.isolateNodes(append(lagging, lost)...)
				lost.rebootWithDisk(testCase.loseData(backup, lost.disk))
				if reason := lost.plane.DescribeWait(); !strings.Contains(reason, testCase.expectedReason) {
					t.Errorf("reason %q, expected %q", reason, testCase.expectedReason)
				}
				for _, restart := range []func(...*node){func(...*node) {}, startNodes, rebootNodes} {
					restart(lost)
					c.runFor(30 * time.Second)
					lost.waitForState(0, replication.StateCatchingUp, 2)
				}
				c.healNetwork()
				c.waitUntilConverged(3 * time.Second)
			})
		}
	}
}

func TestRebootRoutesWithoutReplicas(t *testing.T) {
	c := newCluster(t, 8)
	connectPeers(c.branches())
	c.branch().commitEdits(2)
	c.waitUntilConverged(time.Second)
	killNodes(c.replicas()...)
	for _, restart := range []func(...*node){rebootNodes, startNodes} {
		restart(c.branch())
		c.branch().waitForState(rebootTimeout, replication.StateProvisional, 3)
		c.runFor(time.Minute)
		c.branch().waitForState(0, replication.StateProvisional, 3) // confirmed peers confirm nothing
	}
	startNodes(c.replicas()...)
	c.waitUntilConverged(3 * time.Second)
}

func TestPowerCutBetweenLogAndBoundFileIsReboot(t *testing.T) {
	c := newCluster(t, 6)
	n := c.branch()
	before := n.disk.CloneDevice()
	n.commitEdits(1)
	c.waitUntilConverged(time.Second)
	killNodes(c.replicas()...)
	n.rebootWithDisk(copyVersionLog(t, n.disk, before, slices.Clip))
	n.waitForState(rebootTimeout, replication.StateProvisional, 2)
}

func TestRolledBackDeviceCatchesUpFromPeerBeforeRouting(t *testing.T) {
	c := newCluster(t, 7)
	image := c.branch().disk.CloneDevice()
	c.branch().commitEdits(2)
	c.waitUntilConverged(time.Second)
	killNodes(c.nodes[1:5]...)
	c.branch().rebootWithDisk(image)
	c.branch().waitForState(rebootTimeout, replication.StateProvisional, 3)
}

func TestOperatorAcceptsLocalVersion(t *testing.T) {
	c := newCluster(t, 6)
	n := c.branch()
	checkError(t, awaitResult(n, time.Second, n.plane.AcceptLocalVersion), "not lost")
	killNodes(c.replicas()...)
	wipeNodes(n)
	c.runFor(10 * time.Second)
	n.waitForState(0, replication.StateCatchingUp, 1)
	checkError(t, awaitResult(n, time.Second, n.plane.AcceptLocalVersion), "")
	n.waitForState(0, replication.StateProvisional, 1)
	rebootNodes(n)
	n.waitForState(rebootTimeout, replication.StateProvisional, 1)
	startNodes(c.replicas()...)
	c.waitUntilConverged(3 * time.Second)
}

func TestFullDiskStopsOnlyGatewayWithLostData(t *testing.T) {
	c := newCluster(t, 6)
	n := c.branch()
	n.diskError = syscall.ENOSPC
	c.nodes[0].commitEdits(1)
	rebootNodes(n)
	c.waitUntil(rebootTimeout, "the rebooted gateway routes", func() bool { return n.plane.State() != replication.StateCatchingUp })
	wipeNodes(n)
	c.runFor(30 * time.Second)
	n.waitForState(0, replication.StateCatchingUp, 1)
	n.diskError = nil
	c.waitUntilConverged(3 * time.Second)
}

func TestVersionThatNobodyDeliversDoesNotStopRebootedGateway(t *testing.T) {
	c := newCluster(t, 7)
	killNodes(c.nodes[1:5]...)
	rebootNodes(c.branch())
	faultyPeer := c.nodes[6]
	faultyPeer.runPeriodically(200*time.Millisecond, func() {
		faultyPeer.SendToSite(c.now, c.branch().site, mesh.Routine, wire.EncodeConfigMessage(&wire.VersionReport{Version: 1 << 60}))
	})
	c.branch().waitForState(rebootTimeout, replication.StateProvisional, 1)
	startNodes(c.nodes[1:5]...)
	c.waitUntilConverged(5 * time.Second)
}

func TestFirstBootIsConfirmedAsSoonAsReplicasHaveLeader(t *testing.T) {
	c := newStoppedCluster(t, configtest.NewInventory(300), 1)
	startNodes(c.nodes[1:40]...)
	c.runFor(20 * time.Second)
	startNodes(c.nodes[0])
	c.waitForLeader()
	c.waitUntilConverged(300 * time.Millisecond)
}
