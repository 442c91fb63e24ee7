package datapath

import (
	"math"
	"sync/atomic"

	"golang.zx2c4.com/wireguard/replay"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/transport"
	"pathmesh.example/pathmesh/internal/wire"
)

type streamKey struct {
	path       mesh.Path
	packetType wire.PacketType
}

// stream numbers a session's packets of one type on one path.
type stream struct {
	streamKey
	keys        *transport.SessionKeys
	counters    *pathCounters
	sendCounter atomic.Uint64

	// counters.mutex guards these fields.
	nextCounter  uint64 // one more than the highest received counter
	replayFilter replay.Filter
}

// newStream continues the numbering of the path's previous session, so that the
// receiver can count the packets that were lost at the end of that session.
func newStream(key streamKey, keys *transport.SessionKeys, counters *pathCounters) *stream {
	created := &stream{streamKey: key, keys: keys, counters: counters}
	if sentCount := counters.sent.Load(); sentCount < rekeyCounter {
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
