//go:build !race

package simulator_test

import (
	"fmt"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/checker"
	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

// A seed reaches its bug only with one timing, so a change to routing can hide the bug without fixing it.
// journal/random-seeds.md describes the faults from which to write a test that needs no seed.

func simulateRandomSeed(t *testing.T, seed uint64) *report.Report {
	t.Helper()
	s, err := scenario.Load(scenario.RandomName, scenario.Options{Seed: &seed})
	if err != nil {
		t.Fatal(err)
	}
	return simulateScenario(t, s)
}

func describeViolations(verdict checker.Verdict) error {
	if verdict.Violations == 0 {
		return nil
	}
	return fmt.Errorf("%d violations, the first of which is %+v", verdict.Violations, verdict.Examples[0])
}

func TestBindingDuringABriefLongDelayIsExpectedToBeLate(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	knownbug.ExpectFailure(t, 1022, describeViolations(simulateRandomSeed(t, 6000011).Promises.Symmetry))
}

func TestFirstFlowAfterAPauseIsExpectedToPassOverADefaultPathIntoANAT(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	knownbug.ExpectFailure(t, 1023, describeViolations(simulateRandomSeed(t, 6000102).Promises.MeasurementAge))
}
