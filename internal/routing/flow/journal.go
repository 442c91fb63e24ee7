package flow

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	journalFileName = "moves.journal"
	journalFormat   = 2
	// The marker holds a copy of the journal, which outlives a crash even if the disk fails.
	journalMarkerName = "moves"
	// maxJournalBoots is the number of starts after which the journal no longer covers a flow.
	maxJournalBoots = 64
	// maxJournaledFlows is the number of flows that the entry of one site names. Beyond that it names only their policy and path.
	maxJournaledFlows = 1024
	// journalTimeout is how long a move waits for a failing disk. It stays within P6's second.
	journalTimeout = 700 * time.Millisecond
	// staleBindingLifetime is how long a site may keep a stale binding after it has acknowledged everything: see resyncPeer.
	staleBindingLifetime = 2 * resyncGracePeriod
)

// Storage is the part of the data directory that holds the journal. Its methods block.
type Storage interface {
	// ReadBoundFile returns the data of a file, nil if it does not exist, or an error if it was restored from a copy.
	ReadBoundFile(name string) ([]byte, error)
	// WriteBoundFile atomically and durably replaces a file. It may retain data.
	WriteBoundFile(name string, data []byte) error
	// ReadMarker and WriteMarker access a file in memory, which outlives the process but not a reboot.
	ReadMarker(name string) ([]byte, error)
	WriteMarker(name string, marker []byte) error
}

// journal names the sites whose bindings may be outdated, so that a restarted owner can trust the restore records of all others.
// Ordinary moves do not change it. An obsolete entry is safe, and so is a lost journal, which covers no flow.
//
//	format (1) | boot count | boot nonces (4 each) | entries | CRC-32 (4)
//	entry: site | has stale bindings (1) | length | an update message with one record for each move
//
// Fields without a size are varints. In format 1, an entry ends with a count and, for each move, policy | local uplink (1) | remote uplink (1).
type journal struct {
	storage  Storage
	executor mesh.Executor

	bootNonces []uint32 // the boots that kept this journal, oldest first
	entries    map[mesh.SiteID]*journalEntry

	generation        uint32 // counts the changes
	durableGeneration uint32
	nextWriteTime     mesh.Time // mesh.Never during a write
}

// moveKey identifies either one flow by its ID, or the flows of one policy on one path. The zero path stands for any.
type moveKey struct {
	id     ID
	policy policy.ID
	path   mesh.Path
}

type journalEntry struct {
	// moves holds the offers that flows may have committed without the site's knowledge.
	// IsUnconfirmed means that they have committed one within their dwell time.
	moves             map[moveKey]wire.FlowDwell
	hasStaleBindings  bool // service flows have left the site, which may have missed their closes
	isFromEarlierBoot bool
	generation        uint32    // of its last change that a commit must wait for
	changeTime        mesh.Time // of its first change that is not on the disk
	useTime           mesh.Time // when the entry was last known to be needed
}

// loadJournal treats an unreadable, copied or corrupt file as a lost one.
func loadJournal(options Options, bootNonce uint32) journal {
	j := journal{storage: options.Storage, executor: options.Executor, generation: 1}
	if j.storage != nil {
		if marker, err := j.storage.ReadMarker(journalMarkerName); err == nil {
			j.bootNonces, j.entries = decodeJournal(marker)
		}
		if data, err := j.storage.ReadBoundFile(journalFileName); err == nil && j.entries == nil {
			j.bootNonces, j.entries = decodeJournal(data)
		}
	}
	if j.entries == nil {
		j.entries = make(map[mesh.SiteID]*journalEntry)
	}
	j.bootNonces = append(j.bootNonces[max(len(j.bootNonces)+1-maxJournalBoots, 0):], bootNonce)
	return j
}

// covers reports whether the journal has been kept since the flow with id was opened.
func (j *journal) covers(id ID) bool { return slices.Contains(j.bootNonces, uint32(id>>32)) }

// findMove returns the move of the flow with key, or the zero value.
func (j *journal) findMove(key moveKey) (move wire.FlowDwell) {
	if entry := j.entries[key.path.Site]; entry != nil {
		move = cmp.Or(
			entry.moves[moveKey{id: key.id}], entry.moves[moveKey{policy: key.policy, path: key.path}], entry.moves[moveKey{policy: key.policy}])
	}
	return move
}

func (j *journal) mayHaveStaleBindings(site mesh.SiteID) bool {
	entry := j.entries[site]
	return entry != nil && entry.hasStaleBindings
}

// useEntry returns the entry of site, which it creates if necessary.
func (j *journal) useEntry(now mesh.Time, site mesh.SiteID) *journalEntry {
	entry := j.entries[site]
	if entry == nil {
		entry = &journalEntry{moves: make(map[moveKey]wire.FlowDwell)}
		j.entries[site] = entry
	}
	entry.useTime = now
	return entry
}

func (j *journal) markChanged(entry *journalEntry) {
	if entry.generation <= j.durableGeneration {
		entry.changeTime = entry.useTime
	}
	j.generation++
	entry.generation = j.generation
}

