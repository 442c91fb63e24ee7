package main

import (
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"
)

func TestConvertFlagValue(t *testing.T) {
	for text, expected := range map[string]string{
		"30 ms":                       `"30 ms"`,
		"{region: east}":              "{region: east}",
		"regions=east, count = 3":     "{count: 3, regions: [east]}",
		"between=east,west,network=x": "{between: [east, west], network: x}",
		"name=x,sla.loss=1%,cost=a+b": `{cost: "a+b", name: x, sla: {loss: 1%}}`,
		"name=a,name=b":               `key "name" occurs twice`,
		"east,carrier=mpls":           `value "east" has no key, expected KEY=VALUE`,
	} {
		result, err := convertFlagValue(text)
		if err != nil {
			result = err.Error()
		}
		if result != expected {
			t.Errorf("%q: result %q, expected %q", text, result, expected)
		}
	}
}

func FuzzConvertFlagValue(f *testing.F) {
	f.Add("name=x},sla.loss=1%,regions=a,#b")
	f.Fuzz(func(t *testing.T, text string) {
		const maxKeyLength = 1024 / len(`\x00`) // YAML's limit
		value, err := convertFlagValue(text)
		if err != nil || strings.HasPrefix(strings.TrimSpace(text), "{") || len(text) >= maxKeyLength {
			return
		}
		if err := yaml.Unmarshal([]byte(value), new(yaml.Node)); err != nil {
			t.Errorf("%q became %q: %v", text, value, err)
		}
	})
}
