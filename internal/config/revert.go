package config

import (
	"fmt"
	"slices"
	"strings"

	"pathmesh.example/pathmesh/internal/config/fields"
	"pathmesh.example/pathmesh/internal/config/policy"
)

const (
	publicKeyPath    = "public_key"
	serviceSitesPath = "sites"
	uplinkPathPrefix = "uplinks."
)

// A version follows these in the Edit.Source of an operator's rollback or revert.
const (
	RollbackSourcePrefix = "rollback to version "
	RevertSourcePrefix   = "revert of version "
)

// IsUndo reports whether e is an operator's rollback or revert, which writes only values that were committed before.
func (e *Edit) IsUndo() bool {
	return strings.HasPrefix(e.Source, RollbackSourcePrefix) || strings.HasPrefix(e.Source, RevertSourcePrefix)
}

// Revert is the part of an Undo that still applies to a version.
type Revert struct {
	Operations []Operation
	// Omissions describe what Operations leave as it is, and why.
	Omissions []string
}

// PlanRevert returns the operations that restore the values in undo, the operations of an Undo, where c still has the
// values that replaced them. It never writes a public key, so no revert restores one that was revoked or replaced.
// A site that it takes out is removed, not revoked, so its key can be added again.
//
// The automatic revert of an unconfirmed edit depends on the result, so it is part of the protocol.
func (c *Config) PlanRevert(undo []Operation) Revert {
	r := reverter{current: c, lookup: newTransaction(c), restoredServices: map[string][]string{}}
	var siteRemovals []Operation
	var reorder Operation
	isOther := func(operation Operation) bool { return !createsPlannedSite(operation) }
	plannedSites, others := slices.DeleteFunc(slices.Clone(undo), isOther), slices.DeleteFunc(slices.Clone(undo), createsPlannedSite)
	for _, operation := range append(plannedSites, others...) { // a service may list a restored site
		if operation.Action == ActionReorder {
			reorder = operation
			continue
		}
		restricted, isApplicable := r.restrictOperation(operation)
		if isApplicable && restricted.Kind == KindSite && restricted.Action == ActionDelete {
			siteRemovals = append(siteRemovals, restricted) // after the services, which may list the site
		} else if isApplicable {
			r.addOperation(restricted)
		}
	}
	r.removeSites(siteRemovals)
	r.restoreOrder(reorder)
	return r.Revert
}

func createsPlannedSite(operation Operation) bool {
	return operation.Action == ActionCreate && operation.Kind == KindSite && !fields.HasPath(operation.Changes, publicKeyPath)
}

type reverter struct {
	Revert
	current *Config
	lookup  *transaction // of current; no operation is applied to it
	// restoredServices holds the site names, after the revert, of the services whose sites it changes.
	restoredServices map[string][]string
}

func (r *reverter) omit(operation Operation, format string, arguments ...any) {
	r.Omissions = append(r.Omissions, fmt.Sprintf("%s %q: %s", operation.Kind, operation.Name, fmt.Sprintf(format, arguments...)))
}

// restrictOperation returns the part of an Undo's operation whose preconditions hold, and whether there is one.
func (r *reverter) restrictOperation(operation Operation) (Operation, bool) {
	current := r.lookup.listFields(operation)
	switch {
	case operation.Action == ActionCreate && operation.Kind != KindPolicy && operation.Kind != KindService && operation.Kind != KindSegment &&
		operation.Kind != KindApplication && !createsPlannedSite(operation):
		r.omit(operation, "it was revoked or removed, and a revert never restores a key")
	case operation.Kind == KindOperator: // the signer could not tell such an operation from one that the gateway made up
		r.omit(operation, "a rollback or a revert never changes an operator; use 'pathmesh operator'")
	case operation.Action == ActionCreate && current != nil:
		r.omit(operation, "it was added again")
	case operation.Action == ActionCreate:
		return operation, true
	case current == nil || r.isScopeMissing(operation):
		r.omit(operation, "it no longer exists")
	case operation.Action == ActionUpdate:
		operation = r.restrictUpdate(operation, current)
		return operation, len(operation.Changes) > 0
	case len(fields.Diff(current, operation.Preconditions)) > 0:
		r.omit(operation, "it was changed after it was added")
	default:
		return operation, true
	}
	return Operation{}, false
}

