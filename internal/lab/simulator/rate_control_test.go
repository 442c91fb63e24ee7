//go:build !race

package simulator_test

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/metrics"
	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/simulator"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

func TestRateControlProtectsCriticalFlowsUnderExcessDemand(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	simulate := func(disabled history.Features) *report.Report {
		record, result := simulateText(t, "extends: excess-demand\nwarmup: 5s\nduration: 30s\npeers: {count: 2}", 0.02, disabled)
		if hasThrottles := len(record.Throttles) > 0; hasThrottles != (disabled == nil) {
			t.Errorf("%d throttles with %q disabled", len(record.Throttles), disabled)
		}
		return result
	}
	with, without := simulate(nil), simulate(history.Features{history.FeatureRateControl})
	if gain := without.FlowSeconds.Critical.Avoidable / with.FlowSeconds.Critical.Avoidable; gain < 5 {
		t.Errorf("rate control divides the avoidable critical time by %.1f, expected at least 5", gain)
	}
	if inventory, backup := *with.GoodputPercent.ByPriority[3], *with.GoodputPercent.ByPriority[7]; inventory <= backup {
		t.Errorf("goodput is %v%% at priority 3 and %v%% at priority 7, expected the lower priority to yield first", inventory, backup)
	}
}

func simulateText(t *testing.T, text string, scale float64, disabled history.Features) (*history.History, *report.Report) {
	t.Helper()
	s, err := scenario.Parse("short.yaml", []byte(text), scenario.Options{Scale: scale})
	if err != nil {
		t.Fatal(err)
	}
	record, err := simulator.Run(t.Context(), s, simulator.Options{DisabledFeatures: disabled})
	if err != nil {
		t.Fatal(err)
	}
	result, err := report.Build(record)
	if err != nil {
		t.Fatal(err)
	}
	return record, result
}

// A trunk that collapses loses packets until the end, which is over a fifth of the critical time.
func TestCrowdedCellularTrunkRecovers(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	_, result := simulateText(t, `extends: cellular-rush
warmup: 10s
duration: 35s
regions:
  - {name: northeast, location: [0, 0], branch_count: 40}
  - {name: southeast, location: [-2, -8], branch_count: 340}
  - {name: midwest, location: [-8, 0], branch_count: 40}
  - {name: britain, location: [33, 8], branch_count: 40}
  - {name: europe, location: [38, 5], branch_count: 40}
  - {name: south, location: [-12, -8], branch_count: 40}
  - {name: plains, location: [-13, 0], branch_count: 40}
  - {name: mountain, location: [-18, -1], branch_count: 40}
  - {name: northwest, location: [-25, 4], branch_count: 40}
  - {name: southwest, location: [-24, -6], branch_count: 40}`, 0.1, nil)
	critical := result.FlowSeconds.Critical
	lossyTime := critical.AvoidableByCause[metrics.CauseLoss] + critical.AvoidableByCause[metrics.CauseDeadPath]
	t.Logf("%.1f%% of the critical time with loss", 100*lossyTime/critical.Total)
	if lossyTime > 0.06*critical.Total {
		t.Error("expected at most 6%")
	}
}

func TestNoisyLinesCostFewProbesAndCopies(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	_, result := simulateText(t, "extends: noisy-lines", 0.02, nil)
	controlKbit, meteredGB := result.Branch.ControlKbit.Mean, result.Redundancy.MeteredGBPerMonth
	t.Logf("%v kbit/s of control traffic and %v GB a month", controlKbit, meteredGB)
	if controlKbit > 220 || meteredGB > 12 {
		t.Error("expected at most 220 kbit/s and, since a few copies decide a run this small, 12 GB")
	}
}

func TestCopiesOnASlowerPathDoNotTurnLossIntoJitter(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	_, result := simulateText(t, `extends: veltora
warmup: 12s
duration: 40s
peers: {count: 10}
filler_policy_count: 0
policies:
  - {name: voice, priority: 1, sla: {latency: 250ms, loss: 1%, jitter: 12ms}}
traffic:
  - {policy: voice, to: {service: call-center}, flows_per_second: 0.1, flow_duration: 60s, flow_rate: 96kbit}
profiles:
  - name: line-and-cellular
    uplinks:
      - {carrier: isp-a, capacity: 100Mbit, delay: 4ms, jitter: 1ms}
      - {carrier: lte, capacity: 30Mbit, delay: 45ms, jitter: 5ms, loss: 0.2%, metered: true, nat: true}
  - name: datacenter
    weight: 0
    uplinks: [{carrier: isp-a, capacity: 10Gbit, delay: 0.5ms}, {carrier: isp-b, capacity: 10Gbit, delay: 0.5ms}]
trunks: []
events:
  - {at: 3s, action: degrade, uplinks: {profile: line-and-cellular, carrier: isp-a, fraction: 50%}, loss: 20%}`, 0.02, nil)
	critical := result.FlowSeconds.Critical
	if share := critical.AvoidableByCause[metrics.CauseJitter] / critical.Total; share > 0.05 {
		t.Errorf("%.1f%% of the critical time has avoidable jitter, expected at most 5%%", 100*share)
	}
}
