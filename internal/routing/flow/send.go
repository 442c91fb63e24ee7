package flow

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// sendWindow is the initial limit of the messages in flight to one peer. After
	// two consecutive timeouts the limit is lossWindow.
	sendWindow = 256
	lossWindow = 4
	// While flows wait for the window, each acknowledgement adds windowIncrement messages to it, until a message is lost or late.
	windowIncrement = 7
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
	// Later timeouts grow by retryStep in every second attempt. They do not
	// depend on the round trip, because P6 allows a fixed second for all attempts.
	retryStep       = 48 * time.Millisecond
	maxRetryTimeout = 5 * retryStep
	// ackPathLifetime is how long an acknowledgement counts as evidence that its path delivers.
	ackPathLifetime = 2 * pollInterval
	// Retransmissions of closes, rates and keepalives back off linearly.
	routineRetryStep     = 100 * time.Millisecond
	maxRoutineRetryDelay = 2 * time.Second
	// idleRetryDelay applies to a keepalive for a peer with no flows.
	idleRetryDelay = 30 * time.Second
)

// sentMessage is an unacknowledged update message.
type sentMessage struct {
	sequence  uint64
	sendTime  mesh.Time
	deadline  mesh.Time // mesh.Never once it has timed out
	flows     []*Flow   // in record order
	isRefused bool      // by the transport, and no later message has repeated its records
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
	switch {
	case p.attempt < 2:
		return p.inFlightCount < sendWindow+p.extraWindow
	case p.isPolled:
		return p.inFlightCount == 0
	}
	return p.inFlightCount < lossWindow
}

// growWindow handles the acknowledgement of a message that has not timed out. isOldest is false if an earlier one may be lost.
func (p *peer) growWindow(isOldest bool) {
	switch {
	case !p.hasQueuedFlows():
		if p.inFlightCount == 0 {
			p.extraWindow, p.hasTimedOut = 0, false
		}
	case isOldest && !p.hasTimedOut:
		p.extraWindow += windowIncrement
	}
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
		message.deadline, message.isRefused = mesh.Never, false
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
		peer.extraWindow, peer.hasTimedOut = 0, true
		peer.reviewResync()
		t.scheduleFlush(peer, now.Add(peer.getRetryDelay(now)))
	}
	return flowCount
}

// getRetryDelay returns the time from a timeout to the retransmission.
func (p *peer) getRetryDelay(now mesh.Time) time.Duration {
	switch {
	case len(p.urgentQueue) > 0 || p.attempt == 1 || p.isPolled || p.isAwaitingRestore(now):
		return 0
	case len(p.routineQueue)+len(p.groups)+len(p.inbound) == 0:
		return idleRetryDelay
	}
	return min(time.Duration(p.attempt)*routineRetryStep, maxRoutineRetryDelay)
}

// getRetryUrgency returns mesh.Urgent if the two ends may disagree on the path of flow, or a move waits for its record.
func getRetryUrgency(flow *Flow) mesh.Urgency {
	if flow.state == stateClosed || flow.state == stateUnbound || flow.isSettledAtPeer() {
		return mesh.Routine
	}
	return mesh.Urgent
}

func (f *Flow) isSettledAtPeer() bool {
	return f.hasFlag(flagPeerHasPath) && (f.getOffer() == nil || f.hasFlag(flagPeerHasOffer))
}

// getNewestDecision returns the offered decision of f, or else the one in effect.
func (f *Flow) getNewestDecision() Decision {
	if offer := f.getOffer(); offer != nil {
		return offer.Decision
	}
	return f.getDecision()
}

// isFailingOver reports whether the packets of one end take a path that is down until the record of f arrives.
func (f *Flow) isFailingOver() bool {
	return f.state == statePlaced && !f.isSettledAtPeer() && f.getNewestDecision().Reason == mesh.ReasonPathFailed
}

// hasDeadline reports whether the record of f is more than the offer of an optional move, for which no promise waits.
func (f *Flow) hasDeadline() bool {
	offer := f.getOffer()
	return offer == nil || offer.isSiteChange || !f.hasFlag(flagPeerHasPath) || f.isFailingOver()
}

