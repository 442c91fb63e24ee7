package config

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config/fields"
)

// Undo is the record, kept in the history, of what one edit overwrote. The changes of its operations are the values
// before the edit, and their preconditions the values after it. Config.PlanRevert turns them into an edit.
type Undo struct {
	Operations []Operation `json:"operations,omitempty"`
	// IsPartial marks a record in the first format, which has no preconditions and covers only the policies.
	IsPartial bool `json:"-"`
}

// NewUndo returns the record for two consecutive versions.
func NewUndo(previous, next *Config) Undo {
	operations := DiffPolicies(next.Policies, previous.Policies)
	hasAction := func(action Action) bool {
		return slices.ContainsFunc(operations, func(operation Operation) bool { return operation.Action == action })
	}
	if hasAction(ActionCreate) && !hasAction(ActionReorder) {
		// The deleted policies were the last. A revert needs the order all the same, to put them before those added since.
		order := listOrderedNames(previous.Policies)
		operations = append(operations, Operation{Action: ActionReorder, Kind: KindPolicy, Order: order, PreviousOrder: order})
	}
	if !next.SharesInventory(previous) {
		operations = append(operations, diffApplications(next.inventory, previous.inventory)...)
		operations = append(operations, diffSegments(next.inventory, previous.inventory)...)
		operations = append(operations, diffEntries(KindSite, next.sites, previous.sites, next.ExportSite, previous.ExportSite)...)
		operations = append(
			operations,
			diffEntries(KindService, next.services, previous.services, next.ExportService, previous.ExportService)...)
		operations = append(operations, diffOperators(next.inventory, previous.inventory)...)
		operations = AppendUpdate(operations, KindAddressSpace, "", next.AddressSpace(), previous.AddressSpace())
		operations = append(operations, diffAllSettings(next, previous)...)
	}
	return Undo{Operations: operations}
}

// HasUndo reports whether an Undo covers the entries of kind k. The others, such as carriers, only ever accumulate.
func (k Kind) HasUndo() bool {
	return k == KindPolicy || k == KindSegment || k == KindSite || k == KindService || k == KindOperator || k == KindAddressSpace ||
		k == KindSettings || k == KindApplication
}

// namedSpec is the file form of an inventory entry.
type namedSpec interface{ getName() string }

func (s SiteSpec) getName() string     { return s.Name }
func (s ServiceSpec) getName() string  { return s.Name }
func (s OperatorSpec) getName() string { return s.Name }
func (s CarrierSpec) getName() string  { return s.Name }

// diffEntries returns the operations that turn one list of entries, indexed by ID, into another. Versions share unchanged entries.
func diffEntries[Entry any, Spec namedSpec](kind Kind, from, to []*Entry, exportFrom, exportTo func(*Entry) Spec) []Operation {
	var operations []Operation
	for id := uint32(1); int(id) <= max(len(from), len(to)); id++ {
		switch source, target := getByID(from, id), getByID(to, id); {
		case source == nil && target != nil:
			spec := exportTo(target)
			operations = append(operations, NewCreation(kind, spec.getName(), spec))
		case source != nil && target == nil:
			spec := exportFrom(source)
			operations = append(operations, newDeletion(kind, spec.getName(), spec))
		case source != target:
			spec := exportFrom(source)
			operations = AppendUpdate(operations, kind, spec.getName(), spec, exportTo(target))
		}
	}
	return operations
}

func diffOperators(from, to *inventory) []Operation {
	if slices.Equal(from.operators, to.operators) {
		return nil
	}
	var operations []Operation
	for _, operator := range from.operators {
		if index := to.findOperator(operator.Name); index >= 0 {
			operations = AppendUpdate(operations, KindOperator, operator.Name, operator, to.operators[index])
		} else {
			operations = append(operations, newDeletion(KindOperator, operator.Name, operator))
		}
	}
	for _, operator := range to.operators {
		if from.findOperator(operator.Name) < 0 {
			operations = append(operations, NewCreation(KindOperator, operator.Name, operator))
		}
	}
	return operations
}

// EncodeUndo returns the encoding of NewUndo(previous, next).
func EncodeUndo(previous, next *Config) []byte { return encodeJSON(NewUndo(previous, next)) }

// DecodeUndo decodes the result of EncodeUndo, or a record in the first format, which is a bare list of operations.
func DecodeUndo(encoded []byte) (undo Undo, err error) {
	if bytes.HasPrefix(encoded, []byte("{")) {
		err = json.Unmarshal(encoded, &undo)
	} else {
		undo.IsPartial = true
		err = json.Unmarshal(encoded, &undo.Operations)
	}
	if err != nil {
		return Undo{}, fmt.Errorf("decode undo record: %w", err)
	}
	return undo, nil
}

func encodeJSON[Value Undo | UnconfirmedEdit](value Value) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err)) // no field type of either returns a marshaling error
	}
	return encoded
}

// Invert returns the operation that o, an operation of an Undo, undoes.
func (o Operation) Invert() Operation {
	o.Changes, o.Preconditions, o.Order, o.PreviousOrder = o.Preconditions, o.Changes, o.PreviousOrder, o.Order
	switch o.Action {
	case ActionCreate:
		o.Action = ActionDelete
	case ActionDelete:
		o.Action = ActionCreate
	}
	return o
}

// ComposeInventoryUndos returns the operations that undo, in one step, the changes to the inventory of
// consecutive edits. undos are their records, newest first, and the newest edit created c.
func (c *Config) ComposeInventoryUndos(undos []Undo) []Operation {
	lookup := newTransaction(c)
	var entries []Operation
	targets := map[EntryKey][]fields.Field{} // nil for an entry that did not exist
	for _, undo := range undos {
		for _, operation := range undo.Operations {
			if operation.Kind == KindPolicy {
				continue
			}
			key := operation.Key()
			if _, isKnown := targets[key]; !isKnown {
				targets[key] = lookup.listFields(operation)
				entries = append(entries, Operation{Kind: operation.Kind, Name: operation.Name})
			}
			if operation.Action == ActionDelete {
				targets[key] = nil
			} else {
				targets[key] = fields.Merge(targets[key], operation.Changes)
			}
		}
	}
	var operations []Operation
	for _, entry := range entries {
		operations = appendDifference(operations, entry.Kind, entry.Name, lookup.listFields(entry), targets[entry.Key()])
	}
	return operations
}
