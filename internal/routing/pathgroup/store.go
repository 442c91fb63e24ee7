package pathgroup

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

// A slot holds one group, mirror or owned member. A slot whose checksum is wrong is free.
//
//	CRC-32C of the rest (4) | slot index (4) | remote site (4) | serial number (4) | dwell end (8) | flags (1) | wire.GroupRecord | zeros
//
// A crash can interrupt a write, and losing a group in the middle of its move could undo the previous one. So each write goes
// to slot 0 first, and openStore repeats the one that it finds there. Slot 1 holds only the flag of doubt.go.
const (
	slotSize       = 128
	slotsPerBlock  = mesh.RuntimeBlockSize / slotSize
	checksumSize   = 4
	journalSlot    = 0
	doubtSlot      = 1
	slotHeaderSize = checksumSize + 21

	slotMayHaveSecondPath = 0x01
	slotIsAdopted         = 0x02

	_ = uint(slotSize - slotHeaderSize - wire.MaxGroupRecordSize) // Every record must fit.
)

const (
	// MemoryFormat names the layout of a slot. It must change with that layout, so that no process misreads the memory of another release.
	MemoryFormat = "pathgroup 1"
	// MaxBlockCount is the runtime memory that a table with the default limits can use: groups, mirrors, members and pending splits.
	MaxBlockCount = (3*DefaultMaxGroups+DefaultMaxMembers)/slotsPerBlock + 2
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// slotContent is the decoded form of a slot. The kind of its record is wire.RecordGroup for an owned group,
// wire.RecordReturn for a mirror and wire.RecordJoin for a member.
type slotContent struct {
	handle            Handle
	site              mesh.SiteID // 0 in a free slot
	dwellEnd          mesh.Time
	mayHaveSecondPath bool
	isAdopted         bool
	record            wire.GroupRecord
}

// store is an array of slots in runtime memory. It is not safe for concurrent use.
type store struct {
	memory    mesh.RuntimeMemory
	blocks    []*mesh.RuntimeBlock
	freeSlots []uint32
	doubtFlag *byte // in doubtSlot; the core alone uses it
}

// openStore returns the store in memory, and the contents of its used slots.
func openStore(memory mesh.RuntimeMemory) (s *store, contents []slotContent) {
	s = &store{memory: memory, blocks: slices.Clone(memory.ListBlocks())}
	defer func() { s.doubtFlag = &s.getSlot(doubtSlot)[0] }()
	if len(s.blocks) == 0 {
		s.addBlock()
		return s, nil
	}
	slotCount := uint32(len(s.blocks) * slotsPerBlock)
	if last, ok := decodeSlot(s.getSlot(journalSlot)); ok && last.handle.getSlot() < slotCount {
		*s.getSlot(last.handle.getSlot()) = *s.getSlot(journalSlot)
	}
	contents = make([]slotContent, 0, slotCount)
	for index := slotCount - 1; index > doubtSlot; index-- {
		if content, ok := decodeSlot(s.getSlot(index)); ok && content.site != 0 && content.handle.getSlot() == index {
			contents = append(contents, content)
		} else {
			s.freeSlots = append(s.freeSlots, index)
		}
	}
	return s, contents
}

func (s *store) getSlot(index uint32) *[slotSize]byte {
	return (*[slotSize]byte)(s.blocks[index/slotsPerBlock][index%slotsPerBlock*slotSize:])
}

func (s *store) addBlock() {
	firstIndex := uint32(max(len(s.blocks)*slotsPerBlock, doubtSlot+1))
	s.blocks = append(s.blocks, s.memory.AddBlock())
	for index := uint32(len(s.blocks)*slotsPerBlock) - 1; index >= firstIndex; index-- {
		s.freeSlots = append(s.freeSlots, index)
	}
}

func (s *store) allocateSlot() uint32 {
	if len(s.freeSlots) == 0 {
		s.addBlock()
	}
	index := s.freeSlots[len(s.freeSlots)-1]
	s.freeSlots = s.freeSlots[:len(s.freeSlots)-1]
	return index
}

func (s *store) freeSlot(index uint32) {
	s.writeSlot(&slotContent{handle: newHandle(index, 0)})
	s.freeSlots = append(s.freeSlots, index)
}

func (s *store) writeSlot(content *slotContent) {
	journal := s.getSlot(journalSlot)
	data := binary.BigEndian.AppendUint32(journal[checksumSize:checksumSize], content.handle.getSlot())
	data = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(data, uint32(content.site)), uint32(content.handle))
	var flags byte
	if content.mayHaveSecondPath {
		flags = slotMayHaveSecondPath
	}
	if content.isAdopted {
		flags |= slotIsAdopted
	}
	data = append(binary.BigEndian.AppendUint64(data, uint64(content.dwellEnd)), flags)
	if content.site != 0 {
		data = wire.AppendGroupRecord(data, &content.record)
	}
	clear(journal[checksumSize+len(data):])
	binary.BigEndian.PutUint32(journal[:], crc32.Checksum(journal[checksumSize:], castagnoliTable))
	*s.getSlot(content.handle.getSlot()) = *journal
}

func decodeSlot(slot *[slotSize]byte) (content slotContent, ok bool) {
	reader := wire.NewReader(slot[:])
	if reader.ReadUint32() != crc32.Checksum(slot[checksumSize:], castagnoliTable) {
		return slotContent{}, false
	}
	index, site, serial := reader.ReadUint32(), mesh.SiteID(reader.ReadUint32()), reader.ReadUint32()
	content = slotContent{handle: newHandle(index, serial), site: site, dwellEnd: mesh.Time(reader.ReadUint64())}
	flags := reader.ReadUint8()
	content.mayHaveSecondPath, content.isAdopted = flags&slotMayHaveSecondPath != 0, flags&slotIsAdopted != 0
	if site != 0 {
		// The parser returns a record as its receiver would see it.
		content.record = wire.ReadGroupRecord(&reader, site)
		content.record.State.Paths, content.record.Key = content.record.State.Paths.Reverse(site), content.record.Key.Reverse()
	}
	return content, reader.Err() == nil
}
