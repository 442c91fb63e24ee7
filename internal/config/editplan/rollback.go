package editplan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
)

// PlanRollback returns the edit that restores the policies of version and, unless policiesOnly is set, its sites and services.
// It leaves the operators and every public key as they are, so that it never reinstates a key or locks an operator out.
func (h *History) PlanRollback(version uint64, policiesOnly bool) (Plan, error) {
	policies := h.Current.Policies
	var undos []config.Undo
	for entry, err := range h.iterateEntries(version) {
		if err == nil {
			policies, err = undoPolicies(policies, entry)
		}
		if err != nil {
			return Plan{}, err
		}
		if policiesOnly || !entry.changesInventory() {
			continue
		}
		if entry.Undo.IsPartial {
			return Plan{}, fmt.Errorf("%w; --policies-only restores the policies", newPartialUndoError(entry))
		}
		undos = append(undos, entry.Undo)
	}
	plan := Plan{Operations: config.DiffPolicies(h.Current.Policies, policies), Source: fmt.Sprint(config.RollbackSourcePrefix, version)}
	plan.RequiresVersion, plan.Requested = true, h.listUnconfirmedChanges(version, policiesOnly)
	return plan.addRevert(h.Current.PlanRevert(h.Current.ComposeInventoryUndos(undos)))
}

// listUnconfirmedChanges returns what the edits after version that await confirmation have written. A rollback to version
// overwrites each of these changes or asks for it.
func (h *History) listUnconfirmedChanges(version uint64, policiesOnly bool) (changes []config.Operation) {
	for _, edit := range h.Current.UnconfirmedEdits() {
		for _, undo := range edit.Undo {
			if edit.Version > version && (undo.Kind == config.KindPolicy || !policiesOnly) {
				changes = append(changes, undo.Invert())
			}
		}
	}
	return changes
}

// PlanRevert returns the edit that undoes the one that created version, in the fields that still have the values that it wrote.
func (h *History) PlanRevert(version uint64) (Plan, error) {
	if version < 2 || version > h.Current.Version {
		return Plan{}, fmt.Errorf("version %d was not created by an edit, expected 2 to %d", version, h.Current.Version)
	}
	page, err := h.FetchPage(version, 1)
	if err != nil {
		return Plan{}, err
	}
	if len(page) == 0 || page[0].Version != version {
		return Plan{}, fmt.Errorf("%w: the replicas no longer keep version %d", ErrHistoryUnavailable, version)
	}
	undo, err := h.getCompleteUndo(page[0])
	if err != nil {
		return Plan{}, err
	}
	plan := Plan{Source: fmt.Sprint(config.RevertSourcePrefix, version)}
	for _, operation := range page[0].Edit.Operations {
		if !operation.Kind.HasUndo() {
			plan.Omissions = append(
				plan.Omissions,
				fmt.Sprintf("%s %q: this %s cannot be undone", operation.Kind, operation.Name, operation.Action),
			)
		}
	}
	return plan.addRevert(h.Current.PlanRevert(undo))
}

// getCompleteUndo returns the undo operations of entry with their preconditions, which a partial record lacks.
func (h *History) getCompleteUndo(entry Entry) ([]config.Operation, error) {
	if !entry.Undo.IsPartial {
		return entry.Undo.Operations, nil
	}
	if entry.changesInventory() {
		return nil, newPartialUndoError(entry)
	}
	after, _, err := h.rebuildPolicies(entry.Version)
	if err != nil {
		return nil, err
	}
	before, err := undoPolicies(after, entry)
	if err != nil {
		return nil, err
	}
	return config.DiffPolicies(after, before), nil
}

// addRevert fails if there is something to restore and none of it can be, which must not pass for "no changes".
func (p Plan) addRevert(revert config.Revert) (Plan, error) {
	p.Operations, p.Omissions = append(p.Operations, revert.Operations...), append(p.Omissions, revert.Omissions...)
	if len(p.Operations) == 0 && len(p.Omissions) > 0 {
		listed := p.Omissions[:min(len(p.Omissions), maxReportedConflicts)]
		return Plan{}, fmt.Errorf("%w: the %s would restore nothing:\n  %s", config.ErrConflict, p.Source, strings.Join(listed, "\n  "))
	}
	isPolicyUpdate := func(operation config.Operation) bool {
		return operation.Kind == config.KindPolicy && operation.Action == config.ActionUpdate
	}
	for _, operation := range p.Operations {
		p.RequiresVersion = p.RequiresVersion || len(p.Omissions) > 0 || !isPolicyUpdate(operation)
	}
	p.isUndo = true
	return p, nil
}

// EncodePayload returns the payload of draft, which has the operations of p. If a rollback or a revert is too large with the
// value of every field that it overwrites, draft is changed to depend on the version of current instead, which is stricter.
func (p Plan) EncodePayload(current *config.Config, draft *config.Edit) ([]byte, error) {
	payload, err := current.EncodePayload(*draft)
	if !p.isUndo || !errors.Is(err, config.ErrEditTooLarge) {
		return payload, err
	}
	draft.Operations, draft.IfVersion = config.OmitPreconditions(p.Operations), cmp.Or(draft.IfVersion, current.Version)
	payload, err = current.EncodePayload(*draft)
	if errors.Is(err, config.ErrEditTooLarge) {
		err = fmt.Errorf("%w; roll back in steps, first to a later version that 'pathmesh policy history' lists", err)
	}
	return payload, err
}

// changesInventory reports whether e changed an entry that a rollback covers, other than a policy.
func (e Entry) changesInventory() bool {
	operations := e.Undo.Operations
	if e.Undo.IsPartial {
		operations = e.Edit.Operations
	}
	return slices.ContainsFunc(operations, func(operation config.Operation) bool {
		return operation.Kind != config.KindPolicy && operation.Kind.HasUndo()
	})
}

func newPartialUndoError(entry Entry) error {
	return fmt.Errorf(
		"%w: version %d changed the inventory under an earlier release, which recorded no old values",
		ErrHistoryUnavailable,
		entry.Version,
	)
}
