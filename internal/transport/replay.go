package transport

const (
	replayWordCount = 16
	// replayWindowSize is the maximum distance of an acceptable counter below the highest accepted one.
	replayWindowSize = (replayWordCount - 1) * 64
)

// replayWindow accepts each counter at most once (RFC 6479). The zero value is empty.
//
// It is an eighth of the size of wireguard-go's filter, because a gateway has one for every path to every peer.
type replayWindow struct {
	next  uint64 // one more than the highest accepted counter
	words [replayWordCount]uint64
}

// contains reports whether counter was accepted or is too old to tell.
func (w *replayWindow) contains(counter uint64) bool {
	if counter >= w.next {
		return false
	}
	return w.next-1-counter > replayWindowSize || w.words[counter/64%replayWordCount]&(1<<(counter%64)) != 0
}

// acceptCounter records counter and reports whether it is new.
func (w *replayWindow) acceptCounter(counter uint64) bool {
	if w.contains(counter) {
		return false
	}
	if counter >= w.next {
		firstUnusedWord := (w.next + 63) / 64
		for word := firstUnusedWord; word <= min(counter/64, firstUnusedWord+replayWordCount); word++ {
			w.words[word%replayWordCount] = 0
		}
		w.next = counter + 1
	}
	w.words[counter/64%replayWordCount] |= 1 << (counter % 64)
	return true
}
