package parallel

import (
	"slices"
	"testing"
)

func TestMapChunksReturnsResultsInChunkOrder(t *testing.T) {
	for text, expected := range map[string][]string{"": nil, "abc": {"abc"}, "abcdefg": {"abc", "def", "g"}} {
		if actual := MapChunks([]byte(text), 3, func(chunk []byte) string { return string(chunk) }); !slices.Equal(actual, expected) {
			t.Errorf("chunks of %q are %q, expected %q", text, actual, expected)
		}
	}
}
