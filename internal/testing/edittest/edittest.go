// Package edittest helps tests that submit edits with the CLI.
package edittest

import (
	"cmp"
	"regexp"
)

var retryPattern = regexp.MustCompile(`edit retry \w+`)

// SelectNextAttempt returns the arguments that repeat a command that printed output. An edit with an unknown
// outcome may have committed, and would then be refused or applied twice, so it is retried by its ID.
func SelectNextAttempt(arguments, output string) string {
	return cmp.Or(retryPattern.FindString(output), arguments)
}
