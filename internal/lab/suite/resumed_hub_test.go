package suite

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/simulator"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

// The data center pauses for 21 s, in which the flows to it go to their default paths (bug 566).
func TestBindingsArriveInTimeAtABusyHubThatResumes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	options := simulator.Options{WorkerCount: 1, HubLoad: 3000}
	run, err := executeRun(t.Context(), Plan{GatewayCount: 40}, RunID{Family: "dark-datacenter", Seed: 14}, options)
	if err != nil {
		t.Fatal(err)
	}
	if count := run.Violations["symmetry"]; count > 0 {
		t.Errorf("%d bindings took over 1 s plus a round trip, expected 0", count)
	}
}
