package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/wire"
)

// LogName is the data file that holds a replica's Raft state.
const LogName = "replica.log"

// identity names one member of one incarnation of the replica group.
type identity struct {
	raftID  uint64
	groupID uint64 // the Raft ID of the replica that formed the group
}

// logRecord is one atomic write. A record with a snapshot is a checkpoint, which replaces the whole log.
// It is encoded as a raftpb.Message, with the Raft ID in From and the group ID in Context.
type logRecord struct {
	identity
	hardState *raftpb.HardState
	snapshot  *raftpb.Snapshot
	entries   []*raftpb.Entry
}

func (r *logRecord) encode() ([]byte, error) {
	return proto.Marshal(&raftpb.Message{
		From: &r.raftID, Context: binary.BigEndian.AppendUint64(nil, r.groupID),
		Term: r.hardState.Term, Vote: r.hardState.Vote, Commit: r.hardState.Commit,
		Snapshot: r.snapshot, Entries: r.entries,
	})
}

// encodeCheckpoint encodes r with state as the data of its snapshot.
func (r *logRecord) encodeCheckpoint(state *stateSnapshot) ([]byte, error) {
	data, err := state.encode()
	if err != nil {
		return nil, err
	}
	checkpoint := *r
	checkpoint.snapshot = &raftpb.Snapshot{Metadata: r.snapshot.GetMetadata(), Data: data}
	return checkpoint.encode()
}

func decodeRecord(data []byte) (*logRecord, error) {
	var message raftpb.Message
	if err := proto.Unmarshal(data, &message); err != nil {
		return nil, fmt.Errorf("decode log record: %w", err)
	}
	context := wire.NewReader(message.GetContext())
	return &logRecord{
		identity:  identity{raftID: message.GetFrom(), groupID: context.ReadUint64()},
		hardState: &raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit},
		snapshot:  message.GetSnapshot(),
		entries:   message.GetEntries(),
	}, context.Err()
}

// merge gives r the effect of writing r and then next.
func (r *logRecord) merge(next *logRecord) {
	r.identity, r.hardState = next.identity, next.hardState
	if next.snapshot != nil {
		r.snapshot, r.entries = next.snapshot, nil
	}
	for len(next.entries) > 0 && len(r.entries) > 0 && r.entries[len(r.entries)-1].GetIndex() >= next.entries[0].GetIndex() {
		r.entries = r.entries[:len(r.entries)-1]
	}
	r.entries = append(r.entries, next.entries...)
}

// getLastPosition returns the term and index of the last entry of a checkpoint.
func (r *logRecord) getLastPosition() (term, index uint64) {
	if len(r.entries) == 0 {
		return r.snapshot.GetMetadata().GetTerm(), r.snapshot.GetMetadata().GetIndex()
	}
	last := r.entries[len(r.entries)-1]
	return last.GetTerm(), last.GetIndex()
}

// storedLog is the contents of a replica's disk.
type storedLog struct {
	logRecord // all records, merged; raftID is 0 if there is none
	file      *store.Log
	state     *stateMachine // at the snapshot
	// finalState has every entry applied, committed or not. It is nil if the runtime marker proves the log current.
	finalState  *stateMachine
	finalDigest []byte // of finalState
	// conflictingVersion is the certified version, if it had other contents on the way to finalState, or 0.
	conflictingVersion uint64
	// hasJoined means that the log is complete by joinedFileName. It is set with finalState.
	hasJoined bool

	positions      *positionLog
	syncedPosition logPosition // the last record of positions
	progress       [wire.ReplicaCount]progress
}

// readLog reads the log, and applies no entry. An empty disk holds genesis at term 1, index 1. It blocks.
func readLog(storage store.Storage, genesis *config.Config) (*storedLog, error) {
	file, records, err := store.OpenLog(storage, LogName)
	if err != nil {
		return nil, err
	}
	log := &storedLog{file: file, state: newStateMachine(genesis)}
	log.hardState = &raftpb.HardState{Term: new(uint64(1))}
	log.snapshot = &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: new(uint64(1)), Index: new(uint64(1))}}
	for _, data := range records {
		record, err := decodeRecord(data)
		if err != nil {
			return nil, err
		}
		log.merge(record)
	}
	if len(records) > 0 {
		if log.state, err = decodeState(log.snapshot.GetData()); err != nil {
			return nil, err
		}
		log.snapshot.Data = nil
	}
	if log.state.config.MeshID != genesis.MeshID {
		return nil, errors.New(LogName + " belongs to another mesh than the genesis file")
	}
	return log, nil
}

// loadLog is readLog for a replica whose gateway runs the version certified.
func loadLog(storage store.Storage, genesis, certified *config.Config) (*storedLog, error) {
	log, err := readLog(storage, genesis)
	if err != nil {
		return nil, err
	}
	if log.positions, log.syncedPosition, err = openPositionLog(storage); err != nil || log.file.IsMarked() {
		return log, err
	}
	if err := log.replayEntries(certified); err != nil {
		return nil, err
	}
	hasJoined, predatesGroups := readJoinRecord(storage)
	log.hasJoined = (predatesGroups || hasJoined && log.raftID != 0) && !log.file.IsCorrupt()
	log.finalDigest, err = log.finalState.computeDigest()
	return log, err
}

// replayEntries sets finalState and conflictingVersion.
func (l *storedLog) replayEntries(certified *config.Config) error {
	l.finalState = l.state.clone()
	for _, entry := range l.entries {
		l.finalState.applyElapsedTimes(entry)
		edit, err := decodeEntryEdit(entry)
		if err != nil {
			return err
		}
		if edit != nil {
			l.finalState.applyEdit(edit)
		}
		if isConflict(certified, l.finalState.config) && entry.GetIndex() <= l.hardState.GetCommit() {
			l.conflictingVersion = certified.Version
		}
	}
	return nil
}

// ReadVersion returns the last version in the log of storage, committed or not, without starting a replica.
func ReadVersion(storage store.Storage, genesis *config.Config) (*config.Config, error) {
	log, err := loadLog(storage, genesis, genesis)
	if err != nil {
		return nil, err
	}
	return cmp.Or(log.finalState, log.state).config, nil
}

// decodeEntryEdit returns the edit in entry, or nil for a membership change, elapsed times or a new leader's empty entry.
// An error wraps config.ErrUnsupportedLevel: to skip or refuse that entry would make this replica disagree with the others.
func decodeEntryEdit(entry *raftpb.Entry) (*config.Edit, error) {
	data := entry.GetData()
	if entry.GetType() != raftpb.EntryNormal || len(data) == 0 || data[0] == elapsedTimesFormat {
		return nil, nil
	}
	edit, err := config.DecodeLoggedEdit(data)
	if err != nil { // the leader decodes every edit before it proposes it
		return nil, fmt.Errorf("%w: this release cannot read log entry %d: %w", config.ErrUnsupportedLevel, entry.GetIndex(), err)
	}
	return edit, edit.GetRequestedLevel().CheckSupported()
}