func (r *reverter) restrictUpdate(update Operation, current []fields.Field) Operation {
	restricted := Operation{Action: ActionUpdate, Kind: update.Kind, Name: update.Name}
	currentIndex, restored, written := fields.NewIndex(current), fields.NewIndex(update.Changes), fields.NewIndex(update.Preconditions)
	for _, change := range update.Changes {
		switch actual, expected := currentIndex.Get(change.Path), written.Get(change.Path); {
		case change.Path == publicKeyPath:
			r.omit(update, "a revert never restores a public_key")
		case actual != expected:
			r.omit(update, "%s was changed from %s to %s", change.Path, expected.FormatValue(), actual.FormatValue())
		case update.Kind == KindSite && !isUplinkUnchanged(getUplinkPath(change.Path), restored, written, currentIndex):
			r.omit(update, "%s belongs to an uplink that was changed", change.Path)
		default:
			restricted.Changes, restricted.Preconditions = append(restricted.Changes, change), append(restricted.Preconditions, actual)
		}
	}
	return restricted
}

// getUplinkPath returns "uplinks.lte" for "uplinks.lte.nat", and "" for a field of the site itself.
func getUplinkPath(path string) string {
	if !strings.HasPrefix(path, uplinkPathPrefix) {
		return ""
	}
	return path[:strings.LastIndexByte(path, '.')]
}

// getCarrierPath returns the path of a field that every uplink has, and that therefore stands for its existence.
func getCarrierPath(uplinkPath string) string { return uplinkPath + ".carrier" }

// isUplinkUnchanged reports whether the fields of an uplink can be reverted. One that the edit added or removed is reverted
// whole or not at all, and any other must still exist.
func isUplinkUnchanged(uplinkPath string, restored, written, current fields.Index) bool {
	if uplinkPath == "" {
		return true
	}
	if carrierPath := getCarrierPath(uplinkPath); !restored[carrierPath].Absent && !written[carrierPath].Absent {
		return !current.Get(carrierPath).Absent
	}
	for _, index := range []fields.Index{written, current} {
		for path := range index {
			if getUplinkPath(path) == uplinkPath && written.Get(path) != current.Get(path) {
				return false
			}
		}
	}
	return true
}

// addOperation converts the restricted operation of an Undo to one that Config.Apply accepts.
func (r *reverter) addOperation(operation Operation) {
	switch {
	case operation.Kind == KindSite:
		operation.Changes = CollapseUplinkRemovals(operation.Changes)
	case operation.Kind == KindService && operation.Action == ActionDelete:
		r.restoredServices[policy.FoldName(operation.Name)] = nil
	case operation.Kind == KindService:
		operation.Changes = r.dropMissingSites(operation)
		if len(operation.Changes) == 0 {
			return
		}
	}
	r.Operations = append(r.Operations, operation)
}

// CollapseUplinkRemovals replaces the removal of each field of an uplink by the removal of the uplink.
func CollapseUplinkRemovals(changes []fields.Field) []fields.Field {
	var collapsed []fields.Field
	index := fields.NewIndex(changes)
	for _, change := range changes {
		uplinkPath := getUplinkPath(change.Path)
		if !index[getCarrierPath(uplinkPath)].Absent {
			collapsed = append(collapsed, change)
		} else if change.Path == getCarrierPath(uplinkPath) {
			collapsed = append(collapsed, fields.Field{Path: uplinkPath, Absent: true})
		}
	}
	return collapsed
}

