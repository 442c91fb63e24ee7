package forwarder

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"pathmesh.example/pathmesh/internal/dataplane/datapath"
	"pathmesh.example/pathmesh/internal/dataplane/pmtu"
	"pathmesh.example/pathmesh/internal/dataplane/scheduler"
	"pathmesh.example/pathmesh/internal/mesh"
)

func splitPacket(id uint32, packet []byte, maxPayloadSize int) (fragments [][]byte) {
	header := newFragmentHeader(id, len(packet), maxPayloadSize)
	for index := range header.count {
		fragments = append(fragments, appendFragment(nil, header, index, packet))
	}
	return fragments
}

func TestInterleavedFragmentsAreReassembledInAnyOrder(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, minPayloadSize := rand.New(source), pmtu.MinSize-datapath.GetOverhead(relayedPath)
	var joiner reassembler
	for round := range uint32(2000) {
		maxPayloadSize, expected := minPayloadSize+random.IntN(1000), map[string]bool{}
		var fragments [][]byte
		for index := range uint32(3) {
			packet := make([]byte, maxPayloadSize+1+random.IntN(9000-maxPayloadSize))
			_, _ = source.Read(packet)
			expected[string(packet)] = true
			fragments = append(fragments, splitPacket(3*round+index, packet, maxPayloadSize)...)
		}
		random.Shuffle(len(fragments), func(first, second int) { fragments[first], fragments[second] = fragments[second], fragments[first] })
		for _, fragment := range fragments {
			packet, ok := joiner.addFragment(1, secondPath, fragment)
			if !ok || len(fragment) > maxPayloadSize || (packet != nil && !expected[string(packet)]) {
				t.Fatalf("fragment of %d bytes (limit %d) was refused or completed a wrong packet", len(fragment), maxPayloadSize)
			}
			delete(expected, string(packet))
		}
		if lostCount := joiner.expirePackets(1); len(expected) != 0 || lostCount != 0 {
			t.Fatalf("%d packets are missing and %d counted as lost, expected 0", len(expected), lostCount)
		}
	}
}

func TestIncompletePacketsAreBoundedAndCounted(t *testing.T) {
	var joiner reassembler
	packet, start := make([]byte, 1380), mesh.Time(1)
	for id := range uint32(maxIncompleteCount + 10) {
		fragments := splitPacket(id, packet, 1000)
		joiner.addFragment(start, secondPath, fragments[0])
		if joined, _ := joiner.addFragment(start, secondPath, fragments[0]); joined != nil {
			t.Fatal("a duplicate fragment completed a packet")
		}
	}
	evictedCount := joiner.expirePackets(start.Add(reassemblyTimeout - 1))
	if expiredCount := joiner.expirePackets(start.Add(reassemblyTimeout)); evictedCount != 10 || expiredCount != maxIncompleteCount {
		t.Errorf("%d packets evicted and %d expired, expected 10 and %d", evictedCount, expiredCount, maxIncompleteCount)
	}
}

func TestAnotherSiteCannotCompleteAPacket(t *testing.T) {
	var joiner reassembler
	fragments := splitPacket(1, make([]byte, 1380), 1000)
	joiner.addFragment(1, mesh.Path{Site: 1}, fragments[0])
	if packet, _ := joiner.addFragment(1, mesh.Path{Site: 2}, fragments[1]); packet != nil {
		t.Error("the fragments of two sites were joined")
	}
}

func TestPacketsOfTheDeviceMTUCrossEveryPathBeforeDiscovery(t *testing.T) {
	for _, path := range []mesh.Path{secondPath, relayedPath} {
		m := newTestMesh(t)
		m.client.decision.Path = path
		m.client.transferPackets(m.server, newPacket(serverTuple, 0, bytes.Repeat([]byte{7}, DefaultMTU-40)...))
		m.waitUntil("the path's MTU", func() bool {
			mtu, _ := m.client.ReadPathMTU(path)
			return mtu == ethernetMTU
		})
		m.client.transferPackets(m.server, newPacket(serverTuple, 0, bytes.Repeat([]byte{8}, DefaultMTU-40)...))
		if sentCount := m.client.ReadCounters(path).Sent; sentCount != 3 {
			t.Errorf("%d datagrams on %+v, expected two fragments and then a whole packet", sentCount, path)
		}
	}
}

func FuzzParsePayload(f *testing.F) {
	f.Add(splitPacket(1, make([]byte, 30), 25)[0], splitPacket(1, make([]byte, 30), 25)[1])
	f.Add(appendQuery(nil, 1), appendAnswer(nil, 1, 1400))
	f.Add(appendRateProbe(nil, 1), appendRateAnswer(nil, scheduler.Answer{SendTime: 1, ArrivalTime: 2, ExpectedCount: 4, ReceivedCount: 3}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var joiner reassembler
		for _, payload := range [][]byte{first, second} {
			if packet, _ := joiner.addFragment(1, secondPath, payload); len(packet) > len(first)+len(second) {
				t.Errorf("packet of %d bytes from fragments of %d and %d", len(packet), len(first), len(second))
			}
			checkProbeEncoding(t, payload)
		}
	})
}

func checkProbeEncoding(t *testing.T, payload []byte) {
	if roundID, ok := parseQuery(payload); ok && !bytes.Equal(appendQuery(nil, roundID), payload) {
		t.Errorf("query %x does not encode to itself", payload)
	}
	if roundID, size, ok := parseAnswer(payload); ok && !bytes.Equal(appendAnswer(nil, roundID, size), payload) {
		t.Errorf("answer %x does not encode to itself", payload)
	}
	if dscps, ok := parseMarkQuery(payload); ok && !bytes.Equal(appendMarkQuery(nil, dscps), payload) {
		t.Errorf("mark query %x does not encode to itself", payload)
	}
	if answer, ok := parseMarkAnswer(payload); ok && !bytes.HasPrefix(appendMarkAnswer(nil, answer), payload[:markAnswerSize-1]) {
		t.Errorf("mark answer %x does not encode to itself", payload)
	}
	if sendTime, ok := parseRateProbe(payload); ok && !bytes.Equal(appendRateProbe(nil, sendTime), payload) {
		t.Errorf("rate probe %x does not encode to itself", payload)
	}
	if answer, ok := parseRateAnswer(payload); ok && !bytes.Equal(appendRateAnswer(nil, answer), payload) {
		t.Errorf("rate answer %x does not encode to itself", payload)
	}
}
