package pathgroup

import (
	"fmt"
	"math/bits"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

// MemberID identifies a member among those of its owner. Both ends use the same ID. It outlasts a restart, but not a reboot, and is never 0.
type MemberID uint64

// Member is a flow that joins and leaves its group by records, because its packets do not pass the built-in forwarder.
// Only the core's goroutine may use it, and only the table modifies it.
type Member struct {
	ID   MemberID
	Key  mesh.ConnectionKey // zero if the flow has no tuple
	Rate units.Rate
	// IsForwarded marks a connection of the built-in forwarder, which is a member only while it splits off.
	IsForwarded bool
	// Attachment belongs to the table's user.
	Attachment any

	delivery
	version        uint64 // that placed it
	group          *Group // nil once it has ended
	isUnconfirmed  bool   // it has been restored, and has had no EventConfirmed
	index          int    // in group.members
	handle         Handle // of an owned member's slot
	pendingGroup   *Group // see split.go
	recordSequence uint64 // of the last update that had an inbound member's record; 0 after a restart of its owner
}

// Group returns the group or mirror of m, or nil if m has ended.
func (m *Member) Group() *Group { return m.group }

// IsOrphan reports whether m is an inbound member that its owner has not sent again since a restart. It may have ended there.
func (m *Member) IsOrphan() bool { return m.group != nil && !m.group.IsOwned && m.recordSequence == 0 }

// Version returns that of the flow's last decision: its placement, or a later move of its group. m must not have ended.
func (m *Member) Version() uint64 { return max(m.version, m.group.Version) }

func newMember(record *wire.GroupRecord) *Member {
	return &Member{
		ID: MemberID(record.MemberID), Key: record.Key, Rate: record.Member.Rate, IsForwarded: record.Member.IsForwarded, version: record.Member.Version,
	}
}

// fillRecord implements item.
func (m *Member) fillRecord(site mesh.SiteID, record *wire.GroupRecord) bool {
	if m.group == nil || m.group.Site() != site {
		return false
	}
	record.Kind, record.Label, record.MemberID, record.Key = wire.RecordJoin, m.group.Label, uint64(m.ID), m.Key
	record.Member = wire.GroupMember{Rate: m.Rate, Version: m.version, IsForwarded: m.IsForwarded}
	if m.pendingGroup != nil {
		record.Label, record.Member.Parent = m.pendingGroup.Label, m.group.Label
	}
	return true
}

// memberKey identifies a member among the owned ones, whose owner is 0, or among the inbound ones.
type memberKey struct {
	owner uint64 // a mesh.SiteID; without padding, a map hashes the key in one step
	id    MemberID
}

func newMemberKey(owner mesh.SiteID, id MemberID) memberKey { return memberKey{uint64(owner), id} }

func (m *Member) getMemberKey() memberKey {
	if m.group.IsOwned {
		return memberKey{id: m.ID}
	}
	return newMemberKey(m.group.Site(), m.ID)
}

// AllocateMemberID returns an ID for AddMember. A flow has it while it still waits for its group.
func (t *Table) AllocateMemberID() MemberID {
	for t.lastMemberID++; t.FindMember(t.lastMemberID) != nil; {
		t.lastMemberID++
	}
	return t.lastMemberID
}

// AddMember adds a flow with the ID, Key, Rate and Attachment of description to an owned group. The group must be the result of OpenGroup
// or Directory.JoinGroup at now, or that of a query for the flow's tuple.
func (t *Table) AddMember(now mesh.Time, group *Group, description Member, urgency mesh.Urgency) (*Member, error) {
	if t.members.count >= t.options.MaxMembers {
		return nil, fmt.Errorf("%w: the limit is %d owned members", ErrTableFull, t.options.MaxMembers)
	}
	member := &Member{ID: description.ID, Key: description.Key, Rate: description.Rate, Attachment: description.Attachment}
	member.handle = t.directory.allocateHandle()
	if !group.isAdopted { // Restoring a flow is no decision.
		member.version = t.options.Config.Version
	}
	t.linkMember(member, group)
	t.members.addMember(member)
	t.saveMember(now, member, urgency)
	t.outbox.suggestPath(group.Paths.Primary)
	t.emitEvent(now, Event{Kind: EventJoined, Group: group, Member: member})
	return member, nil
}

// FindMember returns the owned member with id, or nil.
func (t *Table) FindMember(id MemberID) *Member { return t.members.findMember(memberKey{id: id}) }

// FindMemberByTuple returns the owned member with key, or else the inbound one, or nil.
func (t *Table) FindMemberByTuple(key mesh.ConnectionKey) *Member {
	if member := t.members.findTuple(key); member != nil {
		return member
	}
	return t.inboundMembers.findTuple(key)
}

// HasOwnedTuple reports whether an owned member has key.
func (t *Table) HasOwnedTuple(key mesh.ConnectionKey) bool { return t.members.findTuple(key) != nil }

// CountMembers returns the numbers of owned and of inbound members.
func (t *Table) CountMembers() (ownedCount, inboundCount int) {
	return t.members.count, t.inboundMembers.count
}

// SetMemberRate changes the rate of an owned member. The remote site learns only of a change of its four highest bits.
func (t *Table) SetMemberRate(now mesh.Time, member *Member, rate units.Rate) {
	previous := member.Rate
	if t.changeMemberRate(member, rate); quantizeRate(rate) != quantizeRate(previous) {
		t.saveMember(now, member, mesh.Routine)
	}
}

func quantizeRate(rate units.Rate) units.Rate {
	shift := max(bits.Len64(uint64(rate))-4, 0)
	return rate >> shift << shift
}

// RemoveMember ends an owned member. For an inbound one, it tells the owner that a policy denies the flow.
func (t *Table) RemoveMember(now mesh.Time, member *Member, cause Cause) {
	if member.group == nil {
		return
	}
	record := &notice{kind: wire.RecordDeny, memberID: member.ID}
	if member.group.IsOwned {
		record.kind = wire.RecordLeave
	}
	t.outbox.enqueueChange(now, member.group.Site(), record, mesh.Routine)
	t.dropMember(now, member, cause)
}

// dropMember ends a member without telling the remote site.
func (t *Table) dropMember(now mesh.Time, member *Member, cause Cause) {
	group := member.group
	if group.IsOwned {
		t.cancelSplit(now, member)
		t.members.removeMember(member)
		t.directory.freeSlot(member.handle)
	} else {
		t.inboundMembers.removeMember(member)
		state := t.getSiteState(group.Site())
		if state.inboundCount--; member.recordSequence == 0 {
			state.orphanCount--
		}
	}
	t.unlinkMember(member)
	t.emitEvent(now, Event{Kind: EventLeft, Group: group, Member: member, Cause: cause})
}

func (t *Table) changeMemberRate(member *Member, rate units.Rate) {
	t.setRates(member.group, member.group.declaredRate+rate-member.Rate, member.group.measuredRate)
	member.Rate = rate
}

func (t *Table) linkMember(member *Member, group *Group) {
	member.group, member.index, group.members = group, len(group.members), append(group.members, member)
	t.setRates(group, group.declaredRate+member.Rate, group.measuredRate)
}

func (t *Table) unlinkMember(member *Member) {
	group, lastIndex := member.group, len(member.group.members)-1
	last := group.members[lastIndex]
	last.index, group.members[member.index], group.members[lastIndex] = member.index, last, nil
	member.group, group.members = nil, group.members[:lastIndex]
	t.setRates(group, group.declaredRate-member.Rate, group.measuredRate)
}

// saveMember stores an owned member, and sends its record.
func (t *Table) saveMember(now mesh.Time, member *Member, urgency mesh.Urgency) {
	t.storeMember(member)
	t.outbox.enqueueChange(now, member.group.Site(), member, urgency)
}

func (t *Table) storeMember(member *Member) {
	content := slotContent{handle: member.handle, site: member.group.Site()}
	member.fillRecord(content.site, &content.record)
	t.directory.storeSlot(&content, nil)
}

// sendMembers sends all members of an owned group to a site that may lack them.
func (t *Table) sendMembers(now mesh.Time, group *Group) {
	for _, member := range group.members {
		t.outbox.enqueueChange(now, group.Site(), member, mesh.Urgent)
	}
	for _, member := range group.pendingMembers {
		t.outbox.enqueueChange(now, group.Site(), member, mesh.Urgent)
	}
}
