package store

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// sectorSize divides the unit that any disk writes atomically.
const sectorSize = 512

// isTornAppend reports whether one interrupted append explains data from offset, where its valid records end.
//
// An append overwrites zeros, and starts only after the previous one is durable. A power cut therefore leaves
// one record, truncated or with any of its sectors still zero, and no later record. Damage to synced records
// that has this same form cannot be detected (journal/edit-cost.md).
func isTornAppend(data []byte, offset int) bool {
	tail := data[offset:]
	if len(tail) < recordHeaderSize {
		return true
	}
	firstSectorEnd := min(sectorSize-offset%sectorSize, len(tail))
	if !startsWithRecordHeader(tail) {
		secondSector := tail[firstSectorEnd:min(firstSectorEnd+sectorSize, len(tail))]
		isHeaderTorn := isZero(tail[:firstSectorEnd]) || firstSectorEnd < recordHeaderSize && isZero(secondSector)
		return isHeaderTorn && !containsRecordHeader(tail) && !isHeaderAltered(checksum(data[offset-checksumSize:]), tail, firstSectorEnd)
	}
	recordSize := recordHeaderSize + int64(binary.BigEndian.Uint32(tail)) + checksumSize
	if recordSize > int64(len(tail)) {
		return true
	}
	record, padding := tail[:recordSize], tail[recordSize:]
	return len(record) > firstSectorEnd && containsZeroSector(record[firstSectorEnd:]) && isZero(padding)
}

// isHeaderAltered reports whether tail starts with a record that is intact, except for header bytes beyond its first sector.
// A length has leading zeros, so a first sector that ends among them looks unwritten although it is not.
func isHeaderAltered(previous checksum, tail []byte, firstSectorEnd int) bool {
	body := tail[recordHeaderSize:]
	for _, length := range []uint32{binary.BigEndian.Uint32(tail), ^binary.BigEndian.Uint32(tail[4:])} {
		if firstSectorEnd >= recordHeaderSize || int64(length) > int64(len(body)) {
			continue
		}
		if written, _ := appendRecord(nil, previous, body[:length]); bytes.HasPrefix(body, written[recordHeaderSize:]) {
			return !bytes.HasPrefix(tail[firstSectorEnd:], written[firstSectorEnd:])
		}
	}
	return false
}

func startsWithRecordHeader(data []byte) bool {
	return len(data) >= recordHeaderSize && binary.BigEndian.Uint32(data) == ^binary.BigEndian.Uint32(data[4:])
}

func containsRecordHeader(data []byte) bool {
	for index := range data {
		if startsWithRecordHeader(data[index:]) {
			return true
		}
	}
	return false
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
