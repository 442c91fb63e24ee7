package flow

import (
	"fmt"
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// The selector finds the state of a flow's path by equality, so a path that is not in canonical form has none.
func TestRestoredFlowHasOnlyDistinctCanonicalPaths(t *testing.T) {
	for _, decision := range []wire.FlowDecision{
		{Path: mesh.Path{RelayIn: 1}},
		{HasSecond: true, Second: mesh.SecondPath{Path: mesh.Path{Local: 1, RelayIn: 1}}},
		{HasSecond: true, Second: mesh.SecondPath{Path: mesh.Path{Local: 1, RelayOut: 2}}},
		{HasSecond: true},
	} {
		network, owner, remote, _ := newTestNetwork(t, 1)
		decision.Reason = mesh.ReasonWithinSLA
		var writer wire.FlowUpdateWriter
		writer.Reset(wire.FlowUpdate{BootNonce: 1, Sequence: 1})
		writer.AppendRecord(&wire.FlowRecord{Kind: wire.FlowRestore, ID: 1<<32 + 1, Decision: decision})
		owner.HandleMessage(network.now, newPath(remote.id, 0), writer.Bytes())
		for _, info := range owner.listFlows() {
			expectEqual(t, fmt.Sprintf("decision restored from %+v", decision), info.Decision.Decision,
				mesh.Decision{Path: mesh.Path{Site: remote.id}, Reason: decision.Reason})
		}
	}
}
