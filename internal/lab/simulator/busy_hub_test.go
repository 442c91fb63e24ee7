//go:build !race

package simulator_test

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/simulator"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

// The hub stands for one that gets 400,000 flows in its first second, most of which then fail over at once.
func TestBusyHubBindsBurstOfFlowsAndTheirMovesInTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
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
}
