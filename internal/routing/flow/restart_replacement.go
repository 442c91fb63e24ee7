package flow

import (
	"encoding/binary"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A client may open a tuple anew while a silent site holds its flow of an earlier boot. That flow must not return:
// neither after the close of its replacement, nor ahead of the replacement after another restart.

// mayReplaceFlow reports whether flow is a client's and, at site, may replace one that a site has yet to return.
func (t *Table) mayReplaceFlow(now mesh.Time, flow *Flow, site mesh.SiteID) bool {
	closedTuples, previous := t.restart.closedTuples, &t.summary.previous
	if closedTuples == nil || len(closedTuples) >= t.maxFlows || flow.tuple == nil || !flow.hasClientLease {
		return false
	}
	hasAllTuples := previous.bootNonces != nil || t.log.wasComplete
	mayBeAtOtherSite := flow.service != 0 && (previous.hasTuple(flow.tuple.key) || !hasAllTuples && t.mayReturnServiceFlows(now, flow.service))
	return mayBeAtOtherSite || t.mayHoldFlows(now, site)
}

// mayReturnServiceFlows reports whether flows that a previous process had to the service with id may still be restored.
func (t *Table) mayReturnServiceFlows(now mesh.Time, id mesh.ServiceID) bool {
	service := t.resolveService(id)
	return service == nil || t.IsRestoring(now) || slices.ContainsFunc(service.Sites, func(site mesh.SiteID) bool {
		return site != t.site && !t.isPlanned(site) && t.mayHoldFlows(now, site)
	})
}

// recordClosedTuple notes the end of a placed flow.
func (t *Table) recordClosedTuple(now mesh.Time, flow *Flow) {
	if t.mayReplaceFlow(now, flow, flow.path.Site) {
		t.putClosedTuple(now, flow.tuple.key.computeDigest(), t.bootNonce)
	}
}

// putClosedTuple prevents the restoration of the flows that have the tuple with digest, and are older than the boot with bootNonce.
func (t *Table) putClosedTuple(now mesh.Time, digest uint64, bootNonce uint32) {
	t.restart.closedTuples[digest] = bootNonce
	t.log.putEntry(now, logClosedTuple, ID(digest), binary.BigEndian.AppendUint32(nil, bootNonce))
}

// logReplacement is part of the placement of flow at site. Only the next process needs the entry: this one finds flow by its tuple.
func (t *Table) logReplacement(now mesh.Time, flow *Flow, site mesh.SiteID) {
	if t.mayReplaceFlow(now, flow, site) {
		t.log.putEntry(now, logReplacement, flow.id, binary.BigEndian.AppendUint64(nil, flow.tuple.key.computeDigest()))
		t.restart.replacementIDs[flow.id] = true
	}
}

func (t *Table) deleteReplacement(now mesh.Time, flow *Flow) {
	if !t.restart.replacementIDs[flow.id] {
		return
	}
	delete(t.restart.replacementIDs, flow.id)
	t.log.deleteEntry(now, logReplacement, flow.id)
	if flow.group == nil { // It was never placed, and its client may get the earlier flow instead.
		t.SyncLog(now)
	}
}

// loadReplacement turns the logReplacement entry of the flow with id into a logClosedTuple entry.
func (t *Table) loadReplacement(now mesh.Time, id ID, digest uint64) {
	if bootNonce, exists := t.restart.closedTuples[digest]; !exists || !t.journal.isEarlierBoot(id, bootNonce) {
		t.putClosedTuple(now, digest, uint32(id>>32))
	}
}

// disclaimReplacedFlow disclaims the flow with id if a later process than the one that opened it has had another flow with tuple.
// The placement of that one may have been a change of paths, so it gets a dwell time, now or at its restoration.
func (t *Table) disclaimReplacedFlow(now mesh.Time, id ID, tuple TupleKey) {
	if len(t.restart.closedTuples) == 0 || !t.mayReturn(id) {
		return
	}
	if bootNonce, isClosed := t.restart.closedTuples[tuple.computeDigest()]; !isClosed || !t.journal.isEarlierBoot(id, bootNonce) {
		return
	}
	t.disclaimID(now, id)
	if replacement := t.tuples.find(tuple); replacement != nil && replacement.state == statePlaced {
		t.restartDwellTime(now, replacement)
	} else {
		t.restart.replacedTuples[tuple] = true
	}
}

// restartDwellTime gives a placed flow a full dwell time, and tells its site.
func (t *Table) restartDwellTime(now mesh.Time, flow *Flow) {
	flow.setDwellEnd(max(flow.dwellEnd, now.Add(dwellTime)))
	t.enqueueRate(now, t.getRecordPeer(now, flow), flow)
}
