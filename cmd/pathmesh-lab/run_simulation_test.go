package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/report"
)

func TestPrintedScenarioRunsInTheSimulator(t *testing.T) {
	t.Chdir(t.TempDir())
	const text = "name: short\nextends: veltora\nwarmup: 1s\nduration: " +
		"1s\npeers: {count: 2}\nevents: [{action: kill, sites: {name: dc-south}}]"
	if err := os.WriteFile("short.yaml", []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	var printed, summary strings.Builder
	if err := executeCommand(t.Context(), strings.Fields("scenario short.yaml --seed 0"), &printed, io.Discard); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile("printed.yaml", []byte(printed.String()), 0o600); err != nil {
		t.Fatal(err)
	}
	arguments := strings.Fields("run printed.yaml --simulate --scale 0.001 --strategy conventional --tick 100ms " +
		"--output out --event-log out/events.log --cpu-profile out/cpu.pprof --memory-profile out/memory.pprof")
	if err := executeCommand(t.Context(), arguments, &summary, io.Discard); err != nil {
		t.Fatalf("%v\n%s", err, summary.String())
	}

	result, err := report.Load("out")
	if err != nil {
		t.Fatal(err)
	}
	if result.Scenario != "short" || result.Seed != 0 || result.GatewayCount != 20 || result.Strategy != "conventional" {
		t.Errorf("scenario %q, seed %d, %d gateways, strategy %q; expected short, 0, 20 and conventional",
			result.Scenario, result.Seed, result.GatewayCount, result.Strategy)
	}
	for _, name := range []string{report.HTMLFileName, "cpu.pprof", "memory.pprof"} {
		if info, err := os.Stat(filepath.Join("out", name)); err != nil || info.Size() == 0 {
			t.Errorf("%s is missing or empty: %v", name, err)
		}
	}
	const expectedLine = "1.000000 dc-south process stopped\n"
	if eventLog, err := os.ReadFile("out/events.log"); !strings.Contains(string(eventLog), expectedLine) {
		t.Errorf("the event log lacks %q (error %v)", expectedLine, err)
	}
}

func TestRunRefusesInvalidArguments(t *testing.T) {
	for arguments, expectedError := range map[string]string{
		"absent --simulate":                          "neither a file nor a built-in scenario",
		"herd --simulate --scale 0":                  "--scale is 0",
		"herd --simulate --scale NaN":                "scale NaN is out of range",
		"random --simulate --idle-probe-interval 9s": "--idle-probe-interval: 9s is out of range",
		"random --simulate --tick 0s":                "--tick: 0s is out of range",
		"random --simulate --window 1s":              "window 1s is out of range",
		"random --simulate --workers -1":             "worker count -1 is out of range",
		"random --simulate --strategy fastest":       "fastest",
		"random --simulate --output main.go/x":       "create the output directory",
		"random --event-log events.log":              "require --simulate",
	} {
		err := executeCommand(t.Context(), strings.Fields("run "+arguments), io.Discard, io.Discard)
		if err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("run %s: error %v, expected %q", arguments, err, expectedError)
		}
	}
}
