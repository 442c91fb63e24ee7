package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"pathmesh.example/pathmesh/internal/wire"
)

// A log file is a header followed by one or more records. Integers are big-endian.
//
//	header: magic (8 bytes), format version (2), last checksum of the replaced file (16), checksum (16)
//	record: length (4), complement of the length (4), data, checksum (16)
//
// A record's checksum covers the previous checksum, so it identifies everything
// that was ever written to the log. The marker is the last checksum.
const (
	logMagic      = "PATHMESH"
	formatVersion = 2
	checksumSize  = 16
	headerSize    = len(logMagic) + 2 + checksumSize // without the header's own checksum

	recordHeaderSize = 8

	// legacyFormatVersion has the same layout, but its writer kept no bound file. Rewrite ends it.
	legacyFormatVersion = 1
)

type checksum [checksumSize]byte

func (c checksum) extend(data []byte) checksum {
	hash := sha256.New()
	hash.Write(c[:])
	hash.Write(data)
	return checksum(hash.Sum(nil))
}

// Log is a durable sequence of records. Its methods block, and calls must be serialized.
// After a failed write, the log either has its previous contents or can be reset to
// known contents with Rewrite.
type Log struct {
	storage  Storage
	name     string
	size     int // bytes of the file that are valid; 0 if the next write must be a Rewrite
	checksum checksum
	marked   bool
	corrupt  bool

	hasLegacyFormat   bool
	contradictsMarker bool
}

// OpenLog returns the log called name with its longest valid prefix of records.
// Truncation and corruption are not errors; IsMarked reports whether anything may be missing.
func OpenLog(storage Storage, name string) (*Log, [][]byte, error) {
	data, err := storage.ReadFile(name)
	if err != nil {
		return nil, nil, fmt.Errorf("open %s: %w", name, err)
	}
	marker, err := storage.ReadMarker(name)
	if err != nil {
		return nil, nil, fmt.Errorf("open %s: %w", name, err)
	}
	log := &Log{storage: storage, name: name}
	records, err := log.parseFile(data, marker)
	if err == nil && !log.marked && len(marker) > 0 {
		log.contradictsMarker = true
		err = log.Unmark() // the marker must not validate a disk that is restored later
	}
	if err != nil {
		return nil, nil, fmt.Errorf("open %s: %w", name, err)
	}
	return log, records, nil
}

func (l *Log) parseFile(data, marker []byte) ([][]byte, error) {
	reader := wire.NewReader(data)
	header := reader.ReadBytes(headerSize)
	current := checksum{}.extend(header)
	if !bytes.Equal(reader.ReadBytes(checksumSize), current[:]) {
		l.corrupt = len(data) > 0
		return nil, nil
	}
	version := binary.BigEndian.Uint16(header[len(logMagic):])
	l.hasLegacyFormat = version == legacyFormatVersion
	if version != formatVersion && !l.hasLegacyFormat {
		return nil, fmt.Errorf("format version %d, expected %d: a newer Pathmesh release wrote this file", version, formatVersion)
	}
	// A process that is killed inside Rewrite leaves the replaced file's marker.
	isMarkedPredecessor := bytes.Equal(marker, header[headerSize-checksumSize:])

	// Records after the marked one were never reported as written, and may not have reached the disk.
	var records [][]byte
	for !l.marked {
		length := reader.ReadUint32()
		if reader.ReadUint32() != ^length {
			break
		}
		record := reader.ReadBytes(int(length))
		current = current.extend(record)
		if !bytes.Equal(reader.ReadBytes(checksumSize), current[:]) {
			break
		}
		records = append(records, record)
		l.size, l.checksum = len(data)-reader.Len(), current
		l.marked = isMarkedPredecessor || bytes.Equal(marker, current[:])
	}
	l.corrupt = !l.marked && !isTornAppend(data, max(l.size, headerSize+checksumSize))
	if l.marked && isMarkedPredecessor {
		return records, l.Mark()
	}
	return records, nil
}

// IsMarked reports whether a marker proves that the log holds every record written since Mark.
func (l *Log) IsMarked() bool { return l.marked }

// IsCorrupt reports whether OpenLog found damage that an interrupted write does not explain. Rewrite ends it.
func (l *Log) IsCorrupt() bool { return l.corrupt }

// ContradictsMarker reports whether OpenLog found a marker of this boot for a write that the log lacks.
func (l *Log) ContradictsMarker() bool { return l.contradictsMarker }

// HasLegacyFormat reports whether the file was created by a release that kept no bound file.
func (l *Log) HasLegacyFormat() bool { return l.hasLegacyFormat }

// Mark writes the marker now and after every later write. The log must have a record.
func (l *Log) Mark() error {
	l.marked = true
	return l.storage.WriteMarker(l.name, slices.Clone(l.checksum[:]))
}

// Unmark removes the marker.
func (l *Log) Unmark() error {
	l.marked = false
	return l.storage.WriteMarker(l.name, nil)
}

// CanAppend reports whether Append is permitted. It is false for a log with no record and after a failed Rewrite.
func (l *Log) CanAppend() bool { return l.size > 0 }

// Append durably adds record. CanAppend must be true.
func (l *Log) Append(record []byte) error {
	data, next := appendRecord(nil, l.checksum, record)
	if err := l.storage.AppendFile(l.name, l.size, data); err != nil {
		return fmt.Errorf("append %d bytes to %s: %w", len(data), l.name, err)
	}
	return l.finishWrite(l.size+len(data), next)
}

// Rewrite atomically and durably replaces all records by record.
func (l *Log) Rewrite(record []byte) error {
	header := append(binary.BigEndian.AppendUint16([]byte(logMagic), formatVersion), l.checksum[:]...)
	headerChecksum := checksum{}.extend(header)
	data, next := appendRecord(append(header, headerChecksum[:]...), headerChecksum, record)
	l.size, l.hasLegacyFormat, l.corrupt = 0, false, false // after a failure, either file may be in place
	if err := l.storage.ReplaceFile(l.name, data); err != nil {
		return fmt.Errorf("write %d bytes to %s: %w", len(data), l.name, err)
	}
	return l.finishWrite(len(data), next)
}

func (l *Log) finishWrite(size int, next checksum) error {
	if l.marked {
		if err := l.storage.WriteMarker(l.name, next[:]); err != nil {
			return fmt.Errorf("write the marker of %s: %w", l.name, err)
		}
	}
	l.size, l.checksum = size, next
	return nil
}

func appendRecord(data []byte, previous checksum, record []byte) ([]byte, checksum) {
	next := previous.extend(record)
	data = binary.BigEndian.AppendUint32(data, uint32(len(record)))
	data = binary.BigEndian.AppendUint32(data, ^uint32(len(record)))
	return slices.Concat(data, record, next[:]), next
}
