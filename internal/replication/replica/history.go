package replica

import (
	"bytes"
	"compress/flate"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// The oldest block is dropped once the newer entries reach either amount. Sizes are uncompressed.
	retainedHistoryCount = 100_000
	retainedHistoryBytes = 24 << 20

	// historyBlockBytes is the size at which the recent entries are compressed.
	historyBlockBytes   = 64 << 10
	maxHistoryPageBytes = 256 << 10
)

// historySize measures a run of history entries, uncompressed.
type historySize struct {
	EntryCount int `cbor:"1,keyasint"`
	ByteCount  int `cbor:"2,keyasint"`
}

func (s *historySize) add(other historySize) {
	s.EntryCount += other.EntryCount
	s.ByteCount += other.ByteCount
}

func measureEntry(entry *wire.HistoryEntry) historySize {
	return historySize{EntryCount: 1, ByteCount: len(entry.Edit) + len(entry.Undo)}
}

// historyBlock is a run of compressed history entries.
type historyBlock struct {
	Size         historySize `cbor:"1,keyasint"`
	FirstVersion uint64      `cbor:"2,keyasint"`
	Data         []byte      `cbor:"3,keyasint"` // DEFLATE of a CBOR array of wire.HistoryEntry
}

// history holds the newest edits by ascending version, contiguous except across a restore. Consecutive edits
// differ in little but their signatures, so all but the most recent stay compressed, in memory as on disk.
// Slice elements are never modified, so a copy of the struct is a consistent snapshot. The zero value is empty.
type history struct {
	blocks     []historyBlock
	recent     []wire.HistoryEntry // newer than all blocks
	totalSize  historySize
	recentSize historySize
}

func newHistory(blocks []historyBlock, recent []wire.HistoryEntry) history {
	h := history{blocks: slices.Clip(blocks)}
	for _, block := range blocks {
		h.totalSize.add(block.Size)
	}
	for _, entry := range recent {
		h.appendEntry(entry)
	}
	return h
}

func (h *history) appendEntry(entry wire.HistoryEntry) {
	// The newest entry stays uncompressed, because it is about to be published.
	if h.recentSize.ByteCount >= historyBlockBytes {
		h.blocks = append(h.blocks, historyBlock{Size: h.recentSize, FirstVersion: h.recent[0].Version, Data: compressEntries(h.recent)})
		h.recent, h.recentSize = nil, historySize{}
	}
	h.recent = append(h.recent, entry)
	h.recentSize.add(measureEntry(&entry))
	h.totalSize.add(measureEntry(&entry))
	h.dropOldBlocks()
}

func (h *history) dropOldBlocks() {
	for len(h.blocks) > 0 {
		oldest := h.blocks[0].Size
		remainder := historySize{EntryCount: h.totalSize.EntryCount - oldest.EntryCount, ByteCount: h.totalSize.ByteCount - oldest.ByteCount}
		if remainder.EntryCount < retainedHistoryCount && remainder.ByteCount < retainedHistoryBytes {
			return
		}
		h.blocks, h.totalSize = slices.Clone(h.blocks[1:]), remainder // A subslice would keep the block reachable.
	}
}

func compressEntries(entries []wire.HistoryEntry) []byte {
	var encoded, compressed bytes.Buffer
	encodeErr := cbor.MarshalToBuffer(entries, &encoded)
	writer, _ := flate.NewWriter(&compressed, flate.DefaultCompression) // fails only for an invalid level
	_, writeErr := encoded.WriteTo(writer)
	if err := errors.Join(encodeErr, writeErr, writer.Close()); err != nil {
		// every field type is encodable, and the output is memory
		panic(fmt.Sprintf("compress the history from version %d: %v", entries[0].Version, err))
	}
	return bytes.Clone(compressed.Bytes())
}

func (b *historyBlock) decompressEntries() ([]wire.HistoryEntry, error) {
	var entries []wire.HistoryEntry
	reader := io.LimitReader(flate.NewReader(bytes.NewReader(b.Data)), retainedHistoryBytes)
	if err := cbor.NewDecoder(reader).Decode(&entries); err != nil {
		return nil, fmt.Errorf("decompress the history from version %d: %w", b.FirstVersion, err)
	}
	return entries, nil
}

// readPage returns up to limit entries, from lastVersion backwards.
func (h *history) readPage(lastVersion uint64, limit int) ([]wire.HistoryEntry, error) {
	var page []wire.HistoryEntry
	var pageSize historySize
	hasCapacity := func() bool { return pageSize.EntryCount < limit && pageSize.ByteCount < maxHistoryPageBytes }
	appendEntries := func(entries []wire.HistoryEntry) {
		for _, entry := range slices.Backward(entries) {
			if entry.Version <= lastVersion && hasCapacity() {
				page = append(page, entry)
				pageSize.add(measureEntry(&entry))
			}
		}
	}
	appendEntries(h.recent)
	for _, block := range slices.Backward(h.blocks) {
		if block.FirstVersion <= lastVersion && hasCapacity() {
			entries, err := block.decompressEntries()
			if err != nil {
				return nil, err
			}
			appendEntries(entries)
		}
	}
	return page, nil
}

// measureWork estimates the bytes that readPage processed for page: its entries, and the whole block that holds lastVersion.
func (h *history) measureWork(lastVersion uint64, page []wire.HistoryEntry) (byteCount int) {
	for _, block := range h.blocks {
		if block.FirstVersion <= lastVersion {
			byteCount = block.Size.ByteCount
		}
	}
	for index := range page {
		byteCount += measureEntry(&page[index]).ByteCount
	}
	return byteCount
}

// listEdits returns the edits that lead from baseVersion to a later version, or nil unless one page holds them all.
func (h *history) listEdits(baseVersion, version uint64) [][]byte {
	editCount := int(version - baseVersion)
	page, err := h.readPage(version, editCount)
	if err != nil || len(page) != editCount || page[editCount-1].Version != baseVersion+1 {
		return nil
	}
	edits := make([][]byte, 0, editCount)
	for _, entry := range slices.Backward(page) {
		edits = append(edits, entry.Edit)
	}
	return edits
}
