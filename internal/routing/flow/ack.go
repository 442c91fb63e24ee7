package flow

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// handleAck also accepts the acknowledgement of a message that timed out, so a timeout shorter than the round trip is harmless.
func (t *Table) handleAck(now mesh.Time, peer *peer, ack *wire.FlowAck) {
	peer.ackPath, peer.ackPathExpiry = peer.lastPath, now.Add(ackPathLifetime)
	index := slices.IndexFunc(peer.sentMessages, func(message sentMessage) bool { return message.sequence == ack.Sequence })
	if index < 0 {
		return
	}
	message := peer.sentMessages[index]
	peer.sentMessages = slices.Delete(peer.sentMessages, index, index+1)
	if message.deadline != mesh.Never {
		peer.inFlightCount--
		peer.growWindow(index == 0)
	}
	peer.attempt, peer.contactTime, peer.needsKeepalive, peer.isPolled = 0, max(peer.contactTime, message.sendTime), false, false
	t.closeRefusedFlows(now, peer, &message, ack.RefusedRecords, CausePeerTableFull)
	t.closeRefusedFlows(now, peer, &message, ack.DeniedRecords, CauseDenied)
	for _, flow := range message.flows {
		t.acknowledgeFlow(now, peer, flow, ack.Sequence)
	}
	t.commitAcknowledgedFlows(now, peer.ackPath, &message)
	peer.reviewResync()
	t.sendTime = min(t.sendTime, peer.flushTime) // The window may have opened.
	if !ack.IsRestoring {
		t.completeRestore(now, peer)
	} else if peer.isAwaitingRestore(now) {
		peer.needsKeepalive = true // Only a later acknowledgement can end the wait.
		t.scheduleFlush(peer, now.Add(minRoutineInterval))
	}
}

func (t *Table) closeRefusedFlows(now mesh.Time, peer *peer, message *sentMessage, recordIndexes []int, cause CloseCause) {
	for _, recordIndex := range recordIndexes {
		if recordIndex >= len(message.flows) {
			continue
		}
		if flow := message.flows[recordIndex]; flow.state == statePlaced && flow.isCarriedBy(peer, message.sequence) {
			t.closeFlow(now, flow, cause)
		}
	}
}

// isCarriedBy reports whether the message with sequence, which listed the owned flow, carried its current state.
func (f *Flow) isCarriedBy(peer *peer, sequence uint64) bool {
	return f.getRecordSite() == peer.site && f.sequence != sequenceUnsent && f.sequence <= sequence
}

func (t *Table) acknowledgeFlow(now mesh.Time, peer *peer, flow *Flow, sequence uint64) {
	if flow.hasFlag(flagRestoring) {
		// The owner now retransmits a binding or a close, unless it has since given up.
		peer.stopRestore(flow)
		lifetime := resyncGracePeriod
		if flow.service != 0 { // Its restoration may wait for a quorum or a silent site, and the owner may restart again.
			lifetime, peer.receiveTime = restoreRepeatInterval, now
		}
		flow.limitLifetime(now.Add(lifetime))
	}
	if flow.state == stateUnbound && sequence >= flow.sequence { // An earlier message carried its restore record.
		delete(peer.deniedByID, flow.id)
	}
	if flow.state >= stateInbound || !flow.isCarriedBy(peer, sequence) {
		return
	}
	flow.sequence = sequenceAcknowledged
	if flow.state == stateClosed {
		return
	}
	flow.flags |= flagPeerHasTuple | flagPeerHasPath
	t.deleteUnboundRecord(now, flow)
	offer := flow.group.Offer
	if offer != nil {
		flow.flags |= flagPeerHasOffer
	}
	if flow.dwellEnd == mesh.Never && (offer == nil || !offer.isSiteChange) {
		flow.setDwellEnd(now.Add(dwellTime))
	}
	if flow.hasFlag(flagRateChanged) {
		t.enqueueRate(now, peer, flow)
	}
}
