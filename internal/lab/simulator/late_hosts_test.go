// These tests run on one thread per simulation, where the race detector finds nothing and is ten times slower.
//go:build !race

package simulator_test

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/simulator"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// stalledScenario has one fault, and pauses that stand for the stalls of hosts.
const stalledScenario = `
extends: veltora
peers: {count: 2}
warmup: 4s
duration: 16s
events:
  - {at: 1s, for: 8s, action: fail, uplinks: {profile: warehouse, carrier: mpls}}
  - {at: 1500ms, for: 300ms, action: pause, sites: {fraction: 20%}}
  - {at: 2s, for: 50ms, action: pause, sites: {}}
  - {at: 2500ms, for: 1500ms, action: pause, sites: {name: dc-northeast}}
  - {at: 10s, for: 4s, action: pause, sites: {name: dc-midwest}}
`

// simulateWithHiddenPauses returns a history whose ground truth lacks the pauses, and the disturbances that would describe them.
func simulateWithHiddenPauses(t *testing.T, strategy selector.Strategy) (*history.History, []history.Disturbance) {
	t.Helper()
	s, err := scenario.Parse("stalled.yaml", []byte(stalledScenario), scenario.Options{Scale: 0.01})
	if err != nil {
		t.Fatal(err)
	}
	record, err := simulator.Run(t.Context(), s, simulator.Options{WorkerCount: 1, Strategy: strategy})
	if err != nil {
		t.Fatal(err)
	}
	record.Run.Strategy = selector.StrategyDefault.String()
	record.Faults = slices.DeleteFunc(record.Faults, func(fault history.Fault) bool { return fault.Event > 0 })
	var disturbances []history.Disturbance
	for _, pause := range s.Events[1:] {
		for _, site := range pause.Sites {
			record.Site(site).ProcessChanges = nil
			disturbances = append(disturbances, newPause(site, pause.Start, pause.End))
		}
	}
	return record, disturbances
}

func newPause(site mesh.SiteID, start, end time.Duration) history.Disturbance {
	return history.Disturbance{Kind: history.DisturbancePause, Site: site, Start: start, End: end, Delay: end - start}
}

func checkWithDisturbances(t *testing.T, record *history.History, disturbances []history.Disturbance) *report.Report {
	t.Helper()
	record.Disturbances = disturbances
	result, err := report.Build(record)
	if err != nil {
		t.Fatal(err)
	}
	return result
}

func TestOnlyRecordedStallsExcuseSlowGateways(t *testing.T) {
	t.Parallel()
	record, disturbances := simulateWithHiddenPauses(t, selector.StrategyDefault)
	unexcused := checkWithDisturbances(t, record, nil)
	excused := checkWithDisturbances(t, record, disturbances)
	undecidedCount := 0
	for _, verdict := range excused.Promises.List() {
		undecidedCount += verdict.Undecided
	}
	if count := unexcused.Promises.CountViolations(); count == 0 || undecidedCount != count || excused.Conclusive {
		t.Errorf("%d violations without the disturbances, expected as many undecided with them, and an inconclusive run: %+v",
			count, excused.Promises)
	}
}

func TestLateFailoverIsViolationDespiteStalls(t *testing.T) {
	t.Parallel()
	record, disturbances := simulateWithHiddenPauses(t, selector.StrategyConventional)
	if verdict := checkWithDisturbances(t, record, disturbances).Promises.Failover; verdict.Violations == 0 {
		t.Errorf("failover: %+v, expected violations from a strategy that takes 4 s", verdict)
	}
}
