package main

import (
	"math"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

const (
	sampleInterval = 250 * time.Millisecond

	// The bucket timelyBucket ends at maxTimelyLateness, and each bucket ends 9% after the previous one.
	maxTimelyLateness  = 20 * time.Millisecond
	bucketsPerDoubling = 8
	timelyBucket       = 8 * bucketsPerDoubling
	maxLatenessBucket  = 2 * timelyBucket
)

// sample is what the peers observed in a period.
type sample struct {
	duration time.Duration // of a sum
	// offeredCount counts the datagrams that the cores addressed to the hub. inboundCount lacks those that a fault dropped, and has the requests.
	offeredCount, inboundCount, outboundCount int
	requestCount                              int
	answerCounts                              [maxLatenessBucket + 1]int // to those requests, by lateness
	moveCount, failoverCount                  int
	lastMoveTime                              mesh.Time
	unservedCount                             int           // peers without a session with the hub, or with a flow that has no live path
	maxLag                                    time.Duration // of the benchmark's own goroutines
}

func getSampleIndex(instant mesh.Time) int64 { return int64(instant) / int64(sampleInterval) }

// waitForNextSample returns the start of the next sample, at that time.
func waitForNextSample() mesh.Time {
	startTime := mesh.Time((getSampleIndex(clock.Read()) + 1) * int64(sampleInterval))
	time.Sleep(startTime.Sub(clock.Read()))
	return startTime
}

func (s *sample) add(other *sample) {
	s.offeredCount += other.offeredCount
	s.inboundCount += other.inboundCount
	s.outboundCount += other.outboundCount
	s.requestCount += other.requestCount
	for bucket, count := range &other.answerCounts {
		s.answerCounts[bucket] += count
	}
	s.moveCount += other.moveCount
	s.failoverCount += other.failoverCount
	s.unservedCount += other.unservedCount
	s.lastMoveTime, s.maxLag = max(s.lastMoveTime, other.lastMoveTime), max(s.maxLag, other.maxLag)
}

func (s *sample) recordAnswer(lateness time.Duration) {
	bucket := timelyBucket + math.Ceil(bucketsPerDoubling*math.Log2(float64(max(lateness, 1))/float64(maxTimelyLateness)))
	s.answerCounts[min(max(int(bucket), 0), maxLatenessBucket)]++
}

func (s *sample) countAnswers(lastBucket int) (answerCount int) {
	for _, count := range s.answerCounts[:lastBucket+1] {
		answerCount += count
	}
	return answerCount
}

// getLateFraction counts an unanswered request as late. It is NaN without requests.
func (s *sample) getLateFraction() float64 {
	return 1 - float64(s.countAnswers(timelyBucket))/float64(s.requestCount)
}

// computeLateness returns the seconds within which a fraction of the requests were answered, or +Inf if fewer were.
func (s *sample) computeLateness(fraction float64) float64 {
	for bucket := range maxLatenessBucket {
		if float64(s.countAnswers(bucket)) >= max(fraction*float64(s.requestCount), 1) {
			return maxTimelyLateness.Seconds() * math.Exp2(float64(bucket-timelyBucket)/bucketsPerDoubling)
		}
	}
	return math.Inf(1)
}

// computeBacklog returns the seconds for which the median answered request waited, or 0 if none was answered.
func (s *sample) computeBacklog() float64 {
	answerCount := s.countAnswers(maxLatenessBucket)
	if answerCount == 0 || s.requestCount == 0 {
		return 0
	}
	return s.computeLateness(float64(answerCount) / float64(s.requestCount) / 2)
}

func (s *sample) getOfferedRate() float64 { return float64(s.offeredCount) / s.duration.Seconds() }

func TestUnansweredRequestCountsAsLate(t *testing.T) {
	s := sample{requestCount: 4}
	for _, lateness := range []time.Duration{0, maxTimelyLateness, maxTimelyLateness + time.Microsecond} {
		s.recordAnswer(lateness)
	}
	if fraction, median, p99 := s.getLateFraction(), s.computeLateness(0.5), s.computeLateness(0.99); fraction != 0.5 ||
		median != maxTimelyLateness.Seconds() || !math.IsInf(p99, 1) {
		t.Errorf("late fraction %v, median %v s and p99 %v s, expected 0.5, %v and +Inf", fraction, median, p99, maxTimelyLateness)
	}
}
