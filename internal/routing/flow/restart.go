package flow

import (
	"iter"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// handBackTimeout bounds the wait for a peer's hand-back.
const handBackTimeout = time.Second

// HandlePeerRestart transmits the owned flows of site again, and hands back those that site owned.
func (t *Table) HandlePeerRestart(now mesh.Time, site mesh.SiteID) {
	t.revertMovesFromSite(now, site)
	peer := t.peerBySite[site]
	if peer == nil {
		return
	}
	peer.bootNonce, peer.receiveFloor, peer.receiveBase, peer.receiveTime = 0, 0, 0, now
	peer.tombstones, peer.handBackCount = tombstoneSet{}, len(peer.inbound)
	for _, flow := range peer.inbound {
		flow.sequence = 0
		flow.flags |= flagHandingBack
	}
	peer.isResyncing = len(peer.groups) > 0
	t.resyncPeer(now, peer)
}

// EncodeBindings yields updates with the complete bindings of the owned flows on path, for a site that may have restarted.
// It changes no flow, so HandlePeerRestart still transmits them all. Each message is valid until the next.
func (t *Table) EncodeBindings(now mesh.Time, path mesh.Path) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		peer := t.peerBySite[path.Site]
		if peer == nil {
			return
		}
		hasRecords := false
		for _, group := range peer.groups {
			if group.Path != path {
				continue
			}
			for _, flow := range group.flows {
				if !hasRecords {
					header := t.newUntrackedHeader(now, peer)
					header.Floor = header.Base // The messages may be reordered.
					t.writer.Reset(header)
				}
				t.writer.AppendRecord(new(newBindingRecord(now, flow)))
				hasRecords = !t.isUpdateFull()
				if !hasRecords && !yield(t.writer.Bytes()) {
					return
				}
			}
		}
		if hasRecords {
			yield(t.writer.Bytes())
		}
	}
}

func (p *peer) stopHandBack(flow *Flow) {
	if flow.hasFlag(flagHandingBack) {
		flow.flags &^= flagHandingBack
		p.handBackCount--
	}
}

// awaitHandBack reports whether a new flow with a tuple must wait, because a site of its destination
// may hold that tuple from before the local restart: placing it anew could change its path within
// the dwell time. The first call for a site sends it a keepalive, whose acknowledgement ends the wait.
func (t *Table) awaitHandBack(now mesh.Time, key pendingKey) (mustWait bool) {
	if now.Sub(t.bootTime) >= dwellTime {
		return false
	}
	sites, timeout := []mesh.SiteID{key.destination.Site}, handBackTimeout
	if key.destination.Service != 0 {
		service := t.config.Service(key.destination.Service)
		sites = service.Sites
		if key.isEstablished { // Any site but its own would reset the connection.
			timeout = max(timeout, service.FailoverDelay)
		}
	}
	for _, site := range sites {
		if site == t.site {
			continue
		}
		peer := t.getPeer(now, site)
		if peer.handBackRequestTime == 0 {
			peer.handBackRequestTime = now
		}
		if deadline := peer.handBackRequestTime.Add(timeout); now < deadline && !peer.hasHandedBack {
			t.requestHandBack(now, peer, deadline)
			mustWait = true
		}
	}
	return mustWait
}

// requestHandBack makes peer report whether it has flows to hand back, with fast retransmissions until deadline.
func (t *Table) requestHandBack(now mesh.Time, peer *peer, deadline mesh.Time) {
	if !peer.isAwaitingHandBack(now) {
		t.enqueueKeepalive(now, peer, mesh.Urgent)
	}
	peer.handBackDeadline = max(peer.handBackDeadline, deadline)
}

func (p *peer) isAwaitingHandBack(now mesh.Time) bool { return now < p.handBackDeadline }

// completeHandBack records that peer has no more flows to hand back.
func (t *Table) completeHandBack(now mesh.Time, peer *peer) {
	if peer.isAwaitingHandBack(now) {
		t.hasPendingBacklog, t.deadline = true, now
	}
	peer.handBackDeadline, peer.hasHandedBack = now, true
}

