package conntrack

import (
	"cmp"
	"hash"
	"math/bits"
	"sync"

	"golang.org/x/sys/cpu"

	"pathmesh.example/pathmesh/internal/mesh"
)

const (
	// wheelSize is the number of seconds that the timer wheel covers. A later timeout takes several visits.
	wheelSize = 256
	// A search for a victim compares evictionCandidateCount connections, or those of maxEvictionChainCount chains.
	// A fixed number of chains would not do: evictions at a steady rate empty some ranges of the index.
	evictionCandidateCount = 8
	maxEvictionChainCount  = 256
	minChainCount          = 4
)

// shard indexes and expires the connections whose keys hash to it.
//
// A packet only sets lastSecond, and touches no timer unless it shortens the timeout. The wheel visits a
// connection when it could first have expired, and either ends it or schedules the next visit.
type shard struct {
	mutex sync.Mutex
	table *Table
	index int
	// chains holds the first slot for each value of the high bits of the hash. It grows and shrinks with count, so that a scan
	// costs no more than the connections that exist, and the order of the hashes stays the same.
	chains         []uint32
	chainShift     int
	count          int
	freeSlot       uint32
	evictionCursor uint32
	wheelSecond    uint32 // the last that expireConnections has processed
	wheel          [wheelSize]uint32
	cookieMAC      hash.Hash // nil until the first cookie
	cookieBuffer   [64]byte
	pendingUsage   []Usage
	lostUsageCount int
	usageCursor    int // the last chain that scanUsage has read
	_              cpu.CacheLinePad
}

func (s *shard) initialize(table *Table, index, expectedCount int, second uint32) {
	s.table, s.index, s.wheelSecond = table, index, second
	s.resizeIndex(expectedCount)
}

// resizeIndex makes the index fit count connections.
func (s *shard) resizeIndex(count int) {
	previous, bitCount := s.chains, bits.Len(uint(max(count, minChainCount)-1))
	s.chains, s.chainShift = make([]uint32, 1<<bitCount), 32-bitCount
	for _, slot := range previous {
		for slot != 0 {
			_, l := s.table.slots.getSlot(slot)
			chain := s.getChain(l.hash)
			slot, l.next, *chain = l.next, *chain, slot
		}
	}
}

func (s *shard) getChain(hash uint32) *uint32 { return &s.chains[hash>>s.chainShift] }

// findConnection returns nil and 0 if there is none.
func (s *shard) findConnection(key *mesh.ConnectionKey, hash uint32) (*connection, uint32) {
	for slot := *s.getChain(hash); slot != 0; {
		c, l := s.table.slots.getSlot(slot)
		if l.hash == hash && c.key == *key {
			return c, slot
		}
		slot = l.next
	}
	return nil, 0
}

// addConnection stores a copy of added. It returns nil if the table has no slot.
func (s *shard) addConnection(added *connection, hash uint32) (*connection, uint32) {
	if s.freeSlot == 0 {
		start, end := s.table.slots.takeSlots()
		for slot := end; slot > start; slot-- {
			_, l := s.table.slots.getSlot(slot - 1)
			l.next, s.freeSlot = s.freeSlot, slot-1
		}
	}
	slot := s.freeSlot
	if slot == 0 {
		return nil, 0
	}
	c, l := s.table.slots.getSlot(slot)
	*c, s.freeSlot = *added, l.next
	c.commitIdentity()
	l.hash, l.timerSecond = hash, s.table.computeTimerSecond(c, slot, s.wheelSecond)
	s.linkSlot(slot, l)
	s.table.quotas.addConnection(c, 1)
	return c, slot
}

// linkSlot adds a slot with its hash and timerSecond to the index and the wheel.
func (s *shard) linkSlot(slot uint32, l *link) {
	if s.count++; s.count > len(s.chains) {
		s.resizeIndex(s.count)
	}
	chain := s.getChain(l.hash)
	l.next, *chain = *chain, slot
	s.linkTimer(slot, l)
}

func (s *shard) removeConnection(slot uint32) {
	c, l := s.table.slots.getSlot(slot)
	s.reportUsage(c, l)
	s.unlinkTimer(l)
	reference := s.getChain(l.hash)
	for *reference != slot {
		_, other := s.table.slots.getSlot(*reference)
		reference = &other.next
	}
	*reference, s.count = l.next, s.count-1
	s.table.quotas.addConnection(c, -1)
	c.checksum, *l, s.freeSlot = 0, link{next: s.freeSlot}, slot
}

