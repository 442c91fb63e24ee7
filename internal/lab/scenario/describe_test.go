package scenario_test

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history/historytest"
)

func TestDescribeEvent(t *testing.T) {
	for fields, expected := range map[string]string{
		"action: degrade, trunk: {region: east, carrier: mpls}, delay: 30ms, loss: 7%": "degrade trunk east/mpls, delay 30ms, loss 7%",
		"action: fail, core: {between: [east, west]}, flap: {down: 1s, up: 9s}":        "fail core between east and west, flapping",
		"action: fail, uplinks: {name: east-1, carrier: isp}, direction: out":          "fail uplink east-1/isp, direction out",
		"action: rebind, uplinks: {carrier: lte}":                                      "rebind 2 uplinks",
		"action: kill, sites: {role: leader}, disk: old":                               "kill the leader, old disk",
		"action: pause, sites: {name: dc-far}":                                         "pause dc-far",
		"action: partition, side: {region: east}":                                      "partition 2 sites",
		"action: edit, via: west-1, policy: {name: backup, priority: 6}":               "edit policy backup via west-1",
	} {
		expanded := historytest.NewBuilder(t, "{at: 1s, "+fields+"}").Scenario
		if actual := expanded.DescribeEvent(expanded.Events[0]); actual != expected {
			t.Errorf("description %q, expected %q", actual, expected)
		}
	}
}
