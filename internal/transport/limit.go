package transport

import (
	"time"

	"golang.org/x/time/rate"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// minRetryInterval is the delay before the first retry of a handshake, a signal or a route discovery.
	minRetryInterval = 200 * time.Millisecond
	// maxRetryDoublings caps the retry interval at 1.6 s, which lets a site rejoin within 3 s.
	maxRetryDoublings = 3
	// The cap is busyRetryInterval after busyRequestCount sends, or while flows use the path. An idle path
	// that is probed once a second backs off fully, and one with an unacknowledged binding recovers within the second that P6 allows.
	busyRetryInterval = 400 * time.Millisecond
	busyRequestCount  = 2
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

// tryAttempt reports whether an attempt is due, and if so records it.
func (b *backoff) tryAttempt(now mesh.Time) bool {
	if b.attemptCount > 0 {
		interval := minRetryInterval << min(b.attemptCount-1, maxRetryDoublings)
		if b.servesFlows(now) || b.requestCount >= busyRequestCount {
			interval = min(interval, busyRetryInterval)
		}
		if now.Sub(b.attemptTime) < interval {
			return false
		}
	}
	*b = backoff{attemptTime: now, attemptCount: b.attemptCount + 1, flowRequestTime: b.flowRequestTime}
	return true
}

// tokenBucket is a rate limiter on the core's clock.
type tokenBucket struct{ limiter *rate.Limiter }

func newTokenBucket(tokensPerSecond rate.Limit, burst int) tokenBucket {
	return tokenBucket{limiter: rate.NewLimiter(tokensPerSecond, burst)}
}

// takeToken consumes one token if there is one.
func (b tokenBucket) takeToken(now mesh.Time) bool {
	return b.limiter.AllowN(time.Unix(0, int64(now)), 1)
}

// hasToken reports whether takeToken would succeed.
func (b tokenBucket) hasToken(now mesh.Time) bool {
	return b.limiter.TokensAt(time.Unix(0, int64(now))) >= 1
}

// isRecent reports whether eventTime is set and less than maxAge before now.
func isRecent(now, eventTime mesh.Time, maxAge time.Duration) bool {
	return eventTime != 0 && now.Sub(eventTime) < maxAge
}