func (j *journal) recordSiteChange(now mesh.Time, previousSite mesh.SiteID) {
	if entry := j.useEntry(now, previousSite); !entry.hasStaleBindings {
		entry.hasStaleBindings = true
		j.markChanged(entry)
	}
}

// recordMove stores the offer of flow, and reports whether it could. Flows that the entry does not name share the first offer of their path.
func (j *journal) recordMove(now mesh.Time, flow *Flow, isUnconfirmed bool) bool {
	entry, key := j.entries[flow.path.Site], moveKey{id: flow.id}
	if entry == nil {
		entry = j.useEntry(now, flow.path.Site)
	}
	if !j.hasMove(flow) && len(entry.moves) >= maxJournaledFlows {
		key = moveKey{policy: flow.policy, path: flow.path}
	}
	move, offer := entry.moves[key], encodeDecision(Decision{Decision: flow.group.Offer.Decision.Decision}, 0)
	if !move.HasOffer || key.id != 0 {
		move.HasOffer, move.Offer = true, offer
	}
	if move.Offer == offer || isUnconfirmed { // A refused offer waits for the deletion of the entry.
		entry.useTime = now
	}
	if move != entry.moves[key] {
		j.markChanged(entry)
	}
	if isUnconfirmed && !move.IsUnconfirmed {
		move.IsUnconfirmed = true
		j.generation++ // The commit has happened, so the offers of the other flows do not wait for this write.
	}
	entry.moves[key] = move
	return move.Offer == offer
}

// hasMove reports whether the journal names flow.
func (j *journal) hasMove(flow *Flow) bool {
	entry := j.entries[flow.path.Site]
	return entry != nil && entry.moves[moveKey{id: flow.id}].HasOffer
}

// isDurable reports whether the entry of site is on the disk, or has been awaited for long enough. A failing disk must not stop routing.
func (j *journal) isDurable(now mesh.Time, site mesh.SiteID) bool {
	entry := j.entries[site]
	return entry.generation <= j.durableGeneration || j.storage == nil || now.Sub(entry.changeTime) >= journalTimeout
}

// pruneJournal deletes the entries of the sites whose bindings are current again.
func (t *Table) pruneJournal(now mesh.Time) {
	for site, entry := range t.journal.entries {
		if t.needsJournalEntry(now, t.peerBySite[site], entry) {
			entry.useTime = now
		} else if now.Sub(entry.useTime) >= staleBindingLifetime || !entry.hasStaleBindings && now.Sub(entry.useTime) >= pollInterval {
			delete(t.journal.entries, site)
			t.journal.generation++
		}
	}
}

// needsJournalEntry reports whether peer, which may be nil, may still hold the outdated bindings that entry describes.
func (t *Table) needsJournalEntry(now mesh.Time, peer *peer, entry *journalEntry) bool {
	mayRestore := now.Sub(t.bootTime) < bindingTimeout && (peer == nil || !peer.isRestoreComplete)
	if entry.isFromEarlierBoot && (mayRestore || len(t.serviceRestores)+len(t.heldRestores) > 0) {
		return true
	}
	if peer == nil {
		return false
	}
	return t.hasUnacknowledgedMove(peer) || peer.needsKeepalive // A resync has discarded the closes.
}

// hasUnacknowledgedMove reports whether peer has yet to acknowledge a commit, or the close after one.
func (t *Table) hasUnacknowledgedMove(peer *peer) bool {
	isUnacknowledged := func(flow *Flow) bool {
		isRebinding := flow.state == statePlaced && flow.hasFlag(flagPeerHasTuple) && !flow.hasFlag(flagPeerHasPath)
		return (flow.dwellEnd == mesh.Never || isRebinding) && t.needsTransmission(peer, flow)
	}
	return slices.ContainsFunc(peer.urgentQueue, isUnacknowledged) || slices.ContainsFunc(peer.routineQueue, isUnacknowledged) ||
		slices.ContainsFunc(peer.sentMessages, func(message sentMessage) bool {
			// The flows of a message that timed out are in a queue or in a later message.
			return message.deadline != mesh.Never && slices.ContainsFunc(message.flows, isUnacknowledged)
		})
}

// writeJournal starts a write if the journal has changed. It retries a failed one after maintenanceInterval.
func (t *Table) writeJournal(now mesh.Time) {
	j := &t.journal
	if j.generation == j.durableGeneration || now < j.nextWriteTime || j.storage == nil {
		return
	}
	j.nextWriteTime = mesh.Never
	storage, data, generation := j.storage, j.encode(), j.generation
	j.executor.Submit(func() error { return storeJournal(storage, data) }, func(now mesh.Time, err error) {
		if err != nil {
			j.nextWriteTime = now.Add(maintenanceInterval)
			return
		}
		j.nextWriteTime, j.durableGeneration = now, generation
		t.offerReviewTime, t.deadline = now, now
	})
}

func storeJournal(storage Storage, data []byte) error {
	return errors.Join(storage.WriteMarker(journalMarkerName, data), storage.WriteBoundFile(journalFileName, data))
}
