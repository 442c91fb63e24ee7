package steering

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/units"
)

// describeMonitor returns the state of the path of monitor.
func (s *Steering) describeMonitor(now mesh.Time, monitor *probe.Monitor) selector.PathState {
	groups := s.prober.GetGroupStatus(monitor)
	state := selector.PathState{
		Path: monitor.Path, Transports: monitor.Transports, MeteredCount: monitor.MeteredCount,
		IsTesting: monitor.IsTesting(), IsOverdue: monitor.IsOverdue(now), IsOnSilence: groups.IsSuspect,
		IsDrained: groups.IsDrained, HadOutage: monitor.HadOutage(now),
		LastRoundTripTime: monitor.LastRoundTripTime(), AnswerTime: monitor.AnswerTime(),
		LastArrivalTime: monitor.LastArrivalTime(), LastTestTime: monitor.LastTestTime(),
		Timeout: monitor.Timeout(now), DownTimeout: monitor.DownTimeout(now), Estimate: monitor.Estimate(now),
		CopyState: s.prober.GetCopyState(monitor), Trunks: [2]estimator.Trunk{monitor.LocalTrunk, monitor.NextTrunk},
	}
	switch monitor.State() {
	case probe.StateUnknown:
		state.Liveness = selector.LivenessUnknown
	case probe.StateAlive:
		state.Liveness = selector.LivenessUp
		if monitor.IsSuspect() || state.IsOverdue || groups.IsSuspect {
			state.Liveness = selector.LivenessSuspect
		}
	case probe.StateDown:
		state.Liveness = selector.LivenessDown
	case probe.StateFailed:
		state.Liveness = selector.LivenessFailed
	}
	return state
}

// describeUsage returns the state of the path of u. A path that the inventory no longer has counts as one over a dead uplink.
func (s *Steering) describeUsage(now mesh.Time, u *usage) selector.PathState {
	if u.monitor == nil {
		return selector.PathState{Path: u.path, Liveness: selector.LivenessFailed, IsOnSilence: true, Estimate: &estimator.Estimate{}}
	}
	return s.describeMonitor(now, u.monitor)
}

// describePaths returns the states of the monitored paths to sites, other than excluded. They are valid until the next call.
func (s *Steering) describePaths(now mesh.Time, sites []mesh.SiteID, excluded *probe.Monitor) []selector.PathState {
	s.states = s.states[:0]
	for _, site := range sites {
		s.states = s.appendPathStates(s.states, now, site, excluded)
	}
	return s.states
}

func (s *Steering) appendPathStates(
	states []selector.PathState, now mesh.Time, site mesh.SiteID, excluded *probe.Monitor,
) []selector.PathState {
	for _, monitor := range s.prober.FindPeer(site).Monitors() {
		if monitor != excluded {
			states = append(states, s.describeMonitor(now, monitor))
		}
	}
	return states
}

// comparePaths sets whether each alternative of group has the loss or the jitter that breaks the SLA on the group's path.
func (s *Steering) comparePaths(now mesh.Time, group *selector.Group) {
	faulty, sla := group.Current.Estimate, group.Policy.SLA
	for index := range group.Alternatives {
		path := &group.Alternatives[index]
		switch samples := s.prober.MonitorPath(path.Path).Samples(); {
		case faulty.Mean.LossPercent > sla.LossPercent:
			path.Comparison = samples.CompareLoss(now, group.StartTime, faulty)
		case faulty.Mean.JitterMs > units.ToMilliseconds(sla.Jitter) && faulty.Lower.LatencyMs <= units.ToMilliseconds(sla.Latency):
			path.Comparison = samples.CompareJitter(now, faulty)
		default:
			path.Comparison = estimator.ComparisonUnaffected // One round trip shows a rise in latency.
		}
	}
}

// describeUnmeasured returns the state of a path as far as the inventory gives it.
func describeUnmeasured(path mesh.Path, attributes probe.Attributes) *selector.PathState {
	return &selector.PathState{Path: path, Transports: attributes.Transports, MeteredCount: attributes.MeteredCount}
}
