package grant_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

func computeSteepDelay(utilization float64) float64 { return 2 * utilization / (1.2 - utilization) }
func computeNoDelay(float64) float64                { return 0 }

func TestFailoverDividesLoadBetweenASmallAndALargeTrunk(t *testing.T) {
	const small, large = 45 * units.Mbit, 170 * units.Mbit // An even split would load the small one twice over.
	for name, testCase := range map[string]struct {
		model          queueModel
		maxUtilization float64
	}{
		"steep queue":             {computeSteepDelay, 1},
		"polynomial queue":        {func(utilization float64) float64 { return 12 * math.Pow(utilization, 4) }, 1},
		"no delay below capacity": {computeNoDelay, 1.25},
	} {
		for _, shardCount := range []int{1, 4} {
			for _, capacities := range [][2]units.Rate{{small, large}, {large, small}} {
				t.Run(fmt.Sprint(name, ", ", shardCount, " shards, ", capacities), func(t *testing.T) {
					n := newNetwork(t, shardCount, testCase.model, capacities)
					durations := n.failUplink()
					if peak := max(n.trunks[1].peakUtilization, n.trunks[2].peakUtilization); peak > testCase.maxUtilization {
						t.Errorf("peak utilization %.2f, expected at most %.2f", peak, testCase.maxUtilization)
					}
					if durations[business] >= durations[backup] || durations[backup] > 2*time.Second {
						t.Errorf("the last flows moved after %v by priority, expected priority %d first and all within 2s", durations, business)
					}
				})
			}
		}
	}
}

func TestLateCountersDoNotOverloadATrunk(t *testing.T) {
	for _, readInterval := range []time.Duration{100 * time.Millisecond, 250 * time.Millisecond, 450 * time.Millisecond} {
		n := newNetwork(t, 4, computeSteepDelay, [2]units.Rate{45 * units.Mbit, 170 * units.Mbit})
		n.readInterval = readInterval
		durations := n.failUplink()
		if peak := max(n.trunks[1].peakUtilization, n.trunks[2].peakUtilization); peak > 1 || durations[business] > 2*time.Second {
			t.Errorf("counters every %v: peak utilization %.2f and moves after %v, expected at most 1, and 2s for priority %d",
				readInterval, peak, durations, business)
		}
	}
}

func TestExcessDemandIsRefusedLowestPriorityFirst(t *testing.T) {
	n := newNetwork(t, 4, computeSteepDelay, [2]units.Rate{55 * units.Mbit, 55 * units.Mbit})
	durations := n.failUplink()
	peak := max(n.trunks[1].peakUtilization, n.trunks[2].peakUtilization)
	if peak > 1.1 || durations[business] > time.Second || durations[backup] < time.Hour {
		t.Errorf("peak utilization %.2f and last moves after %v, expected at most 1.1, all of priority %d and not all of priority %d",
			peak, durations, business, backup)
	}
}

func TestHealthyNetworkSendsNothing(t *testing.T) {
	if n := newNetwork(t, 1, computeSteepDelay, [2]units.Rate{units.Gbit, units.Gbit}); n.requestCount+len(n.grants) > 0 {
		t.Errorf("%d requests and %d grants, expected none", n.requestCount, len(n.grants))
	}
}

func TestOneFastFlowIsGrantedAtOnce(t *testing.T) {
	n := newNetwork(t, 1, computeNoDelay, [2]units.Rate{units.Gbit, units.Gbit})
	b := n.branches[0]
	b.AddDemand(mesh.Path{Site: hubSite}, backup, wire.Demand{Uplinks: 0b100, Rate: 500 * units.Mbit, FlowCount: 1})
	n.runFor(3 * tickInterval)
	if held := b.GetGrant(n.now, hubSite); held.GetShare(backup) != 1 || held.Uplink != 2 {
		t.Errorf("grant %+v, expected all of priority %d on uplink 2", held, backup)
	}
}

func TestLargeSenderGetsARisingShare(t *testing.T) {
	n := newNetwork(t, 1, computeSteepDelay, [2]units.Rate{45 * units.Mbit, 170 * units.Mbit})
	for _, b := range n.branches {
		b.flows = b.flows[3:]
	}
	for id := range uint64(1200) {
		n.branches[0].flows = append(n.branches[0].flows, testFlow{id: 10 + id, priority: backup, rate: 100 * units.Kbit})
	}
	durations := n.failUplink()
	if peak := max(n.trunks[1].peakUtilization, n.trunks[2].peakUtilization); peak > 1.05 || durations[backup] > 2*time.Second {
		t.Errorf("peak utilization %.2f and last move after %v, expected at most 1.05 and 2s", peak, durations[backup])
	}
}

