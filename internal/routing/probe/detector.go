package probe

import (
	"cmp"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// State is whether a path or an uplink delivers.
type State uint8

const (
	// StateUnknown means that no probe has been answered or has timed out yet.
	StateUnknown State = iota
	// StateAlive means that no test has timed out since the last round trip.
	StateAlive
	// StateDown means that a few requests went unanswered. A step in delay causes that too, so it does not override the dwell time.
	StateDown
	// StateFailed means that the loss meets the promise's definition of a failure (P5). It overrides the dwell time.
	StateFailed
)

func (s State) String() string { return [...]string{"unknown", "alive", "down", "failed"}[s] }

const (
	// failureRequestCount unanswered requests are necessary for StateFailed. A path that
	// delivers half of its round trips loses that many in a row once in a million tests.
	failureRequestCount = 20
	// confirmationRequestCount renew that verdict. No scheduled probe has been answered since either.
	confirmationRequestCount = lossyDownRequestCount
	// failureSilence is the time without a possible round trip that no timeout can tell from loss (P5).
	failureSilence = 1100 * time.Millisecond
	// maxFailureAge is how long StateFailed justifies a move. The move must take effect within 3 s of the loss (P5).
	maxFailureAge = 1500 * time.Millisecond
	// maxDownTimeout bounds the wait for StateDown. A round trip of many seconds, which may be outdated, would exceed a failover's 3 s.
	maxDownTimeout = 2 * time.Second
	// The requests after those for StateDown leave in bursts of burstSize, burstInterval apart, so that they span a short outage.
	burstSize     = 4
	burstInterval = 70 * time.Millisecond
	// maxBurstsDuration is the time that all bursts of a test take.
	maxBurstsDuration = failureRequestCount / burstSize * burstInterval
	// minBurstInterval applies to a test that is short of time. Its bursts still span the 100 ms of loss that P5 calls a failure.
	minBurstInterval = 25 * time.Millisecond
	// downLeadTime is by how much StateDown precedes limits.deadline, so that an offer can be stored in between.
	downLeadTime = 300 * time.Millisecond
)

// detector is the state machine that decides whether a path, or an uplink with all its paths, delivers.
//
//	any state ─ a miss or a demand ───────────────────────────▶ a test runs
//	Unknown, Alive ─ downCount requests time out ─────────────▶ Down
//	Down ─ failureRequestCount time out, over failureSilence ─▶ Failed
//	any state ─ a round trip that began during the test ──────▶ Alive
//
// It sends nothing and reads no clock: the caller sends a request whenever one is due. The zero value is in StateUnknown.
type detector struct {
	state             State
	lastRoundTripTime mesh.Time // the start of the last completed round trip
	suspicionTime     mesh.Time // only a round trip that begins after it ends a test or an outage
	failureTime       mesh.Time // when the state last became StateFailed
	test              test
}

// test is a sequence of requests that the first answer ends. The zero value is inactive.
type test struct {
	cause
	startTime       mesh.Time // of the first request, once that has been sent
	downRequestTime mesh.Time // of request number downCount
	lastRequestTime mesh.Time
	requestCount    int
	isDemanded      bool // for a cause other than a miss
}

// cause is why a test runs. The zero value is a demand for a recent round trip.
type cause struct {
	isMiss bool
	// silenceTime is when the first missing inbound packet was due. It is 0 if packets are arriving.
	silenceTime mesh.Time
	// announcedTime is when the remote site had promised to send a probe, or 0. Silence before it may be no loss.
	announcedTime mesh.Time
	// outageTime is the start of an earlier test that no round trip has followed, or 0.
	outageTime mesh.Time
}

// limits holds what a detector needs to know about its path.
type limits struct {
	timeout        time.Duration // of one request
	spikeTolerance time.Duration // the rise in one-way delay that must not cause StateDown
	downCount      int
	isEager        bool // the requests for StateDown leave at once, and not only when the first has timed out
	mayFail        bool // otherwise the test ends at StateDown
	// minFailureAge is the least age of a test at StateFailed, for a path whose round-trip time may be far above timeout.
	minFailureAge time.Duration
	// minFailureTime is the earliest time of StateFailed.
	minFailureTime mesh.Time
	// deadline is when flows need StateFailed, or 0. It ends every wait for a delayed answer, and the
	// requests leave early enough to time out by then. It reduces neither their number nor their timeout.
	deadline mesh.Time
}

// capAtDeadline returns instant, or the time leadTime before the deadline if that is earlier.
func (l *limits) capAtDeadline(instant mesh.Time, leadTime time.Duration) mesh.Time {
	if l.deadline == 0 {
		return instant
	}
	return min(instant, l.deadline.Add(-leadTime))
}

func (d *detector) isTesting() bool { return d.test.startTime != 0 }

// startTest starts a test that only a round trip begun after suspicionTime passes. A running test only adopts a miss and a silence.
func (d *detector) startTest(now, suspicionTime mesh.Time, testCause cause) {
	if d.isTesting() {
		d.test.isMiss, d.test.isDemanded = d.test.isMiss || testCause.isMiss, d.test.isDemanded || !testCause.isMiss
		if d.test.silenceTime == 0 && testCause.silenceTime != 0 {
			d.test.silenceTime, d.test.announcedTime = testCause.silenceTime, testCause.announcedTime
		}
		return
	}
	if d.state < StateDown {
		d.suspicionTime = suspicionTime
	}
	d.test = test{cause: testCause, startTime: now, isDemanded: !testCause.isMiss}
}

// getRequestTime returns when the next request is due, or mesh.Never.
func (d *detector) getRequestTime(l limits) mesh.Time {
	t := &d.test
	// Waiting for an answer saves requests, but not in a lasting outage, nor if a slow path in use leaves no time for it.
	isSlow := l.mayFail && t.isMiss && l.timeout > 2*initialTimeout
	mayWait := t.outageTime == 0 && !isSlow
	switch {
	case !d.isTesting(), t.requestCount >= l.downCount && !l.mayFail:
		return mesh.Never
	case t.requestCount == 0:
		return t.startTime
	case mayWait && (t.requestCount == l.downCount || t.requestCount == 1 && !l.isEager):
		return l.capAtDeadline(t.lastRequestTime.Add(min(l.timeout, initialTimeout)), l.timeout+maxBurstsDuration)
	case t.requestCount < l.downCount:
		return t.lastRequestTime
	}
	// The last request leaves one timeout before the failure, because an answer to an earlier one makes the rest unnecessary.
	lastTime := t.computeFailureTime(l).Add(-l.timeout)
	if t.requestCount >= t.getFailureCount() {
		return mesh.Never
	}
	if t.requestCount%burstSize != 0 {
		return t.lastRequestTime
	}
	remainingDuration := time.Duration((t.getFailureCount()-t.requestCount-1)/burstSize) * burstInterval
	requestTime := max(t.lastRequestTime.Add(burstInterval), lastTime.Add(-remainingDuration))
	return max(t.lastRequestTime.Add(minBurstInterval), l.capAtDeadline(requestTime, l.timeout+remainingDuration))
}

func (d *detector) recordRequest(now mesh.Time, l limits) {
	t := &d.test
	if t.requestCount == 0 {
		t.startTime = now
	}
	t.requestCount++
	t.lastRequestTime = now
	if t.requestCount <= l.downCount {
		t.downRequestTime = now
	}
}

// advance makes the transition that is due at now, and returns when the next may be.
func (d *detector) advance(now mesh.Time, l limits) mesh.Time {
	t := &d.test
	if !d.isTesting() || t.requestCount < l.downCount {
		return mesh.Never
	}
	downTime := t.computeDownTime(l)
	downTime = min(downTime, max(l.capAtDeadline(downTime, downLeadTime), t.downRequestTime.Add(initialTimeout)))
	if now < downTime {
		return downTime
	}
	d.state = max(d.state, StateDown)
	if !l.mayFail {
		d.test = test{}
		return mesh.Never
	}
	if t.requestCount < t.getFailureCount() {
		return mesh.Never
	}
	failureTime := max(t.computeEndTime(l), l.capAtDeadline(l.minFailureTime, 0))
	if now < failureTime {
		return failureTime
	}
	d.state, d.failureTime, d.test = StateFailed, now, test{}
	return mesh.Never
}

// computeDownTime returns when neither chance nor a spike in delay explains the missing packets.
func (t *test) computeDownTime(l limits) mesh.Time {
	l.timeout = min(l.timeout, maxDownTimeout)
	// The first missing packet may have been lost at random, so the answers must be late too.
	downTime := max(t.downRequestTime.Add(l.timeout), t.startTime.Add(l.timeout+l.spikeTolerance/2))
	if t.silenceTime != 0 {
		return max(downTime, t.silenceTime.Add(l.spikeTolerance))
	}
	return max(downTime, t.startTime.Add(l.timeout+3*l.spikeTolerance/2)) // Both directions may have a spike.
}

// computeEndTime returns when a test that has sent all its requests has shown a failure.
func (t *test) computeEndTime(l limits) mesh.Time {
	return max(t.lastRequestTime.Add(l.timeout), t.computeFailureTime(l))
}

// computeFailureTime returns when the missing packets show a silence of failureSilence.
func (t *test) computeFailureTime(l limits) mesh.Time {
	startTime := cmp.Or(t.outageTime, t.startTime)
	failureTime := startTime.Add(l.timeout + failureSilence)
	if t.silenceTime != 0 && t.announcedTime != 0 {
		failureTime = min(failureTime, max(t.silenceTime, t.announcedTime).Add(failureSilence))
	}
	return l.capAtDeadline(max(failureTime, startTime.Add(l.minFailureAge)), 0)
}

// recordArrival notes an inbound packet. It shows nothing about the outbound direction.
func (d *detector) recordArrival() { d.test.silenceTime = 0 }

// recordRoundTrip notes a completed round trip that began between startTime and latestStartTime.
func (d *detector) recordRoundTrip(startTime, latestStartTime mesh.Time) {
	if latestStartTime > d.suspicionTime || d.lastRoundTripTime == 0 {
		d.state, d.test = StateAlive, test{}
	}
	d.lastRoundTripTime = max(d.lastRoundTripTime, startTime)
}

// markDown sets StateDown without a test, because a risk group of the path is down.
func (d *detector) markDown(now mesh.Time) {
	if d.state < StateDown && !d.isTesting() {
		d.state, d.suspicionTime = StateDown, now
	}
}

// discardEvidence ends the test and revokes StateFailed, because the unanswered requests no longer show loss.
func (d *detector) discardEvidence() {
	d.state, d.test = min(d.state, StateDown), test{}
}

// postpone delays every timeout of the test by duration.
func (d *detector) postpone(duration time.Duration) {
	t := &d.test
	for _, eventTime := range [...]*mesh.Time{&t.startTime, &t.silenceTime, &t.downRequestTime, &t.lastRequestTime} {
		if *eventTime != 0 {
			*eventTime = eventTime.Add(duration)
		}
	}
}

// getFailureCount returns the number of unanswered requests that StateFailed needs.
func (t *test) getFailureCount() int {
	if t.outageTime != 0 {
		return confirmationRequestCount
	}
	return failureRequestCount
}
