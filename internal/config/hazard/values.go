package hazard

import (
	"fmt"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// isAmbiguous reports whether checkPolicyValues may refuse change.
func isAmbiguous(change fields.Field) bool {
	return change.IsEmptyRecord() || strings.EqualFold(change.Path, "cost") && policy.CheckCostComment(change.Value) != nil
}

// checkPolicyValues refuses the values that config.Config.Apply accepts and then ignores, in whole or part.
func checkPolicyValues(previous, next *config.Config, edit *config.Edit) error {
	if edit.IsUndo() {
		return nil
	}
	lookup := config.NewLookup(next)
	for _, operation := range edit.Operations {
		result := next.Policies.ByName(operation.Name)
		if operation.Kind != config.KindPolicy || result == nil || !slices.ContainsFunc(operation.Changes, isAmbiguous) {
			continue
		}
		if earlier := previous.Policies.ByName(operation.Name); earlier == nil || earlier.Spec().Cost != result.Spec().Cost {
			if err := policy.CheckCostComment(result.Spec().Cost); err != nil {
				return fmt.Errorf("policy %q: cost: %w", result.Name, err)
			}
		}
		// An operation with preconditions is a merge or a revert, which keeps the fields that other edits have set.
		index := slices.IndexFunc(operation.Changes, fields.Field.IsEmptyRecord)
		if index >= 0 && operation.Preconditions == nil && !lookup.IsInEffect(operation.ClearEmptyRecords()) {
			return fmt.Errorf("policy %q: %v would keep the fields that are set; remove %q first, in the same operation",
				result.Name, operation.Changes[index], operation.Changes[index].Path)
		}
	}
	return nil
}
