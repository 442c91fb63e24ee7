// Package duplicate holds the state of sending a packet twice, as an original on its flow's first path and as a copy
// on the second: which packets get a copy (policer.go), which arrival is delivered (filter.go), and whether the copy
// was needed (savings.go). It does no I/O.
package duplicate

import "sync"

const (
	wordSize  = 64
	wordCount = 512
	// WindowSize is the number of sequence numbers that a Filter remembers: 3 s of 200 calls between two sites.
	WindowSize = (wordCount - 1) * wordSize
)

// Sequence numbers the duplicated packets from one process to one site. It wraps around.
type Sequence uint32

// IsAfter compares as RFC 1982 does.
func (s Sequence) IsAfter(other Sequence) bool { return int32(s-other) > 0 }

// Filter accepts each sequence number of one sender at most once. The zero value is empty. It is safe for concurrent use.
type Filter struct {
	mutex   sync.Mutex
	highest Sequence
	words   *[wordCount]uint64 // a ring of bits as in RFC 6479; nil until the first call
}

// AcceptSequence records sequence and reports whether it is new. One more than WindowSize before the highest is refused.
func (f *Filter) AcceptSequence(sequence Sequence) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case f.words == nil:
		f.words, f.highest = new([wordCount]uint64), sequence
	case sequence.IsAfter(f.highest):
		f.advanceWindowLocked(sequence)
	case f.highest-sequence > WindowSize:
		return false
	}
	word, mask := &f.words[sequence/wordSize%wordCount], uint64(1)<<(sequence%wordSize)
	isNew := *word&mask == 0
	*word |= mask
	return isNew
}

func (f *Filter) advanceWindowLocked(highest Sequence) {
	enteredWordCount := (highest - f.highest + f.highest%wordSize) / wordSize
	for offset := range min(enteredWordCount, wordCount) {
		f.words[(highest/wordSize-offset)%wordCount] = 0
	}
	f.highest = highest
}
