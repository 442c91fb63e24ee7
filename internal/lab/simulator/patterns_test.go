//go:build !race

package simulator_test

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/simulator"
)

// patternScenario has one path from a to b, with a round trip of 24 ms.
const patternScenario = `
warmup: 5s
duration: 40s
regions:
  - {name: r1, location: [0, 0]}
  - {name: r2, location: [10, 0]}
  - {name: r3, location: [5, 0]}
  - {name: r4, location: [0, 5]}
  - {name: r5, location: [0, 10]}
carriers: [{name: isp, network: internet, transport: broadband, trunk_capacity: 1Gbit}]
profiles: [{name: hub, uplinks: [{carrier: isp, capacity: 1Gbit, delay: 1ms}]}]
sites:
  - {name: a, region: r1, profile: hub}
  - {name: b, region: r2, profile: hub}
  - {name: c, region: r3, profile: hub}
  - {name: d, region: r4, profile: hub}
  - {name: e, region: r5, profile: hub}
replicas: [a, b, c, d, e]
policies: [{name: critical, priority: 0, sla: {latency: 80ms, loss: 1%}}]
traffic:
  - {policy: critical, from: {name: a}, to: {site: b}, `

// simulatePattern completes the traffic class of patternScenario with classFields, and adds the top-level otherFields.
func simulatePattern(t *testing.T, classFields, otherFields string) *report.Report {
	t.Helper()
	s, err := scenario.Parse("pattern.yaml", []byte(patternScenario+classFields+"}\n"+otherFields), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	record, err := simulator.Run(t.Context(), s, simulator.Options{})
	if err != nil {
		t.Fatal(err)
	}
	result, err := report.Build(record)
	if err == nil {
		err = result.Err()
	}
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestTransactionsWaitForRetransmissions(t *testing.T) {
	t.Parallel()
	const class = "flows_per_second: 100, flow_duration: 4s, transaction: true"
	clean := simulatePattern(t, class, "").Transactions
	if times := clean.CompletionMs; times.Count < 3000 || times.P50 < 48 || times.P999 > 80 {
		t.Errorf("transactions %+v on a clean path, expected two round trips of 24 ms", clean)
	}
	lossy := simulatePattern(t, class, "events: [{action: degrade, uplinks: {name: a}, loss: 3%}]").Transactions
	if times := lossy.CompletionMs; times.P50 > 60 || times.P99 < 1000 || times.P99 > 1400 || times.P999 < 3000 {
		t.Errorf("transactions %+v with 3%% loss, expected one lost SYN at p99 and two at p99.9", lossy)
	}
}

func TestPriorityQueueProtectsOnlyExpeditedFlows(t *testing.T) {
	t.Parallel()
	const (
		class = "flows_per_second: 1, flow_duration: 10s, flow_rate: 96kbit, dscp: "
		trunk = "trunks: [{region: r1, carrier: isp, capacity: 10Mbit, foreign_load: 100%, priority_queue: true}]"
	)
	if result := simulatePattern(t, class+"ef", trunk); result.CriticalLossPercent != 0 || result.FlowSeconds.Critical.AvoidablePercent > 1 {
		t.Errorf("EF lost %v%%, with %+v; expected no loss and no breach", result.CriticalLossPercent, result.FlowSeconds.Critical)
	}
	if result := simulatePattern(t, class+"af21", trunk); result.CriticalLossPercent < 5 || result.FlowSeconds.Critical.AvoidablePercent < 95 {
		t.Errorf("AF21 lost %v%%, with %+v; expected the full queue", result.CriticalLossPercent, result.FlowSeconds.Critical)
	}
}

func TestBurstsOverflowALinkThatCarriesTheirMeanRate(t *testing.T) {
	t.Parallel()
	const (
		class = "flows_per_second: 0.005, flow_duration: 1000s, flow_rate: 700kbit"
		trunk = "trunks: [{region: r1, carrier: isp, capacity: 8Mbit}]"
	)
	steady, bursty := simulatePattern(t, class, trunk), simulatePattern(t, class+", on_off: {burst: 500ms, pause: 9500ms}", trunk)
	if steady.CriticalLossPercent != 0 || bursty.CriticalLossPercent < 1 {
		t.Errorf("steady flows lost %v%% and bursty ones %v%%, expected 0 and over 1", steady.CriticalLossPercent, bursty.CriticalLossPercent)
	}
}

func TestDriftingClocksAreNoQueue(t *testing.T) {
	t.Parallel()
	result := simulatePattern(t, "flows_per_second: 1, flow_duration: 10s, flow_rate: 96kbit",
		"  - {policy: default, to: {any: true}, flows_per_second: 0.01, flow_duration: 1000s, flow_rate: 1Mbit}\nclock_drift_ppm: 500")
	if result.GoodputPercent.All < 99.9 {
		t.Errorf("goodput %v%% on idle links, expected that rate control limits nothing", result.GoodputPercent.All)
	}
}
