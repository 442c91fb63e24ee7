package flow

import (
	"iter"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
)

// Group is a path group or a mirror, with its destination and its policy under the active version. Only the table modifies its fields.
type Group struct {
	*pathgroup.Group
	Path        mesh.Path
	Second      mesh.SecondPath
	Destination mesh.Destination
	Policy      *policy.Policy

	changeTime    mesh.Time     // of its last decision
	changeAge     time.Duration // the age of the measurements behind that decision
	testTime      mesh.Time     // since when reopened flows have waited for a round trip on its paths
	liveTime      mesh.Time     // when its site last had a live path while they waited
	reportIndex   int           // the members below it may lack the event of that decision; 0 unless it is in Table.changes
	eligibleCount int           // of the owned members that may have a second path
	isSelected    bool          // the selector has it
	isRestored    bool          // it stems from an earlier process
}

// getGroup returns nil if group is nil, or has had no event yet.
func getGroup(group *pathgroup.Group) (resolved *Group) {
	if group != nil {
		resolved, _ = group.Attachment.(*Group)
	}
	return resolved
}

// MayHaveSecondPath reports whether the data plane and the rate of the flows allow a second path.
func (g *Group) MayHaveSecondPath() bool { return g.Class().MayHaveSecondPath }

// Groups iterates over the owned groups that may have flows. The table must not change during the iteration.
func (t *Table) Groups() iter.Seq[*Group] {
	return func(yield func(*Group) bool) {
		for base := range t.groups.Groups() {
			if group := getGroup(base); group != nil && group.isSelected && !yield(group) {
				return
			}
		}
	}
}

// MoveGroup is pathgroup.Table.MoveGroup. The events of the group's flows follow, at most workLimit in a wake-up.
func (t *Table) MoveGroup(now mesh.Time, group *Group, decision pathgroup.Decision) error {
	if decision.MeasurementAge > 0 {
		t.changes.measurementAge = decision.MeasurementAge + now.Sub(decision.Time)
	}
	err := t.groups.MoveGroup(now, group.Group, decision)
	t.changes.measurementAge = 0
	return err
}

// mayHaveFlows is true for every group of a gateway with a forwarder, because flows whose path has failed may send nothing.
func (t *Table) mayHaveFlows(group *pathgroup.Group) bool {
	return !group.IsClosed() && (group.CountMembers() > 0 || t.forwarder != nil)
}

// updateSelection must follow each change of the result of mayHaveFlows.
func (t *Table) updateSelection(now mesh.Time, group *Group) {
	t.setSelected(now, group, group.IsOwned && t.mayHaveFlows(group.Group))
}

func (t *Table) setSelected(now mesh.Time, group *Group, isSelected bool) {
	if isSelected == group.isSelected {
		return
	}
	if group.isSelected = isSelected; isSelected {
		t.contacts.addDestination(group.Path.Site)
		t.options.Selector.AddGroup(now, group)
	} else {
		t.options.Selector.RemoveGroup(now, group)
	}
}

// resolveGroup brings the exported fields of group up to date with its route and the active version.
func (t *Table) resolveGroup(now mesh.Time, group *Group) {
	destination, flowPolicy := mesh.Destination{Site: group.Site()}, t.resolvePolicy(group.PolicyID())
	if service := t.resolveService(group.Service); service != nil {
		destination = mesh.Destination{Service: service.ID}
	}
	if group.isSelected &&
		(group.Path != group.Paths.Primary || group.Second != group.Paths.Second || group.Destination != destination || group.Policy.ID != flowPolicy.ID) {
		t.setSelected(now, group, false)
	}
	group.Path, group.Second, group.Destination, group.Policy = group.Paths.Primary, group.Paths.Second, destination, flowPolicy
	t.updateSelection(now, group)
}

func (t *Table) resolvePolicy(id policy.ID) *policy.Policy {
	return t.config.ResolvePolicy(t.options.Site, id)
}
