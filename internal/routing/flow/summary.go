package flow

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	summaryFileName   = "flows.summary"
	summaryMarkerName = "flows"
	summaryFormat     = 1

	// The marker is written at most once per minSummaryInterval, or per summaryIntervalPerTuple times its tuple count if that is longer.
	minSummaryInterval      = 100 * time.Millisecond
	summaryIntervalPerTuple = 2 * time.Microsecond
	// summaryTuplesPerPath is the number of tuples that an inbound path counts as, because the paths are sorted.
	summaryTuplesPerPath = 25
	// summarySyncFactor is the ratio of the file's interval to the marker's.
	summarySyncFactor = 100
)

// summary tells a restarted owner what a silent site may hold. No flow waits for its writes: the log has the newest changes.
//
//	format (1) | boot count | boot nonces (4 each) | site count | sites | path count | paths
//	| close count | flow IDs (8 each) | record count | records | tuple hashes (4 each) | CRC-32 (4)
//	record: site | length | an update message with one record
//	path: site | relay | four uplink indexes (1 each)
//
// Fields without a size are varints.
type summary struct {
	bootNonces      []uint32        // the boots whose flows are all at sites
	sites           []mesh.SiteID   // the remote sites of the owned flows
	inboundPaths    []mesh.Path     // of the inbound bindings
	unboundRecords  []unboundRecord // see restart_unbound.go
	closedIDs       []ID            // of the closed flows that a site may still hold
	tupleHashes     []uint32        // of the flows to services
	hasInboundPaths bool            // false if the summary was lost; not stored
}

// summaryState maintains the summary of this process, which includes the previous one until its flows have returned.
type summaryState struct {
	previous    summary // with sorted tupleHashes
	sites       map[mesh.SiteID]bool
	tupleHashes []uint32 // only appended to, because a write may be reading it

	inboundPaths map[mesh.Path]int // with the last scanCount at which each had a binding

	closes          []pendingClose
	storedCloseTime mesh.Time // the file lists the closes before this time

	unboundFlows      []*Flow // may contain flows that are no longer unbound
	hasUnboundRecords bool    // the marker does

	scanCount     int
	scannedHashes []uint32 // replaces tupleHashes at the end of a scan
	scanCursor    int
	scanTime      mesh.Time

	isMarkerStale, isFileStale bool
	markerTime                 mesh.Time // the earliest time of the next write; mesh.Never during one
	fileTime                   mesh.Time
}

func newSummaryState(storage Storage) summaryState {
	return summaryState{previous: loadSummary(storage), sites: make(map[mesh.SiteID]bool), inboundPaths: make(map[mesh.Path]int)}
}

// loadSummary treats an unreadable, copied or corrupt summary as an empty one, which covers no boot.
func loadSummary(storage Storage) (loaded summary) {
	if storage == nil {
		return loaded
	}
	if marker, err := storage.ReadMarker(summaryMarkerName); err == nil {
		loaded = decodeSummary(marker)
	}
	if loaded.hasInboundPaths = loaded.bootNonces != nil; !loaded.hasInboundPaths {
		if data, err := storage.ReadBoundFile(summaryFileName); err == nil {
			loaded = decodeSummary(data)
			loaded.hasInboundPaths = loaded.bootNonces != nil
			loaded.bootNonces, loaded.sites, loaded.unboundRecords = nil, nil, nil // The file is not written when these change.
		}
	}
	loaded.sortTupleHashes()
	return loaded
}

func (s *summary) sortTupleHashes() {
	slices.Sort(s.tupleHashes)
	s.tupleHashes = slices.Compact(s.tupleHashes)
}

