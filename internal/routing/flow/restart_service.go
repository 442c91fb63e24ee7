package flow

import (
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// serviceHandBack collects the hand-backs of one service that may be stale: a site that
// a flow has left keeps its binding until the close arrives. The journal names such sites.
type serviceHandBack struct {
	service      mesh.ServiceID
	awaitedPeers []*peer
	deadline     mesh.Time   // the end of the wait for awaitedPeers
	queue        []*handBack // in order of arrival
	queuedByID   map[ID]*handBack
}

type handBack struct {
	site   mesh.SiteID
	record wire.FlowRecord
	tuple  TupleKey
	// reopened is the pending flow with tuple, if any. It waits here, so that it does not block the queue with reopenedKey.
	reopened    *Flow
	reopenedKey pendingKey
}

// collectServiceHandBack queues record for restoreServiceFlows. Of two sites' bindings of one flow,
// it closes the one with the earlier site epoch. If it returns false, the caller must restore the flow.
func (t *Table) collectServiceHandBack(now mesh.Time, peer *peer, record *wire.FlowRecord) bool {
	id, service := ID(record.ID), t.config.Service(record.Service)
	if _, isRestored := t.restoredIDs[id]; isRestored || service == nil || !slices.Contains(service.Sites, peer.site) {
		return false
	}
	if t.journal.covers(id) && !t.journal.mayHaveStaleBindings(peer.site) {
		return false
	}
	collection := t.findServiceHandBack(record.Service)
	if collection == nil {
		collection = t.startServiceHandBack(now, service)
	}
	switch queued := collection.queuedByID[id]; {
	case queued == nil && len(collection.queue) >= t.maxFlows/len(t.serviceHandBacks):
		return false
	case queued == nil:
		queued = &handBack{site: peer.site, record: *record, tuple: t.decodeTuple(peer, record)}
		if !queued.tuple.IsZero() {
			t.handBackByTuple[queued.tuple] = queued
		}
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

// attachToHandBack reports whether a queued hand-back has the tuple of a pending flow. The flow then waits for its restoration.
func (t *Table) attachToHandBack(flow *Flow, key pendingKey) bool {
	if !key.hasTuple {
		return false
	}
	queued := t.handBackByTuple[flow.tuple.key]
	if queued != nil {
		queued.reopened, queued.reopenedKey = flow, key
	}
	return queued != nil
}

// findServiceHandBack returns nil if no hand-back of service is queued.
func (t *Table) findServiceHandBack(service mesh.ServiceID) *serviceHandBack {
	for _, collection := range t.serviceHandBacks {
		if collection.service == service {
			return collection
		}
	}
	return nil
}

// startServiceHandBack asks every site of service for its flows. A silent site may hold the current
// binding of one, and restoring it elsewhere is a change of site, so the wait is the failover delay.
func (t *Table) startServiceHandBack(now mesh.Time, service *config.Service) *serviceHandBack {
	deadline := now.Add(max(handBackTimeout, service.FailoverDelay))
	collection := &serviceHandBack{service: service.ID, deadline: deadline, queuedByID: make(map[ID]*handBack)}
	for _, site := range service.Sites {
		if site == t.site {
			continue
		}
		if peer := t.getPeer(now, site); !peer.hasHandedBack {
			t.requestHandBack(now, peer, deadline)
			collection.awaitedPeers = append(collection.awaitedPeers, peer)
		}
	}
	t.serviceHandBacks = append(t.serviceHandBacks, collection)
	return collection
}

// restoreServiceFlows restores the queued flows of each service whose sites
// have all finished or timed out. It reports whether it stopped at workLimit.
func (t *Table) restoreServiceFlows(now mesh.Time) (hasBacklog bool) {
	budget := workLimit
	t.serviceHandBacks = slices.DeleteFunc(t.serviceHandBacks, func(collection *serviceHandBack) bool {
		hasSilentSite := slices.ContainsFunc(collection.awaitedPeers, func(peer *peer) bool { return !peer.hasHandedBack })
		if hasSilentSite && now < collection.deadline {
			return false
		}
		for _, peer := range collection.awaitedPeers {
			if !peer.hasHandedBack {
				t.recordSiteChange(now, peer.site)
			}
		}
		for ; budget > 0 && len(collection.queue) > 0; budget-- {
			queued := popFront(&collection.queue)
			delete(collection.queuedByID, ID(queued.record.ID))
			if hasSilentSite { // The flow may have been at that site, so its restoration counts as a move.
				queued.record.Dwell.IsUnconfirmed = true
			}
			t.restoreQueuedFlow(now, queued)
		}
		return len(collection.queue) == 0
	})
	return budget == 0
}

func (t *Table) restoreQueuedFlow(now mesh.Time, queued *handBack) {
	delete(t.handBackByTuple, queued.tuple)
	if t.config.Site(queued.site) != nil {
		t.restoreFlow(now, t.getPeer(now, queued.site), &queued.record)
	}
	if flow := queued.reopened; flow != nil && flow.state == statePending { // The hand-back was refused.
		t.enqueuePendingFlow(flow, queued.reopenedKey)
	}
	t.hasPendingBacklog = true
}
