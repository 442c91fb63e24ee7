package grant_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/grant"
	"pathmesh.example/pathmesh/internal/units"
)

// A hub's data plane is busiest just after a failure. Between its reports, the queues seemed to be empty.
func TestQueueOfTheLatestReadingAppliesUntilTheNext(t *testing.T) {
	meter, now := grant.NewQueueMeter(), mesh.Time(time.Hour)
	for tick := range 60 {
		now = now.Add(tickInterval)
		sample := mesh.DataSample{StartTime: now.Add(-tickInterval), EndTime: now, DelayCount: 1}
		if tick >= 57 {
			sample.Transit = 50 * time.Millisecond
		}
		for index := range mesh.SiteID(20) {
			meter.AddSample(mesh.Path{Site: firstBranchSite + index}, &sample)
		}
		meter.Measure(now)
	}
	const age = 300 * time.Millisecond
	if queue := meter.Measure(now.Add(age))[0]; queue.GrowthMs < 45 || queue.Age != age {
		t.Errorf("queue %+v, expected a growth of 50 ms with the age %v", queue, age)
	}
	if queue := meter.Measure(now.Add(time.Second))[0]; queue.SampleCount != 0 {
		t.Errorf("queue %+v a second after the latest reading, expected none", queue)
	}
}

// countAdmittedCopies returns how many copies of 1 Mbit/s an uplink admits 200 ms after its load has doubled, if its queue has the given age.
func countAdmittedCopies(age time.Duration) (count int) {
	ramp, now := grant.NewRamp(1), mesh.Time(time.Hour)
	issuer := grant.NewIssuer(ramp, 0, nil)
	for tick := range 65 {
		now = now.Add(tickInterval)
		loads := [mesh.MaxUplinks]grant.Load{{Rate: 100 * units.Mbit}}
		if tick >= 60 {
			loads[0].Rate *= 2
		}
		issuer.Tick(now, &[mesh.MaxUplinks]grant.Queue{{SampleCount: 100, OldestTime: now, Age: age}})
		ramp.SetLoads(now, &loads)
	}
	for ; ; count++ {
		if _, isAdmitted := ramp.ReserveCopies(now, backup, mesh.UplinkSet(0).With(0, true), units.Mbit); !isAdmitted {
			return count
		}
	}
}

func TestLoadThatNoReadingShowsYetOpensNoWindow(t *testing.T) {
	if timelyCount, lateCount := countAdmittedCopies(0), countAdmittedCopies(400*time.Millisecond); timelyCount == 0 || lateCount != 0 {
		t.Errorf("%d copies were admitted with current counters and %d with late ones, expected some and none", timelyCount, lateCount)
	}
}
