package editplan

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/policy"
)

// ErrHistoryUnavailable is wrapped by the error for a version that cannot be rebuilt.
var ErrHistoryUnavailable = errors.New("history is unavailable")

// Entry is a committed edit.
type Entry struct {
	Version uint64 // that the edit created
	Edit    *config.Edit
	Undo    []config.Operation // restores the policies of the previous version
}

// History gives access to one version and to the edits that led to it.
type History struct {
	Current *config.Config
	// Entries yields the edits from Current.Version backwards. It is used only if an earlier version is needed.
	Entries iter.Seq2[Entry, error]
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
	if version == setVersion {
		return set, nil, nil
	}
	if version == 0 || version > setVersion {
		return nil, nil, fmt.Errorf("version %d does not exist on this gateway, expected 1 to %d", version, setVersion)
	}
	var laterEntries []Entry
	for entry, err := range h.Entries {
		if err != nil {
			return nil, nil, fmt.Errorf("%w: %w", ErrHistoryUnavailable, err)
		}
		if entry.Version != setVersion {
			break
		}
		if len(entry.Undo) > 0 {
			if set, err = config.ApplyToPolicies(set, entry.Undo); err != nil {
				return nil, nil, fmt.Errorf("%w: undo version %d: %w", ErrHistoryUnavailable, entry.Version, err)
			}
			laterEntries = append(laterEntries, entry)
		}
		if setVersion--; setVersion == version {
			slices.Reverse(laterEntries)
			return set, laterEntries, nil
		}
	}
	return nil, nil, fmt.Errorf("%w: version %d is needed, and the replicas keep no version before %d", ErrHistoryUnavailable, version, setVersion)
}
