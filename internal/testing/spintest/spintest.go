// Package spintest runs the Spin model checker from tests.
package spintest

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// NoViolation is the output of a search that found no error.
const NoViolation = "errors: 0"

// ExpectOutput runs an exhaustive search of the model at modelPath, with space-separated preprocessor
// definitions. It fails the test unless the output contains expected, and skips it if Spin is not installed.
func ExpectOutput(t *testing.T, modelPath, definitions, expected string) {
	t.Helper()
	for _, program := range []string{"spin", "gcc"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed", program)
		}
	}
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS(filepath.Dir(modelPath))); err != nil {
		t.Fatal(err)
	}
	var output []byte
	for _, arguments := range [][]string{
		slices.Concat([]string{"spin"}, strings.Fields(definitions), []string{"-a", filepath.Base(modelPath)}),
		{"gcc", "-O1", "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=16000", "-o", "pan", "pan.c"},
		{"./pan", "-m1000000"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		var err error
		if output, err = command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", arguments, err, output)
		}
	}
	isIncomplete := regexp.MustCompile("depth too small|Search not completed").Match(output)
	if !strings.Contains(string(output), expected) || expected == NoViolation && isIncomplete {
		t.Fatalf("expected %q, got:\n%s", expected, output)
	}
	t.Logf("%s", regexp.MustCompile(`\S+ states, stored`).Find(output))
}
