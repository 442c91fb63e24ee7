package legacy

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// One record of the table can change any number of bindings, so these have a window and timeouts of their own.

const (
	// sendWindow limits the updates in flight to one site. After lossAttempt consecutive timeouts the limit is lossWindow.
	sendWindow  = 256
	lossAttempt = 2
	lossWindow  = 4
	// maxRoutineInFlight keeps a burst from overflowing the site's socket buffer before its next tick: further updates are urgent.
	maxRoutineInFlight = 16
	// maxAckDelay is how long an update that has timed out can still be acknowledged.
	maxAckDelay = 10 * time.Second

	// The first timeout is the round trip plus a margin. P6 allows a fixed second for all attempts, so later ones do not depend on it.
	urgentMargin    = 25 * time.Millisecond
	routineMargin   = 150 * time.Millisecond
	maxFirstTimeout = 700 * time.Millisecond
	retryStep       = 48 * time.Millisecond
	maxRetryTimeout = 5 * retryStep
	// silentTimeout applies to routine updates while no path to the site is live.
	silentTimeout = 5 * time.Second
	// resyncTimeout is the silence after which the site may have expired the bindings, which it does after ownerTimeout.
	resyncTimeout = 3 * time.Minute
)

// binding is the state of one flow at both ends, or a notice of its end.
type binding struct {
	// record.Kind is that of the next transmission. An inbound binding has the other fields as its owner sent them.
	record wire.FlowRecord
	key    mesh.ConnectionKey
	label  mesh.GroupLabel // of its group or mirror
	// expiryTime ends an inbound binding that its owner has not confirmed, and a returned one that no connection has. It is 0 otherwise.
	expiryTime mesh.Time

	// changeNumber is that of its last change, and ackedNumber that of the last one that the site has.
	changeNumber, ackedNumber uint64
	isQueued                  bool

	// Owned bindings only.
	placementVersion uint64
	isMember         bool // otherwise it belongs to a connection, or the site has returned it
	hasSentTuple     bool

	// Inbound bindings only.
	isInbound            bool
	sequence             uint64 // of the last update that had it; 0 after a restart of its owner
	dwellEnd, mirrorTime mesh.Time
}

// change is the state of a binding with a change number.
type change struct {
	*binding
	number uint64
}

func (c change) isAcknowledged() bool { return c.ackedNumber >= c.number }

type sentUpdate struct {
	sequence       uint64
	sendTime       mesh.Time
	deadline       mesh.Time // mesh.Never once it has timed out
	urgency        mesh.Urgency
	changes        []change // in record order
	path           mesh.Path
	isToSilentSite bool // it has the silentTimeout
}

type sendState struct {
	lastNumber uint64
	// restoreNumber is the last of the changes that the site's restart has caused.
	restoreNumber uint64
	changes       []change   // in order of number, from the first that is unacknowledged
	queue         []*binding // to be transmitted
	keepalive     binding    // has no record

	path          mesh.Path // of the last decision or received message
	urgency       mesh.Urgency
	updates       []sentUpdate // in order of sequence
	inFlightCount int
	attempt       int // consecutive timeouts
	ackTime       mesh.Time
	serviceTime   mesh.Time
}

// markChanged sends the record of b until the site acknowledges it.
func (p *peer) markChanged(b *binding) {
	p.lastNumber++
	b.changeNumber, p.changes = p.lastNumber, append(p.changes, change{b, p.lastNumber})
	p.enqueueBinding(b)
}

func (p *peer) enqueueBinding(b *binding) {
	if !b.isQueued {
		b.isQueued, p.queue = true, append(p.queue, b)
	}
}

// sendNotice sends a record of kind that has only an ID.
func (p *peer) sendNotice(kind wire.FlowRecordKind, id uint64) {
	p.markChanged(&binding{record: wire.FlowRecord{Kind: kind, ID: id}})
}

