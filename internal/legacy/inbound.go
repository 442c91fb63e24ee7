package legacy

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// maxQueueTime is the time in a socket buffer after which the owner has retransmitted an update.
	maxQueueTime = time.Second
	// confirmationTimeout is how long a binding lasts that its owner has been given back, or has yet to send again.
	confirmationTimeout = 10 * time.Second
	// A flow to a service is returned every serviceRestoreInterval until its owner decides, because that may wait for a quorum or a silent site.
	serviceRestoreInterval = 30 * time.Second
	// ownerTimeout ends the bindings of a silent owner. That sends a keepalive every minute.
	ownerTimeout = 5 * time.Minute
	// mirrorRefreshInterval keeps the table from expiring the mirror of a binding.
	mirrorRefreshInterval = time.Minute
	// inboundReviewInterval lets no label of computeArrivalLabel recur before its mirror has ended.
	inboundReviewInterval = arrivalPeriod
	// maxDwellTime is the dwell time of release 0.3.
	maxDwellTime = mesh.MinDwellTime + 100*time.Millisecond
)

type inboundState struct {
	inbound      map[uint64]*binding // by ID
	inboundByKey map[mesh.ConnectionKey]*binding
	// closeSequence is the highest of an update with a close. An older update creates no binding, because it could revive a closed one.
	closeSequence     uint64
	receiveBase       uint64
	receiveTime       mesh.Time
	inboundReviewTime mesh.Time
}

func newInboundState(now mesh.Time) inboundState {
	return inboundState{
		inbound: make(map[uint64]*binding), inboundByKey: make(map[mesh.ConnectionKey]*binding),
		receiveTime: now, inboundReviewTime: now.Add(confirmationTimeout),
	}
}

func (p *peer) handleUpdate(now mesh.Time, path mesh.Path, header *wire.FlowUpdate, records []wire.FlowRecord) {
	p.receiveTime, p.receiveBase = now, max(p.receiveBase, header.Base)
	ack, isComplete := wire.FlowAck{BootNonce: p.bootNonce, Sequence: header.Sequence}, true
	for index := range records {
		record := &records[index]
		switch b := p.inbound[record.ID]; {
		case record.Kind == wire.FlowRestore:
			p.restoreBinding(now, record)
		case record.Kind == wire.FlowDeny:
			p.applyDenial(now, record.ID, false)
		case b != nil && header.Sequence <= b.sequence:
		case record.Kind == wire.FlowClose:
			if p.closeSequence = max(p.closeSequence, header.Sequence); b != nil {
				p.unbindFlow(now, b)
			}
		case b == nil && header.Sequence < p.closeSequence:
			isComplete = false
		case !p.applyBinding(now, b, record, header.Sequence):
			ack.RefusedRecords = append(ack.RefusedRecords, index)
		}
	}
	if ack.IsRestoring = !p.hasDelivered(p.restoreNumber); isComplete { // Otherwise the owner sends the current state of its flows again.
		p.options.Transport.Send(now, path, header.AckUrgency, wire.AppendFlowAck(nil, ack))
	}
}

// applyBinding updates b, or creates a binding if that is nil. It returns false if the table is full.
func (p *peer) applyBinding(now mesh.Time, b *binding, record *wire.FlowRecord, sequence uint64) bool {
	isNew := b == nil
	if isNew {
		b = &binding{record: *record, key: decodeTuple(record.Tuple).Reverse(), label: p.allocateLabel(), isInbound: true}
		p.inbound[record.ID] = b
	}
	// Only the first record has the tuple and its proof.
	record.Tuple, record.TupleProof = b.record.Tuple, b.record.TupleProof
	b.record, b.sequence, b.expiryTime, b.ackedNumber = *record, sequence, 0, b.changeNumber
	b.dwellEnd = now.Add(min(record.Dwell.RemainingTime, maxDwellTime))
	member := wire.GroupMember{Rate: units.Rate(min(record.Rate, uint64(units.Tbit)))}
	if record.ID == 0 || !p.refreshMirror(now, b) ||
		!p.applyRecord(now, wire.GroupRecord{Kind: wire.RecordJoin, Label: b.label, MemberID: record.ID, Member: member, Key: b.key}) ||
		p.table.CountMirrorMembers(p.site, b.label) == 0 {
		p.unbindFlow(now, b)
		return false
	}
	if isNew && !b.key.IsZero() {
		p.inboundByKey[b.key] = b
		p.resolveOwnership(b.key)
	}
	return true
}

