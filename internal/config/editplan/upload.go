package editplan

import (
	"fmt"
	"sync"
)

// MaxEntryCount is the maximum number of YAML list elements and mapping entries in a policy file that
// a gateway parses. The most policies, with every field and the most match values, have about 100,000.
const MaxEntryCount = 150_000

// uploadMutex keeps concurrent requests from multiplying the parser's memory.
var uploadMutex sync.Mutex

// ParseUploadedFile is ParseFile in bounded memory, for a process that also routes. The YAML parser builds
// its whole tree, at hundreds of bytes per entry, before any limit on the contents applies.
func ParseUploadedFile(name string, content []byte) (*File, error) {
	if count := boundEntryCount(content); count > MaxEntryCount {
		return nil, fmt.Errorf("%s: count of %d keys, list markers, opening brackets and commas exceeds the maximum of %d",
			name, count, MaxEntryCount)
	}
	uploadMutex.Lock()
	defer uploadMutex.Unlock()
	return ParseFile(name, content)
}

// boundEntryCount returns an upper bound of the entries in YAML text. It also counts indicators in comments and quoted text.
func boundEntryCount(content []byte) (count int) {
	for index, character := range content {
		switch character {
		case ',', '[', '{':
			count++
		case '-', ':', '?':
			// These are indicators only before white space, which includes line breaks outside ASCII.
			if next := content[index+1:]; len(next) == 0 || next[0] <= ' ' || next[0] > '~' {
				count++
			}
		}
	}
	return count
}