// sendKeepalive makes sure that an acknowledgement is awaited.
func (p *peer) sendKeepalive() {
	if p.hasDelivered(p.lastNumber) {
		p.markChanged(&p.keepalive)
	}
}

// hasDelivered reports whether the site has all changes up to number.
func (p *peer) hasDelivered(number uint64) bool {
	for len(p.changes) > 0 && p.changes[0].isAcknowledged() {
		p.changes[0], p.changes = change{}, p.changes[1:]
	}
	return len(p.changes) == 0 || p.changes[0].number > number
}

// retryUpdates makes the updates in flight that match time out, and the next attempt take peer.path.
func (p *peer) retryUpdates(now mesh.Time, matches func(*sentUpdate) bool) {
	previousAttempt := p.attempt
	p.expireUpdates(now, func(update *sentUpdate) bool { return now.Sub(update.sendTime) >= urgentMargin && matches(update) })
	if p.attempt != previousAttempt {
		p.attempt = previousAttempt &^ 1
	}
}

// expireUpdates queues the bindings of the updates in flight that match.
func (p *peer) expireUpdates(now mesh.Time, matches func(*sentUpdate) bool) {
	previousCount := p.inFlightCount
	for index := range p.updates {
		if update := &p.updates[index]; update.deadline != mesh.Never && matches(update) {
			update.deadline, p.urgency = mesh.Never, max(p.urgency, update.urgency)
			p.inFlightCount--
			for _, sent := range update.changes {
				if sent.number == sent.changeNumber && !sent.isAcknowledged() {
					p.enqueueBinding(sent.binding)
				}
			}
		}
	}
	if p.inFlightCount < previousCount {
		p.attempt++
		p.updates = slices.DeleteFunc(p.updates, func(update sentUpdate) bool {
			return update.deadline == mesh.Never && now.Sub(update.sendTime) >= maxAckDelay
		})
	}
}

// transmitChanges sends as much of the queue as the window allows.
func (p *peer) transmitChanges(now mesh.Time) {
	if p.urgency == mesh.Urgent && len(p.queue) > 0 { // The updates in flight may have the silentTimeout.
		for index := range p.updates {
			if update := &p.updates[index]; update.deadline != mesh.Never {
				update.deadline = min(update.deadline, now.Add(maxFirstTimeout))
			}
		}
	}
	for len(p.queue) > 0 && (p.inFlightCount < lossWindow || p.attempt < lossAttempt && p.inFlightCount < sendWindow) {
		p.sendUpdate(now)
	}
	if len(p.queue) == 0 {
		p.queue, p.urgency = nil, mesh.Routine
	}
	p.serviceTime = mesh.Never
	for index := range p.updates {
		p.serviceTime = min(p.serviceTime, p.updates[index].deadline)
	}
	if slices.ContainsFunc(p.requests, p.isReady) {
		p.serviceTime = now
	}
	p.deadline = min(p.deadline, p.serviceTime)
}

// startUpdate resets the writer, and returns the update's sequence number. The base is constant, because no close is ever discarded.
func (p *peer) startUpdate(urgency mesh.Urgency, floor uint64) uint64 {
	p.lastSequence++
	p.flowWriter.Reset(wire.FlowUpdate{AckUrgency: urgency, BootNonce: p.bootNonce, Sequence: p.lastSequence, Floor: floor, Base: 1})
	return p.lastSequence
}

func (p *peer) isUpdateFull() bool {
	return len(p.flowWriter.Bytes())+wire.MaxFlowRecordSize > wire.MaxMessageSize
}

