package pathgroup

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Jitter permutes the updates of a burst, so one sequence number for all removals would defer most joins of a busy site again and again.
// The end of a member therefore first affects only that member. Any lifetime is safe, because its expiry raises removalLog.minSequence.
const (
	tombstoneLifetime = time.Second
	maxTombstoneCount = 1 << 16
)

// tombstone records the update that ended an inbound member.
type tombstone struct {
	id         MemberID
	sequence   uint64
	expiryTime mesh.Time
}

// removalLog keeps a reordered update of one site's process from reviving what a later one has removed. The zero value is empty.
type removalLog struct {
	// minSequence is the highest sequence number of an update that removed a mirror, or a member whose tombstone has
	// expired. An older update creates neither, and its record is deferred.
	minSequence uint64
	maxSequence uint64      // of all tombstones
	tombstones  []tombstone // oldest first
	// sequences holds the highest sequence number of each ID among the first indexedCount tombstones.
	// Only a reordered join reads it, so it is filled on demand.
	sequences    map[MemberID]uint64
	indexedCount int
}

func (l *removalLog) addTombstone(now mesh.Time, id MemberID, sequence uint64) {
	l.tombstones = append(l.tombstones, tombstone{id, sequence, now.Add(tombstoneLifetime)})
	l.maxSequence = max(l.maxSequence, sequence)
	l.expireTombstones(now)
}

func (l *removalLog) expireTombstones(now mesh.Time) {
	for ; len(l.tombstones) > 0 && (now >= l.tombstones[0].expiryTime || len(l.tombstones) > maxTombstoneCount); l.tombstones = l.tombstones[1:] {
		oldest := l.tombstones[0]
		if l.minSequence = max(l.minSequence, oldest.sequence); l.indexedCount == 0 {
			continue
		}
		if l.indexedCount--; l.sequences[oldest.id] == oldest.sequence {
			delete(l.sequences, oldest.id)
		}
	}
	if len(l.tombstones) == 0 {
		*l = removalLog{minSequence: l.minSequence}
	}
}

// mayHaveEnded reports whether an update after the one with sequence may have ended the member with id.
func (l *removalLog) mayHaveEnded(id MemberID, sequence uint64) bool {
	if sequence < l.minSequence || sequence >= l.maxSequence {
		return sequence < l.minSequence
	}
	if l.sequences == nil {
		l.sequences = make(map[MemberID]uint64)
	}
	for _, added := range l.tombstones[l.indexedCount:] {
		l.sequences[added.id] = max(l.sequences[added.id], added.sequence)
	}
	l.indexedCount = len(l.tombstones)
	return sequence < l.sequences[id]
}