func (s *summary) encode() []byte {
	data := binary.AppendUvarint([]byte{summaryFormat}, uint64(len(s.bootNonces)))
	for _, nonce := range s.bootNonces {
		data = binary.BigEndian.AppendUint32(data, nonce)
	}
	data = binary.AppendUvarint(data, uint64(len(s.sites)))
	for _, site := range s.sites {
		data = binary.AppendUvarint(data, uint64(site))
	}
	data = binary.AppendUvarint(data, uint64(len(s.inboundPaths)))
	for _, path := range s.inboundPaths {
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(path.Site)), uint64(path.Relay))
		data = append(data, byte(path.Local), byte(path.Remote), byte(path.RelayIn), byte(path.RelayOut))
	}
	data = binary.AppendUvarint(data, uint64(len(s.closedIDs)))
	for _, id := range s.closedIDs {
		data = binary.BigEndian.AppendUint64(data, uint64(id))
	}
	data = binary.AppendUvarint(data, uint64(len(s.unboundRecords)))
	for _, unbound := range s.unboundRecords {
		data = unbound.appendBytes(data)
	}
	for _, hash := range s.tupleHashes {
		data = binary.BigEndian.AppendUint32(data, hash)
	}
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// decodeSummary returns the zero value unless data is a complete summary of the known format.
func decodeSummary(data []byte) (decoded summary) {
	length := len(data) - crc32.Size
	if length < 1 || data[0] != summaryFormat || crc32.ChecksumIEEE(data[:length]) != binary.BigEndian.Uint32(data[length:]) {
		return summary{}
	}
	reader := wire.NewReader(data[1:length])
	for count := reader.ReadUvarint(); count > 0 && reader.Err() == nil; count-- {
		decoded.bootNonces = append(decoded.bootNonces, reader.ReadUint32())
	}
	for count := reader.ReadUvarint(); count > 0 && reader.Err() == nil; count-- {
		decoded.sites = append(decoded.sites, mesh.SiteID(reader.ReadUvarint()))
	}
	readUplink := func() mesh.UplinkIndex { return mesh.UplinkIndex(reader.ReadUint8()) }
	for count := reader.ReadUvarint(); count > 0 && reader.Err() == nil; count-- {
		decoded.inboundPaths = append(decoded.inboundPaths, mesh.Path{
			Site: mesh.SiteID(reader.ReadUvarint()), Relay: mesh.SiteID(reader.ReadUvarint()),
			Local: readUplink(), Remote: readUplink(), RelayIn: readUplink(), RelayOut: readUplink(),
		})
	}
	for count := reader.ReadUvarint(); count > 0 && reader.Err() == nil; count-- {
		decoded.closedIDs = append(decoded.closedIDs, ID(reader.ReadUint64()))
	}
	for count := reader.ReadUvarint(); count > 0 && reader.Err() == nil; count-- {
		unbound, isValid := readUnboundRecord(&reader)
		if !isValid {
			return summary{}
		}
		decoded.unboundRecords = append(decoded.unboundRecords, unbound)
	}
	for reader.Len() > 0 && reader.Err() == nil {
		decoded.tupleHashes = append(decoded.tupleHashes, reader.ReadUint32())
	}
	if reader.Err() != nil {
		return summary{}
	}
	return decoded
}

// computeHash returns a value that is equal in every process.
func (k TupleKey) computeHash() uint32 { return crc32.ChecksumIEEE(k.appendBytes(nil)) }

// computeDigest is computeHash for uses that tolerate no collision.
func (k TupleKey) computeDigest() uint64 {
	digest := sha256.Sum256(k.appendBytes(nil))
	return binary.BigEndian.Uint64(digest[:])
}

// tupleKeySize is the number of bytes that appendBytes adds.
const tupleKeySize = 2*len(TupleKey{}.Source) + 5

// decodeTupleKey is the inverse of appendBytes.
func decodeTupleKey(data []byte) (k TupleKey) {
	reader := wire.NewReader(data)
	copy(k.Source[:], reader.ReadBytes(len(k.Source)))
	copy(k.Destination[:], reader.ReadBytes(len(k.Destination)))
	k.Protocol, k.SourcePort, k.DestinationPort = reader.ReadUint8(), reader.ReadUint16(), reader.ReadUint16()
	return k
}

func (k TupleKey) appendBytes(data []byte) []byte {
	data = append(append(slices.Grow(data, tupleKeySize), k.Source[:]...), k.Destination[:]...)
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(append(data, k.Protocol), k.SourcePort), k.DestinationPort)
}

// hasTuple reports whether a flow to a service had tuple, or one with the same hash.
func (s *summary) hasTuple(tuple TupleKey) bool {
	if len(s.tupleHashes) == 0 {
		return false
	}
	_, isFound := slices.BinarySearch(s.tupleHashes, tuple.computeHash())
	return isFound
}

func (s *summaryState) addSite(site mesh.SiteID) {
	if !s.sites[site] {
		s.sites[site], s.isMarkerStale = true, true
	}
}

func (f *Flow) hasServiceTuple() bool {
	return f.state == statePlaced && f.service != 0 && f.tuple != nil
}

// addFlow records a flow that has just been placed.
func (s *summaryState) addFlow(flow *Flow) {
	if len(s.unboundFlows) < maxUnboundFlows {
		s.unboundFlows = append(s.unboundFlows, flow)
	}
	if !flow.hasServiceTuple() {
		return
	}
	hash := flow.tuple.key.computeHash()
	s.tupleHashes, s.isMarkerStale, s.isFileStale = append(s.tupleHashes, hash), true, true
	if int(flow.slot) < s.scanCursor {
		s.scannedHashes = append(s.scannedHashes, hash)
	}
}

