package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// The flow waits both for the preferred tunnel and for the flows that the silent site may hold.
func TestFirstTupleAfterRestartIsPlacedInTimeBesideASilentSite(t *testing.T) {
	f := newFixture(t)
	failUplinks(f.Nodes[0], mpls, isp, lte)
	failUplinks(f.Nodes[1], mpls)
	f.source.Restart(t)
	info, err := f.source.Flows().Open(f.Now, flow.Request{
		Destination: toService, Policy: f.source.Config().Policies.Default(), Tuple: newSourceTuple("172.16.0.2:80"),
	})
	if err != nil {
		t.Fatal(err)
	}
	f.waitUntil(3100*time.Millisecond, "a path", func() bool { return f.decisions[info.ID].Path.Site == 2 })
	f.expectDecision(info.ID, isp, mesh.ReasonDefaultPath)
}
