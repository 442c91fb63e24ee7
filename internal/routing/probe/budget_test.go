package probe

import "testing"

// Audit seed 32: requests that are always sent overdrew the budget, so a path in use got no train for over 5 s.
func TestOtherRequestsLeaveBudgetForTrainThatCanMoveFlows(t *testing.T) {
	newMonitor := func(flowRate Rate, state State, aliveCount int) *Monitor {
		monitor := &Monitor{Peer: &Peer{aliveCount: aliveCount}, state: state, check: check{probeCount: 1}}
		monitor.demand.flowRate = flowRate
		return monitor
	}
	for name, other := range map[string]*Monitor{
		"idle path":        newMonitor(RateNone, StateAlive, 1),
		"failed path":      newMonitor(RateNormal, StateFailed, 1),
		"unreachable peer": newMonitor(RateNormal, StateDown, 0),
	} {
		var p Prober
		p.budget.refill(0, minBudgetPathCount)
		for range 10_000 {
			p.budget.chargeRequest(other)
		}
		inUse := newMonitor(RateNormal, StateAlive, 2)
		for count := range failureProbeCount {
			if !p.mayContinueCheck(inUse) {
				t.Fatalf("%s: the train stopped after %d requests, expected %d", name, count, failureProbeCount)
			}
			p.budget.chargeRequest(inUse)
		}
	}
}
