package shard

import (
	"cmp"

	"pathmesh.example/pathmesh/internal/mesh"
)

// issuesGrants reports whether the local site answers requests for grants. Its peers expect that of one that may have many.
func (s *Set) issuesGrants() bool {
	return s.options.HasGrants && s.options.Config.MayHaveManyPeers(s.options.Site)
}

func (s *Shard) handleDataSample(now mesh.Time, path mesh.Path, sample mesh.DataSample) {
	s.rates.HandleDataSample(now, path, sample)
	s.repairs.HandleDataSample(now, path, &sample)
	if s.issuesGrants {
		s.queues.AddSample(path, &sample)
	}
}

// tickGrants must follow the data samples of a tick.
func (s *Shard) tickGrants(now mesh.Time) {
	if s.issuesGrants = s.set.issuesGrants(); !s.issuesGrants {
		return
	}
	queues := s.queues.Measure(now)
	// Data packets show only the inbound queue. The round trips of probes are slower, but show the outbound one too.
	for index := range queues {
		if growthMs, oldestTime := s.estimator.GetTrunkQueue(now, mesh.UplinkIndex(index)); growthMs/2 > queues[index].GrowthMs {
			queue := &queues[index]
			queue.GrowthMs, queue.SampleCount, queue.OldestTime = growthMs/2, max(queue.SampleCount, 1), min(oldestTime, cmp.Or(queue.OldestTime, now))
		}
	}
	s.grants.Tick(now, &queues)
	// New flows do not ask for a grant. They learn from the probes which uplink is filling.
	for index := range queues {
		growthMs, oldestTime := s.set.ramp.GetPeakGrowth(now, index)
		s.estimator.SetDataQueue(mesh.UplinkIndex(index), growthMs, oldestTime)
	}
}
