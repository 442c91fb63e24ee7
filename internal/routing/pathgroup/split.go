package pathgroup

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

// A flow that grows splits off into a group of its own, which inherits the paths and the dwell time, so that it can move alone.
//
// The two ends reassign the flow at different times. If the parent or the child moved in between, the flow could follow one of
// them at one end and then return to the other. So the child is pending until the remote site has acknowledged both it and the
// flow: it copies every decision of its parent, has no event, and the flow stays in the parent. See also applyJoin.

// SplitMember starts to give an owned member a group of its own, and reports whether it did. An EventSplit ends that.
func (t *Table) SplitMember(now mesh.Time, member *Member) bool {
	if member.pendingGroup != nil || !t.canSplit(member.group) {
		return false
	}
	t.startSplit(now, member)
	return true
}

// SplitConnection is SplitMember for a connection of the built-in forwarder, which is in the group with handle.
func (t *Table) SplitConnection(now mesh.Time, handle Handle, key mesh.ConnectionKey, rate units.Rate) bool {
	group := t.FindGroup(now, handle)
	if !t.canSplit(group) || slices.ContainsFunc(group.pendingMembers, func(other *Member) bool { return other.Key == key }) {
		return false
	}
	t.startSplit(now, &Member{ID: t.AllocateMemberID(), Key: key, Rate: rate, IsForwarded: true, group: group, handle: t.directory.allocateHandle()})
	return true
}

func (t *Table) canSplit(group *Group) bool {
	return group != nil && group.IsOwned && !group.isSplit && group.FlowCount() > 1 && len(t.groups) < t.options.MaxGroups
}

func (t *Table) startSplit(now mesh.Time, member *Member) {
	parent := member.group
	t.endJoins(parent) // So the connection with this tuple can never be in the parent again.
	child := &Group{class: parent.class, dwellEnd: parent.dwellEnd, hold: parent.hold, isSplit: true}
	child.class.MayHaveSecondPath = parent.class.MayHaveSecondPath && member.Rate <= mesh.MaxCopiedRate
	if member.IsForwarded {
		child.readings = parent.readings.takeRate(member.Rate)
	}
	t.createGroup(now, t.allocateLabel(), child, &parent.GroupState, mesh.Urgent)
	linkPendingGroup(member, child)
	t.saveMember(now, member, mesh.Urgent)
}

func linkPendingGroup(member *Member, child *Group) {
	member.pendingGroup, child.parent = child, member.group
	member.group.pendingMembers = append(member.group.pendingMembers, member)
}

func unlinkPendingGroup(member *Member) (child *Group) {
	child, member.pendingGroup = member.pendingGroup, nil
	child.parent.pendingMembers = slices.DeleteFunc(child.parent.pendingMembers, func(other *Member) bool { return other == member })
	return child
}

// completeSplits follows each acknowledgement that concerns a pending child of parent, or its flow.
func (t *Table) completeSplits(now mesh.Time, parent *Group) {
	for _, member := range slices.Clone(parent.pendingMembers) {
		if !member.isAcknowledged() || !member.pendingGroup.isAcknowledged() {
			continue
		}
		child := unlinkPendingGroup(member)
		child.parent, child.activityTime, child.forbiddenTime = nil, now, parent.forbiddenTime
		t.emitEvent(now, Event{Kind: EventOpened, Group: child})
		if !member.IsForwarded {
			t.unlinkMember(member)
			t.linkMember(member, child)
			t.storeMember(member)
		}
		t.emitEvent(now, Event{Kind: EventSplit, Group: child, Previous: parent.Route, Member: member})
		if member.IsForwarded { // Its slot outlasts the event, so that a restart would repeat the reassignment.
			t.endForwardedMember(member)
		}
	}
}

// cancelSplit does nothing unless member is splitting off.
func (t *Table) cancelSplit(now mesh.Time, member *Member) {
	if member.pendingGroup != nil {
		t.closeGroup(now, unlinkPendingGroup(member), CauseClosed)
		if member.IsForwarded {
			t.endForwardedMember(member)
		}
	}
}

func (t *Table) endForwardedMember(member *Member) {
	member.group = nil
	t.directory.freeSlot(member.handle)
}
