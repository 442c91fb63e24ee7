package forwarder

import (
	"encoding/binary"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
	"pathmesh.example/pathmesh/internal/mesh"
)

func newNumberedSegment(tuple policy.FiveTuple, flags ippacket.TCPFlags, sequence, acknowledgment uint32, data ...byte) []byte {
	const sequenceOffset = 24
	packet := newPacket(tuple, flags, data...)
	binary.BigEndian.PutUint64(packet[sequenceOffset:], uint64(sequence)<<32|uint64(acknowledgment))
	return packet
}

func TestOnlyAResetInSequenceEndsAConnection(t *testing.T) {
	for sequence, isEndExpected := range map[uint32]bool{7: false, 101: true, 102: false, 104: true} {
		m := newTestMesh(t)
		m.client.decision.Path = mesh.Path{Site: 1}
		m.client.transferPackets(m.hub, newNumberedSegment(serviceTuple, ippacket.FlagSYN, 100, 0))
		m.hub.transferPackets(m.client, newNumberedSegment(serviceTuple.Reverse(), ippacket.FlagSYN|ippacket.FlagACK, 500, 101))
		m.client.transferPackets(m.hub, newNumberedSegment(serviceTuple, ippacket.FlagACK, 101, 501, 1, 2, 3))
		m.advanceTime(2 * time.Second)
		m.client.transferPackets(m.hub, newNumberedSegment(serviceTuple, ippacket.FlagRST, sequence, 0))
		m.advanceTime(2 * idleTimeout)
		for _, s := range []*testSite{m.client, m.hub} {
			if hasEnded := s.countConnections() == 0; hasEnded != isEndExpected {
				t.Errorf("after a reset with sequence %d, the connection has ended at site %d: %t", sequence, s.options.Site, hasEnded)
			}
		}
	}
}
