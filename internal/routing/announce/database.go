package announce

import (
	"container/list"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
)

// The history of one site is limited to the size of its set, beyond which the whole set is the shorter message.
const (
	// historyEntrySize is the memory of a historyEntry without its routes.
	historyEntrySize = 32
	// minHistorySize lets a small set have the few deltas that are in flight.
	minHistorySize = 256
	// maxHistoryLength bounds the time to merge deltas.
	maxHistoryLength = 256
)

// database holds the newest announcement of each origin. Every change takes the next value of a local counter, its change index.
// A cursor is a value of that counter, so one number describes all that a neighbor has acknowledged.
type database struct {
	entries map[rib.Origin]*announcement
	order   list.List                 // of *announcement, by ascending changeIndex
	cursor  uint64                    // the index of the last change; it starts at 1, so that 0 stands for a neighbor in an unknown state
	digests map[mesh.SegmentID]uint64 // over the origins and their sequence numbers, in any order
}

type announcement struct {
	origin    rib.Origin
	sequence  uint64
	routes    rib.Set
	signature [ed25519.SignatureSize]byte

	// The routes of withdrawn are out of use until sequence reaches withdrawalSequence. See notice.go.
	withdrawn          rib.Set
	withdrawalSequence uint64

	changeIndex uint64
	source      mesh.SiteID // the neighbor that sent it, or 0
	element     *list.Element
	history     []historyEntry // oldest first
	historySize int
}

// historyEntry is a former announcement of a site. One with sequence 0 stands for the time before the first.
type historyEntry struct {
	sequence, changeIndex uint64
	delta                 rib.Set // to the announcement that replaced it
}

// encodeStatement returns what a site signs. It covers the whole set and not a delta, so that anyone can merge deltas.
func encodeStatement(meshID config.Digest, id rib.Origin, sequence uint64, routes rib.Set) []byte {
	hash := sha256.Sum256([]byte(routes))
	statement := append([]byte("pathmesh routes v1"), meshID[:]...)
	return append(appendVersion(statement, id, sequence), hash[:]...)
}

func appendVersion(data []byte, id rib.Origin, sequence uint64) []byte {
	data = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(data, uint32(id.Site)), uint16(id.Segment))
	return binary.BigEndian.AppendUint64(data, sequence)
}

// computeDigest returns a value that is equal for databases with the same announcements in segments.
func (d *database) computeDigest(segments []mesh.SegmentID) (digest uint64) {
	for _, segment := range segments {
		digest ^= d.digests[segment]
	}
	return digest
}

// getSequence returns the sequence number of the announcement of id, or 0.
func (d *database) getSequence(id rib.Origin) uint64 {
	if entry := d.entries[id]; entry != nil {
		return entry.sequence
	}
	return 0
}

func (d *database) getRoutes(id rib.Origin) rib.Set {
	if entry := d.entries[id]; entry != nil {
		return entry.routes
	}
	return ""
}

// put stores next, a verified record of formFull whose sequence number exceeds that of its site's announcement.
func (d *database) put(next *record, source mesh.SiteID) *announcement {
	entry := d.entries[next.origin]
	if entry == nil {
		entry = &announcement{origin: next.origin}
		entry.element, d.entries[next.origin] = d.order.PushBack(entry), entry
	} else {
		d.digests[entry.origin.Segment] ^= entry.hashVersion()
	}
	entry.appendHistory(next.routes)
	d.cursor++
	entry.sequence, entry.routes, entry.signature, entry.changeIndex, entry.source = next.sequence, next.routes, next.signature, d.cursor, source
	d.digests[entry.origin.Segment] ^= entry.hashVersion()
	d.order.MoveToBack(entry.element)
	return entry
}

func (d *database) delete(entry *announcement) {
	d.digests[entry.origin.Segment] ^= entry.hashVersion()
	d.order.Remove(entry.element)
	delete(d.entries, entry.origin)
}

// iterateChangesSince yields the announcements that changed after cursor, the newest first. The caller may delete the current one.
func (d *database) iterateChangesSince(cursor uint64) iter.Seq[*announcement] {
	return func(yield func(*announcement) bool) {
		for element := d.order.Back(); element != nil; {
			entry := element.Value.(*announcement)
			if element = element.Prev(); entry.changeIndex <= cursor || !yield(entry) {
				return
			}
		}
	}
}

func (a *announcement) hashVersion() uint64 {
	hash := sha256.Sum256(appendVersion(nil, a.origin, a.sequence))
	return binary.BigEndian.Uint64(hash[:])
}

// appendHistory records that next replaces the routes of a. The newest entry always stays, because most neighbors will need it.
func (a *announcement) appendHistory(next rib.Set) {
	former := historyEntry{a.sequence, a.changeIndex, a.routes.Toggle(next)}
	a.history, a.historySize = append(a.history, former), a.historySize+historyEntrySize+len(former.delta)
	for len(a.history) > maxHistoryLength || len(a.history) > 1 && a.historySize > len(next)+minHistorySize {
		a.historySize -= historyEntrySize + len(a.history[0].delta)
		a.history = slices.Delete(a.history, 0, 1)
	}
}

// findSequenceAt returns the sequence number that a had at cursor, which must be below its changeIndex.
func (a *announcement) findSequenceAt(cursor uint64) (sequence uint64, isKnown bool) {
	for _, former := range slices.Backward(a.history) {
		if former.changeIndex <= cursor {
			return former.sequence, true
		}
	}
	return 0, false
}

// findDeltaFrom returns the routes in which a differs from its site's announcement with sequence.
func (a *announcement) findDeltaFrom(sequence uint64) (delta rib.Set, isKnown bool) {
	index := slices.IndexFunc(a.history, func(former historyEntry) bool { return former.sequence == sequence })
	if index < 0 {
		return "", sequence == a.sequence
	}
	for _, former := range a.history[index:] {
		delta = delta.Toggle(former.delta)
	}
	return delta, true
}

// encodeFrom returns the shortest record for a neighbor that has the announcement with baseSequence, or none if that is 0.
func (a *announcement) encodeFrom(baseSequence uint64) record {
	encoded := record{origin: a.origin, sequence: a.sequence, form: formFull, routes: a.routes, signature: a.signature}
	if baseSequence != 0 {
		if delta, isKnown := a.findDeltaFrom(baseSequence); isKnown && len(delta) < len(a.routes) {
			encoded.form, encoded.baseSequence, encoded.routes = formDelta, baseSequence, delta
		}
	}
	return encoded
}

func (a *announcement) encodeSummary() record {
	return record{origin: a.origin, sequence: a.sequence, form: formSummary}
}