func TestOnlyAHubOfFeatureLevel5IsAsked(t *testing.T) {
	n := newNetwork(t, 1, computeNoDelay, [2]units.Rate{units.Gbit, units.Gbit})
	b := n.branches[0]
	if state := b.GetGrant(n.now, hubSite).State; state != grant.StateWaiting || !b.IsRequestDue(n.now, hubSite, backup, alternatives) {
		t.Errorf("state %d for a hub, expected that flows wait for a request", state)
	}
	if state := b.GetGrant(n.now, firstBranchSite).State; state != grant.StateAbsent || b.IsRequestDue(n.now, firstBranchSite, backup, alternatives) {
		t.Errorf("state %d for a branch, expected no grant and no request", state)
	}
	b.featureLevel = 4
	if state := b.GetGrant(n.now, hubSite).State; state != grant.StateAbsent || b.IsRequestDue(n.now, hubSite, backup, alternatives) {
		t.Errorf("state %d for a hub of feature level 4, expected no grant and no request", state)
	}
}

func TestFlowsStopWaitingForAHubThatDoesNotAnswer(t *testing.T) {
	n := newNetwork(t, 1, computeNoDelay, [2]units.Rate{units.Gbit, units.Gbit})
	n.dropsGrants, n.hasFailed = true, true
	n.runFor(600 * time.Millisecond)
	if state := n.branches[0].GetGrant(n.now, hubSite).State; state != grant.StateAbsent || n.requestCount < 2*len(n.branches) {
		t.Errorf("state %d after %d requests, expected no grant after two from each branch", state, n.requestCount)
	}
}

func TestGrantExpiresWithItsTransitAndItsOldestSample(t *testing.T) {
	for name, testCase := range map[string]struct {
		age, transitTime time.Duration
		isValid          bool
	}{
		"fresh":               {7 * time.Second, 400 * time.Millisecond, true},
		"long in transit":     {7 * time.Second, time.Second, false},
		"samples of 10 s ago": {9600 * time.Millisecond, 400 * time.Millisecond, false},
	} {
		n := newNetwork(t, 1, computeNoDelay, [2]units.Rate{units.Gbit, units.Gbit})
		b, arrivalTime := n.branches[0], n.now.Add(testCase.transitTime)
		b.AddDemand(mesh.Path{Site: hubSite}, backup, wire.Demand{Uplinks: alternatives, Rate: units.Mbit, FlowCount: 1})
		b.SendRequests(n.now)
		sent := wire.Grant{RequestTime: wire.NewTimestamp(n.now), Age: testCase.age, Uplink: 1, Level: 8 * wire.GrantLevelsPerPriority}
		b.HandleGrant(arrivalTime, hubSite, sent.Append(nil))
		held := b.GetGrant(arrivalTime, hubSite)
		if isValid := held.State == grant.StateGranted; isValid != testCase.isValid || isValid && held.OldestTime > n.now.Add(-testCase.age) {
			t.Errorf("%s: grant %+v, expected validity %t and samples from %v before the request", name, held, testCase.isValid, testCase.age)
		}
	}
}

func TestQueueOfAMinorityOfPathsIsNotTheUplinks(t *testing.T) {
	for delayedCount, expectedGrowthMs := range map[int]float64{4: 0, 20: 50} {
		meter, now := grant.NewQueueMeter(), mesh.Time(time.Hour)
		var queue grant.Queue
		for tick := range 60 {
			now = now.Add(tickInterval)
			for index := range 20 {
				transit := (1<<32)*time.Microsecond - time.Millisecond // It wraps with the queue.
				if tick >= 55 && index < delayedCount {
					transit = 49 * time.Millisecond
				}
				sample := mesh.DataSample{StartTime: now.Add(-tickInterval), EndTime: now, DelayCount: 1, Transit: transit}
				meter.AddSample(mesh.Path{Site: firstBranchSite + mesh.SiteID(index)}, &sample)
			}
			queue = meter.Measure(now)[0]
		}
		if math.Abs(queue.GrowthMs-expectedGrowthMs) > 1 || now.Sub(queue.OldestTime) > 7*time.Second {
			t.Errorf("%d of 20 paths delayed: queue %+v, expected a growth of %v ms from samples of the last 7s", delayedCount, queue, expectedGrowthMs)
		}
	}
}

