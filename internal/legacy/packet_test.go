package legacy

import (
	"bytes"
	"encoding/hex"
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

var (
	directPath  = mesh.Path{Site: 4, Local: 1}
	relayedPath = mesh.Path{Site: 4, Relay: 2, Remote: 1, RelayIn: 1}
)

func newPeerState(wireVersion uint8) *transport.PeerState {
	keys := &transport.SessionKeys{WireVersion: wireVersion}
	return &transport.PeerState{Current: keys, Sessions: []*transport.SessionKeys{keys}}
}

// The expected headers follow appendDuplicated of release 0.3.
func TestNumberedPacketsHaveTheHeadersOfThirdRelease(t *testing.T) {
	single := mesh.PathSet{Primary: directPath}
	pair := mesh.PathSet{Primary: directPath, Second: mesh.SecondPath{Path: relayedPath}}
	for name, testCase := range map[string]struct {
		paths    mesh.PathSet
		path     mesh.Path
		header   wire.FlowHeader
		expected string
	}{
		"sent once":          {single, directPath, wire.FlowHeader{}, ""},
		"numbered original":  {single, directPath, wire.FlowHeader{HasSequence: true, Sequence: 258}, "0600000102"},
		"retransmission":     {single, directPath, wire.FlowHeader{HasSequence: true, Sequence: 258, Role: wire.RoleRetransmission}, "0700000102"},
		"original of a pair": {pair, directPath, wire.FlowHeader{HasSequence: true, Sequence: 258}, "0a000001020000000200010100"},
		"copy of a pair": {
			pair, relayedPath, wire.FlowHeader{HasSequence: true, Sequence: 258, Role: wire.RoleSecondCopy}, "0b000001020000000001000000",
		},
	} {
		adapter, route, packet := NewPacketAdapter(nil, nil), new(pathgroup.Route), bytes.Repeat([]byte{0x45}, 20)
		route.Paths = testCase.paths
		adapter.SetPeerState(4, newPeerState(3))
		prefix, isAdapted := adapter.AppendHeader(nil, 4, new(mesh.ConnectionKey), route, &testCase.header)
		if actual := hex.EncodeToString(prefix); actual != testCase.expected || !isAdapted {
			t.Errorf("%s: header %q, expected %q", name, actual, testCase.expected)
		}
		var header wire.FlowHeader
		parsed, paths, ok := parseNumberedPayload(testCase.path.Reverse(3), append(prefix, packet...), &header)
		if !ok || !bytes.Equal(parsed, packet) || paths != testCase.paths.Reverse(3) || header.Sequence != testCase.header.Sequence {
			t.Errorf("%s: parsed %x with %+v on %+v, expected the packet and the reverse of %+v", name, parsed, header, paths, testCase.paths)
		}
		adapter.SetPeerState(4, newPeerState(wire.GroupVersion))
		if _, isAdapted := adapter.AppendHeader(nil, 4, new(mesh.ConnectionKey), route, &testCase.header); isAdapted {
			t.Errorf("%s: the header for an upgraded site was adapted", name)
		}
	}
}

func FuzzParseNumberedPayload(f *testing.F) {
	f.Add([]byte{kindAnnouncingCopy, 0, 0, 0, 1, 0, 0, 0, 2, 0, 1, 1, 0, 0x45})
	f.Fuzz(func(t *testing.T, payload []byte) {
		packet, paths, ok := parseNumberedPayload(directPath, payload, new(wire.FlowHeader))
		if !ok {
			return
		}
		// The table stores the paths of a mirror in this encoding.
		record := wire.GroupRecord{Label: computeArrivalLabel(0, paths), State: wire.GroupState{GroupDecision: wire.GroupDecision{Paths: paths}}}
		reader := wire.NewReader(wire.AppendGroupRecord(nil, &record))
		if stored := wire.ReadGroupRecord(&reader, 3); reader.Err() != nil || stored.State.Paths.Reverse(4) != paths || !bytes.HasSuffix(payload, packet) {
			t.Errorf("payload %x gives the packet %x and the paths %+v, which are stored as %+v", payload, packet, paths, stored.State.Paths)
		}
	})
}
