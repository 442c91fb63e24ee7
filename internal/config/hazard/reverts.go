package hazard

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// detectBlockedReverts compares the pending automatic reverts with and without edit. It tries each alone, and all of
// them in both directions, because their timeouts differ and any may be confirmed.
func (d *detector) detectBlockedReverts(edit *config.Edit) {
	var versions []uint64
	for _, pending := range d.previous.UnconfirmedEdits() {
		if !isConfirmedBy(pending, edit) {
			versions = append(versions, pending.Version)
		}
	}
	if isUnconfirmed(d.next, d.next.Version) && d.next.Version > d.previous.Version {
		versions = append(versions, d.next.Version)
	}
	sequences := slices.Collect(slices.Chunk(versions, 1))
	if len(versions) > 1 {
		reversed := slices.Clone(versions)
		slices.Reverse(reversed)
		sequences = append(sequences, versions, reversed)
	}
	for _, sequence := range sequences {
		if len(sequence) == 1 || d.counts[config.HazardBlockedRevert] == 0 {
			d.checkRevertSequence(sequence, edit.Allow)
		}
	}
}

func isConfirmedBy(pending *config.UnconfirmedEdit, edit *config.Edit) bool {
	return slices.ContainsFunc(edit.Operations, func(operation config.Operation) bool {
		return operation.Kind == config.KindEdit &&
			(operation.Name == string(pending.ID) || operation.Name == strconv.FormatUint(pending.Version, 10))
	})
}

func isUnconfirmed(current *config.Config, version uint64) bool {
	return slices.ContainsFunc(current.UnconfirmedEdits(), func(edit *config.UnconfirmedEdit) bool { return edit.Version == version })
}

// revertIfUnconfirmed returns current if version does not await confirmation there, or if its revert is invalid.
func revertIfUnconfirmed(current *config.Config, version uint64) (*config.Config, error) {
	if !isUnconfirmed(current, version) {
		return current, nil
	}
	reverted, err := current.RevertUnconfirmed(version)
	if err != nil {
		return current, err
	}
	return reverted, nil
}

// checkRevertSequence reports the first revert of versions that the edit makes invalid, incomplete or harmful.
func (d *detector) checkRevertSequence(versions []uint64, allowed []config.Hazard) {
	without, with, isEditReverted := d.previous, d.next, false
	for _, version := range versions {
		var withoutErr, withErr error
		without, withoutErr = revertIfUnconfirmed(without, version)
		with, withErr = revertIfUnconfirmed(with, version)
		if withErr != nil && withoutErr == nil {
			d.report(config.HazardBlockedRevert, "version %d awaits confirmation and could not be reverted: %v", version, withErr)
			return
		}
		if isEditReverted = isEditReverted || version == d.next.Version; isEditReverted {
			continue
		}
		if subject := d.findRetainedSubject(without, with); subject != "" {
			d.report(config.HazardBlockedRevert, "version %d awaits confirmation, and its revert would no longer cover %s", version, subject)
			return
		}
		for _, finding := range detectImmediateHazards(without, with).findings {
			if d.counts[finding.Hazard] == 0 && !slices.Contains(allowed, finding.Hazard) {
				d.report(config.HazardBlockedRevert, "after the automatic revert of version %d, %s", version, finding.Description)
				return
			}
		}
	}
}

// findRetainedSubject describes something that the edit leaves as it is, and that reverts restore without the edit but
// not with it. It returns "" if there is none.
func (d *detector) findRetainedSubject(without, with *config.Config) string {
	previous, next, reverted := config.NewLookup(d.previous), config.NewLookup(d.next), config.NewLookup(with)
	for _, revert := range config.NewUndo(without, d.previous).Operations {
		remaining := reverted.ListFields(revert)
		switch {
		case revert.Action == config.ActionReorder && d.hasRetainedOrder(without, with):
			return "the order of the policies"
		case remaining == nil:
		case revert.Action == config.ActionDelete:
			return fmt.Sprintf("%s %q, which would stay", revert.Kind, revert.Name)
		case revert.Action == config.ActionUpdate:
			if path := findRetainedPath(revert, previous.ListFields(revert), next.ListFields(revert), remaining); path != "" {
				return fmt.Sprintf("%s of %s %q", path, revert.Kind, revert.Name)
			}
		}
	}
	return ""
}

// findRetainedPath returns a field that revert changes, and that has one value in previous, next and reverted.
func findRetainedPath(revert config.Operation, previous, next, reverted []fields.Field) string {
	previousIndex, nextIndex, revertedIndex := fields.NewIndex(previous), fields.NewIndex(next), fields.NewIndex(reverted)
	for _, change := range revert.Changes {
		// An edit that adds or removes an uplink writes all of its fields.
		parentPath := change.Path[:max(strings.LastIndexByte(change.Path, '.'), 0)]
		isWritten := revert.Kind == config.KindSite && fields.HasPath(previous, parentPath) != fields.HasPath(next, parentPath)
		if value := previousIndex.Get(change.Path); !isWritten && value == nextIndex.Get(change.Path) && value == revertedIndex.Get(change.Path) {
			return change.Path
		}
	}
	return ""
}

// hasRetainedOrder reports whether two policies that the edit leaves in their order change places only without it.
func (d *detector) hasRetainedOrder(without, with *config.Config) bool {
	type positions struct{ next, without, with int }
	nextIndexes, withoutIndexes, withIndexes := indexPolicies(d.next), indexPolicies(without), indexPolicies(with)
	var predecessors []positions
	for _, entry := range d.previous.Policies.All() {
		name := policy.FoldName(entry.Name)
		second := positions{nextIndexes[name], withoutIndexes[name], withIndexes[name]}
		if min(second.next, second.without, second.with) == 0 {
			continue
		}
		for _, first := range predecessors {
			if first.without > second.without && first.next < second.next && first.with < second.with {
				return true
			}
		}
		predecessors = append(predecessors, second)
	}
	return false
}
