package flow

import (
	"maps"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// Unlike a path, a denial is decided by each end under its own version, so that one that lags cannot admit a flow.
// A gateway that is catching up may hold a denial that was deleted long ago, so it judges its flows only afterwards.

// denialScan is the progress of the check of all flows against a new version.
type denialScan struct {
	isActive bool
	cursor   int
}

// FindDenial returns the policy of version that denies flow, which may be inbound, or nil.
func (t *Table) FindDenial(version *config.Config, flow *Flow) *policy.Policy {
	if !version.Policies.HasDenials() {
		return nil
	}
	var tuple policy.FiveTuple
	if flow.tuple != nil {
		tuple = flow.tuple.key.FiveTuple()
	}
	if flow.state == stateInbound {
		return version.FindDenial(flow.path.Site, flow.policy, tuple.Reverse())
	}
	return version.FindDenial(t.site, flow.policy, tuple)
}

// isBindingDenied judges a record that would create an inbound binding, or give one its tuple.
func (t *Table) isBindingDenied(peer *peer, record *wire.FlowRecord) bool {
	if peer.deniedByID[ID(record.ID)] != nil {
		return true
	}
	if t.isCatchingUp || !t.config.Policies.HasDenials() {
		return false
	}
	if bound := peer.inboundByID[ID(record.ID)]; bound != nil && (bound.tuple != nil || TupleKey(record.Tuple).IsZero()) {
		return false
	}
	var tuple policy.FiveTuple
	if key := TupleKey(record.Tuple); !key.IsZero() {
		tuple = key.FiveTuple()
	}
	return t.config.FindDenial(peer.site, policy.ID(record.Policy), tuple) != nil
}

// startDenialScan makes the next calls of Advance end the flows that the active version denies.
func (t *Table) startDenialScan(now mesh.Time) {
	t.denialScan = denialScan{isActive: t.config.Policies.HasDenials() && !t.isCatchingUp}
	if t.denialScan.isActive {
		t.deadline = now
	}
}

func (t *Table) continueDenialScan(now mesh.Time) {
	t.denialScan.cursor = t.Scan(t.denialScan.cursor, func(flow *Flow) bool {
		switch denial := t.FindDenial(t.config.Config, flow); {
		case denial == nil:
		case flow.state == stateInbound:
			t.denyBinding(now, t.peerBySite[flow.path.Site], flow)
		case flow.state == statePending:
			flow.policy = denial.ID
			t.completeOpen(now, flow, t.stampDecision(now, mesh.Decision{Reason: mesh.ReasonDenied}), mesh.Routine, Event{Kind: EventDecided})
		default:
			t.closeFlow(now, flow, CauseDenied)
		}
		return true
	})
	t.denialScan.isActive = t.denialScan.cursor != 0
}

// denyBinding removes an inbound binding and tells its owner, which may skip the version that denies it.
func (t *Table) denyBinding(now mesh.Time, peer *peer, flow *Flow) {
	t.unbindFlow(now, peer, flow, CauseDenied)
	if peer.deniedByID == nil {
		peer.deniedByID = make(map[ID]*Flow)
	}
	peer.deniedByID[flow.id], flow.sequence = flow, t.lastSequence+1
	t.enqueueDenial(now, peer, flow)
}

func (t *Table) enqueueDenial(now mesh.Time, peer *peer, flow *Flow) {
	flow.flags &^= flagInUrgentQueue | flagInRoutineQueue
	peer.enqueueFlow(flow, mesh.Routine)
	t.scheduleFlushByUrgency(now, peer, mesh.Routine)
}

// repeatDenials queues the unacknowledged denials again, because a resync or the lack of a session discards them.
func (t *Table) repeatDenials(now mesh.Time, peer *peer) {
	if len(peer.deniedByID) == 0 || t.sender.GetWireVersion(peer.site) == 0 {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(peer.deniedByID)) {
		t.enqueueDenial(now, peer, peer.deniedByID[id])
	}
}

// applyDenial ends the owned flow with id, unless it has left peer.
func (t *Table) applyDenial(now mesh.Time, peer *peer, id ID) {
	if flow := t.owned[id]; flow != nil && (flow.path.Site == peer.site || flow.getRecordSite() == peer.site) {
		t.closeFlow(now, flow, CauseDenied)
	}
}
