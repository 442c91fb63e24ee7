package gateway_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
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

// The worse of two directions with few samples each is too high on average.
func TestDisplayedLossOfBothDirectionsIsExpectedToBeTooHigh(t *testing.T) {
	const expectedPercent, readingCount = 5.0, 600
	f := newFixture(t)
	f.openSettledFlow(toTarget, "default")
	f.target.Impairments[isp] = addLoss(expectedPercent / 100)
	meanPercent := 0.0
	for range readingCount {
		f.RunFor(time.Second)
		meanPercent += f.findPathStatus(mesh.Path{Site: toTarget.Site, Local: isp, Remote: isp}).Metrics.LossPercent / readingCount
	}
	var violation error
	if meanPercent > 1.1*expectedPercent {
		violation = fmt.Errorf("mean loss %.1f%%, expected at most a tenth above %v%%", meanPercent, expectedPercent)
	}
	knownbug.ExpectFailure(t, 97, violation)
}
