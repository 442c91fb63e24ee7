package estimator_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestDataQueueRanksOnlyPathsAcrossTheTrunkWhileItIsFresh(t *testing.T) {
	for name, testCase := range map[string]struct {
		region                 config.RegionID
		excessMs               float64
		age                    time.Duration
		minDelayMs, maxDelayMs float64
	}{
		"short queue":           {2, 6, time.Second, 1, 6},
		"no flow yields to it":  {2, 500, time.Second, 6, 10},
		"ordinary variation":    {2, 2, time.Second, 0, 0},
		"behind the same trunk": {localRegion, 6, time.Second, 0, 0},
		"expired":               {2, 6, mesh.MaxMeasurementAge, 0, 0},
	} {
		f := newFixture(1)
		l := f.addLink(mesh.Path{Site: 2}, testCase.region, 0)
		f.SetDataQueue(0, testCase.excessMs, f.now.Add(-testCase.age))
		f.Update(f.now)
		if delayMs := l.Estimate(f.now).QueueDelayMs; delayMs < testCase.minDelayMs || delayMs > testCase.maxDelayMs {
			t.Errorf("%s: queue delay %v ms, expected %v to %v", name, delayMs, testCase.minDelayMs, testCase.maxDelayMs)
		}
	}
}

func TestStarvedClassOfOnePathCountsAsItsQueue(t *testing.T) {
	f := newFixture(1)
	links := f.addPeers(dataRate, 0, 2, 3, 4, 5)
	f.runFor(mesh.MaxMeasurementAge)
	for count, expectedMs := range []float64{0, 60} { // One comparison may be chance.
		links[0].SetBypassedQueue(f.now, 60*time.Millisecond, 0)
		f.runFor(200 * time.Millisecond)
		if starvedMs, otherMs := links[0].Estimate(f.now).QueueDelayMs, links[1].Estimate(f.now).QueueDelayMs; starvedMs != expectedMs || otherMs != 0 {
			t.Errorf("queues of %v and %v ms after %d comparisons, expected %v and 0", starvedMs, otherMs, count+1, expectedMs)
		}
	}
	if f.runFor(mesh.MaxMeasurementAge); links[0].Estimate(f.now).QueueDelayMs != 0 {
		t.Errorf("queue of %v ms, expected none after the window", links[0].Estimate(f.now).QueueDelayMs)
	}
}

func TestHubDoesNotTakeItsOwnLatenessForAQueue(t *testing.T) {
	const uplinkCount, hostDelay, queueDelay = 3, 15 * time.Millisecond, 30 * time.Millisecond
	for name, testCase := range map[string]struct {
		hasManyPeers     bool
		hostDelay        time.Duration
		fullTrunks       mesh.UplinkSet
		expectedGrowthMs [uplinkCount]float64
	}{
		"late hub":                   {true, hostDelay, 0, [...]float64{0, 0, 0}},
		"late hub with a full trunk": {true, hostDelay, mesh.UplinkSet(0).With(1, true), [...]float64{0, 30, 0}},
		"all trunks full":            {true, 0, mesh.AllUplinks, [...]float64{30, 30, 30}},
		"branch":                     {false, hostDelay, 0, [...]float64{15, 15, 15}},
	} {
		f := newFixture(1)
		f.SetHasManyPeers(testCase.hasManyPeers)
		var addedDelays []time.Duration
		for index := range 40 * uplinkCount {
			path, region := mesh.Path{Site: mesh.SiteID(100 + index), Local: mesh.UplinkIndex(index % uplinkCount)}, localRegion+config.RegionID(index%4)
			f.addLink(path, region, 20)
			if addedDelays = append(addedDelays, testCase.hostDelay); region != localRegion && testCase.fullTrunks.Contains(path.Local) {
				addedDelays[index] += queueDelay
			}
		}
		f.runFor(mesh.MaxMeasurementAge)
		for index, l := range f.links {
			l.roundTrip += addedDelays[index]
		}
		f.runFor(time.Second)
		for uplink, expectedMs := range testCase.expectedGrowthMs {
			// The bins of the histogram are 41% wide.
			if growthMs, _ := f.GetTrunkQueue(f.now, mesh.UplinkIndex(uplink)); growthMs < 0.7*expectedMs || growthMs > 1.4*expectedMs {
				t.Errorf("%s: uplink %d has a growth of %.1f ms, expected about %v", name, uplink, growthMs, expectedMs)
			}
		}
	}
}
