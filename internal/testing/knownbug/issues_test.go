package knownbug

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

const (
	knownIssuesPage = "docs/known-issues.md"
	// bugWithoutTest is a failure of real-time tests on an overloaded machine, which no test can reproduce.
	bugWithoutTest = "88"
)

var (
	rowPattern  = regexp.MustCompile(`(?m)^\| (\d+) \|`)
	callPattern = regexp.MustCompile(`knownbug\.ExpectFailure\(\w+, (\d+),`)
)

// findExpectedFailures maps each bug number to one test file that expects its failure.
func findExpectedFailures(repository fs.FS) (map[string]string, error) {
	testFiles := map[string]string{}
	err := fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case path == ".git" && entry.IsDir(), path == "internal/testing/knownbug":
			return fs.SkipDir
		case !strings.HasSuffix(path, "_test.go"):
			return nil
		}
		source, err := fs.ReadFile(repository, path)
		for _, match := range callPattern.FindAllSubmatch(source, -1) {
			testFiles[string(match[1])] = path
		}
		return err
	})
	return testFiles, err
}

// listMismatches describes each bug that lacks either a test or exactly one row in knownIssuesPage.
func listMismatches(t *testing.T, repository fs.FS) (mismatches []string) {
	t.Helper()
	page, err := fs.ReadFile(repository, knownIssuesPage)
	if err != nil {
		t.Fatal(err)
	}
	testFiles, err := findExpectedFailures(repository)
	if err != nil {
		t.Fatal(err)
	}
	rowCounts := map[string]int{}
	for _, match := range rowPattern.FindAllSubmatch(page, -1) {
		bug := string(match[1])
		rowCounts[bug]++
		if testFiles[bug] == "" && bug != bugWithoutTest {
			mismatches = append(mismatches, fmt.Sprintf("bug %s has a row, but no test expects its failure", bug))
		}
	}
	for _, bug := range slices.Sorted(maps.Keys(testFiles)) {
		if rowCounts[bug] != 1 {
			mismatches = append(mismatches, fmt.Sprintf("bug %s of %s has %d rows, expected 1", bug, testFiles[bug], rowCounts[bug]))
		}
	}
	return mismatches
}

func TestKnownIssuesMatchExpectedFailures(t *testing.T) {
	for _, mismatch := range listMismatches(t, os.DirFS("../../..")) {
		t.Errorf("%s: %s", knownIssuesPage, mismatch)
	}
}

func TestMissingTestsAndMissingOrRepeatedRowsAreReported(t *testing.T) {
	repository := fstest.MapFS{
		knownIssuesPage: {Data: []byte("| Bug | What happens |\n| 1 | a |\n| 2 | b |\n| 3 | c |\n| 3 | d |\n")},
		"a/a_test.go":   {Data: []byte("knownbug.ExpectFailure(t, 1, err)\nknownbug.ExpectFailure(t, 3, err)\nknownbug.ExpectFailure(t, 4, err)")},
	}
	expected := []string{
		"bug 2 has a row, but no test expects its failure",
		"bug 3 of a/a_test.go has 2 rows, expected 1",
		"bug 4 of a/a_test.go has 0 rows, expected 1",
	}
	if actual := listMismatches(t, repository); !slices.Equal(actual, expected) {
		t.Errorf("mismatches %q, expected %q", actual, expected)
	}
}
