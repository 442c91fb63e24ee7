package linkstate

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// fillPool gives each member 100 samples a second for 5 s, and returns the pool and the end time.
func fillPool(lossPercents []float64) (*lossPool, mesh.Time) {
	random, pool, now := rand.New(rand.NewPCG(1, 1)), new(lossPool), mesh.Time(time.Hour)
	members := make([]lossMember, len(lossPercents))
	for index := range members {
		members[index] = lossMember{source: uint32(index), samples: new(probe.Window[probe.LossSample])}
	}
	for range 500 {
		now = now.Add(10 * time.Millisecond)
		for index := range members {
			sample := probe.LossSample{DetectionTime: now, Inbound: probe.LossCount{Sent: 1}}
			if 100*random.Float64() < lossPercents[index] {
				sample.Inbound.Lost = 1
			}
			members[index].samples.Add(now, now, sample)
			pool.addSample(&members[index], sample)
		}
	}
	return pool, now
}

func TestPoolReportsOnlySharedLoss(t *testing.T) {
	for name, testCase := range map[string]struct {
		lossPercents           []float64
		minPercent, maxPercent float32
	}{
		"background loss":   {[]float64{0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1}, 0, 0},
		"one bad member":    {[]float64{50, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1}, 0, 0},
		"two bad members":   {[]float64{10, 10, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1}, 0, 0},
		"shared light loss": {[]float64{2, 2, 2, 2, 2, 2, 2, 2, 2}, 1.4, 3},
		"shared heavy loss": {[]float64{10, 10, 10, 10, 10, 10, 10, 10, 10}, 8, 13},
	} {
		pool, now := fillPool(testCase.lossPercents)
		pool.assess(now)
		if percent := pool.assessment.Percent; percent < testCase.minPercent || percent > testCase.maxPercent {
			t.Errorf("%s: %.2f%% loss, expected %v%% to %v%%", name, percent, testCase.minPercent, testCase.maxPercent)
		}
	}
}

func TestFindingExpiresWithItsOldestSample(t *testing.T) {
	pool, now := fillPool([]float64{10, 10, 10, 10})
	if !pool.assess(now) || !pool.assessment.isValid(now) {
		t.Fatalf("assessment %+v, expected a finding", pool.assessment)
	}
	if lateTime := now.Add(mesh.MaxMeasurementAge - maxDetectionLag - lossSpans[0]); pool.assessment.isValid(lateTime) {
		t.Errorf("the finding is valid although a sample in it may be %v old", mesh.MaxMeasurementAge)
	}
}
