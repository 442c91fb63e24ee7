// Package knownbug marks the test of an open bug as an expected failure.
package knownbug

// Reporter is the part of testing.TB that ExpectFailure uses.
type Reporter interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// ExpectFailure takes violation, the result of a check for the correct behavior, and fails the test if it is nil.
// A failure in the test's setup is reported on t as usual, so it cannot pass for the bug.
func ExpectFailure(t Reporter, bugNumber int, violation error) {
	t.Helper()
	if violation == nil {
		t.Errorf("bug %d did not occur: assert the correct behavior directly, and remove the bug from docs/known-issues.md and README.md", bugNumber)
		return
	}
	t.Logf("expected failure, bug %d: %v", bugNumber, violation)
}
