package mesh

// RuntimeBlockSize is the size in bytes of each block of a RuntimeMemory. It is a multiple of the usual page size.
const RuntimeBlockSize = 32 << 10

// RuntimeBlock is one unit of a RuntimeMemory. Its address is a multiple of 8.
type RuntimeBlock [RuntimeBlockSize]byte

// RuntimeMemory is memory that outlasts its process, but not a reboot. A store to it needs no system call, and the next
// process sees every store that preceded a crash. Calls must be serialized.
type RuntimeMemory interface {
	// ListBlocks returns all blocks, including those of earlier processes, in the order of their creation.
	ListBlocks() []*RuntimeBlock
	// AddBlock appends a block of zeros.
	AddBlock() *RuntimeBlock
}

// HeapMemory is the RuntimeMemory of a simulated gateway, and of one without a runtime directory. The zero value is empty.
type HeapMemory struct{ blocks []*RuntimeBlock }

// ListBlocks implements RuntimeMemory.
func (m *HeapMemory) ListBlocks() []*RuntimeBlock { return m.blocks }

// AddBlock implements RuntimeMemory.
func (m *HeapMemory) AddBlock() *RuntimeBlock {
	m.blocks = append(m.blocks, new(RuntimeBlock))
	return m.blocks[len(m.blocks)-1]
}
