package scheduler

import (
	"math"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/units"
)

func TestCopiesTakeHalfOfWhatCriticalOriginalsLeave(t *testing.T) {
	for _, criticalShare := range []float64{0.1, 0.5, 0.9, 1.5} {
		link := newTestLink(t)
		critical, copies := newSource(1, 1, 1, units.Rate(criticalShare*shapedRate)), newSource(2, 2, 2, testCapacity)
		copies.Route.IsCopy = true
		link.runSources(2*time.Second, critical, copies)
		rates := link.runSources(5*time.Second, critical, copies)
		for index, expectedShare := range []float64{min(criticalShare, 1), max(1-criticalShare, 0) / 2} {
			if share := rates[index] / shapedRate; math.Abs(share-expectedShare) > 0.01 {
				t.Errorf("critical load %.1f: source %d has %.3f of the uplink, expected %.3f", criticalShare, index, share, expectedShare)
			}
		}
	}
}
