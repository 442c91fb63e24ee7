package editplan

import (
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// merger performs a three-way merge of file and current, which both descend from base.
// Its maps and name lists hold folded policy names.
type merger struct {
	base, current *policy.Set
	file          *File
	prune         bool

	merged    map[string]policy.Spec
	conflicts []conflict
	// hasChangeInEffect means that a change of the file needs no operation, because a later edit has made it too.
	hasChangeInEffect bool
}

// mergePolicies returns the plan for the merged policies. It is valid only if m.conflicts is empty afterwards.
func (m *merger) mergePolicies() (Plan, error) {
	m.merged = map[string]policy.Spec{}
	for _, spec := range m.file.Policies {
		m.mergeListedPolicy(spec)
	}
	var plan Plan
	fileNames := listNames(m.file.Policies)
	for _, spec := range m.current.Specs() {
		if !slices.Contains(fileNames, policy.FoldName(spec.Name)) && m.mergeOmittedPolicy(spec) && spec.Name != policy.DefaultName {
			plan.RetainedPolicies = append(plan.RetainedPolicies, spec.Name)
		}
	}
	var specs []policy.Spec
	for _, name := range m.mergeOrder(fileNames) {
		specs = append(specs, m.merged[name])
	}
	if defaultSpec, ok := m.merged[policy.DefaultName]; ok {
		specs = append(specs, defaultSpec)
	}
	result, err := policy.NewSet(specs)
	if err != nil {
		return Plan{}, err
	}
	plan.Operations = config.DiffPolicies(m.current, result)
	plan.RetainedOperations = slices.DeleteFunc(config.DiffPolicies(m.file.set, result), func(operation config.Operation) bool {
		if operation.Action == config.ActionReorder {
			return hasSameOrder(fileNames, listNames(specs))
		}
		return !slices.Contains(fileNames, policy.FoldName(operation.Name))
	})
	return plan, nil
}

func (m *merger) addPolicy(spec policy.Spec) { m.merged[policy.FoldName(spec.Name)] = spec }

func (m *merger) mergeListedPolicy(fileSpec policy.Spec) {
	base, current := m.base.ByName(fileSpec.Name), m.current.ByName(fileSpec.Name)
	switch {
	case base == nil && current == nil:
		m.addPolicy(fileSpec)
	case current == nil:
		if len(diffSpecs(base.Spec(), fileSpec)) > 0 {
			m.addDeletionConflict(fileSpec.Name)
		}
	case base == nil: // both sides created the policy
		currentFields := fields.NewIndex(fields.Flatten(current.Spec()))
		for _, change := range diffSpecs(current.Spec(), fileSpec) {
			m.addFieldConflict(current.Name, change, currentFields.Get(change.Path))
		}
		m.addPolicy(current.Spec())
		m.hasChangeInEffect = true
	default:
		m.mergeFields(base.Spec(), current.Spec(), fileSpec)
	}
}

func (m *merger) mergeFields(base, current, fileSpec policy.Spec) {
	baseFields, currentFields := fields.NewIndex(fields.Flatten(base)), fields.NewIndex(fields.Flatten(current))
	var changes []fields.Field
	for _, change := range diffSpecs(base, fileSpec) {
		currentField := currentFields.Get(change.Path)
		if currentField == change {
			m.hasChangeInEffect = true
			continue
		}
		if currentField == baseFields.Get(change.Path) {
			changes = append(changes, change)
		} else {
			m.addFieldConflict(current.Name, change, currentField)
		}
	}
	merged := current.Clone()
	if err := fields.Apply(&merged, changes); err != nil {
		panic(fmt.Sprintf("a field of valid policy %q does not parse: %v", fileSpec.Name, err))
	}
	m.addPolicy(merged)
}

// mergeOmittedPolicy reports whether it retains current, a policy that the file does not list.
func (m *merger) mergeOmittedPolicy(current policy.Spec) bool {
	base := m.base.ByName(current.Name)
	if !m.prune || base == nil {
		m.addPolicy(current)
		return true
	}
	if len(diffSpecs(base.Spec(), current)) > 0 {
		description := fmt.Sprintf("policy %q would be deleted, but it was changed", current.Name)
		m.conflicts = append(m.conflicts, conflict{policyName: current.Name, description: description})
	}
	return false
}

// mergeOrder returns the names of the merged policies, other than the default policy, in match order.
func (m *merger) mergeOrder(fileNames []string) []string {
	isExcluded := func(name string) bool {
		_, isMerged := m.merged[name]
		return !isMerged || name == policy.DefaultName
	}
	fileNames = slices.DeleteFunc(slices.Clone(fileNames), isExcluded)
	baseNames, order := listNames(m.base.Specs()), slices.DeleteFunc(listNames(m.current.Specs()), isExcluded)
	isPrunedAlready := func(name string) bool { return m.prune && m.current.ByName(name) == nil }
	m.hasChangeInEffect = m.hasChangeInEffect || !hasSameOrder(fileNames, baseNames) && hasSameOrder(fileNames, order) ||
		slices.ContainsFunc(baseNames, isPrunedAlready)
	if !hasSameOrder(fileNames, baseNames) && !hasSameOrder(fileNames, order) {
		if !hasSameOrder(order, baseNames) {
			m.addOrderConflict()
		}
		order = policy.InsertMissingNames(selectCommonNames(fileNames, order), order)
	}
	return policy.InsertMissingNames(order, fileNames)
}

func (m *merger) addFieldConflict(policyName string, fileField, currentField fields.Field) {
	description := fmt.Sprintf("policy %q: %s is %s in the file, but now %s",
		policyName, fileField.Path, fileField.FormatValue(), currentField.FormatValue())
	m.conflicts = append(m.conflicts, conflict{policyName: policyName, fieldPath: fileField.Path, description: description})
}

func (m *merger) addDeletionConflict(policyName string) {
	m.conflicts = append(m.conflicts, conflict{
		policyName: policyName, description: fmt.Sprintf("policy %q is in the file, but it was deleted", policyName),
	})
}

func (m *merger) addOrderConflict() {
	m.conflicts = append(m.conflicts, conflict{description: "the policies were reordered, and the file has another order"})
}

func (m *merger) addRetainedAsConflicts(retained []config.Operation) {
	for _, operation := range retained {
		switch operation.Action {
		case config.ActionReorder:
			m.addOrderConflict()
		case config.ActionDelete:
			m.addDeletionConflict(operation.Name)
		default:
			for index, currentField := range operation.Changes {
				m.addFieldConflict(operation.Name, operation.Preconditions[index], currentField)
			}
		}
	}
}

func diffSpecs(previous, next policy.Spec) []fields.Field {
	return fields.Diff(fields.Flatten(previous), fields.Flatten(next))
}

func listNames(specs []policy.Spec) []string {
	names := make([]string, len(specs))
	for index, spec := range specs {
		names[index] = policy.FoldName(spec.Name)
	}
	return names
}

// selectCommonNames returns the elements of names that are in others. The default policy has no order and is omitted.
func selectCommonNames(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return name == policy.DefaultName || !slices.Contains(others, name)
	})
}

// hasSameOrder reports whether the names common to a and b are in the same order in both.
func hasSameOrder(a, b []string) bool {
	return slices.Equal(selectCommonNames(a, b), selectCommonNames(b, a))
}
