package suite

import (
	"fmt"
	"path/filepath"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/jsonfile"
)

// Release 0.2 wrote this result. Never regenerate it.
const secondReleasePath = "testdata/second-release.json"

// readJSONValues returns the scalars of a JSON file by their paths.
func readJSONValues(t *testing.T, path string) map[string]any {
	document, err := jsonfile.Read[any](path)
	if err != nil {
		t.Fatal(err)
	}
	values := map[string]any{}
	var addValues func(prefix string, node any)
	addValues = func(prefix string, node any) {
		switch node := node.(type) {
		case map[string]any:
			for key, child := range node {
				addValues(prefix+"."+key, child)
			}
		case []any:
			for index, child := range node {
				addValues(fmt.Sprint(prefix, ".", index), child)
			}
		default:
			values[prefix] = node
		}
	}
	addValues("", *document)
	return values
}

func TestResultOfSecondReleaseOpensWhole(t *testing.T) {
	result, err := Load(secondReleasePath)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := NewSummary(result, result); err != nil || len(result.Runs) != 54 {
		t.Errorf("%d runs and error %v, expected a summary of 54 runs", len(result.Runs), err)
	}
	savedPath := filepath.Join(t.TempDir(), "result.json")
	if err := result.Save(savedPath); err != nil {
		t.Fatal(err)
	}
	saved := readJSONValues(t, savedPath)
	for key, expected := range readJSONValues(t, secondReleasePath) {
		if saved[key] != expected {
			t.Fatalf("%s is %v after Load and Save, expected %v", key, saved[key], expected)
		}
	}
}
