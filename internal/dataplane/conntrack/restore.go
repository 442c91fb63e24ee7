package conntrack

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// restoreBatchSize is the number of slots that a worker collects for a shard before it takes that shard's lock.
const restoreBatchSize = 256

// restoreSlots indexes the valid slots, and divides the others among the shards. It writes to no valid slot, which would fault in each page.
func (t *Table) restoreSlots() (hasTornSlot bool) {
	var workers sync.WaitGroup
	var nextBlock atomic.Uint32
	var isTorn atomic.Bool
	for range min(runtime.GOMAXPROCS(0), t.slots.blockCount) {
		workers.Go(func() {
			restorer := newRestorer(t)
			for index := nextBlock.Add(1) - 1; int(index) < t.slots.blockCount; index = nextBlock.Add(1) - 1 {
				restorer.restoreBlock(index)
			}
			if restorer.finish() {
				isTorn.Store(true)
			}
		})
	}
	workers.Wait()
	return isTorn.Load()
}

// restorer is the state of one goroutine of restoreSlots.
type restorer struct {
	table       *Table
	batches     [][]uint32 // the slots for each shard
	usage       *quotas    // private, so that the workers share no cache line
	hasTornSlot bool
}

func newRestorer(table *Table) *restorer {
	return &restorer{table: table, batches: make([][]uint32, len(table.shards)), usage: &quotas{seed: table.quotas.seed}}
}

func (r *restorer) restoreBlock(blockIndex uint32) {
	t := r.table
	for slot := max(blockIndex*slotsPerBlock, firstSlot); slot < (blockIndex+1)*slotsPerBlock; slot++ {
		c, l := t.slots.getSlot(slot)
		s := &t.shards[int(slot)%len(t.shards)]
		if c.checksum == c.computeChecksum() {
			s, l.hash = t.selectShard(&c.key)
			l.timerSecond = t.computeTimerSecond(c, slot, t.startSecond.Load())
			r.usage.addConnection(c, 1)
		} else if c.checksum != 0 {
			c.checksum, r.hasTornSlot = 0, true
		}
		if r.batches[s.index] = append(r.batches[s.index], slot); len(r.batches[s.index]) == restoreBatchSize {
			r.flushBatch(s)
		}
	}
}

func (r *restorer) flushBatch(s *shard) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, slot := range r.batches[s.index] {
		if _, l := r.table.slots.getSlot(slot); l.timerSecond != 0 {
			s.linkSlot(slot, l)
		} else {
			l.next, s.freeSlot = s.freeSlot, slot
		}
	}
	r.batches[s.index] = r.batches[s.index][:0]
}

func (r *restorer) finish() (hasTornSlot bool) {
	for index := range r.table.shards {
		r.flushBatch(&r.table.shards[index])
	}
	r.table.quotas.addUsage(r.usage)
	return r.hasTornSlot
}
