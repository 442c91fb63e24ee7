package figures

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/jsonfile"
	"pathmesh.example/pathmesh/internal/lab/metrics"
	"pathmesh.example/pathmesh/internal/lab/report"
	"pathmesh.example/pathmesh/internal/lab/suite"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

func newRun(family string, criticalPercent float64) suite.Run {
	run := suite.Run{RunID: suite.RunID{Family: family, Seed: 1}, ScenarioDigest: family}
	run.FlowSeconds.Critical.AvoidablePercent = criticalPercent
	run.FlowSeconds.All.AvoidablePercent = 3 * criticalPercent
	return run
}

func newFailedRun(family string) suite.Run {
	run := newRun(family, 0)
	run.Violations = map[string]int{"dwell": 1}
	return run
}

func newResult(strategy string, isBuiltin bool, runs ...suite.Run) suite.Result {
	return suite.Result{
		FormatVersion: 1, Subject: suite.Subject{Version: "v1", Strategy: strategy, DataPlane: history.DataPlaneModel}, Runs: runs,
		Plan: suite.Plan{Builtin: isBuiltin, Families: []string{"a", "b", "c"}, SeedSet: suite.ReportingSeeds, SeedCount: 1, GatewayCount: 40},
	}
}

func saveFile[Value suite.Result | report.Report](t *testing.T, directory, name string, value Value) {
	t.Helper()
	path := filepath.Join(directory, name)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		t.Fatal(err)
	}
	if err := jsonfile.Write(path, value, ""); err != nil {
		t.Fatal(err)
	}
}

func assertTableContains(t *testing.T, directory, tableName string, expectedTexts ...string) {
	t.Helper()
	results, err := Load(directory)
	if err != nil {
		t.Fatal(err)
	}
	text := tableBuilders[tableName](results).formatMarkdown()
	for _, expected := range expectedTexts {
		if !strings.Contains(text, expected) {
			t.Errorf("table %s lacks %q:\n%s", tableName, expected, text)
		}
	}
}

func TestSuiteTableMergesShardsAndPairsRuns(t *testing.T) {
	directory := t.TempDir()
	saveFile(t, directory, "0.json", newResult("tuned", false, newRun("a", 2), newRun("b", 8), newRun("c", 50)))
	saveFile(t, directory, "1.json", newResult("default", false, newRun("b", 4)))
	saveFile(t, directory, "2.json", newResult("default", false, newRun("a", 1), newFailedRun("c")))
	assertTableContains(t, directory, "suite", "the 2 of 3 planned runs", "| Default | 6 | 2 | 1 of 3 |", "| `tuned` | 12 | 4 |")
	assertTableContains(t, directory, "suite-families", "| `a` | 3 / 1 | 6 / 2 |")
	assertTableContains(t, directory, "headline", "all flows (%) | 6 | - | 12 | - |\n| The same, critical flows | 2 | - | 4 | - |")
}

func TestScenarioTableHasNoFiguresOfFailedRuns(t *testing.T) {
	directory := t.TempDir()
	saveFile(t, directory, "0.json", newResult("default", true, newRun("a", 1), newFailedRun("b")))
	assertTableContains(t, directory, "scenarios", "| `a` | 3 | 1 | - |", "| `b` | failed | failed |", "| `c` | - | - |")
}

func TestHeadlineQuotesTheMeanTimeAndTheSlowestFailoverOfTheMainJob(t *testing.T) {
	directory, fast, slow := t.TempDir(), newRun(mainScenario, 1), newRun(mainScenario, 3)
	fast.Failover.All.Distribution = metrics.Distribution{Count: 10, P50: 60, P99: 400}
	slow.Seed, slow.Failover.All.Distribution = 3, metrics.Distribution{Count: 20, P50: 50, P99: 500}
	saveFile(t, directory, "0.json", newResult("default", true, fast, slow))
	assertTableContains(t, directory, "headline", "all flows (%) | 6 | - |", "critical flows (%) | 2 | - |", "| 50 / 500 (20) | - |")
}

