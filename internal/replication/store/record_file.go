package store

import (
	"encoding/binary"
	"errors"
	"slices"

	"pathmesh.example/pathmesh/internal/wire"
)

// SequenceMarkerSuffix follows the name of a RecordFile in that of its marker.
const SequenceMarkerSuffix = ".sequence"

// RecordFile is a Log for state that is safe to lose, but not to read when it is obsolete. Its methods block, and calls must be serialized.
//
// Each record starts with a sequence number (8 bytes). The marker holds that of the last write, even of one that failed,
// so that until a reboot it exposes a file that has missed a write or was restored from a copy.
type RecordFile struct {
	storage  Storage
	log      *Log
	sequence uint64
}

// NewRecordFile returns the file called name. Its first write must be a Rewrite.
func NewRecordFile(storage Storage, name string) *RecordFile {
	return &RecordFile{storage: storage, log: &Log{storage: storage, name: name}}
}

// ReadRecords returns no records for a file that is corrupt or obsolete.
func (f *RecordFile) ReadRecords() ([][]byte, error) {
	marker, markerErr := f.storage.ReadMarker(f.log.name + SequenceMarkerSuffix)
	f.sequence = max(f.sequence, new(wire.NewReader(marker)).ReadUint64())
	log, records, err := OpenLog(f.storage, f.log.name)
	if err = errors.Join(err, markerErr); err != nil || log.IsCorrupt() {
		return nil, err
	}
	var sequence uint64
	for index, record := range records {
		reader := wire.NewReader(record)
		sequence = reader.ReadUint64()
		records[index] = reader.ReadBytes(reader.Len())
	}
	if sequence < f.sequence {
		return nil, nil
	}
	f.sequence = sequence
	return records, nil
}

// Append durably adds record.
func (f *RecordFile) Append(record []byte) error { return f.writeRecord(f.log.Append, record) }

// Rewrite atomically and durably replaces all records by record.
func (f *RecordFile) Rewrite(record []byte) error { return f.writeRecord(f.log.Rewrite, record) }

func (f *RecordFile) writeRecord(write func([]byte) error, record []byte) error {
	f.sequence++
	marker := binary.BigEndian.AppendUint64(nil, f.sequence)
	err := write(slices.Concat(marker, record))
	return errors.Join(err, f.storage.WriteMarker(f.log.name+SequenceMarkerSuffix, marker))
}

// Truncate removes all records, even on a full disk. The file then has none until a Rewrite.
func (f *RecordFile) Truncate() error { return f.storage.AppendFile(f.log.name, 0, nil) }
