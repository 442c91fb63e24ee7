package estimator_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

func TestLossIsBlamedOnTheSmallestGroupThatExplainsIt(t *testing.T) {
	const clean, uplink, transit = estimator.ScopeUnknown, estimator.ScopeLocalUplink, estimator.ScopeTransit
	type regions = []config.RegionID
	for name, testCase := range map[string]struct {
		lossyRegions, cleanRegions regions // of the peers with data
		// expectedScopes is the blame on a path without samples, by the region of its site. A clean path has no loss.
		expectedScopes map[config.RegionID]estimator.Scope
	}{
		"uplink":       {regions{1, 2, 3, 4}, nil, map[config.RegionID]estimator.Scope{1: uplink, 2: uplink, 9: uplink}},
		"local trunk":  {regions{2, 3, 4}, regions{1}, map[config.RegionID]estimator.Scope{1: clean, 2: transit, 9: transit}},
		"remote trunk": {regions{2, 2, 2}, regions{1, 3, 4}, map[config.RegionID]estimator.Scope{1: clean, 2: transit, 3: clean, 9: clean}},
		"remote trunk with most of the data": {
			regions{2, 2, 2, 2}, regions{3}, map[config.RegionID]estimator.Scope{1: clean, 2: transit, 3: clean, 9: clean},
		},
		"one peer":  {regions{2}, regions{1, 2, 3}, map[config.RegionID]estimator.Scope{1: clean, 2: clean, 9: clean}},
		"two peers": {regions{2, 3}, nil, map[config.RegionID]estimator.Scope{1: clean, 2: clean, 9: clean}},
		"a minority of the peers": {
			regions{1, 2, 3}, regions{1, 1, 1, 2, 2, 2, 3, 3, 3, 4, 4, 4}, map[config.RegionID]estimator.Scope{1: clean, 2: clean, 9: clean},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(1)
			lossyLinks := f.addPeers(dataRate, 5, testCase.lossyRegions...)
			cleanLinks := f.addPeers(dataRate, 0, testCase.cleanRegions...)
			f.runFor(mesh.MaxMeasurementAge)
			for region, expectedScope := range testCase.expectedScopes {
				e := f.addLink(mesh.Path{Site: 2}, region, 0).Estimate(f.now)
				if isLossy := e.Mean.LossPercent > 1; isLossy != (expectedScope != clean) || isLossy && e.LossScope != expectedScope {
					t.Errorf("new path to region %d: loss %.2f%% in scope %d, expected scope %d", region, e.Mean.LossPercent, e.LossScope, expectedScope)
				}
			}
			expectLoss(t, f, lossyLinks, 3, 10)
			expectLoss(t, f, cleanLinks, 0, 1)
			expectLoss(t, f, []*link{f.addLink(mesh.Path{Site: 2, Local: 1}, 2, 0)}, 0, 0)
		})
	}
}

func expectLoss(t *testing.T, f *fixture, links []*link, minPercent, maxPercent float64) {
	t.Helper()
	for index, l := range links {
		if e := l.Estimate(f.now); e.Mean.LossPercent < minPercent || e.Mean.LossPercent > maxPercent {
			t.Errorf("link %d: loss %.2f%% in scope %d, expected %v%% to %v%%", index, e.Mean.LossPercent, e.LossScope, minPercent, maxPercent)
		}
	}
}

func TestProbesOfManyPathsShowLossThatNoneShowsAlone(t *testing.T) {
	f := newFixture(1)
	for range 20 {
		f.addPeers(probeRate, 5, 1, 2, 3, 4, 5)
	}
	f.runFor(mesh.MaxMeasurementAge)
	for index, l := range f.links {
		if e := l.Estimate(f.now); e.Lower.LossPercent < 1 {
			t.Fatalf("link %d: lower bound %.2f%%, expected at least 1%%", index, e.Lower.LossPercent)
		}
	}
}

func TestRelayedPathInheritsFromItsUplinkAndAddsNothingToIt(t *testing.T) {
	f := newFixture(1)
	for site := range mesh.SiteID(4) {
		f.addLink(mesh.Path{Site: 10 + site, Relay: 2}, config.RegionID(1+site), dataRate).lossPercent = 20
	}
	f.runFor(5 * time.Second)
	expectLoss(t, f, []*link{f.addLink(mesh.Path{Site: 3}, 2, 0)}, 0, 0)

	f.addPeers(dataRate, 5, 1, 2, 3, 4)
	f.runFor(5 * time.Second)
	expectLoss(t, f, []*link{f.addLink(mesh.Path{Site: 4, Relay: 2}, 2, 0)}, 3, 10)
}

