package editplan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
)

const maxReportedConflicts = 10

// ApplyOptions controls how a policy file is merged.
type ApplyOptions struct {
	Operator  string // the name of the operator who applies the file, if known
	IfVersion uint64 // if not 0, the base version of a file that states none
	Prune     bool   // delete the policies that the file omits
	Force     bool   // overwrite the edits made since the base version
}

// PlanApply returns the edit that makes the changes between file and its base version to the
// current policies. Edits made since then stay in effect; if one changed a field that the file
// changes too, the error wraps config.ErrConflict.
//
// A file without a base version is compared with version 1. Its author may or may not have seen
// later edits, so every later edit that the file contradicts is a conflict.
func (h *History) PlanApply(file *File, options ApplyOptions) (Plan, error) {
	file, err := file.respell(h.Current)
	if err != nil {
		return Plan{}, err
	}
	statedVersion := file.BaseVersion
	if file.MeshID != "" && !strings.EqualFold(file.MeshID, h.Current.MeshID.String()) {
		statedVersion = 0
	}
	source := fmt.Sprintf("%s (base version %d)", file.name, max(statedVersion, 1))
	baseVersion := cmp.Or(statedVersion, options.IfVersion)
	if options.Force {
		baseVersion = h.Current.Version
	}
	exported, laterEntries, err := h.rebuildPolicies(max(baseVersion, 1))
	if err != nil {
		return Plan{}, fmt.Errorf("find the edits made since %s was exported: %w", file.name, err)
	}
	isOwnEdit := func(edit *config.Edit) bool {
		return edit.Source == source && edit.Operator == options.Operator && file.name != UnnamedFile
	}
	base := advanceBase(exported, laterEntries, isOwnEdit)
	merger := merger{base: base, current: h.Current.Policies, file: file, prune: options.Prune}
	plan, err := merger.mergePolicies()
	if err != nil {
		return Plan{}, fmt.Errorf("%s is invalid together with the edits made since its export: %w", file.name, err)
	}
	if baseVersion == 0 && len(merger.conflicts) == 0 {
		merger.addRetainedAsConflicts(plan.RetainedOperations)
	}
	if len(merger.conflicts) > 0 {
		return Plan{}, describeConflicts(file.name, merger.conflicts, laterEntries)
	}
	plan.Source, plan.Requested = source, listRequestedChanges(exported, file, options.Force)
	for _, pending := range h.Current.UnconfirmedEdits() {
		isOwn := slices.ContainsFunc(laterEntries, func(entry Entry) bool { return entry.Version == pending.Version && isOwnEdit(entry.Edit) })
		plan.Requested = append(plan.Requested, listRepeatedChanges(pending, file, isOwn, options.Prune)...)
	}
	hasReorder := slices.ContainsFunc(plan.Operations, func(operation config.Operation) bool { return operation.Action == config.ActionReorder })
	plan.RequiresVersion = options.Force || baseVersion == 0 || hasReorder || merger.hasChangeInEffect
	return plan, nil
}

// UnnamedFile is the name of a file that has no identity across edits, such as standard input.
const UnnamedFile = "<input>"

// listRequestedChanges returns what file asks for: its differences from the exported policies or, with force, all of its fields.
func listRequestedChanges(exported *policy.Set, file *File, force bool) (requested []config.Operation) {
	var order []string
	for _, spec := range file.Policies {
		if original := exported.ByName(spec.Name); force || original == nil {
			requested = append(requested, config.NewCreation(config.KindPolicy, spec.Name, spec))
		} else {
			requested = config.AppendUpdate(requested, config.KindPolicy, spec.Name, original.Spec(), spec)
		}
		order = append(order, spec.Name)
	}
	if force || !hasSameOrder(listNames(file.Policies), listNames(exported.Specs())) {
		requested = append(requested, config.Operation{Action: config.ActionReorder, Kind: config.KindPolicy, Order: order})
	}
	return requested
}

// listRepeatedChanges returns the changes of pending that file asks for again: all if it made them, and the deletions of prune.
func listRepeatedChanges(pending *config.UnconfirmedEdit, file *File, isOwn, prune bool) (repeated []config.Operation) {
	for _, undo := range pending.Undo {
		isPruned := prune && undo.Kind == config.KindPolicy && undo.Action == config.ActionCreate && file.set.ByName(undo.Name) == nil
		if isOwn || isPruned {
			repeated = append(repeated, undo.Invert())
		}
	}
	return repeated
}

func describeConflicts(fileName string, conflicts []conflict, entries []Entry) error {
	var text strings.Builder
	for _, conflict := range conflicts[:min(len(conflicts), maxReportedConflicts)] {
		fmt.Fprintf(&text, "\n  %s", conflict.description)
		for _, entry := range slices.Backward(entries) {
			if slices.ContainsFunc(entry.listPolicyUndo(), conflict.isAffectedBy) {
				fmt.Fprintf(&text, " (version %d, by %s)", entry.Version, entry.Edit.Operator)
				break
			}
		}
	}
	if omittedCount := len(conflicts) - maxReportedConflicts; omittedCount > 0 {
		fmt.Fprintf(&text, "\n  and %d more", omittedCount)
	}
	return fmt.Errorf(
		"%w: %s would undo later edits:%s\nexport the policies again with 'pathmesh policy get', or overwrite those edits with --force",
		config.ErrConflict, fileName, text.String())
}

// conflict is a difference between a file and a later edit.
type conflict struct {
	policyName  string // empty for the order of the policies
	fieldPath   string // empty for the whole policy
	description string
}

func (c conflict) isAffectedBy(operation config.Operation) bool {
	hasPath := func(change fields.Field) bool { return change.Path == c.fieldPath }
	return strings.EqualFold(operation.Name, c.policyName) &&
		(c.fieldPath == "" || operation.Action != config.ActionUpdate || slices.ContainsFunc(operation.Changes, hasPath))
}
