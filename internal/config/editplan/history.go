package editplan

import (
	"errors"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// ErrHistoryUnavailable is wrapped by the error for a version that cannot be rebuilt.
var ErrHistoryUnavailable = errors.New("history is unavailable")

// Entry is a committed edit.
type Entry struct {
	Version uint64 // that the edit created
	Edit    *config.Edit
	Undo    []config.Operation // restores the policies of the previous version
}

// ListOperations returns the operations of e for display, with the policy values that they overwrote as their preconditions.
func (e Entry) ListOperations() []config.Operation {
	undoByName := map[string]config.Operation{}
	for _, undo := range e.Undo {
		undoByName[policy.FoldName(undo.Name)] = undo
	}
	operations := slices.Clone(e.Edit.Operations)
	for index, operation := range operations {
		if undo, ok := undoByName[policy.FoldName(operation.Name)]; ok && operation.Kind == config.KindPolicy {
			operations[index].Preconditions, operations[index].PreviousOrder = undo.Changes, undo.Order
		}
	}
	return operations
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

	// RetainedOperations are the changes since a file's export that the file lacks and Operations leaves in effect.
	RetainedOperations []config.Operation
	// RetainedPolicies are the policies that a file omits and Operations does not delete.
	RetainedPolicies []string
}

// PlanRollback returns the edit that restores the policies of version. It leaves
// the inventory unchanged, so that a rollback never reinstates a revoked key.
func (h *History) PlanRollback(version uint64) (Plan, error) {
	target, _, err := h.rebuildPolicies(version)
	if err != nil {
		return Plan{}, err
	}
	return Plan{Operations: config.DiffPolicies(h.Current.Policies, target), Source: fmt.Sprintf("rollback to version %d", version)}, nil
}

// rebuildPolicies returns the policies of version, with arbitrary IDs, and the later edits that changed a policy, oldest first.
func (h *History) rebuildPolicies(version uint64) (*policy.Set, []Entry, error) {
	set, setVersion := h.Current.Policies, h.Current.Version
	if version == 0 || version > setVersion {
		return nil, nil, fmt.Errorf("version %d does not exist on this gateway, expected 1 to %d", version, setVersion)
	}
	var page, laterEntries []Entry
	for ; setVersion > version; setVersion, page = setVersion-1, page[1:] {
		var err error
		if len(page) == 0 {
			if page, err = h.FetchPage(setVersion, setVersion-version); err != nil {
				return nil, nil, err
			}
		}
		if len(page) == 0 || page[0].Version != setVersion {
			return nil, nil, fmt.Errorf("%w: version %d is needed, and the replicas keep no version before %d", ErrHistoryUnavailable, version, setVersion)
		}
		if set, err = config.ApplyToPolicies(set, page[0].Undo); err != nil {
			return nil, nil, fmt.Errorf("%w: undo version %d: %w", ErrHistoryUnavailable, setVersion, err)
		}
		if len(page[0].Undo) > 0 {
			laterEntries = append(laterEntries, page[0])
		}
	}
	slices.Reverse(laterEntries)
	return set, laterEntries, nil
}
