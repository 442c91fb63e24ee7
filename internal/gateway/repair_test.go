package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/configtest"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/units"
)

func (f *fixture) countCellularFlows() (count int) {
	for _, decision := range f.decisions {
		if decision.Path.Local == lte || decision.Path.Remote == lte {
			count++
		}
	}
	return count
}

func TestFlowsLeaveCellularAboutAMinuteAfterARepair(t *testing.T) {
	t.Parallel()
	for _, policyCount := range []int{1, 100} { // The flows of one policy form a group, and leave together.
		t.Run(fmt.Sprint(policyCount, " policies"), func(t *testing.T) { testFlowsLeaveCellular(t, policyCount) })
	}
}

func testFlowsLeaveCellular(t *testing.T, policyCount int) {
	t.Parallel()
	const flowCount = 100
	for _, latencyLimit := range []time.Duration{300 * time.Millisecond, 80 * time.Millisecond} { // No path meets the second.
		for nodeIndex := 5; nodeIndex <= 6; nodeIndex++ {
			t.Run(fmt.Sprintf("limit of %v, outage at site %d", latencyLimit, nodeIndex+1), func(t *testing.T) {
				t.Parallel()
				var policies []policy.Spec
				for index := range policyCount {
					policies = append(policies, policy.Spec{
						Name: fmt.Sprint("terminal-", index), Cost: "latency_ms + 20 * metered_count",
						SLA: &policy.SLASpec{Latency: new(units.Duration(latencyLimit))},
					})
				}
				f := newFixtureWithInventory(t, configtest.NewInventory(7), policies...)
				delay := addDelay(70 * time.Millisecond)
				f.source.Impairments = [...]gatewaytest.Impairment{delay, delay, delay, nil}
				for index := range flowCount {
					f.openFlow(toTarget, policies[index%policyCount].Name)
				}
				failUplinks(f.Nodes[nodeIndex], mpls, isp)
				f.RunFor(40 * time.Second)
				if count := f.countCellularFlows(); count != flowCount {
					t.Fatalf("%d flows on cellular in the outage, expected %d", count, flowCount)
				}
				failUplinks(f.Nodes[nodeIndex])
				if f.RunFor(time.Minute); f.countCellularFlows() > flowCount/20 {
					t.Errorf("%d flows on cellular a minute after the repair, expected at most %d", f.countCellularFlows(), flowCount/20)
				}
			})
		}
	}
}
