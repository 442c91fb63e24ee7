package pathgroup

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// restoreSlots takes over the state of the previous process. No restored group takes new flows.
// The remote sites may have restarted meanwhile, so they get every record again.
func (t *Table) restoreSlots(now mesh.Time, contents []slotContent) {
	for index := range contents {
		if content := &contents[index]; content.record.Kind != wire.RecordJoin {
			t.restoreGroup(now, content)
		}
	}
	for index := range contents {
		if content := &contents[index]; content.record.Kind == wire.RecordJoin {
			t.restoreMember(now, content)
		}
	}
}

// restoreGroup runs before any other goroutine has the directory.
func (t *Table) restoreGroup(now mesh.Time, content *slotContent) {
	record, isOwned := &content.record, content.record.Kind == wire.RecordGroup
	route := &Route{GroupState: record.State, Handle: content.handle, Label: record.Label, IsOwned: isOwned, usage: new(usage)}
	route.isEpochUnconfirmed = isOwned
	t.directory.publishLocked(route)
	if !isOwned {
		mirror := t.directory.addMirrorLocked(route).group
		t.trackGroup(now, mirror)
		t.outbox.enqueueChange(now, mirror.Site(), mirror, mesh.Urgent)
		t.outbox.preferPath(mirror.Paths.Primary)
		return
	}
	group := &Group{Route: route, class: newClass(&record.State, content.mayHaveSecondPath), dwellEnd: content.dwellEnd, isAdopted: content.isAdopted}
	t.groups[group.Label] = group
	t.trackGroup(now, group)
	t.announceEpoch(now, group, mesh.Urgent)
}

func (t *Table) restoreMember(now mesh.Time, content *slotContent) {
	record := &content.record
	group, parent := t.groups[record.Label], t.groups[record.Member.Parent]
	if group == nil || record.Member.IsForwarded && parent == nil {
		t.directory.freeSlot(content.handle)
		return
	}
	member := newMember(record)
	member.handle, member.group = content.handle, group
	if parent != nil {
		member.group = parent
		linkPendingGroup(member, group)
		if group.Epoch != parent.Epoch { // The crash came between the two writes of a move.
			group.dwellEnd = parent.dwellEnd
			t.commitDecision(now, group, parent.GroupDecision, EventChanged)
		}
	}
	if !member.IsForwarded {
		member.isUnconfirmed = true
		t.linkMember(member, member.group)
		t.members.addMember(member)
	}
	t.outbox.enqueueChange(now, group.Site(), member, mesh.Urgent)
}

// Start reports the state of the previous process as events. NewTable cannot, because their receivers need the table.
// It must precede every other call but Directory. See SetCatchingUp for isCatchingUp.
func (t *Table) Start(now mesh.Time, isCatchingUp bool) {
	t.isCatchingUp = isCatchingUp
	for _, group := range slices.Collect(t.Groups()) {
		t.emitEvent(now, Event{Kind: EventRestored, Group: group})
		for _, member := range group.members {
			t.emitEvent(now, Event{Kind: EventJoined, Group: group, Member: member})
		}
	}
	t.SetConfig(now, t.options.Config)
}

// confirmMember emits the EventConfirmed of a restored member, once the remote site has acknowledged both it and the epoch of its group.
func (t *Table) confirmMember(now mesh.Time, member *Member) {
	switch group := member.group; {
	case !member.isUnconfirmed || group == nil || member.ackedRevision == 0:
	case group.isEpochUnconfirmed:
		group.hasUnconfirmedMembers = true
	default:
		member.isUnconfirmed = false
		t.emitEvent(now, Event{Kind: EventConfirmed, Group: group, Member: member})
	}
}
