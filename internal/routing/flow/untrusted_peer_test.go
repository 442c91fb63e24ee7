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

func TestRestoreRecordsCreateABoundedNumberOfGroups(t *testing.T) {
	for name, testCase := range map[string]struct {
		vary          func(record *wire.FlowRecord, index int)
		maxGroupCount int
	}{
		"policies": {func(record *wire.FlowRecord, index int) { record.Policy = uint32(100 + index) }, maxUnresolvedGroups + 1},
		"services": {func(record *wire.FlowRecord, index int) { record.Service = mesh.ServiceID(100 + index) }, maxUnresolvedGroups + 1},
		"paths": {func(record *wire.FlowRecord, index int) {
			getPath := func(index int) mesh.Path {
				getUplink := func(divisor int) mesh.UplinkIndex { return mesh.UplinkIndex(index / divisor % uplinkCount) }
				return mesh.Path{Relay: 3, Local: getUplink(1), Remote: getUplink(3), RelayIn: getUplink(9), RelayOut: getUplink(27)}
			}
			record.Decision.Path, record.Decision.Second.Path, record.Decision.HasSecond = getPath(index), getPath(index/81), true
		}, maxRestoredGroups},
	} {
		network, site, _, _ := newTestNetwork(t, 1)
		var writer wire.FlowUpdateWriter
		for index := range 81 * 81 {
			record := wire.FlowRecord{Kind: wire.FlowRestore, ID: uint64(1 + index), Decision: wire.FlowDecision{Reason: mesh.ReasonWithinSLA}}
			testCase.vary(&record, index)
			writer.Reset(wire.FlowUpdate{BootNonce: 1, Sequence: 1})
			writer.AppendRecord(&record)
			site.HandleMessage(network.now, newPath(2, 0), writer.Bytes())
		}
		expectEqual(t, "group count with distinct "+name, len(site.groups), testCase.maxGroupCount)
	}
}

func TestUpdatesThatScanAllBindingsAreRateLimited(t *testing.T) {
	for name, newHeader := range map[string]func(sequence uint64) wire.FlowUpdate{
		"base": func(sequence uint64) wire.FlowUpdate {
			return wire.FlowUpdate{BootNonce: 1, Sequence: sequence, Base: sequence}
		},
		"boot nonce": func(sequence uint64) wire.FlowUpdate {
			return wire.FlowUpdate{BootNonce: uint32(sequence), Sequence: sequence}
		},
	} {
		const bindingCount = 10_000
		network, site, _, _ := newTestNetwork(t, 1)
		site.HandleMessage(network.now, newPath(2, 0), encodeRecords(wire.FlowBind, mesh.ReasonWithinSLA, bindingCount))
		var writer wire.FlowUpdateWriter
		for round := range uint64(2) {
			network.packetCount = 0
			for index := range uint64(100) {
				writer.Reset(newHeader(2 + 100*round + index))
				site.HandleMessage(network.now, newPath(2, 0), writer.Bytes())
			}
			expectEqual(t, "acknowledged updates with a new "+name, network.packetCount, 1)
			network.now = network.now.Add(bindingCount * scanIntervalPerFlow)
		}
	}
}
