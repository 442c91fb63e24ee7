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
	// deviationPerJitter converts the mean absolute difference of independent normal samples to their standard deviation.
	deviationPerJitter = math.SqrtPi / 2
)

// period describes the data packets that arrived on a path in consecutive samples.
type period struct {
	endTime     mesh.Time
	duration    time.Duration
	packetCount float64 // sent on the path
	lossCount           // of the path, or of its risk group
	delayCount  float64
	meanTransit transitTime   // meaningful if delayCount is positive, as is deviation
	deviation   time.Duration // of one packet's delay
	// standingTransit is that of the latest sample, or 0 if the data plane has none.
	standingTransit transitTime
}

// periodCounter joins a path's samples into periods. The zero value has none.
type periodCounter struct {
	current period
	// silenceEndTime is the end of the first sample with packets after a silence.
	silenceEndTime mesh.Time
}

// addSample returns the period that sample completes, if any.
func (c *periodCounter) addSample(sample mesh.DataSample) (result period, isComplete bool) {
	current := &c.current
	// A long sample follows a stall of the local site, whose sockets may have overflowed.
	if sample.StartTime != current.endTime || current.duration+sample.EndTime.Sub(sample.StartTime) > 2*maxPeriod+controlInterval {
		*current, c.silenceEndTime = period{}, sample.EndTime
	}
	// The first packets after a silence reveal the loss of an outage, which is no congestion.
	if sample.StartTime <= c.silenceEndTime {
		sample.LostCount = 0
		if sample.ReceivedCount == 0 {
			*current, c.silenceEndTime = period{}, sample.EndTime
			return period{}, false
		}
	}
	current.addSample(sample)
	receivedCount := current.packetCount - current.lostCount
	if receivedCount <= 0 || current.duration < minStepInterval || receivedCount < minPeriodPacketCount && current.duration < maxPeriod {
		return period{}, false
	}
	result, *current = *current, period{endTime: sample.EndTime}
	result.expectedCount = max(result.packetCount, receivedCount)
	return result, true
}

func (p *period) addSample(sample mesh.DataSample) {
	p.endTime, p.duration = sample.EndTime, p.duration+sample.EndTime.Sub(sample.StartTime)
	p.packetCount += float64(sample.ReceivedCount + sample.LostCount)
	p.lostCount += float64(sample.LostCount)
	if sample.DelayCount > 0 {
		p.delayCount, p.standingTransit = p.delayCount+float64(sample.DelayCount), transitTime(sample.StandingTransit)
		weight := float64(sample.DelayCount) / p.delayCount
		p.meanTransit = p.meanTransit.add(scaleDuration(transitTime(sample.Transit).sub(p.meanTransit), weight))
		p.deviation += scaleDuration(scaleDuration(sample.Jitter, deviationPerJitter)-p.deviation, weight)
	}
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
