package flow

// maxTombstones bounds the tombstones of one peer.
const maxTombstones = 1 << 16

// tombstoneSet remembers closed bindings, so that a reordered older record cannot recreate one.
// A tombstone is needed only until the receive floor reaches the sequence number of its close,
// however late an older message arrives. The zero value is an empty set.
type tombstoneSet struct {
	sequenceByID map[ID]uint64
	queue        []ID // in insertion order
}

func (s *tombstoneSet) add(id ID, sequence uint64) {
	if s.sequenceByID == nil {
		s.sequenceByID = make(map[ID]uint64)
	}
	previousSequence, exists := s.sequenceByID[id]
	s.sequenceByID[id] = max(sequence, previousSequence)
	if !exists {
		s.queue = append(s.queue, id)
	}
}

// covers reports whether id was closed by a message after the one with sequence.
func (s *tombstoneSet) covers(id ID, sequence uint64) bool { return sequence < s.sequenceByID[id] }

// prune removes the tombstones that floor makes unnecessary. It returns floor,
// raised as far as needed to keep at most maxTombstones.
func (s *tombstoneSet) prune(floor uint64) uint64 {
	for ; len(s.queue) > 0; s.queue = s.queue[1:] {
		sequence := s.sequenceByID[s.queue[0]]
		if sequence > floor && len(s.queue) <= maxTombstones {
			return floor
		}
		floor = max(floor, sequence)
		delete(s.sequenceByID, s.queue[0])
	}
	*s = tombstoneSet{}
	return floor
}
