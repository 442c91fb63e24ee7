package wire

import "fmt"

// maxItemCount bounds the time and memory for decoding a received message: one byte of CBOR can become a struct of 330 bytes,
// and the decoder limits only each single array. It admits a full page of history, and an Update with 3,000 key changes.
const maxItemCount = 1 << 16

// checkItemCount returns an error if data has more than maxItemCount CBOR data items at any depth, or one of indefinite length.
func checkItemCount(data []byte) error {
	const byteStringType, textStringType, firstLongArgument, lastLongArgument = 2, 3, 24, 27 // RFC 8949, section 3
	reader := NewReader(data)
	for itemCount := 0; reader.Len() > 0 && reader.Err() == nil; itemCount++ {
		head := reader.ReadUint8()
		majorType, argument := head>>5, uint64(head&31)
		if itemCount == maxItemCount || argument > lastLongArgument {
			return fmt.Errorf("%w: expected at most %d CBOR items, each of definite length", ErrMalformed, maxItemCount)
		}
		if argument >= firstLongArgument {
			digits := reader.ReadBytes(1 << (argument - firstLongArgument))
			argument = 0
			for _, digit := range digits {
				argument = argument<<8 | uint64(digit)
			}
		}
		if majorType == byteStringType || majorType == textStringType {
			reader.ReadBytes(int(min(argument, uint64(len(data)))))
		}
	}
	return reader.Err()
}
