package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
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

func TestQueueThatFillsBetweenTwoPacketsIsExpectedToOverrideDwellTime(t *testing.T) {
	failed := observeDeadline(t, func(f *fixture) { f.source.Impairments[isp] = dropOneWay(false, 0) })
	queued := observeDeadline(t, func(f *fixture) { f.growInboundDelay(1000) })
	if failed != queued || failed.uplink != mpls {
		t.Errorf("observation %+v with a failure and %+v with a queue, expected equal ones on mpls", failed, queued)
	}
	knownbug.ExpectFailure(t, 243, checkUplink(queued.uplink, isp))
}

func TestRoundTripThatGrowsDuringPauseIsExpectedToOverrideDwellTime(t *testing.T) {
	observe := func(hasFailed bool) observation {
		return observeDeadline(t, func(f *fixture) {
			f.source.IsPaused = true
			startTime := f.Now
			f.source.Impairments[isp] = func(isOutbound bool) (time.Duration, bool) {
				delay, _ := delayOneWay(true, min(f.Now.Sub(startTime), 4*time.Second))(isOutbound)
				return delay, hasFailed && isOutbound
			}
			f.RunFor(4 * time.Second)
			f.source.IsPaused = false
		})
	}
	failed, slow := observe(true), observe(false)
	if failed != slow || failed.uplink != mpls {
		t.Errorf("observation %+v with a failure and %+v with a delay, expected equal ones on mpls", failed, slow)
	}
	knownbug.ExpectFailure(t, 91, checkUplink(slow.uplink, isp))
}

func checkUplink(actual, expected mesh.UplinkIndex) error {
	if actual != expected {
		return fmt.Errorf("the flow is on uplink %d, expected %d", actual, expected)
	}
	return nil
}

// The round trip grows, the outbound direction stops, and 2 s later the inbound one does.
func TestDirectionsThatFailOneAfterTheOtherAreLeftInTime(t *testing.T) {
	observe := func(hasFailed bool) observation {
		return observeDeadline(t, func(f *fixture) {
			const baseDelay, inboundStopDelay = 340 * time.Millisecond, 2 * time.Second
			f.source.Impairments[isp] = delayOneWay(true, baseDelay)
			f.RunFor(300 * time.Millisecond)
			startTime := f.Now
			f.source.Impairments[isp] = func(isOutbound bool) (time.Duration, bool) {
				if isOutbound {
					return baseDelay + min(1000*f.Now.Sub(startTime), 2*time.Second), hasFailed
				}
				queueAge := max(0, f.Now.Sub(startTime)-inboundStopDelay)
				return min(1000*queueAge, time.Second), hasFailed && queueAge > 0
			}
		})
	}
	failed, queued := observe(true), observe(false)
	if failed != queued || failed.uplink != mpls {
		t.Errorf("observation %+v with two failures and %+v with two queues, expected equal ones on mpls", failed, queued)
	}
	knownbug.ExpectFailure(t, 243, checkUplink(queued.uplink, isp)) // The two gaps add up to the deadline.
}
