package transport

const (
	replayWordCount = 16
	// replayWindowSize is the maximum distance of an acceptable counter below the highest accepted one.
	replayWindowSize = (replayWordCount - 1) * 64
)

// replayWindow accepts each counter at most once. The zero value is empty.
//
// It records the counters that were skipped instead of those that were accepted,
// so a counter that arrives in order touches no bitmap, and a path without loss has none.
type replayWindow struct {
	next    uint64           // one more than the highest accepted counter
	skipped *skippedCounters // nil until a counter is skipped
}

// skippedCounters is a ring of bits as in RFC 6479. It is exact for the replayWindowSize counters below limit.
type skippedCounters struct {
	limit uint64 // no counter from limit on was skipped
	words [replayWordCount]uint64
}

// contains reports whether counter was accepted or is too old to tell.
func (w *replayWindow) contains(counter uint64) bool {
	return counter < w.next && (w.next-1-counter > replayWindowSize || !w.skipped.contains(counter))
}

// acceptCounter records counter and reports whether it is new.
func (w *replayWindow) acceptCounter(counter uint64) bool {
	switch {
	case w.contains(counter):
		return false
	case counter < w.next:
		w.skipped.words[counter/64%replayWordCount] &^= 1 << (counter % 64)
		return true
	case counter > w.next:
		if w.skipped == nil {
			w.skipped = new(skippedCounters)
		}
		w.skipped.addRange(counter-min(counter-w.next, replayWindowSize), counter)
	}
	w.next = counter + 1
	return true
}

func (s *skippedCounters) contains(counter uint64) bool {
	return s != nil && counter < s.limit && s.words[counter/64%replayWordCount]&(1<<(counter%64)) != 0
}

// addRange adds the counters from first, which is at least s.limit, to limit-1.
func (s *skippedCounters) addRange(first, limit uint64) {
	firstUnusedWord := (s.limit + 63) / 64
	for word := firstUnusedWord; word <= min((limit-1)/64, firstUnusedWord+replayWordCount); word++ {
		s.words[word%replayWordCount] = 0
	}
	for counter := first; counter < limit; counter++ {
		s.words[counter/64%replayWordCount] |= 1 << (counter % 64)
	}
	s.limit = limit
}
