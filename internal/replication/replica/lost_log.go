package replica

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/replication/store"
)

// joinedFileName is a bound file that is empty from when a replica with lost data joins a group, which completes its log,
// until the quorum read after which its gateway's data no longer counts as lost.
// Before the first group of a mesh, it holds firstGroupRecord instead.
const joinedFileName = "replica.inode"

// firstGroupRecord means that this data directory predates the first group, so its log is complete even if it is empty.
// A replica that misses its first bootstrap thus differs from one that has lost its disk.
const firstGroupRecord = "first group"

const voidRecord = "void"

func recordJoin(storage store.Storage) error { return storage.WriteBoundFile(joinedFileName, []byte{}) }

// readJoinRecord returns which of the two records joinedFileName holds, if any.
func readJoinRecord(storage store.Storage) (hasJoined, predatesGroups bool) {
	data, err := storage.ReadBoundFile(joinedFileName)
	return err == nil && data != nil && len(data) == 0, err == nil && string(data) == firstGroupRecord
}

// voidJoin replaces joinedFileName once the data is not lost, so that it hides no later loss. The next process repeats a failed write.
func (r *Replica) voidJoin() {
	if r.hasVoidedJoin || r.versions.HasLostData() {
		return
	}
	r.hasVoidedJoin = true
	storage := r.options.Storage
	r.options.Executor.Submit(func() error {
		if hasJoined, predatesGroups := readJoinRecord(storage); !hasJoined && !predatesGroups {
			return nil
		}
		return storage.WriteBoundFile(joinedFileName, []byte(voidRecord))
	}, func(_ mesh.Time, err error) {
		if err != nil {
			r.options.Logger.Warn("cannot replace "+joinedFileName, "error", err)
		}
	})
}

// prepareFirstGroup records firstGroupRecord if no replica of group has been a member and they may form a group.
// If they may not, an earlier group has probably existed, and it voids the record. It reports whether the formation must wait.
func (r *Replica) prepareFirstGroup(group *groupStatus, mayForm bool) (mustWait bool) {
	if group.hasFormerMember() {
		return false
	}
	current, storage := r.recovery, r.options.Storage
	if !current.isRecordingFirstGroup && r.versions.HasLostData() && current.log.hasJoined != mayForm {
		record := voidRecord
		if mayForm {
			record = firstGroupRecord
		}
		current.isRecordingFirstGroup, current.log.hasJoined = true, false
		r.options.Executor.Submit(func() error { return storage.WriteBoundFile(joinedFileName, []byte(record)) }, func(now mesh.Time, err error) {
			current.isRecordingFirstGroup, current.log.hasJoined = false, mayForm && err == nil
			if err != nil && r.recovery == current {
				r.failStorage(now, err)
			}
		})
	}
	return !mayForm || group.countLostLogs() > 0
}

// hasFormerMember reports whether any log belongs to a group, even without entries. An empty disk has term 1.
func (g *groupStatus) hasFormerMember() bool {
	_, term, _ := g.summarize()
	return term > 1
}

func (g *groupStatus) countLostLogs() (count int) {
	for _, status := range g {
		if status != nil && status.HasLostLog {
			count++
		}
	}
	return count
}
