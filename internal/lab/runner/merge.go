package runner

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/hosts"
	"pathmesh.example/pathmesh/internal/lab/parallel"
	"pathmesh.example/pathmesh/internal/lab/player"
	"pathmesh.example/pathmesh/internal/lab/scenario"
	"pathmesh.example/pathmesh/internal/mesh"
)

// hostRecords joins the checkpoints of one host's processes, and derives its faults from them and from its outages.
type hostRecords struct {
	index   int
	sites   []mesh.SiteID
	origin  time.Duration
	outages []hosts.Outage

	processes        []processRecords // by restart count
	faults           []history.HostFault
	leaders          []history.LeaderSample
	disturbances     history.DisturbanceLog // as in a checkpoint
	observationDelay time.Duration
	health           Health
	// flowCounts holds, for each site, the number of recorded flows of each process.
	flowCounts map[mesh.SiteID][]uint32
}

// processRecords is what one process of a host delivered.
type processRecords struct {
	batches map[mesh.SiteID][]history.Batch
	// checkpointTime is the lab time of its last checkpoint, or 0 without any.
	checkpointTime        time.Duration
	isFinal, hasLostDisks bool
	// stop is the fault that ended the process, or nil. storeSites sets it.
	stop *history.HostFault
}

// addProcess takes the checkpoints of the host's next process.
func (r *hostRecords) addProcess(checkpoints []checkpoint) {
	process := processRecords{batches: map[mesh.SiteID][]history.Batch{}}
	var health Health
	for _, next := range checkpoints {
		process.checkpointTime, process.isFinal, process.hasLostDisks = next.Time, next.IsFinal, next.HasLostDisks
		for id, batch := range next.Sites {
			process.batches[id] = append(process.batches[id], batch)
		}
		for _, disturbance := range next.Disturbances {
			r.disturbances.Add(disturbance)
		}
		r.leaders, r.observationDelay = append(r.leaders, next.Leaders...), max(r.observationDelay, next.ObservationDelay)
		health = *cmp.Or(next.Health, &health)
	}
	r.health.add(health)
	r.processes = append(r.processes, process)
}

// findFaults classifies the outages. A process that delivered no final checkpoint stopped at its last
// one: its gateways may have run for a little longer, but no record could show what they did.
func (r *hostRecords) findFaults() {
	restartCount, processStart := 0, r.origin
	for _, outage := range r.outages {
		fault := history.HostFault{
			Host: r.index, Kind: history.HostCutOff, Sites: r.sites,
			Start: outage.Start - r.origin, NoticeTime: outage.NoticeTime - r.origin, End: scenario.Forever,
		}
		if outage.End != 0 {
			fault.End = outage.End - r.origin
		}
		process := &r.processes[restartCount]
		stopTime := max(process.checkpointTime, processStart) - r.origin
		hasStopped := outage.RestartCount > restartCount || outage.End == 0 && !process.isFinal
		if !hasStopped || stopTime > fault.NoticeTime { // The host may have delivered records again before it stopped.
			r.faults = append(r.faults, fault)
		}
		if !hasStopped {
			continue
		}
		switch fault.Start, fault.NoticeTime = stopTime, max(fault.NoticeTime, stopTime); {
		case outage.End == 0:
			fault.Kind = history.HostLost
		case r.processes[outage.RestartCount].hasLostDisks:
			fault.Kind = history.HostReplaced
		default:
			fault.Kind = history.HostRebooted
		}
		r.faults, process.stop = append(r.faults, fault), &fault
		restartCount, processStart = outage.RestartCount, outage.End
	}
}

// storeSites writes the records of the host's sites to h. Their flows still have the numbers that their processes gave them.
func (r *hostRecords) storeSites(h *history.History) {
	r.findFaults()
	last := &r.processes[len(r.processes)-1]
	hasOpenOutage := len(r.outages) > 0 && r.outages[len(r.outages)-1].End == 0
	if !last.isFinal && !hasOpenOutage && last.checkpointTime-r.origin < h.Scenario.EndTime() {
		r.health.add(Health{Failures: []string{fmt.Sprintf("host %d delivered only a part of its records", r.index)}})
	}
	r.flowCounts = map[mesh.SiteID][]uint32{}
	for _, id := range r.sites {
		var parts []history.Site
		var byteCounts [mesh.MaxUplinks]int64
		for _, process := range r.processes {
			part := r.joinBatches(process, id)
			for index := range part.Traffic { // Each process counts from 0.
				for uplink, count := range byteCounts {
					part.Traffic[index].UplinkBytes[uplink] += count
				}
			}
			if len(part.Traffic) > 0 {
				byteCounts = part.Traffic[len(part.Traffic)-1].UplinkBytes
			}
			parts, r.flowCounts[id] = append(parts, part), append(r.flowCounts[id], uint32(len(part.Flows)))
		}
		*h.Site(id) = history.ConcatSites(parts)
		r.addUnknownEdits(h, id)
	}
	for index := range r.processes {
		r.processes[index].batches = nil
	}
}

// joinBatches returns the records that process has of a site, in run time.
func (r *hostRecords) joinBatches(process processRecords, id mesh.SiteID) history.Site {
	records := history.JoinBatches(process.batches[id], process.checkpointTime)
	// These two types are recorded in lab time, because they begin before the origin is known.
	for index := range records.Versions {
		records.Versions[index].Time -= r.origin
	}
	for index := range records.Deliveries {
		records.Deliveries[index].Start -= r.origin
		records.Deliveries[index].End -= r.origin
	}
	if stop := process.stop; stop != nil {
		records.ProcessChanges = append(records.ProcessChanges, history.ProcessChange{Time: stop.Start, State: history.ProcessStopped})
		endFlows(&records, id, stop.Start)
	}
	return records
}

