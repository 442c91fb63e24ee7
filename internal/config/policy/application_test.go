package policy

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestDomainsAreReadAsPeopleTypeThem(t *testing.T) {
	for text, expected := range map[string]string{
		" WWW.Example.COM. ": "www.example.com", "*.example.com": "*.example.com", "_sip._tcp.example": "_sip._tcp.example", "intranet": "intranet",
		"*.Bücher.example": "*.xn--bcher-kva.example", "bu\u0308cher.example": "xn--bcher-kva.example", "例え。テスト。": "xn--r8jz45g.xn--zckzah",
		"faß.example": "xn--fa-hia.example",
		// The errors.
		"https://example.com/": "only the host name", "example.com:443": "only the host name", "10.0.0.1": "belongs in prefixes",
		"10.0.0.0/8": "belongs in prefixes", "2001:db8::1": "belongs in prefixes", "*": "whole first label", "a*.example": "whole first label",
		".example.com": "whole first label", "a..example": "labels of 1 to 63", "a b.example": "labels of 1 to 63", "": "labels of 1 to 63",
		strings.Repeat("a", 64): "labels of 1 to 63", strings.Repeat("a.", 128): "exceeds the maximum", "a\u200db.example": "invalid domain",
	} {
		var domain Domain
		err, expectsError := domain.UnmarshalText([]byte(text)), strings.Contains(expected, " ")
		if expectsError && !strings.Contains(fmt.Sprint(err), expected) || !expectsError && string(domain) != expected {
			t.Errorf("%q: domain %q and error %v, expected %q", text, domain, err, expected)
		}
	}
}

func FuzzDomain(f *testing.F) {
	f.Add("*.Bücher.example.")
	f.Fuzz(func(t *testing.T, text string) {
		var first, second Domain
		if first.UnmarshalText([]byte(text)) == nil && (second.UnmarshalText([]byte(first)) != nil || second != first || !IsASCII(string(first))) {
			t.Errorf("%q is read as %q, and that as %q", text, first, second)
		}
	})
}

func newBoundSet(tb rapid.TB, specs []Spec, applicationSpecs ...ApplicationSpec) *Set {
	applications, err := NewApplications(applicationSpecs)
	if err != nil {
		tb.Fatal(err)
	}
	set, err := NewSet(specs)
	if err == nil {
		set, err = set.BindApplications(applications)
	}
	if err != nil {
		tb.Fatal(err)
	}
	return set
}

func TestWildcardMatchesOnlyNamesBelowItFromItsResolvers(t *testing.T) {
	trusted := netip.MustParseAddr("10.0.0.53")
	applications := newBoundSet(t, nil, ApplicationSpec{
		Name: "a", Domains: []Domain{"*.a.example", "b.example"}, Resolvers: []Resolver{Resolver(netip.PrefixFrom(trusted, 32))},
	}).Applications()
	for name, expected := range map[string]bool{
		"x.a.example": true, "x.y.a.example": true, "b.example": true,
		"a.example": false, "xa.example": false, "x.b.example": false, "x.a.example.com": false, "": false,
	} {
		if actual := applications.FindByDomain(name, trusted) != noApplications; actual != expected {
			t.Errorf("%q: match is %v", name, actual)
		}
		if applications.FindByDomain(name, trusted.Next()) != noApplications {
			t.Errorf("%q matches from another resolver", name)
		}
	}
}

