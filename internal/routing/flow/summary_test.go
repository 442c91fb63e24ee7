package flow

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"reflect"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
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

func TestRestartedHubContactsEachOwnerThatItHasNotHeard(t *testing.T) {
	for otherPathCount, timeout := range map[int]time.Duration{0: 0, 3 * maxImmediateContacts: 3 * time.Second} {
		network, hub, _, owner := newTestNetwork(t, 1)
		for index := range otherPathCount {
			hub.summary.addInboundPath(mesh.Path{Site: mesh.SiteID(100 + index)})
		}
		owner.openSettledFlow(hub)
		hub.restart(false)
		hub.sender = sessionlessSender{hub}
		isContacted := false
		network.dropMessages(func(message testMessage) bool {
			isContacted = isContacted || message.source == hub && message.path == newPath(hub.id, 0).Reverse(owner.id)
			return true
		})
		network.runFor(timeout)
		expectEqual(t, fmt.Sprintf("contact within %v beside %d other paths", timeout, otherPathCount), isContacted, true)
	}
}

// sessionlessSender has no session with any site.
type sessionlessSender struct{ Sender }

func (sessionlessSender) GetWireVersion(mesh.SiteID) uint8 { return 0 }
