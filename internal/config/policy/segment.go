package policy

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

const (
	// DefaultSegmentName names the segment that every site has.
	DefaultSegmentName = "default"

	maxSegmentNameLength = 64
)

// ValidateSegmentName is stricter than ValidateName, because the name is a part of field paths and has one spelling in settings files.
func ValidateSegmentName(name string) error { return validateSimpleName("segment", name) }

func validateSimpleName(kind, name string) error {
	isExcluded := func(r rune) bool {
		return !strings.ContainsRune("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_", r)
	}
	if name == "" || len(name) > maxSegmentNameLength || strings.ContainsFunc(name, isExcluded) {
		return fmt.Errorf("invalid %s name %.80q, expected 1 to %d ASCII letters, digits, hyphens or underscores", kind, name, maxSegmentNameLength)
	}
	return nil
}

// ListSegments returns the value of match.segments, which is nil if p applies in every segment.
func (p *Policy) ListSegments() []string {
	if p.spec.Match == nil {
		return nil
	}
	return p.spec.Match.Segments
}

func (s *Spec) validateSegments() error {
	match := yamlfile.GetOrDefault(s.Match, MatchSpec{})
	for index, name := range match.Segments {
		if err := ValidateSegmentName(name); err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath("match.segments", index), err)
		}
	}
	switch {
	case !s.AllowSharedServices:
	case s.Action == ActionDeny:
		return yamlfile.Errorf("allow_shared_services", "a policy with action deny cannot have allow_shared_services")
	case match.Segments == nil:
		return yamlfile.Errorf("allow_shared_services", "allow_shared_services requires match.segments, the segments of the clients")
	case match.DSCP != nil:
		return yamlfile.Errorf("match.dscp", "a policy with allow_shared_services cannot match dscp, which any host can change")
	}
	return rejectEmptyList("match.segments", match.Segments)
}

// FindSharedServiceDenial returns the policy that denies a flow to a service of another segment, or nil. The first policy that
// matches without regard to DSCP must allow shared services. If it merely does not, the result is Isolation.
func (s *Set) FindSharedServiceDenial(origin Origin, tuple FiveTuple) *Policy {
	switch first := s.policies[s.classifier.findFirstMatch(&origin, &tuple, rowWithoutDSCP, &noApplications)]; {
	case first.spec.AllowSharedServices:
		return nil
	case first.Denies:
		return first
	}
	return Isolation
}

// Isolation denies the flows between segments that no policy allows. It is in no Set, and has the ID of the default policy.
var Isolation, _ = Compile(DefaultID, Spec{Name: "segment isolation", Action: ActionDeny})

// ListSharedServiceRules returns, in match order, the policies on which FindSharedServiceDenial depends for the flows that
// origin opens in any segment: those that have a rule without DSCP, up to the last that allows shared services.
// A policy that matches applications appears once for each.
func (s *Set) ListSharedServiceRules(origin Origin) (rules []*Policy) {
	count := 0
	for _, entry := range s.expandApplications(s.policies) {
		if entry.spec.Match != nil && entry.spec.Match.DSCP == nil && entry.AppliesAt(origin) {
			if rules = append(rules, entry); entry.spec.AllowSharedServices {
				count = len(rules)
			}
		}
	}
	return rules[:count]
}

// segmentIndex maps a segment to the rules that apply in it: the union of two sets.
type segmentIndex struct {
	wildcardRules ruleSet
	byName        map[string]ruleSet // by FoldName
}

func newSegmentIndex(rules []*MatchSpec) segmentIndex {
	index := segmentIndex{wildcardRules: newRuleTable(1, len(rules)).words, byName: map[string]ruleSet{}}
	for ruleIndex, rule := range rules {
		if rule.Segments == nil {
			index.wildcardRules.addRule(ruleIndex)
		}
		addRuleByName(index.byName, rule.Segments, ruleIndex, len(rules))
	}
	return index
}

// selectRules returns those of candidates, the word at wordIndex of a ruleSet, that apply in the segment of origin.
func (i *segmentIndex) selectRules(origin *Origin, wordIndex int, candidates uint64) uint64 {
	applicable := i.wildcardRules[wordIndex]
	if rules := findByName(i.byName, cmp.Or(origin.Segment, DefaultSegmentName)); rules != nil {
		applicable |= rules[wordIndex]
	}
	return candidates & applicable
}

// nameAxis holds, in ascending order, the folded names that all rules have in one field. The index after the last stands for any other.
type nameAxis []string

func newNameAxis(policies []*Policy, listNames func(*Policy) []string) (axis nameAxis) {
	for _, entry := range policies {
		for _, name := range listNames(entry) {
			axis = append(axis, FoldName(name))
		}
	}
	slices.Sort(axis)
	return slices.Compact(axis)
}

func (a nameAxis) convertNames(names []string) intervalSet {
	if names == nil {
		return intervalSet{{0, len(a) + 1}}
	}
	var intervals []interval
	for _, name := range names {
		index, _ := slices.BinarySearch(a, FoldName(name))
		intervals = append(intervals, interval{index, index + 1})
	}
	return newIntervalSet(intervals)
}
