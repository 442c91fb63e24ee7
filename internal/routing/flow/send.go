package flow

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// sendWindow limits the messages in flight to one peer. After
	// two consecutive timeouts the limit is lossWindow.
	sendWindow = 256
	lossWindow = 4
	// maxRoutineInFlight keeps a burst from overflowing the peer's socket buffer before its next tick: further messages are urgent.
	maxRoutineInFlight = 16
	// maxSentMessages also counts the messages that timed out, whose late acknowledgements are still accepted.
	maxSentMessages = 2 * sendWindow
	// maxAckDelay is the age at which a message that timed out is forgotten.
	maxAckDelay = 10 * time.Second
	// messageWork is the cost of transmitting one message, in the units of workLimit.
	messageWork = 32

	// The first timeout is the round trip plus a margin. A routine message waits for the peer's tick.
	defaultRoundTrip = 100 * time.Millisecond
	urgentMargin     = 25 * time.Millisecond
	routineMargin    = 150 * time.Millisecond
	// maxTimeout leaves time for six retransmissions within P6's second, even if
	// the measured round trip is outdated or belongs to a slower path than the flow's.
	maxTimeout = 700 * time.Millisecond
	// maxFailoverTimeout bounds the first timeout of a move off a failed path. The flows lose every packet until
	// the acknowledgement, and on a slow path the 3 s of a failover have no room for a round trip per lost message.
	maxFailoverTimeout = 150 * time.Millisecond
	// Later timeouts do not depend on the round trip, because P6 allows a fixed second for all attempts.
	fastAttemptCount = 10
	fastTimeout      = 45 * time.Millisecond
	slowTimeout      = 240 * time.Millisecond
	// Retransmissions of closes, rates and keepalives back off linearly.
	routineRetryStep     = 100 * time.Millisecond
	maxRoutineRetryDelay = 2 * time.Second
	// idleRetryDelay applies to a keepalive for a peer with no flows.
	idleRetryDelay = 30 * time.Second
)

// sentMessage is an unacknowledged update message.
type sentMessage struct {
	sequence uint64
	sendTime mesh.Time
	deadline mesh.Time // mesh.Never once it has timed out
	flows    []*Flow   // in record order
}

// servicePeers handles the timeouts and transmissions that are due, up to twice workLimit.
// That exceeds the work that the moves of one wake-up cause.
func (t *Table) servicePeers(now mesh.Time) {
	budget, nextTime := 2*workLimit, mesh.Never
	servicedCount := 0
	t.activePeers = slices.DeleteFunc(t.activePeers, func(peer *peer) bool {
		hasBudget := budget > 0
		if hasBudget {
			budget -= t.handleTimeouts(now, peer)
			budget = t.flushPeer(now, peer, budget)
		}
		serviceTime := peer.getServiceTime()
		nextTime = min(nextTime, serviceTime)
		peer.isActive = serviceTime != mesh.Never
		if peer.isActive && hasBudget {
			servicedCount++
		}
		return !peer.isActive
	})
	if budget <= 0 {
		// The next call starts with the peers that this one skipped.
		t.activePeers = append(t.activePeers[servicedCount:], t.activePeers[:servicedCount]...)
	}
	t.sendTime = nextTime
}

func (p *peer) isWindowOpen() bool {
	return p.inFlightCount < lossWindow || (p.attempt < 2 && p.inFlightCount < sendWindow)
}

// getServiceTime returns the time of the next timeout or transmission.
func (p *peer) getServiceTime() mesh.Time {
	serviceTime := mesh.Never
	if p.isWindowOpen() {
		serviceTime = p.flushTime
	}
	for index := range p.sentMessages {
		serviceTime = min(serviceTime, p.sentMessages[index].deadline)
	}
	return serviceTime
}

// handleTimeouts queues the flows of the messages that timed out, and returns their number.
func (t *Table) handleTimeouts(now mesh.Time, peer *peer) (flowCount int) {
	previousInFlightCount := peer.inFlightCount
	for index := range peer.sentMessages {
		message := &peer.sentMessages[index]
		if now < message.deadline {
			continue
		}
		message.deadline = mesh.Never
		peer.inFlightCount--
		flowCount += len(message.flows)
		for _, flow := range message.flows {
			if t.needsTransmission(peer, flow) {
				peer.enqueueFlow(flow, getRetryUrgency(flow))
			}
		}
	}
	if peer.inFlightCount < previousInFlightCount {
		peer.attempt++
		t.scheduleFlush(peer, now.Add(peer.getRetryDelay(now)))
	}
	return flowCount
}

