package ratecontrol

import "time"

// A queue that grows at some rate shows an overload of that share, which its buffer drops once it is full. So a delay that rose
// quickly, and then stays with far less loss, is a longer route. Only TCP hides the overload, and then its packet rate changes.
const (
	// maxStepLossShare is the loss, as a share of the overload that the rise implies, up to which it is a step.
	maxStepLossShare = 0.2
	// maxStepRateChange is the share by which the packet rate may differ from that before the rise.
	maxStepRateChange = 0.2
	// maxStepPeriodCount periods show a step: one that contains it, and two at the new delay.
	maxStepPeriodCount = 3
)

// delayRise describes the periods since the delay was last below every target. The zero value has seen no such period.
type delayRise struct {
	packetRate  float64 // the mean before the rise
	periodCount int
	// duration covers all periods, and growthDuration those before the latest in which the delay was steady.
	duration, growthDuration time.Duration
	packetCount              float64
	lossCount
}

// addPeriod reports whether the delay has made a step. packetRate is the mean before latest.
func (r *delayRise) addPeriod(latest period, packetRate float64, previousDelay, queueDelay, noise time.Duration) (isStep bool) {
	if queueDelay <= lowestDelayTarget {
		*r = delayRise{packetRate: packetRate}
		return false
	}
	r.periodCount, r.duration, r.packetCount = r.periodCount+1, r.duration+latest.duration, r.packetCount+latest.packetCount
	r.add(latest.lossCount)
	if (queueDelay - previousDelay).Abs() > noise {
		r.growthDuration = r.duration
		return false
	}
	if r.periodCount > maxStepPeriodCount || r.growthDuration == 0 || queueDelay <= onsetDelay {
		return false
	}
	// No packet arrives while the delay rises.
	expectedCount := r.packetRate * (r.duration - queueDelay).Seconds()
	counted := lossCount{expectedCount: expectedCount, lostCount: r.packetCount}
	isRateSteady := counted.getBound(-1) < 1+maxStepRateChange && counted.getBound(1) > 1-maxStepRateChange
	return isRateSteady && r.getBound(-0.5) < maxStepLossShare*queueDelay.Seconds()/r.growthDuration.Seconds()
}
