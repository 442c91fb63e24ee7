package main

import (
	"io"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/report"
)

func TestCheckAndSummarizeStoredRuns(t *testing.T) {
	storeRun := func(digest string) string {
		example, directory := historytest.BuildExample(t, 0.25), t.TempDir()
		example.Site(historytest.DCFar).Versions[0].Digest = digest
		if _, err := report.Progress(nil).Generate(example, directory); err != nil {
			t.Fatal(err)
		}
		return directory
	}
	passedRun, violatedRun, emptyDirectory := storeRun("22"), storeRun("ff"), t.TempDir()
	for name, testCase := range map[string]struct {
		arguments                     []string
		expectedOutput, expectedError string
	}{
		"check a passed run":       {[]string{"check", passedRun}, "PASSED", ""},
		"check a violated run":     {[]string{"check", violatedRun}, "version 2 has digest ff", "violations is 1"},
		"check without a history":  {[]string{"check", emptyDirectory}, "", "history/run.json"},
		"summarize":                {[]string{"summarize", passedRun, violatedRun}, "250", ""},
		"summarize without report": {[]string{"summarize", passedRun, emptyDirectory}, "", "report.json"},
	} {
		var output strings.Builder
		err := executeCommand(t.Context(), testCase.arguments, &output, io.Discard)
		if (err == nil) != (testCase.expectedError == "") || err != nil && !strings.Contains(err.Error(), testCase.expectedError) {
			t.Errorf("%s: error %v, expected %q", name, err, testCase.expectedError)
		}
		if !strings.Contains(output.String(), testCase.expectedOutput) {
			t.Errorf("%s: output lacks %q:\n%s", name, testCase.expectedOutput, output.String())
		}
	}
}
