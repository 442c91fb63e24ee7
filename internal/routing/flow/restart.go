package flow

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// restoreTimeout bounds the wait for a peer's restore.
	restoreTimeout = time.Second
	// restoreRepeatInterval is the time from the acknowledgement of a restore record to repeatRestore.
	restoreRepeatInterval = 30 * time.Second
)

// HandlePeerRestart transmits the owned flows of site again, and returns those that site owned.
func (t *Table) HandlePeerRestart(now mesh.Time, site mesh.SiteID) {
	peer := t.peerBySite[site]
	if peer == nil {
		return
	}
	peer.bootNonce, peer.receiveFloor, peer.receiveBase, peer.receiveTime = 0, 0, 0, now
	peer.tombstones, peer.deniedByID, peer.restoreCount = tombstoneSet{}, nil, len(peer.inbound)
	for _, flow := range peer.inbound {
		flow.sequence = 0
		flow.flags |= flagRestoring
	}
	peer.isResyncing = len(peer.groups) > 0
	t.resyncPeer(now, peer)
}

// EncodeBindings yields updates with the complete bindings of the owned flows on path, for a site that may have restarted.
// Those of other paths fill the last update, because a busy site reads a handshake on their paths only after another pass through its backlog.
// It changes no flow, so HandlePeerRestart still transmits them all. Each message is valid until the next.
func (t *Table) EncodeBindings(now mesh.Time, path mesh.Path) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		peer := t.peerBySite[path.Site]
		if peer == nil {
			return
		}
		hasRecords := false
		for flow := range peer.listFlowsFromPath(path) {
			if !hasRecords {
				header := t.newUntrackedHeader(now, peer)
				header.Floor = header.Base // The messages may be reordered.
				t.writer.Reset(header)
			}
			t.writer.AppendRecord(new(newBindingRecord(now, flow)))
			hasRecords = !t.isUpdateFull()
			if !hasRecords && (!yield(t.writer.Bytes()) || flow.path != path) {
				return
			}
		}
		if hasRecords {
			yield(t.writer.Bytes())
		}
	}
}

// listFlowsFromPath yields the owned flows on path and then, if that is a tunnel, the others to p.
func (p *peer) listFlowsFromPath(path mesh.Path) iter.Seq[*Flow] {
	return func(yield func(*Flow) bool) {
		for _, selectsPath := range [...]bool{true, false} {
			for _, group := range p.groups {
				if (group.Path == path) != selectsPath || !selectsPath && path.IsRelayed() {
					continue
				}
				for _, flow := range group.flows {
					// The site epoch of a flow that is offered another site is already that site's.
					if flow.getRecordSite() == p.site && !yield(flow) {
						return
					}
				}
			}
		}
	}
}

// repeatRestore returns an expired binding to its owner again, if that may still be waiting to restore its flow. It reports whether it did.
// The owner answers any other record with a close.
func (t *Table) repeatRestore(now mesh.Time, peer *peer, flow *Flow) bool {
	if flow.service == 0 || flow.sequence != 0 || flow.hasFlag(flagRestoring) || now.Sub(peer.receiveTime) >= bindingTimeout {
		return false
	}
	flow.expirySecond, flow.flags = 0, flow.flags|flagRestoring
	peer.restoreCount++
	peer.enqueueFlow(flow, mesh.Routine)
	t.scheduleFlushByUrgency(now, peer, mesh.Routine)
	return true
}

func (p *peer) stopRestore(flow *Flow) {
	if flow.hasFlag(flagRestoring) {
		flow.flags &^= flagRestoring
		p.restoreCount--
	}
}

// awaitRestore reports whether a new flow with a tuple must wait, because a site of its destination
// may hold that tuple from before the local restart: placing it anew could change its path within
// the dwell time. The first call for a site sends it a keepalive, whose acknowledgement ends the wait.
// A site's timeout counts from the earliest startTime.
func (t *Table) awaitRestore(now mesh.Time, key pendingKey, startTime mesh.Time) (mustWait bool) {
	sites, timeout := []mesh.SiteID{key.destination.Site}, restoreTimeout
	if key.destination.Service != 0 {
		service := t.config.Service(key.destination.Service)
		sites = service.Sites
		if key.isEstablished { // Any site but its own would reset the connection.
			timeout = max(timeout, service.FailoverDelay)
		}
	}
	if now.Sub(t.bootTime) >= max(dwellTime, timeout) {
		return false
	}
	for _, site := range sites {
		if site == t.site || t.isPlanned(site) {
			continue
		}
		peer := t.getPeer(now, site)
		peer.restoreRequestTime = min(cmp.Or(peer.restoreRequestTime, startTime), startTime)
		deadline := max(peer.restoreRequestTime.Add(timeout), peer.restoreRecordTime.Add(restoreTimeout))
		if now < deadline && !peer.isRestoreComplete {
			t.requestRestore(now, peer, deadline)
			mustWait = true
		}
	}
	return mustWait
}

