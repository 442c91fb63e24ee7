// Package scheduler decides when each packet may leave one uplink, so that the queue forms here and not in a modem.
//
//	stage of the packet's path (path.go) -> stage of the uplink
//
// A stage (stage.go) is a shaper, whose rate rate_search.go finds, behind a queue for each priority. A path's stage also has its
// rate limits. Each queue is fair between hosts and flows (fairqueue.go), and signals congestion to each flow (codel.go).
// While nothing has to wait, Admit lets the caller send a packet itself, without a copy.
//
// The package does no I/O and is not safe for concurrent use.
package scheduler

import (
	"math"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	neverReady = mesh.Time(math.MaxInt64)

	// A queue holds what its rate sends in queueDuration, which absorbs a TCP slow start,
	// and at least minQueueSize, which is four offloaded segments of 64 KiB.
	queueDuration = 100 * time.Millisecond
	minQueueSize  = 256 << 10
	// Beyond maxMemorySize in all queues, each holds only reservedQueueSize.
	maxMemorySize     = 32 << 20
	reservedQueueSize = 8 << 10
)

// Drops counts dropped packets by the stage that dropped them. A dropped copy is no lost packet, and is not counted.
type Drops struct{ Uplink, Path uint64 }

// Scheduler orders and paces the packets of one uplink.
type Scheduler struct {
	uplink              stage
	memorySize          int // of all packets between Enqueue and FinishBatch
	pendingTransitCount int // see pathState.pendingCounts
	drops               Drops
	droppedKernelIDs    []uint32
	criticalTime        mesh.Time // of the latest critical packet
	transferDueTime     mesh.Time // when transfers fall below minTransferRate

	getPathCapacity func(mesh.Path) PathCapacity
	paths           map[mesh.Path]*pathState
	backloggedPaths []*pathState
	duePaths        []*pathState // need a probe
	lastPath        mesh.Path
	lastState       *pathState // of lastPath, or nil
	nextSweepTime   mesh.Time
}

// New returns a Scheduler that does not shape the uplink until SetCapacity is called.
func New(getPathCapacity func(mesh.Path) PathCapacity) *Scheduler {
	return &Scheduler{getPathCapacity: getPathCapacity, paths: make(map[mesh.Path]*pathState)}
}

// SetCapacity sets the rate that the uplink is known to have. 0 turns its shaper off.
func (s *Scheduler) SetCapacity(now mesh.Time, capacity units.Rate) {
	s.uplink.search.setCapacity(capacity)
	s.uplink.shaper.setRate(now, s.uplink.search.rate, burstDuration)
}

// ShaperRate returns the rate at which the Scheduler sends at most, or 0 if there is no limit.
func (s *Scheduler) ShaperRate() units.Rate { return units.Rate(8 * s.uplink.shaper.rate) }

// Drops returns the totals since New.
func (s *Scheduler) Drops() Drops { return s.drops }

// Admit reports whether a packet need not wait, and if so counts it as sent. Otherwise the caller must call Enqueue.
func (s *Scheduler) Admit(now mesh.Time, label *Label) bool {
	priority := label.Route.Priority
	if !s.uplink.canBypass(now, priority) {
		return false
	}
	path := s.preparePath(now, label)
	if path == nil && s.pendingTransitCount > 0 || path != nil && (path.pendingCounts[priority] > 0 || !path.canBypass(now, priority)) {
		return false
	}
	s.uplink.countSent(label)
	if path != nil {
		path.countSent(label)
		path.sentBytes[priority] += uint64(label.WireSize)
		s.queueProbe(now, path)
	}
	return true
}

// Enqueue queues a copy of payload, and drops packets of the heaviest sender if its queue is then too long.
// It reports whether GetReadyTime may have become earlier.
func (s *Scheduler) Enqueue(now mesh.Time, label *Label, payload []byte) (isEarlier bool) {
	path, priority := s.preparePath(now, label), label.Route.Priority
	packet := newPacket(label, payload, path)
	s.countPending(packet, 1)
	if path != nil && !path.canBypass(now, priority) {
		if !path.isBacklogged {
			path.isBacklogged, s.backloggedPaths = true, append(s.backloggedPaths, path)
		}
		return s.pushPacket(now, &path.stage, packet, &s.drops.Path)
	}
	if path != nil {
		path.countSent(label)
		s.queueProbe(now, path)
	}
	return s.pushPacket(now, &s.uplink, packet, &s.drops.Uplink)
}

