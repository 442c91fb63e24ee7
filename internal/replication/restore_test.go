package replication_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/replication/replica"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/wire"
)

// newEditedCluster returns a cluster of six gateways at version 4.
func newEditedCluster(t *testing.T) *cluster {
	c := newCluster(t, 6)
	c.branch().commitEdits(3)
	c.waitUntilConverged(time.Second)
	return c
}

// checkEditsRefused expects, after a minute, that no replica routes and that an edit is refused with expectedReason.
func (c *cluster) checkEditsRefused(expectedReason string) {
	c.tb.Helper()
	c.runFor(time.Minute) // checkVersionOrder fails if a replica routes on an older version
	checkResult(c.tb, c.nodes[0].expectOutcome(refused), refused, expectedReason)
}

func TestEmptyReplicasWaitForVersionInTransfer(t *testing.T) {
	c := newEditedCluster(t)
	c.filter = func(_, _ *node, message wire.ConfigMessage) bool {
		_, isUpdate := message.(*wire.Update)
		return !isUpdate
	}
	wipeNodes(c.replicas()...)
	c.checkEditsRefused("site-6 reports version 4")
	checkError(t, c.nodes[4].restoreGroup(true), "site-6 reports version 4")
	c.healNetwork()
	c.runFor(5 * time.Second)
	checkError(t, c.nodes[4].restoreGroup(false), "")
	c.checkRecovery()
}

func TestVersionFileKeepsEmptyReplicasFromRestartingTheNumbers(t *testing.T) {
	c := newEditedCluster(t)
	killNodes(c.branch())
	versionFile, err := c.nodes[3].disk.ReadBoundFile(store.VersionFileName)
	checkError(t, err, "")
	wipeNodes(c.replicas()...)
	checkError(t, c.nodes[3].disk.WriteBoundFile(store.VersionFileName, versionFile), "")
	startNodes(c.nodes[3])
	c.checkEditsRefused("site-4 applied version 4")
	checkError(t, c.nodes[0].restoreGroup(false), "--allow-loss")
	checkError(t, c.nodes[1].restoreWithOptions(replication.RestoreOptions{AllowLoss: true}), "")
	c.nodes[0].commitEdits(1)

	otherMesh := newStoppedCluster(t, configtest.NewInventory(7), 1)
	checkError(t, otherMesh.nodes[3].disk.WriteBoundFile(store.VersionFileName, versionFile), "")
	startNodes(otherMesh.nodes...)
	otherMesh.waitUntilConverged(4 * time.Second)
}

func TestEmptyReplicasOnExportedGenesisNeedRestore(t *testing.T) {
	c := newCluster(t, 6)
	c.branch().commitEdits(1)
	c.waitUntilConverged(time.Second)
	for _, n := range c.replicas() {
		n.genesis = c.branch().plane.Config()
	}
	c.branch().commitEdits(1)
	c.waitUntilConverged(time.Second)
	killNodes(c.branch())
	wipeNodes(c.replicas()...)
	c.checkEditsRefused("all five logs are empty")
	checkError(t, c.nodes[0].restoreGroup(false), "")
	c.nodes[0].commitEdits(1)
}

// wipeReplicasAlone leaves five empty replicas that hear no other gateway.
func (c *cluster) wipeReplicasAlone() {
	killNodes(c.branches()...)
	for _, n := range c.replicas() {
		n.appliedVersion = 0
	}
	clear(c.digests)
	wipeNodes(c.replicas()...)
	c.runFor(10 * time.Second)
}

// stateFirstVersion gives one replica the probe of a branch that has missed every edit.
func (c *cluster) stateFirstVersion() {
	receiver := c.nodes[3]
	receiver.wake(func(now mesh.Time) { receiver.plane.ObservePeerVersion(now, c.branch().site, 1) })
	c.runFor(5 * time.Second)
}

func TestEmptyReplicasThatHearNoGatewayReuseNoVersionNumber(t *testing.T) {
	c := newEditedCluster(t)
	c.wipeReplicasAlone()
	checkResult(t, c.nodes[0].submitEdit(c.newEdit(0)), refused, "does not show that the mesh is new")
	startNodes(c.branch())
	c.runFor(10 * time.Second)
	checkError(t, c.nodes[0].restoreGroup(false), "")
	c.checkRecovery()
}

