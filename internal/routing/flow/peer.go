package flow

import (
	"math/bits"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// minRoutineInterval batches the first placements of a busy peer.
	minRoutineInterval = 40 * time.Millisecond
	// rateUpdateDelay lets a rate change share a message with other changes.
	rateUpdateDelay = time.Second

	// A receiver expires the bindings of an owner that was silent for bindingTimeout. That is safe
	// because the owner, unacknowledged for the shorter resyncTimeout, has queued all of them again.
	keepaliveInterval = time.Minute
	resyncTimeout     = 3 * time.Minute
	bindingTimeout    = 5 * time.Minute

	// A pass over all peers starts maintenanceInterval after the previous one, and visits maintenanceBatchSize per sweepStepInterval.
	maintenanceInterval  = 10 * time.Second
	maintenanceBatchSize = 128
)

// peer is the state of the flow protocol with one remote site.
type peer struct {
	site      mesh.SiteID
	bootNonce uint32    // 0 if unknown
	lastPath  mesh.Path // of the last decision or received message; used if the router knows no live path

	// The local site as owner.
	groups []*Group
	// The queues may hold obsolete entries: see needsTransmission.
	urgentQueue, routineQueue []*Flow
	needsKeepalive            bool      // until an acknowledgement arrives, a flush sends a message even if the queues are empty
	isActive                  bool      // listed in Table.activePeers
	isDestination             bool      // listed in Table.destinationPeers
	isPolled                  bool      // the last message was a retransmission to a silent peer
	isResyncing               bool      // the peer has restarted and may lack bindings, whose tuples it must not open as its own
	isRestoreComplete         bool      // the peer has confirmed that it holds no more flows from before the local restart
	restoreRequestTime        mesh.Time // the start of the first wait for the peer's restore
	restoreRecordTime         mesh.Time // of the last restore record; no wait ends while they keep arriving
	firstAnswerTime           mesh.Time // see awaitChosenSite
	restoreDeadline           mesh.Time // the end of the wait for the peer's restore; 0 if no wait has started
	flushTime                 mesh.Time // when to transmit the queues
	sentMessages              []sentMessage
	inFlightCount             int       // the sentMessages that have not timed out
	extraWindow               int       // added to sendWindow
	hasTimedOut               bool      // since the queues were last empty
	attempt                   int       // timeouts since the last acknowledgement or decision
	contactTime               mesh.Time // the send time of the newest acknowledged message, or the time of the last resync
	ackPath                   mesh.Path // of the last acknowledgement
	ackPathExpiry             mesh.Time
	sendBase                  uint64

	// The remote site as owner.
	inbound      flowSet
	inboundByID  map[ID]*Flow
	offers       map[ID]wire.FlowDecision // of inbound flows, as the owner sees them
	tupleProofs  map[ID]uint64            // of inbound flows; see restart_tuple.go
	deniedByID   map[ID]*Flow             // removed bindings whose owner has neither acknowledged the denial nor closed them
	tombstones   tombstoneSet
	restoreCount int // inbound flows with flagRestoring
	receiveTime  mesh.Time
	receiveFloor uint64
	receiveBase  uint64

	restartScanTime, baseScanTime mesh.Time // see tryStartScan
}

func (t *Table) getPeer(now mesh.Time, site mesh.SiteID) *peer {
	if existing := t.peerBySite[site]; existing != nil {
		return existing
	}
	created := &peer{site: site, contactTime: now, receiveTime: now, flushTime: mesh.Never, sendBase: t.lastSequence + 1}
	t.peerBySite[site] = created
	t.peers = append(t.peers, created)
	return created
}

// enqueueDecision queues the binding of a flow that was placed or moved.
func (t *Table) enqueueDecision(now mesh.Time, peer *peer, flow *Flow, urgency mesh.Urgency) {
	flow.flags &^= flagPeerHasPath
	t.enqueueRecord(now, peer, flow, urgency)
}

