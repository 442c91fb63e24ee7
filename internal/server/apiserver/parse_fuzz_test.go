package apiserver

import (
	"testing"
)

func FuzzParseHistoryAddress(f *testing.F) {
	for _, text := range []string{"10.1.0.5", "10.1.0.0/24", "[2001:db8::1]:5004"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		prefix, _, err := parseHistoryAddress(text)
		if err == nil && text != "" && !prefix.IsValid() {
			t.Errorf("%q gave no prefix, which selects every flow", text)
		}
	})
}
