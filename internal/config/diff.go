package config

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// DiffPolicies returns the operations that turn previous into next, matching policies by name. Their
// preconditions state what they overwrite, so they are refused if a concurrent edit changed that.
func DiffPolicies(previous, next *policy.Set) []Operation {
	var operations []Operation
	var unorderedNames []string
	for _, entry := range previous.All() {
		if next.ByName(entry.Name) == nil {
			operations = append(operations, newDeletion(KindPolicy, entry.Name, entry.Spec()))
		} else if entry.ID != policy.DefaultID {
			unorderedNames = append(unorderedNames, entry.Name)
		}
	}
	for _, entry := range next.All() {
		if original := previous.ByName(entry.Name); original == nil {
			operations = append(operations, NewCreation(KindPolicy, entry.Name, entry.Spec()))
			unorderedNames = append(unorderedNames, entry.Name)
		} else if original != entry {
			operations = AppendUpdate(operations, KindPolicy, entry.Name, original.Spec(), entry.Spec())
		}
	}
	orderedNames := listOrderedNames(next)
	if !slices.EqualFunc(unorderedNames, orderedNames, policy.IsSameName) {
		operations = append(operations, Operation{Action: ActionReorder, Kind: KindPolicy, Order: orderedNames, PreviousOrder: unorderedNames})
	}
	return operations
}

// listOrderedNames returns the names of the policies that precede the default policy.
func listOrderedNames(set *policy.Set) (names []string) {
	for _, entry := range set.All()[:len(set.All())-1] {
		names = append(names, entry.Name)
	}
	return names
}

// NewCreation returns the operation that creates an entry with the fields of spec.
func NewCreation[Spec any](kind Kind, name string, spec Spec) Operation {
	return Operation{Action: ActionCreate, Kind: kind, Name: name, Changes: fields.Flatten(spec)}
}

// newDeletion returns the operation that deletes an entry if it has exactly the fields of spec.
func newDeletion[Spec any](kind Kind, name string, spec Spec) Operation {
	return Operation{Action: ActionDelete, Kind: kind, Name: name, Preconditions: listSpecFields(spec)}
}

// listSpecFields is fields.Flatten with a result that is never nil, which would stand for an entry that does not exist.
func listSpecFields[Spec any](spec Spec) []fields.Field {
	return append([]fields.Field{}, fields.Flatten(spec)...)
}

// AppendUpdate appends the operation that turns previous into next, if they differ.
// Its precondition at each index is the previous state of the change at that index.
func AppendUpdate[Spec any](operations []Operation, kind Kind, name string, previous, next Spec) []Operation {
	return appendDifference(operations, kind, name, listSpecFields(previous), listSpecFields(next))
}

// appendDifference appends the operation that turns one list of fields into another, if they differ. nil is an absent entry.
func appendDifference(operations []Operation, kind Kind, name string, previous, next []fields.Field) []Operation {
	operation := Operation{Action: ActionUpdate, Kind: kind, Name: name, Changes: fields.Diff(previous, next)}
	switch {
	case previous == nil && next != nil:
		operation.Action = ActionCreate
	case previous != nil && next == nil:
		operation.Action, operation.Changes, operation.Preconditions = ActionDelete, nil, previous
	case len(operation.Changes) == 0:
		return operations
	default:
		previousIndex := fields.NewIndex(previous)
		for _, change := range operation.Changes {
			operation.Preconditions = append(operation.Preconditions, previousIndex.Get(change.Path))
		}
	}
	return append(operations, operation)
}

// AddPreviousValues returns operations for display, with the state in c of each changed entry as their preconditions.
func (c *Config) AddPreviousValues(operations []Operation) []Operation {
	operations = slices.Clone(operations)
	pending := newTransaction(c)
	for index := range operations {
		operation := &operations[index]
		operation.Preconditions = pending.listFields(*operation)
		if operation.Action == ActionReorder && operation.PreviousOrder == nil {
			for _, entry := range c.Policies.All() {
				if slices.Contains(operation.Order, entry.Name) {
					operation.PreviousOrder = append(operation.PreviousOrder, entry.Name)
				}
			}
		}
	}
	return operations
}
