package suite

import (
	"maps"
	"math"
	"slices"
)

// Histogram counts samples by their value in milliseconds, rounded up to an integer with two significant digits.
type Histogram map[int]int

func (h Histogram) addSamples(samples []float64) {
	for _, sample := range samples {
		width := 1
		for sample > float64(100*width) {
			width *= 10
		}
		h[width*int(math.Ceil(sample/float64(width)))]++
	}
}

func (h Histogram) addHistogram(other Histogram) {
	for value, count := range other {
		h[value] += count
	}
}

// findP99 returns the nearest-rank 99th percentile. It reports false if there are fewer than 100 samples.
func (h Histogram) findP99() (int, bool) {
	sampleCount := 0
	for _, count := range h {
		sampleCount += count
	}
	remainingRank := (99*sampleCount + 99) / 100
	for _, value := range slices.Sorted(maps.Keys(h)) {
		remainingRank -= h[value]
		if remainingRank <= 0 {
			return value, sampleCount >= 100
		}
	}
	return 0, false
}
