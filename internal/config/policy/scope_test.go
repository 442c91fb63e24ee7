package policy

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
)

func newPortMatch(port uint16) *MatchSpec {
	return &MatchSpec{DestinationPorts: []PortRange{{First: port, Last: port}}}
}

func newTCPTuple(source, destination string) FiveTuple {
	return FiveTuple{Source: netip.MustParseAddrPort(source), Destination: netip.MustParseAddrPort(destination), Protocol: ProtocolTCP}
}

// newScopedSet has a policy for each of 100 sites, which fill more than one word of a ruleSet, then one for a region and one for all.
func newScopedSet(tb testing.TB) *Set {
	var specs []Spec
	for index := range 100 {
		specs = append(specs, Spec{Name: fmt.Sprint("canary-", index), Sites: []string{fmt.Sprint("Store-", index)}, Match: newPortMatch(443)})
	}
	set, err := NewSet(append(specs,
		Spec{
			Name: "south", Regions: []string{"Süd"}, Sites: []string{"depot"}, Match: newPortMatch(443),
		}, Spec{Name: "web", Match: newPortMatch(443)}))
	if err != nil {
		tb.Fatal(err)
	}
	return set
}

func TestScopeSelectsBySiteOrRegion(t *testing.T) {
	set, tuple := newScopedSet(t), newTCPTuple("10.0.0.1:50000", "10.1.0.1:443")
	for origin, expected := range map[Origin]string{
		{Site: "store-3", Region: "süd"}: "canary-3", {Site: "STORE-99"}: "canary-99", {Site: "hub", Region: "SÜD"}: "south",
		{Site: "depot", Region: "north"}: "south", {Site: "süd", Region: "store-3"}: "web", {}: "web",
	} {
		if actual := set.Classify(origin, tuple, 0); actual.Name != expected || !actual.AppliesAt(origin) {
			t.Errorf("origin %+v has policy %s, expected %s", origin, actual.Name, expected)
		}
		if count := testing.AllocsPerRun(5, func() { set.Classify(origin, tuple, 0) }); count != 0 {
			t.Errorf("origin %+v: %v allocations, expected none", origin, count)
		}
	}
}

func TestDenialYieldsToEarlierPoliciesButNotToDSCP(t *testing.T) {
	const expedited = 46
	guests := []netip.Prefix{netip.MustParsePrefix("10.9.0.0/16")}
	set, err := NewSet([]Spec{
		{Name: "voice", Match: &MatchSpec{DSCP: []DSCP{expedited}}},
		{Name: "portal", Match: newPortMatch(8443)},
		{Name: "guests", Action: ActionDeny, Match: &MatchSpec{SourcePrefixes: guests}},
	})
	if err != nil {
		t.Fatal(err)
	}
	for name, testCase := range map[string]struct {
		tuple    FiveTuple
		dscp     DSCP
		expected string
	}{
		"guest":            {newTCPTuple("10.9.0.1:50000", "10.1.0.1:443"), 0, "guests"},
		"marked guest":     {newTCPTuple("10.9.0.1:50000", "10.1.0.1:443"), expedited, "guests"},
		"exception":        {newTCPTuple("10.9.0.1:50000", "10.1.0.1:8443"), 0, "portal"},
		"marked exception": {newTCPTuple("10.9.0.1:50000", "10.1.0.1:8443"), expedited, "voice"},
		"flow to a guest":  {newTCPTuple("10.1.0.1:50000", "10.9.0.1:443"), 0, DefaultName},
	} {
		actual, denial := set.Classify(Origin{}, testCase.tuple, testCase.dscp), set.FindDenial(Origin{}, testCase.tuple)
		if actual.Name != testCase.expected || (denial != nil) != (testCase.expected == "guests") {
			t.Errorf("%s: policy %s, denied %t, expected %s", name, actual.Name, denial != nil, testCase.expected)
		}
	}
}

func TestInvalidActionOrScopeIsRefused(t *testing.T) {
	for expected, spec := range map[string]Spec{
		"expected allow, deny or breakout": {Name: "a", Action: "drop"},
		"cannot match dscp":                {Name: "a", Action: "Deny", Match: &MatchSpec{DSCP: []DSCP{0}}},
		"list is empty":                    {Name: "a", Sites: []string{}},
		"regions[1]":                       {Name: "a", Regions: []string{"east", "a,b"}},
		"applies at every site":            {Name: DefaultName, Regions: []string{"east"}},
	} {
		if _, err := Compile(2, spec); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}

func BenchmarkClassifyScoped(b *testing.B) {
	set, tuple := newScopedSet(b), newTCPTuple("10.0.0.1:50000", "10.1.0.1:443")
	for b.Loop() {
		set.Classify(Origin{Site: "store-2999", Region: "north"}, tuple, 0)
	}
}
