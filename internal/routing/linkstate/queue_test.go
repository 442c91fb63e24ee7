package linkstate

import (
	"math/rand/v2"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestQueuePoolReportsOnlySharedGrowth(t *testing.T) {
	for name, testCase := range map[string]struct {
		growthMs, grownShare   float64
		minDelayMs, maxDelayMs float32
	}{
		"jitter alone":         {0, 0, 0, 0},
		"growth on a minority": {100, 0.2, 0, 0},
		"growth below jitter":  {2, 1, 1, 2.2},
	} {
		random, now := rand.New(rand.NewPCG(1, 1)), mesh.Time(time.Hour)
		var pool queuePool
		for range maxGrowthSampleCount {
			sampleMs := 3 * random.NormFloat64()
			if random.Float64() < testCase.grownShare {
				sampleMs += testCase.growthMs
			}
			pool.addSample(now, float32(sampleMs))
		}
		pool.assess(now)
		if delayMs := pool.assessment.delayMs; delayMs < testCase.minDelayMs || delayMs > testCase.maxDelayMs {
			t.Errorf("%s: %.2f ms, expected %v to %v", name, delayMs, testCase.minDelayMs, testCase.maxDelayMs)
		}
	}
}
