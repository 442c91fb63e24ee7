package cli

import (
	"strings"
	"testing"
)

func FuzzParseRepairs(f *testing.F) {
	f.Add("site/dc-east uplinks.isp.endpoint=192.0.2.1:7470 !prefixes")
	f.Fuzz(func(t *testing.T, text string) {
		arguments := strings.Fields(text)
		operations, err := parseRepairs(arguments)
		usedCount := len(operations)
		for _, operation := range operations {
			usedCount += len(operation.Changes)
		}
		if err == nil && usedCount != len(arguments) {
			t.Errorf("%d of the arguments %q were used, expected all", usedCount, arguments)
		}
	})
}
