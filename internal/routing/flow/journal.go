package flow

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	journalFileName = "moves.journal"
	journalFormat   = 1
	// The marker holds markerDirty from the start of a write until one succeeds. A failing disk keeps an outdated journal.
	journalMarkerName        = "moves"
	markerClean, markerDirty = "0", "1"
	// maxJournalBoots is the number of starts after which the journal no longer covers a flow.
	maxJournalBoots = 64
	// journalTimeout is how long a move waits for a failing disk. With pollInterval it stays within P6's second.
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

// journal names the sites whose bindings may be outdated, so that a restarted owner can trust the hand-backs of all others.
// Ordinary moves do not change it. An obsolete entry is safe, and so is a lost journal, which covers no flow.
//
//	format (1) | boot count | boot nonces (4 each) | entries | CRC-32 (4)
//	entry: site | has stale bindings (1) | default path count | for each, policy | local uplink (1) | remote uplink (1)
//
// Fields without a size are varints.
type journal struct {
	storage  Storage
	executor mesh.Executor

	bootNonces []uint32 // the boots that kept this journal, oldest first
	entries    map[mesh.SiteID]*journalEntry

	generation        uint32 // counts the changes
	durableGeneration uint32
	nextWriteTime     mesh.Time // mesh.Never during a write
	waitingFlows      []*Flow   // their moves are acknowledged, but not journaled
}

type journalEntry struct {
	defaultPaths      map[policy.ID]mesh.Path // flows of these policies may have moved there without an acknowledgement
	hasStaleBindings  bool                    // service flows have left the site, which may have missed their closes
	isFromEarlierBoot bool
	useTime           mesh.Time // when the entry was last known to be needed
}

