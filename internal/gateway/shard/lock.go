package shard

import (
	"slices"
	"sync"
	"sync/atomic"

	"pathmesh.example/pathmesh/internal/mesh"
)

// maxSingleReadCount reads of single shards in one wake-up may each wait for their shard. Further ones share one Lock.
const maxSingleReadCount = 4

// gate stops every shard at the end of its current step. Without it, the core would wait for the steps of busy shards one after another.
type gate struct {
	isClosed atomic.Bool
	mutex    sync.RWMutex // write-locked while isClosed
}

func (g *gate) close() {
	g.mutex.Lock()
	g.isClosed.Store(true)
}

func (g *gate) open() {
	g.isClosed.Store(false)
	g.mutex.Unlock()
}

// lockWhenOpen locks mutex. An open gate costs one atomic load, so that the shards write to no common cache line.
func (g *gate) lockWhenOpen(mutex *sync.Mutex) {
	if g.isClosed.Load() {
		g.mutex.RLock()
		defer g.mutex.RUnlock()
	}
	mutex.Lock()
}

func (s *Shard) lock() {
	if !s.set.isInline {
		s.set.gate.lockWhenOpen(&s.mutex)
	}
}

func (s *Shard) unlock() {
	if !s.set.isInline {
		s.mutex.Unlock()
	}
}

// lockState is the core's side of the locks.
type lockState struct {
	depth           int
	isInWakeup      bool // between BeginWakeup and EndWakeup
	isHeld          bool // depth includes one for the wake-up
	singleReadCount int  // in this wake-up
	wasContended    bool // a Lock of this wake-up found a shard at work
}

// BeginWakeup makes the next Lock last until EndWakeup, so that the core waits for busy shards
// once and not for each of its calls. A driver whose shards run concurrently calls both around each wake-up of the core.
func (s *Set) BeginWakeup() {
	s.locks.isInWakeup, s.locks.singleReadCount, s.locks.wasContended = true, 0, false
}

// EndWakeup ends a BeginWakeup, and reports whether the wake-up has stopped a shard that had work.
func (s *Set) EndWakeup() (wasContended bool) {
	if s.locks.isHeld {
		s.Unlock()
	}
	s.locks.isInWakeup, s.locks.isHeld = false, false
	return s.locks.wasContended
}

// Lock gives the core exclusive access to every shard, which answers no packet until the matching Unlock. Calls may be nested.
func (s *Set) Lock() {
	if s.locks.depth++; s.locks.depth > 1 || s.isInline {
		return
	}
	s.gate.close()
	for _, shard := range s.shards {
		if !shard.mutex.TryLock() {
			s.locks.wasContended = true
			shard.mutex.Lock()
		}
		shard.isLockedByCore = true
	}
	if s.locks.isInWakeup {
		s.locks.depth++
		s.locks.isHeld = true
	}
}

// Unlock ends a Lock, and wakes the shards that now have earlier work.
func (s *Set) Unlock() {
	if s.locks.depth--; s.locks.depth > 0 || s.isInline {
		return
	}
	for _, shard := range s.shards {
		deadline := shard.computeDeadline()
		needsWakeup := deadline < shard.wakeTime
		shard.isLockedByCore, shard.wakeTime = false, min(deadline, shard.wakeTime)
		shard.mutex.Unlock()
		if needsWakeup {
			shard.thread.Wake()
		}
	}
	s.gate.open()
}

// lockEach iterates over the shards between Lock and Unlock.
func (s *Set) lockEach(yield func(*Shard) bool) {
	s.Lock()
	defer s.Unlock()
	slices.Values(s.shards)(yield)
}

// readShard calls read with exclusive access to the shard of site, and usually lets the others run. read must not give it work.
func (s *Set) readShard(site mesh.SiteID, read func(*Shard)) {
	shard := s.findShard(site)
	s.locks.singleReadCount++
	if s.locks.depth > 0 || s.locks.isInWakeup && s.locks.singleReadCount > maxSingleReadCount {
		s.Lock()
		defer s.Unlock()
	} else {
		shard.lock()
		defer shard.unlock()
	}
	read(shard)
}
