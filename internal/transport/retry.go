package transport

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// minRetryInterval is the least delay before the first retry of a handshake, a signal or a route discovery.
	minRetryInterval = 200 * time.Millisecond
	// maxRetryInterval lets a site rejoin within 3 s.
	maxRetryInterval  = minRetryInterval << maxRetryDoublings
	maxRetryDoublings = 3
	// After busyRequestCount sends, the interval doubles only once, for at most maxBusyAttempts attempts.
	busyRequestCount = 2
	maxBusyAttempts  = 4
	// flowRetryInterval is the maximum while flows use the path, so that it recovers within the second that P6 allows.
	flowRetryInterval = 2 * minRetryInterval

	// handshakeDurationLifetime is how long after the last handshake the durations of the latest ones delay retries.
	handshakeDurationLifetime = 5 * time.Second
)

// backoff spaces attempts exponentially. The zero value permits an attempt at once.
type backoff struct {
	attemptTime     mesh.Time
	attemptCount    int
	requestCount    int       // since attemptTime
	flowRequestTime mesh.Time // of the last request for a path that flows use
}

// servesFlows reports whether flows are waiting for the attempts to succeed.
func (b *backoff) servesFlows(now mesh.Time) bool {
	return isRecent(now, b.flowRequestTime, pathRequestLifetime)
}

// expedite makes the next attempt due at once, if the attempts have backed off.
func (b *backoff) expedite() {
	if b.attemptCount >= maxRetryDoublings {
		b.attemptTime = 0
	}
}

// getUrgency returns mesh.Routine once the attempts are spaced so widely that waking a relay or the peer gains nothing.
func (b *backoff) getUrgency(now mesh.Time) mesh.Urgency {
	if b.attemptCount >= maxBusyAttempts && !b.servesFlows(now) {
		return mesh.Routine
	}
	return mesh.Urgent
}

// tryAttempt reports whether an attempt is due, and if so records it. firstInterval precedes the first retry.
func (b *backoff) tryAttempt(now mesh.Time, firstInterval time.Duration) bool {
	if b.attemptCount > 0 {
		interval := min(firstInterval<<min(b.attemptCount-1, maxRetryDoublings), maxRetryInterval)
		if b.servesFlows(now) {
			interval = min(interval, flowRetryInterval)
		} else if b.requestCount >= busyRequestCount && b.attemptCount < maxBusyAttempts {
			interval = min(interval, 2*firstInterval)
		}
		if now.Sub(b.attemptTime) < interval {
			return false
		}
	}
	b.attemptTime, b.attemptCount, b.requestCount = now, b.attemptCount+1, 0
	return true
}

// handshakeDurations holds the times from initiation to response of the latest handshakes, with any peers. If all
// are long, the local uplinks or the hosts are slow, and retries at the usual interval would only add to their load.
type handshakeDurations struct {
	latest     [4]time.Duration
	count      int
	recordTime mesh.Time
}

// recordDuration ignores a duration that only an outage explains.
func (d *handshakeDurations) recordDuration(now mesh.Time, duration time.Duration) {
	if duration > maxRetryInterval {
		return
	}
	d.latest[d.count%len(d.latest)], d.recordTime = duration, now
	d.count++
}

// getRetryInterval returns the delay before a first retry.
func (d *handshakeDurations) getRetryInterval(now mesh.Time) time.Duration {
	if !isRecent(now, d.recordTime, handshakeDurationLifetime) {
		return minRetryInterval
	}
	return max(minRetryInterval, 2*slices.Min(d.latest[:min(d.count, len(d.latest))]))
}
