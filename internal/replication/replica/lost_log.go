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

// hasLostQuorum reports whether a quorum of the logs is lost, in a mesh that is past its first boot. They may have held any later version.
func (g *groupStatus) hasLostQuorum() bool {
	return g.countLostLogs() >= wire.ReplicaQuorum && slices.ContainsFunc(g[:], func(status *wire.ReplicaStatus) bool {
		return status != nil && (status.LogVersion > 1 || !hasEmptyLog(status) && (status.HasIntactData || status.HasLostLog))
	})
}

func (g *groupStatus) countLostLogs() (count int) {
	for _, status := range g {
		if status != nil && status.HasLostLog {
			count++
		}
	}
	return count
}
