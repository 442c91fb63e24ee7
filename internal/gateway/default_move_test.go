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

// The source sends no probe during its pause, so no answer arrives for as long, one round trip later.
func TestSlowPathThatAnswersKeepsDwellingFlowFromDefaultPath(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	id := f.openSettledFlow(toTarget, "default")
	failUplinks(f.target, mpls)
	f.waitUntil(mesh.MaxFailoverTime, "the failover", func() bool { return len(f.moves) == 1 })
	dwellEndTime := f.Now.Add(mesh.MinDwellTime)
	for _, uplink := range []mesh.UplinkIndex{isp, lte} {
		f.target.Impairments[uplink] = addDelay(6 * time.Second)
	}
	f.RunFor(6 * time.Second)
	f.source.IsPaused = true
	f.RunFor(5 * time.Second)
	f.source.IsPaused = false
	f.RunFor(dwellEndTime.Sub(f.Now) - 100*time.Millisecond)
	f.expectMoveCount(1)
	f.RunFor(f.source.Flows().Find(id).DwellEnd().Sub(f.Now) + time.Second) // It began with the target's acknowledgement.
	f.expectDecision(id, mpls, mesh.ReasonDefaultPath)
}
