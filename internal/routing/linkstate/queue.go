package linkstate

import (
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// A path's baseline is the mean of its round trips between these two ages.
	minBaselineAge = 3500 * time.Millisecond
	maxBaselineAge = 6 * time.Second
	// growthSampleInterval limits each path's share of a pool, so that fast paths do not dominate it.
	growthSampleInterval = 400 * time.Millisecond
	// growthSpan is the period over which a pool takes its median.
	growthSpan = 600 * time.Millisecond
	// maxGrowthSampleCount is the number of latest samples that a pool keeps.
	maxGrowthSampleCount    = 512
	newestGrowthSampleCount = 32
	// minQueueDelayMs is the growth below which a pool reports nothing.
	minQueueDelayMs = 0.3

	// An uplink whose flows exceed loadThreshold of its capacity is reported as
	// queueing, with fullLoadDelayMs at its capacity, before any queue has formed.
	loadThreshold   = 0.8
	fullLoadDelayMs = 20
)

// queueAssessment is a growth of the round-trip time with the time of its oldest sample. The zero value means no finding.
type queueAssessment struct {
	delayMs    float32
	oldestTime mesh.Time
}

func (a queueAssessment) isValid(now mesh.Time) bool {
	return a.delayMs > 0 && now.Sub(a.oldestTime) < probe.WindowDuration
}

// queuePool estimates by how much the queue of a link has grown: the median,
// over the paths that cross it, of the latest round trip minus the path's baseline.
type queuePool struct {
	samples    []probe.Entry[float32] // in time order
	assessment queueAssessment
}

func (p *queuePool) addSample(now mesh.Time, growthMs float32) {
	p.samples = append(p.samples, probe.Entry[float32]{Time: now, Sample: growthMs})
}

// assess updates the assessment, and reports whether it is a finding.
func (p *queuePool) assess(now mesh.Time) bool {
	p.assessment = queueAssessment{}
	firstIndex := max(0, len(p.samples)-maxGrowthSampleCount)
	for firstIndex < len(p.samples) && now.Sub(p.samples[firstIndex].Time) > growthSpan {
		firstIndex++
	}
	p.samples = append(p.samples[:0], p.samples[firstIndex:]...)

	// All samples resolve a small growth, and the newest show a fast one sooner.
	newest := p.samples[max(0, len(p.samples)-newestGrowthSampleCount):]
	if delayMs := max(boundMedianGrowth(p.samples), boundMedianGrowth(newest)); delayMs > 0 {
		p.assessment = queueAssessment{delayMs, now.Add(-growthSpan - maxBaselineAge)}
	}
	return p.assessment.delayMs > 0
}

// boundMedianGrowth returns a lower confidence bound of the median of samples, or 0 if it is below minQueueDelayMs.
// The bound is the order statistic three standard deviations below the middle.
func boundMedianGrowth(samples []probe.Entry[float32]) float32 {
	sampleCount := float64(len(samples))
	rankFromTop := int(sampleCount/2+1.5*math.Sqrt(sampleCount)) + 1
	grown := make([]float32, 0, maxGrowthSampleCount)
	for _, entry := range samples {
		if entry.Sample >= minQueueDelayMs {
			grown = append(grown, entry.Sample)
		}
	}
	if len(grown) < rankFromTop {
		return 0
	}
	slices.Sort(grown)
	return grown[len(grown)-rankFromTop]
}

// computeBaseline returns the mean round-trip time of the entries in the baseline period. ok is false if there are none.
func computeBaseline(now mesh.Time, entries []probe.Entry[probe.DelaySample]) (baselineMs float32, ok bool) {
	var sumMs, count float32
	for _, entry := range entries {
		age := now.Sub(entry.Time)
		if age < minBaselineAge {
			break
		}
		if age < maxBaselineAge {
			sumMs += entry.Sample.RoundTripMs
			count++
		}
	}
	return sumMs / max(count, 1), count > 0
}

// computeLoadDelay expresses the utilization of a local uplink as a queue delay. capacity is 0 if it is unknown.
func computeLoadDelay(rate, capacity units.Rate) float32 {
	if capacity == 0 {
		return 0
	}
	return max(0, float32(rate)/float32(capacity)-loadThreshold) / (1 - loadThreshold) * fullLoadDelayMs
}
