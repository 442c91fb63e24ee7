package replication_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/wire"
)

var isLogEnabled = flag.Bool("gateway-log", false, "print the gateways' logs")

type event struct {
	time mesh.Time
	run  func()
}

// cluster runs configuration planes in virtual time, and checks P2 whenever one applies a version.
type cluster struct {
	// isNewMesh gives each replica the founding command at its first start.
	isNewMesh bool

	tb      testing.TB
	now     mesh.Time
	random  *rand.Rand
	events  []event // in execution order
	genesis *config.Config
	nodes   []*node // index = site ID - 1; the first five are the replicas

	delay, jitter, diskDelay time.Duration
	lossRate                 float64
	blocked                  map[[2]*node]bool
	addedDelays              map[*node]time.Duration // to what each node sends
	// filter drops the messages for which it returns false. It also sees probes, as a nil message.
	filter func(from, to *node, message wire.ConfigMessage) bool

	digests      map[uint64]config.Digest
	editCount    int
	acknowledged []config.EditID
	refused      []config.EditID
}

// newCluster returns a running cluster in which every gateway is confirmed.
func newCluster(tb testing.TB, siteCount int) *cluster {
	tb.Helper()
	c := newStoppedCluster(tb, configtest.NewInventory(siteCount), 1)
	startNodes(c.nodes...)
	c.waitUntilConverged(4 * time.Second)
	c.runFor(time.Second)
	return c
}

func newStoppedCluster(tb testing.TB, inventory config.InventorySpec, seed uint64) *cluster {
	tb.Helper()
	genesis, err := config.NewGenesis(inventory, []policy.Spec{{Name: "payment"}})
	if err != nil {
		tb.Fatal(err)
	}
	c := &cluster{
		tb: tb, now: mesh.Time(time.Hour), random: rand.New(rand.NewPCG(seed, 0)), genesis: genesis, isNewMesh: true,
		delay: 10 * time.Millisecond, jitter: 2 * time.Millisecond, diskDelay: 2 * time.Millisecond,
		blocked: map[[2]*node]bool{}, addedDelays: map[*node]time.Duration{}, digests: map[uint64]config.Digest{},
	}
	for site := range genesis.Sites() {
		c.nodes = append(c.nodes, &node{cluster: c, site: site.ID, key: configtest.SiteKey(site.ID), genesis: genesis, disk: store.NewMemory()})
	}
	return c
}

func (c *cluster) replicas() []*node { return slices.Clone(c.nodes[:wire.ReplicaCount]) }
func (c *cluster) branches() []*node { return c.nodes[wire.ReplicaCount:] }
func (c *cluster) branch() *node     { return c.nodes[wire.ReplicaCount] }

func (c *cluster) schedule(delay time.Duration, run func()) {
	eventTime := c.now.Add(delay)
	index := sort.Search(len(c.events), func(index int) bool { return c.events[index].time > eventTime })
	c.events = slices.Insert(c.events, index, event{eventTime, run})
}

// runUntil advances the time until isDone returns true, or by timeout.
func (c *cluster) runUntil(timeout time.Duration, isDone func() bool) bool {
	isExpired := false
	c.schedule(timeout, func() { isExpired = true })
	for !isExpired && !isDone() {
		next := c.events[0]
		c.events, c.now = c.events[1:], next.time
		next.run()
	}
	return !isExpired
}

func (c *cluster) runFor(duration time.Duration) { c.runUntil(duration, func() bool { return false }) }

func (c *cluster) waitUntil(timeout time.Duration, description string, isDone func() bool) {
	c.tb.Helper()
	if !c.runUntil(timeout, isDone) {
		c.tb.Fatalf("timeout after %v, expected: %s", timeout, description)
	}
}

