package ratecontrol

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// maxToleratedDelay covers the variation of a radio link. A longer delay that did not respond is a change of route.
	maxToleratedDelay = 50 * time.Millisecond
	// Delay and loss that did not respond are tolerated for a time that doubles between these bounds. Then the senders try again.
	minToleranceDuration = time.Minute
	maxToleranceDuration = 4 * time.Minute
)

// tolerance is the delay and the loss that have not responded to an experiment, and so begin no episode until toleranceEndTime.
type tolerance struct {
	toleratedLoss     float64
	toleratedDelay    time.Duration
	toleranceEndTime  mesh.Time
	toleranceDuration time.Duration // of the latest extension
}

// updateTolerance halves the tolerated loss if loss is significantly below that half, and ends a tolerance that has expired.
func (t *tolerance) updateTolerance(now mesh.Time, loss *lossCount) {
	if loss.getBound(3) < t.toleratedLoss/2 {
		t.toleratedLoss /= 2
	}
	if now >= t.toleranceEndTime {
		t.toleratedLoss, t.toleratedDelay = 0, 0
	}
}

func (t *tolerance) extendTolerance(now mesh.Time) {
	if now.Sub(t.toleranceEndTime) > minToleranceDuration {
		t.toleranceDuration = 0
	}
	t.toleranceDuration = min(max(2*t.toleranceDuration, minToleranceDuration), maxToleranceDuration)
	t.toleranceEndTime = now.Add(t.toleranceDuration)
}
