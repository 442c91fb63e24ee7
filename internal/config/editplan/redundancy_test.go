package editplan

import (
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
)

func TestRedundancyFieldOverridesDefaultOfPriority(t *testing.T) {
	for text, expected := range map[string]policy.Redundancy{
		"priority: 1":                   policy.RedundancyAuto,
		"priority: 2":                   policy.RedundancyNone,
		"priority: 0, redundancy: none": policy.RedundancyNone,
		"priority: 5, redundancy: auto": policy.RedundancyAuto,
		"redundancy: Always":            policy.RedundancyAlways,
	} {
		decoded, err := config.DecodeSnapshot(newTestLog(t, "{name: a, "+text+"}").Current.EncodeSnapshot())
		if err != nil {
			t.Fatal(err)
		}
		if actual := decoded.Policies.ByName("a").Redundancy; actual != expected {
			t.Errorf("%s: redundancy %v, expected %v", text, actual, expected)
		}
	}
}

func TestUnknownRedundancyIsRefused(t *testing.T) {
	for _, value := range []string{"true", "2", "sometimes"} {
		_, err := ParseFile("policies.yaml", []byte("policies: [{name: a, redundancy: "+value+"}]"))
		if err == nil || !strings.Contains(err.Error(), "expected none, auto or always") {
			t.Errorf("%s: error %v, expected one that lists the valid values", value, err)
		}
	}
}
