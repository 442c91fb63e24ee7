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

func TestFailoverDelayCountsFromTheTimeoutOfTheFirstTest(t *testing.T) {
	group := newFailingGroup(voice, selector.LivenessSuspect, 0)
	withService(group)
	group.Outage = selector.Outage{}
	expected := group.Paths[0].Timeout
	if timers, _ := newPlanner().Step(now, *group); timers.ReachableTime != now.Add(expected) {
		t.Errorf("reachable for %v after the suspicion, expected %v", timers.ReachableTime.Sub(now), expected)
	}
}
