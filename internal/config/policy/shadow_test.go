package policy

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

// drawSubset returns nil, which matches every value, or one or two of values.
func drawSubset[Value any](random *rand.Rand, values ...Value) []Value {
	random.Shuffle(len(values), func(a, b int) { values[a], values[b] = values[b], values[a] })
	if random.IntN(2) == 0 {
		return nil
	}
	return values[:1+random.IntN(2)]
}

// listMatchedPolicies classifies one flow of every class that the rules of the test can tell apart.
func listMatchedPolicies(set *Set) map[string]bool {
	matched := map[string]bool{}
	for _, addresses := range [][]string{{"10.0.0.1", "127.0.0.1", "200.0.0.1"}, {"::1", "fd00::1"}} {
		for index := range len(addresses) * len(addresses) * 3 * 4 * 3 {
			takeDigit := func(base int) (digit int) {
				digit, index = index%base, index/base
				return digit
			}
			tuple := FiveTuple{
				Source:      netip.AddrPortFrom(netip.MustParseAddr(addresses[takeDigit(len(addresses))]), 1),
				Destination: netip.AddrPortFrom(netip.MustParseAddr(addresses[takeDigit(len(addresses))]), []uint16{0, 80, 100}[takeDigit(3)]),
				Protocol:    []Protocol{ProtocolTCP, ProtocolUDP, ProtocolSCTP, ProtocolICMP}[takeDigit(4)],
			}
			matched[set.Classify(Origin{}, tuple, DSCP(takeDigit(3))).Name] = true
		}
	}
	return matched
}

func TestShadowedPoliciesAreThoseThatTheClassifierNeverSelects(t *testing.T) {
	random, jointCount := rand.New(rand.NewPCG(1, 2)), 0
	drawPrefixes := func() []netip.Prefix {
		parse := netip.MustParsePrefix
		return drawSubset(random, parse("0.0.0.0/1"), parse("128.0.0.0/1"), parse("10.0.0.0/8"), parse("::/0"), parse("fd00::/8"))
	}
	for range 300 {
		specs := make([]Spec, 10)
		for index := range specs {
			specs[index] = Spec{Name: fmt.Sprint(index), Match: &MatchSpec{
				Protocols: drawSubset(random, ProtocolTCP, ProtocolUDP, ProtocolSCTP), DSCP: drawSubset[DSCP](random, 0, 1),
				DestinationPorts: drawSubset(random, PortRange{0, 99}, PortRange{80, 80}, PortRange{100, 65535}),
				SourcePrefixes:   drawPrefixes(), DestinationPrefixes: drawPrefixes(),
			}}
		}
		set, err := NewSet(specs)
		if err != nil {
			t.Fatal(err)
		}
		matched, shadows := listMatchedPolicies(set), set.ListShadowed(nil)
		for _, spec := range specs {
			index := slices.IndexFunc(shadows, func(shadow Shadow) bool { return shadow.Name == spec.Name })
			if (index >= 0) == matched[spec.Name] {
				t.Fatalf("policy %s: matched is %v, and the shadows are %v", set.ByName(spec.Name).Encode(), matched[spec.Name], shadows)
			}
			if index >= 0 && len(shadows[index].Predecessors) > 1 {
				jointCount++
			}
		}
	}
	if jointCount < 20 {
		t.Errorf("%d policies were shadowed by several others together, expected at least 20", jointCount)
	}
}

func BenchmarkListShadowed(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	drawRange := func() []PortRange {
		first := uint16(random.IntN(50000))
		return []PortRange{{first, first + 15000}}
	}
	specs := make([]Spec, MaxPolicyCount-1)
	for index := range specs {
		specs[index] = Spec{Name: fmt.Sprint(index), Match: &MatchSpec{SourcePorts: drawRange(), DestinationPorts: drawRange()}}
	}
	set, err := NewSet(specs)
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		set.ListShadowed(nil)
	}
}
