package flow

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// The previous process may have committed a move whose binding never arrived. The restore record or the journal names the one move
// that it can have been. A flow whose dwell time has expired at the remote site either made that move or is free to make it now,
// so restoring it there keeps P5 in both cases. Within the dwell time, the journal tells whether it moved.
// Either way that is a decision, and passes the guard like any other.

// findPossibleMove returns the move that the flow of a restore record may have made without the knowledge of peer, or a decision
// without a path. isCertain is true if the journal shows that its dwell time did not prevent the move.
func (t *Table) findPossibleMove(now mesh.Time, peer *peer, record *wire.FlowRecord) (decision mesh.Decision, isCertain bool) {
	move := t.journal.findMove(moveKey{ID(record.ID), policy.ID(record.Policy), record.Decision.Path.Reverse(peer.site)})
	if !move.HasOffer {
		move.HasOffer, move.Offer = record.Dwell.HasOffer, record.Dwell.Offer
	}
	if !move.HasOffer || now.Sub(t.bootTime) >= dwellTime { // The dwell time of that move has expired too.
		return mesh.Decision{}, false
	}
	decision = mesh.Decision{Path: move.Offer.Path, Second: move.Offer.Second, Reason: move.Offer.Reason}
	decision.Path.Site = peer.site
	if move.Offer.HasSecond {
		decision.Second.Path.Site = peer.site
	}
	return decision, move.IsUnconfirmed
}

// holdRestore reports whether the flow of record waits for restoreHeldFlows, because it may have made a move or awaitsVersion.
// liveTime is 0 unless it may have left peer for a site that is silent, or has restarted too. It is then when peer was last reachable.
func (t *Table) holdRestore(now mesh.Time, peer *peer, record *wire.FlowRecord, liveTime mesh.Time) bool {
	_, isRestored := t.restoredIDs[ID(record.ID)]
	move, _ := t.findPossibleMove(now, peer, record)
	if move.Path.Site == 0 && liveTime == 0 && !t.awaitsVersion(now, peer.site, record) || isRestored || len(t.heldRestores) >= t.maxFlows {
		return false
	}
	held := t.newQueuedRestore(peer, record)
	held.liveTime = liveTime
	held.deadline, t.offerReviewTime, t.deadline = now.Add(mesh.MaxRoundTripAge), now, now
	t.heldRestores, t.heldByID[ID(record.ID)] = append(t.heldRestores, held), held
	return true
}

// awaitsVersion reports whether the path of a restore record of site may exist only in a version that has yet to arrive.
func (t *Table) awaitsVersion(now mesh.Time, site mesh.SiteID, record *wire.FlowRecord) bool {
	isLagging := t.isCatchingUp || t.config.Version < record.Decision.Version && now.Sub(t.bootTime) < OrphanTimeout
	return isLagging && !t.hasPath(record.Decision.Path.Reverse(site))
}

// restoreHeldFlows restores each held flow on the paths of its possible move once the guard permits that, or on those of
// the remote site once it cannot.
func (t *Table) restoreHeldFlows(now mesh.Time) {
	budget := workLimit
	t.heldRestores = slices.DeleteFunc(t.heldRestores, func(held *queuedRestore) bool {
		if budget == 0 {
			return false
		}
		if t.awaitsVersion(now, held.site, &held.record) {
			held.deadline = now.Add(mesh.MaxRoundTripAge)
			return false
		}
		decision, isDecided := t.decideHeldFlow(now, held)
		if isDecided && held.liveTime != 0 {
			decision, isDecided = t.guardSiteChange(now, held, decision)
		}
		if isDecided {
			budget--
			delete(t.heldByID, ID(held.record.ID))
			t.releaseRestore(now, held, func(peer *peer) { t.restoreFlow(now, peer, &held.record, decision) })
		}
		return isDecided
	})
	if budget == 0 {
		t.offerReviewTime = now
	}
}

