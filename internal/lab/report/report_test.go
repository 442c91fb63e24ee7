package report

import (
	"encoding/json"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/jsonfile"
)

func generateReport(t *testing.T, h *history.History) (*Report, string) {
	t.Helper()
	outputDirectory := filepath.Join(t.TempDir(), "output")
	report, err := Progress(nil).Generate(h, outputDirectory)
	if err != nil {
		t.Fatal(err)
	}
	return report, outputDirectory
}

// buildForkedHistory returns a history in which dc-far's version 2 has the given digest, unlike all others.
func buildForkedHistory(t *testing.T, digest string) *history.History {
	h := fixture.BuildExample(t, 0.9)
	h.Site(fixture.DCFar).Versions[0].Digest = digest
	return h
}

// assertLines checks that output has each expected line, disregarding the width of spaces.
func assertLines(t *testing.T, write func(io.Writer) error, expectedLines ...string) {
	t.Helper()
	var output strings.Builder
	if err := write(&output); err != nil {
		t.Fatal(err)
	}
	lines := map[string]bool{}
	for line := range strings.Lines(output.String()) {
		lines[strings.Join(strings.Fields(line), " ")] = true
	}
	for _, expected := range expectedLines {
		if !lines[expected] {
			t.Errorf("output lacks the line %q:\n%s", expected, output.String())
		}
	}
}

func TestJSONFileHasThePublicFields(t *testing.T) {
	_, outputDirectory := generateReport(t, fixture.BuildExample(t, 0.2))
	document, err := jsonfile.Read[json.RawMessage](filepath.Join(outputDirectory, JSONFileName))
	if err != nil {
		t.Fatal(err)
	}
	for path, expected := range map[string]string{
		"mode": `"simulated"`, "valid": "true", "invalid_reasons": "[]", "gateway_count": "7", "host_count": "1", "mean_peer_count": "0.286",
		"promises.edit_durability.checked": "1", "promises.version_order.checked": "10", "promises.failed_link.checked": "2",
		"promises.measurement_age.checked": "2", "promises.dwell.checked": "2", "promises.symmetry.violations": "0",
		"flow_seconds.critical.total": "90", "flow_seconds.critical.out_of_sla": "0.2", "flow_seconds.all.avoidable": "0.2",
		"cost_ratio": "1.136", "moves.total": "1", "moves.on_failure": "1",
		"policies.payment.flow_seconds.all.total": "90", "policies.payment.cost_ratio": "1.136",
		"policies.payment.moves.total": "1", "policies.backup.flow_count": "0",
		"events.1.recovery_ms.critical.count": "1", "events.1.recovery_ms.critical.unrecovered": "0",
		"events.1.recovery_ms.all.p50": "200", "events.1.recovery_ms.all.p99": "200", "events.1.recovery_ms.all.max": "200",
		"events.1.worst_site": `"east-1"`, "events.1.overload_ms": "0", "events.1.load_swing_percent": "0",
		"edits.acknowledged": "1", "edits.refused": "0", "edits.unknown": "0", "edits.commit_ms.p99": "100", "edits.propagation_ms.max": "100",
		"branch.control_kbit.mean": "8", "branch.control_kbit_peak.p99": "8", "branch.idle_metered_gb_per_month.max": "0",
		"branch.cpu_percent.mean": "1", "branch.memory_mb.max": "10", "hub.control_kbit.mean": "0",
	} {
		value := *document
		for key := range strings.SplitSeq(path, ".") {
			var fields map[string]json.RawMessage
			var elements []json.RawMessage
			if key == "1" && json.Unmarshal(value, &elements) == nil {
				value = elements[1]
			} else if json.Unmarshal(value, &fields) == nil {
				value = fields[key]
			}
		}
		if string(value) != expected {
			t.Errorf("%s is %q, expected %s", path, value, expected)
		}
	}
}

func TestStoredHistoryAndReportGiveTheSameReport(t *testing.T) {
	expected, outputDirectory := generateReport(t, buildForkedHistory(t, "ff"))
	for name, read := range map[string]func(string) (*Report, error){"Load": Load, "Regenerate": Progress(nil).Regenerate} {
		actual, err := read(outputDirectory)
		if err != nil {
			t.Fatal(err)
		}
		if difference := cmp.Diff(expected, actual, cmpopts.EquateEmpty()); difference != "" {
			t.Errorf("%s (-expected +actual):\n%s", name, difference)
		}
	}
}

func TestGenerateKeepsAMalformedHistory(t *testing.T) {
	h, outputDirectory := fixture.BuildExample(t, 0.2), t.TempDir()
	h.Faults[0].Event = 9
	if _, err := Progress(nil).Generate(h, outputDirectory); err == nil || !strings.Contains(err.Error(), "malformed history") {
		t.Errorf("error %v, expected a malformed history", err)
	}
	if _, err := os.Stat(filepath.Join(outputDirectory, historyDirectoryName, "run.json")); err != nil {
		t.Error(err)
	}
}

