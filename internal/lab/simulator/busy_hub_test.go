//go:build !race

package simulator_test

import (
	"fmt"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/simulator"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

// runBusyHub simulates a hub that stands for one that gets 400,000 flows in its first second, most of which then fail over at once.
func runBusyHub(t *testing.T, cpuSpeed float64) *report.Report {
	s, err := scenario.Parse("busy-hub.yaml", []byte(`
extends: veltora.yaml
warmup: 6s
duration: 3s
peers: {count: 2}
traffic: [{policy: inventory, to: {site: dc-midwest}, flows_per_second: 3.4, flow_duration: 40s, flow_rate: 3kbit}]
events: [{at: 100ms, action: fail, trunk: {region: midwest, carrier: mpls}}]
`), scenario.Options{Scale: 0.04})
	if err != nil {
		t.Fatal(err)
	}
	record, err := simulator.Run(t.Context(), s, simulator.Options{WorkerCount: 1, HubLoad: 3000, CPUSpeed: cpuSpeed})
	if err != nil {
		t.Fatal(err)
	}
	result, err := report.Build(record)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestBusyHubBindsBurstOfFlowsAndTheirMovesInTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	if result := runBusyHub(t, 1); result.Err() != nil {
		t.Errorf("%v\n%+v", result.Err(), result.Promises)
	}
}

// One thread reports every flow of the Flow API, and no owner slows down for it.
func TestBusyHubOnSlowCoresIsExpectedToBindLate(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var violation error
	if symmetry := runBusyHub(t, 0.4).Promises.Symmetry; symmetry.Violations > 0 {
		violation = fmt.Errorf("%d violations of P6, the first of which is %+v", symmetry.Violations, symmetry.Examples[0])
	}
	knownbug.ExpectFailure(t, 1010, violation)
}
