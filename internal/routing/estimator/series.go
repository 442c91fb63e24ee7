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

// sum holds the moments of some delays.
type sum struct {
	count, total, squareTotal float32
}

func newSum(value float32) sum { return sum{1, value, value * value} }

func (s *sum) add(other sum) {
	s.count += other.count
	s.total += other.total
	s.squareTotal += other.squareTotal
}

// packetSum counts packets. total is the number of lost ones.
type packetSum struct {
	count, total float32
}

func (s *packetSum) add(other packetSum) { s.count, s.total = s.count+other.count, s.total+other.total }

// samples is an additive summary of measurements. The zero value is empty.
type samples struct {
	lossSamples
	delaySamples
}

// lossSamples is the part of samples that risk groups have too.
type lossSamples struct {
	oldestTime mesh.Time    // no sample of either part was taken earlier
	loss       [2]packetSum // by Direction
}

func (s *lossSamples) addLoss(other *lossSamples) {
	if s.oldestTime == 0 || other.oldestTime != 0 && other.oldestTime < s.oldestTime {
		s.oldestTime = other.oldestTime
	}
	s.loss[Inbound].add(other.loss[Inbound])
	s.loss[Outbound].add(other.loss[Outbound])
}

type delaySamples struct {
	roundTrip      sum
	maxRoundTripMs float32
	jitter         [2]sum // by Direction
}

func (s *delaySamples) addDelays(other *delaySamples) {
	s.roundTrip.add(other.roundTrip)
	if other.maxRoundTripMs > s.maxRoundTripMs {
		s.maxRoundTripMs = other.maxRoundTripMs
	}
	s.jitter[Inbound].add(other.jitter[Inbound])
	s.jitter[Outbound].add(other.jitter[Outbound])
}

// bucket holds the samples that became known at about startTime. They may have been taken earlier.
type bucket struct {
	startTime mesh.Time
	lossSamples
}

func (b *bucket) isExpired(now mesh.Time) bool { return now.Sub(b.oldestTime) >= WindowDuration }

// series holds the samples of a hard window (P4), in buckets that widen with age. The zero value is empty.
//
// Most samples and scans concern only loss, and series are the largest part of a gateway's memory, so the delays are stored apart.
type series struct {
	buckets []bucket       // in order of startTime
	delays  []delaySamples // indexed like buckets, and of the same capacity; nil until the first delay
}

// addLoss stores samples that became known at now, and returns the index of their bucket.
func (s *series) addLoss(now mesh.Time, added *lossSamples) (index int) {
	next := bucket{startTime: now, lossSamples: *added}
	if index = mergeBucket(s.buckets, now, &next); index >= 0 {
		return index
	}
	if len(s.buckets) == cap(s.buckets) {
		s.compact(now)
	}
	if s.buckets = append(s.buckets, next); s.delays != nil {
		s.delays = append(s.delays, delaySamples{})
	}
	return len(s.buckets) - 1
}

// addDelays stores samples that were taken from oldestTime on, and became known at now.
func (s *series) addDelays(now, oldestTime mesh.Time, added *delaySamples) {
	index := s.addLoss(now, &lossSamples{oldestTime: oldestTime})
	if s.delays == nil {
		s.delays = make([]delaySamples, len(s.buckets), cap(s.buckets))
	}
	s.delays[index].addDelays(added)
}

// mergeBucket adds next to one of the last buckets and returns its index, or -1 if none was close enough in time.
func mergeBucket(buckets []bucket, now mesh.Time, next *bucket) int {
	maxDistance := max(shortestSpan, now.Sub(next.startTime)) / bucketDivisor
	for index := len(buckets) - 1; index >= 0 && next.startTime.Sub(buckets[index].startTime) < maxDistance; index-- {
		if existing := &buckets[index]; existing.oldestTime.Sub(next.oldestTime).Abs() <= maxBucketSpread {
			existing.addLoss(&next.lossSamples)
			return index
		}
	}
	return -1
}

// compact drops and merges old buckets, and resizes the arrays so that a burst does not keep its memory.
func (s *series) compact(now mesh.Time) {
	count := 0
	for index, existing := range s.buckets {
		if existing.isExpired(now) {
			continue
		}
		if target := mergeBucket(s.buckets[:count], now, &existing); target < 0 {
			if s.buckets[count] = existing; s.delays != nil {
				s.delays[count] = s.delays[index]
			}
			count++
		} else if s.delays != nil {
			s.delays[target].addDelays(&s.delays[index])
		}
	}
	capacity := cap(s.buckets)
	if ideal := count*3/2 + 2; capacity < count*5/4+1 || capacity > ideal*5/4 {
		capacity = ideal
	}
	if s.buckets = resizeSlice(s.buckets[:count], capacity); s.delays != nil {
		s.delays = resizeSlice(s.delays[:count], capacity)
	}
}

func resizeSlice[T any](values []T, capacity int) []T {
	if cap(values) == capacity {
		return values
	}
	return append(make([]T, 0, capacity), values...)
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
			if result[span].addLoss(&existing.lossSamples); s.delays != nil {
				result[span].addDelays(&s.delays[index])
			}
		}
	}
	for span++; span < spanCount; span++ {
		result[span] = result[span-1]
	}
	return result
}