// getRetryDelay returns the time from a timeout to the retransmission.
func (p *peer) getRetryDelay(now mesh.Time) time.Duration {
	switch {
	case len(p.urgentQueue) > 0 || p.attempt == 1 || p.isAwaitingHandBack(now):
		return 0
	case len(p.routineQueue)+len(p.groups)+len(p.inbound) == 0:
		return idleRetryDelay
	}
	return min(time.Duration(p.attempt)*routineRetryStep, maxRoutineRetryDelay)
}

// getRetryUrgency returns mesh.Urgent if the two ends may disagree on the path of flow.
func getRetryUrgency(flow *Flow) mesh.Urgency {
	if flow.state == stateClosed || flow.hasFlag(flagPeerHasPath) {
		return mesh.Routine
	}
	return mesh.Urgent
}

// needsTransmission reports whether peer has yet to acknowledge the current state of flow.
func (t *Table) needsTransmission(peer *peer, flow *Flow) bool {
	switch {
	case flow.state >= stateInbound:
		return flow.hasFlag(flagHandingBack)
	case flow.path.Site != peer.site || flow.sequence == sequenceAcknowledged:
		return false
	case flow.state == stateClosed:
		// A service flow may have returned to the site that it left.
		live := t.owned[flow.id]
		return flow.hasFlag(flagPeerMayKnow) && (live == nil || live.path.Site != peer.site)
	}
	return true
}

// flushPeer transmits the queues of peer if they are due, and returns the remaining budget.
func (t *Table) flushPeer(now mesh.Time, peer *peer, budget int) int {
	for budget > 0 && now >= peer.flushTime && peer.isWindowOpen() {
		budget -= t.sendUpdate(now, peer)
		if !peer.hasQueuedFlows() {
			peer.flushTime = mesh.Never
		}
	}
	return budget
}

// sendUpdate transmits at most one message and returns the work done.
func (t *Table) sendUpdate(now mesh.Time, peer *peer) int {
	header := t.newUpdateHeader(now, peer)
	t.writer.Reset(header)
	flows, work := t.flowBuffer[:0], messageWork
	for _, queue := range [...]*[]*Flow{&peer.urgentQueue, &peer.routineQueue} {
		for ; len(*queue) > 0 && work < workLimit && !t.isUpdateFull(); work++ {
			flow := popFront(queue)
			if flow.path.Site != peer.site || !flow.hasFlag(flagInUrgentQueue|flagInRoutineQueue) {
				continue
			}
			flow.flags &^= flagInUrgentQueue | flagInRoutineQueue
			if t.needsTransmission(peer, flow) {
				t.appendRecord(now, flow, header.Sequence)
				flows = append(flows, flow)
			}
		}
	}
	if len(flows) > 0 || peer.needsKeepalive {
		path, roundTrip := t.selectUpdatePath(now, peer, flows)
		timeout := getTimeout(peer.attempt, header.AckUrgency, roundTrip)
		// The messages of a large move would delay each other if all were repeated.
		if peer.inFlightCount < lossWindow && len(peer.urgentQueue) == 0 && slices.ContainsFunc(flows, (*Flow).isFailingOver) {
			timeout = min(timeout, maxFailoverTimeout)
			t.sendCopy(now, peer, path)
		}
		if path.Site != 0 {
			t.sender.Send(now, path, header.AckUrgency, t.writer.Bytes()) // A message that cannot be sent times out.
		}
		t.lastSequence = header.Sequence
		peer.sentMessages = append(peer.sentMessages, sentMessage{header.Sequence, now, now.Add(timeout), slices.Clone(flows)})
		peer.inFlightCount++
	}
	clear(flows)
	t.flowBuffer = flows
	return work
}

// sendCopy transmits the message in t.writer on a live path other than excluded, which may be slow, lossy or about to fail too.
func (t *Table) sendCopy(now mesh.Time, peer *peer, excluded mesh.Path) {
	for offset := range 2 {
		if path, _, isLive := t.router.SelectControlPath(now, peer.site, peer.attempt+offset); isLive && path != excluded {
			t.sender.Send(now, path, mesh.Urgent, t.writer.Bytes())
			return
		}
	}
}

// newUpdateHeader forgets old messages, which raises the floor, and returns the header of the next message.
func (t *Table) newUpdateHeader(now mesh.Time, peer *peer) wire.FlowUpdate {
	excessCount := len(peer.sentMessages) - maxSentMessages
	peer.sentMessages = slices.DeleteFunc(peer.sentMessages, func(message sentMessage) bool {
		excessCount--
		return message.deadline == mesh.Never && (excessCount >= 0 || now.Sub(message.sendTime) > maxAckDelay)
	})
	header := wire.FlowUpdate{BootNonce: t.bootNonce, Sequence: t.lastSequence + 1, Floor: t.lastSequence + 1, Base: peer.sendBase}
	if len(peer.sentMessages) > 0 {
		header.Floor = peer.sentMessages[0].sequence
	}
	if len(peer.urgentQueue) > 0 || peer.inFlightCount >= maxRoutineInFlight || peer.isAwaitingHandBack(now) {
		header.AckUrgency = mesh.Urgent
	}
	return header
}

