package policy

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

// matchesLinearly is the reference implementation of a match rule.
func matchesLinearly(rule *MatchSpec, segment string, tuple FiveTuple, dscp DSCP) bool {
	matchesEnd := func(ports []PortRange, prefixes []netip.Prefix, end netip.AddrPort) bool {
		hasPort := tuple.Protocol.HasPorts() &&
			slices.ContainsFunc(ports, func(r PortRange) bool { return r.First <= end.Port() && end.Port() <= r.Last })
		hasAddress := slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(end.Addr()) })
		return (ports == nil || hasPort) && (prefixes == nil || hasAddress)
	}
	return rule != nil && (rule.Protocols == nil || slices.Contains(rule.Protocols, tuple.Protocol)) &&
		(rule.DSCP == nil || slices.Contains(rule.DSCP, dscp)) && (rule.Segments == nil || slices.Contains(rule.Segments, segment)) &&
		matchesEnd(rule.SourcePorts, rule.SourcePrefixes, tuple.Source) &&
		matchesEnd(rule.DestinationPorts, rule.DestinationPrefixes, tuple.Destination)
}

// headerGenerator draws header values from small domains, so that rules overlap and flows hit their boundaries.
type headerGenerator struct{ *rand.Rand }

func (g headerGenerator) drawPort() uint16 { return uint16(g.IntN(200) - 10) }
func (g headerGenerator) drawDSCP() DSCP   { return DSCP(g.IntN(4) * 21) }
func (g headerGenerator) drawProtocol() Protocol {
	return []Protocol{ProtocolTCP, ProtocolUDP, ProtocolICMP, 255}[g.IntN(4)]
}

func (g headerGenerator) drawSegment() string {
	return []string{DefaultSegmentName, "cards", "guest"}[g.IntN(3)]
}

func (g headerGenerator) drawAddress() netip.Addr {
	if g.IntN(4) == 0 {
		return netip.AddrFrom16([16]byte{0xfd, byte(g.IntN(16) << 4)})
	}
	return netip.AddrFrom4([4]byte{10, byte(g.IntN(16) << 4), byte(g.IntN(2)), 1})
}

func (g headerGenerator) drawPrefix() netip.Prefix {
	return netip.PrefixFrom(g.drawAddress(), g.IntN(33)).Masked()
}

func (g headerGenerator) drawRange() PortRange {
	first, second := g.drawPort(), g.drawPort()
	return PortRange{min(first, second), max(first, second)}
}

func (g headerGenerator) drawTuple() FiveTuple {
	return FiveTuple{netip.AddrPortFrom(g.drawAddress(), g.drawPort()), netip.AddrPortFrom(g.drawAddress(), g.drawPort()), g.drawProtocol()}
}

func drawList[T any](g headerGenerator, draw func() T) (list []T) {
	for range g.IntN(4) {
		list = append(list, draw())
	}
	return list
}

func (g headerGenerator) drawRule() *MatchSpec {
	return &MatchSpec{
		drawList(g, g.drawProtocol), drawList(g, g.drawRange), drawList(g, g.drawRange),
		drawList(g, g.drawPrefix), drawList(g, g.drawPrefix), drawList(g, g.drawDSCP), drawList(g, g.drawSegment), nil,
	}
}

func newRandomSet(tb testing.TB, policyCount int, drawRule func() *MatchSpec) *Set {
	specs := make([]Spec, policyCount)
	for index := range specs {
		specs[index].Name = fmt.Sprint("policy-", index)
		if rule := drawRule(); rule.validate() == nil {
			specs[index].Match = rule
		}
	}
	set, err := NewSet(specs)
	if err != nil {
		tb.Fatal(err)
	}
	return set
}

func TestClassifyEqualsLinearSearch(t *testing.T) {
	generator := headerGenerator{rand.New(rand.NewPCG(1, 1))}
	for policyCount := 0; policyCount < 300; policyCount += 13 {
		set := newRandomSet(t, policyCount, generator.drawRule)
		for range 2000 {
			segment, tuple, dscp := generator.drawSegment(), generator.drawTuple(), generator.drawDSCP()
			expected := set.All()[slices.IndexFunc(set.All(), func(p *Policy) bool {
				return p.ID == DefaultID || matchesLinearly(p.spec.Match, segment, tuple, dscp)
			})]
			if actual := set.Classify(Origin{Segment: segment}, tuple, dscp); actual != expected {
				t.Fatalf("%d policies, flow %v, DSCP %v: policy %s, expected %s", policyCount, tuple, dscp, actual.Name, expected.Name)
			}
		}
		if count := testing.AllocsPerRun(5, func() { set.Classify(Origin{}, generator.drawTuple(), 0) }); count != 0 {
			t.Fatalf("%d policies: %v allocations, expected 0", policyCount, count)
		}
	}
}

func BenchmarkClassify200Policies(b *testing.B) {
	generator := headerGenerator{rand.New(rand.NewPCG(1, 1))}
	var tuples [4096]FiveTuple
	for index := range tuples {
		tuples[index] = generator.drawTuple()
	}
	for name, set := range map[string]*Set{
		"all_fields": newRandomSet(b, 200, generator.drawRule),
		"protocol_and_port": newRandomSet(b, 200, func() *MatchSpec {
			return &MatchSpec{Protocols: []Protocol{ProtocolTCP}, DestinationPorts: []PortRange{generator.drawRange()}}
		}),
	} {
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				set.Classify(Origin{}, tuples[index%len(tuples)], 0)
			}
		})
	}
}