func TestRestoreFoundsMeshWithoutItsBranches(t *testing.T) {
	c := newStoppedCluster(t, configtest.NewInventory(6), 1)
	c.isNewMesh = false
	startNodes(c.replicas()...)
	c.runFor(5 * time.Second)
	checkError(t, c.nodes[0].restoreGroup(false), "")
	c.nodes[0].commitEdits(1)
	startNodes(c.branch())
	c.waitUntilConverged(5 * time.Second)
}

func TestRestoreReusesNoNumberOfLostEdit(t *testing.T) {
	c := newCluster(t, 7)
	c.branch().commitEdits(1)
	c.waitUntilConverged(time.Second)
	lagging := c.nodes[6]
	for range 2 { // the second restore starts from the same version as the first
		killNodes(lagging)
		c.branch().commitEdits(2)
		c.waitUntilConverged(3 * time.Second)
		c.acknowledged = c.acknowledged[:1]
		killNodes(c.branch())
		wipeNodes(c.replicas()...)
		backup := lagging.disk.CloneDevice()
		startNodes(lagging)
		c.runFor(10 * time.Second)
		checkError(t, c.nodes[0].restoreGroup(false), "")
		lagging.commitEdits(1)
		startNodes(c.branch())
		c.waitUntilConverged(3 * time.Second) // checkVersionOrder fails on a number with two contents
		killNodes(lagging)
		lagging.disk, lagging.appliedVersion = backup, 2
	}
}

func TestLogFromBeforeSecondRestoreDoesNotOutrankTheGroup(t *testing.T) {
	c := newEditedCluster(t)
	restoreEmptyDisks := func() {
		wipeNodes(c.replicas()...)
		c.runFor(4 * time.Second)
		checkError(t, c.nodes[0].restoreGroup(false), "")
		c.checkRecovery()
	}
	restoreEmptyDisks()
	for range 3 { // each election raises the term
		startNodes(c.replicas()...)
		c.checkRecovery()
	}
	backup := c.nodes[4].disk.Clone()
	restoreEmptyDisks()
	lastID := c.acknowledged[len(c.acknowledged)-1]
	rebootNodes(c.replicas()...)
	c.nodes[4].rebootWithDisk(backup)
	c.checkRecovery()
	checkResult(t, c.branch().lookUpEdit(lastID), acknowledged, "")
}

// repairOffline does what the repair command does on n.
func (n *node) repairOffline(baseVersion uint64) *config.Config {
	tb, disk := n.cluster.tb, n.disk.Clone()
	disk.ClearRuntime()
	stored, err := replication.ReadNewestVersion(disk, n.genesis, baseVersion)
	checkError(tb, err, "")
	repaired, err := stored.Repair(configtest.ParseOperations(tb, "update policy payment priority=1"))
	checkError(tb, err, "")
	return repaired.RenumberRepair(n.genesis.Version)
}

func TestRestoreRefusesRepairThatLacksLaterEdit(t *testing.T) {
	c := newEditedCluster(t)
	installGenesis := func(genesis *config.Config) {
		for _, n := range c.replicas() {
			n.genesis = genesis
			startNodes(n)
		}
		c.runFor(4 * time.Second)
	}
	staleRepair := c.nodes[0].repairOffline(0)
	c.branch().commitEdits(1)
	c.waitUntilConverged(time.Second)
	installGenesis(staleRepair)
	checkError(t, c.nodes[3].restoreGroup(false), "site-1 holds version 5, and the genesis file's version 1004 is not a repair of it")
	installGenesis(c.nodes[0].repairOffline(5))
	installGenesis(c.nodes[0].repairOffline(0)) // a correction of the repair
	checkError(t, c.nodes[3].restoreGroup(false), "")
	c.checkRecovery()
}

func TestReplicaDoesNotStartOnRepairThatUndoesRevocation(t *testing.T) {
	c := newCluster(t, 7)
	killNodes(c.nodes[6])
	n := c.nodes[0]
	staleRepair := n.repairOffline(0)
	revocation, err := c.genesis.SignEdit(configtest.OperatorKey(), config.Edit{
		ID: "revocation", Allow: []config.Hazard{config.HazardAll}, Operations: configtest.ParseOperations(t, "delete site site-7"),
	})
	checkError(t, err, "")
	checkResult(t, n.submitEdit(revocation), acknowledged, "")
	c.waitUntilConverged(time.Second)
	n.genesis = staleRepair
	checkError(t, n.startProcess(), `the keys of ["site-7"], which are revoked in version 2`)
	n.genesis = n.repairOffline(0)
	checkError(t, n.startProcess(), "")
}

