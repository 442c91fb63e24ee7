package shard

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/wire"
)

const (
	// stallThreshold is by how much a wake-up must be late to count as a stall.
	stallThreshold = 50 * time.Millisecond
	// backlogThreshold is how long an urgent datagram must wait to show a stall. To a peer, that is a failure (P5).
	backlogThreshold = 100 * time.Millisecond
)

// StallCause is how a stall was detected, as logs and the API name it.
type StallCause string

const (
	// StallCauseLateWakeup means that a thread did not run for the tick interval plus stallThreshold.
	StallCauseLateWakeup StallCause = "late_wakeup"
	// StallCauseBacklog means that an urgent datagram waited for backlogThreshold, without such a late wake-up.
	StallCauseBacklog StallCause = "backlog"
)

// detectStall tells the prober if the shard has not run for longer than a tick explains, so that it blames no path.
func (s *Shard) detectStall(now mesh.Time) {
	s.probes.HandleLateWakeup(now, now.Sub(s.clock.nextTickTime))
	if duration := s.clock.recordRun(now); duration > 0 {
		s.probes.HandleStall(now, duration)
		s.standbys.HandleStall(now)
		s.reportStall(now, duration, StallCauseLateWakeup)
	}
}

// detectBacklog reports the stalls that detectStall misses: the shard was busy, or the stall was shorter than a tick.
func (s *Shard) detectBacklog(now mesh.Time, datagram *mesh.Datagram) {
	waitTime := now.Sub(datagram.ArrivalTime)
	if waitTime <= backlogThreshold || !wire.IsUrgent(datagram.Payload) {
		return
	}
	s.probes.HandleBacklog(now)
	if datagram.ArrivalTime >= s.stallEndTime {
		s.reportStall(now, waitTime, StallCauseBacklog)
	}
}

func (s *Shard) reportStall(endTime mesh.Time, duration time.Duration, cause StallCause) {
	s.stallEndTime = endTime
	s.set.postToCore(endTime, deliverLater, func(mesh.Time) { s.set.reportStall(endTime, duration, cause) })
}

// reportStall reports the overlapping stalls of several threads as one.
func (s *Set) reportStall(endTime mesh.Time, duration time.Duration, cause StallCause) {
	if endTime.Add(-duration) >= s.stallEndTime {
		s.stallEndTime = endTime
		s.options.Core.HandleStall(endTime, duration, cause)
	}
}

// detectStall applies a pause of the whole process to the shards that have not run since, before the core reads their verdicts.
func (s *Set) detectStall(now mesh.Time) {
	duration := s.clock.recordRun(now)
	if duration == 0 {
		return
	}
	s.reportStall(now, duration, StallCauseLateWakeup)
	for shard := range s.lockEach {
		if shard.clock.measureStall(now) > 0 {
			shard.detectStall(now)
		}
	}
}
