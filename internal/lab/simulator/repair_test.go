//go:build !race

package simulator_test

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
)

// singleLineScenario has branches with one line each, which lose nothing until an event says so.
const singleLineScenario = `extends: veltora
warmup: 5s
duration: 20s
peers: {count: 0}
filler_policy_count: 0
policies:
  - {name: voice, priority: 1, sla: {latency: 400ms, loss: 0.5%, jitter: 15ms}}
  - {name: session, priority: 3, sla: {latency: 500ms, loss: 1%}}
  - {name: unrepaired, priority: 3, sla: {latency: 500ms, loss: 1%}, repair: none}
traffic:
  - {policy: voice, to: {service: call-center}, flows_per_second: 0.02, flow_duration: 60s, flow_rate: 96kbit}
  - {policy: session, to: {service: call-center}, flows_per_second: 0.04, flow_duration: 60s, flow_rate: 128kbit}
  - {policy: unrepaired, to: {service: call-center}, flows_per_second: 0.02, flow_duration: 60s, flow_rate: 96kbit}
profiles:
  - name: single-line
    uplinks: [{carrier: isp-a, capacity: 100Mbit, delay: 4ms, jitter: 1ms}]
  - name: datacenter
    weight: 0
    uplinks: [{carrier: isp-a, capacity: 10Gbit, delay: 0.5ms}]
trunks: []
carriers: [{name: isp-a, network: internet, transport: broadband, trunk_capacity: 100Gbit}]
`

func TestRepairKeepsTheFlowsOfALossyLineWithinTheirSLA(t *testing.T) {
	t.Parallel()
	const text = singleLineScenario + "events: [{at: 0s, action: degrade, uplinks: {profile: single-line}, loss: 2%}]"
	_, result := simulateText(t, text, 0.005, nil)
	for name, expected := range map[string][2]float64{"voice": {0, 10}, "session": {0, 10}, "unrepaired": {60, 100}} {
		if percent := result.Policies[name].FlowSeconds.All.GetOutOfSLAPercent(); percent < expected[0] || percent > expected[1] {
			t.Errorf("policy %s is out of SLA for %.1f%% of its time, expected %v%% to %v%%", name, percent, expected[0], expected[1])
		}
	}
	if overhead := result.Redundancy.OverheadPercent; overhead > 5 {
		t.Errorf("repair adds %v%% of the bytes, expected at most 5%%", overhead)
	}
	if record, _ := simulateText(t, text, 0.005, history.Features{history.FeatureRepair}); findLastRepairTime(record) >= 0 {
		t.Error("a site repairs loss although repair is disabled")
	}
}

func TestNoRepairWithoutLossOrForCongestion(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]string{
		"no loss":       "",
		"a full buffer": "{at: 0s, action: degrade, uplinks: {profile: single-line}, capacity: 300kbit}",
	} {
		_, result := simulateText(t, singleLineScenario+"events: ["+event+"]", 0.005, nil)
		if overhead := result.Redundancy.OverheadPercent; overhead > 0.5 {
			t.Errorf("%s: repair adds %v%% of the bytes, expected at most 0.5%%", name, overhead)
		}
	}
}

// findLastRepairTime returns when a flow last got a method, or -1.
func findLastRepairTime(record *history.History) time.Duration {
	times := []time.Duration{-1}
	for _, site := range record.Sites {
		for _, change := range site.RepairChanges {
			if !change.Method.IsZero() {
				times = append(times, change.Time)
			}
		}
	}
	return slices.Max(times)
}
