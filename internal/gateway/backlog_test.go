package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
)

// A hub with one core can read packets for over a second after its start, which P6 does not allow a new flow's record to wait.
func TestRecordOfNewFlowDoesNotWaitForTheEndOfABacklog(t *testing.T) {
	f := newFixture(t)
	f.openSettledFlow(toTarget, "wired")
	isBound := false
	f.target.OnFlowEvent = func(event flow.Event) { isBound = isBound || event.Kind == flow.EventBound }
	info, err := f.source.Flows().Open(f.Now, flow.Request{Destination: toTarget, Policy: f.source.Config().Policies.ByName("voice")})
	if err != nil || info.Decision.Path.Site == 0 {
		t.Fatalf("flow %+v and error %v, expected a decision at once", info, err)
	}
	f.source.IsPaused = true // Its driver calls only Receive.
	f.RunFor(150 * time.Millisecond)
	f.source.Receive(f.Now, mesh.Datagram{ArrivalTime: f.Now})
	f.waitUntil(200*time.Millisecond, "the binding", func() bool { return isBound })
}
