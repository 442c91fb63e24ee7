package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestFlowOfIsolatedGatewayStaysOnDefaultPathThroughCrash(t *testing.T) {
	f := newFixture(t)
	id := f.openSettledFlow(toTarget, "broadband-first")
	expected := mesh.Path{Site: toTarget.Site, Local: isp, Remote: isp}
	failUplinks(f.source, isp)
	f.RunFor(mesh.MinDwellTime + 5*time.Second)
	if f.decisions[id].Path == expected {
		t.Fatalf("decision %+v, expected a path that avoids the failed uplink", f.decisions[id])
	}
	failUplinks(f.source, mpls, isp, lte)
	f.waitUntil(mesh.MaxMeasurementAge+3*time.Second, "the move to the default path", func() bool { return f.decisions[id].Path == expected })

	delete(f.decisions, id)
	f.source.Restart(t)
	failUplinks(f.source)
	f.waitUntil(15*time.Second, "the restoration", func() bool { return f.decisions[id].Path.Site != 0 })
	if f.decisions[id].Path != expected {
		t.Errorf("restored decision %+v, expected path %+v", f.decisions[id], expected)
	}
}

func TestFlowThatWaitsWhenIsolationReachesTenSecondsTakesDefaultPath(t *testing.T) {
	f := newFixture(t)
	failUplinks(f.source, mpls, isp, lte)
	f.RunFor(6500 * time.Millisecond) // The request times out 4 s later.
	f.expectDecision(f.openFlow(toTarget, "voice"), mpls, mesh.ReasonDefaultPath)
}
