package config

import (
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// policyBuilder is a modifiable copy of the policy list, with the same contract as inventoryBuilder.
type policyBuilder struct {
	policies []*policy.Policy // the default policy is last
	lastID   policy.ID
}

func newPolicyBuilder(base *Config) *policyBuilder {
	return &policyBuilder{policies: slices.Clone(base.Policies.All()), lastID: base.lastPolicyID}
}

// ApplyToPolicies returns the result of policy operations on set. Unlike Config.Apply, it may reuse the ID of a deleted policy.
func ApplyToPolicies(set *policy.Set, operations []Operation) (*policy.Set, error) {
	builder := policyBuilder{policies: slices.Clone(set.All())}
	for _, entry := range set.All() {
		builder.lastID = max(builder.lastID, entry.ID)
	}
	for _, operation := range operations {
		if err := builder.applyOperation(operation); err != nil {
			return nil, &OperationError{Operation: operation, Err: err}
		}
	}
	return policy.AssembleSet(builder.policies, set)
}

func (b *policyBuilder) applyOperation(operation Operation) error {
	if operation.Action == ActionReorder && operation.Name == "" {
		return b.reorderPolicies(operation.Order, operation.PreviousOrder)
	}
	return b.table().applyOperation(operation)
}

func (b *policyBuilder) listFields(name string) []fields.Field { return b.table().listFields(name) }

func (b *policyBuilder) table() entryTable[policy.Spec] {
	return entryTable[policy.Spec]{b.getPolicy, b.putPolicy, b.deletePolicy, nil}
}

func (b *policyBuilder) findPolicy(name string) int {
	return slices.IndexFunc(b.policies, func(candidate *policy.Policy) bool { return policy.IsSameName(candidate.Name, name) })
}

func (b *policyBuilder) getPolicy(name string) (policy.Spec, bool) {
	if index := b.findPolicy(name); index >= 0 {
		return b.policies[index].Spec().Clone(), true
	}
	return policy.Spec{Name: name}, false
}

// putPolicy replaces a policy, or inserts a new one before the default policy.
func (b *policyBuilder) putPolicy(spec policy.Spec) (err error) {
	if index := b.findPolicy(spec.Name); index >= 0 {
		b.policies[index], err = policy.Compile(b.policies[index].ID, spec)
		return err
	}
	b.lastID++
	added, err := policy.Compile(b.lastID, spec)
	b.policies = slices.Insert(b.policies, len(b.policies)-1, added)
	return err
}

// deletePolicy removes a policy. Deleting the default policy restores its built-in definition.
func (b *policyBuilder) deletePolicy(name string) error {
	index := b.findPolicy(name)
	if b.policies[index].ID == policy.DefaultID {
		return b.putPolicy(policy.Spec{Name: policy.DefaultName})
	}
	b.policies = slices.Delete(b.policies, index, index+1)
	return nil
}

func (b *policyBuilder) reorderPolicies(names, previousOrder []string) error {
	var indexes []int
	var ordered []*policy.Policy
	for _, name := range names {
		index := b.findPolicy(name)
		if index < 0 || slices.Contains(indexes, index) {
			return fmt.Errorf("policy %.128q does not exist or is listed twice", name)
		}
		indexes, ordered = append(indexes, index), append(ordered, b.policies[index])
	}
	slices.Sort(indexes)
	hasName := func(index int, name string) bool { return policy.IsSameName(b.policies[index].Name, name) }
	if previousOrder != nil && !slices.EqualFunc(indexes, previousOrder, hasName) {
		return fmt.Errorf("%w with a concurrent edit that changed the order", ErrConflict)
	}
	for rank, index := range indexes {
		b.policies[index] = ordered[rank]
	}
	return nil
}
