package config

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// Kind is the type of entry that an Operation changes.
type Kind string

// The kinds of entries.
const (
	KindPolicy   Kind = "policy"
	KindSite     Kind = "site"
	KindService  Kind = "service"
	KindOperator Kind = "operator"
	KindCarrier  Kind = "carrier"
	KindEdit     Kind = "edit" // an UnconfirmedEdit, named by its version or its ID
)

// Action is what an Operation does to its entry.
type Action string

// The actions of operations.
const (
	ActionCreate  Action = "create"  // the entry must not exist
	ActionUpdate  Action = "update"  // the entry must exist
	ActionSet     Action = "set"     // creates or updates the entry
	ActionDelete  Action = "delete"  // the entry must exist; the key of a site or an operator is revoked
	ActionReorder Action = "reorder" // policies only
	ActionRemove  Action = "remove"  // as ActionDelete, but the key is not revoked and may be added again
	ActionConfirm Action = "confirm" // KindEdit only
)

// Operation changes one entry field by field, so that concurrent edits of different fields both take effect.
type Operation struct {
	Action Action `json:"action"`
	Kind   Kind   `json:"kind"`
	Name   string `json:"name,omitempty"`
	// Changes are applied in order.
	Changes []fields.Field `json:"changes,omitempty"`
	// Preconditions refuse the edit unless each field has the given state beforehand.
	// For ActionDelete, a non-nil list must also name every field that is set.
	Preconditions []fields.Field `json:"preconditions,omitzero"`
	// Order, for ActionReorder, rearranges the named policies within the indexes that they occupy.
	Order []string `json:"order,omitempty"`
	// PreviousOrder, if not nil, refuses the edit unless those policies are in this order beforehand.
	PreviousOrder []string `json:"previous_order,omitempty"`
}

// OmitPreconditions returns a copy of operations that applies whatever the fields' previous values are.
func OmitPreconditions(operations []Operation) []Operation {
	operations = slices.Clone(operations)
	for index := range operations {
		operations[index].Preconditions, operations[index].PreviousOrder = nil, nil
	}
	return operations
}

// EntryKey identifies the entry that an Operation changes. It is comparable.
type EntryKey struct {
	kind Kind
	name string // folded; empty for the order of the policies
}

// Key returns the key of the entry that o changes.
func (o Operation) Key() EntryKey { return EntryKey{o.Kind, policy.FoldName(o.Name)} }

// IsDeletion reports whether o takes its entry out of the configuration.
func (o Operation) IsDeletion() bool { return o.Action == ActionDelete || o.Action == ActionRemove }

// IsNoOp reports whether o is a reordering that keeps the order.
func (o Operation) IsNoOp() bool {
	return o.Action == ActionReorder && slices.Equal(o.Order, o.PreviousOrder)
}

// ClearEmptyRecords returns o with a removal before each assignment of an empty record, such as match={}.
// By itself that assignment keeps the record's fields, as merges and reverts require.
func (o Operation) ClearEmptyRecords() Operation {
	var changes []fields.Field
	for _, change := range o.Changes {
		if o.Kind == KindPolicy && change.IsEmptyRecord() {
			changes = append(changes, fields.Field{Path: change.Path, Absent: true})
		}
		changes = append(changes, change)
	}
	o.Changes = changes
	return o
}