// enqueueRecord queues the record of a flow whose decision or offer has changed.
func (t *Table) enqueueRecord(now mesh.Time, peer *peer, flow *Flow, urgency mesh.Urgency) {
	flow.sequence = sequenceUnsent
	flow.flags &^= flagPeerHasOffer | flagRateChanged
	peer.attempt, peer.lastPath = 0, flow.getNewestDecision().Path // That was just chosen, so it is the best one to try next.
	peer.enqueueFlow(flow, urgency)
	t.scheduleFlushByUrgency(now, peer, urgency)
}

func (t *Table) enqueueClose(now mesh.Time, peer *peer, flow *Flow) {
	flow.sequence = sequenceUnsent
	peer.enqueueFlow(flow, mesh.Routine)
	t.scheduleFlushByUrgency(now, peer, mesh.Routine)
}

// enqueueCloseOfID makes peer remove the binding with id, although no local flow at that peer was closed.
func (t *Table) enqueueCloseOfID(now mesh.Time, peer *peer, id ID) {
	t.enqueueClose(now, peer, &Flow{
		id: id, state: stateClosed, flags: flagPeerMayKnow, path: mesh.Path{Site: peer.site},
		dwellEnd: mesh.Never, // Like an unacknowledged move, it keeps the peer's journal entry.
	})
}

func (t *Table) enqueueKeepalive(now mesh.Time, peer *peer, urgency mesh.Urgency) {
	peer.needsKeepalive = true
	t.scheduleFlushByUrgency(now, peer, urgency)
}

// enqueueRate queues a change of the rate or the dwell state. It waits for an outstanding acknowledgement
// instead of invalidating it, so that frequent rate changes cannot delay the dwell time.
func (t *Table) enqueueRate(now mesh.Time, peer *peer, flow *Flow) {
	switch flow.sequence {
	case sequenceUnsent:
	case sequenceAcknowledged:
		t.enqueueLazily(now, peer, flow)
	default:
		flow.flags |= flagRateChanged
	}
}

// enqueueLazily queues a change of flow on which no packet depends.
func (t *Table) enqueueLazily(now mesh.Time, peer *peer, flow *Flow) {
	flow.sequence = sequenceUnsent
	flow.flags &^= flagRateChanged
	peer.enqueueFlow(flow, mesh.Routine)
	t.scheduleFlush(peer, now.Add(rateUpdateDelay))
}

// quantizeRate keeps the four most significant bits. The peer is told of a rate
// change only if this value changes, so its copy is within an eighth of the rate.
func quantizeRate(rate units.Rate) units.Rate {
	shift := max(bits.Len64(uint64(rate))-4, 0)
	return rate >> shift << shift
}

func (p *peer) enqueueFlow(flow *Flow, urgency mesh.Urgency) {
	if flow.hasFlag(flagInUrgentQueue) {
		return
	}
	switch {
	case urgency == mesh.Urgent:
		flow.flags |= flagInUrgentQueue
		p.urgentQueue = append(p.urgentQueue, flow)
	case !flow.hasFlag(flagInRoutineQueue):
		flow.flags |= flagInRoutineQueue
		p.routineQueue = append(p.routineQueue, flow)
	}
}

func (p *peer) hasQueuedFlows() bool { return len(p.urgentQueue)+len(p.routineQueue) > 0 }

// popFront removes the first element of a non-empty queue, and releases the array with the last one.
func popFront[Element any](queue *[]*Element) *Element {
	first := (*queue)[0]
	(*queue)[0], *queue = nil, (*queue)[1:]
	if len(*queue) == 0 {
		*queue = nil
	}
	return first
}

func (t *Table) scheduleFlushByUrgency(now mesh.Time, peer *peer, urgency mesh.Urgency) {
	flushTime := now
	if urgency == mesh.Urgent {
		t.deadline = now
	} else if count := len(peer.sentMessages); count > 0 {
		flushTime = max(now, peer.sentMessages[count-1].sendTime.Add(minRoutineInterval))
	}
	t.scheduleFlush(peer, flushTime)
}

// scheduleFlush transmits the queues of peer in the first Advance at or after flushTime, or earlier.
func (t *Table) scheduleFlush(peer *peer, flushTime mesh.Time) {
	peer.flushTime = min(peer.flushTime, flushTime)
	t.sendTime = min(t.sendTime, flushTime)
	if !peer.isActive {
		peer.isActive = true
		t.activePeers = append(t.activePeers, peer)
	}
}