func TestReportTablesQuoteTheWorstEventAndTheWorstRun(t *testing.T) {
	directory := t.TempDir()
	run := report.Report{
		Scenario: "a", Strategy: "default", Mode: history.ModeProcess, Valid: true, Seed: 1, GatewayCount: 30, HostCount: 2,
		DataPlane: history.DataPlaneModel, Conclusive: true,
	}
	for index, p99 := range []float64{200, 900, 300} {
		var event metrics.Event
		event.RecoveryMs.Critical.Distribution = metrics.Distribution{Count: 10 + index, P99: p99}
		run.Events = append(run.Events, event)
	}
	saveFile(t, directory, "0/report.json", run)
	run.Endpoints = &metrics.ByPriority[metrics.Endpoints]{Critical: metrics.Endpoints{SentPackets: 1000, LossPercent: 0.5}}
	saveFile(t, directory, "1/report.json", run)
	run.Endpoints.Critical.LossPercent = 0.1
	saveFile(t, directory, "2/report.json", run)
	run.Strategy, run.Valid = "tuned", false
	saveFile(t, directory, "3/report.json", run)
	assertTableContains(t, directory, "processes", "| `a` | Default | 1 | 30 | 2 | 0 | 900 (11) |")
	assertTableContains(t, directory, "packets", "| `a` | Default | 1 | 30 | 1000 | 0.5 |", "| `tuned` | 1 | 30 | invalid run |")
	assertTableContains(t, directory, "headline", "critical packets lost (%) | 0.5 | - | invalid run | - |")
}

func TestLoadRejectsResultsThatAreNotComparable(t *testing.T) {
	for expectedError, modifyResult := range map[string]func(*suite.Result){
		"is from version v2, expected v1": func(result *suite.Result) { result.Subject.Version = "v2" },
		"has 50 gateways":                 func(result *suite.Result) { result.Plan.GatewayCount = 50 },
		"is none of the variants":         func(result *suite.Result) { result.Subject.DisabledFeatures = "redundancy" },
	} {
		directory, other := t.TempDir(), newResult("tuned", false)
		modifyResult(&other)
		saveFile(t, directory, "0.json", newResult("default", false))
		saveFile(t, directory, "1.json", other)
		if _, err := Load(directory); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("error %v, expected %q", err, expectedError)
		}
	}
}

func TestMeasureSavesWhatLoadReads(t *testing.T) {
	slowtest.SkipIfShort(t)
	options := MeasureOptions{
		Suite: suite.Options{Shard: suite.WholePlan, CoreCount: 1, OnProgress: func(suite.Run, int, int) {}},
		Plans: []suite.Plan{
			{Families: []string{"hard-failure"}, SeedSet: suite.ReportingSeeds, SeedCount: 1, GatewayCount: 30},
			{Builtin: true, Families: []string{"demo"}, SeedSet: suite.ReportingSeeds, SeedCount: 1, GatewayCount: 40},
		},
		VariantNames: []string{"default", "no-redundancy"}, ResultsDirectory: t.TempDir(), OnStart: func(string) {},
	}
	options.Suite.Simulation.DataPlane = history.DataPlaneModel
	if err := Measure(t.Context(), options); err != nil {
		t.Fatal(err)
	}
	results, err := Load(options.ResultsDirectory)
	if err != nil {
		t.Fatal(err)
	}
	if len(results.scenarios) != 1 || results.scenarios[0].Runs[0].Redundancy.SavedPacketCount == 0 {
		t.Errorf("scenario results %+v, expected only the default variant, with saved packets", results.scenarios)
	}
	if failover := results.suite[0].Runs[0].Failover.All; failover.Count == 0 || failover.P50 == 0 {
		t.Errorf("failover %+v, expected flows that recovered", failover)
	}
	enabled, disabled := results.suite[0].Runs[0].Redundancy, results.suite[1].Runs[0].Redundancy
	if enabled.SavedPacketCount == 0 || disabled.CopyGB != 0 {
		t.Errorf("redundancy %+v by default and %+v when disabled, expected saved packets and no copies", enabled, disabled)
	}
}

const exampleDocument = "# Title\n<!-- figures: suite -->\nold\n<!-- end figures -->\ntext\n"

func TestRenderDocumentReplacesOnlyMarkedText(t *testing.T) {
	var results Results
	rendered, err := results.RenderDocument(exampleDocument)
	expected := strings.Replace(exampleDocument, "old", "Not measured.", 1)
	if err != nil || rendered != expected {
		t.Errorf("document %q (error %v), expected %q", rendered, err, expected)
	}
	for removedText, expectedError := range map[string]string{"suite": "unknown table", "end": "lacks the marker", ":": "no line starts"} {
		_, err := results.RenderDocument(strings.Replace(exampleDocument, removedText, "", 1))
		if err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("without %q: error %v, expected %q", removedText, err, expectedError)
		}
	}
}

func FuzzRenderDocumentIsIdempotent(f *testing.F) {
	f.Add(exampleDocument)
	f.Fuzz(func(t *testing.T, document string) {
		var results Results
		expected, err := results.RenderDocument(document)
		if err != nil {
			return
		}
		rendered, err := results.RenderDocument(expected)
		if err != nil || rendered != expected {
			t.Errorf("second rendering %q (error %v), expected %q", rendered, err, expected)
		}
	})
}
