package policy

import (
	"cmp"
	"slices"
	"unicode/utf8"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// Origin names the site that opens a flow, its region and the flow's segment.
// The zero value is in no policy's scope, and in the default segment.
type Origin struct{ Site, Region, Segment string }

// IsScoped reports whether p is limited to sites or regions.
func (p *Policy) IsScoped() bool { return p.spec.isScoped() }

func (s *Spec) isScoped() bool { return s.Sites != nil || s.Regions != nil }

// AppliesAt reports whether p applies to the flows that origin opens.
func (p *Policy) AppliesAt(origin Origin) bool {
	return !p.IsScoped() || findByName(p.sites, origin.Site) || findByName(p.regions, origin.Region)
}

func hasSameScope(a, b *Policy) bool {
	return slices.Equal(a.spec.Sites, b.spec.Sites) && slices.Equal(a.spec.Regions, b.spec.Regions)
}

func newNameSet(names []string) map[string]bool {
	if names == nil {
		return nil
	}
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[FoldName(name)] = true
	}
	return set
}

// findByName returns byName[FoldName(name)] without allocating.
func findByName[Value any](byName map[string]Value, name string) (value Value) {
	if len(byName) == 0 {
		return value
	}
	folded := make([]byte, 0, maxNameLength)
	for _, r := range name {
		folded = utf8.AppendRune(folded, foldRune(r))
	}
	return byName[string(folded)]
}

func (s *Spec) validateScope() error {
	if s.Name == DefaultName && s.isScoped() {
		field := "sites"
		if s.Sites == nil {
			field = "regions"
		}
		return yamlfile.Errorf(field, "policy %q applies at every site, and cannot be limited to sites or regions", DefaultName)
	}
	return cmp.Or(validateNames("sites", s.Sites), validateNames("regions", s.Regions))
}

func validateNames(path string, names []string) error {
	for index, name := range names {
		if err := ValidateName(name); err != nil {
			return yamlfile.PrefixPath(yamlfile.IndexPath(path, index), err)
		}
	}
	return rejectEmptyList(path, names)
}

// scopeIndex maps an Origin to the rules that apply there: the union of three sets.
type scopeIndex struct {
	unscopedRules    ruleSet
	bySite, byRegion map[string]ruleSet // by FoldName
}

func newScopeIndex(rules []*Spec) scopeIndex {
	index := scopeIndex{unscopedRules: newRuleTable(1, len(rules)).words, bySite: map[string]ruleSet{}, byRegion: map[string]ruleSet{}}
	for ruleIndex, rule := range rules {
		if !rule.isScoped() {
			index.unscopedRules.addRule(ruleIndex)
		}
		addRuleByName(index.bySite, rule.Sites, ruleIndex, len(rules))
		addRuleByName(index.byRegion, rule.Regions, ruleIndex, len(rules))
	}
	return index
}

func addRuleByName(byName map[string]ruleSet, names []string, ruleIndex, ruleCount int) {
	for _, name := range names {
		key := FoldName(name)
		if byName[key] == nil {
			byName[key] = newRuleTable(1, ruleCount).words
		}
		byName[key].addRule(ruleIndex)
	}
}

// selectRules returns those of candidates, the word at wordIndex of a ruleSet, that apply at origin.
func (i *scopeIndex) selectRules(origin *Origin, wordIndex int, candidates uint64) uint64 {
	applicable := i.unscopedRules[wordIndex]
	if rules := findByName(i.bySite, origin.Site); rules != nil {
		applicable |= rules[wordIndex]
	}
	if rules := findByName(i.byRegion, origin.Region); rules != nil {
		applicable |= rules[wordIndex]
	}
	return candidates & applicable
}
