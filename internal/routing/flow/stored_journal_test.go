package flow

import (
	"os"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestJournalOfSecondReleaseOpensWhole(t *testing.T) {
	const fileIdentitySize = 20
	contents, err := os.ReadFile("../../../cmd/pathmesh/upgrade/testdata/second-release/depot-6/data/" + journalFileName)
	if err != nil {
		t.Fatal(err)
	}
	bootNonces, entries := decodeJournal(contents[fileIdentitySize:])
	if !slices.Equal(bootNonces, []uint32{0x9da7593e}) || len(entries) != 2 ||
		len(listDefaultPaths(entries, 3)) != 2 || listDefaultPaths(entries, 5)[2] != (mesh.Path{Site: 5}) {
		t.Errorf("boot nonces %x and entries %v, expected one boot, two default paths to site 3 and one to site 5", bootNonces, entries)
	}
}

func listDefaultPaths(entries map[mesh.SiteID]*journalEntry, site mesh.SiteID) map[policy.ID]mesh.Path {
	paths := map[policy.ID]mesh.Path{}
	for key, move := range entries[site].moves {
		move.Offer.Path.Site = site
		paths[key.policy] = move.Offer.Path
	}
	return paths
}
