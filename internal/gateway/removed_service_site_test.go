package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestFlowsLeaveASiteThatAnEditRemovesFromTheirService(t *testing.T) {
	f, established := newServiceFixture(t)
	f.applyEdit("update service service-1 sites=site-2")
	if site := f.decisions[f.openFlow(toService, "voice")].Path.Site; site != 2 {
		t.Errorf("a new flow is at site %d, expected 2", site)
	}
	f.waitUntil(2*time.Second, "the move to site 2", func() bool { return f.decisions[established].Path.Site == 2 })

	// An edit is no failure, so the next move waits for the dwell time.
	f.applyEdit("update service service-1 sites=site-1")
	f.waitUntil(mesh.MinDwellTime+3*time.Second, "the move to site 1", func() bool { return f.decisions[established].Path.Site == 1 })
}