func (p *peer) sendUpdate(now mesh.Time) {
	update, urgency, floor := sentUpdate{sendTime: now, urgency: p.urgency}, p.urgency, p.lastSequence
	if p.inFlightCount >= maxRoutineInFlight {
		urgency = mesh.Urgent
	}
	if len(p.updates) > 0 {
		floor = p.updates[0].sequence
	}
	update.sequence = p.startUpdate(urgency, floor)
	for ; len(p.queue) > 0 && !p.isUpdateFull(); p.queue = p.queue[1:] {
		b := p.queue[0]
		if p.queue[0], b.isQueued = nil, false; b != &p.keepalive && p.appendRecord(now, b) {
			update.changes = append(update.changes, change{b, b.changeNumber})
		}
	}
	if keepalive := (change{&p.keepalive, p.keepalive.changeNumber}); !keepalive.isAcknowledged() {
		update.changes = append(update.changes, keepalive)
	} else if len(update.changes) == 0 {
		return
	}
	path, timeout := p.selectPath(now, urgency)
	if path.Site != 0 {
		p.options.Transport.Send(now, path, urgency, p.flowWriter.Bytes()) // A refusal counts as a loss.
	}
	update.deadline, update.path, update.isToSilentSite = now.Add(timeout), path, timeout == silentTimeout
	p.updates = append(p.updates, update)
	p.inFlightCount++
}

// appendRecord reports whether the site still needs the record of b.
func (p *peer) appendRecord(now mesh.Time, b *binding) bool {
	record := b.record
	switch {
	case b.ackedNumber == b.changeNumber:
		return false
	case record.Kind == wire.FlowClose && p.outbound[record.ID] != nil: // The flow has returned from another site of its service.
		b.ackedNumber = b.changeNumber
		return false
	case b.isInbound:
		record = b.newRestoreRecord(now, p.site)
	case b.hasSentTuple:
		record.Tuple = wire.FlowTuple{}
	}
	p.flowWriter.AppendRecord(&record)
	return true
}

// selectPath alternates between the path of the last decision, which P6 relies on, and the live paths, because that one may have died since.
func (p *peer) selectPath(now mesh.Time, urgency mesh.Urgency) (path mesh.Path, timeout time.Duration) {
	path, roundTrip, isLive := p.options.Router.SelectControlPath(now, p.site, p.attempt/2)
	if !isLive || p.attempt%2 == 0 && p.path.Site != 0 {
		path = p.path
	}
	switch {
	case !isLive && urgency == mesh.Routine:
		return path, silentTimeout
	case p.attempt > 0 || !isLive:
		return path, min(time.Duration(p.attempt/2+1)*retryStep, maxRetryTimeout)
	case urgency == mesh.Urgent:
		return path, min(roundTrip+urgentMargin, maxFirstTimeout)
	}
	return path, min(roundTrip+routineMargin, maxFirstTimeout)
}

func (p *peer) handleAck(now mesh.Time, ack *wire.FlowAck) {
	index := slices.IndexFunc(p.updates, func(update sentUpdate) bool { return update.sequence == ack.Sequence })
	if index < 0 {
		return
	}
	update := p.updates[index]
	if p.updates = slices.Delete(p.updates, index, index+1); update.deadline != mesh.Never {
		p.inFlightCount--
	}
	for _, sent := range update.changes {
		if sent.isAcknowledged() {
			continue
		}
		if sent.ackedNumber, sent.hasSentTuple = sent.number, sent.number > p.repeatNumber; sent.isInbound {
			sent.awaitOwner(now)
		}
	}
	p.visitRecords(&update, ack.RefusedRecords, func(b *binding) { p.applyDenial(now, b.record.ID, true) })
	p.visitRecords(&update, ack.DeniedRecords, func(b *binding) { p.applyDenial(now, b.record.ID, false) })
	if now.Sub(p.ackTime) >= resyncTimeout {
		p.repeatBindings()
	}
	p.attempt, p.ackTime, p.isRestoreComplete = 0, now, p.isRestoreComplete || !ack.IsRestoring
}

// visitRecords calls visit for the owned bindings at indexes of update.
func (p *peer) visitRecords(update *sentUpdate, indexes []int, visit func(*binding)) {
	for _, index := range indexes {
		if index < len(update.changes) && p.outbound[update.changes[index].record.ID] == update.changes[index].binding {
			visit(update.changes[index].binding)
		}
	}
}
