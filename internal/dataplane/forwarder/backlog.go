package forwarder

import (
	"slices"

	"pathmesh.example/pathmesh/internal/dataplane/ippacket"
)

const (
	maxFrameSize = ippacket.OffloadHeaderSize + 1<<16
	// A frame's cost approximates the CPU time of forwarding it: its size plus frameOverhead.
	frameOverhead = 1024
	// maxBacklogCost is what one core forwards in about 10 ms.
	maxBacklogCost = 8 << 20
	// hostBucketCount is the number of hash buckets among which hosts share maxBacklogCost.
	hostBucketCount = 1024
	// hostShareFactor is how many times the free amount one host may hold (Choudhury and Hahne's dynamic
	// threshold). A single host can take two thirds, and however many do so, they leave room for a small one.
	hostShareFactor = 2
)

// frame is an IP packet of a decided flow as the device returned it, with a snapshot of the flow's state.
type frame struct {
	packet  []byte
	offload ippacket.Offload
	state   flowState
}

func (f *frame) getCost() int { return len(f.packet) + frameOverhead }

// backlog is a FIFO queue of frames that wait for the CPU. It is not safe for concurrent use.
type backlog struct {
	// memory is a ring of the frames' packets. It starts over when the backlog is empty, so only a long one uses much of it.
	memory     []byte
	freeMemory func()
	freeOffset int

	frames     []frame
	firstIndex int // of the frames that have not been taken
	cost       int
	hostCosts  [hostBucketCount]int32
}

func newBacklog() *backlog {
	b := new(backlog)
	// One frame may exceed the limit, one is being read, and less than one is skipped at the end.
	b.memory, b.freeMemory = allocateSparse(maxBacklogCost + 3*maxFrameSize)
	return b
}

func (b *backlog) isEmpty() bool { return b.cost == 0 }

// getFreeBuffer returns room for the next frame with its offload header. It invalidates the frames that have been taken.
func (b *backlog) getFreeBuffer() []byte {
	if b.isEmpty() || b.freeOffset+maxFrameSize > len(b.memory) {
		b.freeOffset = 0
	}
	return b.memory[b.freeOffset:][:maxFrameSize]
}

// pushFrame queues added unless its host exceeds its share, see hostShareFactor. It copies a packet that is not in the free buffer.
func (b *backlog) pushFrame(added *frame) bool {
	hostCost := &b.hostCosts[added.state.hostID%hostBucketCount]
	if int(*hostCost) >= hostShareFactor*(maxBacklogCost-b.cost) {
		return false
	}
	if stored := b.getFreeBuffer()[ippacket.OffloadHeaderSize:]; &stored[0] != &added.packet[0] {
		added.packet = stored[:copy(stored, added.packet)]
	}
	if 2*b.firstIndex > len(b.frames) {
		b.frames, b.firstIndex = slices.Delete(b.frames, 0, b.firstIndex), 0
	}
	b.frames = append(b.frames, *added)
	b.freeOffset += ippacket.OffloadHeaderSize + len(added.packet)
	b.cost += added.getCost()
	*hostCost += int32(added.getCost())
	return true
}

// takeFrames removes the oldest frames until their cost reaches maxCost. They are valid until the next call of any method.
func (b *backlog) takeFrames(maxCost int) []frame {
	startIndex := b.firstIndex
	for ; maxCost > 0 && !b.isEmpty(); b.firstIndex++ {
		taken := &b.frames[b.firstIndex]
		b.cost, maxCost = b.cost-taken.getCost(), maxCost-taken.getCost()
		b.hostCosts[taken.state.hostID%hostBucketCount] -= int32(taken.getCost())
	}
	return b.frames[startIndex:b.firstIndex]
}
