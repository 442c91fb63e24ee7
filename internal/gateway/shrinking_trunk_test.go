package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
)

// fillQueue raises the inbound delay of the uplink at index of source by factor times the elapsed time, up to depth.
func (f *fixture) fillQueue(index mesh.UplinkIndex, factor, depth time.Duration) {
	startTime := f.Now
	f.source.Impairments[index] = func(isOutbound bool) (time.Duration, bool) {
		return delayOneWay(false, min(factor*f.Now.Sub(startTime), depth))(isOutbound)
	}
}

// A trunk falls to an eighth of its rate, so its queue of 400 ms fills at once. No report of that queue reaches the owner in time.
func TestTrunkThatShrinksIsExpectedToCauseFailover(t *testing.T) {
	var violation error
	for offset := time.Duration(0); offset < 500*time.Millisecond; offset += 170 * time.Millisecond {
		f, _ := newTwoPathFixture(t, 4, 10*time.Millisecond)
		f.RunFor(offset)
		f.fillQueue(mpls, 7, 400*time.Millisecond)
		f.RunFor(3 * time.Second)
		if len(f.moves) > 0 && f.moves[0].Decision.Reason == mesh.ReasonPathFailed {
			violation = fmt.Errorf("move %+v from a path that loses no packet", f.moves[0])
		}
	}
	knownbug.ExpectFailure(t, 74, violation)
}

func TestQueueOfTwoSecondsIsExpectedToOverrideDwellTimeOfCriticalFlow(t *testing.T) {
	f, id := newDwellingFlowFixture(t, 1)
	f.fillQueue(isp, 50, 2*time.Second)
	f.RunFor(mesh.MaxFailoverTime)
	knownbug.ExpectFailure(t, 243, checkUplink(f.decisions[id].Path.Local, isp))
}
