package selector_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/routing/selector"
)

// The other path answered and stopped between two steps, so no plan had it as a target.
func TestFailoverDelayCountsFromTheLastAnswerOnAnyPath(t *testing.T) {
	const outageAge, answerAge = 2900 * time.Millisecond, 2600 * time.Millisecond
	other := newPath(isp, 30, withLiveness(selector.LivenessDown), withRoundTripAge(answerAge))
	group := newFailingGroup(voice, selector.LivenessFailed, outageAge, other)
	withService(group)
	if timers, _ := newPlanner().Step(now, *group); timers.ReachableTime < subtractAge(answerAge) {
		t.Errorf("the site counts as unreachable for %v, expected at most %v", now.Sub(timers.ReachableTime), answerAge)
	}
}

func TestFailoverDelayCountsFromAPacketThatArrivedDuringTheFirstTest(t *testing.T) {
	group := newFailingGroup(voice, selector.LivenessFailed, 2900*time.Millisecond)
	withService(group)
	current := &group.Paths[0]
	for arrivalDelay, expected := range map[time.Duration]time.Duration{current.Timeout / 2: current.Timeout / 2, time.Second: current.Timeout} {
		current.LastArrivalTime = group.StartTime.Add(arrivalDelay)
		if timers, _ := newPlanner().Step(now, *group); timers.ReachableTime != group.StartTime.Add(expected) {
			t.Errorf("arrival after %v: reachable for %v after the suspicion, expected %v", arrivalDelay, timers.ReachableTime.Sub(group.StartTime), expected)
		}
	}
}
