package store

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// sectorSize divides the unit that any disk writes atomically.
const sectorSize = 512

// isTornAppend reports whether data from offset, where its valid records end, is one interrupted append.
//
// An append overwrites zeros, and starts only after the previous one is durable. A power cut therefore leaves
// one record, truncated or with some of its sectors still zero. Data behind a zeroed header is not accepted,
// because a lost sector of several synced records has the same form (journal/edit-cost.md).
func isTornAppend(data []byte, offset int) bool {
	tail := data[offset:]
	if len(tail) < recordHeaderSize {
		return true
	}
	firstSectorEnd := min(sectorSize-offset%sectorSize, len(tail))
	if binary.BigEndian.Uint32(tail) != ^binary.BigEndian.Uint32(tail[4:]) {
		return isZero(tail) || firstSectorEnd < recordHeaderSize && isZero(tail[firstSectorEnd:])
	}
	recordSize := recordHeaderSize + int64(binary.BigEndian.Uint32(tail)) + checksumSize
	if recordSize > int64(len(tail)) {
		return true
	}
	record, padding := tail[:recordSize], tail[recordSize:]
	return len(record) > firstSectorEnd && containsZeroSector(record[firstSectorEnd:]) && isZero(padding)
}

// containsZeroSector requires data to start at a sector boundary.
func containsZeroSector(data []byte) bool {
	for sector := range slices.Chunk(data, sectorSize) {
		if isZero(sector) {
			return true
		}
	}
	return false
}

func isZero(data []byte) bool { return len(bytes.TrimLeft(data, "\x00")) == 0 }
