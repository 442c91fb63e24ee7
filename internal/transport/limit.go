package transport

import (
	"time"

	"golang.org/x/time/rate"

	"pathmesh.example/pathmesh/internal/mesh"
)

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