// awaitChosenSite is awaitRestore for the site of path, whose timeout starts only once it answers probes.
func (t *Table) awaitChosenSite(now mesh.Time, path mesh.Path) (mustWait bool) {
	if !t.mayHoldFlows(now, path.Site) || now.Sub(t.bootTime) >= dwellTime && !slices.Contains(t.summary.previous.sites, path.Site) {
		return false
	}
	peer := t.getPeer(now, path.Site)
	if peer.firstAnswerTime == 0 && t.selector.GetEvidence(now, path).RoundTripTime != 0 {
		peer.firstAnswerTime = now
	}
	deadline := peer.firstAnswerTime.Add(restoreTimeout)
	if mustWait = peer.firstAnswerTime != 0 && now < deadline; mustWait {
		t.requestRestore(now, peer, deadline)
	}
	return mustWait
}

// isPlanned reports whether site has no gateway yet, so that it holds no flow and never answers.
func (t *Table) isPlanned(id mesh.SiteID) bool {
	site := t.config.Site(id)
	return site != nil && site.IsPlanned()
}

// requestRestore makes peer report whether it has flows to return, with fast retransmissions until deadline.
func (t *Table) requestRestore(now mesh.Time, peer *peer, deadline mesh.Time) {
	if !peer.isAwaitingRestore(now) {
		t.enqueueKeepalive(now, peer, mesh.Urgent)
		t.addSearchedSite(peer.site)
	}
	peer.restoreDeadline = max(peer.restoreDeadline, deadline)
}

func (p *peer) isAwaitingRestore(now mesh.Time) bool { return now < p.restoreDeadline }

// completeRestore records that peer has no more flows to return.
func (t *Table) completeRestore(now mesh.Time, peer *peer) {
	if peer.isAwaitingRestore(now) {
		t.hasPendingBacklog, t.deadline = true, now
	}
	peer.restoreDeadline, peer.isRestoreComplete = now, true
	t.restoreUnboundFlowsOfSite(now, peer.site)
}

