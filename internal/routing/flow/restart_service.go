package flow

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// serviceRestore collects the restore records of one service that may be stale: a site that
// a flow has left keeps its binding until the close arrives. The journal names such sites.
type serviceRestore struct {
	service      mesh.ServiceID
	awaitedPeers []*peer
	isDeleted    bool
	deadline     mesh.Time        // the end of the wait for awaitedPeers
	queue        []*queuedRestore // in order of arrival
	queuedByID   map[ID]*queuedRestore
	holders      []holderSite // the sites that have returned a record
}

// holderSite tracks an outage that begins while the records of a site are queued. It counts towards the failover delay.
type holderSite struct {
	site     mesh.SiteID
	liveTime mesh.Time // when a path to site was last live
}

func (r *serviceRestore) findHolder(site mesh.SiteID) int {
	return slices.IndexFunc(r.holders, func(holder holderSite) bool { return holder.site == site })
}

// probeHolderSites updates the liveTime of each site whose records are queued, or are held for their own path.
// After that wait, a permitted path that answers restores the flow.
func (t *Table) probeHolderSites(now mesh.Time) {
	isLiveBySite := make(map[mesh.SiteID]bool)
	updateLiveTime := func(site mesh.SiteID, liveTime *mesh.Time) {
		if _, isProbed := isLiveBySite[site]; !isProbed {
			t.probeSite(now, site)
			_, _, isLiveBySite[site] = t.router.SelectControlPath(now, site, 0)
		}
		if isLiveBySite[site] {
			*liveTime = now
		}
	}
	for _, collection := range t.serviceRestores {
		for index, holder := range collection.holders {
			updateLiveTime(holder.site, &collection.holders[index].liveTime)
		}
	}
	for _, held := range t.heldRestores {
		if held.liveTime != 0 && now < held.deadline.Add(pollInterval) {
			updateLiveTime(held.site, &held.liveTime)
		}
	}
}

// probeSite makes the selector look for a path to site, as it does for a new flow.
func (t *Table) probeSite(now mesh.Time, site mesh.SiteID) {
	if t.config.Site(site) != nil {
		t.selector.PlaceFlow(now, mesh.Destination{Site: site}, t.config.Policies.Default(), now)
	}
}

type queuedRestore struct {
	site   mesh.SiteID
	record wire.FlowRecord
	tuple  TupleKey
	// reopened is the pending flow with tuple, if any. It waits here, so that it does not block the queue with reopenedKey.
	reopened    *Flow
	reopenedKey pendingKey
	deadline    mesh.Time // see holdRestore
	liveTime    mesh.Time // likewise
}

// collectServiceRestore queues record for restoreServiceFlows. Of two sites' bindings of one flow,
// it closes the one with the earlier site epoch. If it returns false, the caller must restore the flow.
func (t *Table) collectServiceRestore(now mesh.Time, peer *peer, record *wire.FlowRecord) bool {
	id, service := ID(record.ID), t.resolveService(record.Service)
	if _, isRestored := t.restoredIDs[id]; isRestored || record.Service == 0 {
		return false
	}
	if service == nil { // Its former sites are unknown, so they have the default delay to return their flows.
		if !t.journal.mayHaveStaleBindings(peer.site) {
			return false
		}
		service = &config.Service{ID: t.aliasDeletedService(record.Service), FailoverDelay: config.DefaultFailoverDelay}
	}
	record.Service = service.ID
	if t.journal.covers(id) && !t.journal.mayHaveStaleBindings(peer.site) {
		return false
	}
	collection := t.findServiceRestore(record.Service)
	if collection == nil {
		collection = t.startServiceRestore(now, service)
	}
	if collection.findHolder(peer.site) < 0 {
		collection.holders = append(collection.holders, holderSite{peer.site, now})
	}
	switch queued := collection.queuedByID[id]; {
	case queued == nil && len(collection.queue) >= t.maxFlows/len(t.serviceRestores):
		return false
	case queued == nil:
		queued = t.newQueuedRestore(peer, record)
		collection.queue, collection.queuedByID[id] = append(collection.queue, queued), queued
	case queued.site == peer.site:
		return true // a retransmission
	case int8(record.Decision.SiteEpoch-queued.record.Decision.SiteEpoch) > 0:
		t.enqueueCloseOfID(now, t.getPeer(now, queued.site), id)
		queued.site, queued.record = peer.site, *record
	default:
		t.enqueueCloseOfID(now, peer, id)
	}
	return true
}