// waitUntilConverged waits until all running gateways are confirmed on the latest version, and checks P1 on it.
func (c *cluster) waitUntilConverged(timeout time.Duration) {
	c.tb.Helper()
	running := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.process == nil })
	hasEdit := func(id config.EditID) bool {
		_, ok := running[0].plane.Config().Policies.ByName("payment").Labels[string(id)]
		return ok
	}
	c.waitUntil(timeout, "every gateway is confirmed on one version that has all acknowledged edits", func() bool {
		return !slices.ContainsFunc(running, func(n *node) bool {
			return n.plane.State() != replication.StateConfirmed || n.getVersion() != running[0].getVersion()
		}) && !slices.ContainsFunc(c.acknowledged, func(id config.EditID) bool { return !hasEdit(id) })
	})
	if index := slices.IndexFunc(c.refused, hasEdit); index >= 0 {
		c.tb.Fatalf("refused edit %s was applied", c.refused[index])
	}
}

// waitForLeader returns the only leader, and the other replicas.
func (c *cluster) waitForLeader() (leader *node, followers []*node) {
	c.tb.Helper()
	isLeader := func(n *node) bool { return n.process != nil && n.plane.IsLeader() }
	c.waitUntil(5*time.Second, "one leader", func() bool {
		followers = slices.DeleteFunc(c.replicas(), isLeader)
		return len(followers) == wire.ReplicaCount-1
	})
	return c.nodes[slices.IndexFunc(c.nodes, isLeader)], followers
}

func (c *cluster) waitUntilAllVote(timeout time.Duration) {
	c.tb.Helper()
	for deadline := c.now.Add(timeout); ; c.runFor(200 * time.Millisecond) {
		statuses := c.branch().queryReplicas()
		if !slices.ContainsFunc(statuses, func(status replication.ReplicaStatus) bool { return status.Phase != replication.ReplicaVoter }) {
			return
		}
		if c.now >= deadline {
			c.tb.Fatalf("replica statuses after %v: %+v, expected five voters", timeout, statuses)
		}
	}
}

// blockOutput drops what side sends to all other nodes.
func (c *cluster) blockOutput(side ...*node) {
	for _, from := range side {
		for _, to := range c.listOtherNodes(side) {
			c.blocked[[2]*node{from, to}] = true
		}
	}
}

func (c *cluster) listOtherNodes(side []*node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return slices.Contains(side, n) })
}

func (c *cluster) isolateNodes(side ...*node) {
	c.blockOutput(side...)
	c.blockOutput(c.listOtherNodes(side)...)
}

func (c *cluster) healNetwork() {
	clear(c.blocked)
	c.filter = nil
}

// newEdit returns an edit that adds its own ID to the labels of the payment policy, and makes changes.
func (c *cluster) newEdit(ifVersion uint64, changes ...string) *config.Edit {
	c.editCount++
	id := fmt.Sprintf("edit-%d", c.editCount)
	operation := configtest.NewOperation(c.tb, config.ActionUpdate, config.KindPolicy, "payment", append(changes, "labels."+id+"=x")...)
	edit, err := c.genesis.SignEdit(configtest.OperatorKey(), config.Edit{
		ID: config.EditID(id), IfVersion: ifVersion, Operations: []config.Operation{operation},
	})
	if err != nil {
		c.tb.Fatal(err)
	}
	return edit
}

// recordResult registers the outcome of an edit from newEdit for waitUntilConverged.
func (c *cluster) recordResult(id config.EditID, result replication.EditResult) {
	switch result.Outcome {
	case replication.OutcomeAcknowledged:
		c.acknowledged = append(c.acknowledged, id)
	case replication.OutcomeRefused:
		c.refused = append(c.refused, id)
	}
}

// expectOutcome submits a new edit through n.
func (n *node) expectOutcome(expected replication.Outcome) replication.EditResult {
	n.cluster.tb.Helper()
	edit := n.cluster.newEdit(0)
	result := n.submitEdit(edit)
	checkResult(n.cluster.tb, result, expected, "")
	n.cluster.recordResult(edit.ID, result)
	return result
}

