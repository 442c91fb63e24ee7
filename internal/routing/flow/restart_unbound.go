package flow

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// No site can return a flow whose first binding has not arrived. So the summary holds the restore record that its site would send.

// maxUnboundFlows bounds the number of those records.
const maxUnboundFlows = 4096

type unboundRecord struct {
	site   mesh.SiteID
	record wire.FlowRecord
}

// reviewUnboundFlows forgets the flows that are bound or closed, and keeps the marker current while any other is overdue.
func (s *summaryState) reviewUnboundFlows(now mesh.Time) {
	s.unboundFlows = slices.DeleteFunc(s.unboundFlows, func(flow *Flow) bool { return !flow.isUnbound() })
	s.isMarkerStale = s.isMarkerStale || s.hasUnboundRecords ||
		slices.ContainsFunc(s.unboundFlows, func(flow *Flow) bool { return flow.isBindingOverdue(now) })
}

func (f *Flow) isUnbound() bool { return f.state == statePlaced && !f.hasFlag(flagPeerHasTuple) }

func (f *Flow) isBindingOverdue(now mesh.Time) bool {
	return f.isUnbound() && now.Sub(f.decisionTime) >= pollInterval
}

// listUnboundRecords returns the records for the next summary. They omit second paths.
func (t *Table) listUnboundRecords(now mesh.Time) []unboundRecord {
	s := &t.summary
	records := slices.Clone(s.previous.unboundRecords)
	for _, flow := range s.unboundFlows {
		if !flow.isBindingOverdue(now) || len(records) >= maxUnboundFlows {
			continue
		}
		record, decision := newBindingRecord(now, flow), flow.getDecision()
		decision.Path, decision.Second = decision.Path.Reverse(t.site), mesh.SecondPath{}
		record.Kind, record.Decision = wire.FlowRestore, encodeDecision(decision, flow.siteEpoch)
		if flow.tuple != nil {
			record.Tuple = wire.FlowTuple(NewTupleKey(flow.tuple.key.FiveTuple().Reverse()))
			if !flow.tuple.isUnverified {
				record.TupleProof = t.computeTupleProof(flow.path.Site, flow.id, flow.tuple.key)
			}
		}
		records = append(records, unboundRecord{flow.path.Site, record})
	}
	s.hasUnboundRecords = len(records) > 0
	return records
}

// restoreUnboundFlows restores the summary's flows of each site that has returned its own. That is a decision, which needs a round trip.
func (t *Table) restoreUnboundFlows(now mesh.Time) {
	previous := &t.summary.previous
	previous.unboundRecords = slices.DeleteFunc(previous.unboundRecords, func(unbound unboundRecord) bool {
		id := ID(unbound.record.ID)
		if !t.mayReturn(id) || t.heldByID[id] != nil || t.haveBindingsExpired(now) {
			return true
		}
		if t.isCatchingUp || t.config.Site(unbound.site) == nil {
			return false
		}
		peer := t.getPeer(now, unbound.site)
		if !peer.isRestoreComplete && !peer.isAwaitingRestore(now) {
			t.probeSite(now, peer.site)
			t.requestRestore(now, peer, now.Add(RestoreWindow))
		}
		if peer.isRestoreComplete && !t.collectServiceRestore(now, peer, &unbound.record) {
			t.holdRestore(now, peer, &unbound.record, now)
		}
		return peer.isRestoreComplete
	})
}
