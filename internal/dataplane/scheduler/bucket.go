package scheduler

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// burstDuration is how late a timer may fire without a loss of throughput, and the most that a burst adds to the next queue.
	burstDuration = 4 * time.Millisecond
	// limitBurstDuration is that of a rate limit, whose controller would mistake the tokens that a busy host loses for a lower demand.
	limitBurstDuration = 15 * time.Millisecond
	// fullPacketSize is the wire size of a packet that fills an Ethernet frame.
	fullPacketSize = 1514
)

// tokenBucket paces bytes. A packet may overdraw it, so no size can block it. The zero value is unlimited.
type tokenBucket struct {
	rate       float64 // bytes per second
	tokens     float64
	burstSize  float64
	refillTime mesh.Time
}

func (b *tokenBucket) setRate(now mesh.Time, rate float64, burst time.Duration) {
	b.refillTokens(now)
	if b.rate == 0 {
		b.tokens = fullPacketSize
	}
	b.rate, b.burstSize = rate, max(rate*burst.Seconds(), fullPacketSize)
}

// refillTokens ignores a time before the last one, because each caller reads the clock before it takes the lock.
func (b *tokenBucket) refillTokens(now mesh.Time) {
	if now > b.refillTime {
		b.tokens, b.refillTime = min(b.tokens+b.rate*now.Sub(b.refillTime).Seconds(), b.burstSize), now
	}
}

func (b *tokenBucket) hasTokens(now mesh.Time) bool {
	if b.rate == 0 {
		return true
	}
	b.refillTokens(now)
	return b.tokens >= 0
}

func (b *tokenBucket) takeTokens(size int) {
	if b.rate != 0 {
		b.tokens -= float64(size)
	}
}

// getReadyTime returns the time from which hasTokens is true.
func (b *tokenBucket) getReadyTime() mesh.Time {
	if b.rate == 0 || b.tokens >= 0 {
		return b.refillTime
	}
	return b.refillTime.Add(time.Duration(-b.tokens/b.rate*float64(time.Second)) + time.Microsecond)
}
