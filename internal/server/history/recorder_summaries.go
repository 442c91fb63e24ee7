package history

import (
	"net/netip"

	"pathmesh.example/pathmesh/internal/routing/flow"
)

const (
	// maxHealthyRecordCount critical flows within their SLA get a FlowRecord in each interval. The others share a FlowSummary.
	maxHealthyRecordCount = 32
	// maxSummarizedCount bounds the flows that an interval remembers, so as to count each once.
	maxSummarizedCount = 16384
)

// FlowSummary is the stays within their SLA of the critical flows that differ only in their client's port, such as the payments of one till.
// That port is 0 in Record if FlowCount exceeds 1.
type FlowSummary struct {
	_         struct{} `cbor:",toarray"`
	Record    FlowRecord
	FlowCount uint32
}

type summaryKey struct {
	flow  FlowKey
	usage Usage
}

// recordHealthyFlow takes a sample of a critical flow that is within its SLA.
func (r *Recorder) recordHealthyFlow(info *flow.Info, usage Usage) {
	current, stay := &r.current, stayKey{info.ID, info.Decision.Time, info.Decision.Path}
	if _, hasRecord := current.flowIndexes[stay]; hasRecord || current.healthyFlowQuota.criticalCount < maxHealthyRecordCount || info.Tuple.IsZero() {
		r.extendFlowRecord(info, usage, true, &current.healthyFlowQuota)
		return
	}
	key := summaryKey{newFlowKey(info), usage}
	client := &key.flow.Source
	if usage.IsInbound {
		client = &key.flow.Destination
	}
	*client = netip.AddrPortFrom(client.Addr(), 0)
	index, exists := current.summaryIndexes[key]
	if !exists {
		if !current.admitRecord(KindFlows, &current.summaryQuota, true) {
			return
		}
		if current.summaryIndexes == nil {
			current.summaryIndexes, current.summarizedStays = make(map[summaryKey]int), make(map[stayKey]bool)
		}
		index, current.summaryIndexes[key] = len(current.Summaries), len(current.Summaries)
		current.Summaries = append(current.Summaries, FlowSummary{Record: FlowRecord{Flow: newFlowKey(info), Usage: usage, First: r.roundOffset}})
	}
	summary := &current.Summaries[index]
	if !current.summarizedStays[stay] && (len(current.summarizedStays) < maxSummarizedCount || !exists) {
		current.summarizedStays[stay] = true
		summary.FlowCount++
	}
	if summary.Record.Last = r.roundOffset; summary.Record.Flow != newFlowKey(info) {
		summary.Record.Flow = key.flow
	}
}