// pruneSummary continues the scan that removes the tuples, sites and paths of closed flows.
func (t *Table) pruneSummary(now mesh.Time) {
	s := &t.summary
	s.scanCursor = t.Scan(s.scanCursor, func(flow *Flow) bool {
		if flow.hasServiceTuple() {
			s.scannedHashes = append(s.scannedHashes, flow.tuple.key.computeHash())
		} else if flow.state == stateInbound {
			s.addInboundPath(flow.path)
		}
		return true
	})
	if s.scanTime = now.Add(sweepStepInterval); s.scanCursor != 0 {
		return
	}
	siteCount, tupleCount := len(s.sites)+len(s.previous.sites), len(s.tupleHashes)+len(s.previous.tupleHashes)
	s.tupleHashes, s.scannedHashes, s.scanTime = s.scannedHashes, nil, now.Add(maintenanceInterval)
	maps.DeleteFunc(s.sites, func(site mesh.SiteID, _ bool) bool {
		return t.peerBySite[site] == nil || !t.peerBySite[site].isDestination
	})
	pathCount := len(s.inboundPaths)
	maps.DeleteFunc(s.inboundPaths, func(_ mesh.Path, scanCount int) bool { return scanCount != s.scanCount })
	s.scanCount++
	if !t.IsRestoring(now) {
		s.previous.sites = slices.DeleteFunc(s.previous.sites, func(site mesh.SiteID) bool { return !t.mayHoldFlows(now, site) })
		if len(s.previous.sites) == 0 && s.previous.bootNonces != nil || t.haveBindingsExpired(now) {
			s.previous.tupleHashes = nil
		}
	}
	t.pruneLoggedSites(now)
	hasShrunk := len(s.tupleHashes)+len(s.previous.tupleHashes) < tupleCount || len(s.inboundPaths) < pathCount
	s.isFileStale = s.isFileStale || hasShrunk
	s.isMarkerStale = s.isMarkerStale || hasShrunk || len(s.sites)+len(s.previous.sites) < siteCount
}

// writeSummary starts a write that is due. A failed one is repeated when the file is next due.
func (t *Table) writeSummary(now mesh.Time) {
	s, storage := &t.summary, t.journal.storage
	isFileDue := s.isFileStale && now >= s.fileTime
	if storage == nil || now < s.markerTime || !s.isMarkerStale && !isFileDue {
		return
	}
	next := summary{
		bootNonces:     slices.Concat(s.previous.bootNonces[max(len(s.previous.bootNonces)+1-maxJournalBoots, 0):], []uint32{t.bootNonce}),
		sites:          slices.AppendSeq(slices.Clone(s.previous.sites), maps.Keys(s.sites)),
		inboundPaths:   s.listInboundPaths(),
		closedIDs:      t.listClosedIDs(now),
		unboundRecords: t.listUnboundRecords(now),
	}
	previousHashes, hashes := s.previous.tupleHashes, s.tupleHashes
	tupleCount := len(previousHashes) + len(hashes) + summaryTuplesPerPath*len(next.inboundPaths)
	interval := max(minSummaryInterval, time.Duration(tupleCount)*summaryIntervalPerTuple)
	s.isMarkerStale, s.markerTime = false, mesh.Never
	var storedIDs []ID // of the log's tuple hashes that this write replaces
	if isFileDue {
		storedIDs, t.log.serviceTupleIDs = t.log.serviceTupleIDs, nil
		s.isFileStale, s.fileTime, s.storedCloseTime = false, now.Add(summarySyncFactor*interval), now
	}
	t.journal.executor.Submit(func() error {
		slices.Sort(next.sites)
		next.sites, next.tupleHashes = slices.Compact(next.sites), slices.Concat(previousHashes, hashes)
		next.inboundPaths = sortPaths(next.inboundPaths)
		data := next.encode()
		err := storage.WriteMarker(summaryMarkerName, data)
		if isFileDue {
			err = errors.Join(err, storage.WriteBoundFile(summaryFileName, data))
		}
		return err
	}, func(completionTime mesh.Time, err error) {
		s.markerTime = now.Add(interval)
		if err != nil {
			if s.isFileStale = true; t.log.isWritable() {
				t.log.serviceTupleIDs = append(t.log.serviceTupleIDs, storedIDs...)
			}
			return
		}
		for _, id := range storedIDs {
			t.log.deleteEntry(completionTime, logServiceTuple, id)
		}
	})
}

// FlushSummary submits a write of all that the summary and the log lack, so that a planned reboot loses nothing.
// The table must not be used afterwards.
func (t *Table) FlushSummary(now mesh.Time) {
	s := &t.summary
	t.pruneCloses(now)
	t.flushLog(now)
	s.markerTime, s.fileTime, s.isFileStale = now, now, s.isFileStale || len(s.closes) > 0
	t.writeSummary(now)
}
