//go:build !race

package simulator_test

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/simulator"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

// A hub has a quarter of the cores that it needs. Only the budgets of its peers, and the pace of its own handshakes, let it keep the promises.
func TestBusyHubWithOneCoreDrainsItsBacklog(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const maxFinalBacklogMs = 20
	s, err := scenario.Load("datacenter-restart", scenario.Options{Scale: 0.04})
	if err != nil {
		t.Fatal(err)
	}
	for index := range s.Topology.Sites {
		s.Topology.Sites[index].CoreCount = 1
	}
	record, err := simulator.Run(t.Context(), s, simulator.Options{WorkerCount: 1, HubLoad: 3000})
	if err != nil {
		t.Fatal(err)
	}
	result, err := report.Build(record)
	if err != nil {
		t.Fatal(err)
	}
	if err := result.Err(); err != nil {
		t.Errorf("%v\n%+v", err, result.Promises)
	}
	if paused := result.HubLoads[0]; paused.PeakBacklogMs < 10*maxFinalBacklogMs {
		t.Errorf("%s had a peak backlog of %.0f ms, expected its pause to cause one", paused.Site, paused.PeakBacklogMs)
	}
	for _, hub := range result.HubLoads {
		if hub.FinalBacklogMs > maxFinalBacklogMs {
			t.Errorf("%s ended with a backlog of %.0f ms, expected at most %d", hub.Site, hub.FinalBacklogMs, maxFinalBacklogMs)
		}
	}
}