// needsTransmission reports whether peer has yet to acknowledge the current state of flow.
func (t *Table) needsTransmission(peer *peer, flow *Flow) bool {
	switch {
	case flow.state == stateUnbound:
		return peer.deniedByID[flow.id] == flow
	case flow.state == stateInbound:
		return flow.hasFlag(flagRestoring)
	case flow.getRecordSite() != peer.site || flow.sequence == sequenceAcknowledged:
		return false
	case flow.state == stateClosed:
		// A service flow may have returned to the site that it left.
		live := t.owned[flow.id]
		return flow.hasFlag(flagPeerMayKnow) && (live == nil || live.path.Site != peer.site && live.getRecordSite() != peer.site)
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
			if flow.getRecordSite() != peer.site || !flow.hasFlag(flagInUrgentQueue|flagInRoutineQueue) {
				continue
			}
			flow.flags &^= flagInUrgentQueue | flagInRoutineQueue
			if t.needsTransmission(peer, flow) {
				t.appendRecord(now, peer, flow, header.Sequence)
				flows = append(flows, flow)
			}
		}
	}
	if len(flows) > 0 || peer.needsKeepalive {
		flows = t.appendRefusedRecords(now, peer, flows, header.Sequence)
		timeout, isSent := t.transmitUpdate(now, peer, header.AckUrgency, flows)
		t.lastSequence = header.Sequence
		peer.sentMessages = append(peer.sentMessages, sentMessage{header.Sequence, now, now.Add(timeout), slices.Clone(flows), !isSent})
		peer.inFlightCount++
	}
	clear(flows)
	t.flowBuffer = flows
	return work
}

// appendRefusedRecords fills the message in t.writer, which lists flows, with the records
// that the transport has refused. Each message that a busy hub's budget admits then serves all of them.
func (t *Table) appendRefusedRecords(now mesh.Time, peer *peer, flows []*Flow, sequence uint64) []*Flow {
	for index := range peer.sentMessages {
		message := &peer.sentMessages[index]
		if !message.isRefused {
			continue
		}
		for _, flow := range message.flows {
			if t.isUpdateFull() {
				return flows
			}
			if t.needsTransmission(peer, flow) && !slices.Contains(flows, flow) {
				t.appendRecord(now, peer, flow, sequence)
				flows = append(flows, flow)
			}
		}
		message.isRefused = false
	}
	return flows
}

// transmitUpdate sends the message in t.writer, which lists flows, and returns its timeout. One that the transport refuses times out too.
func (t *Table) transmitUpdate(now mesh.Time, peer *peer, urgency mesh.Urgency, flows []*Flow) (timeout time.Duration, isSent bool) {
	path, roundTrip := t.selectUpdatePath(now, peer, flows)
	timeout = getTimeout(peer.attempt, urgency, roundTrip)
	if peer.attempt > 0 && len(flows) > 0 && !slices.ContainsFunc(flows, (*Flow).hasDeadline) {
		timeout = max(timeout, maxRetryTimeout) // A busy hub's budget must last for the bindings that follow these offers.
	}
	peer.isPolled = (peer.attempt > 0 || len(flows) == 0) && now >= peer.ackPathExpiry && t.isSilent(now, peer)
	if peer.isPolled && len(flows) == 0 {
		path = peer.groups[0].Path
	}
	isSent = path.Site != 0 && t.sender.Send(now, path, urgency, t.writer.Bytes())
	if peer.isPolled {
		t.sendOnFlowPaths(now, peer, path, urgency)
		return pollInterval, isSent
	}
	t.sendOnUnboundPaths(now, flows, path, urgency)
	return timeout, isSent
}

// sendOnUnboundPaths repeats the message in t.writer, which has taken sentPath, on the path of each of flows whose
// binding is unacknowledged. P6's second runs while that path delivers, whatever the paths of the other flows do.
func (t *Table) sendOnUnboundPaths(now mesh.Time, flows []*Flow, sentPath mesh.Path, urgency mesh.Urgency) {
	paths := append(make([]mesh.Path, 0, mesh.MaxUplinks*mesh.MaxUplinks), sentPath)
	for _, flow := range flows {
		switch {
		case flow.state != statePlaced || flow.hasFlag(flagPeerHasPath) || flow.path.Site != sentPath.Site:
		case slices.Contains(paths, flow.path):
			flow.group.bindingSendTime = now
		case now.Sub(flow.group.bindingSendTime) > pollInterval:
			flow.group.bindingSendTime, paths = now, append(paths, flow.path)
			t.sender.Send(now, flow.path, urgency, t.writer.Bytes())
		}
	}
}

