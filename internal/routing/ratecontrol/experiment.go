package ratecontrol

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// responseTimeout is the time in which the senders' cuts show, apart from the delay of the queue itself.
	responseTimeout = 1500 * time.Millisecond
	// lossResponseTimeout applies to few losses, and to a full buffer, which thin paths notice late.
	// With the period that completes it, a limit without effect lasts under 3 s.
	lossResponseTimeout = 3*time.Second - maxPeriod - controlInterval
	// steadyDelayTimeout applies to a constant delay without loss. A queue that is not full responds to the first cut.
	steadyDelayTimeout = 2 * minFeedbackDelay
	// progressFactor is the fraction to which delay or loss must fall within the timeout if the senders cause it.
	progressFactor = 0.75
	// minVerdictLostCount losses estimate a loss rate to within about a quarter.
	minVerdictLostCount = 16
)

// lossCount counts the packets of consecutive periods. A packet that arrives after it was counted as lost is a negative loss.
type lossCount struct {
	expectedCount, lostCount float64
}

func (c *lossCount) add(other lossCount) {
	c.expectedCount, c.lostCount = c.expectedCount+other.expectedCount, c.lostCount+other.lostCount
}

// getBound returns the mean loss if rootOffset is 0, and otherwise a confidence
// bound of it. The square root of a Poisson count has a standard deviation of 1/2.
func (c *lossCount) getBound(rootOffset float64) float64 {
	root := max(math.Sqrt(max(c.lostCount, 0))+rootOffset, 0)
	return root * root / max(c.expectedCount, 1)
}

// experiment tests whether the senders cause a path's delay or loss, which then falls as they yield. If it does not, it is
// random loss, a longer route or foreign traffic, and yielding would only starve them. The zero value is not running.
type experiment struct {
	startTime mesh.Time
	// previousEpisode is the detector's at startTime, which an unresponsive verdict restores.
	previousEpisode                   episode
	maxQueueDelay                     time.Duration
	wasDelayed, wasLossy, wasReported bool // in any period
	// maxSustainedDelay is the highest minimum of a window of minFeedbackDelay. The current window began at windowTime.
	maxSustainedDelay, windowMinDelay time.Duration
	windowTime                        mesh.Time
	// The queue delay has been within the noise of steadyDelay since steadyTime.
	steadyDelay time.Duration
	steadyTime  mesh.Time
	// early has the packets that were sent before the senders could respond, and late has the others.
	early, late lossCount
	midwayDelay time.Duration // the queue delay in the last period of early
}

// hasDrained takes the latest queue delay, and whether that makes senders yield.
func (e *experiment) hasDrained(queueDelay time.Duration, isDelayed bool) bool {
	return e.wasDelayed && !isDelayed && queueDelay < e.maxQueueDelay/2
}

// hasDelayFallen ignores the end of a spike, which would otherwise keep a step of the delay from being recognized.
// A short queue drains only to the senders' target, so a fall by half of noise counts. The baseline would otherwise rise with each rejection.
func (e *experiment) hasDelayFallen(queueDelay, noise time.Duration) bool {
	if e.maxSustainedDelay <= onsetDelay {
		return !e.wasLossy && queueDelay < e.maxSustainedDelay-noise/2
	}
	return queueDelay+noise/2 < scaleDuration(e.maxSustainedDelay, progressFactor)
}

// hasLossFallen needs a significant fall over many periods, because random loss often pauses, and reordering moves it between periods.
// A buffer that loses under collapseLoss must drain instead, because any cut exceeds its overload.
func (e *experiment) hasLossFallen(now mesh.Time) bool {
	return e.getResponseTime(now, e.startTime) >= responseTimeout && e.late.getBound(1) < e.early.getBound(-1)*progressFactor &&
		(!e.testsFullBuffer() || e.early.getBound(-1) > collapseLoss)
}

func (e *experiment) testsFullBuffer() bool { return e.wasLossy && e.maxSustainedDelay > onsetDelay }

// testsPolicer reports whether the experiment has had loss without a queue.
func (e *experiment) testsPolicer() bool { return e.wasLossy && e.maxSustainedDelay <= onsetDelay }

// getResponseTime returns for how long cuts can have had an effect since startTime. A report and its effect may each wait in a queue.
func (e *experiment) getResponseTime(now, startTime mesh.Time) time.Duration {
	return now.Sub(startTime) - 2*e.maxQueueDelay
}

func (e *experiment) addPeriod(latest period, queueDelay, noise time.Duration) {
	e.maxQueueDelay = max(e.maxQueueDelay, queueDelay)
	if e.windowTime == 0 {
		e.windowTime, e.windowMinDelay = latest.endTime.Add(-latest.duration), queueDelay
	}
	e.windowMinDelay = min(e.windowMinDelay, queueDelay)
	if latest.endTime.Sub(e.windowTime) >= minFeedbackDelay {
		e.windowTime, e.maxSustainedDelay = 0, max(e.maxSustainedDelay, e.windowMinDelay)
	}
	if e.steadyTime == 0 || (queueDelay-e.steadyDelay).Abs() > min(noise, queueDelay/8) || latest.lostCount > 0 {
		e.steadyDelay, e.steadyTime = queueDelay, latest.endTime
	}
	if e.getResponseTime(latest.endTime, e.startTime) < responseTimeout/2 {
		e.early.add(latest.lossCount)
		e.midwayDelay = queueDelay
	} else {
		e.late.add(latest.lossCount)
	}
	if e.late.lostCount < 0 {
		e.early.lostCount, e.late.lostCount = e.early.lostCount+e.late.lostCount, 0
	}
}

// hasTimedOut reports whether the senders have had the time to reduce the delay and the loss.
func (e *experiment) hasTimedOut(now mesh.Time) bool {
	needsLossTimeout := e.testsFullBuffer() || e.wasLossy && e.late.lostCount < minVerdictLostCount
	if e.startTime == 0 || needsLossTimeout && now.Sub(e.startTime) < lossResponseTimeout {
		return false
	}
	// During an episode, the senders themselves hold a short queue steady.
	mayBeStep := !e.wasLossy && (e.maxQueueDelay > onsetDelay || now >= e.previousEpisode.endTime)
	return e.getResponseTime(now, e.startTime) >= responseTimeout || mayBeStep && e.getResponseTime(now, e.steadyTime) >= steadyDelayTimeout
}
