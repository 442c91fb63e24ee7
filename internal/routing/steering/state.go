package steering

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/pathgroup"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// describeMonitor returns the state of the path of monitor.
func describeMonitor(now mesh.Time, prober *probe.Prober, monitor *probe.Monitor) selector.PathState {
	groups := prober.GetGroupStatus(monitor)
	state := selector.PathState{
		Path: monitor.Path, Transports: monitor.Transports, MeteredCount: monitor.MeteredCount,
		IsTesting: monitor.IsTesting(), IsOverdue: monitor.IsOverdue(now), IsUplinkSilent: groups.IsSuspect,
		IsDrained: groups.IsDrained, HadOutage: monitor.HadOutage(now), IsQueueing: monitor.IsQueueing(now), HasFailed: monitor.HasFailed(now),
		LastRoundTripTime: monitor.LastRoundTripTime(), AnswerTime: monitor.AnswerTime(),
		LastArrivalTime: monitor.LastArrivalTime(), LastTestTime: monitor.LastTestTime(),
		RecoveryTime:      monitor.RecoveryTime(),
		MeasuredTime:      monitor.MeasuredTime(now),
		StallDuration:     monitor.StallDuration(),
		UplinkSilenceTime: groups.SilenceTime,
		Timeout:           monitor.Timeout(now), DownTimeout: monitor.DownTimeout(now), Estimate: monitor.Estimate(now),
		NoisePercent: monitor.Samples().NoisePercent(),
		CopyState:    prober.GetCopyState(monitor), Trunks: [2]estimator.Trunk{monitor.LocalTrunk, monitor.NextTrunk},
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
		if monitor.AwaitsFirstAnswer(now) {
			state.Liveness = selector.LivenessUnknown
		}
	case probe.StateFailed:
		state.Liveness = selector.LivenessFailed
	}
	if state.Liveness != selector.LivenessUp {
		state.FailureDeadline = monitor.FailureDeadline()
	}
	return state
}

// moveDuration is over twice the time that an idle core takes for the move of a group, or to report it to the client of one member.
const moveDuration = 8 * time.Microsecond

// estimateMoveDuration returns the time for a failover of all owned flows, which may share the failed uplink.
func (s *Steering) estimateMoveDuration() time.Duration {
	memberCount, _ := s.table.PathGroups().CountMembers()
	return time.Duration(s.groupCount+memberCount) * moveDuration
}

// GetEvidence implements flow.Selector. A path that the inventory no longer has counts as a failed one.
func (s *Steering) GetEvidence(now mesh.Time, path mesh.Path) pathgroup.Evidence {
	if !s.isEnabled {
		return pathgroup.Evidence{}
	}
	monitor := s.getMonitor(path)
	if monitor == nil {
		return pathgroup.Evidence{IsMissing: true, HasFailed: true}
	}
	evidence := pathgroup.Evidence{RoundTripTime: monitor.LastRoundTripTime(), AnswerTime: monitor.EchoArrivalTime()}
	if describeMonitor(now, s.prober, monitor).Liveness != selector.LivenessUp {
		evidence.IsMissing, evidence.HasFailed, evidence.HasStreamFailed = true, monitor.HasFailed(now), monitor.HasStreamFailed(now)
		evidence.HasAnswered, evidence.SiteSilence = monitor.HasAnswered(now), s.prober.ProbingDuration(now, monitor.Peer.LastRoundTripTime())
	}
	return evidence
}

// RequestRoundTrip implements flow.Selector.
func (s *Steering) RequestRoundTrip(now mesh.Time, path mesh.Path) {
	if monitor := s.prober.MonitorPath(path); monitor != nil {
		s.prober.Test(now, monitor)
	}
}

// describePathInUse returns the state of the path of u. A path that the inventory no longer has counts as one over a dead uplink.
func (s *Steering) describePathInUse(now mesh.Time, u *pathInUse) selector.PathState {
	if u.monitor == nil {
		return selector.PathState{Path: u.path, Liveness: selector.LivenessFailed, IsUplinkSilent: true, Estimate: &estimator.Estimate{}}
	}
	return describeMonitor(now, s.prober, u.monitor)
}

// describeStreamPath is describePathInUse for flows that need a verdict, and take the end of a dense stream as one.
func (s *Steering) describeStreamPath(now mesh.Time, u *pathInUse) selector.PathState {
	state := s.describePathInUse(now, u)
	if state.Liveness == selector.LivenessDown && u.monitor.HasStreamFailed(now) {
		state.Liveness, state.HasFailed = selector.LivenessFailed, true
	}
	return state
}

// describePaths returns the states of the monitored paths to sites, for a new flow. They are valid until the next call, or one of describeGroup.
func (s *Steering) describePaths(now mesh.Time, sites []mesh.SiteID) []selector.PathState {
	s.states = s.states[:0]
	for _, site := range sites {
		s.states = s.appendPathStates(s.states, now, site)
	}
	for index := range s.states {
		// A failure that only changes its direction has not ended (P3), so the path needs another round trip.
		if state := &s.states[index]; state.RecoveryTime > state.LastRoundTripTime && s.prober.MonitorPath(state.Path).IsRecoveryUnconfirmed(now) {
			state.LastRoundTripTime = min(state.LastRoundTripTime, now.Add(-mesh.MaxRoundTripAge))
		}
	}
	return s.states
}

func (s *Steering) appendPathStates(states []selector.PathState, now mesh.Time, site mesh.SiteID, excluded ...mesh.Path) []selector.PathState {
	member := s.describeMember(site)
	for _, monitor := range s.prober.FindPeer(site).Monitors() {
		if !slices.Contains(excluded, monitor.Path) && !s.isReplaced(monitor.Path) {
			states = append(states, describeMonitor(now, s.prober, monitor))
			states[len(states)-1].Member = member
		}
	}
	return states
}

// describeUnmeasured returns the state of a path as far as the inventory gives it.
func describeUnmeasured(path mesh.Path, attributes probe.Attributes) *selector.PathState {
	return &selector.PathState{Path: path, Transports: attributes.Transports, MeteredCount: attributes.MeteredCount}
}
