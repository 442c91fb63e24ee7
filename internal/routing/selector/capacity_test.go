package selector_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/capacity"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/units"
)

func withCapacity(capacity, rate units.Rate) option {
	return func(s *selector.PathState) { s.Capacity, s.SpareCapacity, s.Rate = capacity, capacity-rate, rate }
}

func withSaturation(s *selector.PathState) { s.SaturationTime = subtractAge(time.Second) }

func withPackets(packetCount, lostCount float64) option {
	return func(s *selector.PathState) { s.PacketCount, s.LostCount = packetCount, lostCount }
}

func withVerdict(verdict capacity.Verdict) option {
	return func(s *selector.PathState) { s.CapacityVerdict, s.CapacityTestTime = verdict, subtractAge(time.Second) }
}

// newTransfer returns a group with one flow, which has all of the measured rate of the first of states.
func newTransfer(flowPolicy *policy.Policy, states ...selector.PathState) *selector.Group {
	group, rate := newGroup(flowPolicy, 0, states), states[0].Rate
	group.Rate, group.FastestRate, group.PathRate, group.FlowCount = rate, rate, rate, 1
	group.IsRateMeasured, group.IsReviewDue, group.SaturationTime = true, true, subtractAge(3*time.Second)
	return group
}

func TestTransferIsJudgedByTheRateThatItsPathDelivers(t *testing.T) {
	throttled := newPath(mpls, 20, withCapacity(30*units.Mbit, units.Mbit), withSaturation)
	idle, moved := withCapacity(12*units.Mbit, 0), outcome{reason: mesh.ReasonCongestion, target: isp}
	passed := withVerdict(capacity.VerdictPassed)
	hasMoved := func(g *selector.Group) { g.HasMoved = true }
	for name, testCase := range map[string]struct {
		current, target selector.PathState
		modify          func(*selector.Group)
		expected        outcome
	}{
		"throttled line":      {throttled, newPath(isp, 30, idle), nil, moved},
		"no bottleneck":       {newPath(mpls, 20, withCapacity(30*units.Mbit, units.Mbit)), newPath(isp, 30, idle), nil, outcome{}},
		"lossy line":          {newPath(mpls, 30, withCapacity(20*units.Mbit, 2*units.Mbit), withLoss(0.4, 0.9)), newPath(isp, 30, idle), nil, moved},
		"one burst":           {throttled, newPath(isp, 30, idle), func(g *selector.Group) { g.SaturationTime = 0 }, outcome{}},
		"expired first sign":  {throttled, newPath(isp, 30, idle), func(g *selector.Group) { g.SaturationTime = subtractAge(time.Minute) }, outcome{}},
		"narrow target":       {throttled, newPath(isp, 30, withCapacity(units.Mbit, 0)), nil, outcome{}},
		"saturated target":    {throttled, newPath(isp, 30, idle, withSaturation), nil, outcome{}},
		"same line":           {throttled, newPath(mesh.Path{Site: 2, Remote: 1}, 30, idle), nil, outcome{}},
		"metered target":      {throttled, newPath(lte, 30, idle), nil, outcome{}},
		"held":                {throttled, newPath(isp, 30, idle), func(g *selector.Group) { g.IsHeld = true }, outcome{}},
		"lossy target":        {throttled, newPath(isp, 100, idle, withPackets(300, 6)), nil, outcome{}},
		"return, few samples": {throttled, newPath(isp, 30, idle, passed, withPackets(20, 0)), hasMoved, outcome{boosts: []mesh.Path{isp}}},
		"return, no loss":     {throttled, newPath(isp, 30, idle, passed, withPackets(300, 0)), hasMoved, moved},
		"return, untested":    {throttled, newPath(isp, 30, idle, withPackets(300, 0)), hasMoved, outcome{}},
		"failed test":         {throttled, newPath(isp, 30, idle, withVerdict(capacity.VerdictFailed)), nil, outcome{}},
	} {
		group := newTransfer(bulk, testCase.current, testCase.target)
		if testCase.modify != nil {
			testCase.modify(group)
		}
		_, plan := newPlanner().Step(now, *group)
		expectOutcome(t, name, plan, testCase.expected)
		if hasTest := plan.CapacityTest != nil; hasTest != (name == "return, untested") {
			t.Errorf("%s: capacity test %t, expected one only before an untested return", name, hasTest)
		}
	}
}

func TestTransfersLeaveAFullPathOneAtATime(t *testing.T) {
	planner := newPlanner()
	full := newPath(mpls, 20, withCapacity(10*units.Mbit, 9*units.Mbit), withSaturation)
	group := newTransfer(bulk, full, newPath(isp, 30, withCapacity(10*units.Mbit, 0)))
	group.Rate, group.FastestRate = units.Mbit, units.Mbit
	moveCount := 0
	for range 8 {
		var plan *selector.Plan
		if group.Timers, plan = planner.Step(now, *group); plan.Reason != mesh.ReasonPending {
			moveCount++
		}
	}
	if moveCount != 1 {
		t.Errorf("%d of 8 transfers move in one review, expected 1", moveCount)
	}
}

func TestLossOfASlowStartMovesNoFlow(t *testing.T) {
	withoutSLA, err := policy.Compile(1, policy.Spec{Name: "test"})
	if err != nil {
		t.Fatal(err)
	}
	withOwnLoss := func(s *selector.PathState) {
		withLoss(15, 20)(s)
		s.Estimate.Lower.LossStddevPercent, s.Estimate.Mean.LossStddevPercent = 1, 1
	}
	for _, flowPolicy := range []*policy.Policy{withoutSLA, bulk} {
		for _, hasQueue := range []bool{false, true} {
			group := newTransfer(flowPolicy, newPath(mpls, 20, withCapacity(20*units.Mbit, 0), withOwnLoss), newPath(isp, 30, withCapacity(units.Mbit, 0)))
			if hasQueue {
				withSaturation(&group.Paths[0])
			}
			if _, plan := newPlanner().Step(now, *group); (plan.Reason == mesh.ReasonPending) != hasQueue {
				t.Errorf("SLA %+v, queue %t: reason %v, expected a move only for loss without a queue", flowPolicy.SLA, hasQueue, plan.Reason)
			}
		}
	}
}

func TestOverbookedTransferTakesTheLineWithTheLargerShare(t *testing.T) {
	const declaredRate = 200 * units.Mbit
	for name, testCase := range map[string]struct {
		target   option
		expected outcome
	}{
		"wider and idle": {withCapacity(100*units.Mbit, 0), outcome{reason: mesh.ReasonCongestion, target: isp}},
		"hardly wider":   {withCapacity(50*units.Mbit, 0), outcome{}},
		"wider and busy": {withCapacity(100*units.Mbit, declaredRate), outcome{}},
	} {
		group := newTransfer(bulk, newPath(mpls, 20, withCapacity(40*units.Mbit, declaredRate)), newPath(isp, 30, testCase.target))
		group.IsRateMeasured = false
		_, plan := newPlanner().Step(now, *group)
		expectOutcome(t, name, plan, testCase.expected)
	}
}
