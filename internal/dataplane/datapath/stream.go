package datapath

import (
	"math"
	"sync"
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

	receiveMutex sync.Mutex
	nextCounter  uint64 // one more than the highest received counter
	replayFilter replay.Filter
}

type pathCounters struct{ sent, received, expected atomic.Uint32 }

// newStream continues the numbering of the path's previous session, so that the
// receiver can count the packets that were lost at the end of that session.
func newStream(key streamKey, keys *transport.SessionKeys, counters *pathCounters) *stream {
	created := &stream{streamKey: key, keys: keys, counters: counters}
	if sentCount := counters.sent.Load(); sentCount < rekeyCounter {
		created.sendCounter.Store(uint64(sentCount))
	}
	return created
}

// acceptCounter records an authenticated packet and reports whether it is not a replay.
func (s *stream) acceptCounter(counter uint32) bool {
	s.receiveMutex.Lock()
	defer s.receiveMutex.Unlock()
	if !s.replayFilter.ValidateCounter(uint64(counter), math.MaxUint64) {
		return false
	}
	if next := uint64(counter) + 1; next > s.nextCounter {
		// A slightly lower number is from a replaced session. A much lower one means that the numbering restarted.
		if expected := s.counters.expected.Load(); uint32(next) > expected || expected-uint32(next) > rekeyCounter/2 {
			s.counters.expected.Store(uint32(next))
		}
		s.nextCounter = next
	}
	s.counters.received.Add(1)
	return true
}
