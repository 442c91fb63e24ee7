package replica

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
)

// The log is compacted when either amount has been written since the last checkpoint.
const (
	compactionEntryCount = 256
	compactionBytes      = 8 << 20
	// recordsPerEntry bounds the log of a replica that only votes. An entry normally takes two records: its own and its commit.
	recordsPerEntry = 4
)

// logWrite is one durable write, with the messages that may be sent only after it.
type logWrite struct {
	record     logRecord
	responses  []*raftpb.Message
	hasChanges bool // false if record only repeats what the disk holds

	// If the write compacts the log, checkpoint replaces it. checkpoint includes record.
	checkpoint      *logRecord
	checkpointState stateSnapshot
	receivedState   *stateMachine // decoded from record.snapshot by execute
}

// logWriter merges everything that Raft queues during one write into the next, so that a slow disk has no backlog.
type logWriter struct {
	hardState   *raftpb.HardState // the latest, written or not
	pending     *logWrite
	isWriting   bool
	entryCount  int // since the last checkpoint
	entryBytes  int
	recordCount int
}

func (m *member) queueWrite(message *raftpb.Message) {
	w := &m.writer
	if message.GetTerm() != 0 {
		w.hardState = &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}
	}
	if w.pending == nil {
		w.pending = &logWrite{}
	}
	w.pending.record.merge(&logRecord{
		identity: m.identity, hardState: w.hardState, snapshot: message.GetSnapshot(), entries: message.GetEntries(),
	})
	w.pending.hasChanges = w.pending.hasChanges || message.GetTerm() != 0 || message.GetSnapshot() != nil || len(message.GetEntries()) > 0
	w.pending.responses = append(w.pending.responses, message.GetResponses()...)
}

// startWrite takes the pending write. No other may be running.
func (m *member) startWrite(now mesh.Time) {
	write, file, positions := m.writer.pending, m.file, m.positions
	m.writer.pending = nil
	if !write.hasChanges { // such as a pre-vote
		m.stepMessages(now, write.responses)
		return
	}
	m.writer.isWriting = true
	entryCount := max(m.writer.entryCount, m.writer.recordCount/recordsPerEntry)
	if write.record.snapshot == nil && (entryCount >= compactionEntryCount || m.writer.entryBytes >= compactionBytes) {
		write.checkpoint, write.checkpointState = m.newCheckpoint(), m.state.stateSnapshot
		write.checkpoint.entries = m.listUnappliedEntries()
		write.checkpoint.merge(&write.record)
	}
	m.replica.options.Executor.Submit(func() error {
		if err := write.execute(file); err != nil {
			return err
		}
		return positions.recordPosition(&write.record)
	}, func(now mesh.Time, err error) {
		if !m.isActive() {
			return
		}
		if err == nil {
			err = m.finishWrite(write)
		}
		if err != nil {
			m.replica.failStorage(now, err)
			return
		}
		m.stepMessages(now, write.responses)
	})
}

// newCheckpoint returns a record of the applied state, without the snapshot's data.
func (m *member) newCheckpoint() *logRecord {
	hardState := &raftpb.HardState{Term: new(m.getTerm()), Commit: m.applied.Index}
	return &logRecord{identity: m.identity, hardState: hardState, snapshot: &raftpb.Snapshot{Metadata: m.applied}}
}

func (m *member) listUnappliedEntries() []*raftpb.Entry {
	// Only durable entries are applied, so the range is valid. The one possible error means that it is empty.
	entries, _ := m.storage.Entries(m.applied.GetIndex()+1, m.getLastIndex()+1, math.MaxUint64)
	return slices.Clone(entries)
}

// getLastIndex returns the index of the last durable entry.
func (m *member) getLastIndex() uint64 {
	index, _ := m.storage.LastIndex() // MemoryStorage returns no error
	return index
}

// execute runs on the executor.
func (w *logWrite) execute(file *store.Log) error {
	if w.checkpoint != nil {
		data, err := w.checkpoint.encodeCheckpoint(&w.checkpointState)
		if err != nil {
			return err
		}
		return file.Rewrite(data)
	}
	data, err := w.record.encode()
	if err != nil {
		return err
	}
	if w.record.snapshot == nil {
		return file.Append(data)
	}
	if w.receivedState, err = decodeState(w.record.snapshot.GetData()); err != nil {
		return err
	}
	return file.Rewrite(data)
}

func (m *member) finishWrite(write *logWrite) error {
	m.writer.isWriting = false
	if write.checkpoint != nil || write.receivedState != nil {
		m.writer.entryCount, m.writer.entryBytes, m.writer.recordCount = 0, 0, 0
	}
	if write.receivedState != nil {
		m.state, m.applied = write.receivedState, write.record.snapshot.GetMetadata()
	}
	if write.checkpoint != nil {
		if err := m.compactStorage(); err != nil {
			return err
		}
	}
	return m.storeRecord(&write.record)
}

// compactStorage keeps enough applied entries in memory that a follower that is slightly behind needs no snapshot.
func (m *member) compactStorage() error {
	firstIndex, err := m.storage.FirstIndex()
	if err != nil || m.applied.GetIndex() < firstIndex+maxInflightAppends {
		return err
	}
	return m.storage.Compact(m.applied.GetIndex() - maxInflightAppends)
}

// storeRecord makes a durable record visible to Raft.
func (m *member) storeRecord(record *logRecord) error {
	if record.snapshot != nil {
		if err := m.storage.ApplySnapshot(&raftpb.Snapshot{Metadata: record.snapshot.GetMetadata()}); err != nil {
			return err
		}
	}
	m.writer.recordCount++
	for _, entry := range record.entries {
		m.writer.entryCount++
		m.writer.entryBytes += len(entry.GetData())
	}
	if err := m.storage.Append(record.entries); err != nil {
		return err
	}
	return m.storage.SetHardState(record.hardState)
}
