package estimator_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

func TestThrottleAppliesToThePathsThatShareAnUplinkToItsSite(t *testing.T) {
	throttled := mesh.Path{Site: 2}
	for path, expected := range map[mesh.Path]estimator.Throttle{
		throttled:                      {Priority: 5, UplinkCount: 2},
		{Site: 2, Remote: 1}:           {UplinkCount: 1},
		{Site: 2, Local: 1, Remote: 1}: {},
		{Site: 3}:                      {},
	} {
		f := newFixture(1)
		l := f.addLink(path, 2, probeRate)
		f.RecordThrottle(f.now, throttled, 5)
		if actual := l.Estimate(f.now).Throttle; actual != expected {
			t.Errorf("path %v: throttle %+v, expected %+v", path, actual, expected)
		}
		if f.runFor(2 * time.Second); l.Estimate(f.now).Throttle != (estimator.Throttle{}) {
			t.Errorf("path %v: throttle %+v after 2s, expected none", path, l.Estimate(f.now).Throttle)
		}
	}
}

func TestThrottleReachesTheOtherEndWithItsAgeAndIsNotEchoed(t *testing.T) {
	const transitTime = 500 * time.Millisecond
	sender, receiver := newFixture(1), newFixture(2)
	outbound, inbound := sender.addLink(mesh.Path{Site: 2}, 2, 0), receiver.addLink(mesh.Path{Site: 1}, 2, 0)
	sender.RecordThrottle(sender.now.Add(-time.Second), mesh.Path{Site: 2}, 7)
	inbound.SetPathReports(receiver.now, receiver.now.Add(-transitTime), outbound.AppendReports(sender.now, nil, false))
	e := inbound.Estimate(receiver.now)
	if age := receiver.now.Sub(e.OldestTime); e.Throttle.Priority != 7 || e.QueueDelayMs != 0 || age != time.Second+transitTime {
		t.Errorf("estimate %+v with age %v, expected priority 7, no queue and 1.5s", e, age)
	}
	if reports := inbound.AppendReports(receiver.now, nil, false); len(reports) > 0 {
		t.Errorf("the receiver reports %+v, expected nothing", reports)
	}
}
