package policy

import (
	"math/bits"
	"net/netip"
	"slices"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// A learned address depends on what a client has asked, and a cached answer or another resolver avoids it. So it may select
// a flow's policy, but never decides whether the flow is permitted: denials and shared services ignore it.

// ListApplications returns the value of match.applications.
func (p *Policy) ListApplications() []string {
	if p.spec.Match == nil {
		return nil
	}
	return p.spec.Match.Applications
}

// Applications returns those of the last BindApplications on s, or on a set from which AssembleSet has derived it.
func (s *Set) Applications() *Applications { return s.classifier.byApplication.applications }

// BindApplications returns s with applications as the meaning of match.applications. In a set without them, that matches no flow.
// An error is a *yamlfile.FieldError under "policies".
func (s *Set) BindApplications(applications *Applications) (*Set, error) {
	for position, entry := range s.policies {
		path := yamlfile.IndexPath("policies", position) + ".match.applications"
		for _, name := range entry.ListApplications() {
			switch index, exists := applications.findIndex(name); {
			case !exists:
				return nil, yamlfile.Errorf(path,
					"policy %q names application %q, which would not exist; see 'pathmesh application list'", entry.Name, name)
			case applications.specs[index].Domains != nil && (entry.Denies || entry.spec.AllowSharedServices):
				return nil, yamlfile.Errorf(path, "policy %q has action deny or allow_shared_services, so its application %q cannot have domains: "+
					"a cached DNS answer or another resolver would pass the policy; use prefixes and ports", entry.Name, name)
			}
		}
	}
	if applications == s.Applications() {
		return s, nil
	}
	bound, index, rebound := *s, *s.setIndex, *s.classifier
	rebound.byApplication = newApplicationIndex(s.policies, rebound.policyIndexes, applications)
	bound.setIndex, index.classifier = &index, &rebound
	return &bound, nil
}

// applicationIndex tells which rules accept the applications of a flow.
type applicationIndex struct {
	applications    *Applications
	restrictedRules ruleSet
	acceptedByRule  []*ApplicationSet // nil outside restrictedRules
}

func newApplicationIndex(policies []*Policy, policyIndexes []int, applications *Applications) applicationIndex {
	index := applicationIndex{applications, newRuleTable(1, len(policyIndexes)).words, make([]*ApplicationSet, len(policyIndexes))}
	for ruleIndex, policyIndex := range policyIndexes {
		if names := policies[policyIndex].ListApplications(); names != nil {
			index.restrictedRules.addRule(ruleIndex)
			index.acceptedByRule[ruleIndex] = new(ApplicationSet)
			for _, name := range names {
				if applicationIndex, exists := applications.findIndex(name); exists {
					ruleSet(index.acceptedByRule[ruleIndex][:]).addRule(applicationIndex)
				}
			}
		}
	}
	return index
}

// selectRules removes from candidates, the word at wordIndex of a ruleSet, those before the first that accepts the flow.
func (i *applicationIndex) selectRules(tuple *FiveTuple, learned *ApplicationSet, wordIndex int, candidates uint64) uint64 {
	found := i.applications.matchFlow(tuple, learned)
	if found == (ApplicationSet{}) {
		return candidates &^ i.restrictedRules[wordIndex]
	}
	for ; candidates != 0; candidates &= candidates - 1 {
		if accepted := i.acceptedByRule[wordIndex*64+bits.TrailingZeros64(candidates)]; accepted == nil || accepted.intersects(&found) {
			break
		}
	}
	return candidates
}

// expandApplications replaces each of policies that matches applications by a copy for each of those, which has its
// prefixes, protocols and ports instead. Without learned addresses, the result matches the same flows.
func (s *Set) expandApplications(policies []*Policy) (expanded []*Policy) {
	for _, entry := range policies {
		if entry.ListApplications() == nil {
			expanded = append(expanded, entry)
		}
		for _, name := range entry.ListApplications() {
			if index, exists := s.Applications().findIndex(name); exists {
				narrowed := *entry
				if narrowed.spec.Match = entry.spec.Match.narrow(s.Applications().specs[index].getStaticMatch()); narrowed.spec.Match != nil {
					expanded = append(expanded, &narrowed)
				}
			}
		}
	}
	return expanded
}

// narrow returns a copy of m, without applications, that also requires the protocols and destinations of other. It is nil if none remains.
func (m *MatchSpec) narrow(other *MatchSpec) *MatchSpec {
	narrowed := *m
	narrowed.Applications = nil
	narrowed.Protocols = intersectLists(m.Protocols, other.Protocols, func(a, b Protocol) (Protocol, bool) { return a, a == b })
	narrowed.DestinationPorts = intersectLists(m.DestinationPorts, other.DestinationPorts, func(a, b PortRange) (PortRange, bool) {
		return PortRange{max(a.First, b.First), min(a.Last, b.Last)}, a.First <= b.Last && b.First <= a.Last
	})
	narrowed.DestinationPrefixes = intersectLists(m.DestinationPrefixes, other.DestinationPrefixes, func(a, b netip.Prefix) (netip.Prefix, bool) {
		return slices.MaxFunc([]netip.Prefix{a, b}, func(a, b netip.Prefix) int { return a.Bits() - b.Bits() }), a.Overlaps(b)
	})
	if narrowed.validate() != nil { // A list is empty, or no protocol has ports.
		return nil
	}
	return &narrowed
}

// intersectLists takes lists in which nil stands for all values.
func intersectLists[Value any](a, b []Value, intersect func(a, b Value) (Value, bool)) []Value {
	if a == nil {
		return b
	} else if b == nil {
		return a
	}
	common := []Value{}
	for _, first := range a {
		for _, second := range b {
			if value, exists := intersect(first, second); exists {
				common = append(common, value)
			}
		}
	}
	return common
}