// loadJournal treats an unreadable, copied, corrupt or outdated file as a lost one.
func loadJournal(options Options, bootNonce uint32) journal {
	j := journal{storage: options.Storage, executor: options.Executor, generation: 1}
	if j.storage != nil {
		marker, markerErr := j.storage.ReadMarker(journalMarkerName)
		data, err := j.storage.ReadBoundFile(journalFileName)
		if err == nil && markerErr == nil && string(marker) != markerDirty {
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

func (j *journal) findDefaultPath(site mesh.SiteID, policyID policy.ID) (path mesh.Path, ok bool) {
	if entry := j.entries[site]; entry != nil {
		path, ok = entry.defaultPaths[policyID]
	}
	return path, ok
}

func (j *journal) mayHaveStaleBindings(site mesh.SiteID) bool {
	entry := j.entries[site]
	return entry != nil && entry.hasStaleBindings
}

// useEntry returns the entry of site, which it creates if necessary.
func (j *journal) useEntry(now mesh.Time, site mesh.SiteID) *journalEntry {
	entry := j.entries[site]
	if entry == nil {
		entry = &journalEntry{defaultPaths: make(map[policy.ID]mesh.Path)}
		j.entries[site] = entry
	}
	entry.useTime = now
	return entry
}

// recordDefaultPath returns false if flows of the policy may be on another default path, from before an edit.
func (t *Table) recordDefaultPath(now mesh.Time, policyID policy.ID, path mesh.Path) bool {
	entry := t.journal.useEntry(now, path.Site)
	if recorded, exists := entry.defaultPaths[policyID]; exists {
		return recorded == path
	}
	entry.defaultPaths[policyID] = path
	t.journal.generation++
	return true
}

func (t *Table) recordSiteChange(now mesh.Time, previousSite mesh.SiteID) {
	if entry := t.journal.useEntry(now, previousSite); !entry.hasStaleBindings {
		entry.hasStaleBindings = true
		t.journal.generation++
	}
}

// isJournaled reports whether the pending move of flow has waited long enough for the journal. A failing disk must not stop routing.
func (t *Table) isJournaled(now mesh.Time, flow *Flow) bool {
	return flow.move.journalGeneration <= t.journal.durableGeneration || t.journal.storage == nil ||
		now.Sub(flow.decisionTime) >= journalTimeout
}

// pruneJournal deletes the entries of the sites whose bindings are current again.
func (t *Table) pruneJournal(now mesh.Time) {
	for site, entry := range t.journal.entries {
		if t.needsJournalEntry(now, t.peerBySite[site], entry) {
			entry.useTime = now
		} else if !entry.hasStaleBindings || now.Sub(entry.useTime) >= staleBindingLifetime {
			delete(t.journal.entries, site)
			t.journal.generation++
		}
	}
}

// needsJournalEntry reports whether peer, which may be nil, may still hold the outdated bindings that entry describes.
func (t *Table) needsJournalEntry(now mesh.Time, peer *peer, entry *journalEntry) bool {
	mayHandBack := now.Sub(t.bootTime) < bindingTimeout && (peer == nil || !peer.hasHandedBack)
	if entry.isFromEarlierBoot && (mayHandBack || len(t.serviceHandBacks) > 0) {
		return true
	}
	if peer == nil {
		return false
	}
	for range t.listUnacknowledgedFlows(peer) {
		return true
	}
	return peer.needsKeepalive // A resync has discarded the closes.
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
		t.completeJournaledMoves(now)
	})
}

func storeJournal(storage Storage, data []byte) error {
	_ = storage.WriteMarker(journalMarkerName, []byte(markerDirty)) // It matters only if the write below fails too.
	if err := storage.WriteBoundFile(journalFileName, data); err != nil {
		return err
	}
	_ = storage.WriteMarker(journalMarkerName, []byte(markerClean)) // A dirty marker is safe, as a lost journal is.
	return nil
}

func (j *journal) encode() []byte {
	data := binary.AppendUvarint([]byte{journalFormat}, uint64(len(j.bootNonces)))
	for _, nonce := range j.bootNonces {
		data = binary.BigEndian.AppendUint32(data, nonce)
	}
	for _, site := range slices.Sorted(maps.Keys(j.entries)) {
		entry := j.entries[site]
		var staleFlag byte
		if entry.hasStaleBindings {
			staleFlag = 1
		}
		data = append(binary.AppendUvarint(data, uint64(site)), staleFlag)
		data = binary.AppendUvarint(data, uint64(len(entry.defaultPaths)))
		for _, policyID := range slices.Sorted(maps.Keys(entry.defaultPaths)) {
			path := entry.defaultPaths[policyID]
			data = append(binary.AppendUvarint(data, uint64(policyID)), byte(path.Local), byte(path.Remote))
		}
	}
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// decodeJournal returns nil results unless data is a complete journal of the current format.
func decodeJournal(data []byte) (bootNonces []uint32, entries map[mesh.SiteID]*journalEntry) {
	length := len(data) - crc32.Size
	if length < 1 || data[0] != journalFormat || crc32.ChecksumIEEE(data[:length]) != binary.BigEndian.Uint32(data[length:]) {
		return nil, nil
	}
	reader := wire.NewReader(data[1:length])
	for count := reader.ReadUvarint(); count > 0 && reader.Err() == nil; count-- {
		bootNonces = append(bootNonces, reader.ReadUint32())
	}
	entries = make(map[mesh.SiteID]*journalEntry)
	for reader.Len() > 0 {
		site := mesh.SiteID(reader.ReadUvarint())
		entry := &journalEntry{isFromEarlierBoot: true, defaultPaths: make(map[policy.ID]mesh.Path)}
		entry.hasStaleBindings = reader.ReadUint8() != 0
		for count := reader.ReadUvarint(); count > 0 && reader.Err() == nil; count-- {
			policyID := policy.ID(reader.ReadUvarint())
			entry.defaultPaths[policyID] = mesh.Path{
				Site: site, Local: mesh.UplinkIndex(reader.ReadUint8()), Remote: mesh.UplinkIndex(reader.ReadUint8()),
			}
		}
		entries[site] = entry
	}
	if reader.Err() != nil {
		return nil, nil
	}
	return bootNonces, entries
}
