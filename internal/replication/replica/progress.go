package replica

import (
	"encoding/binary"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/wire"
)

// A snapshot that includes a machine's memory restores the marker together with the disk, so only the other replicas can
// expose it. Each member announces the last heartbeat at which it was in contact with a leader, and every Raft message carries
// the highest such value of each replica. A member that is told of a later one than its own has been rolled back.
// It learns that from the very message that it would otherwise count or answer. Its value advances only with a leader,
// so neither time nor isolation lets it catch up, and a pause never looks like a rollback.

// progressMarkerName is the runtime marker of the progress of all replicas, each as two big-endian integers.
// It is written before the member's own is announced, so a restart of the process resumes no lower value.
const progressMarkerName = "replica.progress"

// progressResolution gives each heartbeat a value of its own. No other message advances the progress.
const progressResolution = heartbeatInterval

// progressTracker holds the highest announced progress of each replica.
type progressTracker struct {
	byReplica [wire.ReplicaCount]wire.Progress
	startTime mesh.Time // of the member
	isWriting bool
}

// loadProgress returns the progress of a marked log. That of any other is void. It blocks.
func loadProgress(storage store.Storage, log *store.Log) (byReplica [wire.ReplicaCount]wire.Progress, err error) {
	marker, err := storage.ReadMarker(progressMarkerName)
	if err != nil || len(marker) == 0 {
		return byReplica, err
	}
	if !log.IsMarked() {
		return byReplica, storage.WriteMarker(progressMarkerName, nil)
	}
	reader := wire.NewReader(marker)
	for index := range byReplica {
		byReplica[index] = wire.Progress{Term: reader.ReadUint64(), Interval: reader.ReadUint64()}
	}
	return byReplica, nil
}

// isRolledBack reports whether the sender of message knows a later progress of this member than the member does.
func (m *member) isRolledBack(message *wire.RaftMessage) bool {
	own := m.progress.byReplica[m.replica.index]
	return own != wire.Progress{} && own.IsBehind(message.Progress[m.replica.index])
}

func (m *member) mergeProgress(message *wire.RaftMessage) {
	for index, progress := range message.Progress {
		if known := &m.progress.byReplica[index]; index != m.replica.index && known.IsBehind(progress) {
			*known = progress
		}
	}
}

// advanceProgress records that the leader of term had a quorum at leaderTime, which is after the start of the member.
func (m *member) advanceProgress(term uint64, leaderTime mesh.Time) {
	tracker, storage := &m.progress, m.replica.options.Storage
	own, next := &tracker.byReplica[m.replica.index], wire.Progress{Term: term, Interval: uint64(time.Duration(leaderTime) / progressResolution)}
	if tracker.isWriting || !own.IsBehind(next) {
		return
	}
	var marker []byte
	for index, progress := range tracker.byReplica {
		if index == m.replica.index {
			progress = next
		}
		marker = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(marker, progress.Term), progress.Interval)
	}
	tracker.isWriting = true
	m.replica.options.Executor.Submit(func() error { return storage.WriteMarker(progressMarkerName, marker) }, func(_ mesh.Time, err error) {
		if tracker.isWriting = false; err == nil { // A failed write only postpones the announcement.
			*own = next
		}
	})
}