// endFlows ends the flows of the site id, whose client ended at stopTime. It aborts the requests that had no reply.
func endFlows(records *history.Site, id mesh.SiteID, stopTime time.Duration) {
	hasReply := map[uint32]bool{}
	for _, event := range records.FlowEvents {
		if event.Source == id {
			hasReply[event.Number] = true
		}
	}
	for index := range records.Flows {
		flow := &records.Flows[index]
		if flow.EndTime = min(flow.EndTime, stopTime); !hasReply[flow.Number] {
			flowID := history.FlowID{Source: id, Number: flow.Number}
			records.FlowEvents = append(records.FlowEvents, history.FlowEvent{Time: stopTime, FlowID: flowID, Kind: history.FlowAborted})
		}
	}
}

// addUnknownEdits records the edits that a site's client was due to submit before a stop of its host ended, and has no record of.
func (r *hostRecords) addUnknownEdits(h *history.History, id mesh.SiteID) {
	records := h.Site(id)
	for _, fault := range r.faults {
		if fault.Kind == history.HostCutOff {
			continue
		}
		for _, edit := range player.ListPlannedEdits(h.Scenario, id) {
			if edit.RequestTime < fault.End && !slices.ContainsFunc(records.Edits, func(other history.Edit) bool { return other.ID == edit.ID }) {
				edit.ReplyTime, edit.Outcome, edit.Detail = max(edit.RequestTime, fault.Start), history.EditUnknown, "the client's host was lost"
				records.Edits = append(records.Edits, edit)
			}
		}
		slices.SortStableFunc(records.Edits, func(a, b history.Edit) int { return cmp.Compare(a.ReplyTime, b.ReplyTime) })
	}
}

// listDisturbances returns the host's records in run time, each with a site.
func (r *hostRecords) listDisturbances() (records []history.Disturbance) {
	for _, record := range r.disturbances.Drain() {
		record.Start, record.End = max(record.Start-r.origin, 0), record.End-r.origin
		switch {
		case record.End < 0:
		case record.Site != 0:
			records = append(records, record)
		default:
			for _, record.Site = range r.sites {
				records = append(records, record)
			}
		}
	}
	return records
}

// mergeHostRecords completes h, whose sites all of records have stored, and returns the hosts' combined health.
func mergeHostRecords(h *history.History, records []*hostRecords) (health Health) {
	var faults []history.HostFault
	flowCounts := map[mesh.SiteID][]uint32{} // of the sites whose host stopped
	if h.Scenario.HasEdits() {
		for sampleTime := time.Duration(0); sampleTime <= h.Scenario.EndTime(); sampleTime += time.Second {
			h.Leaders = append(h.Leaders, history.LeaderSample{Time: sampleTime})
		}
	}
	for _, host := range records {
		health.add(host.health)
		h.Run.ObservationDelay = max(h.Run.ObservationDelay, host.observationDelay)
		h.Disturbances = append(h.Disturbances, host.listDisturbances()...)
		for _, sample := range host.leaders { // All hosts sample at the same run times, and only the leader's host names it.
			merged := &h.Leaders[sample.Time/time.Second]
			merged.Leader = max(merged.Leader, sample.Leader)
		}
		faults = append(faults, host.faults...)
		if len(host.processes) > 1 || !host.processes[0].isFinal {
			maps.Copy(flowCounts, host.flowCounts)
		}
	}
	if len(flowCounts) > 0 {
		parallel.Map(h.ListSiteIDs(), func(id mesh.SiteID) struct{} {
			renumberFlows(h.Site(id), id, flowCounts)
			return struct{}{}
		})
	}
	slices.SortStableFunc(faults, func(a, b history.HostFault) int { return cmp.Compare(a.Start, b.Start) })
	h.AddHostFaults(faults)
	h.Run.InvalidReasons, h.Run.Failures, h.Run.ClockUncertainty = health.ListInvalidReasons(), health.Failures, 2*health.ClockError
	if len(faults) > 0 {
		h.Run.InvalidReasons = append(h.Run.InvalidReasons, fmt.Sprintf("hosts had %d faults that the scenario lacks", len(faults)))
	}
	return health
}

// renumberFlows makes the numbers of each source in flowCounts consecutive across its processes, in the records
// of the site id. It deletes the records of flows whose requests were lost with their host.
func renumberFlows(site *history.Site, id mesh.SiteID, flowCounts map[mesh.SiteID][]uint32) {
	renumber := func(source mesh.SiteID, number *uint32) (isRecorded bool) {
		counts, hasStopped := flowCounts[source]
		if !hasStopped {
			return true
		}
		restartCount, index := int(*number>>flowNumberShift), *number&(1<<flowNumberShift-1)
		if restartCount >= len(counts) || index >= counts[restartCount] {
			return false
		}
		*number = index
		for _, count := range counts[:restartCount] {
			*number += count
		}
		return true
	}
	for index := range site.Flows {
		if flow := &site.Flows[index]; renumber(id, &flow.Number) && flow.IsRetry {
			renumber(id, &flow.PreviousNumber)
		}
	}
	site.FlowEvents = keepRecords(site.FlowEvents, func(event *history.FlowEvent) bool { return renumber(event.Source, &event.Number) })
	site.RepairChanges = keepRecords(site.RepairChanges, func(change *history.RepairChange) bool { return renumber(change.Source, &change.Number) })
	site.StandbyChanges = keepRecords(site.StandbyChanges, func(change *history.StandbyChange) bool { return renumber(change.Source, &change.Number) })
}

// keepRecords deletes the records for which update, which may change them, returns false.
func keepRecords[Record any](records []Record, update func(*Record) bool) []Record {
	kept := records[:0]
	for index := range records {
		if update(&records[index]) {
			kept = append(kept, records[index])
		}
	}
	return kept
}
