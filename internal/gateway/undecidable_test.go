package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Each test plays two executions that the source cannot tell apart in time, of which one demands a move and the
// other forbids it. The violation in one of them is an expected failure; journal/failover-deadline.md has the arguments.

// observation is what the source knows about the path of a flow, and where the flow is.
type observation struct {
	arrivalTime, roundTripTime mesh.Time
	uplink                     mesh.UplinkIndex
}

// observeDeadline returns the observation 3 s after disturb has returned, for a flow on isp within its dwell time.
func observeDeadline(t *testing.T, disturb func(f *fixture)) observation {
	t.Helper()
	f, id := newTwoPathFixture(t, 1, 10*time.Millisecond)
	f.startDwellTime(id)
	f.RunFor(3 * time.Second)
	monitor := f.source.Prober().MonitorPath(f.decisions[id].Path)
	disturb(f)
	f.RunFor(mesh.MaxFailoverTime)
	return observation{monitor.LastArrivalTime(), monitor.LastRoundTripTime(), f.decisions[id].Path.Local}
}

// growInboundDelay raises the delay of isp by factor times the elapsed time, up to 3.5 s.
func (f *fixture) growInboundDelay(factor time.Duration) {
	startTime := f.Now
	f.source.Impairments[isp] = func(isOutbound bool) (time.Duration, bool) {
		return delayOneWay(false, min(factor*f.Now.Sub(startTime), 3500*time.Millisecond))(isOutbound)
	}
}

func TestFailureBehindLongDelayIsExpectedToMissFailover(t *testing.T) {
	observe := func(hasFailed bool) observation {
		return observeDeadline(t, func(f *fixture) {
			f.growInboundDelay(1)
			f.RunFor(8 * time.Second)
			if hasFailed {
				f.source.Impairments[isp] = dropOneWay(false, 0)
			}
		})
	}
	if failed, working := observe(true), observe(false); failed != working || working.uplink != isp {
		t.Errorf("observation %+v with the failure and %+v without, expected equal ones on isp", failed, working)
	}
}

func TestQueueThatFillsBetweenTwoPacketsIsExpectedToOverrideDwellTime(t *testing.T) {
	failed := observeDeadline(t, func(f *fixture) { f.source.Impairments[isp] = dropOneWay(false, 0) })
	queued := observeDeadline(t, func(f *fixture) { f.growInboundDelay(1000) })
	if failed != queued || failed.uplink != mpls {
		t.Errorf("observation %+v with a failure and %+v with a queue, expected equal ones on mpls", failed, queued)
	}
}