func TestRestoresFromOneBackupGetDistinctNumbers(t *testing.T) {
	c := newEditedCluster(t)
	backup := c.branch().plane.Config()
	killNodes(c.branch())
	for index := range 3 {
		for _, n := range c.replicas() {
			n.genesis = backup
		}
		wipeNodes(c.replicas()...)
		c.runFor(time.Second)
		checkError(t, c.nodes[0].restoreGroup(false), "")
		if index == 0 {
			backup = c.nodes[0].plane.Config()
		}
		c.nodes[0].commitEdits(1)
		c.runFor(time.Second) // checkVersionOrder fails on a number with two contents
	}
}

func TestRepairKeepsEditsOfExportThatIsAheadOfTheData(t *testing.T) {
	c := newCluster(t, 6)
	n := c.nodes[0]
	n.commitEdits(1)
	c.waitUntilConverged(time.Second)
	backup := n.disk.Clone()
	backup.ClearRuntime()
	n.commitEdits(1)
	c.waitUntilConverged(time.Second)
	export := n.plane.Config()
	if stored, err := replication.ReadNewestVersion(backup, export, 0); stored != export {
		t.Errorf("error %v or another version, expected the export", err)
	}
	_, err := replication.ReadNewestVersion(backup, export.Renumber(1001), 0) // can be a repair of version 1
	checkError(t, err, "--base-version 1001")
}

func TestRepairOfExportThatIsAheadOfTheDataIsRestored(t *testing.T) {
	c := newEditedCluster(t)
	backups := c.cloneDisks()
	c.branch().commitEdits(1)
	c.waitUntilConverged(time.Second)
	c.nodes[0].genesis, c.nodes[0].disk = c.branch().plane.Config(), backups[c.nodes[0]]
	repaired := c.nodes[0].repairOffline(0)
	for _, n := range c.replicas() {
		n.genesis = repaired
		n.rebootWithDisk(backups[n])
	}
	c.runFor(4 * time.Second)
	checkError(t, c.nodes[0].restoreGroup(false), "")
	c.checkRecovery()
}

func TestRestoreNamesEditsOfGroupThatRestartedTheNumbers(t *testing.T) {
	for _, restart := range []func(...*node){func(...*node) {}, startNodes, rebootNodes} {
		c := newEditedCluster(t)
		c.wipeReplicasAlone()
		_, err := c.nodes[3].foundGroup() // an operator's mistake
		checkError(t, err, "")
		c.runFor(5 * time.Second)
		edit := c.newEdit(0)
		checkResult(t, c.nodes[0].submitEdit(edit), acknowledged, "")
		c.runFor(time.Second)
		restart(c.replicas()...)
		c.runFor(5 * time.Second)
		startNodes(c.branch())
		c.runFor(10 * time.Second)
		checkError(t, c.nodes[0].restoreGroup(false), string(edit.ID)+" (version 2)")
		checkError(t, c.nodes[0].restoreWithOptions(replication.RestoreOptions{AllowLoss: true}), "")
		c.checkRecovery()
	}
}

func TestReplicasFromBackupsNeedRestore(t *testing.T) {
	for name, loseData := range map[string]func(backup, current *store.Memory) *store.Memory{
		"copies": func(backup, _ *store.Memory) *store.Memory { return backup },
		"copied over the files": func(backup, current *store.Memory) *store.Memory {
			for _, name := range []string{gossip.LogName, replica.LogName} {
				data, err := backup.ReadFile(name)
				checkError(t, errors.Join(err, current.ReplaceFile(name, data)), "")
			}
			checkError(t, current.WriteBoundFile(store.VersionFileName, nil), "") // only this one has changed its inode since
			return current
		},
		"empty": func(_, _ *store.Memory) *store.Memory { return store.NewMemory() },
	} {
		for _, laggingCount := range []int{0, 2} {
			if name == "empty" && laggingCount == 0 {
				continue // TestEmptyReplicasThatHearNoGatewayReuseNoVersionNumber
			}
			t.Run(fmt.Sprintf("%s beside %d lagging", name, laggingCount), func(t *testing.T) {
				c := newEditedCluster(t)
				backups, lagging, lost := c.cloneDisks(), c.replicas()[:laggingCount], c.replicas()[laggingCount:]
				killNodes(lagging...)
				c.runFor(3 * time.Second)
				c.branch().commitEdits(1)
				c.waitUntilConverged(10 * time.Second)
				c.acknowledged = c.acknowledged[:len(c.acknowledged)-1]
				killNodes(c.branch())
				for _, n := range lost {
					n.rebootWithDisk(loseData(backups[n], n.disk))
				}
				startNodes(lagging...)
				c.checkEditsRefused("data directories are empty, corrupt or copies")
				checkError(t, c.nodes[0].restoreGroup(false), "")
				c.nodes[0].commitEdits(1)
				startNodes(c.branch())
				c.waitUntilConverged(3 * time.Second) // checkVersionOrder fails on a number with two contents
			})
		}
	}
}

