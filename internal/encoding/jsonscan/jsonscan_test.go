package jsonscan

import (
	"strings"
	"testing"
)

func TestCountElements(t *testing.T) {
	for name, testCase := range map[string]struct {
		text                    string
		maxDepth, expectedCount int
	}{
		"empty array":         {`{"a": [ ]}`, 9, 0},
		"object members":      {`{"a": 1, "b": {"c": 2, "d": 3}}`, 9, 0},
		"every type":          {`[0, null, "a", {"b": 1, "c": 2}, []]`, 9, 5},
		"nested":              {`{"a": [{"b": [1, 2]}, {}]}`, 9, 4},
		"beyond maxDepth":     {`{"a": [{"b": [1, 2]}, {}]}`, 2, 2},
		"syntax in strings":   {`["],[\",", "\\", 1]`, 9, 3},
		"unterminated string": {`[1, "a\`, 9, 2},
		"after deep nesting":  {"[" + strings.Repeat(`{"a":`, 100) + "0" + strings.Repeat("}", 100) + ",1,2]", 1, 3},
	} {
		if count := CountElements([]byte(testCase.text), testCase.maxDepth); count != testCase.expectedCount {
			t.Errorf("%s: count %d, expected %d", name, count, testCase.expectedCount)
		}
	}
}
