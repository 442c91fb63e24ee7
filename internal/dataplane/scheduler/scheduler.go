// Package scheduler decides when each packet may leave one uplink, so that the queue forms here and not in a modem.
//
//	rate limit of a path and priority (limits.go) -> queue of a priority -> shaper (search.go finds its rate)
//
// Each queue is fair between hosts and flows (fairqueue.go), and signals congestion to each flow (codel.go).
// While nothing has to wait, Admit lets the caller send a packet itself, without a copy.
//
// The package does no I/O and is not safe for concurrent use.
package scheduler

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// A priority with queued packets may send one byte for every minShareDivisor bytes of higher priorities.
	// That carries several calls beside a flood, and seven starved priorities together still take under a third.
	minShareDivisor = 20

	// A queue holds what its rate sends in queueDuration, which absorbs a TCP slow start,
	// and at least minQueueSize, which is four offloaded segments of 64 KiB.
	queueDuration = 100 * time.Millisecond
	minQueueSize  = 256 << 10
	// Beyond maxMemorySize in all queues, each holds only reservedQueueSize.
	maxMemorySize     = 32 << 20
	reservedQueueSize = 8 << 10
)

// Drops counts dropped packets by the queue that dropped them.
type Drops struct{ Uplink, RateLimit uint64 }

// Scheduler orders and paces the packets of one uplink.
type Scheduler struct {
	shaper     tokenBucket
	search     rateSearch
	queues     [mesh.PriorityCount]fairQueue
	credits    [mesh.PriorityCount]int // of the minimum share, in bytes of higher priorities
	queuedSize int                     // in queues
	memorySize int                     // of all packets between Enqueue and FinishBatch
	drops      Drops

	pendingTransitCount int // see pathState.pendingCounts
	backloggedClasses   []*limitedClass
	paths               map[mesh.Path]*pathState
	lastPath            mesh.Path
	lastState           *pathState // of lastPath, or nil
	nextSweepTime       mesh.Time
}

// New returns a Scheduler that does not shape until SetCapacity is called.
func New() *Scheduler { return &Scheduler{paths: make(map[mesh.Path]*pathState)} }

// SetCapacity sets the rate that the uplink is known to have. 0 turns the shaper off.
func (s *Scheduler) SetCapacity(now mesh.Time, capacity units.Rate) {
	if minRate := capacityShare * float64(capacity) / 8; minRate != s.search.minRate {
		s.search = rateSearch{minRate: minRate, rate: minRate}
		s.shaper.setRate(now, minRate)
	}
}

// ShaperRate returns the rate at which the Scheduler sends at most, or 0 if there is no limit.
func (s *Scheduler) ShaperRate() units.Rate { return units.Rate(8 * s.shaper.rate) }

// Drops returns the totals since New.
func (s *Scheduler) Drops() Drops { return s.drops }

// Admit reports whether a packet need not wait, and if so counts it as sent. Otherwise the caller must call Enqueue.
func (s *Scheduler) Admit(now mesh.Time, label *Label) bool {
	if s.queuedSize > 0 || !s.shaper.hasTokens(now) {
		return false
	}
	path := s.findPath(now, label)
	if path == nil && s.pendingTransitCount > 0 || path != nil && path.pendingCounts[label.Route.Priority] > 0 {
		return false
	}
	if class := path.getClass(label.Route.Priority); class != nil {
		if !class.bucket.hasTokens(now) {
			return false
		}
		class.bucket.takeTokens(label.WireSize)
	}
	s.countSent(label, path)
	return true
}

// Enqueue queues a copy of payload, and drops packets of the heaviest sender if its queue is then too long.
// It reports whether GetReadyTime may have become earlier.
func (s *Scheduler) Enqueue(now mesh.Time, label *Label, payload []byte) (isEarlier bool) {
	packet := newPacket(label, payload, s.findPath(now, label))
	s.countPending(packet, 1)
	class := packet.path.getClass(label.Route.Priority)
	if class == nil {
		isEarlier = s.queuedSize == 0
		s.pushToUplink(now, packet)
		return isEarlier
	}
	isEarlier = !class.isBacklogged
	if isEarlier {
		class.isBacklogged, s.backloggedClasses = true, append(s.backloggedClasses, class)
	}
	class.queue.pushPacket(now, packet)
	for class.queue.size > s.getQueueLimit(class.bucket.rate) {
		s.dropPacket(class.queue.evictPacket(), &s.drops.RateLimit)
	}
	return isEarlier
}

