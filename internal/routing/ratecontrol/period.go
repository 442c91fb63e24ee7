package ratecontrol

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// A period ends with minPeriodPacketCount packets, so reports add at most an eighth to a path's packets, or after maxPeriod.
	minPeriodPacketCount = 8
	maxPeriod            = 500 * time.Millisecond
	// maxCounterStep is the largest change between two readings that is not a reset of the counters.
	maxCounterStep = 1 << 23
	// deviationPerJitter converts the mean absolute difference of independent normal samples to their standard deviation.
	deviationPerJitter = math.SqrtPi / 2
)

// period describes the data packets that arrived on a path between two readings of its counters.
type period struct {
	endTime     mesh.Time
	duration    time.Duration
	packetCount float64 // sent on the path
	lossCount           // of the path, or of its risk group
	delayCount  float64
	meanTransit transitTime   // meaningful if delayCount is positive, as is deviation
	deviation   time.Duration // of one packet's delay
}

// periodCounter divides a path's cumulative counters into periods.
type periodCounter struct {
	start mesh.DataCounters // the reading at the start of the period; ReadTime is 0 before the first
	// maxDeficit is the highest Expected minus Received so far. Only its growth is loss, so reordered packets count just once.
	maxDeficit uint32
}

func (c *periodCounter) discardCounters() { *c = periodCounter{} }

// addReading returns the period that counters completes, if any.
func (c *periodCounter) addReading(counters mesh.DataCounters) (result period, isComplete bool) {
	expectedCount, receivedCount := counters.Expected-c.start.Expected, counters.Received-c.start.Received
	deficit, duration := counters.Expected-counters.Received, counters.ReadTime.Sub(c.start.ReadTime)
	// The first packets after a silence reveal the loss of an outage, which is no congestion.
	if c.start.ReadTime == 0 || max(expectedCount, receivedCount) > maxCounterStep || duration > 2*maxPeriod {
		c.start, c.maxDeficit = counters, deficit
		return period{}, false
	}
	if receivedCount == 0 || duration <= 0 || receivedCount < minPeriodPacketCount && duration < maxPeriod {
		return period{}, false
	}
	lostCount := uint32(max(int32(deficit-c.maxDeficit), 0))
	result = period{
		endTime: counters.ReadTime, duration: duration,
		packetCount: float64(receivedCount) + float64(lostCount),
	}
	result.lossCount = lossCount{expectedCount: result.packetCount, lostCount: float64(lostCount)}
	if count := counters.DelayCount - c.start.DelayCount; count > 0 && count <= maxCounterStep {
		offsetSum := time.Duration(int32(counters.DelaySum-c.start.DelaySum-count*counters.LatestTransit)) * time.Microsecond
		jitter := time.Duration((counters.JitterSum-c.start.JitterSum)/count) * time.Microsecond
		latest := transitTime(time.Duration(counters.LatestTransit) * time.Microsecond)
		result.delayCount, result.meanTransit = float64(count), latest.add(offsetSum/time.Duration(count))
		result.deviation = scaleDuration(jitter, deviationPerJitter)
	}
	c.start, c.maxDeficit = counters, c.maxDeficit+lostCount
	return result, true
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
