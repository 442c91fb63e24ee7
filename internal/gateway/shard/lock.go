package shard

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// maxSingleReadCount reads of single shards in one wake-up may each wait for their shard. Further ones share one Lock.
	maxSingleReadCount = 4
	// maxUnlockedWorkCount tasks or flow events without a Lock take about as long as the next Lock waits for busy shards.
	maxUnlockedWorkCount = 64
)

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
//
// During a wake-up the shards stay locked after an Unlock, so that the core waits for busy shards once for a series of calls.
// That hold ends as soon as the core has turned to work that does not need them.
type lockState struct {
	depth             int
	isHeld            bool // depth includes one for the hold
	unlockedWorkCount int  // since the latest Lock

	readClock       func() mesh.Time // nil outside a wake-up
	singleReadCount int              // in this wake-up
	contentionTime  mesh.Time        // when the present Lock found a shard at work, or 0
	stopDuration    time.Duration    // of such Locks in this wake-up
}

// BeginWakeup lets each Lock hold the shards until EndWakeup at the latest. A driver whose shards run concurrently calls both
// around each wake-up of the core.
func (s *Set) BeginWakeup(readClock func() mesh.Time) {
	s.locks.readClock, s.locks.singleReadCount, s.locks.stopDuration = readClock, 0, 0
}

// EndWakeup ends a BeginWakeup, and returns for how long the wake-up has stopped shards that had work.
// It returns 0 if bindings are waiting, which must not be delayed by a pause: the shards run during their next batch.
func (s *Set) EndWakeup() time.Duration {
	s.releaseHold()
	if s.locks.readClock = nil; s.hasBindingBacklog {
		return 0
	}
	return s.locks.stopDuration
}

// RecordUnlockedWork notes that the core has done one item of work that needs no shard, such as a task or a flow's event.
func (s *Set) RecordUnlockedWork() {
	if s.locks.unlockedWorkCount++; s.locks.unlockedWorkCount >= maxUnlockedWorkCount && s.locks.depth == 1 {
		s.releaseHold()
	}
}

func (s *Set) releaseHold() {
	if s.locks.isHeld {
		s.locks.isHeld = false
		s.Unlock()
	}
}

// Lock gives the core exclusive access to every shard, which answers no packet until the matching Unlock. Calls may be nested.
func (s *Set) Lock() {
	s.locks.unlockedWorkCount = 0
	if s.locks.depth++; s.locks.depth > 1 || s.isInline {
		return
	}
	s.gate.close()
	for _, shard := range s.shards {
		if !shard.mutex.TryLock() {
			if s.locks.readClock != nil && s.locks.contentionTime == 0 {
				s.locks.contentionTime = s.locks.readClock()
			}
			shard.mutex.Lock()
		}
		shard.isLockedByCore = true
	}
	if s.locks.readClock != nil {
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
	if s.locks.contentionTime != 0 {
		s.locks.stopDuration += s.locks.readClock().Sub(s.locks.contentionTime)
		s.locks.contentionTime = 0
	}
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
	if s.locks.depth > 0 || s.locks.readClock != nil && s.locks.singleReadCount > maxSingleReadCount {
		s.Lock()
		defer s.Unlock()
	} else {
		shard.lock()
		defer shard.unlock()
	}
	read(shard)
}
