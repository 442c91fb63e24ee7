package pathgroup

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// minRestartInterval limits how often a site's updates alone can make the table visit and resend all that concerns it.
const minRestartInterval = time.Second

// maxUpdateAge is the time since its arrival after which the sender has repeated an update.
const maxUpdateAge = time.Second

// IsObsolete reports whether message is an update that must be dropped, age after its arrival. A gateway
// that resumes from a pause would otherwise replay, within milliseconds, every move that it missed (P5).
func IsObsolete(message []byte, age time.Duration) bool {
	return age >= maxUpdateAge && len(message) > 0 && wire.MessageType(message[0]) == wire.MessageGroupUpdate
}

// siteState is what the table holds for one remote site.
type siteState struct {
	groups       []*Group // the owned groups that lead there, and its mirrors
	inboundCount int
	adoptedCount int // of the groups that it has ever returned to this process

	processNonce     uint64    // of the sequence numbers of its updates; 0 until the first
	nextRestartTime  mesh.Time // before which an update with another nonce is dropped
	removals         removalLog
	orphanExpiryTime mesh.Time // of the members that it has not sent again since its restart
	orphanCount      int       // of those members
	answerTime       mesh.Time // of its last answer to a query
	hasNoOrphans     bool      // it has answered that it holds no flow that the local site has forgotten
	doubtEnd         mesh.Time // OrphanTimeout after it last returned a group that the local site had forgotten
}

func (t *Table) getSiteState(site mesh.SiteID) *siteState {
	if t.sites[site] == nil {
		t.sites[site] = new(siteState)
	}
	return t.sites[site]
}

func (s *siteState) addGroup(group *Group) {
	group.siteIndex, s.groups = len(s.groups), append(s.groups, group)
}

func (s *siteState) removeGroup(group *Group) {
	lastIndex := len(s.groups) - 1
	last := s.groups[lastIndex]
	last.siteIndex, s.groups[group.siteIndex], s.groups[lastIndex] = group.siteIndex, last, nil
	s.groups = s.groups[:lastIndex]
}

// HandlePeerReady reports that a session with site has been established, or that a path to it has become live.
func (t *Table) HandlePeerReady(now mesh.Time, site mesh.SiteID) { t.outbox.retryNow(now, site) }

// HandlePeerRestart reports that site runs a new process, which may have lost its state. It gets all of its mirrors, and all owned records.
func (t *Table) HandlePeerRestart(now mesh.Time, site mesh.SiteID) {
	t.updateMirrors(now)
	state := t.getSiteState(site)
	state.processNonce, state.removals, state.orphanExpiryTime = 0, removalLog{}, now.Add(OrphanTimeout)
	state.orphanCount, state.nextRestartTime = state.inboundCount, now.Add(minRestartInterval)
	for _, group := range state.groups {
		if !group.IsOwned {
			group.recordSequence = 0
			for _, member := range group.members {
				member.recordSequence = 0
			}
			t.outbox.enqueueChange(now, site, group, mesh.Urgent)
		}
	}
	t.sendOwnedState(now, state)
	t.outbox.retryNow(now, site)
}

func (t *Table) sendOwnedState(now mesh.Time, state *siteState) {
	for _, group := range state.groups {
		if group.IsOwned {
			t.resendEpoch(now, group)
			t.sendMembers(now, group)
		}
	}
}

// HandleMessage processes an authenticated message of wire.ProtocolPathGroup that arrived on path. It ignores a malformed one.
func (t *Table) HandleMessage(now mesh.Time, path mesh.Path, message []byte) {
	t.HandleQueuedMessage(now, 0, path, message)
}

// HandleQueuedMessage is HandleMessage for a message that has waited for the core for queueTime. A wait in a socket
// does not count, because the transport lowers the senders' budgets for that.
func (t *Table) HandleQueuedMessage(now mesh.Time, queueTime time.Duration, path mesh.Path, message []byte) {
	header, records, err := wire.ParseGroupMessage(message, path.Site, t.records[:0])
	switch t.records = records; {
	case err != nil || t.options.Config.Site(path.Site) == nil:
	case header.Type == wire.MessageGroupAck:
		t.handleAck(now, path, &header, records)
	case len(records) <= maxRecordsPerUpdate:
		t.handleUpdate(now, queueTime, path, &header, records)
	}
}

