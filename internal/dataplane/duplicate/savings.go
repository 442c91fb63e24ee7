package duplicate

// Savings counts the packets of one flow that only their copies delivered. A copy that is merely
// faster saves nothing, so its original has until the second call of TakeSavedCount to arrive. The zero value is empty.
type Savings struct {
	// The counts are of delivered copies minus discarded originals, up to boundary and after it.
	olderCount, newerCount int32
	boundary, latest       Sequence
}

// RecordDeliveredCopy notes a copy that arrived before its original.
func (s *Savings) RecordDeliveredCopy(sequence Sequence) {
	count := s.selectCount(sequence)
	if count == &s.newerCount && (s.newerCount <= 0 || sequence.IsAfter(s.latest)) {
		s.latest = sequence
	}
	*count++
}

// RecordDiscardedOriginal notes an original that arrived after its copy.
func (s *Savings) RecordDiscardedOriginal(sequence Sequence) { *s.selectCount(sequence)-- }

func (s *Savings) selectCount(sequence Sequence) *int32 {
	if s.olderCount > 0 && !sequence.IsAfter(s.boundary) {
		return &s.olderCount
	}
	return &s.newerCount
}

// TakeSavedCount returns the number of copies from before the previous call whose originals have still not arrived.
func (s *Savings) TakeSavedCount() uint64 {
	savedCount := max(s.olderCount, 0)
	s.olderCount, s.newerCount, s.boundary = s.newerCount, 0, s.latest
	return uint64(savedCount)
}
