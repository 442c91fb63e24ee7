package upgrade

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
	"pathmesh.example/pathmesh/internal/replication/gossip"
	"pathmesh.example/pathmesh/internal/replication/store"
)

// The binaries of commit 255e171 wrote testdata/first-release-refusal. Its replicas have committed and refused
// the edit refusedEditID, which sets the field action, and then another edit. Never regenerate these files.
const refusedEditID = "ryib6rtdbdmtdq7s"

var firstReleaseRefusal = storedRelease{"first-release-refusal", 2, "7a20bb29fe5eadcd28960869baa70e292b875dd156da2040eca4e92b9b622990"}

func submitStoredMeshEdit(t *testing.T, network *gatewaytest.Mesh, directory string) (result replication.EditResult) {
	node, key := network.Nodes[0], requireValue(config.ReadKeyFile(filepath.Join(directory, "operator.key")))(t)
	draft := config.Edit{ID: config.NewEditID(), Operations: configtest.ParseOperations(t, "update policy voice labels.stage=after")}
	node.ConfigPlane().SubmitEdit(network.Now, requireValue(node.Config().SignEdit(key, draft))(t),
		func(_ mesh.Time, outcome replication.EditResult) { result = outcome })
	network.RunFor(5 * time.Second)
	return result
}

func checkEditApplies(t *testing.T, network *gatewaytest.Mesh, directory string) {
	result := submitStoredMeshEdit(t, network, directory)
	for _, node := range network.Nodes {
		if active := node.Config(); active.Version != result.Version || active.Policies.ByName("voice").Denies {
			t.Errorf("%s runs version %d after %+v, expected that version, without the denial", node.Site.Name, active.Version, result)
		}
	}
}

func TestEditThatFirstReleaseRefusedStaysRefused(t *testing.T) {
	t.Parallel()
	directory := firstReleaseRefusal.copyFiles(t)
	network := startStoredMesh(t, directory)
	firstReleaseRefusal.checkReboot(t, network)
	var lookedUp replication.EditResult
	network.Nodes[0].ConfigPlane().LookUpEdit(network.Now, refusedEditID, func(_ mesh.Time, result replication.EditResult) { lookedUp = result })
	checkEditApplies(t, network, directory)
	if lookedUp.Outcome != replication.OutcomeRefused {
		t.Errorf("look-up %+v, expected a refusal", lookedUp)
	}
}

func TestLogThatContradictsSignedVersionAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	directory := firstReleaseRefusal.copyFiles(t)
	for _, dataDirectory := range requireValue(filepath.Glob(filepath.Join(directory, "*", "data")))(t) {
		disk := requireValue(store.OpenDisk(dataDirectory, t.TempDir(), dataDirectory+".unused"))(t)
		log, records, err := store.OpenLog(disk, gossip.LogName)
		checkNoError(t, err)
		checkNoError(t, log.Rewrite(records[len(records)-1])) // ends the legacy format, as a start of release 0.2 does
		disk.Close()
	}
	network := startStoredMesh(t, directory)
	network.RunFor(5 * time.Second)
	if result := submitStoredMeshEdit(t, network, directory); !strings.Contains(result.Reason, "signed version 2 has other contents") {
		t.Fatalf("result %+v, expected a refusal that names version 2", result)
	}
	network.Nodes[0].ConfigPlane().Restore(network.Now, replication.RestoreOptions{AllowLoss: true},
		func(_ mesh.Time, err error) { checkNoError(t, err) })
	network.RunFor(5 * time.Second)
	checkEditApplies(t, network, directory)
}
