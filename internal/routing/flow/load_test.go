package flow

import (
	"testing"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/units"
)

func TestBothEndsMeasureTheLoadOfAPath(t *testing.T) {
	for _, flowCount := range []int{3, 3*maxLoadSampleCount - 3} {
		network, owner, remote, _ := newTestNetwork(t, 1)
		request := owner.newRequest(remote)
		request.Tuple, request.Policy, request.Rate = policy.FiveTuple{}, owner.config.Policies.Default(), 64*units.Kbit
		for range flowCount {
			owner.openFlow(request)
		}
		network.runFor(20 * tickInterval)
		expected := Load{HasFlows: true, HasNonCriticalFlows: true}
		expected.Rates[policy.DefaultPriority] = units.Rate(flowCount) * request.Rate
		expectEqual(t, "owner's load", owner.MeasureLoad(newPath(remote.id, 0)), expected)
		expectEqual(t, "remote site's load", remote.MeasureLoad(newPath(remote.id, 0).Reverse(owner.id)), expected)
		expectEqual(t, "another path's load", remote.MeasureLoad(newPath(remote.id, 1).Reverse(owner.id)), Load{})
	}
}
