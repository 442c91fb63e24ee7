package editplan

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
)

// advanceBase returns base after those of entries that came from one file, so that the file can be changed and applied
// repeatedly. One that a revert or a rollback has undone is left out, so that applying the file makes it again.
func advanceBase(base *policy.Set, entries []Entry, isOwnEdit func(*config.Edit) bool) *policy.Set {
	for _, entry := range omitUndoneEntries(entries) {
		if isOwnEdit(entry.Edit) {
			base = replayOperations(base, entry.Edit.Operations)
		}
	}
	return base
}

// omitUndoneEntries goes from the newest entry to the oldest, so that an undo which was itself undone has no effect.
func omitUndoneEntries(entries []Entry) (remaining []Entry) {
	isReverted, lastVersion := map[uint64]bool{}, uint64(math.MaxUint64)
	for _, entry := range slices.Backward(entries) {
		if isReverted[entry.Version] || entry.Version > lastVersion {
			continue
		}
		remaining = append(remaining, entry)
		isReverted[cmp.Or(entry.Edit.GetExpiredVersion(), parseSourceVersion(entry.Edit, config.RevertSourcePrefix))] = true
		lastVersion = cmp.Or(parseSourceVersion(entry.Edit, config.RollbackSourcePrefix), lastVersion)
	}
	slices.Reverse(remaining)
	return remaining
}

// parseSourceVersion returns the version that follows prefix in the source of edit, or 0.
func parseSourceVersion(edit *config.Edit, prefix string) uint64 {
	text, hasPrefix := strings.CutPrefix(edit.Source, prefix)
	if version, err := strconv.ParseUint(text, 10, 64); hasPrefix && err == nil {
		return version
	}
	return 0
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
