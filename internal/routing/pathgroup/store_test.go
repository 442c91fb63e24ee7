package pathgroup

import (
	"testing"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

func newGroupSlot(slot uint32, epoch mesh.GroupEpoch) slotContent {
	content := slotContent{handle: newHandle(slot, 7), site: 4, dwellEnd: mesh.Time(epoch), record: wire.GroupRecord{Label: 9}}
	content.record.State.Epoch, content.record.State.Paths.Primary = epoch, mesh.Path{Site: 4, Local: mesh.UplinkIndex(epoch), Relay: 2, RelayIn: 1}
	return content
}

func TestCrashDuringAWriteLeavesTheOldOrTheNewContent(t *testing.T) {
	var memory mesh.HeapMemory
	s, _ := openStore(&memory)
	slot := s.allocateSlot()
	before, after := newGroupSlot(slot, 1), newGroupSlot(slot, 2)
	s.writeSlot(&before)
	blockBefore := *s.blocks[0]
	s.writeSlot(&after)
	blockAfter := *s.blocks[0]
	// The journal is slot 0 and the group has slot 1, so the bytes are written in order of their offsets.
	for writtenSize := range 2*slotSize + 1 {
		*s.blocks[0] = blockBefore
		copy(s.blocks[0][:writtenSize], blockAfter[:])
		_, contents := openStore(&memory)
		if len(contents) != 1 || contents[0] != after && (contents[0] != before || writtenSize >= slotSize) {
			t.Fatalf("after %d bytes the store has %+v, expected %+v or, within the journal, %+v", writtenSize, contents, after, before)
		}
	}
}

func FuzzOpenStore(f *testing.F) {
	var memory mesh.HeapMemory
	s, _ := openStore(&memory)
	s.writeSlot(new(newGroupSlot(s.allocateSlot(), 1)))
	f.Add(s.blocks[0][:2*slotSize])
	f.Fuzz(func(t *testing.T, data []byte) {
		var memory mesh.HeapMemory
		copy(memory.AddBlock()[:], data)
		if s, contents := openStore(&memory); len(contents)+len(s.freeSlots) != slotsPerBlock-doubtSlot-1 {
			t.Errorf("%d used and %d free slots, expected %d in all", len(contents), len(s.freeSlots), slotsPerBlock-doubtSlot-1)
		}
	})
}
