package flow

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// RestoreWindow is how long flows are expected back after the start, the end of a catch-up, or the last restoration.
	RestoreWindow = 5 * time.Second
	// maxRestoreDelay exceeds the time for which a peer keeps the bindings of a previous process.
	maxRestoreDelay = 2 * bindingTimeout
	// maxBindingLifetime is how long a peer that hears nothing keeps its bindings, with the delay of its maintenance.
	maxBindingLifetime = bindingTimeout + 2*maintenanceInterval
)

// restartState is what a table keeps for maxRestoreDelay after its start.
type restartState struct {
	catchUpTime mesh.Time // when the table was last catching up
	// disclaimedIDs were closed, or reported to a client as not found, so their flows must not return.
	disclaimedIDs  map[ID]struct{}
	closingIDs     map[ID]bool       // see PrepareClose
	closedTuples   map[uint64]uint32 // the boot nonce by TupleKey.computeDigest; see putClosedTuple
	replacedTuples map[TupleKey]bool // see disclaimReplacedFlow
	replacementIDs map[ID]bool       // see logReplacement
	foreignTuples  map[ID]TupleKey   // see logForeignTuple
	// unboundRecords holds those of the summary and the log, until their flows are bound or cannot return.
	unboundRecords map[ID]*unboundRecord
	// unboundQueues holds those that await their site's own restore records.
	unboundQueues map[mesh.SiteID][]*unboundRecord
	requestTime   mesh.Time // the earliest time at which RequestRestore asks again
}

func newRestartState() restartState {
	return restartState{
		disclaimedIDs: make(map[ID]struct{}), closingIDs: make(map[ID]bool), closedTuples: make(map[uint64]uint32),
		foreignTuples: make(map[ID]TupleKey), unboundRecords: make(map[ID]*unboundRecord), unboundQueues: make(map[mesh.SiteID][]*unboundRecord),
		replacedTuples: make(map[TupleKey]bool), replacementIDs: make(map[ID]bool),
	}
}

func (t *Table) advanceRestartState(now mesh.Time) {
	if t.isCatchingUp {
		t.restart.catchUpTime = now
	} else if now.Sub(max(t.bootTime, t.restart.catchUpTime)) >= maxRestoreDelay && t.restart.disclaimedIDs != nil {
		t.deleteRestartEntries(now)
		t.restart = restartState{}
	}
}

// mayReturn reports whether id can belong to a flow of a previous process that is neither restored nor disclaimed.
func (t *Table) mayReturn(id ID) bool {
	if bootNonce := uint32(id >> 32); bootNonce == 0 || bootNonce == t.bootNonce || t.restart.disclaimedIDs == nil || t.owned[id] != nil {
		return false
	}
	_, isRestored := t.restoredIDs[id]
	return !isRestored && !t.IsDisclaimed(id)
}

// IsDisclaimed reports whether the restoration of the flow with id would be refused, because it was closed or reported as not found.
func (t *Table) IsDisclaimed(id ID) bool {
	_, isDisclaimed := t.restart.disclaimedIDs[id]
	return isDisclaimed
}

// IsRestoring reports whether flows of a previous process are still expected back.
func (t *Table) IsRestoring(now mesh.Time) bool {
	return t.isCatchingUp || now.Sub(max(t.bootTime, t.restart.catchUpTime, t.restoreTime)) < RestoreWindow || len(t.heldRestores) > 0 ||
		slices.ContainsFunc(t.serviceRestores, func(collection *serviceRestore) bool { return len(collection.queue) > 0 })
}

// AwaitsRestore reports whether a call for id should wait for an EventRestored, or for the end of IsRestoring.
// Otherwise it may get ErrNotRestored, or ErrNotFound, which is final: that flow is no longer restored.
func (t *Table) AwaitsRestore(now mesh.Time, id ID) bool {
	return t.mayReturn(id) && t.IsRestoring(now)
}

// RequestRestore asks the sites that may hold the flow with id to return it. One that has restarted too would never report that it has none.
func (t *Table) RequestRestore(now mesh.Time, id ID) {
	if !t.mayReturn(id) || now < t.restart.requestTime {
		return
	}
	t.restart.requestTime = now.Add(RestoreWindow)
	for _, site := range t.summary.previous.sites {
		if t.mayHoldFlows(now, site) {
			t.probeSite(now, site)
			t.requestRestore(now, t.getPeer(now, site), t.restart.requestTime)
		}
	}
}

// PrepareClose announces that the flow with id will be closed once it is restored. From now on, an open of its tuple is a new flow.
func (t *Table) PrepareClose(id ID) {
	if t.mayReturn(id) && len(t.restart.closingIDs) < t.maxFlows {
		t.restart.closingIDs[id] = true
	}
}

// mayBeHeld reports whether a site may still return the flow with id, which is of a previous process.
func (t *Table) mayBeHeld(now mesh.Time, id ID) bool {
	previous := &t.summary.previous
	if t.restart.unboundRecords[id] != nil || !slices.Contains(previous.bootNonces, uint32(id>>32)) {
		return !t.haveBindingsExpired(now)
	}
	return slices.ContainsFunc(previous.sites, func(site mesh.SiteID) bool { return t.mayHoldFlows(now, site) })
}

// mayHoldFlows reports whether site may have flows of a previous process that it has not returned.
func (t *Table) mayHoldFlows(now mesh.Time, site mesh.SiteID) bool {
	peer := t.peerBySite[site]
	return t.config.Site(site) != nil && !t.haveBindingsExpired(now) && (peer == nil || !peer.isRestoreComplete)
}

func (t *Table) haveBindingsExpired(now mesh.Time) bool {
	return now.Sub(t.bootTime) >= maxBindingLifetime
}

func (t *Table) disclaimID(now mesh.Time, id ID) {
	if t.mayReturn(id) && len(t.restart.disclaimedIDs) < t.maxFlows {
		t.restart.disclaimedIDs[id] = struct{}{}
		t.deletePreviousRecord(now, id)
		t.summarizeClose(now, &Flow{id: id})
	}
}

// hasRestoreCapacity lets peer return as many flows as it can have held for one site, which leaves room for other sites' flows.
func (t *Table) hasRestoreCapacity(peer *peer) bool {
	if t.hasCapacity(len(t.owned), len(t.owned)) {
		return true
	}
	ownedCount, _ := t.PeerFlowCount(peer.site)
	return len(t.owned) < t.maxFlows && t.hasCapacity(ownedCount, ownedCount)
}
