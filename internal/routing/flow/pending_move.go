package flow

import (
	"iter"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// moveTimeout is for how long, beyond a round trip, a measured move is retransmitted before it is reverted.
	// About 15 messages are then unanswered, so the new path has failed, and its measurement is outdated.
	moveTimeout = 2 * time.Second
	// maxDwellLag bounds how much later than at the owner a flow's dwell time expires at the remote site.
	maxDwellLag = time.Second
)

// pendingMove is a move that has not taken effect at the local site, because a crash could still undo it (P5).
type pendingMove struct {
	previous       Decision      // still in effect
	measurementAge time.Duration // of the new decision
	// unacknowledgedTime is when a move to the default path may take effect without an acknowledgement (P4). For others it is 0.
	unacknowledgedTime mesh.Time
	dwellEnd           mesh.Time // the flow's, if the move is no path change, and otherwise mesh.Never
	keepsVersion       bool      // the move only drops the second path
	journalGeneration  uint32    // must be durable before the move takes effect
	pollCount          uint16    // measures the age of the move without the time for which the gateway was stalled
	isListed           bool      // by the running call of resolveUnacknowledgedMoves
}

// newPendingMove must be called before decision is applied to flow.
func (t *Table) newPendingMove(now mesh.Time, flow *Flow, decision *Decision) *pendingMove {
	move := &pendingMove{previous: flow.getEffectiveDecision(), measurementAge: decision.MeasurementAge, dwellEnd: mesh.Never}
	move.keepsVersion = decision.Path == move.previous.Path && !decision.Second.Exists()
	if !flow.group.key.paths.isPathChange(getPathPair(&decision.Decision)) {
		move.dwellEnd = flow.dwellEnd
	}
	isSiteChange := decision.Path.Site != move.previous.Path.Site
	if decision.Reason == mesh.ReasonDefaultPath && !isSiteChange && t.recordDefaultPath(now, flow.policy, decision.Path) {
		// A restoration presumes such a move only if the dwell time has expired at the remote site.
		move.unacknowledgedTime = max(now, flow.dwellEnd.Add(maxDwellLag))
	}
	if isSiteChange || move.unacknowledgedTime != 0 {
		move.journalGeneration = t.journal.generation
	}
	return move
}

// isFailingOver reports whether the packets of the flow still take a path that has failed.
func (f *Flow) isFailingOver() bool { return f.move != nil && f.reason == mesh.ReasonPathFailed }

// acknowledgeMove starts the dwell time of a flow whose move the remote site has stored, and confirms it to that site.
func (t *Table) acknowledgeMove(now mesh.Time, flow *Flow) {
	dwellEnd := now.Add(dwellTime)
	if move := flow.move; move != nil {
		dwellEnd = min(dwellEnd, move.dwellEnd)
		if move.previous.Path.Site != flow.path.Site && !t.isJournaled(now, flow) {
			t.journal.waitingFlows = append(t.journal.waitingFlows, flow)
			return
		}
		t.completeMove(now, flow)
	}
	flow.setDwellEnd(dwellEnd)
	t.enqueueRate(now, flow.group.peer, flow)
}

// completeJournaledMoves retries the acknowledged moves that wait for the journal.
func (t *Table) completeJournaledMoves(now mesh.Time) {
	flows := t.journal.waitingFlows
	t.journal.waitingFlows = nil
	for _, flow := range flows {
		if flow.state == statePlaced && flow.dwellEnd == mesh.Never && flow.hasFlag(flagPeerHasPath) {
			t.acknowledgeMove(now, flow)
		}
	}
}

// completeMove makes the pending move of flow take effect at the local site.
func (t *Table) completeMove(now mesh.Time, flow *Flow) {
	t.closeAtPreviousSite(now, flow)
	move, waitTime := flow.move, now.Sub(flow.decisionTime)
	flow.move, flow.decisionTime = nil, now
	if flow.version != t.config.Version && !move.keepsVersion {
		// No move takes effect under a superseded version (P2). The active one permits the path: see completeForbiddenMoves.
		flow.setDecision(new(t.stampDecision(now, flow.getEffectiveDecision().Decision)))
		t.enqueueDecision(now, flow.group.peer, flow, mesh.Urgent)
	}
	event := Event{Kind: EventMoved, PreviousPath: move.previous.Path, PreviousSecond: move.previous.Second}
	if flow.path == move.previous.Path {
		event.Kind = EventSecondPathChanged
	}
	if move.measurementAge > 0 { // The decision itself was made within the limit.
		event.Decision.MeasurementAge = min(move.measurementAge+waitTime, mesh.MaxMeasurementAge)
	}
	t.emitEvent(now, flow, event)
}

// closeAtPreviousSite removes the binding at the site that flow leaves, if it has a pending move to another site.
func (t *Table) closeAtPreviousSite(now mesh.Time, flow *Flow) {
	if flow.move == nil {
		return
	}
	if site := flow.move.previous.Path.Site; site != flow.path.Site && t.config.Site(site) != nil {
		t.recordSiteChange(now, site)
		t.enqueueCloseOfID(now, t.getPeer(now, site), flow.id)
	}
}