func TestOwnSamplesOverruleATrunkOfTheInventory(t *testing.T) {
	f := newFixture(1)
	f.addPeers(dataRate, 0, 1)
	f.addPeers(dataRate, 10, 2, 3, 4, 5, 6, 7)
	misplaced := f.addPeers(dataRate, 0, 8)
	f.runFor(mesh.MaxMeasurementAge)
	expectLoss(t, f, misplaced, 0, 0)
	expectLoss(t, f, f.addPeers(0, 0, 8), 3, 12)
}

func TestQueueDelayIsTheGrowthThatMostPathsShare(t *testing.T) {
	for name, testCase := range map[string]struct {
		delayedCount           int // of 20 paths
		duration               time.Duration
		minDelayMs, maxDelayMs float64
	}{
		"all paths":      {20, time.Second, 20, 45},
		"a minority":     {5, time.Second, 0, 0},
		"standing queue": {20, mesh.MaxMeasurementAge, 0, 0},
	} {
		f := newFixture(1)
		for range 5 {
			f.addPeers(20, 0, 2, 3, 4, 5)
		}
		f.runFor(mesh.MaxMeasurementAge)
		for _, l := range f.links[:testCase.delayedCount] {
			l.roundTrip += 30 * time.Millisecond
		}
		f.runFor(testCase.duration)
		if delayMs := f.addPeers(0, 0, 2)[0].Estimate(f.now).QueueDelayMs; delayMs < testCase.minDelayMs || delayMs > testCase.maxDelayMs {
			t.Errorf("%s: queue delay %.1f ms, expected %v to %v", name, delayMs, testCase.minDelayMs, testCase.maxDelayMs)
		}
		if delayMs := f.addPeers(0, 0, localRegion)[0].Estimate(f.now).QueueDelayMs; delayMs != 0 {
			t.Errorf("%s: queue delay %.1f ms on a path that avoids the trunk, expected 0", name, delayMs)
		}
	}
}

func TestNearlyFullUplinkCountsAsQueueing(t *testing.T) {
	for utilization, expected := range map[float64]bool{0.5: false, 0.99: true} {
		f := newFixture(1)
		l := f.addPeers(probeRate, 0, 2)[0]
		f.SetUtilization(0, utilization)
		f.runFor(time.Second)
		if delayMs := l.Estimate(f.now).QueueDelayMs; (delayMs > 0) != expected {
			t.Errorf("queue delay %v ms at utilization %v, expected a queue: %t", delayMs, utilization, expected)
		}
	}
}

func TestQueueThatProbesOvertakeCountsUntilItsSamplesExpire(t *testing.T) {
	f := newFixture(1)
	links := f.addPeers(20, 0, 2, 3, 4, 5)
	for range 2 * mesh.MaxMeasurementAge / time.Second {
		for _, l := range links {
			l.SetBypassedQueue(f.now, 30*time.Millisecond, 0)
		}
		f.runFor(time.Second)
	}
	if estimate := links[0].Estimate(f.now); estimate.QueueDelayMs < 20 || estimate.Mean.LatencyMs > 41 {
		t.Errorf("estimate %+v, expected a queue of about 30 ms beside a latency of 40 ms", estimate)
	}
	f.runFor(mesh.MaxMeasurementAge)
	if delayMs := links[0].Estimate(f.now).QueueDelayMs; delayMs != 0 {
		t.Errorf("queue delay %v ms after its last sample has expired, expected 0", delayMs)
	}
}

func TestLossIsLineFaultOnlyAtKnownLightLoad(t *testing.T) {
	for _, lossPercent := range []float64{0, 5} {
		f := newFixture(1)
		f.addPeers(dataRate, lossPercent, 1, 2, 3, 4)
		f.runFor(mesh.MaxMeasurementAge)
		for utilization, isLight := range map[float64]bool{0: false, 0.1: true, estimator.LightLoadShare: false} {
			f.SetUtilization(0, utilization)
			if hasFault := f.HasLineFault(f.now, 0); hasFault != (isLight && lossPercent > 0) {
				t.Errorf("HasLineFault is %t at a loss of %v%% and a utilization of %v", hasFault, lossPercent, utilization)
			}
		}
	}
}