// recordHealthyPeriod varies the loads of uplinks 1 and 2 around 100 Mbit/s for 6 s. Their delays follow with slopes, in ms for each Mbit/s.
func recordHealthyPeriod(slopes [2]float64, growthMs float64) (*grant.Ramp, mesh.Time) {
	const lagTickCount = 3
	ramp, now := grant.NewRamp(1), mesh.Time(time.Hour)
	issuer := grant.NewIssuer(ramp, 0, nil)
	computeRateMbit := func(tick int) float64 { return 100 + 3*math.Sin(float64(tick)/8) }
	for tick := range 120 {
		now = now.Add(tickInterval)
		loads, queues := [mesh.MaxUplinks]grant.Load{failedUplink: {Rate: 400 * units.Mbit}}, [mesh.MaxUplinks]grant.Queue{}
		for index, slope := range slopes {
			loads[1+index].Rate = units.Rate(computeRateMbit(tick) * float64(units.Mbit))
			queues[1+index] = grant.Queue{GrowthMs: growthMs, DelayMs: slope * computeRateMbit(tick-lagTickCount), SampleCount: 100, OldestTime: now}
		}
		issuer.Tick(now, &queues)
		ramp.SetLoads(now, &loads)
	}
	return ramp, now
}

func TestFirstRoundAdmitsWhatTheSlopesShowToBeSpare(t *testing.T) {
	for name, testCase := range map[string]struct {
		slopes           [2]float64
		priority         int
		minMbit, maxMbit [2]int
	}{
		"a steep and a wide trunk": {[2]float64{0.05, 0.004}, business, [2]int{0, 120}, [2]int{10, 160}},
		"two steep trunks":         {[2]float64{0.1, 0.1}, business, [2]int{10, 10}, [2]int{30, 30}},
		"no response of any queue": {[2]float64{0, 0}, business, [2]int{10, 10}, [2]int{25, 25}},
		"bulk beside a flat queue": {[2]float64{0.05, 0}, backup, [2]int{0, 30}, [2]int{10, 60}},
	} {
		ramp, now := recordHealthyPeriod(testCase.slopes, 0)
		var admittedMbit [2]int
		for range 400 {
			if uplink, isAdmitted := ramp.ReserveCopies(now, testCase.priority, alternatives, units.Mbit); isAdmitted {
				admittedMbit[uplink-1]++
			}
		}
		for index, rateMbit := range admittedMbit {
			if rateMbit < testCase.minMbit[index] || rateMbit > testCase.maxMbit[index] {
				t.Errorf("%s: %d Mbit/s on uplink %d, expected %d to %d", name, rateMbit, 1+index, testCase.minMbit[index], testCase.maxMbit[index])
			}
		}
	}
}

func TestSteeperOfTwoEqualQueuesIsReportedAsLonger(t *testing.T) {
	for growthMs, isSteepLonger := range map[float64]bool{0.5: false, 3: true} {
		ramp, now := recordHealthyPeriod([2]float64{0.1, 0.01}, growthMs)
		steepMs, _ := ramp.GetPeakGrowth(now, 1)
		wideMs, _ := ramp.GetPeakGrowth(now, 2)
		if steepMs > wideMs+1 != isSteepLonger {
			t.Errorf("growth of %v ms: reports of %.1f and %.1f ms, expected a difference: %t", growthMs, steepMs, wideMs, isSteepLonger)
		}
	}
}

func TestRepairOnALossyUplinkLeavesTheWindowToItsAlternatives(t *testing.T) {
	const wideUplink, steepUplink = 1, 2
	countAdmitted := func(hasRepair bool) (count int) {
		ramp, now := recordHealthyPeriod([2]float64{0.002, 0.02}, 0)
		if hasRepair && !ramp.ReserveRepair(now, wideUplink, units.Mbit) {
			t.Error("repair was refused on an uplink with room")
		}
		for range 400 {
			if _, isAdmitted := ramp.ReserveCopies(now, business, mesh.UplinkSet(0).With(steepUplink, true), units.Mbit); isAdmitted {
				count++
			}
		}
		return count
	}
	if withRepair, withoutRepair := countAdmitted(true), countAdmitted(false); withRepair != withoutRepair || withRepair == 0 {
		t.Errorf("%d Mbit/s admitted beside repair on another uplink, expected %d as without it", withRepair, withoutRepair)
	}
}
