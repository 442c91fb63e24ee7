package estimator

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// WindowDuration is the age at which a sample expires. The margin to mesh.MaxMeasurementAge covers cached decisions.
	WindowDuration = mesh.MaxMeasurementAge - 400*time.Millisecond

	// spanCount runs of newest samples are tested, each twice as long as the one before, up to the whole window.
	// A large change is significant in a short run, and a small one in a long run.
	spanCount    = 6
	shortestSpan = WindowDuration >> (spanCount - 1)

	// A bucket covers at most a bucketDivisor-th of its age, so that it blurs no span by more than that.
	bucketDivisor = 6
	// maxBucketSpread is how much earlier than necessary a sample may expire because it shares a bucket with an older one.
	maxBucketSpread = 600 * time.Millisecond
)

// Direction indexes the two directions of a path.
type Direction uint8

// The directions, as the local site sees them.
const (
	Inbound Direction = iota
	Outbound
)

// sum holds the moments of some values. For loss, a value is 1 for a lost packet and 0 for a delivered one.
type sum struct {
	count, total, squareTotal float32
}

func newSum(value float32) sum { return sum{1, value, value * value} }

func (s *sum) add(other sum) {
	s.count += other.count
	s.total += other.total
	s.squareTotal += other.squareTotal
}

// samples is an additive summary of measurements. The zero value is empty.
type samples struct {
	oldestTime     mesh.Time // no sample was taken earlier
	roundTrip      sum
	maxRoundTripMs float32
	jitter, loss   [2]sum // by Direction
}

func (s *samples) add(other *samples) {
	if s.oldestTime == 0 || other.oldestTime != 0 && other.oldestTime < s.oldestTime {
		s.oldestTime = other.oldestTime
	}
	s.roundTrip.add(other.roundTrip)
	s.maxRoundTripMs = max(s.maxRoundTripMs, other.maxRoundTripMs)
	for direction := range s.loss {
		s.jitter[direction].add(other.jitter[direction])
		s.loss[direction].add(other.loss[direction])
	}
}

// bucket holds the samples that became known at about startTime. They may have been taken earlier.
type bucket struct {
	startTime mesh.Time
	samples
}

func (b *bucket) isExpired(now mesh.Time) bool { return now.Sub(b.oldestTime) >= WindowDuration }

// series holds the samples of a hard window (P4), in buckets that widen with age. The zero value is empty.
type series struct {
	buckets []bucket // in order of startTime
}

// add stores samples that became known at now.
func (s *series) add(now mesh.Time, added *samples) {
	next := bucket{startTime: now, samples: *added}
	if mergeBucket(s.buckets, now, &next) {
		return
	}
	if len(s.buckets) == cap(s.buckets) {
		s.compact(now)
	}
	s.buckets = append(s.buckets, next)
}

// mergeBucket adds next to one of the last buckets, and reports whether any was close enough in time.
func mergeBucket(buckets []bucket, now mesh.Time, next *bucket) bool {
	for index := len(buckets) - 1; index >= 0; index-- {
		existing := &buckets[index]
		if next.startTime.Sub(existing.startTime) >= max(shortestSpan, now.Sub(next.startTime))/bucketDivisor {
			break
		}
		if existing.oldestTime.Sub(next.oldestTime).Abs() <= maxBucketSpread {
			existing.add(&next.samples)
			return true
		}
	}
	return false
}

// compact drops and merges old buckets, and resizes the array so that a burst does not keep its memory.
func (s *series) compact(now mesh.Time) {
	kept := s.buckets[:0]
	for _, existing := range s.buckets {
		if !existing.isExpired(now) && !mergeBucket(kept, now, &existing) {
			kept = append(kept, existing)
		}
	}
	s.buckets = kept
	if capacity := len(kept)*3/2 + 2; cap(kept) < len(kept)*5/4+1 || cap(kept) > capacity*5/4 {
		s.buckets = append(make([]bucket, 0, capacity), kept...)
	}
}

// runs holds the samples of each span, shortest first. Each includes the shorter ones.
type runs [spanCount]samples

func (r *runs) getWindow() *samples { return &r[spanCount-1] }

// sumRuns returns the samples that are younger than maxAge.
func (s *series) sumRuns(now mesh.Time, maxAge time.Duration) (result runs) {
	span := 0
	for index := len(s.buckets) - 1; index >= 0; index-- {
		existing := &s.buckets[index]
		for span < spanCount-1 && now.Sub(existing.startTime) > shortestSpan<<span {
			span++
			result[span] = result[span-1]
		}
		if now.Sub(existing.oldestTime) < maxAge {
			result[span].add(&existing.samples)
		}
	}
	for span++; span < spanCount; span++ {
		result[span] = result[span-1]
	}
	return result
}