// pushPacket reports whether the queue of the packet's priority was empty.
func (s *Scheduler) pushPacket(now mesh.Time, target *stage, packet *Packet, dropCount *uint64) (wasEmpty bool) {
	priority := packet.Route.Priority
	wasEmpty = target.queues[priority].size == 0
	target.pushPacket(now, packet)
	for target.queues[priority].size > s.getQueueLimit(target, priority) {
		s.dropPacket(target.evictPacket(priority), dropCount)
	}
	return wasEmpty
}

func (s *Scheduler) getQueueLimit(target *stage, priority uint8) int {
	if s.memorySize > maxMemorySize {
		return reservedQueueSize
	}
	duration := queueDuration
	if target.queues[priority].isLimited && s.memorySize <= maxMemorySize/2 {
		duration = rateLimitDelays.maxDelay
	}
	// The upper bound leaves memory for the other queues.
	return min(max(int(target.getRate(priority)*duration.Seconds()), minQueueSize), maxMemorySize/4)
}

// Dequeue appends the packets that may leave now to batch, until they reach maxSize wire bytes.
// The caller must send them and then call FinishBatch.
func (s *Scheduler) Dequeue(now mesh.Time, batch []*Packet, maxSize int) []*Packet {
	s.releasePathPackets(now)
	for maxSize > 0 {
		packet, mustDrop := s.uplink.popPacket(now)
		if packet == nil {
			break
		}
		if mustDrop {
			s.dropPacket(packet, &s.drops.Uplink)
			continue
		}
		if packet.path != nil {
			packet.path.sentBytes[packet.Route.Priority] += uint64(packet.WireSize)
		}
		if packet.Transfer != nil {
			s.countTransfer(now, packet.WireSize)
		}
		batch, maxSize = append(batch, packet), maxSize-packet.WireSize
	}
	return batch
}

// FinishBatch releases the packets that Dequeue returned.
func (s *Scheduler) FinishBatch(batch []*Packet) {
	for _, packet := range batch {
		s.releasePacket(packet)
	}
}

// GetReadyTime returns when Dequeue should be called next. ok is false if no packet is queued.
func (s *Scheduler) GetReadyTime() (readyTime mesh.Time, ok bool) {
	readyTime = s.uplink.getReadyTime()
	for _, path := range s.backloggedPaths {
		readyTime = min(readyTime, path.getReadyTime())
	}
	return readyTime, readyTime != neverReady
}

// IsProbeDue reports whether TakeProbes would return a path.
func (s *Scheduler) IsProbeDue(now mesh.Time) bool {
	return len(s.duePaths) > 0 || s.uplink.search.isProbeDue(now)
}

// TakeProbes appends the paths on which the caller must send a probe now.
func (s *Scheduler) TakeProbes(now mesh.Time, paths []mesh.Path) []mesh.Path {
	if s.uplink.search.isProbeDue(now) {
		paths = append(paths, s.uplink.search.takeProbe(now))
	}
	for _, state := range s.duePaths {
		state.isProbeQueued, paths = false, append(paths, state.search.takeProbe(now))
	}
	s.duePaths = s.duePaths[:0]
	return paths
}

// HandleAnswer takes the answer to a probe on path.
func (s *Scheduler) HandleAnswer(now mesh.Time, path mesh.Path, answer Answer) {
	s.uplink.handleAnswer(now, path, answer)
	if state := s.paths[path]; state != nil {
		state.handleAnswer(now, path, answer)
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
	if !packet.Route.IsCopy {
		*dropCount++
	}
	if packet.IsBreakout() {
		s.droppedKernelIDs = append(s.droppedKernelIDs, packet.KernelID)
	}
	s.releasePacket(packet)
}

func (s *Scheduler) releasePacket(packet *Packet) {
	s.countPending(packet, -1)
	packet.path, packet.next = nil, nil
	packetPool.Put(packet)
}