// newQueuedRestore returns a restore record for which a flow that is opened with its tuple waits, until releaseRestore.
func (t *Table) newQueuedRestore(peer *peer, record *wire.FlowRecord) *queuedRestore {
	queued := &queuedRestore{site: peer.site, record: *record}
	queued.tuple, _ = t.decodeRestoredTuple(peer, record)
	if !queued.tuple.IsZero() {
		t.restoreByTuple[queued.tuple] = queued
	}
	return queued
}

// attachToRestore reports whether a queued restore record has the tuple of a pending flow. The flow then waits for its restoration.
func (t *Table) attachToRestore(flow *Flow, key pendingKey) bool {
	if !key.hasTuple {
		return false
	}
	queued := t.restoreByTuple[flow.tuple.key]
	if queued != nil {
		queued.reopened, queued.reopenedKey = flow, key
	}
	return queued != nil
}

// findServiceRestore returns nil if no restore of service is queued.
func (t *Table) findServiceRestore(service mesh.ServiceID) *serviceRestore {
	for _, collection := range t.serviceRestores {
		if collection.service == service {
			return collection
		}
	}
	return nil
}

// startServiceRestore asks every site of service for its flows. A silent site may hold the current
// binding of one, and restoring it elsewhere is a change of site, so the wait is the failover delay.
func (t *Table) startServiceRestore(now mesh.Time, service *config.Service) *serviceRestore {
	deadline := now.Add(max(restoreTimeout, service.FailoverDelay))
	collection := &serviceRestore{service: service.ID, isDeleted: len(service.Sites) == 0, deadline: deadline, queuedByID: make(map[ID]*queuedRestore)}
	for _, site := range service.Sites {
		if site == t.site {
			continue
		}
		if peer := t.getPeer(now, site); !peer.isRestoreComplete {
			t.requestRestore(now, peer, deadline)
			collection.awaitedPeers = append(collection.awaitedPeers, peer)
		}
	}
	t.serviceRestores = append(t.serviceRestores, collection)
	return collection
}

// restoreServiceFlows restores the queued flows of each service whose sites
// have all finished or timed out. It reports whether it stopped at workLimit.
func (t *Table) restoreServiceFlows(now mesh.Time) (hasBacklog bool) {
	budget := workLimit
	t.serviceRestores = slices.DeleteFunc(t.serviceRestores, func(collection *serviceRestore) bool {
		if !t.isCatchingUp { // An older version may show a site as planned that has flows.
			collection.awaitedPeers = slices.DeleteFunc(collection.awaitedPeers, func(peer *peer) bool { return t.isPlanned(peer.site) })
		}
		hasSilentSite := collection.isDeleted || slices.ContainsFunc(collection.awaitedPeers, func(peer *peer) bool { return !peer.isRestoreComplete })
		if hasSilentSite && now < collection.deadline || t.isCatchingUp {
			return false
		}
		for _, peer := range collection.awaitedPeers {
			if !peer.isRestoreComplete {
				t.journal.recordSiteChange(now, peer.site)
			}
		}
		for ; budget > 0 && len(collection.queue) > 0; budget-- {
			queued := popFront(&collection.queue)
			delete(collection.queuedByID, ID(queued.record.ID))
			if hasSilentSite { // The flow may have been at that site, so its restoration counts as a move.
				queued.record.Dwell.IsUnconfirmed = true
			}
			t.releaseRestore(now, queued, func(peer *peer) {
				if !t.holdRestore(now, peer, &queued.record, collection.holders[collection.findHolder(peer.site)].liveTime) {
					t.restoreFlow(now, peer, &queued.record, decodeDecision(now, peer, &queued.record.Decision))
				}
			})
		}
		return len(collection.queue) == 0
	})
	return budget == 0
}

// releaseRestore ends the wait of queued, and calls restore unless its site has been revoked.
func (t *Table) releaseRestore(now mesh.Time, queued *queuedRestore, restore func(*peer)) {
	delete(t.restoreByTuple, queued.tuple)
	if t.config.Site(queued.site) != nil {
		restore(t.getPeer(now, queued.site))
	}
	if flow := queued.reopened; flow != nil && flow.state == statePending { // The restore record was refused, or is held.
		t.enqueuePendingFlow(flow, t.reclassifyFlow(now, flow, queued.reopenedKey))
	}
	t.hasPendingBacklog = true
}
