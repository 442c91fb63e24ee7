package gateway_test

import (
	"testing"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
)

// A hub describes two paths for each move that it records, while its shards are stopped.
// A copy of the shards' lists for each of those kept it 0.8 s behind (journal/hub-threads.md).
func TestDescribingOneSiteCopiesNoListOfAllPaths(t *testing.T) {
	f := newFixture(t, gatewaytest.WithShardThreads)
	path := f.decisions[f.openSettledFlow(toTarget, "voice")].Path
	if status := f.source.GetPathStatus(f.Now, path); status.SampleCount == 0 {
		t.Fatalf("status %+v of a path in use, expected samples", status)
	}
	if count := testing.AllocsPerRun(10, func() { f.source.GetPathStatus(f.Now, path) }); count != 0 {
		t.Errorf("GetPathStatus made %v allocations, expected 0", count)
	}
	if count := testing.AllocsPerRun(10, func() { f.source.ListPaths(f.Now, path.Site) }); count != 1 {
		t.Errorf("ListPaths made %v allocations, expected only its result", count)
	}
}
