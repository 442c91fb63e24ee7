package report

import (
	"os"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/metrics"
)

// Commits 255e171 and a5dadaf wrote these output directories. No definition that has changed since applies to their flows.
const (
	firstReleaseDirectory  = "testdata/first-release"
	secondReleaseDirectory = "testdata/second-release"
)

func TestHistoryOfTheFirstReleaseGivesTheSameFigures(t *testing.T) {
	checkStoredFigures(t, firstReleaseDirectory, history.DataPlaneNone,
		cmpopts.IgnoreFields(metrics.Metrics{}, "GoodputPercent"), cmpopts.IgnoreFields(metrics.Series{}, "Recovered"),
		cmpopts.IgnoreFields(metrics.Redundancy{}, "MeteredGBPerMonth"),
		cmpopts.IgnoreMapEntries(func(cause metrics.Cause, seconds float64) bool {
			return cause == metrics.CauseRateLimit && seconds == 0
		}))
}

func TestHistoryOfTheSecondReleaseGivesTheSameFigures(t *testing.T) {
	checkStoredFigures(t, secondReleaseDirectory, history.DataPlaneModel)
}

// checkStoredFigures computes a stored report again. options ignore the figures that its release lacked.
func checkStoredFigures(t *testing.T, storedDirectory string, dataPlane history.DataPlane, options ...cmp.Option) {
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS(storedDirectory)); err != nil {
		t.Fatal(err)
	}
	expected, err := Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	actual, err := Progress(nil).Regenerate(directory)
	if err != nil {
		t.Fatal(err)
	}
	isInteractive := func(path cmp.Path) bool { return path.Last().String() == ".Interactive" }
	options = append(options, cmp.FilterPath(isInteractive, cmp.Ignore()),
		cmpopts.IgnoreFields(metrics.Metrics{}, "CriticalLossPercent", "Phases", "ElasticGoodputRatio"),
		cmpopts.EquateEmpty(), cmpopts.EquateApprox(1e-9, 0))
	if difference := cmp.Diff(expected.Metrics, actual.Metrics, options...) +
		cmp.Diff(expected.Series, actual.Series, options...); difference != "" {
		t.Errorf("figures differ (-expected +actual):\n%s", difference)
	}
	if !actual.Passed() || actual.DataPlane != dataPlane || expected.DataPlane != dataPlane {
		t.Errorf("error %v and data planes %q and %q, expected no error and %q", actual.Err(), actual.DataPlane, expected.DataPlane, dataPlane)
	}
}
