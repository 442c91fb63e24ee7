package upgrade

import (
	"encoding/binary"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/server/history"
)

// The binaries of commit a5dadaf wrote testdata/second-release: the deployment guide's six sites with forwarders, after 266 edits,
// the last of which awaits confirmation. depot-6 carried flows for two minutes and was then isolated, so its journal has entries.
// The packages flow and kernelroute read that journal and its guard file. Never regenerate these files.
var secondRelease = storedRelease{"second-release", 267, "c788d498b13e0736e721de897cc761fc3e9f309e5914c95102a4aec1d5117d37"}

// restoreIdentity makes the copy of a bound file an original, in release 0.2's layout: inode number, birth time, data.
func restoreIdentity(t *testing.T, path string) {
	var status unix.Statx_t
	checkNoError(t, unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status))
	if status.Mask&unix.STATX_BTIME == 0 {
		t.Skip("the test requires a filesystem with birth times")
	}
	contents := requireValue(os.ReadFile(path))(t)
	binary.BigEndian.PutUint64(contents, status.Ino)
	binary.BigEndian.PutUint64(contents[8:], uint64(status.Btime.Sec))
	binary.BigEndian.PutUint32(contents[16:], status.Btime.Nsec)
	checkNoError(t, os.WriteFile(path, contents, 0o600))
}

func TestLogsOfSecondReleaseOpenWholeAndCountAsReboot(t *testing.T) {
	t.Parallel()
	directory := secondRelease.copyFiles(t)
	for _, path := range requireValue(filepath.Glob(filepath.Join(directory, "*/data/versions.inode")))(t) {
		restoreIdentity(t, path)
	}
	network := startStoredMesh(t, directory)
	secondRelease.checkReboot(t, network)

	plane := network.Nodes[5].ConfigPlane()
	var entries []replication.HistoryEntry
	var lookedUp replication.EditResult
	plane.FetchHistory(network.Now, secondRelease.version, 1000, func(_ mesh.Time, page []replication.HistoryEntry, _ error) { entries = page })
	plane.LookUpEdit(network.Now, "4d4ovcsa4rf46nk2", func(_ mesh.Time, result replication.EditResult) { lookedUp = result })
	network.RunFor(5 * time.Second)
	if unconfirmedCount := len(plane.Config().UnconfirmedEdits()); len(entries) != 266 || lookedUp.Version != 266 || unconfirmedCount != 1 {
		t.Errorf("%d history entries, look-up %+v and %d unconfirmed edits, expected 266, version 266 and 1", len(entries), lookedUp, unconfirmedCount)
	}
}

func TestCopyOfSecondReleaseCountsAsLost(t *testing.T) {
	t.Parallel()
	network := startStoredMesh(t, secondRelease.copyFiles(t))
	branch := network.Nodes[5]
	branch.IsUplinkFailed[0], branch.IsUplinkFailed[1] = true, true
	network.RunFor(10 * time.Second)
	secondRelease.checkVersion(t, branch, replication.StateCatchingUp)
}

func TestQualityHistoryOfSecondReleaseOpensWhole(t *testing.T) {
	t.Parallel()
	stored := history.NewStore(filepath.Join(secondRelease.copyFiles(t), "depot-6/data", history.DirectoryName), slog.Default())
	start := time.Date(2027, 1, 9, 7, 0, 0, 0, time.UTC)
	intervalCount := 0
	checkNoError(t, stored.ReadIntervals(t.Context(), start, start.Add(time.Hour), &history.Interval{}, func(interval *history.Interval) {
		intervalCount++
		isStartRecord := intervalCount == 1 && len(interval.Events) > 0
		if !isStartRecord && (len(interval.Uplinks) != 2 || len(interval.Paths) == 0 || len(interval.Flows) == 0) {
			t.Errorf("interval %d has %d uplinks, %d paths and %d flows, expected 2 uplinks, and paths and flows",
				intervalCount, len(interval.Uplinks), len(interval.Paths), len(interval.Flows))
		}
	}))
	if intervalCount != 4 {
		t.Errorf("%d intervals, expected 4", intervalCount)
	}
}
