package shard

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// SetTuning replaces the Options of the same names.
func (s *Set) SetTuning(now mesh.Time, tickInterval, idleProbeInterval time.Duration, hasGrants bool) {
	s.Lock()
	defer s.Unlock()
	isNewTick := tickInterval != s.options.TickInterval
	s.options.TickInterval, s.options.IdleProbeInterval, s.options.HasGrants = tickInterval, idleProbeInterval, hasGrants
	if isNewTick {
		s.clock.restart(now.Add(tickInterval*3/4), tickInterval)
	}
	for _, shard := range s.shards {
		shard.probes.SetIntervals(tickInterval, idleProbeInterval)
		if isNewTick {
			shard.clock.restart(now, tickInterval)
			shard.post(now, deliverNow, func(mesh.Time) {}) // It wakes the thread, which computes its deadline again.
		}
	}
}
