package pathgroup

import (
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Records replicate state, not a log. A changed item enters the queue of its remote site once. Each update takes a new sequence
// number and the current state of the queued items, and a timeout queues them again. So a partition builds no backlog.

const (
	// These keep an acknowledgement within wire.MaxMessageSize, even if it defers every record and answers each query with a group.
	maxRecordsPerUpdate = 200
	maxQueriesPerUpdate = 8

	// sendWindow limits the updates in flight to one site. After lossAttempt consecutive timeouts the limit is lossWindow.
	lossAttempt = 2
	sendWindow  = 256
	lossWindow  = 2
	// maxExtraPathCount further paths carry every second repetition from then on.
	maxExtraPathCount = 3
	// While items wait for the window, each acknowledgement adds windowIncrement updates to it, until an update is lost or late.
	windowIncrement = 7
	// maxRoutineInFlight keeps a burst from overflowing the receiver's socket buffer before its next tick: further updates are urgent.
	maxRoutineInFlight = 16
	// maxAckDelay is how long an update that has timed out can still be acknowledged. Timeouts may be shorter than the round trip.
	maxAckDelay = 10 * time.Second

	// routineDelay lets routine changes share a message.
	routineDelay = 100 * time.Millisecond
	// Towards a site whose core is behind, that delay grows by its backlog, up to maxRoutineDelay. A message costs it as much as several records.
	maxRoutineDelay = 250 * time.Millisecond
	// The first timeout is the round trip plus a margin. A routine update waits for the receiver's tick.
	urgentMargin  = 25 * time.Millisecond
	routineMargin = 150 * time.Millisecond
	// P6 allows a fixed second for all attempts, so the first timeout is bounded, and later ones do not depend on the round trip.
	maxFirstTimeout = 500 * time.Millisecond
	retryStep       = 48 * time.Millisecond
	maxRetryTimeout = 5 * retryStep
	// A busy hub acknowledges late, and repeating updates would keep it busy. So each timeout grows by twice the queue time in
	// the newest acknowledgement, for backlogLifetime. maxBacklogMargin leaves a second attempt within P6's second.
	maxBacklogMargin = 400 * time.Millisecond
	backlogLifetime  = 2 * time.Second
	// A timeout despite that margin suggests loss, and on a congested line a group needs more than two further attempts.
	// That does not apply to a site that is later than maxBacklogMargin, whose lateness explains the timeout.
	maxBacklogRetryTimeout = 3 * retryStep
	// A site that is later than maxExpeditedBacklog soon drops updates as obsolete, and their urgent repetitions would delay its moves.
	maxExpeditedBacklog = 650 * time.Millisecond
	// maxReorderTime exceeds the jitter that lets an update overtake an earlier one.
	maxReorderTime = 50 * time.Millisecond
	// silentTimeout applies to routine updates while no path to the site is live, so that silence lowers the load.
	silentTimeout = 5 * time.Second

	// A sequence number starts with a random number of its process, so the receiver notices a restart from the number alone.
	processNonceShift = 32
	processNonceMask  = 1<<24 - 1
)

// outbox transmits items until they are acknowledged.
type outbox struct {
	prober       Prober
	sender       Sender
	peers        map[mesh.SiteID]*peer
	activePeers  []*peer   // those with queued items or updates in flight
	serviceTime  mesh.Time // no active peer has work before this time
	urgentTime   mesh.Time // of the first urgent change since the last transmission, or mesh.Never
	lastSequence uint64
	writer       wire.GroupWriter
	record       wire.GroupRecord
}

func newOutbox(options *Options, processNonce uint32) outbox {
	return outbox{
		prober: options.Prober, sender: options.Sender, peers: make(map[mesh.SiteID]*peer), serviceTime: mesh.Never, urgentTime: mesh.Never,
		lastSequence: uint64(1+processNonce%processNonceMask) << processNonceShift,
	}
}

// enqueueChange notes that site lacks the current state of changed.
func (o *outbox) enqueueChange(now mesh.Time, site mesh.SiteID, changed item, urgency mesh.Urgency) {
	p := o.peers[site]
	if p == nil {
		p = &peer{site: site, flushTime: mesh.Never}
		o.peers[site] = p
	}
	if urgency == mesh.Routine {
		now = now.Add(min(routineDelay+p.backlog.getMargin(now)/2, maxRoutineDelay))
	} else {
		o.urgentTime = min(o.urgentTime, now)
	}
	changed.getDelivery().revision++
	o.enqueueItem(p, changed, urgency, now)
}

func (o *outbox) enqueueItem(p *peer, queued item, urgency mesh.Urgency, flushTime mesh.Time) {
	if state := queued.getDelivery(); state.queuedSite != p.site {
		queue := &p.queues[1]
		if _, isGroup := queued.(*Group); isGroup {
			queue = &p.queues[0]
		}
		state.queuedSite, *queue = p.site, append(*queue, queued)
	}
	if urgency > p.urgency { // The updates in flight may have the long timeout of a silent site.
		p.expediteTimeouts(flushTime.Add(maxFirstTimeout))
	}
	p.urgency, p.flushTime = max(p.urgency, urgency), min(p.flushTime, flushTime)
	o.schedulePeer(p, p.flushTime)
}

func (o *outbox) schedulePeer(p *peer, serviceTime mesh.Time) {
	if o.serviceTime = min(o.serviceTime, serviceTime); !p.isActive {
		p.isActive, o.activePeers = true, append(o.activePeers, p)
	}
}

// retryNow repeats the updates in flight to site, which has become reachable.
func (o *outbox) retryNow(now mesh.Time, site mesh.SiteID) {
	if p := o.peers[site]; p != nil && p.isActive {
		p.attempt = 0
		p.expediteTimeouts(now)
		o.schedulePeer(p, now)
		o.urgentTime = min(o.urgentTime, now)
	}
}

func (o *outbox) dropPeers(isDropped func(mesh.SiteID) bool) {
	maps.DeleteFunc(o.peers, func(site mesh.SiteID, _ *peer) bool { return isDropped(site) })
	o.activePeers = slices.DeleteFunc(o.activePeers, func(p *peer) bool { return isDropped(p.site) })
}

// transmit handles the timeouts and transmissions that are due.
func (o *outbox) transmit(now mesh.Time) {
	if o.urgentTime = mesh.Never; now < o.serviceTime {
		return
	}
	nextTime := mesh.Never
	o.activePeers = slices.DeleteFunc(o.activePeers, func(p *peer) bool {
		o.handleTimeouts(now, p)
		for now >= p.flushTime && p.isWindowOpen() {
			o.sendUpdate(now, p)
		}
		serviceTime := p.getServiceTime()
		nextTime, p.isActive = min(nextTime, serviceTime), serviceTime != mesh.Never
		return !p.isActive
	})
	o.serviceTime = nextTime
}

func (o *outbox) handleTimeouts(now mesh.Time, p *peer) {
	// A silent site gets all that it lacks in one update, so that it sees no move before the end of a member that preceded it.
	isSilent := p.silenceTime != 0 && now.Sub(p.silenceTime) >= 2*maxFirstTimeout
	if isSilent && p.urgency == mesh.Urgent && p.isWindowOpen() && len(p.queues[0]) > 0 {
		p.expediteTimeouts(now)
	}
	previousCount := p.inFlightCount
	for index := range p.updates {
		if update := &p.updates[index]; now >= update.deadline {
			update.deadline = mesh.Never
			p.inFlightCount--
			for _, sent := range update.items {
				o.repeatItem(p, sent, update.urgency, now)
			}
		}
	}
	if p.inFlightCount < previousCount {
		p.attempt, p.extraWindow, p.hasTimedOut = p.attempt+1, 0, true
		p.updates = slices.DeleteFunc(p.updates, func(update sentUpdate) bool {
			return update.deadline == mesh.Never && now.Sub(update.sendTime) >= maxAckDelay
		})
	}
}

// repeatItem queues sent again, unless it has been acknowledged. A later revision has a transmission of its own.
func (o *outbox) repeatItem(p *peer, sent sentItem, urgency mesh.Urgency, flushTime mesh.Time) {
	if state := sent.getDelivery(); state.revision == sent.revision && !state.isAcknowledged() {
		o.enqueueItem(p, sent.item, urgency, flushTime)
	}
}

// repeatSkippedUpdates sends the routine updates again, as urgent ones, that were sent well before acknowledged and are still
// unacknowledged. A site handles routine updates in order, so they are lost. A timeout could not tell that from a growing backlog.
func (o *outbox) repeatSkippedUpdates(now mesh.Time, p *peer, acknowledged *sentUpdate) {
	for index := 0; index < len(p.updates) && !acknowledged.isExpedited; index++ {
		update := &p.updates[index]
		if acknowledged.sendTime.Sub(update.sendTime) < maxReorderTime {
			return
		} else if !update.isExpedited {
			update.isExpedited, o.urgentTime = true, min(o.urgentTime, now)
			for _, sent := range update.items {
				o.repeatItem(p, sent, mesh.Urgent, now)
			}
		}
	}
}

// sendUpdate takes one message's worth of items from the queues of p.
func (o *outbox) sendUpdate(now mesh.Time, p *peer) {
	o.lastSequence++
	update := sentUpdate{sequence: o.lastSequence, sendTime: now, urgency: p.urgency}
	urgency := p.urgency
	if p.inFlightCount >= maxRoutineInFlight {
		urgency = mesh.Urgent
	}
	update.isExpedited = urgency == mesh.Urgent
	o.writer.Reset(wire.GroupMessage{Type: wire.MessageGroupUpdate, Sequence: update.sequence, AckUrgency: urgency})
	update.items = o.appendRecords(p)
	if len(p.queues[0])+len(p.queues[1]) == 0 {
		p.queues, p.urgency, p.flushTime = [2][]item{}, mesh.Routine, mesh.Never
	}
	if len(update.items) == 0 {
		return
	}
	_, hasGroup := update.items[0].item.(*Group)
	path, timeout := o.selectPath(now, p, urgency)
	if path.Site != 0 {
		o.sender.Send(now, path, urgency, o.writer.Bytes()) // A refusal counts as a loss.
	}
	if p.attempt >= lossAttempt && p.attempt%2 == 0 && p.backlog.getMargin(now) == 0 && o.hasLivePath(now, p.site) {
		for _, other := range listOtherPaths(update.items, path) {
			o.sender.Send(now, other, urgency, o.writer.Bytes())
		}
	}
	if margin := p.backlog.getMargin(now); p.attempt == 0 || !hasGroup || p.backlog.duration >= maxBacklogMargin {
		timeout += margin
	} else {
		timeout = max(timeout, min(retryStep+margin, maxBacklogRetryTimeout))
	}
	update.deadline = now.Add(timeout)
	p.updates = append(p.updates, update)
	if p.inFlightCount++; p.silenceTime == 0 {
		p.silenceTime = now
	}
}

func (o *outbox) appendRecords(p *peer) (items []sentItem) {
	queryCount := 0
	for index := range p.queues {
		for queue := &p.queues[index]; len(*queue) > 0; *queue = (*queue)[1:] {
			if !hasRoom(&o.writer, len(items), 1) || queryCount == maxQueriesPerUpdate {
				return items
			}
			next := (*queue)[0]
			state := next.getDelivery()
			if (*queue)[0] = nil; state.queuedSite == p.site {
				state.queuedSite = 0
			}
			if o.record = (wire.GroupRecord{}); state.isAcknowledged() || !next.fillRecord(p.site, &o.record) {
				continue
			}
			o.writer.AppendRecord(&o.record)
			if items = append(items, sentItem{next, state.revision}); o.record.Kind == wire.RecordQuery {
				queryCount++
			}
		}
	}
	return items
}

// handleAck returns the items of the acknowledged update in record order, with nil for each deferred one, and how long the site was silent.
func (o *outbox) handleAck(now mesh.Time, path mesh.Path, ack *wire.GroupMessage) (items []sentItem, silence time.Duration) {
	p := o.peers[path.Site]
	if p == nil {
		return nil, 0
	}
	index := slices.IndexFunc(p.updates, func(update sentUpdate) bool { return update.sequence == ack.Sequence })
	if index < 0 {
		return nil, 0
	}
	update := p.updates[index]
	p.backlog.recordAck(now, ack, update.urgency)
	if p.updates = slices.Delete(p.updates, index, index+1); update.deadline != mesh.Never {
		p.inFlightCount--
		p.growWindow(index == 0)
	}
	if p.silenceTime != 0 {
		silence = now.Sub(p.silenceTime)
	}
	if p.attempt > 0 {
		p.preferredPath, p.avoidsPreferred = path, false
	}
	p.attempt, p.silenceTime = 0, 0
	repeatUrgency := mesh.Routine
	if p.backlog.getMargin(now) > 0 && p.backlog.duration < maxExpeditedBacklog { // P6 leaves no time to wait in the site's backlog twice.
		repeatUrgency = mesh.Urgent
		o.repeatSkippedUpdates(now, p, &update)
	}
	for _, deferredIndex := range ack.DeferredIndexes {
		if int(deferredIndex) < len(update.items) && update.items[deferredIndex].item != nil {
			o.repeatItem(p, update.items[deferredIndex], max(update.urgency, repeatUrgency), now.Add(routineDelay))
			update.items[deferredIndex].item = nil
		}
	}
	for _, sent := range update.items {
		if sent.item != nil {
			state := sent.getDelivery()
			state.ackedRevision = max(state.ackedRevision, sent.revision)
		}
	}
	if p.flushTime != mesh.Never { // The window may have opened.
		o.schedulePeer(p, p.flushTime)
	}
	return update.items, silence
}
