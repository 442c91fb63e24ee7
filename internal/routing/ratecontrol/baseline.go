package ratecontrol

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// baselineBucketDuration is half the longest memory of a baseline. Clocks that differ by 100 ppm drift 3 ms apart in that memory.
// Under rate control a queue drains much more often, so it does not become part of the baseline.
const baselineBucketDuration = 15 * time.Second

// transitTime is a one-way delay plus the offset of two clocks, in nanoseconds. Only its low transitTimeBits bits are significant.
type transitTime int64

// transitTimeBits is the largest power of two that divides both the 2^32 µs of data timestamps and the 2^38 ns of probe timestamps.
const transitTimeBits = 35

func (t transitTime) add(duration time.Duration) transitTime { return t + transitTime(duration) }

// sub returns t - other. The result is correct if its magnitude is below 17 s.
func (t transitTime) sub(other transitTime) time.Duration {
	return time.Duration((t - other) << (64 - transitTimeBits) >> (64 - transitTimeBits))
}

// maxSmoothedCount packets have a mean that is exact to about a millisecond on a cellular link.
const maxSmoothedCount = 64

// smoothedTransit is the mean transit time of about the latest maxSmoothedCount packets. The zero value has none.
type smoothedTransit struct {
	mean  transitTime
	count float64
}

func (s *smoothedTransit) addSamples(mean transitTime, count float64) {
	if s.count == 0 {
		s.mean = mean
	}
	s.count = min(s.count, maxSmoothedCount) + count
	s.mean = s.mean.add(scaleDuration(mean.sub(s.mean), count/s.count))
}

// windowedMinimum is the lowest transit time of the current and the previous bucket. The zero value has no sample.
type windowedMinimum struct {
	current, previous transitTime
	startTime         mesh.Time // of the current bucket
}

func (w *windowedMinimum) isExpired(now mesh.Time) bool {
	return w.startTime == 0 || now.Sub(w.startTime) >= 2*baselineBucketDuration
}

// hasSamples accepts a nil w.
func (w *windowedMinimum) hasSamples(now mesh.Time) bool { return w != nil && !w.isExpired(now) }

func (w *windowedMinimum) addSample(now mesh.Time, sample transitTime) {
	switch {
	case w.isExpired(now):
		*w = windowedMinimum{current: sample, previous: sample, startTime: now}
	case now.Sub(w.startTime) >= baselineBucketDuration:
		*w = windowedMinimum{current: sample, previous: w.current, startTime: now}
	case sample.sub(w.current) < 0:
		w.current = sample
	}
}

// getExcess returns by how much sample exceeds the minimum. w must have a sample.
func (w *windowedMinimum) getExcess(sample transitTime) time.Duration {
	return max(sample.sub(w.current), sample.sub(w.previous))
}
