package editplan

import (
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// advanceBase returns base after those of entries that came from one file, so that the file can be changed and applied
// repeatedly. What a revert or a rollback has undone of them is left out, so that applying the file makes it again.
func advanceBase(base *policy.Set, entries []Entry, isOwnEdit func(*config.Edit) bool) *policy.Set {
	written := writtenFields{}
	for _, entry := range entries {
		if isOwnEdit(entry.Edit) {
			base = replayOperations(base, entry.Edit.Operations)
			written.addOperations(entry.Edit.Operations)
		} else if entry.isUndo() {
			base = replayOperations(base, written.selectOperations(entry))
		}
	}
	return base
}

// isUndo reports whether e is a rollback or a revert, automatic or not.
func (e Entry) isUndo() bool {
	return e.Edit.IsExpiry() || strings.HasPrefix(e.Edit.Source, rollbackSourcePrefix) || strings.HasPrefix(e.Edit.Source, revertSourcePrefix)
}

// fieldKey identifies a field. The empty path stands for a whole policy, or for the order.
type fieldKey struct {
	entry config.EntryKey
	path  string
}

type writtenFields map[fieldKey]bool

func (w writtenFields) addOperations(operations []config.Operation) {
	for _, operation := range operations {
		if operation.Action != config.ActionUpdate {
			w[fieldKey{entry: operation.Key()}] = true
		}
		for _, change := range operation.Changes {
			w[fieldKey{operation.Key(), change.Path}] = true
		}
	}
}

// selectOperations returns what entry did to the fields in w.
func (w writtenFields) selectOperations(entry Entry) (selected []config.Operation) {
	for _, undo := range entry.Undo.Operations {
		operation := undo.Invert()
		if !w[fieldKey{entry: operation.Key()}] {
			isUnwritten := func(change fields.Field) bool { return !w[fieldKey{operation.Key(), change.Path}] }
			operation.Changes = slices.DeleteFunc(slices.Clone(operation.Changes), isUnwritten)
			if operation.Action != config.ActionUpdate || len(operation.Changes) == 0 {
				continue
			}
		}
		selected = append(selected, operation)
	}
	return selected
}

// replayOperations skips an operation that does not fit base.
func replayOperations(base *policy.Set, operations []config.Operation) *policy.Set {
	for _, operation := range operations {
		isUnknown := func(name string) bool { return base.ByName(name) == nil }
		operation.Preconditions = nil
		operation.Order = slices.DeleteFunc(slices.Clone(operation.Order), isUnknown)
		operation.PreviousOrder = slices.DeleteFunc(slices.Clone(operation.PreviousOrder), isUnknown)
		if next, err := config.ApplyToPolicies(base, []config.Operation{operation}); err == nil {
			base = next
		}
	}
	return base
}
