package upgrade

import (
	"path/filepath"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication"
)

// The binaries of commit ea1317e wrote testdata/third-release: seven gateways with forwarders at feature level 4, after 43 edits,
// of which two added a planned site and a download capacity. client sent copies on its metered uplink for a minute.
// Each SITE.version was that site's data-guard/data.version. The packages replica and budget read further files. Never regenerate them.
var thirdRelease = storedRelease{"third-release", 44, "2e4ec4d6e79b155f7dbc32899ad46f8824a5261755d75148f47aa97896211320"}

func TestLogsOfThirdReleaseOpenWholeAndCountAsReboot(t *testing.T) {
	t.Parallel()
	directory := thirdRelease.copyFiles(t)
	for _, pattern := range []string{"*.version", "*/data/*.inode"} {
		for _, path := range requireValue(filepath.Glob(filepath.Join(directory, pattern)))(t) {
			restoreIdentity(t, path)
		}
	}
	network := startStoredMesh(t, directory)
	thirdRelease.checkReboot(t, network)

	plane := network.Nodes[5].ConfigPlane()
	var entries []replication.HistoryEntry
	plane.FetchHistory(network.Now, thirdRelease.version, 1000, func(_ mesh.Time, page []replication.HistoryEntry, _ error) { entries = page })
	network.RunFor(5 * time.Second)
	if active := plane.Config(); len(entries) != 43 || active.FeatureLevel != 4 || active.SiteByName("planned") == nil {
		t.Errorf("%d history entries at feature level %d with the planned site %v, expected 43, level 4 and that site",
			len(entries), active.FeatureLevel, active.SiteByName("planned"))
	}
}
