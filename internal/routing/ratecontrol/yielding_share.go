package ratecontrol

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// The classes that yield at once have minYieldingShare of the load, and overloadFactor times the overload more, up to maxInitialShare.
	minYieldingShare = 0.25
	overloadFactor   = 1.7
	maxInitialShare  = 0.8
	// A queue that has not responded within a feedback delay, raises that share to maxYieldingShare within another.
	maxYieldingShare = 1.05
	// Without congestion, these shares of the load are spared again per second. Most overloads end when some
	// flows have moved, so the first relaxation is fast. The slow one applies once congestion has lasted or recurred beyond maxTransientDuration.
	fastRelaxationRate, slowRelaxationRate = 0.7, 0.03
	maxTransientDuration                   = 1200 * time.Millisecond
)

// yieldingShare is the share of a congested link's load that must yield, as one path's reports show it. The zero value has seen none.
type yieldingShare struct {
	value float64
	// The first and the latest signal since releaseDelay passed without one.
	startTime, updateTime mesh.Time
	// persistenceTime is since when the congestion has harmed every priority without draining.
	persistenceTime mesh.Time
	// isLinkFull is false while all signals since startTime may be random loss.
	isLinkFull bool
}

func (s *yieldingShare) update(now mesh.Time, elapsedTime time.Duration, congestion signal) {
	if congestion == (signal{}) {
		return
	}
	quietDuration, previous := now.Sub(s.updateTime), s.getValue(now)
	if s.updateTime == 0 || quietDuration >= releaseDelay {
		s.startTime, s.isLinkFull = now, false
	}
	s.value = max(previous, min(minYieldingShare+overloadFactor*(max(congestion.growth, 0)+congestion.loss), maxInitialShare))
	s.updateTime = now
	isHarmful := congestion.queueDelay > delayTargets[firstLimitedPriority] || congestion.loss > 0
	if quietDuration > minFeedbackDelay || !isHarmful || congestion.growth < -backoffShare {
		s.persistenceTime = now
	}
	// Loss without a queue is more often random than a policer's, and shows the size of the overload if there is one.
	if congestion.loss > 0 && congestion.queueDelay <= lowestDelayTarget && now.Sub(s.startTime) < lossResponseTimeout {
		return
	}
	s.isLinkFull = true
	if feedbackDelay := minFeedbackDelay + 2*congestion.queueDelay; now.Sub(s.persistenceTime) > feedbackDelay {
		s.value = min(s.value+elapsedTime.Seconds()/feedbackDelay.Seconds(), maxYieldingShare)
	}
	// A full buffer hides the size of the overload, and the receiver rejects cuts that do not end its loss in time.
	if congestion.loss > 0 {
		s.value = maxYieldingShare
	}
}

func (s *yieldingShare) getValue(now mesh.Time) float64 {
	rate := fastRelaxationRate
	if s.updateTime.Sub(s.startTime) > maxTransientDuration {
		rate = slowRelaxationRate
	}
	return max(s.value-rate*max(now.Sub(s.updateTime)-minFeedbackDelay, 0).Seconds(), 0)
}
