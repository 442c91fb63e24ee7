package ratecontrol

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// responseTimeout is the time in which senders halve their rates, apart from the delay of the queue itself.
	responseTimeout = 1500 * time.Millisecond
	// partialResponseTimeout is added once the senders have had some effect, because the load of a mass failover settles later.
	partialResponseTimeout = 5 * time.Second
	// fullBufferTimeout is added if there are both delay and loss. That is most likely a full buffer, and the
	// thin paths that cross it take seconds to notice, while the tests that its loss causes add to its load.
	fullBufferTimeout = 2500 * time.Millisecond
	// progressFactor is the fraction to which delay or loss must fall within the timeout if the senders cause it.
	progressFactor = 0.75
	// minVerdictLostCount losses estimate a loss rate to within about a quarter.
	minVerdictLostCount = 16
)

// lossCount counts the packets of consecutive periods.
type lossCount struct {
	expectedCount, lostCount float64
}

func (c *lossCount) add(other lossCount) {
	c.expectedCount, c.lostCount = c.expectedCount+other.expectedCount, c.lostCount+other.lostCount
}

// getBound returns the mean loss if rootOffset is 0, and otherwise a confidence
// bound of it. The square root of a Poisson count has a standard deviation of 1/2.
func (c *lossCount) getBound(rootOffset float64) float64 {
	root := max(math.Sqrt(c.lostCount)+rootOffset, 0)
	return root * root / max(c.expectedCount, 1)
}

// overload is a time in which every priority has to yield. The zero value means that there is none.
//
// It is an experiment. If the senders cause the delay or the loss, that falls as they yield. If it does not
// fall, it is random loss, a longer route or foreign traffic, and yielding would only starve the senders.
type overload struct {
	progressTime mesh.Time     // its start, or when it last improved
	queueDelay   time.Duration // the highest since progressTime
	// early has the packets that were sent before the senders could respond, and late has the others.
	early, late lossCount
	hasImproved bool
}

// addPeriod reports whether the delay or the loss has stayed although the senders had time to yield.
func (o *overload) addPeriod(latest period, queueDelay time.Duration, isLossy bool) (isUnresponsive bool) {
	now := latest.endTime
	if !isLossy && queueDelay <= delayTargets[firstLimitedPriority] {
		*o = overload{}
		return false
	}
	hasDelayFallen := o.queueDelay > onsetDelay && queueDelay < scaleDuration(o.queueDelay, progressFactor)
	hasLossFallen := o.late.expectedCount > 0 && o.late.getBound(1) < o.early.getBound(-1)*progressFactor
	if o.progressTime == 0 || hasDelayFallen || hasLossFallen {
		*o = overload{progressTime: now, hasImproved: o.progressTime != 0}
	}
	o.queueDelay = max(o.queueDelay, queueDelay)
	// A report and its effect may each wait in a queue.
	age := now.Sub(o.progressTime) - 2*o.queueDelay
	if age < responseTimeout/2 {
		o.early.add(latest.lossCount)
	} else {
		o.late.add(latest.lossCount)
	}
	if o.hasImproved {
		age -= partialResponseTimeout
	}
	if isLossy && queueDelay > onsetDelay {
		age -= fullBufferTimeout
	}
	// A thin path needs longer to count its loss, but not without bound.
	return age >= responseTimeout && (!isLossy || o.late.lostCount >= minVerdictLostCount) || age >= partialResponseTimeout
}
