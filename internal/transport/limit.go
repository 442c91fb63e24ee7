package transport

import (
	"time"

	"golang.org/x/time/rate"

	"pathmesh.example/pathmesh/internal/mesh"
)

// tokenBucket is a rate limiter on the core's clock. The zero value is full, and allocates at its first use.
type tokenBucket struct{ limiter *rate.Limiter }

// takeToken consumes one token if there is one. The first call fixes tokensPerSecond and burst.
func (b *tokenBucket) takeToken(now mesh.Time, tokensPerSecond rate.Limit, burst int) bool {
	if b.limiter == nil {
		b.limiter = rate.NewLimiter(tokensPerSecond, burst)
	}
	return b.limiter.AllowN(time.Unix(0, int64(now)), 1)
}

// hasToken reports whether takeToken would succeed.
func (b *tokenBucket) hasToken(now mesh.Time) bool {
	return b.limiter == nil || b.limiter.TokensAt(time.Unix(0, int64(now))) >= 1
}

// isRecent reports whether eventTime is set and less than maxAge before now.
func isRecent(now, eventTime mesh.Time, maxAge time.Duration) bool {
	return eventTime != 0 && now.Sub(eventTime) < maxAge
}