func (s *Scheduler) pushToUplink(now mesh.Time, packet *Packet) {
	queue := &s.queues[packet.Route.Priority]
	queue.pushPacket(now, packet)
	s.queuedSize += packet.WireSize
	for queue.size > s.getQueueLimit(s.shaper.rate) {
		evicted := queue.evictPacket()
		s.queuedSize -= evicted.WireSize
		s.dropPacket(evicted, &s.drops.Uplink)
	}
}

func (s *Scheduler) getQueueLimit(rate float64) int {
	if s.memorySize > maxMemorySize {
		return reservedQueueSize
	}
	// The upper bound leaves memory for the other queues.
	return min(max(int(rate*queueDuration.Seconds()), minQueueSize), maxMemorySize/4)
}

// Dequeue appends the packets that may leave now to batch, until they reach maxSize wire bytes.
// The caller must send them and then call FinishBatch.
func (s *Scheduler) Dequeue(now mesh.Time, batch []*Packet, maxSize int) []*Packet {
	s.releaseLimitedPackets(now)
	for maxSize > 0 && s.queuedSize > 0 {
		if !s.shaper.hasTokens(now) {
			s.search.hasBacklog = true
			break
		}
		priority, usesCredit := s.selectPriority()
		packet, mustDrop := s.queues[priority].popPacket(now)
		s.queuedSize -= packet.WireSize
		if mustDrop {
			s.dropPacket(packet, &s.drops.Uplink)
			continue
		}
		s.updateCredits(packet, usesCredit)
		s.countSent(&packet.Label, packet.path)
		batch, maxSize = append(batch, packet), maxSize-packet.WireSize
	}
	return batch
}

// selectPriority returns the highest priority with packets, unless a lower one is owed its minimum share.
func (s *Scheduler) selectPriority() (selected int, usesCredit bool) {
	for s.queues[selected].size == 0 {
		selected++
	}
	for priority := selected + 1; priority < mesh.PriorityCount; priority++ {
		if s.queues[priority].size > 0 && s.credits[priority] > 0 {
			return priority, true
		}
	}
	return selected, false
}

func (s *Scheduler) updateCredits(sent *Packet, usesCredit bool) {
	if usesCredit {
		s.credits[sent.Route.Priority] -= minShareDivisor * sent.WireSize
		return
	}
	for priority := int(sent.Route.Priority) + 1; priority < mesh.PriorityCount; priority++ {
		// An idle priority repays its debt, so that its next packet does not wait, but saves nothing for a burst.
		s.credits[priority] += sent.WireSize
		if s.queues[priority].size == 0 {
			s.credits[priority] = min(s.credits[priority], 0)
		}
	}
}

// FinishBatch releases the packets that Dequeue returned.
func (s *Scheduler) FinishBatch(batch []*Packet) {
	for _, packet := range batch {
		s.releasePacket(packet)
	}
}

// GetReadyTime returns when Dequeue should be called next. ok is false if no packet is queued.
func (s *Scheduler) GetReadyTime() (readyTime mesh.Time, ok bool) {
	if s.queuedSize > 0 {
		readyTime, ok = s.shaper.getReadyTime(), true
	}
	for _, class := range s.backloggedClasses {
		if classTime := class.bucket.getReadyTime(); !ok || classTime < readyTime {
			readyTime, ok = classTime, true
		}
	}
	return readyTime, ok
}

func (s *Scheduler) countSent(label *Label, path *pathState) {
	s.shaper.takeTokens(label.WireSize)
	s.search.countSent(label)
	if path != nil {
		path.sentBytes[label.Route.Priority] += uint64(label.WireSize)
	}
}

func (s *Scheduler) countPending(packet *Packet, change int) {
	s.memorySize += change * packet.getMemorySize()
	if packet.path == nil {
		s.pendingTransitCount += change
	} else {
		packet.path.pendingCounts[packet.Route.Priority] += int32(change)
	}
}

func (s *Scheduler) dropPacket(packet *Packet, dropCount *uint64) {
	*dropCount++
	s.releasePacket(packet)
}

func (s *Scheduler) releasePacket(packet *Packet) {
	s.countPending(packet, -1)
	packet.path, packet.next = nil, nil
	packetPool.Put(packet)
}
