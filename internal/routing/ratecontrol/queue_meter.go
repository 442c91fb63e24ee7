package ratecontrol

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// deviationGain is the weight of one period in the mean deviation.
const deviationGain = 0.2

// queueMeter measures the queue of the inbound direction of a path from its one-way delay. The zero value has seen no packet.
type queueMeter struct {
	baseline   windowedMinimum
	floor      windowedMinimum // of period.standingTransit
	smoothed   smoothedTransit
	deviation  time.Duration // of one packet's delay
	queueDelay time.Duration // a lower bound, in the latest period
	noise      time.Duration // the change of queueDelay that jitter can explain

	delayedTime      mesh.Time     // the end of the latest period above onsetDelay
	delayedCount     int           // the consecutive periods above onsetDelay
	standingDuration time.Duration // for which the queue has exceeded onsetDelay
}

// updateQueueDelay returns the change of the queue delay that jitter can explain.
func (m *queueMeter) updateQueueDelay(latest period, probeFloor *windowedMinimum, toleratedDelay time.Duration) (noise time.Duration) {
	if latest.delayCount == 0 {
		m.queueDelay, m.delayedCount = 0, 0
		return 0
	}
	if m.baseline.isExpired(latest.endTime) {
		m.deviation, m.smoothed = latest.deviation, smoothedTransit{}
	}
	m.deviation += scaleDuration(latest.deviation-m.deviation, deviationGain)
	// The minimum of a few hundred means is about three standard errors below their expectation.
	standardError := scaleDuration(m.deviation, 1/math.Sqrt(latest.delayCount))
	m.baseline.addSample(latest.endTime, latest.meanTransit.add(3*standardError))
	// The margin of one short period would hide a queue of that size on a thin path with much jitter.
	m.smoothed.addSamples(latest.meanTransit, latest.delayCount)
	m.baseline.addSample(latest.endTime, m.smoothed.mean.add(scaleDuration(m.deviation, 2/math.Sqrt(m.smoothed.count))))
	excess := m.baseline.getExcess(latest.meanTransit)
	if probeFloor.hasSamples(latest.endTime) {
		excess = max(excess, probeFloor.getExcess(latest.meanTransit)-3*m.deviation)
	}
	m.queueDelay = max(excess-standardError/2, 0)
	if latest.standingTransit != 0 {
		m.queueDelay = min(m.queueDelay, m.updateStandingDelay(latest, probeFloor))
	}
	m.delayedCount++
	m.standingDuration += latest.duration
	if m.queueDelay <= onsetDelay+toleratedDelay {
		m.standingDuration = 0
	}
	if m.queueDelay <= onsetDelay+toleratedDelay+standardError {
		m.delayedCount = 0
	} else {
		m.delayedTime = latest.endTime
	}
	return time.Millisecond + 4*standardError
}

// updateStandingDelay returns the queue that all of the latest packets met. Stalls of a host or a link raise only the mean.
func (m *queueMeter) updateStandingDelay(latest period, probeFloor *windowedMinimum) time.Duration {
	m.floor.addSample(latest.endTime, latest.standingTransit)
	excess := m.floor.getExcess(latest.standingTransit)
	if probeFloor.hasSamples(latest.endTime) {
		excess = max(excess, probeFloor.getExcess(latest.standingTransit))
	}
	return excess
}

// resetBaselines takes the present delay as that of empty queues. probeFloor may be nil.
func (m *queueMeter) resetBaselines(probeFloor *windowedMinimum) {
	m.baseline, m.floor = windowedMinimum{}, windowedMinimum{}
	m.queueDelay, m.delayedCount, m.standingDuration = 0, 0, 0
	if probeFloor != nil {
		*probeFloor = windowedMinimum{}
	}
}
