package flow

import (
	"encoding/binary"
	"maps"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// No site can return a flow whose first binding has not arrived. So the log holds the restore record that its site would send.
// The summary keeps that record current while the binding is overdue, and outlasts a crash even if the disk fails.

// maxUnboundFlows bounds the number of the summary's records.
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

// newUnboundRecord returns the record of flow with decision. It omits the second path.
func (t *Table) newUnboundRecord(now mesh.Time, flow *Flow, decision Decision) unboundRecord {
	record, site := newBindingRecord(now, flow), decision.Path.Site
	decision.Path, decision.Second = decision.Path.Reverse(t.site), mesh.SecondPath{}
	record.Kind, record.Decision = wire.FlowRestore, encodeDecision(decision, flow.siteEpoch)
	if flow.tuple != nil {
		tuple := flow.tuple.key.FiveTuple()
		record.Tuple = wire.FlowTuple(NewTupleKey(tuple.Reverse()))
		if !flow.tuple.isUnverified && t.isForeignAddress(site, tuple.Destination.Addr()) {
			record.TupleProof = t.computeTupleProof(site, flow.id, flow.tuple.key)
		}
	}
	return unboundRecord{site, record}
}

func (u *unboundRecord) appendBytes(data []byte) []byte {
	var writer wire.FlowUpdateWriter
	writer.Reset(wire.FlowUpdate{})
	writer.AppendRecord(&u.record)
	return append(binary.AppendUvarint(binary.AppendUvarint(data, uint64(u.site)), uint64(len(writer.Bytes()))), writer.Bytes()...)
}

func readUnboundRecord(reader *wire.Reader) (unbound unboundRecord, isValid bool) {
	site := mesh.SiteID(reader.ReadUvarint())
	_, records, err := wire.ParseFlowUpdate(reader.ReadBytes(int(min(reader.ReadUvarint(), uint64(reader.Len())))), nil)
	if err != nil || len(records) != 1 {
		return unboundRecord{}, false
	}
	return unboundRecord{site, records[0]}, true
}

// listUnboundRecords returns the records for the next summary.
func (t *Table) listUnboundRecords(now mesh.Time) []unboundRecord {
	s := &t.summary
	s.previous.unboundRecords = slices.DeleteFunc(s.previous.unboundRecords, func(unbound unboundRecord) bool {
		return t.restart.unboundRecords[ID(unbound.record.ID)] == nil
	})
	records := slices.Clone(s.previous.unboundRecords)
	for _, flow := range s.unboundFlows {
		if flow.isBindingOverdue(now) && len(records) < maxUnboundFlows {
			records = append(records, t.newUnboundRecord(now, flow, flow.getDecision()))
		}
	}
	s.hasUnboundRecords = len(records) > 0
	return records
}

// loadUnboundRecords adds the summary's records to the log's, which are older, and queues them all.
func (t *Table) loadUnboundRecords() {
	r, previous := &t.restart, &t.summary.previous
	for _, unbound := range previous.unboundRecords {
		r.unboundRecords[ID(unbound.record.ID)] = &unbound
	}
	for _, id := range slices.Sorted(maps.Keys(r.unboundRecords)) {
		unbound := r.unboundRecords[id]
		if len(r.unboundQueues[unbound.site]) == 0 && !slices.Contains(previous.sites, unbound.site) {
			previous.sites = append(previous.sites, unbound.site)
		}
		r.unboundQueues[unbound.site] = append(r.unboundQueues[unbound.site], unbound)
	}
}

// deletePreviousRecord forgets the record that a previous process stored for the flow with id, if any.
func (t *Table) deletePreviousRecord(now mesh.Time, id ID) {
	if t.restart.unboundRecords[id] != nil {
		delete(t.restart.unboundRecords, id)
		t.log.deleteEntry(now, logUnbound, id)
	}
}

func (t *Table) restoreUnboundFlows(now mesh.Time) {
	for _, site := range slices.Sorted(maps.Keys(t.restart.unboundQueues)) {
		t.restoreUnboundFlowsOfSite(now, site)
	}
}

// restoreUnboundFlowsOfSite restores the stored flows of site once it has returned its own. That is a decision, which needs a round trip.
func (t *Table) restoreUnboundFlowsOfSite(now mesh.Time, site mesh.SiteID) {
	queue := t.restart.unboundQueues[site]
	if len(queue) == 0 {
		return
	}
	if t.haveBindingsExpired(now) {
		for _, unbound := range queue {
			t.deletePreviousRecord(now, ID(unbound.record.ID))
		}
		delete(t.restart.unboundQueues, site)
		return
	}
	if t.isCatchingUp || t.config.Site(site) == nil {
		return
	}
	peer := t.getPeer(now, site)
	if !peer.isRestoreComplete {
		if !peer.isAwaitingRestore(now) {
			t.probeSite(now, site)
			t.requestRestore(now, peer, now.Add(RestoreWindow))
		}
		return
	}
	delete(t.restart.unboundQueues, site)
	for _, unbound := range queue {
		if id := ID(unbound.record.ID); t.mayReturn(id) && t.heldByID[id] == nil && !t.collectServiceRestore(now, peer, &unbound.record) {
			t.holdRestore(now, peer, &unbound.record, now)
		}
	}
}
