package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// The flow is on the slower path, which was down when the pause began and has delivered ever since.
func TestDownStateFromBeforePauseMovesNoFlow(t *testing.T) {
	f, id := newTwoPathFixture(t, 4, 100*time.Millisecond)
	f.startDwellTime(id)
	failUplinks(f.source, mpls)
	f.RunFor(mesh.MinDwellTime + time.Second)
	failUplinks(f.source)
	f.source.IsCutOffFrom = map[*gatewaytest.Node]bool{f.target: true}
	f.RunFor(2 * time.Second)
	f.source.IsCutOffFrom = nil
	f.waitUntil(time.Second, "an answer on mpls", f.source.Prober().FindPeer(toTarget.Site).IsReachable)
	if state := f.source.Prober().MonitorPath(f.decisions[id].Path).State(); state < probe.StateDown {
		t.Fatalf("state %v before the pause, expected down", state)
	}
	f.source.IsPaused = true
	f.RunFor(13 * time.Second)
	f.source.IsPaused = false
	f.RunFor(time.Second)
	for _, move := range f.moves[1:] {
		if move.Decision.Reason == mesh.ReasonPathFailed {
			t.Errorf("move %+v, expected no failover from a path that delivers", move.Decision)
		}
	}
}

func TestEachRecoveryDoesNotRestartWaitForPreferredDefaultPath(t *testing.T) {
	f := newFixture(t)
	failUplinks(f.target, mpls, isp, lte)
	id := f.requestFlow(toTarget, 0)
	f.RunFor(2 * time.Second)
	failUplinks(f.target, mpls, isp)
	f.waitUntil(2*time.Second, "an answer", f.source.Prober().FindPeer(toTarget.Site).IsReachable)
	f.RunFor(600 * time.Millisecond)
	failUplinks(f.target, mpls)
	f.RunFor(mesh.MaxRoundTripAge - 550*time.Millisecond) // until one tick after P3's check, which began with the first answer
	f.expectDecision(id, isp, mesh.ReasonDefaultPath)
}
