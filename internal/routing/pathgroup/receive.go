package pathgroup

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// maxUpdateAge is the time since its arrival after which the sender has repeated an update.
const maxUpdateAge = time.Second

// IsObsolete reports whether message is an update that must be dropped, age after its arrival. A gateway
// that resumes from a pause would otherwise replay, within milliseconds, every move that it missed (P5).
func IsObsolete(message []byte, age time.Duration) bool {
	return age >= maxUpdateAge && len(message) > 0 && wire.MessageType(message[0]) == wire.MessageGroupUpdate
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
