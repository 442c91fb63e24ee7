package gateway_test

import (
	"math"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

func TestDisplayedLossIsUnbiasedWhileAnUplinkIsBlamed(t *testing.T) {
	const expectedPercent, readingCount = 10.0, 600
	f := newFixture(t)
	for _, node := range f.Nodes {
		if node != f.source {
			f.openFlow(mesh.Destination{Site: node.Site.ID}, "default")
		}
	}
	dropPacket := addLoss(expectedPercent / 100)
	f.source.Impairments[isp] = func(isOutbound bool) (time.Duration, bool) {
		_, isDropped := dropPacket(isOutbound)
		return 10 * time.Millisecond, !isOutbound && isDropped
	}
	f.RunFor(mesh.MaxMeasurementAge)
	var percentSum, pathCount float64
	for range readingCount {
		f.RunFor(time.Second)
		for _, status := range f.source.ListPaths(f.Now, 0) {
			if status.Path.Local == isp && status.SampleCount > 0 {
				percentSum, pathCount = percentSum+status.Metrics.LossPercent, pathCount+1
			}
		}
	}
	if meanPercent := percentSum / max(pathCount, 1); math.Abs(meanPercent-expectedPercent) > expectedPercent/10 {
		t.Errorf("mean displayed loss %.2f%%, expected %v%%", meanPercent, expectedPercent)
	}
}
