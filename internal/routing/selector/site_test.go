package selector_test

import (
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

func TestFartherSiteMustBeCheaperBeyondTheSamplingError(t *testing.T) {
	farPath := mesh.Path{Site: 3}
	for name, testCase := range map[string]struct {
		stddevMs    float64
		sampleCount int
		other       mesh.Path
		expected    mesh.Path
	}{
		"five samples may overstate the deviation": {16, 5, farPath, mpls},
		"many samples show it":                     {18, 200, farPath, farPath},
		"few samples show a large one":             {30, 5, farPath, farPath},
		"a flow can change its path to one site":   {16, 5, isp, isp},
	} {
		t.Run(name, func(t *testing.T) {
			near := newPath(mpls, 55, withSampleCount(testCase.sampleCount))
			near.Estimate.Mean.LatencyStddevMs = testCase.stddevMs
			plan := newPlanner().Place(now, selector.Request{Policy: voice, Paths: paths{newPath(testCase.other, 84), near}})
			if len(plan.Targets) != 1 || plan.Targets[0].Path != testCase.expected {
				t.Errorf("targets %+v, expected %+v", plan.Targets, testCase.expected)
			}
		})
	}
}
