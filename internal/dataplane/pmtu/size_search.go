package pmtu

import "slices"

// maxProbeCount probes of one size must be lost before the size counts as too large (RFC 8899, MAX_PROBES).
const maxProbeCount = 3

// sizeSearch narrows down the largest size that a path delivers. It is complete when low equals high.
type sizeSearch struct {
	low       int // arrives, or is MinSize
	high      int // larger sizes do not arrive, or are not needed
	previous  int // the result of the previous search, or high for the first
	maxSize   int
	lostCount int // consecutive lost probes of the current size
}

func newSizeSearch(previous, maxSize int) sizeSearch {
	return sizeSearch{low: MinSize, high: maxSize, previous: min(previous, maxSize), maxSize: maxSize}
}

func (s *sizeSearch) isComplete() bool { return s.low == s.high }

// selectProbeSize tries the likely results first, so that an unchanged path costs at most two probes. Then it bisects.
func (s *sizeSearch) selectProbeSize() int {
	guesses := []int{s.previous, s.previous + 1, s.maxSize, BaseSize}
	if index := slices.IndexFunc(guesses, func(size int) bool { return size > s.low && size <= s.high }); index >= 0 {
		return guesses[index]
	}
	return (s.low + s.high + 1) / 2
}

// recordOutcome takes the largest size that arrived in a round with a probe of probeSize.
func (s *sizeSearch) recordOutcome(probeSize, arrivedSize int) {
	s.low = max(s.low, min(arrivedSize, s.maxSize))
	s.high = max(s.high, s.low)
	s.lostCount++
	// One loss suffices to keep the previous result: if it was by chance, the next search raises the size.
	isTooLarge := arrivedSize < probeSize && (s.lostCount == maxProbeCount || probeSize == s.previous+1)
	if isTooLarge {
		s.high = max(probeSize-1, s.low)
	}
	if isTooLarge || probeSize != s.selectProbeSize() {
		s.lostCount = 0
	}
}
