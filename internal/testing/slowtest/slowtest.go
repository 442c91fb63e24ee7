// Package slowtest marks the tests that only "make test-full" runs.
package slowtest

import "testing"

// SkipIfShort is the first call of a test that takes over about 10 s on two cores.
func SkipIfShort(tb testing.TB) {
	tb.Helper()
	if testing.Short() {
		tb.Skip("a slow test, which -short omits")
	}
}
