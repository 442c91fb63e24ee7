// Package releasetest builds the previous release from the repository's history.
package releasetest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// previousCommit is the latest release. Change it together with config.PreviousFeatureLevel.
const previousCommit = "ea1317e5af8ffb9b3b1ab03b0733fbbebd79e8f4"

// BuildPrevious returns the path of the previous release's pathmesh program.
// Without that commit, as in a source archive, it skips the test, unless the environment variable CI is set.
func BuildPrevious(tb testing.TB) string {
	tb.Helper()
	if output, err := exec.Command("git", "cat-file", "-e", previousCommit).CombinedOutput(); err != nil {
		stopTest := tb.Skipf
		if os.Getenv("CI") != "" {
			stopTest = tb.Fatalf
		}
		stopTest("the test needs a Git clone with commit %s: %v\n%s", previousCommit, err, output)
	}
	directory := tb.TempDir()
	archive, program := filepath.Join(directory, "source.tar"), filepath.Join(directory, "pathmesh")
	repository := runCommand(tb, ".", "git", "rev-parse", "--show-toplevel")
	runCommand(tb, repository, "git", "archive", "--output", archive, previousCommit)
	runCommand(tb, directory, "tar", "--extract", "--file", archive)
	runCommand(tb, directory, "go", "build", "-trimpath", "-buildvcs=false", "-o", program, "./cmd/pathmesh")
	return program
}

func runCommand(tb testing.TB, directory, name string, arguments ...string) string {
	tb.Helper()
	command := exec.CommandContext(tb.Context(), name, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		tb.Fatalf("%v: %v\n%s", command, err, output)
	}
	return strings.TrimSpace(string(output))
}

// ReadPreviousFile returns a file of the previous release, by its path from the repository's root. It must follow BuildPrevious.
func ReadPreviousFile(t *testing.T, path string) string {
	t.Helper()
	return runCommand(t, ".", "git", "show", previousCommit+":"+path)
}
