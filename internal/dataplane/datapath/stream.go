package datapath

import (
	"math"
	"sync"

	"golang.zx2c4.com/wireguard/replay"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// classCounterBits of a header's counter number the packet, and the others are its DSCP.
	classCounterBits = 26
	// counterLimit is the number of counters that each stream has.
	counterLimit = 1 << classCounterBits

	// RFC 9001, appendix B.1.1, permits 2^28 packets of up to 2 KiB under one AES-GCM key. A larger packet counts as several.
	// Control packets share the key, and maxKeyUsage leaves them a sixteenth.
	keyUsageUnit = 2 << 10
	maxKeyUsage  = 1<<28 - 1<<24
	rekeyUsage   = 1 << 27
)

// streamKey has the packets' outer DSCP, because carriers reorder the packets of different classes (RFC 4301, section 4.1).
type streamKey struct {
	path       mesh.Path
	packetType wire.PacketType
	dscp       policy.DSCP  // as sent
	urgency    mesh.Urgency // selects the receiver's socket
}

// newNonce returns the nonce of a packet with header on path, as its sender sees it.
func newNonce(header wire.SessionHeader, path mesh.Path) wire.Nonce {
	const urgencyIndex = 3
	nonce := wire.NewNonce(header.Type, path, header.Counter)
	nonce[urgencyIndex] = byte(header.Urgency)
	return nonce
}

// isEndToEnd distinguishes a packet between the two ends of a path from the envelope of a relay leg.
func isEndToEnd(packetType wire.PacketType) bool {
	return packetType == wire.PacketData || packetType == wire.PacketPathProbe
}

// stream numbers a session's packets of one type and traffic class on one path.
type stream struct {
	streamKey
	session   *session
	state     *pathState    // nil for a leg to a relay
	counters  *pathCounters // reported only for wire.PacketData
	class     *classCounters
	numbering *numbering
	sentBase  uint64 // see numbering

	replayMutex  sync.Mutex
	replayFilter *replay.Filter // nil until a packet is received
	nextReceived uint64         // one more than the highest counter that was received
	minReceived  uint64         // the previous process may have accepted each counter below it
}

// splitCounter decodes the counter of a received header.
func splitCounter(field uint32) (dscp policy.DSCP, counter uint32) {
	counter = field & (counterLimit - 1)
	return policy.DSCP((field - counter) >> classCounterBits), counter
}

func newReceiveKey(path mesh.Path, header wire.SessionHeader) streamKey {
	dscp, _ := splitCounter(header.Counter)
	return streamKey{path: path, packetType: header.Type, dscp: dscp, urgency: header.Urgency}
}

// newStream continues the numbering of the path's previous session, so that the
// receiver can count the packets that were lost at the end of that session.
func (s *session) newStream(key streamKey) *stream {
	created := &stream{streamKey: key, session: s, counters: new(pathCounters)}
	if key.packetType != wire.PacketDataToRelay {
		created.state = s.ensurePath(key.path)
	}
	switch key.packetType {
	case wire.PacketData:
		created.counters = &created.state.counters
	case wire.PacketDataFromRelay:
		created.counters = &created.state.relayed
	default:
	}
	created.class = created.counters.ensureClass(key.dscp)
	shared := &created.class.numberings[key.urgency]
	if sentCount := shared.sentCount.Load(); sentCount-shared.sentBase >= counterLimit/2 {
		shared.sentBase = sentCount
	}
	created.numbering, created.sentBase = shared, shared.sentBase
	return created
}

// takeCounter returns the counter for the header of a packet of size bytes. ok is false if the stream or its key is used up.
func (s *stream) takeCounter(size int) (field uint32, needsRekey, ok bool) {
	counter := s.numbering.sentCount.Add(1) - 1 - s.sentBase
	usage := s.session.keyUsage.Add(1 + uint64(size)/keyUsageUnit)
	field = uint32(s.dscp)<<classCounterBits | uint32(counter)
	return field, counter >= counterLimit/2 || usage >= rekeyUsage, counter < counterLimit && usage <= maxKeyUsage
}

// acceptCounter records the counter of an authenticated packet and reports whether it is not a replay.
func (s *stream) acceptCounter(counter uint32) bool {
	s.replayMutex.Lock()
	defer s.replayMutex.Unlock()
	if s.replayFilter == nil {
		s.replayFilter = new(replay.Filter)
	}
	s.nextReceived = max(s.nextReceived, uint64(counter)+1)
	return uint64(counter) >= s.minReceived && s.replayFilter.ValidateCounter(uint64(counter), math.MaxUint64)
}