// dropMissingSites returns the changes of a service without the sites that no longer exist, or nil if none remains.
func (r *reverter) dropMissingSites(operation Operation) []fields.Field {
	index := slices.IndexFunc(operation.Changes, func(change fields.Field) bool { return change.Path == serviceSitesPath })
	if index < 0 {
		return operation.Changes
	}
	changes := slices.Clone(operation.Changes)
	names := slices.DeleteFunc(strings.Split(changes[index].Value, ","), r.isMissingSite)
	if len(names) == 0 {
		r.omit(operation, "none of its sites still exists")
		return nil
	}
	changes[index].Value = strings.Join(names, ",")
	if slices.Contains(operation.Preconditions, changes[index]) {
		return slices.Delete(changes, index, index+1)
	}
	r.restoredServices[policy.FoldName(operation.Name)] = names
	return changes
}

func (r *reverter) isMissingSite(name string) bool {
	key := Operation{Kind: KindSite, Name: name}.Key()
	return r.current.SiteByName(name) == nil && !slices.ContainsFunc(r.Operations, func(restored Operation) bool { return restored.Key() == key })
}

func (r *reverter) removeSites(removals []Operation) {
	if len(removals) == 0 {
		return
	}
	serviceBySite := map[string]string{}
	for service := range r.current.Services() {
		names, isRestored := r.restoredServices[policy.FoldName(service.Name)]
		if !isRestored {
			names = r.current.ListSiteNames(service.ListedSites())
		}
		for _, name := range names {
			serviceBySite[policy.FoldName(name)] = service.Name
		}
	}
	for _, removal := range removals {
		if serviceName, isServing := serviceBySite[policy.FoldName(removal.Name)]; isServing {
			r.omit(removal, "it now serves service %q", serviceName)
			continue
		}
		removal.Action = ActionRemove
		r.Operations = append(r.Operations, removal)
	}
}

// restoreOrder returns the policies to their earlier order, unless they were reordered since, and puts each restored policy
// before its former successor. Policies that were added since keep their positions. reorder may be the zero value.
func (r *reverter) restoreOrder(reorder Operation) {
	if reorder.Order == nil {
		return
	}
	remaining, restored := r.listPolicyNames()
	common := selectNames(remaining, reorder.Order)
	order := slices.Clone(remaining)
	if slices.Equal(common, selectNames(reorder.PreviousOrder, common)) {
		earlier := selectNames(reorder.Order, common)
		for index, name := range order {
			if slices.Contains(common, name) {
				order[index], earlier = earlier[0], earlier[1:]
			}
		}
	} else if !slices.Equal(selectNames(reorder.PreviousOrder, common), selectNames(reorder.Order, common)) {
		r.Omissions = append(r.Omissions, "policy order: it was changed again")
	}
	appended := slices.Concat(remaining, restored)
	tailIndex := len(order) // of the policies that were added since at the end, and so follow every former one
	for tailIndex > 0 && !slices.Contains(common, order[tailIndex-1]) {
		tailIndex--
	}
	order = policy.InsertMissingNames(order, slices.Concat(selectNames(reorder.Order, appended), order[tailIndex:]))
	if !slices.Equal(order, appended) {
		r.Operations = append(r.Operations, Operation{Action: ActionReorder, Kind: KindPolicy, Order: order, PreviousOrder: appended})
	}
}

// listPolicyNames returns the policies, other than the default policy, that r.Operations keep and that they create.
func (r *reverter) listPolicyNames() (remaining, restored []string) {
	isDeleted := map[string]bool{}
	for _, operation := range r.Operations {
		if operation.Kind == KindPolicy && operation.Action == ActionCreate {
			restored = append(restored, operation.Name)
		} else if operation.Kind == KindPolicy && operation.Action == ActionDelete {
			isDeleted[policy.FoldName(operation.Name)] = true
		}
	}
	return slices.DeleteFunc(
		listOrderedNames(r.current.Policies),
		func(name string) bool { return isDeleted[policy.FoldName(name)] },
	), restored
}

// selectNames returns the elements of names that are in others.
func selectNames(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(others, name) })
}
