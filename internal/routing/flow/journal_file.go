package flow

import (
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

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
		var writer wire.FlowUpdateWriter
		writer.Reset(wire.FlowUpdate{})
		for key, move := range entry.moves {
			writer.AppendRecord(&wire.FlowRecord{
				ID: uint64(key.id), Policy: uint32(key.policy), Decision: wire.FlowDecision{Path: key.path, Version: uint64(key.path.Site)}, Dwell: move,
			})
		}
		data = append(binary.AppendUvarint(data, uint64(site)), staleFlag)
		data = append(binary.AppendUvarint(data, uint64(len(writer.Bytes()))), writer.Bytes()...)
	}
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// decodeJournal returns nil results unless data is a complete journal of a known format.
func decodeJournal(data []byte) (bootNonces []uint32, entries map[mesh.SiteID]*journalEntry) {
	length := len(data) - crc32.Size
	if length < 1 || data[0] == 0 || data[0] > journalFormat || crc32.ChecksumIEEE(data[:length]) != binary.BigEndian.Uint32(data[length:]) {
		return nil, nil
	}
	reader := wire.NewReader(data[1:length])
	for count := reader.ReadUvarint(); count > 0 && reader.Err() == nil; count-- {
		bootNonces = append(bootNonces, reader.ReadUint32())
	}
	entries = make(map[mesh.SiteID]*journalEntry)
	for reader.Len() > 0 {
		site := mesh.SiteID(reader.ReadUvarint())
		entry := &journalEntry{isFromEarlierBoot: true, moves: make(map[moveKey]wire.FlowDwell)}
		entry.hasStaleBindings = reader.ReadUint8() != 0
		if data[0] == journalFormat {
			entry.readMoves(&reader)
		} else if !entry.readDefaultPaths(&reader) {
			return nil, nil
		}
		entries[site] = entry
	}
	if reader.Err() != nil {
		return nil, nil
	}
	return bootNonces, entries
}

func (e *journalEntry) readMoves(reader *wire.Reader) {
	_, records, _ := wire.ParseFlowUpdate(reader.ReadBytes(int(min(reader.ReadUvarint(), uint64(reader.Len())))), nil) // The checksum covers it.
	for _, record := range records {
		record.Decision.Path.Site = mesh.SiteID(record.Decision.Version) // A record has no field for the site.
		e.moves[moveKey{ID(record.ID), policy.ID(record.Policy), record.Decision.Path}] = record.Dwell
	}
}

// readDefaultPaths reads the moves of format 1. It returns false if an uplink index is out of range.
func (e *journalEntry) readDefaultPaths(reader *wire.Reader) bool {
	for count := reader.ReadUvarint(); count > 0 && reader.Err() == nil; count-- {
		key := moveKey{policy: policy.ID(reader.ReadUvarint())}
		path := mesh.Path{Local: mesh.UplinkIndex(reader.ReadUint8()), Remote: mesh.UplinkIndex(reader.ReadUint8())}
		if max(path.Local, path.Remote) >= mesh.MaxUplinks {
			return false
		}
		e.moves[key] = wire.FlowDwell{HasOffer: true, Offer: wire.FlowDecision{Path: path, Reason: mesh.ReasonDefaultPath}}
	}
	return true
}
