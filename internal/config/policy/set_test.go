package policy

import (
	"slices"
	"strings"
	"testing"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

func parseSet(policies string) (*Set, error) {
	var document struct {
		Policies []Spec `json:"policies"`
	}
	if _, err := yamlfile.Decode("test.yaml", []byte("policies: ["+policies+"]"), &document); err != nil {
		return nil, err
	}
	return NewSet(document.Policies)
}

func mustParseSet(tb testing.TB, policies string) *Set {
	tb.Helper()
	set, err := parseSet(policies)
	if err != nil {
		tb.Fatal(err)
	}
	return set
}

func TestCompileFillsDefaults(t *testing.T) {
	compiled := compilePolicy(t, Spec{})
	if compiled.Priority != 4 || compiled.IsCritical() || !compiled.AllowRelay || compiled.AllowShed || compiled.Transports != AllTransports ||
		!slices.Equal(compiled.DefaultPath, []Transport{TransportPrivate, TransportBroadband, TransportCellular}) ||
		!compiled.SLA.IsMetBy(&Metrics{LatencyMs: 1e9, JitterMs: 1e9, LossPercent: 100}) {
		t.Errorf("policy %+v does not have the documented defaults", compiled)
	}
}

func TestDefaultPathHoldsExactlyThePermittedTransports(t *testing.T) {
	actual := mustParseSet(t, "{name: a, transports: [private, broadband], default_path: [cellular, Broadband]}").ByName("a").DefaultPath
	if expected := []Transport{TransportBroadband, TransportPrivate}; !slices.Equal(actual, expected) {
		t.Errorf("default path %v, expected %v", actual, expected)
	}
}

func TestSLALimitsAreInclusive(t *testing.T) {
	sla := mustParseSet(t, "{name: a, sla: {latency: 80ms, loss: 0.5%, jitter: 30ms}}").ByName("a").SLA
	for metrics, expected := range map[Metrics]bool{
		{LatencyMs: 80, LossPercent: 0.5, JitterMs: 30}: true, {LatencyMs: 80.01}: false, {LossPercent: 0.51}: false, {JitterMs: 30.01}: false,
	} {
		if actual := sla.IsMetBy(&metrics); actual != expected {
			t.Errorf("%+v: within SLA is %t, expected %t", metrics, actual, expected)
		}
	}
}

func TestRedefinedDefaultPolicyIsLast(t *testing.T) {
	set := mustParseSet(t, "{name: Default, priority: 6}, {name: a, match: {}}")
	if set.Default().Priority != 6 || set.ByID(DefaultID) != set.Default() || set.Classify(Origin{}, FiveTuple{}, 0) != set.ByName("A") {
		t.Errorf("policies %+v, expected a, then default with priority 6", set.Specs())
	}
}

func TestNewSetRejectsInvalidPolicies(t *testing.T) {
	for policies, expected := range map[string]string{
		"{priority: 1}":                                         "policies[0].name: a name is required",
		"{name: 'a,b'}":                                         "policies[0].name: invalid name",
		"{name: a}, {name: A}":                                  `policies[1].name: policy "A" is defined twice`,
		"{name: a, priority: 8}":                                "policies[0].priority: value 8 is out of range",
		"{name: a, match: {dscp: }}":                            "policies[0].match.dscp: list is empty",
		"{name: a, cost: speed}":                                "policies[0].cost: unknown variable",
		"{name: a, transports: []}":                             "policies[0].transports: list is empty",
		"{name: a, transports: [mpls]}":                         "policies[0].transports[0]: unknown transport",
		"{name: a, sla: {latency: 0ms}}":                        "policies[0].sla.latency: no path can meet",
		"{name: a, match: {dscp: [64]}}":                        "policies[0].match.dscp[0]: unknown DSCP",
		"{name: a, match: {dst_ports: []}}":                     "policies[0].match.dst_ports: list is empty",
		"{name: default, match: {dscp: [ef]}}":                  "policies[0].match: policy \"default\"",
		"{name: a, match: {dst_ports: [90-80]}}":                "policies[0].match.dst_ports[0]: invalid port",
		"{name: a, match: {dst_prefixes: [10.0.0.1/8]}}":        "has host bits set, expected 10.0.0.0/8",
		"{name: a, match: {protocols: [icmp], dst_ports: [1]}}": "have no ports",
		strings.Repeat("{name: a},", MaxPolicyCount):            "policy count 2049 exceeds",
		"{name: a, match: {dscp: [" + strings.Repeat("1,", maxMatchEntryCount+1) + "]}}": "count of match values",
	} {
		if _, err := parseSet(policies); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.60s: error %v, expected %q", policies, err, expected)
		}
	}
}
