package config

import (
	"pathmesh.example/pathmesh/internal/config/fields"
)

// Lookup reads the entries of one version by the operations that name them. It is not safe for concurrent use.
type Lookup struct{ unchanged, scratch *transaction }

// NewLookup returns the Lookup of c.
func NewLookup(c *Config) Lookup { return Lookup{newTransaction(c), newTransaction(c)} }

// ListFields returns the fields of the entry that operation changes, or nil if and only if it does not exist.
func (l Lookup) ListFields(operation Operation) []fields.Field {
	return l.unchanged.listFields(operation)
}

// IsInEffect reports whether the entry of operation already is as operation leaves it. After a false result, l must be discarded.
func (l Lookup) IsInEffect(operation Operation) bool {
	current := l.ListFields(operation)
	if operation.IsDeletion() || current == nil {
		return operation.IsDeletion() == (current == nil)
	}
	table := l.scratch.getTable(operation.Kind)
	if operation.Kind == KindPolicy && operation.Action == ActionCreate { // it also asks for the absence of all other fields
		_ = table.applyOperation(Operation{Action: ActionDelete, Name: operation.Name}) // the policy exists
	}
	repetition := Operation{Action: ActionSet, Name: operation.Name}
	for _, change := range operation.Changes {
		// The removal of an uplink or of a service's settings that do not exist would be an error.
		if operation.Kind != KindSite && operation.Kind != KindSettings || !change.Absent || fields.HasPath(current, change.Path) {
			repetition.Changes = append(repetition.Changes, change)
		}
	}
	return table.applyOperation(repetition) == nil && len(fields.Diff(current, table.listFields(operation.Name))) == 0
}
