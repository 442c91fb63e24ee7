package replica

import (
	"cmp"
	"encoding/binary"

	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// PositionLogName is the data file that records the last entry of LogName, after that is synced and before it is
	// acknowledged. Without it, a log whose last records were zeroed or dropped equals one that never had them.
	PositionLogName = "replica.position"
	// maxPositionCount keeps the file within one step of its padding.
	maxPositionCount = 512
)

// logPosition identifies a Raft entry. It is encoded as two big-endian integers.
type logPosition struct{ term, index uint64 }

func (p logPosition) isBehind(other logPosition) bool {
	return cmp.Or(cmp.Compare(p.term, other.term), cmp.Compare(p.index, other.index)) < 0
}

// positionLog is PositionLogName. Only executor jobs access it.
type positionLog struct {
	file        *store.Log
	recordCount int
}

// openPositionLog also returns the last position, which is zero in the data of a release without that file.
func openPositionLog(storage store.Storage) (log *positionLog, last logPosition, err error) {
	file, records, err := store.OpenLog(storage, PositionLogName)
	if len(records) > 0 {
		reader := wire.NewReader(records[len(records)-1])
		last = logPosition{term: reader.ReadUint64(), index: reader.ReadUint64()}
	}
	return &positionLog{file: file, recordCount: len(records)}, last, err
}

// recordPosition durably stores the position of written, unless that has neither entries nor a snapshot.
func (l *positionLog) recordPosition(written *logRecord) error {
	term, index := written.getLastPosition()
	if index == 0 {
		return nil
	}
	record := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, term), index)
	if l.recordCount++; l.recordCount <= maxPositionCount && l.file.CanAppend() {
		return l.file.Append(record)
	}
	l.recordCount = 1
	return l.file.Rewrite(record)
}
