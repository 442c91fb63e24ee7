package report

import (
	"os"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/metrics"
)

// The first release (commit 255e171) wrote this output directory. No definition that has changed since applies to its flows.
const firstReleaseDirectory = "testdata/first-release"

func TestHistoryOfTheFirstReleaseGivesTheSameFigures(t *testing.T) {
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS(firstReleaseDirectory)); err != nil {
		t.Fatal(err)
	}
	expected, err := Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	actual, err := Regenerate(directory)
	if err != nil {
		t.Fatal(err)
	}
	options := cmp.Options{
		cmpopts.IgnoreFields(metrics.Metrics{}, "GoodputPercent"), cmpopts.IgnoreFields(metrics.Series{}, "Recovered"),
		cmpopts.IgnoreFields(metrics.Redundancy{}, "MeteredGBPerMonth"),
		cmpopts.IgnoreMapEntries(func(cause metrics.Cause, seconds float64) bool {
			return cause == metrics.CauseRateLimit && seconds == 0
		}),
		cmpopts.EquateEmpty(), cmpopts.EquateApprox(1e-9, 0),
	}
	if difference := cmp.Diff(expected.Metrics, actual.Metrics, options) +
		cmp.Diff(expected.Series, actual.Series, options); difference != "" {
		t.Errorf("figures differ (-expected +actual):\n%s", difference)
	}
	if !actual.Passed() || actual.DataPlane != history.DataPlaneNone || expected.DataPlane != history.DataPlaneNone {
		t.Errorf("error %v and data planes %q and %q, expected no error and none", actual.Err(), actual.DataPlane, expected.DataPlane)
	}
}
