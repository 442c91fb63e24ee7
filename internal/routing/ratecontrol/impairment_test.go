package ratecontrol

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

func TestStallIsNotTakenForTheRateOfTheLink(t *testing.T) {
	const windowDuration = 100 * time.Millisecond // after which a sender without acknowledgements stops
	n := newNetwork(t, 1, priorityRates{backup: 30 * units.Mbit}, usualBuffer)
	n.capacity = 20 * units.Mbit
	n.runFor(10 * time.Second)
	for index := range 12 {
		n.runFor(time.Duration(index) * 130 * time.Millisecond)
		n.stallEndTime = n.now + time.Second
		n.runFor(windowDuration)
		n.senders[0].demand[backup] = units.Kbit
		n.runFor(time.Second)
		n.senders[0].demand[backup] = 30 * units.Mbit
		if result := n.runFor(3 * time.Second); result.utilization < 0.8 {
			t.Errorf("stall %d: utilization %.2f in the next 3s, expected at least 0.8", index, result.utilization)
		}
	}
}

func TestStepOfTheDelayCausesNoLimit(t *testing.T) {
	n := newNetwork(t, 20, mixedDemand, usualBuffer)
	n.runFor(5 * time.Second)
	n.addedDelay = 60 * time.Millisecond
	if result := n.runFor(5 * time.Second); result.served[backup] < 0.999 {
		t.Errorf("outcome %+v, expected all of priority %d", result, backup)
	}
}

func TestLightRandomLossSparesInteractiveFlows(t *testing.T) {
	n := newNetwork(t, 20, mixedDemand, usualBuffer)
	n.randomLoss = 0.02
	if result := n.runFor(5 * time.Second); result.served[business] < 0.999 || result.served[backup] > 0.999 {
		t.Errorf("outcome %+v, expected all of priority %d, and a test with priority %d", result, business, backup)
	}
}

func TestNewPathInheritsTheVerdictOfItsRiskGroup(t *testing.T) {
	n := newNetwork(t, 20, mixedDemand, usualBuffer)
	late := n.senders[len(n.senders)-1]
	demand := late.demand
	late.demand = priorityRates{}
	n.runFor(2 * time.Second)
	n.addedDelay, n.randomLoss = 60*time.Millisecond, 0.03
	n.runFor(8 * time.Second)
	late.demand = demand
	late.RecordPathUse(n.readClock(late.clockOffset), outboundPath)
	n.receiver.RecordPathUse(n.readClock(0), outboundPath.Reverse(late.site))
	for range 5 * time.Second / tickInterval {
		if n.runFor(tickInterval); late.limits != (mesh.RateLimits{}) {
			t.Fatalf("limits %v at %v, expected none for a fault that has not responded on the other paths", late.limits, n.now)
		}
	}
}

func TestSmallInteractiveClassIsNotLimited(t *testing.T) {
	for name, testCase := range map[string]struct {
		demand      priorityRates
		foreignLoad units.Rate
	}{
		"beside a transfer":      {demand: priorityRates{business: 600 * units.Kbit, backup: 20 * units.Mbit}},
		"behind foreign traffic": {demand: priorityRates{business: 300 * units.Kbit}, foreignLoad: 11 * units.Mbit},
	} {
		n := newNetwork(t, 6, priorityRates{}, usualBuffer)
		s := n.senders[len(n.senders)-1] // no hub
		s.demand = testCase.demand
		s.RecordPathUse(n.readClock(s.clockOffset), outboundPath)
		n.receiver.RecordPathUse(n.readClock(0), outboundPath.Reverse(s.site))
		n.runFor(5 * time.Second)
		n.capacity, n.foreignLoad = 10*units.Mbit, testCase.foreignLoad
		if result := n.runFor(10 * time.Second); result.served[business] < 0.999 || n.reportCount == 0 {
			t.Errorf("%s: outcome %+v after %d reports, expected reports and all of priority %d", name, result, n.reportCount, business)
		}
	}
}

func TestRecurringSpikesDoNotAddUpTheirCuts(t *testing.T) {
	n := newCongestedNetwork(t, 8)
	n.capacity = units.Gbit
	var result outcome
	for range 15 {
		n.addedDelay = 200 * time.Millisecond
		n.runFor(500 * time.Millisecond)
		n.addedDelay = 0
		result = n.runFor(1200 * time.Millisecond)
	}
	if result.served[backup] < 0.99 {
		t.Errorf("outcome %+v after the last spike, expected all of priority %d", result, backup)
	}
}

func TestBackgroundLossDoesNotProlongTheLimitsOfAPolicer(t *testing.T) {
	for seed := range uint64(6) {
		n := newNetwork(t, 8, mixedDemand, 0)
		n.random, n.randomLoss, n.capacity = rand.New(rand.NewPCG(seed, 7)), 0.0007, 12*units.Mbit
		n.runFor(2 * time.Second)
		n.capacity = units.Gbit
		n.runFor(10 * time.Second)
		if result := n.runFor(30 * time.Second); result.served[backup] < 0.995 {
			t.Errorf("seed %d: outcome %+v from 10s after the overload, expected all of priority %d", seed, result, backup)
		}
	}
}

func TestControlledQueueDoesNotBecomeTheBaseline(t *testing.T) {
	for seed := range uint64(8) {
		n := newCongestedNetwork(t, 8)
		n.random, n.capacity, n.foreignLoad = rand.New(rand.NewPCG(seed, 7)), 20*units.Mbit, 10*units.Mbit
		n.runFor(15 * time.Second)
		if result := n.runFor(time.Minute); result.badTime > time.Minute/10 {
			t.Errorf("seed %d: outcome %+v beside foreign load, expected at most 6s of bad time", seed, result)
		}
	}
}
