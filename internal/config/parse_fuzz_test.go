package config_test

import (
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
)

func FuzzDecodeUndo(f *testing.F) {
	f.Add(`[{"action":"update","kind":"policy","name":"a","changes":["priority=1"]}]`)
	f.Add(`{"operations":[{"action":"delete","kind":"site","name":"a"}]}`)
	f.Fuzz(func(t *testing.T, text string) {
		undo, err := config.DecodeUndo([]byte(text))
		if err == nil && strings.HasPrefix(text, "[") && !undo.IsPartial {
			t.Errorf("the list %q is a complete record, expected a partial one", text)
		}
	})
}

func FuzzParseHazards(f *testing.F) {
	f.Add("stranded-sites, Address-Takeover")
	f.Fuzz(func(t *testing.T, text string) {
		hazards, _ := config.ParseHazards(strings.Split(text, ","))
		for _, hazard := range hazards {
			if !slices.Contains(config.Hazards, hazard) {
				t.Errorf("%q gave the unknown hazard %q", text, hazard)
			}
		}
	})
}