// restoreFlow adopts a flow that peer handed back, or makes peer remove its binding.
func (t *Table) restoreFlow(now mesh.Time, peer *peer, record *wire.FlowRecord) {
	id, decision, tuple := ID(record.ID), decodeDecision(now, peer, record), t.decodeTuple(peer, record)
	if !t.claimRestoredID(now, id) || !t.hasPath(decision.Path) || !t.hasCapacity(len(t.owned), len(t.restoredIDs)) {
		t.enqueueCloseOfID(now, peer, id) // Not transmitted while the flow is live at peer.
		return
	}
	t.startDenialScan(now)
	dwellEnd := decodeDwellEnd(now, record.Dwell)
	if path, ok := t.findUnacknowledgedDefaultPath(peer, record); ok && path != decision.Path {
		decision.Decision, dwellEnd = mesh.Decision{Path: path, Reason: mesh.ReasonDefaultPath}, mesh.Never
	}
	if !t.hasPath(decision.Second.Path) {
		decision.Second = mesh.SecondPath{}
	}
	if reopened := t.tuples.find(tuple); reopened != nil && reopened.state != stateInbound {
		t.continueAsReopenedFlow(now, reopened, decision, dwellEnd)
		t.enqueueCloseOfID(now, peer, id)
		return
	}
	flow := &Flow{
		id: id, policy: policy.ID(record.Policy), service: record.Service, rate: decodeRate(record),
		dwellEnd: dwellEnd, siteEpoch: record.Decision.SiteEpoch, flags: flagPeerMayKnow,
		supportsSecondPath: decision.Second.Exists(), mayHaveSecondPath: decision.Second.Exists(),
	}
	flow.limitLifetime(now.Add(OrphanTimeout))
	t.addPendingFlow(flow, tuple)
	t.completeOpen(now, flow, decision, mesh.Routine, EventRestored)
}

// findUnacknowledgedDefaultPath returns the default path to which a handed-back flow may have moved without the knowledge of peer.
// Such a move follows the end of the dwell time. So a flow that did not make it is free to make it now, and
// restoring the flow on that path keeps P5 in both cases, whereas restoring it on the path of record does not.
func (t *Table) findUnacknowledgedDefaultPath(peer *peer, record *wire.FlowRecord) (path mesh.Path, ok bool) {
	dwell := record.Dwell
	path, ok = t.journal.findDefaultPath(peer.site, policy.ID(record.Policy))
	if !ok && !t.journal.covers(ID(record.ID)) {
		path, ok = mesh.Path{Site: peer.site, Local: dwell.DefaultRemote, Remote: dwell.DefaultLocal}, dwell.HasDefaultPath
	}
	return path, ok && dwell.RemainingTime == 0 && t.hasPath(path)
}

// setDefaultPath adds the default path of an inbound binding to its hand-back, for an owner that has lost its disk.
func (t *Table) setDefaultPath(dwell *wire.FlowDwell, flow *Flow) {
	path, ok := t.config.FindDefaultPath(flow.path.Site, t.site, t.resolvePolicy(flow.policy))
	dwell.HasDefaultPath, dwell.DefaultLocal, dwell.DefaultRemote = ok, path.Remote, path.Local
}

// claimRestoredID reports whether id is handed back for the first time. A
// retransmitted hand-back must not recreate a flow that has since been closed.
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

// continueAsReopenedFlow transfers a handed-back decision to the flow that a client has opened with the same tuple.
func (t *Table) continueAsReopenedFlow(now mesh.Time, flow *Flow, decision Decision, dwellEnd mesh.Time) {
	if flow.state == statePending {
		flow.dwellEnd = dwellEnd
		t.completeOpen(now, flow, decision, mesh.Urgent, EventDecided)
	} else {
		// Its placement may have been a change of paths.
		flow.setDwellEnd(max(flow.dwellEnd, now.Add(dwellTime)))
		t.enqueueRate(now, flow.group.peer, flow)
	}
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
