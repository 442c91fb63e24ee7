package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
)

func TestRestartAfterABriefLossKeepsThePathOfACriticalFlow(t *testing.T) {
	f := newFixtureWithInventory(t, configtest.NewInventory(7), policy.Spec{Name: "call", Priority: new(1), Cost: "latency_ms"})
	f.source.Impairments[isp] = addDelay(10 * time.Millisecond)
	id := f.openSettledFlow(toTarget, "call")
	expected := f.decisions[id].Path
	failUplinks(f.source, expected.Local)
	f.waitUntil(2*time.Second, "a tentative move", func() bool {
		_, isTentative := f.source.Steering().GetPendingMove(f.source.Flows().Find(id).Group())
		return isTentative
	})
	failUplinks(f.source)
	f.RunFor(time.Second)
	f.expectMoveCount(0)
	f.source.Restart(t)
	f.waitUntil(5*time.Second, "the restoration", func() bool { return f.source.Flows().Find(id) != nil })
	if path := f.decisions[id].Path; path != expected {
		t.Errorf("restored path %+v, expected %+v", path, expected)
	}
}