func TestRestoreFromDiskImagesKeepsTheHistory(t *testing.T) {
	c := newEditedCluster(t)
	images := map[*node]*store.Memory{}
	for _, n := range c.replicas() {
		images[n] = n.disk.CloneDevice()
	}
	c.branch().commitEdits(1)
	c.waitUntilConverged(time.Second)
	for n, image := range images {
		n.disk, n.appliedVersion = image, 0
	}
	rebootNodes(c.replicas()...)
	c.runFor(10 * time.Second)
	checkError(t, c.nodes[0].restoreGroup(false), "")
	c.checkRecovery()
	checkResult(t, c.branch().lookUpEdit(c.acknowledged[0]), acknowledged, "")
}

// The two intact replicas stop at each stage of the first formation, before they can know that all five have joined.
func TestThreeEmptyReplicasReuseNoVersionNumberBeforeAllHaveJoined(t *testing.T) {
	for _, delay := range []time.Duration{0, 50 * time.Millisecond, 200 * time.Millisecond, time.Second} {
		c := newStoppedCluster(t, configtest.NewInventory(6), 1)
		startNodes(c.nodes...)
		lagging, lost := c.replicas()[3:], c.replicas()[:3]
		c.waitForLeader()
		c.runFor(delay)
		killNodes(lagging...)
		c.runFor(3 * time.Second)
		c.branch().expectOutcome(acknowledged)
		c.runFor(3 * time.Second)
		killNodes(c.branch())
		for _, n := range lost {
			n.appliedVersion = 0
		}
		wipeNodes(lost...)
		rebootNodes(lagging...)
		c.checkEditsRefused("data directories are empty, corrupt or copies")
	}
}

// A replica that has never joined has an empty log too, but has lost nothing.
func TestEditsResumeWithTwoEmptyDisksBesideReplicaThatNeverJoined(t *testing.T) {
	c := newStoppedCluster(t, configtest.NewInventory(6), 1)
	startNodes(c.nodes...)
	absent := c.replicas()[4]
	hasRecord := func() bool { data, _ := absent.disk.ReadBoundFile("replica.inode"); return data != nil }
	hasFounder := func() bool { data, _ := c.nodes[0].disk.ReadFile(replica.LogName); return len(data) > 0 }
	if !c.runUntil(10*time.Second, hasFounder) || !hasRecord() {
		t.Fatal("expected a group, and before it a record on each replica")
	}
	killNodes(absent)
	if data, _ := absent.disk.ReadFile(replica.LogName); len(data) > 0 {
		t.Fatalf("the log has %d bytes, expected a replica that has not joined", len(data))
	}
	c.runFor(3 * time.Second)
	c.branch().commitEdits(1)
	c.runFor(time.Second)
	for _, n := range c.replicas()[:2] {
		n.appliedVersion = 0
	}
	wipeNodes(c.replicas()[:2]...)
	rebootNodes(absent)
	c.checkRecovery()
}

// After a mistaken founding command, the five pass for a new mesh until a branch reports version 4.
// A backup must then not count beside four complete logs.
func TestEvidenceOfEarlierGroupVoidsFirstGroupRecord(t *testing.T) {
	c := newEditedCluster(t)
	first, backup := c.nodes[0], c.nodes[0].disk.Clone()
	c.wipeReplicasAlone()
	startNodes(c.replicas()...)
	c.runFor(300 * time.Millisecond)
	_, err := first.foundGroup()
	checkError(t, err, "")
	c.runFor(500 * time.Millisecond)
	if record, _ := c.nodes[1].disk.ReadBoundFile("replica.inode"); len(record) == 0 {
		t.Fatal("site-2 has no record of a first group, expected one")
	}
	startNodes(c.branch())
	first.wake(func(now mesh.Time) { first.plane.ObservePeerVersion(now, c.branch().site, 4) })
	c.runFor(5 * time.Second)
	first.disk = backup
	rebootNodes(first)
	c.checkEditsRefused("data directories are empty, corrupt or copies")
}
