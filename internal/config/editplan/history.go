package editplan

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// ErrHistoryUnavailable is wrapped by the error for a version that cannot be rebuilt.
var ErrHistoryUnavailable = errors.New("history is unavailable")

// Entry is a committed edit.
type Entry struct {
	Version uint64 // that the edit created
	Edit    *config.Edit
	Undo    config.Undo
}

// getPreviousVersion returns the version on which e landed. Only the entry of a restore skips numbers.
func (e Entry) getPreviousVersion() uint64 { return cmp.Or(e.Edit.IfVersion, e.Version-1) }

// ListOperations returns the operations of e for display, with the values that they overwrote as their preconditions.
func (e Entry) ListOperations() []config.Operation {
	undoByKey := map[config.EntryKey]config.Operation{}
	for _, undo := range e.Undo.Operations {
		undoByKey[undo.Key()] = undo
	}
	operations := slices.Clone(e.Edit.Operations)
	for index := range operations {
		operation := &operations[index]
		undo := undoByKey[operation.Key()]
		delete(undoByKey, operation.Key())
		operation.Preconditions, operation.PreviousOrder = undo.Changes, undo.Order
		if undo.Action == config.ActionCreate {
			operation.Changes = fields.Diff(undo.Changes, nil)
		} else if slices.ContainsFunc(operation.Changes, func(change fields.Field) bool { return change.Absent }) && len(undo.Preconditions) > 0 {
			operation.Changes = undo.Preconditions // the removal of a group, such as an uplink, field by field
		}
	}
	for _, undo := range e.Undo.Operations {
		// An expiry has no operations of its own, and revoking a site also changes its services and its settings.
		mayBeImplied := e.Edit.IsExpiry() || undo.Kind == config.KindService || undo.Kind == config.KindSettings
		if _, isImplied := undoByKey[undo.Key()]; isImplied && !undo.IsNoOp() && mayBeImplied {
			operations = append(operations, undo.Invert())
		}
	}
	return operations
}

// listPolicyUndo returns the unconditional operations that restore the policies of the version before e.
func (e Entry) listPolicyUndo() []config.Operation {
	var operations []config.Operation
	for _, operation := range e.Undo.Operations {
		if operation.Kind == config.KindPolicy && !operation.IsNoOp() {
			operations = append(operations, operation)
		}
	}
	return config.OmitPreconditions(operations)
}

// History gives access to one version and to the edits that led to it.
type History struct {
	Current *config.Config
	// FetchPage returns up to limit edits from lastVersion backwards. It is called only if an earlier version is needed.
	FetchPage func(lastVersion, limit uint64) ([]Entry, error)
}

// Plan is the content of an edit.
type Plan struct {
	Operations []config.Operation // empty if there is nothing to change
	Source     string             // the value of config.Edit.Source
	// RequiresVersion means that Operations depend on more than their preconditions state, so they fit no later version.
	RequiresVersion bool
	// Requested holds the changes of a file or a rollback, including those that Operations omit because they are in effect already.
	Requested []config.Operation

	// RetainedOperations are the changes since a file's export that the file lacks and Operations leaves in effect.
	RetainedOperations []config.Operation
	// RetainedPolicies are the policies that a file omits and Operations does not delete.
	RetainedPolicies []string
	// Omissions describe what a rollback or a revert leaves as it is.
	Omissions []string

	isUndo bool // of a rollback or a revert
}

// iterateEntries iterates over the edits that led from version to the current one, newest first. An error is its last element.
func (h *History) iterateEntries(version uint64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		if version == 0 || version > h.Current.Version {
			yield(Entry{}, fmt.Errorf("version %d does not exist on this gateway, expected 1 to %d", version, h.Current.Version))
			return
		}
		var page []Entry
		for next := h.Current.Version; next > version; next, page = page[0].getPreviousVersion(), page[1:] {
			var err error
			if len(page) == 0 {
				page, err = h.FetchPage(next, next-version)
			}
			if err == nil && (len(page) == 0 || page[0].Version != next || page[0].getPreviousVersion() < version) {
				err = fmt.Errorf("%w: version %d is needed, and the replicas keep no version before %d", ErrHistoryUnavailable, version, next)
			}
			if err != nil {
				yield(Entry{}, err)
				return
			}
			if !yield(page[0], nil) {
				return
			}
		}
	}
}

// undoPolicies returns the policies of the version before entry, with arbitrary IDs, given those of its version.
func undoPolicies(set *policy.Set, entry Entry) (*policy.Set, error) {
	set, err := config.ApplyToPolicies(set, entry.listPolicyUndo())
	if err != nil {
		return nil, fmt.Errorf("%w: undo version %d: %w", ErrHistoryUnavailable, entry.Version, err)
	}
	return set, nil
}

// rebuildPolicies returns the policies of version, with arbitrary IDs, and the later edits that changed a policy, oldest first.
func (h *History) rebuildPolicies(version uint64) (*policy.Set, []Entry, error) {
	set := h.Current.Policies
	var laterEntries []Entry
	for entry, err := range h.iterateEntries(version) {
		if err == nil {
			set, err = undoPolicies(set, entry)
		}
		if err != nil {
			return nil, nil, err
		}
		if len(entry.listPolicyUndo()) > 0 {
			laterEntries = append(laterEntries, entry)
		}
	}
	slices.Reverse(laterEntries)
	return set, laterEntries, nil
}
