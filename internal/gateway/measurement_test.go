package gateway_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/steering"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

// steadyDataPlane carries 1,000 packets a second on each path, and mpls loses 0.2% of them.
type steadyDataPlane struct{ now *mesh.Time }

func (steadyDataPlane) SendPadding(mesh.Path, int) {}

func (d steadyDataPlane) ReadCounters(path mesh.Path) mesh.DataCounters {
	count := uint32(*d.now / mesh.Time(time.Millisecond))
	lostCounts := [mesh.MaxUplinks]uint32{mpls: count / 500}
	return mesh.DataCounters{Sent: count, Expected: count, Received: count - lostCounts[path.Local]}
}

func (f *fixture) findPathStatus(path mesh.Path) steering.PathStatus {
	f.tb.Helper()
	for _, status := range f.source.ListPaths(f.Now, path.Site) {
		if status.Path == path {
			return status
		}
	}
	f.tb.Fatalf("path %+v is not monitored", path)
	return steering.PathStatus{}
}

func TestDataLossWithinSLAMovesNoFlow(t *testing.T) {
	f := newFixture(t)
	f.source.Impairments[mpls] = addLoss(0.002)
	for _, node := range f.Nodes {
		node.SetDataPlane(steadyDataPlane{&f.Now})
	}
	for _, node := range f.Nodes {
		if node != f.source {
			f.openFlow(mesh.Destination{Site: node.Site.ID}, "voice")
		}
	}
	f.RunFor(time.Minute)
	f.expectMoveCount(0)
}

func TestLossEstimateIsUnbiased(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, expectedPercent := range []float64{5, 20} {
		f := newFixture(t)
		f.openSettledFlow(toTarget, "default")
		dropPacket := addLoss(expectedPercent / 100)
		f.target.Impairments[isp] = func(isOutbound bool) (time.Duration, bool) {
			_, isDropped := dropPacket(isOutbound)
			return 0, isOutbound && isDropped
		}
		const readingCount = 2400
		meanPercent := 0.0
		for range readingCount {
			f.RunFor(time.Second)
			meanPercent += f.findPathStatus(mesh.Path{Site: toTarget.Site, Local: isp, Remote: isp}).Metrics.LossPercent / readingCount
		}
		if math.Abs(meanPercent-expectedPercent) > expectedPercent/4 {
			t.Errorf("mean loss %.1f%%, expected %v%%", meanPercent, expectedPercent)
		}
		if expectedPercent == 5 {
			var violation error
			if meanPercent < 0.9*expectedPercent {
				violation = fmt.Errorf("mean loss %.1f%%, expected at most a tenth below %v%%", meanPercent, expectedPercent)
			}
			knownbug.ExpectFailure(t, 97, violation)
		}
	}
}

func TestExplainRanksChosenPathFirst(t *testing.T) {
	f := newFixture(t)
	f.openSettledFlow(toTarget, "voice")
	failUplinks(f.source, mpls) // After its outage, mpls has the lowest cost but not the first rank.
	f.RunFor(4 * time.Second)
	failUplinks(f.source)
	f.RunFor(4 * time.Second)
	first := f.source.ExplainFlow(f.Now, toTarget, f.source.Config().Policies.ByName("voice"))[0]
	if chosen := f.decisions[f.openFlow(toTarget, "voice")].Path; chosen != first.Path {
		t.Errorf("the flow took %+v, but the first candidate is %+v", chosen, first.Path)
	}
}
