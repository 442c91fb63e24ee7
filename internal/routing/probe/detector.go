package probe

import (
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
	// maxDownTimeout bounds the wait for StateDown. A round trip of many seconds, which may be outdated, would exceed a failover's 3 s.
	maxDownTimeout = 2 * time.Second
	// downLeadTime is by how much StateDown precedes limits.deadline, so that a target can be tested in between.
	downLeadTime = 300 * time.Millisecond
)

// detector is the state machine that decides whether a path, or an uplink with all its paths, delivers.
//
//	any state ─ a miss or a demand ────────────────────────────────▶ a test runs
//	Unknown, Alive ─ downCount requests time out ──────────────────▶ Down
//	Down ─ failureRequestCount time out, and the deadline passes ──▶ Failed
//	any state ─ a round trip that began during the test ───────────▶ Alive
//
// It sends nothing and reads no clock: the caller sends a request whenever one is due. The zero value is in StateUnknown.
type detector struct {
	state             State
	lastRoundTripTime mesh.Time // the start of the last completed round trip
	suspicionTime     mesh.Time // only a round trip that begins after it ends a test or an outage
	test              test
	verdict           verdict
}

// test is a sequence of requests that the first answer ends. The zero value is inactive.
type test struct {
	cause
	startTime       mesh.Time // of the first request, once that has been sent
	downRequestTime mesh.Time // of request number downCount
	lastRequestTime mesh.Time
	requestCount    int
	isDemanded      bool // for a cause other than a miss
	isReported      bool // as a Suspicion
}

// cause is why a test runs. The zero value is a demand for a recent round trip.
type cause struct {
	isMiss bool
	// silenceTime is when the first missing inbound packet was due. It is 0 if packets are arriving.
	silenceTime mesh.Time
}

// limits holds what a detector needs to know about its path.
type limits struct {
	timeout        time.Duration // of one request
	spikeTolerance time.Duration // the rise in one-way delay that must not cause StateDown
	downCount      int
	isEager        bool // the requests for StateDown leave at once, and not only when the first has timed out
	// deadline is when flows need StateFailed. If it is 0, the test ends at StateDown. It ends every wait for a delayed
	// answer, and the requests leave early enough to time out by then. It reduces neither their number nor their timeout.
	deadline mesh.Time
	// earlyTime is when the requests must have timed out for Monitor.HasStreamFailed, or 0.
	earlyTime mesh.Time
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
			d.test.silenceTime = testCause.silenceTime
		}
		return
	}
	if d.state < StateDown {
		d.suspicionTime = suspicionTime
	}
	if d.verdict.expiryTime != 0 { // Only new requests renew a verdict.
		d.verdict.requestTimes = d.verdict.requestTimes[:0]
	}
	d.test = test{cause: testCause, startTime: now, isDemanded: !testCause.isMiss}
}

// getRequestTime returns when the next request is due, or mesh.Never.
func (d *detector) getRequestTime(l limits) mesh.Time {
	t := &d.test
	isWaiting := t.requestCount == l.downCount || t.requestCount == 1 && !l.isEager
	switch {
	case !d.isTesting(), t.requestCount >= l.downCount && l.deadline == 0:
		return mesh.Never
	case t.requestCount == 0:
		return t.startTime
	case isWaiting: // An answer would make the other requests unnecessary.
		return l.capAtDeadline(t.lastRequestTime.Add(min(l.timeout, initialTimeout)), l.timeout+requestLeadTime)
	case t.requestCount < l.downCount:
		return t.lastRequestTime
	}
	return d.verdict.getRequestTime(l)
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
	if l.deadline != 0 {
		d.verdict.requestTimes = append(d.verdict.requestTimes, now)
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
	if l.deadline == 0 {
		d.test = test{}
		return mesh.Never
	}
	if failureTime := d.verdict.getFailureTime(l); now < failureTime {
		return failureTime
	}
	d.markFailed(now.Add(verdictLifetime))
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

// recordArrival notes an inbound packet. It shows nothing about the outbound direction.
func (d *detector) recordArrival() { d.test.silenceTime = 0 }

// recordRoundTrip notes a completed round trip that began between startTime and latestStartTime.
func (d *detector) recordRoundTrip(startTime, latestStartTime mesh.Time) {
	if latestStartTime > d.suspicionTime || d.lastRoundTripTime == 0 {
		d.state, d.test, d.verdict.expiryTime = StateAlive, test{}, 0
	}
	d.verdict.forgetRequestsBefore(latestStartTime)
	d.lastRoundTripTime = max(d.lastRoundTripTime, startTime)
}

// markDown sets StateDown without a test, because a risk group of the path is down.
func (d *detector) markDown(now mesh.Time) {
	if d.state < StateDown && !d.isTesting() {
		d.state, d.suspicionTime = StateDown, now
	}
}

// markFailed sets StateFailed, which justifies a move until expiryTime.
func (d *detector) markFailed(expiryTime mesh.Time) {
	d.state, d.test, d.verdict = StateFailed, test{}, verdict{expiryTime: expiryTime}
}

// discardEvidence ends the test and revokes StateFailed, because the unanswered requests no longer show loss.
func (d *detector) discardEvidence() {
	d.state, d.test, d.verdict = min(d.state, StateDown), test{}, verdict{}
}

// postpone delays every timeout of the test by duration.
func (d *detector) postpone(duration time.Duration) {
	t := &d.test
	for _, eventTime := range [...]*mesh.Time{&t.startTime, &t.silenceTime, &t.downRequestTime, &t.lastRequestTime} {
		if *eventTime != 0 {
			*eventTime = eventTime.Add(duration)
		}
	}
	for index, requestTime := range d.verdict.requestTimes {
		d.verdict.requestTimes[index] = requestTime.Add(duration)
	}
}