func (p *peer) refreshMirror(now mesh.Time, b *binding) bool {
	b.mirrorTime = now
	return p.applyRecord(now, wire.GroupRecord{Kind: wire.RecordGroup, Label: b.label, State: decodeState(&b.record, p.site)})
}

func (p *peer) unbindFlow(now mesh.Time, b *binding) {
	p.deleteInboundBinding(b)
	p.applyRecord(now, wire.GroupRecord{Kind: wire.RecordClose, Label: b.label})
}

func (p *peer) deleteInboundBinding(b *binding) {
	if delete(p.inbound, b.record.ID); p.inboundByKey[b.key] == b {
		delete(p.inboundByKey, b.key)
	}
	b.ackedNumber = b.changeNumber
}

// denyBinding tells the owner that the table has ended its flow with id. The next review closes the mirror.
func (p *peer) denyBinding(id uint64) {
	if b := p.inbound[id]; b != nil {
		p.deleteInboundBinding(b)
		p.sendNotice(wire.FlowDeny, id)
	}
}

// returnBindings sends the inbound bindings to the new process of their owner, which has no other record of them.
func (p *peer) returnBindings(now mesh.Time) {
	p.closeSequence, p.receiveBase, p.receiveTime = 0, 0, now
	for _, b := range sortBindings(p.inbound) {
		b.sequence, b.expiryTime = 0, 0
		p.markChanged(b)
	}
}

// newRestoreRecord returns the inbound binding b as the local site sees it, but with the offer that the owner has stored in it.
func (b *binding) newRestoreRecord(now mesh.Time, owner mesh.SiteID) wire.FlowRecord {
	record, state := b.record, decodeState(&b.record, owner)
	record.Kind, record.Decision, record.Tuple = wire.FlowRestore, encodeDecision(&state.GroupDecision), encodeTuple(b.key)
	record.Decision.SiteEpoch = b.record.Decision.SiteEpoch
	record.Dwell.RemainingTime = (max(b.dwellEnd.Sub(now), 0) + wire.FlowDwellUnit - 1).Truncate(wire.FlowDwellUnit)
	return record
}

// awaitOwner follows the acknowledgement of the restore record of b. The owner then sends a binding or a close.
func (b *binding) awaitOwner(now mesh.Time) {
	if b.expiryTime = now.Add(confirmationTimeout); b.record.Service != 0 {
		b.expiryTime = now.Add(serviceRestoreInterval)
	}
}

func (p *peer) reviewInboundBindings(now mesh.Time) {
	if now < p.inboundReviewTime {
		return
	}
	p.inboundReviewTime = now.Add(inboundReviewInterval)
	labels := make(map[mesh.GroupLabel]bool, len(p.inbound))
	for _, b := range p.inbound {
		labels[b.label] = p.reviewInboundBinding(now, b)
	}
	// The others have ended, belong to an earlier process of either site, or only hold the path of a packet.
	for _, label := range p.table.ListMirrorLabels(p.site) {
		if !labels[label] && !isRecentArrivalLabel(now, label) {
			p.applyRecord(now, wire.GroupRecord{Kind: wire.RecordClose, Label: label})
		}
	}
	// An owner that restarted while it was unreachable does not know whom to ask for its flows.
	if len(p.inbound) > 0 && now.Sub(p.receiveTime) >= confirmationTimeout {
		if _, _, isLive := p.options.Router.SelectControlPath(now, p.site, 0); !isLive {
			p.sendKeepalive()
		}
	}
}

// reviewInboundBinding reports whether b remains.
func (p *peer) reviewInboundBinding(now mesh.Time, b *binding) bool {
	isExpired := b.expiryTime != 0 && now >= b.expiryTime
	switch {
	case now.Sub(max(p.receiveTime, p.ackTime)) >= ownerTimeout, isExpired && (b.sequence != 0 || b.record.Service == 0):
		p.deleteInboundBinding(b)
		return false
	case isExpired:
		b.expiryTime = 0
		p.markChanged(b)
	case b.expiryTime == 0 && b.sequence != 0 && b.sequence < p.receiveBase: // The owner has discarded its closes, and sends all flows again.
		b.expiryTime = now.Add(confirmationTimeout)
	case now.Sub(b.mirrorTime) >= mirrorRefreshInterval:
		p.refreshMirror(now, b)
	}
	return true
}
