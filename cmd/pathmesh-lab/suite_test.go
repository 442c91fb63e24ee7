package main

import (
	"path/filepath"
	"strings"
	"testing"
)

func executeSuite(t *testing.T, arguments ...string) (string, error) {
	var output strings.Builder
	err := executeCommand(t.Context(), append([]string{"suite"}, arguments...), &output, &strings.Builder{})
	return strings.Join(strings.Fields(output.String()), " "), err
}

func TestSuiteShowsSavedResultsAndScenarios(t *testing.T) {
	const savedPath = "../../internal/lab/suite/testdata/short.json"
	copyPath := filepath.Join(t.TempDir(), "new", "copy.json")
	for _, step := range []struct {
		arguments      []string
		expectedOutput string
	}{
		{[]string{"show", savedPath, "-o", copyPath}, "SCORE 69"},
		{[]string{"show", copyPath, "--compare", savedPath, "--max-ratio", "1"}, "baseline mean 69"},
		{[]string{"scenario"}, "noisy-day"},
		{[]string{"scenario", "herd", "--seed", "4"}, "name: herd seed: 4"},
	} {
		if output, err := executeSuite(t, step.arguments...); !strings.Contains(output, step.expectedOutput) {
			t.Fatalf("suite %v: output %q and error %v, expected %q", step.arguments, output, err, step.expectedOutput)
		}
	}
}

func TestSuiteRefusesInvalidFlagsBeforeAnyRun(t *testing.T) {
	for arguments, expectedError := range map[string]string{
		"--families absent":     `unknown family "absent", expected one of hard-failure`,
		"--families herd,herd":  `family "herd" is listed twice`,
		"--seeds 0":             "seed count 0 is out of range",
		"--seed-set odd":        `unknown seed set "odd"`,
		"--gateways 5":          "gateway count 5 is out of range",
		"--parallel 0":          "core count 0 is out of range",
		"--shard 4/4":           `invalid shard "4/4"`,
		"--data-plane packets":  "cannot be simulated",
		"--max-ratio 2":         "together with --compare",
		"--compare absent.json": "absent.json",
		"--output .":            "is a directory",
	} {
		if _, err := executeSuite(t, strings.Fields(arguments)...); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("suite %s: error %v, expected %q", arguments, err, expectedError)
		}
	}
}
