package flow

import (
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

func encodeRecords(kind wire.FlowRecordKind, reason mesh.Reason, recordCount uint64) []byte {
	var writer wire.FlowUpdateWriter
	writer.Reset(wire.FlowUpdate{BootNonce: 1, Sequence: 1})
	for index := range recordCount {
		writer.AppendRecord(&wire.FlowRecord{Kind: kind, ID: 1 + index, Decision: wire.FlowDecision{Version: 1, Reason: reason}})
	}
	return writer.Bytes()
}

func TestOnePeerCannotFillTheTable(t *testing.T) {
	network, site, _, _ := newTestNetwork(t, 1)
	site.maxFlows = 64
	for _, kind := range []wire.FlowRecordKind{wire.FlowBind, wire.FlowRestore} {
		site.HandleMessage(network.now, newPath(2, 0), encodeRecords(kind, mesh.ReasonWithinSLA, 100))
	}
	expectEqual(t, "restored flow count", site.OwnedCount(), 60)
	expectEqual(t, "binding count of one peer", site.InboundCount(), 60)
	site.HandleMessage(network.now, newPath(3, 0), encodeRecords(wire.FlowBind, mesh.ReasonWithinSLA, 100))
	expectEqual(t, "binding count of two peers", site.InboundCount(), 64)
}

func TestRecordWithoutDecisionIsDropped(t *testing.T) {
	network, site, _, _ := newTestNetwork(t, 1)
	for _, kind := range []wire.FlowRecordKind{wire.FlowBind, wire.FlowRestore} {
		for _, reason := range []mesh.Reason{mesh.ReasonPending, mesh.ReasonUnreachable, mesh.ReasonShed} {
			site.HandleMessage(network.now, newPath(2, 0), encodeRecords(kind, reason, 1))
		}
	}
	expectEqual(t, "flow count", len(site.listFlows()), 0)
}