// resyncPeer discards all queued and sent messages, closes included, and queues every live flow.
// The new base makes the peer expire the bindings that are not transmitted again.
func (t *Table) resyncPeer(now mesh.Time, peer *peer) {
	t.withdrawOffersOfSite(now, peer.site)
	peer.discardMessages()
	peer.sendBase, peer.contactTime = t.lastSequence+1, now
	for _, flow := range peer.inbound {
		flow.flags &^= flagInUrgentQueue
		if flow.hasFlag(flagRestoring) {
			peer.enqueueFlow(flow, mesh.Urgent)
		}
	}
	for _, group := range peer.groups {
		for _, flow := range group.flows {
			flow.flags &= ownerFlags | flagPeerMayKnow
			t.enqueueDecision(now, peer, flow, mesh.Urgent)
		}
	}
	t.enqueueKeepalive(now, peer, mesh.Routine) // The base must be delivered even if no flow remains.
	if peer.hasQueuedFlows() {
		t.scheduleFlushByUrgency(now, peer, mesh.Urgent)
	}
}

// reviewResync ends isResyncing once no binding can be unacknowledged. It must follow every acknowledgement and timeout.
func (p *peer) reviewResync() {
	p.isResyncing = p.isResyncing && (p.inFlightCount > 0 || len(p.urgentQueue) > 0)
}

func (p *peer) discardMessages() {
	p.urgentQueue, p.routineQueue, p.sentMessages = nil, nil, nil
	p.extraWindow, p.hasTimedOut = 0, false
	p.inFlightCount, p.attempt, p.needsKeepalive, p.flushTime = 0, 0, false, mesh.Never
}

// maintainPeers continues the pass over all peers, and deletes the idle ones.
func (t *Table) maintainPeers(now mesh.Time) {
	for count := 0; count < maintenanceBatchSize && t.maintenanceCursor < len(t.peers); count++ {
		if peer := t.peers[t.maintenanceCursor]; t.maintainPeer(now, peer) {
			t.maintenanceCursor++
		} else {
			delete(t.peerBySite, peer.site)
			t.peers = slices.Delete(t.peers, t.maintenanceCursor, t.maintenanceCursor+1)
		}
	}
	t.maintenanceTime = now.Add(sweepStepInterval)
	if t.maintenanceCursor == len(t.peers) {
		t.maintenanceTime, t.maintenanceCursor = now.Add(maintenanceInterval), 0
	}
	if now.Sub(t.restoreTime) >= bindingTimeout {
		t.restoredIDs = nil
	}
}

// maintainPeer sends a keepalive or handles a long silence, and reports whether peer is still needed.
func (t *Table) maintainPeer(now mesh.Time, peer *peer) bool {
	if len(peer.inbound) > 0 && now.Sub(peer.receiveTime) >= maintenanceInterval {
		// An owner that restarted while unreachable does not know whom to ask for its flows.
		if _, _, isLive := t.router.SelectControlPath(now, peer.site, 0); !isLive {
			t.enqueueKeepalive(now, peer, mesh.Routine)
		}
	}
	isIdle := len(peer.groups) == 0 && !peer.isActive
	switch silence := now.Sub(peer.contactTime); {
	case isIdle:
		peer.contactTime = now
	case silence >= resyncTimeout:
		t.resyncPeer(now, peer)
	case silence >= keepaliveInterval:
		t.enqueueKeepalive(now, peer, mesh.Routine)
	}
	if now.Sub(peer.receiveTime) < bindingTimeout {
		t.repeatDenials(now, peer)
		return true
	}
	peer.deniedByID = nil
	for _, flow := range peer.inbound {
		flow.limitLifetime(now)
	}
	return !isIdle || len(peer.inbound) > 0
}

func (t *Table) revokePeer(now mesh.Time, peer *peer) {
	t.withdrawOffersOfSite(now, peer.site)
	for _, group := range slices.Clone(peer.groups) {
		for flow := range group.Flows() {
			t.closeFlow(now, flow, CauseSiteRevoked)
		}
	}
	for flow := range peer.inbound.all() {
		t.unbindFlow(now, peer, flow, CauseSiteRevoked)
	}
	peer.discardMessages()
}
