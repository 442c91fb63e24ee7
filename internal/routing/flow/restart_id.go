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
)

// restartState is what a table keeps for maxRestoreDelay after its start.
type restartState struct {
	catchUpTime mesh.Time // when the table was last catching up
	// disclaimedIDs were reported to a client as not found, so their flows must not return.
	disclaimedIDs map[ID]struct{}
}

func (t *Table) advanceRestartState(now mesh.Time) {
	if t.isCatchingUp {
		t.restart.catchUpTime = now
	} else if now.Sub(max(t.bootTime, t.restart.catchUpTime)) >= maxRestoreDelay {
		t.restart = restartState{}
	}
}

// mayReturn reports whether id can belong to a flow of a previous process that is neither restored nor disclaimed.
func (t *Table) mayReturn(id ID) bool {
	if bootNonce := uint32(id >> 32); bootNonce == 0 || bootNonce == t.bootNonce || t.restart.disclaimedIDs == nil || t.owned[id] != nil {
		return false
	}
	_, isRestored := t.restoredIDs[id]
	_, isDisclaimed := t.restart.disclaimedIDs[id]
	return !isRestored && !isDisclaimed
}

// IsRestoring reports whether flows of a previous process are still expected back.
func (t *Table) IsRestoring(now mesh.Time) bool {
	return t.isCatchingUp || now.Sub(max(t.bootTime, t.restart.catchUpTime, t.restoreTime)) < RestoreWindow || len(t.heldRestores) > 0 ||
		slices.ContainsFunc(t.serviceRestores, func(collection *serviceRestore) bool { return len(collection.queue) > 0 })
}

// AwaitsRestore reports whether a call for id should wait for an EventRestored, or for the end of IsRestoring.
// Otherwise it may get ErrNotFound, which is final: that flow is no longer restored.
func (t *Table) AwaitsRestore(now mesh.Time, id ID) bool {
	return t.mayReturn(id) && t.IsRestoring(now)
}

func (t *Table) disclaimID(id ID) {
	if t.mayReturn(id) && len(t.restart.disclaimedIDs) < t.maxFlows {
		t.restart.disclaimedIDs[id] = struct{}{}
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
