package estimator_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

func TestDataQueueRanksOnlyPathsAcrossTheTrunkWhileItIsFresh(t *testing.T) {
	for name, testCase := range map[string]struct {
		region                 config.RegionID
		excessMs               float64
		age                    time.Duration
		minDelayMs, maxDelayMs float64
	}{
		"short queue":           {2, 6, time.Second, 1, 6},
		"no flow yields to it":  {2, 500, time.Second, 6, 10},
		"ordinary variation":    {2, 2, time.Second, 0, 0},
		"behind the same trunk": {localRegion, 6, time.Second, 0, 0},
		"expired":               {2, 6, mesh.MaxMeasurementAge, 0, 0},
	} {
		f := newFixture(1)
		l := f.addLink(mesh.Path{Site: 2}, testCase.region, 0)
		f.SetDataQueue(0, testCase.excessMs, f.now.Add(-testCase.age))
		f.Update(f.now)
		if delayMs := l.Estimate(f.now).QueueDelayMs; delayMs < testCase.minDelayMs || delayMs > testCase.maxDelayMs {
			t.Errorf("%s: queue delay %v ms, expected %v to %v", name, delayMs, testCase.minDelayMs, testCase.maxDelayMs)
		}
	}
}
