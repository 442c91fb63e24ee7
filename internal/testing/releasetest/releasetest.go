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
func BuildPrevious(t *testing.T) string {
	t.Helper()
	if output, err := exec.Command("git", "cat-file", "-e", previousCommit).CombinedOutput(); err != nil {
		stopTest := t.Skipf
		if os.Getenv("CI") != "" {
			stopTest = t.Fatalf
		}
		stopTest("the test needs a Git clone with commit %s: %v\n%s", previousCommit, err, output)
	}
	directory := t.TempDir()
	archive, program := filepath.Join(directory, "source.tar"), filepath.Join(directory, "pathmesh")
	repository := runCommand(t, ".", "git", "rev-parse", "--show-toplevel")
	runCommand(t, repository, "git", "archive", "--output", archive, previousCommit)
	runCommand(t, directory, "tar", "--extract", "--file", archive)
	runCommand(t, directory, "go", "build", "-trimpath", "-buildvcs=false", "-o", program, "./cmd/pathmesh")
	return program
}

func runCommand(t *testing.T, directory, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	return strings.TrimSpace(string(output))
}
