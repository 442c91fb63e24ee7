package probe

import (
	"fmt"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// The limits of P5, which are stated here so that no change of a constant can weaken the tests.
const (
	promisedRequestCount = 20
	promisedSilence      = 1100 * time.Millisecond
)

const startTime = mesh.Time(time.Hour)

var pathLimits = limits{
	timeout: 60 * time.Millisecond, spikeTolerance: spikeTolerance, downCount: downRequestCount, deadline: startTime.Add(mesh.FailureTimeout),
}

// detectorRun drives a detector whose requests are never answered, and records its requests and transitions.
type detectorRun struct {
	detector
	limits          limits
	now             mesh.Time
	requestTimes    []mesh.Time
	transitionTimes map[State]mesh.Time
}

// newDetectorRun returns a run at startTime whose detector reached state by its own transitions. No test is running.
func newDetectorRun(state State, l limits) *detectorRun {
	r := &detectorRun{now: startTime.Add(-time.Minute), limits: pathLimits, transitionTimes: map[State]mesh.Time{}}
	if state != StateUnknown {
		r.recordRoundTrip(r.now, r.now)
	}
	if state >= StateDown {
		r.limits.deadline = map[State]mesh.Time{StateFailed: r.now}[state]
		r.startTest(r.now, r.now, cause{})
	}
	r.runUntil(startTime)
	return &detectorRun{detector: r.detector, limits: l, now: startTime, transitionTimes: map[State]mesh.Time{}}
}

// runUntil wakes the detector only at the deadlines that it returns.
func (r *detectorRun) runUntil(endTime mesh.Time) {
	for r.now <= endTime {
		r.now = r.advanceOnce()
	}
	r.now = endTime
}

func (r *detectorRun) advanceOnce() (deadline mesh.Time) {
	for r.getRequestTime(r.limits) <= r.now {
		r.recordRequest(r.now, r.limits)
		r.requestTimes = append(r.requestTimes, r.now)
	}
	previous := r.state
	deadline = r.advance(r.now, r.limits)
	if r.state != previous {
		r.transitionTimes[r.state] = r.now
	}
	return min(deadline, r.getRequestTime(r.limits))
}

func (r *detectorRun) runFor(duration time.Duration) { r.runUntil(r.now.Add(duration)) }

func (r *detectorRun) startMissTest() {
	r.startTest(r.now, r.now, cause{isMiss: true, silenceTime: r.now})
	r.runFor(time.Millisecond)
}

func TestDetectorTransitions(t *testing.T) {
	type statesByInitial [StateFailed + 1]State
	unchanged := statesByInitial{StateUnknown, StateAlive, StateDown, StateFailed}
	for name, testCase := range map[string]struct {
		apply           func(r *detectorRun)
		expectedStates  statesByInitial
		expectedTesting bool
	}{
		"no event": {apply: func(r *detectorRun) { r.runFor(time.Hour) }, expectedStates: unchanged},
		"miss":     {apply: (*detectorRun).startMissTest, expectedStates: unchanged, expectedTesting: true},
		"round trip without a test": {
			apply:          func(r *detectorRun) { r.recordRoundTrip(r.now, r.now) },
			expectedStates: statesByInitial{StateAlive, StateAlive, StateAlive, StateAlive},
		},
		"round trip that began during the test": {
			apply:          func(r *detectorRun) { r.startMissTest(); r.recordRoundTrip(r.now, r.now); r.runFor(time.Minute) },
			expectedStates: statesByInitial{StateAlive, StateAlive, StateAlive, StateAlive},
		},
		"round trip that began before every suspicion": {
			apply: func(r *detectorRun) {
				r.startMissTest()
				r.recordRoundTrip(startTime.Add(-time.Minute), startTime.Add(-time.Minute))
				r.runFor(time.Minute)
			},
			expectedStates: statesByInitial{StateAlive, StateFailed, StateFailed, StateFailed},
		},
		"inbound packets without a round trip": {
			apply:          func(r *detectorRun) { r.startMissTest(); r.recordArrival(); r.runFor(time.Minute) },
			expectedStates: statesByInitial{StateFailed, StateFailed, StateFailed, StateFailed},
		},
		"first requests time out": {
			apply:          func(r *detectorRun) { r.startMissTest(); r.runFor(promisedSilence / 2) },
			expectedStates: statesByInitial{StateDown, StateDown, StateDown, StateFailed}, expectedTesting: true,
		},
		"all requests time out": {
			apply:          func(r *detectorRun) { r.startMissTest(); r.runFor(time.Minute) },
			expectedStates: statesByInitial{StateFailed, StateFailed, StateFailed, StateFailed},
		},
		"all requests time out without a deadline": {
			apply:          func(r *detectorRun) { r.limits.deadline = 0; r.startMissTest(); r.runFor(time.Minute) },
			expectedStates: statesByInitial{StateDown, StateDown, StateDown, StateFailed},
		},
		"risk group down": {
			apply:          func(r *detectorRun) { r.markDown(r.now) },
			expectedStates: statesByInitial{StateDown, StateDown, StateDown, StateFailed},
		},
		"risk group down during a test": {
			apply:          func(r *detectorRun) { r.startMissTest(); r.markDown(r.now) },
			expectedStates: unchanged, expectedTesting: true,
		},
		"evidence discarded": {
			apply:          func(r *detectorRun) { r.startMissTest(); r.discardEvidence(); r.runFor(time.Minute) },
			expectedStates: statesByInitial{StateUnknown, StateAlive, StateDown, StateDown},
		},
	} {
		for initial, expected := range testCase.expectedStates {
			r := newDetectorRun(State(initial), pathLimits)
			testCase.apply(r)
			if r.state != expected || r.isTesting() != testCase.expectedTesting {
				t.Errorf("%s in state %v: state %v and isTesting %t, expected %v and %t",
					name, State(initial), r.state, r.isTesting(), expected, testCase.expectedTesting)
			}
		}
	}
}

func TestFailureNeedsTwentyTimeoutsAndTheDeadline(t *testing.T) {
	for name, testCause := range map[string]cause{
		"demand": {}, "outbound miss": {isMiss: true}, "silence": {isMiss: true, silenceTime: startTime.Add(-80 * time.Millisecond)},
	} {
		for _, timeout := range []time.Duration{21 * time.Millisecond, 100 * time.Millisecond, 950 * time.Millisecond} {
			for _, variant := range []limits{{downCount: downRequestCount, isEager: true}, {downCount: lossyDownRequestCount}} {
				variant.timeout, variant.spikeTolerance, variant.deadline = timeout, spikeTolerance, pathLimits.deadline
				r := newDetectorRun(StateAlive, variant)
				r.startTest(r.now, r.now, testCause)
				r.runFor(time.Minute)

				description, failureTime := fmt.Sprintf("%s with %+v", name, variant), r.transitionTimes[StateFailed]
				if len(r.requestTimes) != promisedRequestCount || failureTime.Sub(r.requestTimes[promisedRequestCount-1]) < timeout {
					t.Errorf("%s: failed before %d of %d requests timed out", description, promisedRequestCount, len(r.requestTimes))
				}
				if failureTime != variant.deadline {
					t.Errorf("%s: failed %v after the deadline, expected 0", description, failureTime.Sub(variant.deadline))
				}
				// A path that recovers during the test must get a request to answer.
				if lastAge := failureTime.Sub(r.requestTimes[len(r.requestTimes)-1]); lastAge > timeout+requestLeadTime+time.Microsecond {
					t.Errorf("%s: last request %v before the failure, expected one timeout and %v", description, lastAge, requestLeadTime)
				}
			}
		}
	}
}

// On a slow path, the echoes of probes from before the suspicion keep arriving. They end no test, but show that the path delivers.
func TestEchoDiscardsTheRequestsBeforeIt(t *testing.T) {
	l := pathLimits
	l.deadline = startTime
	r := newDetectorRun(StateAlive, l)
	for index := range promisedRequestCount {
		r.verdict.requestTimes = append(r.verdict.requestTimes, startTime.Add(time.Duration(index-100)*slowRequestInterval))
	}
	echoTime := r.verdict.requestTimes[9]
	r.startTest(r.now, r.now, cause{isMiss: true})
	r.recordRoundTrip(echoTime, echoTime+1)
	r.runFor(time.Minute)
	if r.state != StateFailed || len(r.requestTimes) != 10 {
		t.Errorf("state %v after %d more requests, expected failed after 10", r.state, len(r.requestTimes))
	}
}

func TestRenewalNeedsNewRequests(t *testing.T) {
	l := pathLimits
	l.deadline = startTime
	r := newDetectorRun(StateFailed, l)
	r.startMissTest()
	if r.verdict.expiryTime >= r.now {
		t.Errorf("the verdict was renewed before a request timed out")
	}
	r.runFor(time.Second)
	if len(r.requestTimes) != renewalRequestCount || r.verdict.expiryTime < r.now {
		t.Errorf("%d requests and a verdict that is valid for %v, expected %d and a valid one",
			len(r.requestTimes), r.verdict.expiryTime.Sub(r.now), renewalRequestCount)
	}
}

func TestDownAllowsForASpikeInDelay(t *testing.T) {
	const spike = 100 * time.Millisecond
	for name, testCase := range map[string]struct {
		cause          cause
		spikeTolerance time.Duration
		minDuration    time.Duration
		maxDuration    time.Duration
	}{
		"inbound silence":  {cause{isMiss: true, silenceTime: startTime}, spike, spike, 2 * spike},
		"outbound miss":    {cause{isMiss: true}, spike, 2 * spike, 3 * spike},
		"tolerance of 0 s": {cause{isMiss: true, silenceTime: startTime}, 0, pathLimits.timeout, pathLimits.timeout},
	} {
		l := pathLimits
		l.isEager, l.spikeTolerance = true, testCase.spikeTolerance
		r := newDetectorRun(StateAlive, l)
		r.startTest(r.now, r.now, testCase.cause)
		r.runFor(time.Second)
		if duration := r.transitionTimes[StateDown].Sub(startTime); duration < testCase.minDuration || duration > testCase.maxDuration {
			t.Errorf("%s: down after %v, expected %v to %v", name, duration, testCase.minDuration, testCase.maxDuration)
		}
	}
}

func TestFirstRequestsOfATest(t *testing.T) {
	for isEager, expectedCount := range map[bool]int{false: 1, true: pathLimits.downCount} {
		l := pathLimits
		l.isEager = isEager
		r := newDetectorRun(StateAlive, l)
		r.startMissTest()
		r.startMissTest() // A second miss must not restart the test.
		r.runUntil(startTime.Add(l.timeout - 1))
		if len(r.requestTimes) != expectedCount {
			t.Errorf("isEager %t: %d requests within the first timeout, expected %d", isEager, len(r.requestTimes), expectedCount)
		}
	}
}

func TestStallPostponesEveryTransitionByItsDuration(t *testing.T) {
	const stallDuration = 700 * time.Millisecond
	reference, stalled := newDetectorRun(StateAlive, pathLimits), newDetectorRun(StateAlive, pathLimits)
	for _, r := range []*detectorRun{reference, stalled} {
		r.startTest(r.now, r.now, cause{isMiss: true, silenceTime: r.now})
		r.runFor(time.Millisecond)
	}
	stalled.now = stalled.now.Add(stallDuration)
	stalled.postpone(stallDuration)
	stalled.limits.deadline = stalled.limits.deadline.Add(stallDuration)
	reference.runFor(time.Minute)
	stalled.runFor(time.Minute)
	for _, state := range []State{StateDown, StateFailed} {
		if delay := stalled.transitionTimes[state].Sub(reference.transitionTimes[state]); delay != stallDuration {
			t.Errorf("state %v is later by %v, expected %v", state, delay, stallDuration)
		}
	}
}

func TestDeadlineAdvancesRequestsAndOmitsNone(t *testing.T) {
	for timeout := 50 * time.Millisecond; timeout <= time.Second; timeout += 50 * time.Millisecond {
		for remainingTime := time.Millisecond; remainingTime < 3*time.Second; remainingTime += 50 * time.Millisecond {
			l := pathLimits
			l.timeout, l.deadline = timeout, startTime.Add(remainingTime)
			r := newDetectorRun(StateAlive, l)
			r.startMissTest()
			r.runFor(time.Hour)
			failureTime := r.transitionTimes[StateFailed]
			minTime := r.requestTimes[promisedRequestCount-1].Add(timeout)
			maxTime := max(l.deadline, startTime.Add(timeout+100*time.Millisecond))
			if failureTime < minTime || failureTime > maxTime || minTime.Sub(startTime) < timeout+100*time.Millisecond {
				t.Fatalf("timeout %v, deadline after %v: failure after %v, expected %v to %v",
					timeout, remainingTime, failureTime.Sub(startTime), minTime.Sub(startTime), maxTime.Sub(startTime))
			}
		}
	}
}

func TestOnlyCompletedRoundTripsKeepALongTimeout(t *testing.T) {
	shard := &Shard{}
	monitor := &Monitor{shard: shard, Peer: &Peer{}, roundTrip: 7 * time.Second, roundTripCount: 1, demand: demand{flowRate: RateFast}}
	monitor.lastRoundTripTime, monitor.inbound.arrivalTime = startTime.Add(-time.Minute), startTime
	for echoAge, expected := range map[time.Duration]time.Duration{0: monitor.Timeout(startTime), 2 * time.Second: maxDownTimeout} {
		monitor.echoArrivalTime = startTime.Add(-echoAge)
		if timeout := shard.getLimits(startTime, monitor).timeout; timeout != expected {
			t.Errorf("timeout %v at %v after the last new echo, expected %v", timeout, echoAge, expected)
		}
	}
}
