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
// Without a leader, each message that it receives adds a step, which ranks below any later heartbeat.

// progressMarkerName is the runtime marker of the progress of all replicas, each as two big-endian integers, and then of their steps.
// It is written before the member's own is announced, so a restart of the process resumes no lower value.
const progressMarkerName = "replica.progress"

// progressResolution gives each heartbeat a value of its own.
const progressResolution = heartbeatInterval

// progress is a wire.Progress, and the steps without a leader since then.
type progress struct {
	heartbeat wire.Progress
	stepCount uint64
}

func (p progress) isBehind(other progress) bool {
	return p.heartbeat.IsBehind(other.heartbeat) || p.heartbeat == other.heartbeat && p.stepCount < other.stepCount
}

func getProgress(message *wire.RaftMessage, index int) progress {
	return progress{heartbeat: message.Progress[index], stepCount: message.LeaderlessSteps[index]}
}

// progressTracker holds the highest announced progress of each replica.
type progressTracker struct {
	byReplica [wire.ReplicaCount]progress
	startTime mesh.Time // of the member
	isWriting bool
}

// loadProgress returns the progress of a marked log. That of any other is void. It blocks.
func loadProgress(storage store.Storage, log *store.Log) (byReplica [wire.ReplicaCount]progress, err error) {
	marker, err := storage.ReadMarker(progressMarkerName)
	if err != nil || len(marker) == 0 {
		return byReplica, err
	}
	if !log.IsMarked() {
		return byReplica, storage.WriteMarker(progressMarkerName, nil)
	}
	reader := wire.NewReader(marker)
	for index := range byReplica {
		byReplica[index].heartbeat = wire.Progress{Term: reader.ReadUint64(), Interval: reader.ReadUint64()}
	}
	for index := range byReplica {
		byReplica[index].stepCount = reader.ReadUint64() // 0 if the marker has none
	}
	return byReplica, nil
}

// isRolledBack reports whether the sender of message knows a later progress of this member than the member does.
func (m *member) isRolledBack(message *wire.RaftMessage) bool {
	own := m.progress.byReplica[m.replica.index]
	return own != progress{} && own.isBehind(getProgress(message, m.replica.index))
}

func (m *member) mergeProgress(now mesh.Time, message *wire.RaftMessage) {
	for index := range message.Progress {
		if known, stated := &m.progress.byReplica[index], getProgress(message, index); index != m.replica.index && known.isBehind(stated) {
			*known = stated
		}
	}
	// Until its first heartbeat, the others may know a later progress of this replica's previous Raft ID.
	if own := m.progress.byReplica[m.replica.index]; own != (progress{}) && m.isLeaderSilent(now, leaderTimeout) {
		m.announceProgress(progress{heartbeat: own.heartbeat, stepCount: own.stepCount + 1})
	}
}

func (m *member) fillProgress(message *wire.RaftMessage) {
	for index, known := range m.progress.byReplica {
		message.Progress[index], message.LeaderlessSteps[index] = known.heartbeat, known.stepCount
	}
}

// advanceProgress records that the leader of term had a quorum at leaderTime, which is after the start of the member.
func (m *member) advanceProgress(term uint64, leaderTime mesh.Time) {
	m.announceProgress(progress{heartbeat: wire.Progress{Term: term, Interval: uint64(time.Duration(leaderTime) / progressResolution)}})
}

func (m *member) announceProgress(next progress) {
	tracker, storage := &m.progress, m.replica.options.Storage
	own := &tracker.byReplica[m.replica.index]
	if tracker.isWriting || !own.isBehind(next) {
		return
	}
	stored := tracker.byReplica
	stored[m.replica.index] = next
	var marker []byte
	for _, known := range stored {
		marker = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(marker, known.heartbeat.Term), known.heartbeat.Interval)
	}
	for _, known := range stored {
		marker = binary.BigEndian.AppendUint64(marker, known.stepCount)
	}
	tracker.isWriting = true
	m.replica.options.Executor.Submit(func() error { return storage.WriteMarker(progressMarkerName, marker) }, func(_ mesh.Time, err error) {
		if tracker.isWriting = false; err == nil { // A failed write only postpones the announcement.
			*own = next
		}
	})
}