func (s *shard) linkTimer(slot uint32, l *link) {
	head := &s.wheel[l.timerSecond%wheelSize]
	if l.timerPrevious, l.timerNext = 0, *head; *head != 0 {
		_, next := s.table.slots.getSlot(*head)
		next.timerPrevious = slot
	}
	*head = slot
}

func (s *shard) unlinkTimer(l *link) {
	if l.timerPrevious == 0 {
		s.wheel[l.timerSecond%wheelSize] = l.timerNext
	} else {
		_, previous := s.table.slots.getSlot(l.timerPrevious)
		previous.timerNext = l.timerNext
	}
	if l.timerNext != 0 {
		_, next := s.table.slots.getSlot(l.timerNext)
		next.timerPrevious = l.timerPrevious
	}
}

// computeExpirySecond returns the first second in which c has been idle for its whole timeout.
func (t *Table) computeExpirySecond(c *connection) uint32 {
	timeout := c.getTimeout(t.quotas.isCrowded())
	if timeout == neverSecond {
		return neverSecond
	}
	return max(c.lastSecond, t.startSecond.Load()) + timeout + 1
}

// computeTimerSecond returns the next visit of a slot. The distant ones are spread, so that those of a restart do not coincide.
func (t *Table) computeTimerSecond(c *connection, slot, wheelSecond uint32) uint32 {
	return max(min(t.computeExpirySecond(c), wheelSecond+wheelSize-1-slot%(wheelSize/2)), wheelSecond+1)
}

// updateTimer must follow a change that may have shortened the timeout of the connection in slot.
func (s *shard) updateTimer(slot uint32) {
	if c, l := s.table.slots.getSlot(slot); s.table.computeExpirySecond(c) < l.timerSecond {
		s.rescheduleSlot(slot)
	}
}

func (s *shard) rescheduleSlot(slot uint32) {
	c, l := s.table.slots.getSlot(slot)
	s.unlinkTimer(l)
	l.timerSecond = s.table.computeTimerSecond(c, slot, s.wheelSecond)
	s.linkTimer(slot, l)
}

func (s *shard) expireConnections(second uint32) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if second > s.wheelSecond+wheelSize { // One turn visits every connection.
		s.wheelSecond = second - wheelSize
	}
	for s.wheelSecond < second {
		s.wheelSecond++
		for head := &s.wheel[s.wheelSecond%wheelSize]; *head != 0; {
			if c, _ := s.table.slots.getSlot(*head); s.table.computeExpirySecond(c) <= second {
				s.removeConnection(*head)
			} else {
				s.rescheduleSlot(*head)
			}
		}
	}
	if len(s.chains) > 8*max(s.count, minChainCount) {
		s.resizeIndex(2 * s.count)
	}
}

// evictConnection removes the least recently active of a few evictable connections of the sites that hold at least minSiteCount.
// Only if it finds none does it take an idle TCP connection, which can resume while its other gateway knows it.
// So a flood replaces its own connections, and at most a small share of the idle ones.
func (s *shard) evictConnection(minSiteCount int32) (isEvicted bool) {
	var victim, idleVictim uint32
	oldestSecond, oldestIdleSecond := uint32(neverSecond), s.wheelSecond-min(s.wheelSecond, idleTimeout)
	if s.table.startSecond.Load() >= oldestIdleSecond { // The hosts may have sent during the outage.
		oldestIdleSecond = 0
	}
	for chainCount, candidateCount := 0, 0; chainCount < maxEvictionChainCount && candidateCount < evictionCandidateCount; chainCount++ {
		s.evictionCursor++
		for slot := s.chains[int(s.evictionCursor)%len(s.chains)]; slot != 0; {
			c, l := s.table.slots.getSlot(slot)
			switch {
			case s.table.quotas.getSiteCounter(c.originSite).Load() < minSiteCount:
			case c.isEvictable():
				if candidateCount++; c.lastSecond < oldestSecond {
					victim, oldestSecond = slot, c.lastSecond
				}
			case c.isTCP() && c.lastSecond < oldestIdleSecond:
				idleVictim, oldestIdleSecond = slot, c.lastSecond
			}
			slot = l.next
		}
	}
	if victim = cmp.Or(victim, idleVictim); victim != 0 {
		s.removeConnection(victim)
	}
	return victim != 0
}
