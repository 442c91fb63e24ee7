package scheduler

import (
	"maps"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/units"
)

const (
	// pathSweepInterval is the least time for which a path without packets, limits or readers keeps its state.
	pathSweepInterval = time.Minute
	// A path is shaped for shapingDuration after a critical packet, and no longer: the
	// inventory's capacity may be too low, and the search for the true one takes seconds.
	shapingDuration = 5 * time.Second
	// capacityLifetime is how long a path's capacity is used before it is looked up again.
	capacityLifetime = time.Second
	// A rate within symmetryFactor of a PathCapacity that is a lower bound shows that the bound is the link's rate.
	symmetryFactor = 1.5
)

// PathCapacity is the rate of a link on a path that is slower than the uplink. The zero value means that none is known.
type PathCapacity struct {
	Rate units.Rate
	// IsLowerBound means that Rate is that of the link's other direction, which on many lines is far slower.
	IsLowerBound bool
}

// pathState is what the local site sends on one path. Its stage stands for the links beyond the uplink.
type pathState struct {
	stage
	sentBytes mesh.SentBytes
	// pendingCounts has, by priority, the packets between Enqueue and FinishBatch. No later packet may overtake them.
	pendingCounts [mesh.PriorityCount]int32
	criticalTime  mesh.Time // of a critical packet, at most capacityLifetime before the latest; 0 while the path is not shaped
	hasLimits     bool
	isSymmetric   bool // a limit has been near a PathCapacity that is a lower bound, and the search has not passed that
	isBacklogged  bool // it is in Scheduler.backloggedPaths
	isProbeQueued bool // it is in Scheduler.duePaths
	isUsed        bool // since the last sweep
}

// SetRateLimits replaces the limits of the packets that the local site originates on path.
func (s *Scheduler) SetRateLimits(now mesh.Time, path mesh.Path, limits mesh.RateLimits) {
	state := s.ensurePath(now, path)
	state.hasLimits = limits != mesh.RateLimits{}
	for priority, limit := range limits {
		state.limits[priority].setRate(now, float64(limit)/8, limitBurstDuration)
		state.queues[priority].isLimited = limit != 0
	}
	if capacity := s.getPathCapacity(path); capacity.IsLowerBound && state.criticalTime != 0 && !state.isSymmetric {
		ratio := float64(slices.Max(limits[:])) / float64(capacity.Rate)
		state.isSymmetric = ratio > 1/symmetryFactor && ratio < symmetryFactor
		state.updateShaper(now, capacity)
	}
}

func (p *pathState) updateShaper(now mesh.Time, capacity PathCapacity) {
	p.isSymmetric = p.isSymmetric && p.search.rate <= symmetryFactor*p.search.minRate
	if capacity.IsLowerBound && !p.isSymmetric {
		capacity.Rate = 0
	}
	p.search.setCapacity(capacity.Rate)
	p.shaper.setRate(now, p.search.rate, burstDuration)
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

// preparePath returns the path of a packet, and starts or ends its shaping. It returns nil for a transit packet, and
// for a copy: loss lowers the rate limits just when copies are needed, and the routing core pauses them on a congested path.
func (s *Scheduler) preparePath(now mesh.Time, label *Label) *pathState {
	if label.Route.Priority <= policy.LowestCriticalPriority {
		s.criticalTime = now
	}
	if label.Route.IsTransit() || label.Route.IsCopy {
		return nil
	}
	state := s.ensurePath(now, label.Route.Path)
	switch age := now.Sub(state.criticalTime); {
	case label.Route.Priority <= policy.LowestCriticalPriority && age >= capacityLifetime:
		state.criticalTime = now
		state.updateShaper(now, s.getPathCapacity(label.Route.Path))
	case state.criticalTime != 0 && age >= shapingDuration:
		state.criticalTime = 0
		state.shaper.setRate(now, 0, burstDuration)
	}
	return state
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

// releasePathPackets moves the packets that may leave their paths' stages to the uplink's.
func (s *Scheduler) releasePathPackets(now mesh.Time) {
	s.backloggedPaths = slices.DeleteFunc(s.backloggedPaths, func(state *pathState) bool {
		for packet, mustDrop := state.popPacket(now); packet != nil; packet, mustDrop = state.popPacket(now) {
			if mustDrop {
				s.dropPacket(packet, &s.drops.Path)
			} else {
				s.pushPacket(now, &s.uplink, packet, &s.drops.Uplink)
			}
		}
		s.queueProbe(now, state)
		state.isBacklogged = state.queuedSize > 0
		return !state.isBacklogged
	})
}

func (s *Scheduler) queueProbe(now mesh.Time, state *pathState) {
	if !state.isProbeQueued && state.shaper.rate != 0 && state.search.isProbeDue(now) {
		state.isProbeQueued, s.duePaths = true, append(s.duePaths, state)
	}
}
