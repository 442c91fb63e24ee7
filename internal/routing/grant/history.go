package grant

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// historyDuration leaves a grant time to travel and to be used before its oldest sample expires (P4).
const historyDuration = 6 * time.Second

// loadSample is the state of one uplink at a tick.
type loadSample struct {
	time mesh.Time
	rate units.Rate
	// grantedSum is cumulative, so only its differences are meaningful.
	grantedSum units.Rate
	queue      Queue
}

// history holds the samples of the last historyDuration, oldest first.
type history []loadSample

func (h history) findIndex(startTime mesh.Time) int {
	index, _ := slices.BinarySearchFunc(h, startTime, func(sample loadSample, other mesh.Time) int { return cmp.Compare(sample.time, other) })
	return index
}

func (h *history) addSample(sample loadSample) {
	*h = append((*h)[h.findIndex(sample.time.Add(-historyDuration)):], sample)
}

// findSample returns the first sample at or after startTime, or the last. h must not be empty.
func (h history) findSample(startTime mesh.Time) loadSample {
	return h[min(h.findIndex(startTime), len(h)-1)]
}

// findMeasuredRate returns the load that queue reflects at now. Allowing for all of its age slowed
// failovers by more than the overloads that it prevented (journal/late-counters.md).
func (h history) findMeasuredRate(now mesh.Time, queue *Queue) units.Rate {
	return h.findSample(now.Add(-measurementLag - queue.Age/2)).rate
}

func (h history) findMinRate() units.Rate {
	return slices.MinFunc(h, func(a, b loadSample) int { return cmp.Compare(a.rate, b.rate) }).rate
}
