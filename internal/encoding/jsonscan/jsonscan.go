// Package jsonscan measures JSON text before it is decoded. A decoder allocates a whole
// struct for an array element of two bytes, so a limit on the size alone does not bound its memory.
package jsonscan

// CountElements returns the number of array elements in text that are nested in at most maxDepth arrays
// and objects. For invalid text, the count covers at least the valid prefix. It does not allocate.
func CountElements(text []byte, maxDepth int) int {
	var (
		count, depth int
		// objectBits is a stack with one bit per open container, set for an object. Beyond a
		// depth of 64 the outermost objects are taken for arrays, which only raises the count.
		objectBits uint64
		isElement  bool // the next token starts an element, unless it is ']'
	)
	for offset := 0; offset < len(text); offset++ {
		character := text[offset]
		if character <= ' ' {
			continue
		}
		if isElement && character != ']' && depth <= maxDepth {
			count++
		}
		isElement = false
		switch character {
		case '"':
			offset = findClosingQuote(text, offset)
		case '{':
			depth, objectBits = depth+1, objectBits<<1|1
		case '[':
			depth, objectBits, isElement = depth+1, objectBits<<1, true
		case '}', ']':
			depth, objectBits = depth-1, objectBits>>1
		case ',':
			isElement = objectBits&1 == 0
		}
	}
	return count
}

// findClosingQuote returns an offset beyond text if the string that begins at openingOffset is not terminated.
func findClosingQuote(text []byte, openingOffset int) int {
	offset := openingOffset + 1
	for ; offset < len(text) && text[offset] != '"'; offset++ {
		if text[offset] == '\\' {
			offset++
		}
	}
	return offset
}
