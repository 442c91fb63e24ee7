package replica

import (
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
	"pathmesh.example/pathmesh/internal/wire"
)

// joinedFileName is a bound file that is empty from when a replica with lost data joins a group, which completes its log,
// until the quorum read after which its gateway's data no longer counts as lost.
const joinedFileName = "replica.inode"

func recordJoin(storage store.Storage) error { return storage.WriteBoundFile(joinedFileName, []byte{}) }

func isJoinRecorded(storage store.Storage) bool {
	data, err := storage.ReadBoundFile(joinedFileName)
	return err == nil && data != nil && len(data) == 0
}

// voidJoin replaces joinedFileName once the data is not lost, so that it hides no later loss. The next process repeats a failed write.
func (r *Replica) voidJoin() {
	if r.hasVoidedJoin || r.versions.HasLostData() {
		return
	}
	r.hasVoidedJoin = true
	storage := r.options.Storage
	r.options.Executor.Submit(func() error {
		if !isJoinRecorded(storage) {
			return nil
		}
		return storage.WriteBoundFile(joinedFileName, []byte("void"))
	}, func(_ mesh.Time, err error) {
		if err != nil {
			r.options.Logger.Warn("cannot replace "+joinedFileName, "error", err)
		}
	})
}

// allJoinedFileName is a data file that exists once this replica knows that each of the five has been a member.
const allJoinedFileName = "replica.joined"

// recordAllJoined writes allJoinedFileName once. The next member repeats a failed write.
func (m *member) recordAllJoined() {
	if m.haveAllJoined || slices.Contains(m.progress.byReplica[:], wire.Progress{}) {
		return
	}
	m.haveAllJoined = true
	options := &m.replica.options
	options.Executor.Submit(func() error { return options.Storage.ReplaceFile(allJoinedFileName, []byte("5\n")) }, func(_ mesh.Time, err error) {
		if err != nil {
			options.Logger.Warn("cannot write "+allJoinedFileName, "error", err)
		}
	})
}

// hasLostQuorum reports whether a quorum of the logs is lost, so that they may have held any later version.
// A replica that has never joined has lost nothing but looks the same, so an intact best log prevails unless all have joined.
func (g *groupStatus) hasLostQuorum(best *wire.ReplicaStatus) bool {
	return g.countLostLogs() >= wire.ReplicaQuorum && (best.HasLostLog && best.LogVersion > 1 ||
		slices.ContainsFunc(g[:], func(status *wire.ReplicaStatus) bool { return status != nil && status.HaveAllJoined }))
}

func (g *groupStatus) countLostLogs() (count int) {
	for _, status := range g {
		if status != nil && status.HasLostLog {
			count++
		}
	}
	return count
}