// newUpdateHeader forgets old messages, which raises the floor, and returns the header of the next message.
func (t *Table) newUpdateHeader(now mesh.Time, peer *peer) wire.FlowUpdate {
	excessCount := len(peer.sentMessages) - maxSentMessages - 2*peer.extraWindow
	peer.sentMessages = slices.DeleteFunc(peer.sentMessages, func(message sentMessage) bool {
		excessCount--
		return message.deadline == mesh.Never && (excessCount >= 0 || now.Sub(message.sendTime) > maxAckDelay)
	})
	header := wire.FlowUpdate{BootNonce: t.bootNonce, Sequence: t.lastSequence + 1, Floor: t.lastSequence + 1, Base: peer.sendBase}
	if len(peer.sentMessages) > 0 {
		header.Floor = peer.sentMessages[0].sequence
	}
	if len(peer.urgentQueue) > 0 || peer.inFlightCount >= maxRoutineInFlight || peer.isAwaitingRestore(now) {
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
		Decision: encodeDecision(flow.getDecision(), flow.siteEpoch),
	}
	if flow.tuple != nil {
		record.Tuple = wire.FlowTuple(flow.tuple.key)
	}
	return record
}

func encodeDecision(decision Decision, siteEpoch uint8) wire.FlowDecision {
	encoded := wire.FlowDecision{
		Path: decision.Path, Second: decision.Second, HasSecond: decision.Second.Exists(), Reason: decision.Reason,
		Version: decision.Version, Provisional: decision.Provisional, SiteEpoch: siteEpoch,
	}
	encoded.Path.Site, encoded.Second.Path.Site = 0, 0
	return encoded
}

// isUpdateFull reports whether another record may not fit in the message in t.writer.
func (t *Table) isUpdateFull() bool {
	return len(t.writer.Bytes()) > wire.MaxMessageSize-wire.MaxFlowRecordSize
}

func (t *Table) appendRecord(now mesh.Time, peer *peer, flow *Flow, sequence uint64) {
	record := newBindingRecord(now, flow)
	if offer := flow.getOffer(); offer != nil && offer.isSiteChange {
		record.Decision = encodeDecision(offer.Decision, flow.siteEpoch)
		record.Dwell.RemainingTime, record.Dwell.IsUnconfirmed, record.Dwell.IsSuspended = dwellTime, true, false
	} else if offer != nil {
		record.Dwell.Offer, record.Dwell.HasOffer = encodeDecision(offer.Decision, flow.siteEpoch), true
	}
	if flow.hasFlag(flagPeerHasTuple) {
		record.Tuple = wire.FlowTuple{}
	} else if flow.tuple != nil {
		record.TupleProof = t.getTupleProof(peer, flow)
	}
	if flow.state == stateClosed {
		record.Kind = wire.FlowClose
	}
	switch {
	case flow.state == stateUnbound:
		record.Kind = wire.FlowDeny
	case flow.state == stateInbound:
		record.Kind = wire.FlowRestore
		record.Dwell.Offer, record.Dwell.HasOffer = peer.offers[flow.id]
		record.Service = t.aliasDeletedService(flow.service) // The owner may have missed the deletion.
	case flow.sequence == sequenceUnsent:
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
		// A path that is down may recover, and P6's second runs from then.
		if flow.getOffer() != nil && flow.path.Site == peer.site && (!flow.isFailingOver() || peer.attempt%4 == 3) {
			return flow.path, roundTrip
		}
		if isLive {
			return livePath, roundTrip
		}
	}
	if peer.attempt == 0 {
		flow = slices.MaxFunc(flows, func(a, b *Flow) int { return cmp.Compare(a.getNewestDecision().Time, b.getNewestDecision().Time) })
	}
	if flow.state == stateClosed {
		return livePath, roundTrip
	}
	decision := flow.getNewestDecision()
	// Copies start later than their flow mostly because its first path is at risk. A failover may keep the silent path as its second.
	if decision.Second.IsActive() && flow.hasFlag(flagPeerHasTuple) && !flow.isFailingOver() && peer.attempt%4 == 0 {
		return decision.Second.Path, roundTrip
	}
	return decision.Path, roundTrip
}

func getTimeout(attempt int, urgency mesh.Urgency, roundTrip time.Duration) time.Duration {
	switch {
	case urgency == mesh.Routine:
		return min(roundTrip+routineMargin, maxTimeout)
	case attempt == 0:
		return min(roundTrip+urgentMargin, maxTimeout)
	}
	return min(time.Duration((attempt+1)/2)*retryStep, maxRetryTimeout)
}
