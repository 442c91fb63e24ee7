package legacy_test

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/conntrack"
	"pathmesh.example/pathmesh/internal/legacy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// The binary of commit ea1317e wrote testdata/third-release, as the gateway of storedSite with real packets. Its host had opened three TCP
// connections and a UDP flow to site 3, and an edit had cut off a UDP flow of that site. Never regenerate these files.
const storedSite = 6

func parseKey(protocol policy.Protocol, local, remote string) mesh.ConnectionKey {
	return mesh.NewConnectionKey(mesh.DefaultSegment, uint8(protocol), netip.MustParseAddrPort(local), netip.MustParseAddrPort(remote))
}

var (
	storedUDPKey     = parseKey(policy.ProtocolUDP, "10.0.6.2:30000", "10.0.3.2:30000")
	storedInitiators = map[mesh.ConnectionKey]mesh.Initiator{
		parseKey(policy.ProtocolTCP, "10.0.6.2:20000", "10.0.3.2:30000"):       mesh.InitiatorLocal,
		parseKey(policy.ProtocolTCP, "10.0.6.2:40000", "10.0.3.2:30000"):       mesh.InitiatorLocal,
		parseKey(policy.ProtocolTCP, "[fd00:6::2]:20001", "[fd00:3::2]:30000"): mesh.InitiatorLocal,
		parseKey(policy.ProtocolUDP, "10.0.6.2:31000", "10.0.3.2:31000"):       mesh.InitiatorRemote,
		storedUDPKey: mesh.InitiatorLocal,
	}
)

func newConnectionTable(p *pair) *conntrack.Table {
	return conntrack.NewTable(p.Now, conntrack.Options{
		Site: storedSite, Groups: p.owner.Table.Directory(), Memory: new(mesh.HeapMemory), Capacity: 1 << 10, CookieKey: []byte("key"),
	})
}

func TestConnectionsOfThirdReleaseAreImportedOnce(t *testing.T) {
	for name, testCase := range map[string]struct {
		deletedPaths      []string
		truncatedPath     string
		hasAllConnections bool
		lostKey           mesh.ConnectionKey
	}{
		"restart":                {hasAllConnections: true},
		"reboot":                 {deletedPaths: []string{"run"}},
		"stalled disk":           {deletedPaths: []string{"data/initiators.bin", "data/connections.bin", "data/denied-flows.bin"}, hasAllConnections: true},
		"no file of initiators":  {deletedPaths: []string{"run", "data/initiators.bin"}, lostKey: storedUDPKey},
		"power cut in an append": {deletedPaths: []string{"run"}, truncatedPath: "data/connections.bin"},
	} {
		t.Run(name, func(t *testing.T) {
			directory, p := t.TempDir(), newPair(t, 1)
			checkNoError(t, os.CopyFS(directory, os.DirFS("testdata/third-release")))
			for _, path := range testCase.deletedPaths {
				checkNoError(t, os.RemoveAll(filepath.Join(directory, path)))
			}
			if testCase.truncatedPath != "" {
				checkNoError(t, os.Truncate(filepath.Join(directory, testCase.truncatedPath), 100))
			}
			findFiles := func() *legacy.Files { return legacy.FindFiles(directory+"/data", directory+"/run") }
			files, table := findFiles(), newConnectionTable(p)
			count, err := files.ImportConnections(p.Now, storedSite, table)
			if (err != nil) != (testCase.truncatedPath != "") || count != table.CountConnections() || files.HasAllConnections() != testCase.hasAllConnections {
				t.Errorf("%d of %d connections with the error %v, and HasAllConnections is %t", count, table.CountConnections(), err, files.HasAllConnections())
			}
			for key, expected := range storedInitiators {
				if actual := table.DescribeConnection(key).Initiator; actual != expected && key != testCase.lostKey {
					t.Errorf("the connection from %v has the initiator %d, expected %d", key.LocalEndpoint(), actual, expected)
				}
			}
			checkNoError(t, files.Delete())
			if paths, _ := filepath.Glob(directory + "/*/*"); len(paths) > 0 || findFiles() != nil {
				t.Errorf("the files %q remain, expected none", paths)
			}
		})
	}
}