func TestSummaryStatesTheOutcome(t *testing.T) {
	invalid := fixture.BuildExample(t, 0.2)
	invalid.Run.InvalidReasons = []string{"the emulator dropped 3 packets"}
	for name, testCase := range map[string]struct {
		history        *history.History
		expectedPassed bool
		expectedLines  []string
	}{
		"passed": {fixture.BuildExample(t, 0.2), true, []string{
			"P5 dwell held 2 0", "2. fail trunk east/mpls critical 1 0 0 200 200 200", "PASSED: the run is valid and no promise was violated",
		}},
		"violated": {buildForkedHistory(t, "ff"), false, []string{
			"P2 version_order VIOLATED 10 1", "P2 version_order 30.2s dc-far - version 2 has digest ff, but digest 22 at dc-east",
		}},
		"invalid": {invalid, false, []string{"INVALID: the figures do not count: the emulator dropped 3 packets"}},
	} {
		report, _ := generateReport(t, testCase.history)
		if report.Passed() != testCase.expectedPassed {
			t.Errorf("%s: Passed is %t, expected %t", name, report.Passed(), testCase.expectedPassed)
		}
		assertLines(t, report.WriteSummary, testCase.expectedLines...)
	}
}

func TestInvalidRunIsConclusiveOnlyIfDisturbancesDescribeIt(t *testing.T) {
	for name, testCase := range map[string]struct {
		change             func(*history.History)
		expectedConclusive bool
	}{
		"late host":        {func(*history.History) {}, true},
		"nothing recorded": {func(h *history.History) { h.Disturbances = nil }, false},
		"lost host":        {func(h *history.History) { h.Run.Failures = []string{"host 1 was lost"} }, false},
		"uncertain clocks": {func(h *history.History) { h.Run.ClockUncertainty = 101 * time.Millisecond }, false},
	} {
		h := fixture.BuildExample(t, 0.2)
		h.Run.InvalidReasons = []string{"the emulator dropped 3 packets"}
		h.Disturbances = []history.Disturbance{{Kind: history.DisturbanceLoss, Site: fixture.DCFar, End: time.Second}}
		testCase.change(h)
		report, _ := generateReport(t, h)
		if err := report.CheckPromises(); report.Conclusive != testCase.expectedConclusive || (err == nil) != report.Conclusive || report.Passed() {
			t.Errorf("%s: conclusive is %t with error %v, expected %t and no pass", name, report.Conclusive, err, testCase.expectedConclusive)
		}
	}
}

func TestComparisonPoolsOnlyPassedRunsOfOneSetup(t *testing.T) {
	histories := []*history.History{
		fixture.BuildExample(t, 0.3), buildForkedHistory(t, "ff"), fixture.BuildExample(t, 0.7),
		fixture.BuildExample(t, 0.1), fixture.BuildExample(t, 0.2),
	}
	histories[2].Run.Strategy = "conventional"
	var reports []*Report
	for index, h := range histories {
		h.Scenario.Seed = uint64(index + 1)
		report, _ := generateReport(t, h)
		reports = append(reports, report)
	}
	assertLines(t, func(output io.Writer) error { return WriteComparison(output, reports) },
		"fixture simulated 7 fixture 2 VIOLATED (1) - - - - - - - -",
		"Recovery time (ms): fixture, 7 simulated gateways, strategy fixture, data plane none, seeds [1 4 5]",
		"2. fail trunk east/mpls critical 3 0 0 200 300 300 under 100 samples: add seeds",
		"2. fail trunk east/mpls all 1 0 0 700 700 700 under 100 samples: add seeds")
}

func TestFormatNumber(t *testing.T) {
	for value, expected := range map[float64]string{
		0: "0", 1234.6: "1235", 99.99: "100", 12.34: "12.3", -1.5: "-1.5", 0.001234: "0.00123", 1e-9: "0",
	} {
		if actual := FormatNumber(value); actual != expected {
			t.Errorf("FormatNumber(%v) is %q, expected %q", value, actual, expected)
		}
	}
}

// FuzzBuild checks that any decoded records give either an error or a report that JSON can represent.
func FuzzBuild(f *testing.F) {
	example := fixture.BuildExample(f, 0.2)
	expanded := example.Scenario
	example.Scenario = nil
	seed, err := json.Marshal(example)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var h history.History
		if json.Unmarshal(data, &h) != nil {
			return
		}
		h.Scenario = expanded
		if report, err := Build(&h); err == nil {
			if _, err := json.Marshal(report); err != nil {
				t.Error(err)
			}
		}
	})
}
