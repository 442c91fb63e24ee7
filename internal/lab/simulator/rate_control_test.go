//go:build !race

package simulator_test

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/lab/simulator"
)

func TestRateControlProtectsCriticalFlowsUnderExcessDemand(t *testing.T) {
	t.Parallel()
	simulate := func(disabled history.Features) *report.Report {
		text := "extends: excess-demand\nwarmup: 5s\nduration: 30s\npeers: {count: 2}"
		s, err := scenario.Parse("short.yaml", []byte(text), scenario.Options{Scale: 0.02})
		if err != nil {
			t.Fatal(err)
		}
		record, err := simulator.Run(t.Context(), s, simulator.Options{DisabledFeatures: disabled})
		if err != nil {
			t.Fatal(err)
		}
		if hasThrottles := len(record.Throttles) > 0; hasThrottles != (disabled == nil) {
			t.Errorf("%d throttles with %q disabled", len(record.Throttles), disabled)
		}
		result, err := report.Build(record)
		if err != nil {
			t.Fatal(err)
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
