package duplicate

// GetHighest returns the highest sequence number that f has accepted. ok is false if f is empty.
func (f *Filter) GetHighest() (highest Sequence, ok bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.highest, f.words != nil
}

// RefuseThrough replaces the content of f, as if it had accepted every sequence number up to highest.
func (f *Filter) RefuseThrough(highest Sequence) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.words, f.highest = new([wordCount]uint64), highest
	for index := range f.words {
		f.words[index] = ^uint64(0)
	}
	f.words[highest/wordSize%wordCount] >>= wordSize - 1 - highest%wordSize
}
