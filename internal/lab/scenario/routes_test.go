package scenario

import (
	"reflect"
	"strings"
	"testing"
)

func TestRandomRoutesChangeNothingElse(t *testing.T) {
	for seed := range uint64(20) {
		with, without := generateFile(seed, true, false), generateFile(seed, false, false)
		if with.Events = with.Events[:len(without.Events)]; !reflect.DeepEqual(with, without) {
			t.Errorf("seed %d: the route events have changed the rest of the scenario", seed)
		}
	}
}

func TestInvalidRouteEventsAreRefused(t *testing.T) {
	const announce = "{action: announce, sites: {name: dc-south}, "
	for event, expectedError := range map[string]string{
		"{action: withdraw, sites: {}}":                                        "prefixes",
		"{action: announce, sites: {role: leader}, prefixes: [100.64.0.0/24]}": "cannot select the leader",
		"{action: kill, sites: {}, prefixes: [100.64.0.0/24]}":                 "does not take this field",
		announce + "prefixes: [100.64.0.1/24]}":                                "host bits",
		announce + "prefixes: [100.64.0.0/24], prefix_count: 0}":               "prefix_count",
		announce + "prefixes: [255.255.254.0/24], prefix_count: 3}":            "exceed the address family",
		announce + "prefixes: [100.64.0.0/32], prefix_count: 100000}, " +
			announce + "prefixes: [100.99.0.0/24]}": "100001 routes at site dc-south",
	} {
		_, err := Parse("test.yaml", []byte("extends: veltora\nevents: ["+event+"]"), Options{Scale: 0.001})
		if err == nil || !strings.Contains(err.Error(), expectedError) {
			t.Errorf("%s: error %v, expected %q", event, err, expectedError)
		}
	}
}
