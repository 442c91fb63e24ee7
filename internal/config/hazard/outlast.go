package hazard

import (
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
)

// CheckOutlastsReverts returns an error that wraps config.ErrConflict if the automatic revert of an edit up to previous
// would undo a part of requested, which is in effect in next. No flag allows that, because it loses an acknowledged edit.
func CheckOutlastsReverts(previous, next *config.Config, requested []config.Operation) error {
	for _, earlier := range next.UnconfirmedEdits() {
		if earlier.Version > previous.Version || len(requested) == 0 {
			continue
		}
		if subject := findUndoneSubject(previous, next, earlier, requested); subject != "" {
			return fmt.Errorf("%w: the automatic revert of version %[2]d would change %[3]s again; "+
				"run 'pathmesh edit confirm %[2]d' first, or wait for that revert", config.ErrConflict, earlier.Version, subject)
		}
	}
	return nil
}

// findUndoneSubject describes the first part of requested that the revert of earlier would undo, or returns "".
func findUndoneSubject(previous, next *config.Config, earlier *config.UnconfirmedEdit, requested []config.Operation) string {
	const orderSubject = "the order of the policies"
	// Each revert restores positions relative to the policies of its own time, so two of them need not restore any order.
	newest := next.UnconfirmedEdits()[len(next.UnconfirmedEdits())-1]
	if newest.Version > previous.Version && restoresPositions(next, newest) && restoresPositions(previous, earlier) {
		return orderSubject
	}
	reverted, err := next.RevertUnconfirmed(earlier.Version)
	if err != nil {
		return "" // an invalid revert restores nothing
	}
	lookup, nextLookup := config.NewLookup(reverted), config.NewLookup(next)
	for _, operation := range requested {
		if operation.Action == config.ActionReorder {
			if !keepsNewNeighbors(operation.Order, indexPolicies(previous), indexPolicies(next), indexPolicies(reverted)) {
				return orderSubject
			}
		} else if !hasSameEntry(nextLookup, lookup, operation) && !lookup.IsInEffect(operation) {
			return fmt.Sprintf("%s %q", operation.Kind, operation.Name)
		}
	}
	return ""
}

func hasSameEntry(first, second config.Lookup, operation config.Operation) bool {
	firstFields, secondFields := first.ListFields(operation), second.ListFields(operation)
	return (firstFields == nil) == (secondFields == nil) && slices.Equal(firstFields, secondFields)
}

// restoresPositions reports whether reverting edit in current would move a policy or add one.
func restoresPositions(current *config.Config, edit *config.UnconfirmedEdit) bool {
	return slices.ContainsFunc(current.PlanRevert(edit.Undo).Operations, func(operation config.Operation) bool {
		return operation.Kind == config.KindPolicy && (operation.Action == config.ActionReorder || operation.Action == config.ActionCreate)
	})
}

// policyIndexes maps folded names to positions in the match order, from 1.
type policyIndexes map[string]int

func indexPolicies(version *config.Config) policyIndexes {
	indexes := policyIndexes{}
	for index, entry := range version.Policies.All() {
		indexes[policy.FoldName(entry.Name)] = index + 1
	}
	return indexes
}

// keepsNewNeighbors reports whether the pairs that order makes adjacent are still in that order after a revert.
// An order that makes no pair adjacent asks for all of its pairs.
func keepsNewNeighbors(order []string, previous, next, reverted policyIndexes) bool {
	hasNewPair, hasSwappedPair := false, false
	for index := 1; index < len(order); index++ {
		first, second := policy.FoldName(order[index-1]), policy.FoldName(order[index])
		isNew := previous[first] == 0 || previous[first]+1 != previous[second]
		isSwapped := next[first] < next[second] && reverted[second] != 0 && reverted[first] > reverted[second]
		if second == policy.DefaultName { // which is always last, so the pair asks for the end of the list
			for other := range next {
				isSwapped = isSwapped || next[other] < next[first] && reverted[first] != 0 && reverted[other] > reverted[first]
			}
		}
		if isNew && isSwapped {
			return false
		}
		hasNewPair, hasSwappedPair = hasNewPair || isNew, hasSwappedPair || isSwapped
	}
	return hasNewPair || !hasSwappedPair
}

// checkUplinkRevert refuses a timeout for the removal of an uplink if the revert would not reconnect a site that it cuts off.
func checkUplinkRevert(previous, next *config.Config, edit *config.Edit) error {
	levelErr := previous.CheckUplinksRestorable()
	if edit.ConfirmWithin == 0 || levelErr == nil {
		return nil
	}
	for site := range previous.Sites() {
		for index, uplink := range site.Uplinks {
			if kept := next.Site(site.ID).Uplink(mesh.UplinkIndex(index)); !uplink.IsVacant() && (kept == nil || kept.Name != uplink.Name) {
				return fmt.Errorf("confirm_within cannot be used, because reverting the removal of %s/%s %w", site.Name, uplink.Name, levelErr)
			}
		}
	}
	return nil
}
