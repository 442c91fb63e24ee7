package pathgroup

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// Jitter permutes the updates of a burst, so siteState.removalSequence alone would defer most joins of a busy site again and again.
// The end of a member therefore first affects only that member. Any lifetime is safe, because its expiry raises removalSequence.
const (
	tombstoneLifetime = time.Second
	maxTombstoneCount = 1 << 16
)

type tombstoneKey struct {
	memberKey
	processNonce uint64
}

type tombstone struct {
	key        tombstoneKey
	sequence   uint64
	expiryTime mesh.Time
}

// tombstoneIndex holds the sequence numbers of the updates that have recently ended inbound members.
type tombstoneIndex struct {
	sequences map[tombstoneKey]uint64
	queue     []tombstone // oldest first
}

func newTombstoneKey(site mesh.SiteID, id MemberID, sequence uint64) tombstoneKey {
	return tombstoneKey{memberKey{site, id}, sequence >> processNonceShift}
}

func (t *Table) addTombstone(now mesh.Time, site mesh.SiteID, id MemberID, sequence uint64) {
	if key := newTombstoneKey(site, id, sequence); sequence > t.tombstones.sequences[key] {
		t.tombstones.sequences[key] = sequence
		t.tombstones.queue = append(t.tombstones.queue, tombstone{key, sequence, now.Add(tombstoneLifetime)})
		t.expireTombstones(now)
	}
}

func (t *Table) expireTombstones(now mesh.Time) {
	index := &t.tombstones
	for ; len(index.queue) > 0 && (now >= index.queue[0].expiryTime || len(index.queue) > maxTombstoneCount); index.queue = index.queue[1:] {
		oldest := index.queue[0]
		if state := t.sites[oldest.key.owner]; state != nil && state.processNonce == oldest.key.processNonce {
			state.removalSequence = max(state.removalSequence, oldest.sequence)
		}
		if index.sequences[oldest.key] == oldest.sequence {
			delete(index.sequences, oldest.key)
		}
	}
}

// mayHaveEnded reports whether an update of site after the one with sequence may have ended the member with id.
func (t *Table) mayHaveEnded(site mesh.SiteID, id MemberID, sequence uint64) bool {
	return sequence < max(t.getSiteState(site).removalSequence, t.tombstones.sequences[newTombstoneKey(site, id, sequence)])
}
