package datapath

import (
	"math"
	"sync/atomic"

	"golang.zx2c4.com/wireguard/replay"

	"pathmesh.example/pathmesh/internal/dataplane/duplicate"
	"pathmesh.example/pathmesh/internal/dataplane/pmtu"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

type streamKey struct {
	path       mesh.Path
	packetType wire.PacketType
}

// isEndToEnd distinguishes a packet between the two ends of a path from the envelope of a relay leg.
func isEndToEnd(packetType wire.PacketType) bool {
	return packetType == wire.PacketData || packetType == wire.PacketPathProbe
}

// stream numbers a session's packets of one type on one path.
type stream struct {
	streamKey
	keys        *transport.SessionKeys
	counters    *pathCounters // reported only for wire.PacketData
	mtu         *pmtu.Path    // nil for a relay leg
	duplicates  *duplicate.Filter
	sendCounter atomic.Uint64

	// counters.mutex guards these fields.
	nextCounter  uint64 // one more than the highest received counter
	replayFilter replay.Filter
}

// newStream continues the numbering of the path's previous session, so that the
// receiver can count the packets that were lost at the end of that session.
func (s *session) newStream(key streamKey) *stream {
	created := &stream{streamKey: key, keys: s.keys, counters: new(pathCounters), duplicates: &s.duplicates}
	if isEndToEnd(key.packetType) {
		created.mtu = &s.ensurePath(key.path).mtu
	}
	if key.packetType == wire.PacketData {
		created.counters = &s.ensurePath(key.path).counters
	}
	if sentCount := created.counters.sent.Load(); sentCount < rekeyCounter {
		created.sendCounter.Store(uint64(sentCount))
	}
	return created
}

// acceptPacket records an authenticated packet and reports whether it is not a replay.
// If arrivalTime is 0, the packet is not a delay sample.
func (s *stream) acceptPacket(counter uint32, sendTime timestamp, arrivalTime mesh.Time) bool {
	s.counters.mutex.Lock()
	defer s.counters.mutex.Unlock()
	if !s.replayFilter.ValidateCounter(uint64(counter), math.MaxUint64) {
		return false
	}
	inbound := &s.counters.inbound
	if next := uint64(counter) + 1; next > s.nextCounter {
		// A slightly lower number is from a replaced session. A much lower one means that the numbering restarted.
		if uint32(next) > inbound.Expected || inbound.Expected-uint32(next) > rekeyCounter/2 {
			inbound.Expected = uint32(next)
		}
		s.nextCounter = next
	}
	inbound.Received++
	s.counters.sampleDelayLocked(sendTime, arrivalTime)
	return true
}