// restoreFlow adopts a flow that peer returned, with decision, or makes peer remove its binding.
func (t *Table) restoreFlow(now mesh.Time, peer *peer, record *wire.FlowRecord, decision Decision) {
	id := ID(record.ID)
	tuple, unverifiedTuple := t.decodeRestoredTuple(peer, record)
	if t.restart.closingIDs[id] {
		tuple, unverifiedTuple = TupleKey{}, TupleKey{}
	}
	t.disclaimReplacedFlow(now, id, cmp.Or(tuple, unverifiedTuple))
	if !t.claimRestoredID(now, id) || t.IsDisclaimed(id) || !t.hasPath(decision.Path) || !t.hasRestoreCapacity(peer) ||
		!t.hasGroupCapacity(peer, record, &decision) {
		t.enqueueCloseOfID(now, peer, id) // Not transmitted while the flow is live at peer.
		t.deletePreviousRecord(now, id)
		return
	}
	t.startDenialScan(now)
	// A lost journal may have held a move.
	record.Dwell.IsUnconfirmed = record.Dwell.IsUnconfirmed || !t.journal.covers(id) || t.restart.replacedTuples[tuple]
	dwellEnd, urgency := decodeDwellEnd(now, record.Dwell), mesh.Routine
	if bound := decodeDecision(now, peer, &record.Decision); getPathPair(&bound.Decision) != getPathPair(&decision.Decision) {
		dwellEnd, urgency = mesh.Never, mesh.Urgent
	}
	if decision.Path.Site != peer.site { // See selectOtherSite.
		record.Decision.SiteEpoch++
		t.journal.recordSiteChange(now, peer.site)
		t.enqueueCloseOfID(now, peer, id)
	}
	if !t.hasPath(decision.Second.Path) || decision.Second.Path == decision.Path {
		decision.Second = mesh.SecondPath{}
	}
	reopened := t.tuples.find(tuple)
	switch {
	case reopened == nil || reopened.state == stateInbound:
	case reopened.state == statePending && !reopened.hasClientLease:
		t.removeOwnedFlow(now, reopened) // The flow's own packets opened it. The forwarder follows the tuple, so it needs no event.
	case !reopened.hasClientLease && record.TupleProof != 0 && reopened.path.Site != peer.site:
		t.closeFlow(now, reopened, CauseClosed) // Its packets went to the owner of their address, which the flow's client had overridden.
	case reopened.state == statePending:
		t.restorePendingFlow(now, reopened, record, decision, dwellEnd)
		return
	default: // Its placement may have been a change of paths.
		t.restartDwellTime(now, reopened)
		t.enqueueCloseOfID(now, peer, id)
		t.deletePreviousRecord(now, id)
		return
	}
	flow := &Flow{
		id: id, policy: policy.ID(record.Policy), service: record.Service, rate: decodeRate(record),
		dwellEnd: dwellEnd, siteEpoch: record.Decision.SiteEpoch, flags: flagPeerMayKnow,
		supportsSecondPath: decision.Second.Exists(), mayHaveSecondPath: decision.Second.Exists(),
	}
	lease := Lease{Duration: OrphanTimeout, IsIdleTimeout: true, IsLongLived: record.Dwell.IsLongLived}
	if lease.IsLongLived {
		lease.Duration = LongIdleTimeout
	}
	t.setLease(now, flow, lease)
	t.addPendingFlow(flow, tuple)
	t.adoptLogEntries(flow)
	flow.setSuspended(isReturnedSuspended(record, decision.Path))
	if !unverifiedTuple.IsZero() {
		t.tuples.add(flow, unverifiedTuple)
		flow.tuple.isUnverified = true
	}
	t.completeOpen(now, flow, decision, urgency, Event{Kind: EventRestored})
	if reopened != nil && reopened.state == stateInbound { // Both ends had opened the tuple.
		t.resolveOwnership(now, flow, reopened)
	}
}

// claimRestoredID reports whether id is returned for the first time. A
// retransmitted restore record must not recreate a flow that has since been closed.
func (t *Table) claimRestoredID(now mesh.Time, id ID) bool {
	_, isRestored := t.restoredIDs[id]
	isOfThisBoot := id > ID(t.bootNonce)<<32 && id <= t.lastID
	if isRestored || isOfThisBoot || id == 0 || t.owned[id] != nil || len(t.restoredIDs) >= t.maxFlows {
		return false
	}
	if t.restoredIDs == nil {
		t.restoredIDs = make(map[ID]struct{})
	}
	t.restoredIDs[id], t.restoreTime = struct{}{}, now
	return true
}

// restorePendingFlow gives the ID, policy and decision of a restore record to the flow that a client has opened with the same tuple.
func (t *Table) restorePendingFlow(now mesh.Time, flow *Flow, record *wire.FlowRecord, decision Decision, dwellEnd mesh.Time) {
	event := Event{Kind: EventDecided, PendingID: flow.id}
	delete(t.owned, flow.id)
	t.deleteLogEntries(now, flow)
	flow.id, flow.policy, flow.service = ID(record.ID), policy.ID(record.Policy), record.Service
	flow.dwellEnd, flow.siteEpoch, flow.rate = dwellEnd, record.Decision.SiteEpoch, cmp.Or(flow.rate, decodeRate(record))
	flow.flags |= flagPeerMayKnow
	flow.updateEligibility()
	t.adoptLogEntries(flow)
	flow.setSuspended(isReturnedSuspended(record, decision.Path))
	t.owned[flow.id] = flow
	t.completeOpen(now, flow, decision, mesh.Urgent, event)
}

// hasPath reports whether the configuration defines every site and uplink of path.
func (t *Table) hasPath(path mesh.Path) bool {
	hasUplink := func(id mesh.SiteID, uplink mesh.UplinkIndex) bool {
		site := t.config.Site(id)
		return site != nil && int(uplink) < len(site.Uplinks)
	}
	hasRelay := path.Relay != t.site && path.Relay != path.Site && hasUplink(path.Relay, max(path.RelayIn, path.RelayOut))
	return hasUplink(t.site, path.Local) && hasUplink(path.Site, path.Remote) && (!path.IsRelayed() || hasRelay)
}
