package pathgroup

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A mirror's epoch never decreases, and no record of an update replaces that of a later one. A record that cannot apply yet is deferred.

// findMirror returns the mirror of label, with what packets have shown of it, or nil.
func (t *Table) findMirror(now mesh.Time, site mesh.SiteID, label mesh.GroupLabel) *Group {
	mirror, _ := t.directory.findMirror(mirrorKey{site, label})
	if mirror != nil {
		t.updateMirror(now, mirror)
	}
	return mirror
}

func (t *Table) updateMirrors(now mesh.Time) {
	for _, mirror := range t.directory.takeChangedMirrors() {
		t.updateMirror(now, mirror)
	}
}

// updateMirror brings the core's view of a mirror up to date with the directory.
func (t *Table) updateMirror(now mesh.Time, mirror *Group) {
	route := t.directory.FindRoute(mirror.Handle)
	if !mirror.isTracked {
		mirror.Route = route
		t.trackGroup(now, mirror)
		t.emitEvent(now, Event{Kind: EventOpened, Group: mirror})
	} else if route != mirror.Route {
		previous := t.setRoute(mirror, route)
		t.emitEvent(now, Event{Kind: EventChanged, Group: mirror, Previous: previous})
	}
}

func (t *Table) applyGroup(now mesh.Time, site mesh.SiteID, sequence uint64, record *wire.GroupRecord) bool {
	switch mirror := t.findMirror(now, site, record.Label); {
	case mirror == nil && sequence < t.getSiteState(site).removals.minSequence:
		return false
	case mirror != nil && sequence < mirror.recordSequence:
		return true
	}
	mirror := t.directory.applyRecord(mirrorKey{site, record.Label}, &record.State)
	if mirror == nil {
		return false
	}
	t.updateMirror(now, mirror)
	if mirror.Epoch != record.State.Epoch {
		// Usually a packet has overtaken the record. But the owner may also have lost that epoch in a reboot, and must then learn of it.
		t.outbox.enqueueChange(now, site, mirror, mesh.Urgent)
		return false
	}
	mirror.recordSequence, mirror.activityTime = sequence, now
	return true
}

func (t *Table) applyJoin(now mesh.Time, site mesh.SiteID, sequence uint64, record *wire.GroupRecord) bool {
	id := MemberID(record.MemberID)
	state, member := t.getSiteState(site), t.inboundMembers.findMember(newMemberKey(site, id))
	mirror, parent := t.findMirror(now, site, record.Label), (*Group)(nil)
	if record.Member.Parent != 0 {
		parent = t.findMirror(now, site, record.Member.Parent)
	}
	switch {
	case member != nil && sequence < member.recordSequence:
		return true
	case mirror == nil || record.Member.IsForwarded && parent == nil || member == nil && state.removals.mayHaveEnded(id, sequence):
		return false
	case parent != nil && parent.Epoch.IsAfter(mirror.Epoch) && (member == nil || member.group != mirror):
		return false // The flow has followed a move of its parent, and the child's copy of that move is still in flight.
	case record.Member.IsForwarded:
		t.emitEvent(now, Event{Kind: EventSplit, Group: mirror, Previous: parent.Route, Member: newMember(record)})
		return true
	case member == nil:
		t.addInboundMember(now, mirror, sequence, record)
		return true
	}
	wasOrphan := member.IsOrphan()
	if member.recordSequence = sequence; wasOrphan {
		state.orphanCount--
		defer t.emitEvent(now, Event{Kind: EventConfirmed, Group: mirror, Member: member})
	}
	t.changeMemberRate(member, record.Member.Rate)
	if previous := member.group; previous != mirror {
		t.unlinkMember(member)
		t.linkMember(member, mirror)
		t.emitEvent(now, Event{Kind: EventSplit, Group: mirror, Previous: previous.Route, Member: member})
	}
	return true
}

func (t *Table) addInboundMember(now mesh.Time, mirror *Group, sequence uint64, record *wire.GroupRecord) {
	state := t.getSiteState(mirror.Site())
	if !record.Key.IsZero() && t.options.IsForeignTuple != nil && t.options.IsForeignTuple(mirror.Site(), record.Key) {
		record.Key = mesh.ConnectionKey{}
	}
	// A client opens its tuple again after a reboot, under another ID.
	if state.orphanCount > 0 {
		if orphan := t.inboundMembers.findTuple(record.Key); orphan != nil && orphan.IsOrphan() && orphan.group.Site() == mirror.Site() {
			t.dropMember(now, orphan, CauseExpired)
		}
	}
	if state.inboundCount >= siteShareFactor*(t.options.MaxMembers-t.inboundMembers.count) {
		refusal := &notice{kind: wire.RecordDeny, memberID: MemberID(record.MemberID), isTableFull: true}
		t.outbox.enqueueChange(now, mirror.Site(), refusal, mesh.Routine)
		return
	}
	member := newMember(record)
	member.recordSequence = sequence
	t.linkMember(member, mirror)
	t.inboundMembers.addMember(member)
	state.inboundCount++
	t.emitEvent(now, Event{Kind: EventJoined, Group: mirror, Member: member})
}
