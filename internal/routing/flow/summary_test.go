package flow

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"reflect"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/testing/knownbug"
	"pathmesh.example/pathmesh/internal/wire"
)

var testSummary = summary{
	bootNonces: []uint32{7, 1 << 31}, sites: []mesh.SiteID{1, 300}, tupleHashes: []uint32{5, 4}, closedIDs: []ID{7<<32 + 1},
	unboundRecords: []unboundRecord{{site: 2, record: wire.FlowRecord{Kind: wire.FlowRestore, ID: 9}}},
	inboundPaths:   []mesh.Path{{Site: 3, Relay: 400, Local: 1, Remote: 2, RelayIn: 3}},
}

func TestDamagedSummaryIsEmpty(t *testing.T) {
	data := testSummary.encode()
	expectEqual(t, "the intact summary is decoded", reflect.DeepEqual(decodeSummary(data), testSummary), true)
	for index := range data {
		corrupt := slices.Clone(data)
		corrupt[index] ^= 1
		for _, damaged := range [][]byte{corrupt, data[:index]} {
			expectEqual(t, "the damaged summary is empty", reflect.DeepEqual(decodeSummary(damaged), summary{}), true)
		}
	}
}

func FuzzDecodeSummary(f *testing.F) {
	seed := testSummary.encode()
	f.Add(seed[:len(seed)-crc32.Size])
	f.Fuzz(func(t *testing.T, data []byte) {
		expected := decodeSummary(binary.BigEndian.AppendUint32(slices.Clone(data), crc32.ChecksumIEEE(data)))
		if actual := decodeSummary(expected.encode()); !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v, expected %+v", actual, expected)
		}
	})
}

func TestHubKnowsTheOwnersOfItsBindingsAfterARestart(t *testing.T) {
	for _, otherPathCount := range []int{0, maxInboundPaths} {
		network, hub, _, owner := newTestNetwork(t, 1)
		for index := range otherPathCount {
			hub.summary.addInboundPath(mesh.Path{Site: mesh.SiteID(100 + index)})
		}
		owner.openSettledFlow(hub)
		hub.restart(false)
		var violation error
		if !slices.Contains(hub.summary.previous.inboundPaths, newPath(hub.id, 0).Reverse(owner.id)) {
			violation = errors.New("the restarted site does not know the path of its binding, so it cannot start that handshake")
		}
		if otherPathCount == 0 {
			expectNoError(network.tb, violation)
		} else {
			knownbug.ExpectFailure(t, 300, violation)
		}
	}
}
