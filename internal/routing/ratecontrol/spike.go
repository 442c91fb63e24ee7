package ratecontrol

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A late host or a radio link raises the delay at once, for a moment. Cuts would seem to have ended it, and so would add up.
const (
	// A jump exceeds minJumpDelay, and minJumpGrowth times its period.
	minJumpDelay  = 80 * time.Millisecond
	minJumpGrowth = 0.3
	// maxSpikeDuration is for how long after a jump the delay may still be a spike.
	maxSpikeDuration = 500 * time.Millisecond
	// maxSpikeLoss is far below what a buffer drops that has filled so quickly. It allows for packets that are only reordered.
	maxSpikeLoss = 0.1
)

// spikeFilter hides a jump of the delay until it grows further, loses packets or lasts. The zero value has seen none.
type spikeFilter struct {
	previousDelay time.Duration // unfiltered
	baseDelay     time.Duration // before the jump
	endTime       mesh.Time
}

// filterDelay returns the queue delay to use for latest. mayBeQueue is true if the path's own packets may explain a jump, or its growth was not seen.
func (f *spikeFilter) filterDelay(latest period, queueDelay, noise time.Duration, mayBeQueue bool) time.Duration {
	previousDelay, rise := f.previousDelay, queueDelay-f.previousDelay
	f.previousDelay = queueDelay
	switch {
	case latest.getBound(-1) > maxSpikeLoss:
		f.endTime = 0
	case latest.endTime < f.endTime:
		if rise > max(noise, previousDelay/4) || queueDelay < f.baseDelay+onsetDelay {
			f.endTime = 0
		}
	case previousDelay <= onsetDelay && !mayBeQueue && rise > max(minJumpDelay, scaleDuration(latest.duration, minJumpGrowth)):
		f.baseDelay, f.endTime = previousDelay, latest.endTime.Add(maxSpikeDuration)
	}
	if latest.endTime < f.endTime {
		return f.baseDelay
	}
	return queueDelay
}
