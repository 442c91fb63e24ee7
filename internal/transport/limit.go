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
)

// backoff spaces attempts exponentially. The zero value permits an attempt at once.
type backoff struct {
	nextTime     mesh.Time
	attemptCount int
}

// tryAttempt reports whether an attempt is due, and if so records it.
func (b *backoff) tryAttempt(now mesh.Time) bool {
	if now < b.nextTime {
		return false
	}
	b.nextTime = now.Add(minRetryInterval << min(b.attemptCount, maxRetryDoublings))
	b.attemptCount++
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