func (t *Table) decideHeldFlow(now mesh.Time, held *queuedRestore) (decision Decision, isDecided bool) {
	peer, record := t.getPeer(now, held.site), &held.record
	bound := decodeDecision(now, peer, &record.Decision)
	move, isCertain := t.findPossibleMove(now, peer, record)
	decision = t.stampDecision(now, move)
	current, next := getPathPair(&bound.Decision), getPathPair(&decision.Decision)
	if move.Path.Site == 0 || current.hasSamePaths(next) {
		return bound, true
	}
	record.Dwell.IsUnconfirmed = true
	m := t.describeTransition(now, current, &decision, t.resolvePolicy(policy.ID(record.Policy)))
	m.isSiteSilent, m.isMissing = false, true // The restart is the cause, and the site has answered.
	m.isPathChange = m.isPathChange && !isCertain
	dwellEnd := held.deadline.Add(record.Dwell.RemainingTime - mesh.MaxRoundTripAge) // It ends a little later than the owner's did.
	for path := range next.listPathsNotIn(pathPair{}) {                              // That includes a path that the move keeps.
		m.roundTripTime = min(m.roundTripTime, t.selector.GetEvidence(now, path).RoundTripTime)
	}
	if m.check(now, dwellEnd) == nil {
		decision.MeasurementAge = now.Sub(m.roundTripTime)
		return decision, true
	}
	t.requestRoundTrips(now, pathPair{}, next, now.Add(-mesh.MaxRoundTripAge))
	return bound, now >= held.deadline || m.isPathChange && dwellEnd > held.deadline.Add(-time.Second)
}

// guardSiteChange makes restored a decision under the active version, once its first path has a round trip. A second path
// without one is dropped. The selector replaces a first path that has failed, or that is forbidden and past its dwell time.
func (t *Table) guardSiteChange(now mesh.Time, held *queuedRestore, restored Decision) (decision Decision, isDecided bool) {
	flowPolicy, minTime := t.resolvePolicy(policy.ID(held.record.Policy)), now.Add(-mesh.MaxRoundTripAge)
	decision = t.stampDecision(now, restored.Decision)
	t.requestRoundTrips(now, pathPair{}, getPathPair(&decision.Decision), minTime)
	roundTripTime := t.selector.GetEvidence(now, decision.Path).RoundTripTime
	isReplaceable := held.record.Dwell.RemainingTime == 0 && !t.config.PermitsPath(t.site, decision.Path, flowPolicy)
	if isReplaceable || roundTripTime <= minTime && now >= held.deadline {
		placement := t.selector.PlaceFlow(now, mesh.Destination{Site: held.site}, flowPolicy, held.deadline.Add(-mesh.MaxRoundTripAge))
		if placement.Reason == mesh.ReasonUnreachable && roundTripTime <= minTime {
			placement = t.selectOtherSite(now, held, flowPolicy)
		}
		// Like any flow, it keeps a forbidden path that delivers if there is no other.
		if placement.Path.Site != 0 || placement.Reason == mesh.ReasonPending || roundTripTime <= minTime {
			return t.stampDecision(now, placement), placement.Path.Site != 0 || now >= max(held.deadline, t.getFailoverTime(held)).Add(OrphanTimeout)
		}
	}
	if decision.Second.Exists() {
		secondTime := t.selector.GetEvidence(now, decision.Second.Path).RoundTripTime
		if secondTime > minTime && t.config.PermitsPath(t.site, decision.Second.Path, flowPolicy) {
			roundTripTime = min(roundTripTime, secondTime)
		} else {
			decision.Second = mesh.SecondPath{}
		}
	}
	if decision.Reason == mesh.ReasonDefaultPath { // The default order had no part in this decision.
		decision.Reason = mesh.ReasonBestEffort
	}
	decision.MeasurementAge = now.Sub(roundTripTime)
	return decision, roundTripTime > minTime
}

// selectOtherSite places a held flow at any site of its service, once its own has been silent for the failover delay.
func (t *Table) selectOtherSite(now mesh.Time, held *queuedRestore, flowPolicy *policy.Policy) mesh.Decision {
	service := t.resolveService(held.record.Service)
	if service == nil {
		return mesh.Decision{Reason: mesh.ReasonUnreachable}
	}
	failoverTime := t.getFailoverTime(held)
	if now < failoverTime {
		return mesh.Decision{Reason: mesh.ReasonPending}
	}
	return t.selector.PlaceFlow(now, mesh.Destination{Service: service.ID}, flowPolicy, failoverTime)
}

// getFailoverTime returns when a held flow may leave its site, if that stays silent. It is not before the start of the hold.
func (t *Table) getFailoverTime(held *queuedRestore) mesh.Time {
	failoverTime := held.deadline.Add(-mesh.MaxRoundTripAge)
	if service := t.resolveService(held.record.Service); service != nil {
		return max(failoverTime, held.liveTime.Add(service.FailoverDelay))
	}
	return failoverTime
}
