// Package upgrade tests what happens between releases, and the repairs that need stopped processes.
package upgrade

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/cli"
	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/daemon/daemontest"
	"pathmesh.example/pathmesh/internal/daemon/settings"
	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/replication/store"
)

// The binaries of commit 255e171 wrote testdata/first-release: six sites after 268 edits, so that both logs were compacted.
// site-6 has drained its uplink isp, and one edit with an unknown outcome is pending. Never regenerate these files.
const (
	storedVersion = 269
	pendingEditID = "rpqngdz6lbrhd2ks"
)

var firstRelease = storedRelease{"first-release", storedVersion, "5e940a8a3076815101bbf3e3b9904279c1ca01d34b7bf42775e67d29ad57fc0b"}

// storedRelease is a directory of testdata, and the version that its sites hold.
type storedRelease struct {
	name    string
	version uint64
	digest  string
}

func requireValue[T any](value T, err error) func(testing.TB) T {
	return func(tb testing.TB) T {
		tb.Helper()
		checkNoError(tb, err)
		return value
	}
}

func checkNoError(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// createShortDirectory is TempDir with a path that leaves room for a Unix socket's name.
func createShortDirectory(t *testing.T) string {
	directory := requireValue(os.MkdirTemp("", "pathmesh"))(t)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	return directory
}

func (r storedRelease) copyFiles(t *testing.T) string {
	directory := createShortDirectory(t)
	checkNoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("testdata", r.name))))
	return directory
}

func (r storedRelease) checkVersion(t *testing.T, node *gatewaytest.Node, expectedState replication.State) {
	t.Helper()
	active, state := node.Config(), node.ConfigPlane().State()
	if active.Version != r.version || active.Digest().String() != r.digest || state != expectedState {
		t.Fatalf("%s is %v on version %d with digest %v, expected %v on version %d with digest %s",
			node.Site.Name, state, active.Version, active.Digest(), expectedState, r.version, r.digest)
	}
}

func startStoredMesh(t *testing.T, directory string) *gatewaytest.Mesh {
	genesis := requireValue(config.ReadGenesisFile(filepath.Join(directory, "genesis.bin")))(t)
	return gatewaytest.NewMesh(t, genesis, func(options *gateway.Options) {
		siteDirectory := filepath.Join(directory, genesis.Site(options.Site).Name)
		disk := requireValue(store.OpenDisk(filepath.Join(siteDirectory, "data"), filepath.Join(siteDirectory, "run"), siteDirectory+".version"))(t)
		t.Cleanup(disk.Close)
		options.Key, options.Storage = requireValue(config.ReadKeyFile(filepath.Join(siteDirectory, "site.key")))(t), disk
	})
}

// checkReboot expects that each site routes alone, and is confirmed once the replicas meet.
func (r storedRelease) checkReboot(t *testing.T, network *gatewaytest.Mesh) {
	for range 2 { // the second start reads the migrated files
		for _, node := range network.Nodes {
			node.IsUplinkFailed[0], node.IsUplinkFailed[1] = true, true
			node.Restart(t)
		}
		network.RunFor(2 * time.Second)
		for _, node := range network.Nodes {
			r.checkVersion(t, node, replication.StateProvisional)
			clear(node.IsUplinkFailed[:])
		}
	}
	network.RunFor(10 * time.Second)
	for _, node := range network.Nodes {
		r.checkVersion(t, node, replication.StateConfirmed)
	}
}

func TestLogsOfFirstReleaseOpenWholeAndCountAsReboot(t *testing.T) {
	t.Parallel()
	directory := firstRelease.copyFiles(t)
	network := startStoredMesh(t, directory)
	firstRelease.checkReboot(t, network)

	plane := network.Nodes[5].ConfigPlane()
	encoded := requireValue(os.ReadFile(filepath.Join(directory, "state/pathmesh", pendingEditID+".edit")))(t)
	pending := requireValue(config.DecodeEdit(encoded))(t)
	var history []replication.HistoryEntry
	var retried, lookedUp replication.EditResult
	plane.FetchHistory(network.Now, storedVersion, 1000, func(_ mesh.Time, page []replication.HistoryEntry, _ error) { history = page })
	plane.LookUpEdit(network.Now, "7vdc3ujrgmqvqfx3", func(_ mesh.Time, result replication.EditResult) { lookedUp = result })
	plane.RetryEdit(network.Now, pending, func(_ mesh.Time, result replication.EditResult) { retried = result })
	network.RunFor(5 * time.Second)
	if len(history) != storedVersion-1 || lookedUp.Version != 267 || retried.Version != storedVersion+1 {
		t.Errorf("%d history entries, look-up %+v and retry %+v, expected %d entries and versions 267 and %d",
			len(history), lookedUp, retried, storedVersion-1, storedVersion+1)
	}
}

func runCommand(ctx context.Context, arguments ...string) (output string, exitCode int) {
	var text strings.Builder
	exitCode = cli.Execute(ctx, arguments, strings.NewReader(""), &text, &text)
	return text.String(), exitCode
}

func TestDrainAndPendingEditOfFirstReleaseStayInEffect(t *testing.T) {
	directory := firstRelease.copyFiles(t)
	t.Setenv("XDG_STATE_HOME", filepath.Join(directory, "state"))
	branch := daemontest.NewMesh(t, config.ReplicaCount)[0]
	branch.Settings.KeyFile, branch.Settings.GenesisFile = filepath.Join(directory, "site-6/site.key"), filepath.Join(directory, "genesis.bin")
	branch.Settings.DataDirectory = filepath.Join(directory, "site-6/data")
	// The inventory's endpoints may be in use by another run of this test. An interface that does not exist binds nothing.
	branch.Settings.Uplinks = []settings.Uplink{{Name: "mpls", Interface: "absent0"}, {Name: "isp", Interface: "absent1"}}
	branch.Start()
	if uplinks := branch.GetStatus().Uplinks; uplinks[0].Drained || !uplinks[1].Drained {
		t.Errorf("uplinks %v, expected only isp drained", uplinks)
	}
	output, _ := runCommand(t.Context(), "--socket", branch.Settings.APISocket, "edit", "retry", pendingEditID)
	if !strings.Contains(output, "no quorum") || strings.Contains(output, "no saved copy") {
		t.Errorf("output %q, expected that the saved edit is submitted and finds no quorum", output)
	}
}
