package history_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"pathmesh.example/pathmesh/internal/lab/history"
	fixture "pathmesh.example/pathmesh/internal/lab/history/historytest"
	"pathmesh.example/pathmesh/internal/lab/jsonfile"
)

func writeExample(t *testing.T) (*history.History, string) {
	t.Helper()
	example, directory := fixture.BuildExample(t, 0.2), filepath.Join(t.TempDir(), "history")
	example.Disturbances = []history.Disturbance{{Start: 1, End: 3, Kind: history.DisturbanceDelay, Site: 2, Peer: 1, Delay: 2}}
	if err := example.Write(directory); err != nil {
		t.Fatal(err)
	}
	return example, directory
}

func TestReadReturnsWhatWriteStored(t *testing.T) {
	expected, directory := writeExample(t)
	actual, err := history.Read(directory)
	if err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(expected, actual, cmpopts.IgnoreFields(history.History{}, "Scenario")) +
		cmp.Diff(expected.Scenario.Topology, actual.Scenario.Topology) +
		cmp.Diff(expected.Scenario.Events, actual.Scenario.Events); difference != "" {
		t.Errorf("history (-expected +actual):\n%s", difference)
	}
}

func TestReadRefusesDamagedDirectory(t *testing.T) {
	for expectedError, testCase := range map[string]struct {
		fileName string
		damage   func(path string) error
	}{
		"run.json: no such file":         {"run.json", os.Remove},
		"flows.jsonl.gz: no such file":   {"flows.jsonl.gz", os.Remove},
		"flows.jsonl.gz: unexpected EOF": {"flows.jsonl.gz", func(path string) error { return os.Truncate(path, 40) }},
		"run.json: format_version is 2, expected 1": {
			"run.json", func(path string) error { return jsonfile.Write(path, map[string]int{"format_version": 2}, "") },
		},
		`flows.jsonl.gz:1: expected a "site" from 1 to 7`: {"flows.jsonl.gz", func(path string) error {
			return jsonfile.WriteLines(path, []map[string]int{{"site": 8}})
		}},
	} {
		_, directory := writeExample(t)
		if err := testCase.damage(filepath.Join(directory, testCase.fileName)); err != nil {
			t.Fatal(err)
		}
		if _, err := history.Read(directory); err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("error %v, expected one that contains %q", err, expectedError)
		}
	}
}