// The classifier must agree with the rules that the kernel gets, and a learned address must not change what is denied.
func TestApplicationsMatchAsTheirExpansionAndLiftNoDenial(t *testing.T) {
	prefixes := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("10.1.0.0/16"), netip.MustParsePrefix("11.0.0.0/8")}
	drawMatch := func(r *rapid.T) *MatchSpec {
		return &MatchSpec{
			DestinationPrefixes: rapid.SampledFrom([][]netip.Prefix{nil, prefixes[:1], prefixes[1:]}).Draw(r, "prefixes"),
			DestinationPorts:    rapid.SampledFrom([][]PortRange{nil, {{1, 2}}, {{2, 3}}}).Draw(r, "ports"),
			Protocols:           rapid.SampledFrom([][]Protocol{nil, {ProtocolTCP}, {ProtocolUDP, ProtocolICMP}}).Draw(r, "protocols"),
		}
	}
	rapid.Check(t, func(r *rapid.T) {
		var applications []ApplicationSpec
		for index := range 4 {
			match := drawMatch(r)
			applications = append(applications,
				ApplicationSpec{Name: fmt.Sprint(index), Prefixes: match.DestinationPrefixes, Ports: match.DestinationPorts, Protocols: match.Protocols})
		}
		applications[2].Domains, applications[3].Domains = []Domain{"a.example"}, []Domain{"b.example"}
		var specs []Spec
		for index := range rapid.IntRange(1, 70).Draw(r, "policy count") {
			spec, names := Spec{Name: fmt.Sprint(index), Match: drawMatch(r)}, [][]string{nil, {"0"}, {"0", "1"}, {"2"}, {"1", "3"}}
			if rapid.Bool().Draw(r, "denies") {
				spec.Action, names = ActionDeny, names[:3]
			}
			spec.Match.Applications = rapid.SampledFrom(names).Draw(r, "applications")
			specs = append(specs, spec)
		}
		set := newBoundSet(r, specs, applications...)
		expanded := set.expandApplications(set.policies)
		reference := newClassifier(expanded, nil)
		for range 20 {
			address := netip.MustParseAddr(rapid.SampledFrom([]string{"10.0.0.1", "10.1.0.1", "11.0.0.1", "12.0.0.1"}).Draw(r, "address"))
			tuple := FiveTuple{
				Protocol:    rapid.SampledFrom([]Protocol{ProtocolTCP, ProtocolUDP, ProtocolICMP}).Draw(r, "protocol"),
				Destination: netip.AddrPortFrom(address, rapid.Uint16Range(0, 4).Draw(r, "port")),
			}
			static := set.Classify(Origin{}, tuple, 0)
			if expected := expanded[reference.findFirstMatch(&Origin{}, &tuple, 0, &noApplications)]; static.ID != expected.ID {
				r.Fatalf("policy %s, and %s in the expansion", static.Name, expected.Name)
			}
			learned := set.ClassifyLearned(Origin{}, tuple, 0, &ApplicationSet{rapid.Uint64Range(1, 3).Draw(r, "learned") << 2})
			if learned.Denies != static.Denies {
				r.Fatalf("policy %s with a learned address, and %s without", learned.Name, static.Name)
			}
		}
	})
}

func TestReviewSeesThroughApplications(t *testing.T) {
	match := func(name string) *MatchSpec { return &MatchSpec{Applications: []string{name}} }
	set := newBoundSet(t, []Spec{
		{Name: "by-domain", Match: match("domain")}, {Name: "low", Match: match("low")}, {Name: "low-again", Match: match("LOW")},
		{Name: "no-telnet", Action: ActionDeny, Match: match("telnet")}, {Name: "rest", Match: &MatchSpec{}},
	},
		ApplicationSpec{Name: "domain", Domains: []Domain{"a.example"}},
		ApplicationSpec{Name: "low", Ports: []PortRange{{1, 1023}}}, ApplicationSpec{Name: "telnet", Ports: []PortRange{{23, 23}}})
	if actual := set.ListBypasses(nil); !slices.Equal(actual, []Bypass{{"low", "no-telnet"}, {"low-again", "no-telnet"}}) {
		t.Errorf("bypasses are %v", actual)
	}
	if actual := fmt.Sprint(set.ListShadowed(nil)); actual != "[{low-again [low]}]" {
		t.Errorf("shadowed policies are %s", actual)
	}
}
