package policy

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"

	"pathmesh.example/pathmesh/internal/encoding/yamlfile"
)

// The limits of a Set.
const (
	// MaxPolicyCount is the maximum number of policies, including the default policy.
	MaxPolicyCount = 2048
	// MaxEncodedSetSize is the maximum total size of the encoded policies in bytes.
	MaxEncodedSetSize = 2 << 20
	// maxMatchEntryCount bounds the classifier, which stores up to two bit sets per entry.
	maxMatchEntryCount = 32768
)

// Set is an ordered list of policies that ends with the default policy.
// It is immutable and safe for concurrent use. Names are case-insensitive.
type Set struct {
	policies []*Policy
	digest   [sha256.Size]byte
	*setIndex
}

// setIndex maps names, IDs and flows to indexes in Set.policies. Sets that differ in none of these share one.
type setIndex struct {
	indexByName map[string]int
	indexByID   map[ID]int
	classifier  *classifier
	hasDenials  bool
}

// NewSet compiles specs and assigns IDs in order. It moves the default policy
// to the end, or adds the built-in one. An error is a *yamlfile.FieldError under "policies".
func NewSet(specs []Spec) (*Set, error) {
	isDefault := func(spec Spec) bool { return IsSameName(spec.Name, DefaultName) }
	if !slices.ContainsFunc(specs, isDefault) {
		specs = append(slices.Clip(specs), Spec{Name: DefaultName})
	}
	if err := checkPolicyCount(len(specs)); err != nil {
		return nil, yamlfile.PrefixPath("policies", err)
	}
	policies := make([]*Policy, len(specs))
	seenNames := map[string]bool{}
	lastID := DefaultID
	for index, spec := range specs {
		id := DefaultID
		if !isDefault(spec) {
			lastID++
			id = lastID
		}
		compiled, err := Compile(id, spec)
		if seenNames[FoldName(spec.Name)] {
			err = yamlfile.Errorf("name", "policy %q is defined twice", spec.Name)
		}
		if err != nil {
			return nil, yamlfile.PrefixPath(yamlfile.IndexPath("policies", index), err)
		}
		policies[index], seenNames[FoldName(spec.Name)] = compiled, true
	}
	defaultIndex := slices.IndexFunc(specs, isDefault)
	set, err := AssembleSet(slices.Concat(policies[:defaultIndex], policies[defaultIndex+1:], policies[defaultIndex:defaultIndex+1]), nil)
	return set, yamlfile.PrefixPath("policies", err)
}

// AssembleSet returns the set of policies, and retains the slice. If previous
// is not nil, the result shares its indexes where they are still correct.
func AssembleSet(policies []*Policy, previous *Set) (*Set, error) {
	if err := checkLimits(policies); err != nil {
		return nil, err
	}
	if last := len(policies) - 1; last < 0 || policies[last].ID != DefaultID || policies[last].Name != DefaultName {
		return nil, fmt.Errorf("policy %q must be the last policy", DefaultName)
	}
	set := &Set{policies: policies}
	hash := sha256.New()
	for _, policy := range policies {
		hash.Write(policy.digest[:])
	}
	hash.Sum(set.digest[:0])
	if previous != nil && slices.EqualFunc(policies, previous.policies, isIndexedIdentically) {
		set.setIndex = previous.setIndex
		return set, nil
	}
	var applications *Applications
	if previous != nil {
		applications = previous.Applications()
	}
	set.setIndex = &setIndex{indexByName: map[string]int{}, indexByID: map[ID]int{}, classifier: newClassifier(policies, applications)}
	for index, policy := range policies {
		if set.ByName(policy.Name) != nil || set.ByID(policy.ID) != nil {
			return nil, fmt.Errorf("policy name %q or ID %d is not unique", policy.Name, policy.ID)
		}
		set.indexByName[FoldName(policy.Name)], set.indexByID[policy.ID] = index, index
		set.hasDenials = set.hasDenials || policy.Denies
	}
	return set, nil
}

func isIndexedIdentically(a, b *Policy) bool {
	return a == b || (a.ID == b.ID && a.Name == b.Name && a.Denies == b.Denies && hasSameScope(a, b) &&
		reflect.DeepEqual(a.spec.Match, b.spec.Match))
}

func checkPolicyCount(count int) error {
	if count > MaxPolicyCount {
		return fmt.Errorf("policy count %d exceeds the maximum of %d", count, MaxPolicyCount)
	}
	return nil
}

func checkLimits(policies []*Policy) error {
	var encodedSize, matchEntryCount int
	for _, policy := range policies {
		encodedSize += policy.encodedSize
		matchEntryCount += policy.spec.Match.countEntries() + len(policy.spec.Sites) + len(policy.spec.Regions)
	}
	if encodedSize > MaxEncodedSetSize {
		return fmt.Errorf("total policy size %d exceeds the maximum of %d bytes", encodedSize, MaxEncodedSetSize)
	}
	if matchEntryCount > maxMatchEntryCount {
		return fmt.Errorf("total count of match values, sites and regions %d exceeds the maximum of %d", matchEntryCount, maxMatchEntryCount)
	}
	if count := len(ListBreakoutTargets(policies)); count > MaxBreakoutTargetCount {
		return newTargetCountError(count)
	}
	return checkPolicyCount(len(policies))
}

// All returns the policies in match order. The caller must not modify the slice.
func (s *Set) All() []*Policy { return s.policies }

// Specs returns the file form of the policies in match order.
func (s *Set) Specs() []Spec {
	specs := make([]Spec, len(s.policies))
	for index, policy := range s.policies {
		specs[index] = policy.spec
	}
	return specs
}

// Default returns the catch-all policy.
func (s *Set) Default() *Policy { return s.policies[len(s.policies)-1] }

// ByName returns the policy with name, or nil.
func (s *Set) ByName(name string) *Policy {
	if index, ok := s.indexByName[FoldName(name)]; ok {
		return s.policies[index]
	}
	return nil
}

// ByID returns the policy with id, or nil.
func (s *Set) ByID(id ID) *Policy {
	if index, ok := s.indexByID[id]; ok {
		return s.policies[index]
	}
	return nil
}

// Classify returns the policy that denies the flow that origin opens, or else the first that matches it. It does not allocate.
func (s *Set) Classify(origin Origin, tuple FiveTuple, dscp DSCP) *Policy {
	return s.ClassifyLearned(origin, tuple, dscp, &noApplications)
}

// ClassifyLearned is Classify for a flow whose destination is an address of a domain of the applications in learned.
func (s *Set) ClassifyLearned(origin Origin, tuple FiveTuple, dscp DSCP, learned *ApplicationSet) *Policy {
	first := s.policies[s.classifier.findFirstMatch(&origin, &tuple, int(dscp&MaxDSCP), learned)]
	if s.hasDenials && first.spec.Match != nil && (first.spec.Match.DSCP != nil || first.spec.Match.Applications != nil) {
		return cmp.Or(s.FindDenial(origin, tuple), first)
	}
	return first
}

// Digest returns a SHA-256 hash over the policies and their order.
func (s *Set) Digest() [sha256.Size]byte { return s.digest }

// InsertMissingNames inserts each name of source that order lacks directly before its successor in source, or at the end.
func InsertMissingNames(order, source []string) []string {
	successorIndex := len(order)
	for _, name := range slices.Backward(source) {
		if index := slices.Index(order, name); index >= 0 {
			successorIndex = index
		} else {
			order = slices.Insert(order, successorIndex, name)
		}
	}
	return order
}