// newUntrackedHeader returns the header of a message that is not retransmitted.
func (t *Table) newUntrackedHeader(now mesh.Time, peer *peer) wire.FlowUpdate {
	header := t.newUpdateHeader(now, peer)
	t.lastSequence = header.Sequence
	return header
}

// newBindingRecord returns the complete binding of flow.
func newBindingRecord(now mesh.Time, flow *Flow) wire.FlowRecord {
	record := wire.FlowRecord{
		ID: uint64(flow.id), Policy: uint32(flow.policy), Service: flow.service, Rate: uint64(flow.rate), Dwell: flow.encodeDwell(now),
		Decision: wire.FlowDecision{
			Path: flow.path, Reason: flow.reason, Version: flow.version,
			Second: flow.getSecondPath(), HasSecond: flow.getSecondPath().Exists(),
			Provisional: flow.hasFlag(flagProvisional), SiteEpoch: flow.siteEpoch,
		},
	}
	record.Decision.Path.Site, record.Decision.Second.Path.Site = 0, 0
	if flow.tuple != nil {
		record.Tuple = wire.FlowTuple(flow.tuple.key)
	}
	return record
}

// isUpdateFull reports whether another record may not fit in the message in t.writer.
func (t *Table) isUpdateFull() bool {
	return len(t.writer.Bytes()) > wire.MaxMessageSize-wire.MaxFlowRecordSize
}

func (t *Table) appendRecord(now mesh.Time, flow *Flow, sequence uint64) {
	record := newBindingRecord(now, flow)
	if flow.hasFlag(flagPeerHasTuple) {
		record.Tuple = wire.FlowTuple{}
	}
	if flow.state == stateClosed {
		record.Kind = wire.FlowClose
	}
	if flow.state == stateInbound {
		record.Kind = wire.FlowHandBack
		t.setDefaultPath(&record.Dwell, flow)
	} else if flow.sequence == sequenceUnsent {
		flow.sequence = sequence
		flow.flags |= flagPeerMayKnow
	}
	t.writer.AppendRecord(&record)
}

// selectUpdatePath alternates between the paths of flows and the router's live paths.
// The first attempt takes the path of the newest decision. If the router has no live path,
// retransmissions take the path of a recent acknowledgement. The result is zero if no path is known.
func (t *Table) selectUpdatePath(now mesh.Time, peer *peer, flows []*Flow) (mesh.Path, time.Duration) {
	livePath, roundTrip, isLive := t.router.SelectControlPath(now, peer.site, peer.attempt/2)
	if !isLive {
		if peer.attempt > 0 && now < peer.ackPathExpiry {
			return peer.ackPath, defaultRoundTrip
		}
		livePath, roundTrip = peer.lastPath, defaultRoundTrip
	}
	if len(flows) == 0 {
		return livePath, roundTrip
	}
	flow := flows[peer.attempt/2%len(flows)]
	if peer.attempt%2 == 1 {
		// P6's second runs while the path that the flow is leaving delivers. One that has failed may recover.
		if flow.move != nil && flow.move.previous.Path.Site == peer.site && (!flow.isFailingOver() || peer.attempt%4 == 3) {
			return flow.move.previous.Path, roundTrip
		}
		if isLive {
			return livePath, roundTrip
		}
	}
	if peer.attempt == 0 {
		flow = slices.MaxFunc(flows, func(a, b *Flow) int { return cmp.Compare(a.decisionTime, b.decisionTime) })
	}
	if flow.state == stateClosed {
		return livePath, roundTrip
	}
	// Copies start later than their flow mostly because its first path is in doubt.
	if flow.getSecondPath().IsActive() && flow.hasFlag(flagPeerHasTuple) && peer.attempt%4 == 0 {
		return flow.secondPath, roundTrip
	}
	return flow.path, roundTrip
}

func getTimeout(attempt int, urgency mesh.Urgency, roundTrip time.Duration) time.Duration {
	switch {
	case urgency == mesh.Routine:
		return min(roundTrip+routineMargin, maxTimeout)
	case attempt == 0:
		return min(roundTrip+urgentMargin, maxTimeout)
	case attempt < fastAttemptCount:
		return fastTimeout
	}
	return slowTimeout
}
