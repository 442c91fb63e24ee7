package config

import (
	"encoding/json"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// DiffPolicies returns the operations that turn previous into next, matching policies by name. Their
// preconditions state what they overwrite, so they are refused if a concurrent edit changed that.
func DiffPolicies(previous, next *policy.Set) []Operation {
	var operations []Operation
	var unorderedNames, orderedNames []string
	for _, entry := range previous.All() {
		if next.ByName(entry.Name) == nil {
			operations = append(operations, Operation{Action: ActionDelete, Kind: KindPolicy, Name: entry.Name, Preconditions: append([]fields.Field{}, fields.Flatten(entry.Spec())...)})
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
		if entry.ID != policy.DefaultID {
			orderedNames = append(orderedNames, entry.Name)
		}
	}
	if !slices.EqualFunc(unorderedNames, orderedNames, policy.IsSameName) {
		operations = append(operations, Operation{Action: ActionReorder, Kind: KindPolicy, Order: orderedNames, PreviousOrder: unorderedNames})
	}
	return operations
}

// NewCreation returns the operation that creates an entry with the fields of spec.
func NewCreation[Spec any](kind Kind, name string, spec Spec) Operation {
	return Operation{Action: ActionCreate, Kind: kind, Name: name, Changes: fields.Flatten(spec)}
}

// AppendUpdate appends the operation that turns previous into next, if they differ.
// Its precondition at each index is the previous state of the change at that index.
func AppendUpdate[Spec any](operations []Operation, kind Kind, name string, previous, next Spec) []Operation {
	previousFields := fields.Flatten(previous)
	update := Operation{Action: ActionUpdate, Kind: kind, Name: name, Changes: fields.Diff(previousFields, fields.Flatten(next))}
	if len(update.Changes) == 0 {
		return operations
	}
	previousIndex := fields.NewIndex(previousFields)
	for _, change := range update.Changes {
		update.Preconditions = append(update.Preconditions, previousIndex.Get(change.Path))
	}
	return append(operations, update)
}

// AddPreviousValues returns operations for display, with the state in c of each changed entry as their preconditions.
func (c *Config) AddPreviousValues(operations []Operation) []Operation {
	operations = slices.Clone(operations)
	pending := newTransaction(c)
	for index := range operations {
		operation := &operations[index]
		if table := pending.getTable(operation.Kind); table != nil {
			operation.Preconditions = table.listFields(operation.Name)
		}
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

// EncodeUndo returns the record, kept in the history, from which the policies of previous are rebuilt given those of next.
func EncodeUndo(previous, next *Config) []byte {
	operations := DiffPolicies(next.Policies, previous.Policies)
	for index := range operations {
		operations[index].Preconditions, operations[index].PreviousOrder = nil, nil
	}
	encoded, err := json.Marshal(operations)
	if err != nil {
		panic(fmt.Sprintf("encode undo record of version %d: %v", next.Version, err)) // no field type of Operation returns a marshaling error
	}
	return encoded
}

// DecodeUndo returns the operations of a record that EncodeUndo returned.
func DecodeUndo(encoded []byte) ([]Operation, error) {
	var operations []Operation
	if err := json.Unmarshal(encoded, &operations); err != nil {
		return nil, fmt.Errorf("decode undo record: %w", err)
	}
	return operations, nil
}