func (t *Table) handleAck(now mesh.Time, path mesh.Path, ack *wire.GroupMessage, records []wire.GroupRecord) {
	items, silence := t.outbox.handleAck(now, path, ack)
	t.outbox.recordArrival(now, path)
	for _, sent := range items {
		switch acknowledged := sent.item.(type) {
		case *Group:
			if acknowledged.IsOwned {
				t.confirmGroup(now, acknowledged)
			}
			if acknowledged.parent != nil {
				t.completeSplits(now, acknowledged.parent)
			}
		case *Member:
			t.confirmMember(now, acknowledged)
			if acknowledged.pendingGroup != nil {
				t.completeSplits(now, acknowledged.group)
			}
		}
	}
	t.handleAnswers(now, path.Site, items, records)
	if silence >= resyncTimeout {
		t.sendOwnedState(now, t.getSiteState(path.Site))
	}
}

func (t *Table) handleUpdate(now mesh.Time, queueTime time.Duration, path mesh.Path, update *wire.GroupMessage, records []wire.GroupRecord) {
	state, nonce := t.getSiteState(path.Site), update.Sequence>>processNonceShift
	if state.processNonce != 0 && state.processNonce != nonce {
		if now < state.nextRestartTime {
			return
		}
		t.HandlePeerRestart(now, path.Site)
	}
	state.processNonce = nonce
	defer t.outbox.recordArrival(now, path)
	ack := wire.GroupMessage{Type: wire.MessageGroupAck, Sequence: update.Sequence, QueueTime: queueTime}
	var queryIndexes []uint16
	for index := range records { // A member that has ended must not follow a later move of its group.
		if records[index].Kind == wire.RecordLeave {
			t.applyRecord(now, path.Site, update.Sequence, &records[index])
		}
	}
	for index := range records {
		if records[index].Kind == wire.RecordQuery && len(queryIndexes) < maxQueriesPerUpdate {
			queryIndexes = append(queryIndexes, uint16(index))
		} else if !t.applyRecord(now, path.Site, update.Sequence, &records[index]) {
			ack.DeferredIndexes = append(ack.DeferredIndexes, uint16(index))
		}
	}
	t.ackWriter.Reset(ack)
	for _, index := range queryIndexes {
		t.appendAnswer(now, path.Site, index, records[index].Key)
	}
	t.options.Sender.Send(now, path, update.AckUrgency, t.ackWriter.Bytes())
}

// applyRecord returns false if the sender must send the record again.
func (t *Table) applyRecord(now mesh.Time, site mesh.SiteID, sequence uint64, record *wire.GroupRecord) bool {
	state := t.getSiteState(site)
	switch record.Kind {
	case wire.RecordGroup:
		return t.applyGroup(now, site, sequence, record)
	case wire.RecordJoin:
		return t.applyJoin(now, site, sequence, record)
	case wire.RecordReturn:
		t.adoptGroup(now, record)
	case wire.RecordClose:
		state.removals.minSequence = max(state.removals.minSequence, sequence)
		if mirror := t.findMirror(now, site, record.Label); mirror != nil && mirror.recordSequence < sequence {
			t.closeGroup(now, mirror, CauseClosed)
		}
	case wire.RecordLeave:
		state.removals.addTombstone(now, MemberID(record.MemberID), sequence)
		if member := t.inboundMembers.findMember(newMemberKey(site, MemberID(record.MemberID))); member != nil {
			t.dropMember(now, member, CauseClosed)
		}
	case wire.RecordDeny:
		if member := t.FindMember(MemberID(record.MemberID)); member != nil && member.group.Site() == site {
			cause := CauseDenied
			if record.IsTableFull {
				cause = CausePeerTableFull
			}
			t.RemoveMember(now, member, cause)
		}
	default:
		return false
	}
	return true
}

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
	state, member := t.getSiteState(site), t.inboundMembers.findMember(newMemberKey(site, MemberID(record.MemberID)))
	mirror, parent := t.findMirror(now, site, record.Label), (*Group)(nil)
	if record.Member.Parent != 0 {
		parent = t.findMirror(now, site, record.Member.Parent)
	}
	switch {
	case member != nil && sequence < member.recordSequence:
		return true
	case mirror == nil || record.Member.IsForwarded && parent == nil || member == nil && state.removals.mayHaveEnded(MemberID(record.MemberID), sequence):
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
