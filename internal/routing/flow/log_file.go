package flow

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// LogFileName is the name of the log in the data directory.
	LogFileName = "flows.log"
	// minLogCompactionSize is how far the file may grow beyond twice its size after the last compaction.
	minLogCompactionSize = 1 << 20
)

// logKind is the meaning of a log entry's ID and value.
type logKind uint8

const (
	logBoot         logKind = iota // a boot nonce for which the log is complete; no value
	logUnbound                     // a flow whose first binding is unacknowledged; an unboundRecord
	logServiceTuple                // a flow whose tuple hash the summary's file lacks; that hash
	logClose                       // a flow that a site may hold after its close; no value
	logClosedTuple                 // a tuple's digest; the nonce of the boot that closed or replaced it
	logForeignTuple                // a flow whose site does not own its address; its tuple
	logSite                        // a remote site of owned flows; no value
	logServiceName                 // a deleted service; its name
	logReplacement                 // a flow that may have replaced one of an earlier boot; its tuple's digest
	logDeletionFlag logKind = 1 << 7
)

type logKey struct {
	kind logKind
	id   ID
}

// logEntries is the content of the log. Each record of its file is a sequence of changes:
//
//	change: kind, with logDeletionFlag for a deletion (1) | ID (8) | length (varint) | value
type logEntries map[logKey][]byte

func appendLogChange(data []byte, kind logKind, id ID, value []byte) []byte {
	data = binary.BigEndian.AppendUint64(append(data, byte(kind)), uint64(id))
	return append(binary.AppendUvarint(data, uint64(len(value))), value...)
}

// applyChanges stops at a change that is incomplete. The entries retain changes.
func (e logEntries) applyChanges(changes []byte) {
	for reader := wire.NewReader(changes); reader.Len() > 0; {
		kind, id := logKind(reader.ReadUint8()), ID(reader.ReadUint64())
		value := reader.ReadBytes(int(min(reader.ReadUvarint(), uint64(len(changes)))))
		switch key := (logKey{kind &^ logDeletionFlag, id}); {
		case reader.Err() != nil:
			return
		case kind&logDeletionFlag != 0:
			delete(e, key)
		default:
			e[key] = value
		}
	}
}

// listKeys returns the keys in a deterministic order.
func (e logEntries) listKeys() []logKey {
	return slices.SortedFunc(maps.Keys(e), func(a, b logKey) int { return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.id, b.id)) })
}

func (e logEntries) encode() (changes []byte) {
	for _, key := range e.listKeys() {
		changes = appendLogChange(changes, key.kind, key.id, e[key])
	}
	return changes
}

// LogStorage is the file that holds the log. Its methods block.
type LogStorage interface {
	// ReadRecords returns no records for a corrupt file, which may have lost deletions.
	ReadRecords() ([][]byte, error)
	// Append durably adds record, and Rewrite replaces all records by it.
	Append(record []byte) error
	Rewrite(record []byte) error
	// Truncate removes all records, even on a full disk.
	Truncate() error
}

// logFile belongs to the executor's jobs. Its methods block.
type logFile struct {
	storage       LogStorage
	size, maxSize int
}

func (f *logFile) readEntries() (logEntries, error) {
	records, err := f.storage.ReadRecords()
	entries := make(logEntries)
	for _, changes := range records {
		entries.applyChanges(changes)
	}
	return entries, err
}

// writeChanges makes changes durable. If replacesAll is true, they are the whole content.
// After a failure, the file is emptied if possible, because its entries would become obsolete.
func (f *logFile) writeChanges(changes []byte, replacesAll bool) (err error) {
	switch f.size += len(changes); {
	case replacesAll:
		err = f.rewriteFile(changes)
	case f.size > f.maxSize:
		err = f.compactEntries(changes)
	default:
		err = f.storage.Append(changes)
	}
	if err != nil {
		return errors.Join(err, f.storage.Truncate())
	}
	return nil
}

func (f *logFile) compactEntries(changes []byte) error {
	entries, err := f.readEntries()
	if err != nil {
		return err
	}
	entries.applyChanges(changes)
	return f.rewriteFile(entries.encode())
}

func (f *logFile) rewriteFile(changes []byte) error {
	f.size, f.maxSize = len(changes), 2*len(changes)+minLogCompactionSize
	return f.storage.Rewrite(changes)
}