// completeForbiddenMoves completes the pending moves to paths that next forbids, while the version that permits them is active.
// They can neither take effect later (P2) nor be reverted, because the remote site may have made them already (P5).
func (t *Table) completeForbiddenMoves(now mesh.Time, next *config.Config) {
	for group := range t.Groups() {
		flowPolicy := next.Policies.ByID(group.key.policy)
		if flowPolicy == nil {
			flowPolicy = next.Policies.Default()
		}
		permitsSecond := !group.Second.Exists() || next.PermitsPath(t.site, group.Second.Path, flowPolicy)
		if permitsSecond && next.PermitsPath(t.site, group.Path, flowPolicy) {
			continue
		}
		for _, flow := range group.flows {
			if flow.move != nil {
				t.completeMove(now, flow)
			}
		}
	}
}

// resolveUnacknowledgedMoves runs once per poll. It completes the journaled moves to the
// default path if peer has no live path, and reverts the other moves after their timeout.
func (t *Table) resolveUnacknowledgedMoves(now mesh.Time, peer *peer, roundTrip time.Duration, isLive bool) {
	var flows []*Flow
	for flow := range t.listUnacknowledgedFlows(peer) {
		if flow.state == statePlaced && flow.move != nil && !flow.move.isListed {
			flows, flow.move.isListed = append(flows, flow), true
		}
	}
	isSilent := now >= peer.ackPathExpiry // Otherwise the move only waits for the send window.
	for _, flow := range flows {
		move := flow.move
		move.isListed = false
		move.pollCount++
		switch {
		case move.unacknowledgedTime != 0:
			if !isLive && now >= move.unacknowledgedTime && t.isJournaled(now, flow) {
				t.completeMove(now, flow)
			}
		case isSilent && time.Duration(move.pollCount-1)*pollInterval >= t.getMoveTimeout(now, flow)+roundTrip && t.hasPath(move.previous.Path):
			t.revertMove(now, flow)
		}
	}
}

// getMoveTimeout returns moveTimeout, or less for a failover from a site that answers again. The
// new site's binding is then closed and not changed, so the reversal needs no evidence of a failure (P5).
func (t *Table) getMoveTimeout(now mesh.Time, flow *Flow) time.Duration {
	previousSite := flow.move.previous.Path.Site
	if !flow.isFailingOver() || previousSite == flow.path.Site {
		return moveTimeout
	}
	if _, _, isLive := t.router.SelectControlPath(now, previousSite, 0); isLive {
		return pollInterval
	}
	return moveTimeout
}

// revertMove returns a flow with a pending move to the path that is still in effect.
func (t *Table) revertMove(now mesh.Time, flow *Flow) {
	previous := &flow.move.previous
	decision := t.stampDecision(now, mesh.Decision{Path: previous.Path, Second: previous.Second, Reason: mesh.ReasonPathFailed})
	t.moveFlow(now, flow, t.getGroup(now, flow.newGroupKey(getPathPair(&decision.Decision))), &decision)
}

// revertMovesFromSite reverts the unacknowledged moves from site to other sites. Their
// packets still go to site, which has lost their bindings in a restart (P6).
func (t *Table) revertMovesFromSite(now mesh.Time, site mesh.SiteID) {
	isLeaving := func(flow *Flow) bool {
		return flow.state == statePlaced && flow.move != nil && flow.move.previous.Path.Site == site && flow.path.Site != site
	}
	var flows []*Flow
	for _, peer := range t.activePeers {
		for flow := range t.listUnacknowledgedFlows(peer) {
			if isLeaving(flow) {
				flows = append(flows, flow)
			}
		}
	}
	for _, flow := range flows {
		if isLeaving(flow) && t.hasPath(flow.move.previous.Path) { // A flow may be listed twice.
			t.revertMove(now, flow)
		}
	}
}

// listUnacknowledgedFlows yields the flows whose move, or whose close after a move, peer has yet to acknowledge. It may repeat a flow.
func (t *Table) listUnacknowledgedFlows(peer *peer) iter.Seq[*Flow] {
	return func(yield func(*Flow) bool) {
		stopsAt := func(flow *Flow) bool {
			return flow.dwellEnd == mesh.Never && t.needsTransmission(peer, flow) && !yield(flow)
		}
		if slices.ContainsFunc(peer.urgentQueue, stopsAt) || slices.ContainsFunc(peer.routineQueue, stopsAt) {
			return
		}
		for index := range peer.sentMessages {
			// The flows of a message that timed out are in a queue or in a later message.
			if message := &peer.sentMessages[index]; message.deadline != mesh.Never && slices.ContainsFunc(message.flows, stopsAt) {
				return
			}
		}
	}
}
