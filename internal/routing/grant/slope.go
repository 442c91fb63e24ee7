package grant

import (
	"math"
	"time"
)

const (
	// Changes over differenceSpan are compared, because differences are free of the drift of the clocks. A shorter span has more noise.
	differenceSpan = time.Second
	// minNoiseMs keeps a delay that happens not to change from proving an infinite capacity.
	minNoiseMs = 0.02
	// The bound is at least the rise beyond recentNoiseMs in the last recentSpan, over a change of at least minRecentShare of the load.
	recentSpan     = 150 * time.Millisecond
	recentNoiseMs  = 0.15
	minRecentShare = 0.1
	// The bound of a slope is boundScore standard errors above its estimate, which is significant at significanceScore.
	// Overlapping differences understate that error.
	boundScore        = 2.0
	significanceScore = 4.0
)

// slope is how fast the queue of an uplink grows with its load. The less capacity is spare, the faster. No formula for the queue is assumed.
type slope struct {
	// upperBound is in ms for each bit/s. It is positive, and large while the load has hardly changed.
	upperBound    float64
	isSignificant bool
}

// estimateSlope fits the changes of the delay to those of the load, by least squares. Before a fault, the flows that begin and end
// provide the changes. After one, the first moves are so much larger that they decide the fit.
func (h history) estimateSlope() slope {
	var rateSquares, products, delaySquares, count float64
	for _, end := range h[h.findIndex(h[0].time.Add(differenceSpan+measurementLag)):] {
		rateChange, delayChange := h.getChanges(end, differenceSpan)
		rateSquares, products = rateSquares+rateChange*rateChange, products+rateChange*delayChange
		delaySquares, count = delaySquares+delayChange*delayChange, count+1
	}
	rateSquares = max(rateSquares, 1)
	estimate := products / rateSquares
	variance := max(delaySquares-estimate*products, 0)/max(count, 1) + minNoiseMs*minNoiseMs
	standardError := math.Sqrt(variance / rateSquares)
	// A queue that has just begun to grow is far steeper than the flat history before it.
	recentRateChange, recentDelayChange := h.getChanges(h[len(h)-1], recentSpan)
	recent := (recentDelayChange - recentNoiseMs) / max(recentRateChange, minRecentShare*float64(h[len(h)-1].rate), float64(minWindow))
	return slope{upperBound: max(max(estimate, 0)+boundScore*standardError, recent), isSignificant: estimate > significanceScore*standardError}
}

// getChanges returns the change of the delay in the span before end, and that of the load which caused it.
func (h history) getChanges(end loadSample, span time.Duration) (rateChange, delayChangeMs float64) {
	start := h.findSample(end.time.Add(-span))
	rateChange = float64(h.findMeasuredRate(end.time, &end.queue) - h.findMeasuredRate(start.time, &start.queue))
	return rateChange, end.queue.DelayMs - start.queue.DelayMs
}