func (n *node) commitEdits(count int) {
	n.cluster.tb.Helper()
	for range count {
		n.expectOutcome(replication.OutcomeAcknowledged)
	}
}

// awaitResult starts an asynchronous call on n, and runs the cluster until it completes.
func awaitResult[T any](n *node, timeout time.Duration, startCall func(now mesh.Time, onResult func(mesh.Time, T))) T {
	n.cluster.tb.Helper()
	var result *T
	n.wake(func(now mesh.Time) { startCall(now, func(_ mesh.Time, value T) { result = &value }) })
	n.cluster.waitUntil(timeout, "a result", func() bool { return result != nil })
	return *result
}

type resultCallback = func(mesh.Time, replication.EditResult)

// editTimeout is the time within which P1 promises an outcome.
const editTimeout = 5 * time.Second

func (n *node) submitEdit(edit *config.Edit) replication.EditResult {
	return awaitResult(n, editTimeout, func(now mesh.Time, onResult resultCallback) { n.plane.SubmitEdit(now, edit, onResult) })
}

func (n *node) retryEdit(edit *config.Edit) replication.EditResult {
	return awaitResult(n, editTimeout, func(now mesh.Time, onResult resultCallback) { n.plane.RetryEdit(now, edit, onResult) })
}

func (n *node) lookUpEdit(id config.EditID) replication.EditResult {
	return awaitResult(n, editTimeout, func(now mesh.Time, onResult resultCallback) { n.plane.LookUpEdit(now, id, onResult) })
}

func (n *node) queryReplicas() []replication.ReplicaStatus {
	return awaitResult(n, editTimeout, n.plane.QueryReplicas)
}

func (n *node) markDiskCurrent() error { return awaitResult(n, editTimeout, n.plane.MarkCurrent) }

func (n *node) restoreGroup(allowMissing bool) error {
	return n.restoreWithOptions(replication.RestoreOptions{AllowMissing: allowMissing})
}

func (c *cluster) readWallClock() time.Time {
	return time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(c.now))
}

func (n *node) restoreWithOptions(options replication.RestoreOptions) error {
	options.Date = n.cluster.readWallClock()
	return awaitResult(n, 20*time.Second, func(now mesh.Time, onResult func(mesh.Time, error)) {
		n.plane.Restore(now, options, onResult)
	})
}

// fetchVersions pages through the whole history, and returns the version that each edit produced.
func (n *node) fetchVersions() map[config.EditID]uint64 {
	tb, versions := n.cluster.tb, map[config.EditID]uint64{}
	for lastVersion := uint64(0); ; {
		page := awaitResult(n, editTimeout, func(now mesh.Time, onResult func(mesh.Time, []replication.HistoryEntry)) {
			n.plane.FetchHistory(now, lastVersion, 100, func(now mesh.Time, entries []replication.HistoryEntry, err error) {
				checkError(tb, err, "")
				onResult(now, entries)
			})
		})
		if len(page) == 0 {
			return versions
		}
		for _, entry := range page {
			edit, err := config.DecodeEdit(entry.Edit)
			checkError(tb, err, "")
			if versions[edit.ID] != 0 {
				tb.Fatalf("edit %s produced versions %d and %d", edit.ID, entry.Version, versions[edit.ID])
			}
			versions[edit.ID], lastVersion = entry.Version, entry.Version-1
		}
	}
}

func checkResult(tb testing.TB, result replication.EditResult, expectedOutcome replication.Outcome, expectedReason string) {
	tb.Helper()
	if result.Outcome != expectedOutcome || !strings.Contains(result.Reason, expectedReason) {
		tb.Fatalf("outcome %v (%s), expected %v (%s)", result.Outcome, result.Reason, expectedOutcome, expectedReason)
	}
}

// checkError expects an error that contains expectedText, or nil if expectedText is empty.
func checkError(tb testing.TB, err error, expectedText string) {
	tb.Helper()
	if (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
		tb.Fatalf("error %v, expected %q", err, expectedText)
	}
}
