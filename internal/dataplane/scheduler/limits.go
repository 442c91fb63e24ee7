package scheduler

import (
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// pathSweepInterval is the least time for which a path without packets, limits or readers keeps its state.
const pathSweepInterval = time.Minute

// pathState is what the local site sends on one path.
type pathState struct {
	sentBytes mesh.SentBytes
	classes   *[mesh.PriorityCount]limitedClass // nil until the path has a limit
	// pendingCounts has, by priority, the packets between Enqueue and FinishBatch. No later packet may overtake them.
	pendingCounts [mesh.PriorityCount]int32
	hasLimits     bool
	isUsed        bool // since the last sweep
}

// limitedClass holds the packets of one priority on one path until its rate limit lets them join the uplink's queue.
type limitedClass struct {
	bucket       tokenBucket
	queue        fairQueue
	isBacklogged bool // it is in Scheduler.backloggedClasses
}

// SetRateLimits replaces the limits of the packets that the local site originates on path.
func (s *Scheduler) SetRateLimits(now mesh.Time, path mesh.Path, limits mesh.RateLimits) {
	state := s.ensurePath(now, path)
	if state.classes == nil {
		state.classes = new([mesh.PriorityCount]limitedClass)
	}
	state.hasLimits = limits != mesh.RateLimits{}
	for priority, limit := range limits {
		state.classes[priority].bucket.setRate(now, float64(limit)/8)
	}
}

// ReadSentBytes returns the wire bytes that the local site has originated on path. They exclude queued and dropped packets.
func (s *Scheduler) ReadSentBytes(path mesh.Path) mesh.SentBytes {
	state := s.paths[path]
	if state == nil {
		return mesh.SentBytes{}
	}
	state.isUsed = true
	return state.sentBytes
}

// findPath returns nil for a transit packet.
func (s *Scheduler) findPath(now mesh.Time, label *Label) *pathState {
	if label.Route.IsTransit() {
		return nil
	}
	return s.ensurePath(now, label.Route.Path)
}

func (s *Scheduler) ensurePath(now mesh.Time, path mesh.Path) *pathState {
	if now >= s.nextSweepTime {
		s.deleteUnusedPaths()
		s.nextSweepTime = now.Add(pathSweepInterval)
	}
	if s.lastState == nil || path != s.lastPath {
		if s.paths[path] == nil {
			s.paths[path] = new(pathState)
		}
		s.lastPath, s.lastState = path, s.paths[path]
		s.lastState.isUsed = true
	}
	return s.lastState
}

func (s *Scheduler) deleteUnusedPaths() {
	s.lastState = nil
	maps.DeleteFunc(s.paths, func(_ mesh.Path, state *pathState) bool {
		isUnused := !state.isUsed && !state.hasLimits && state.pendingCounts == [mesh.PriorityCount]int32{}
		state.isUsed = false
		return isUnused
	})
}

// getClass returns nil if priority has neither a limit nor packets that wait for one. p may be nil.
func (p *pathState) getClass(priority uint8) *limitedClass {
	if p == nil || p.classes == nil {
		return nil
	}
	if class := &p.classes[priority]; class.bucket.rate != 0 || class.isBacklogged {
		return class
	}
	return nil
}

// releaseLimitedPackets moves the packets that their limits permit to the uplink's queues.
func (s *Scheduler) releaseLimitedPackets(now mesh.Time) {
	s.backloggedClasses = slices.DeleteFunc(s.backloggedClasses, func(class *limitedClass) bool {
		for class.queue.size > 0 && class.bucket.hasTokens(now) {
			packet, mustDrop := class.queue.popPacket(now)
			if mustDrop {
				s.dropPacket(packet, &s.drops.RateLimit)
				continue
			}
			class.bucket.takeTokens(packet.WireSize)
			s.pushToUplink(now, packet)
		}
		class.isBacklogged = class.queue.size > 0
		return !class.isBacklogged
	})
}
