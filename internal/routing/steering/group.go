package steering

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/selector"
	"pathmesh.example/pathmesh/internal/units"
)

// describeGroup returns group under flowPolicy as far as selector.Planner.IsSettled needs it. See describePaths for its validity.
func (s *Steering) describeGroup(now mesh.Time, u *pathInUse, group *flow.Group, flowPolicy *policy.Policy) selector.Group {
	switch {
	case group.Second.Exists():
		s.states = append(s.states[:0], s.describeStreamPath(now, u), s.describeStreamPath(now, s.inUseByPath[group.Second.Path]))
	case group.IsDwelling(now) && u.monitor != nil && u.monitor.IsInboundSilent() && !u.monitor.IsQueueing(now):
		s.states = append(s.states[:0], s.describeStreamPath(now, u))
	default:
		s.states = append(s.states[:0], s.describePathInUse(now, u))
	}
	described := selector.Group{
		Policy: flowPolicy, Paths: s.states, Second: group.Second, Timers: u.timers, Elapsed: s.elapsed,
		MayHaveSecondPath: group.MayHaveSecondPath() && s.hasRedundancy(flowPolicy), Service: s.describeService(now, group),
		IsDwelling: group.IsDwelling(now),
	}
	if move := s.pendingMoves.find(group); move != nil {
		described.PendingMove, described.IsMoveTentative, described.PendingEffectTime = move.Decision.Decision, move.isTentative, move.effectTime
	}
	return described
}

func (s *Steering) hasRedundancy(flowPolicy *policy.Policy) bool {
	return s.acceptsCopies && flowPolicy.Redundancy != policy.RedundancyNone
}

// describeAlternatives completes the result of describeGroup.
func (s *Steering) describeAlternatives(now mesh.Time, u *pathInUse, group *flow.Group, described *selector.Group) {
	site, isUp := u.path.Site, described.Paths[0].Liveness == selector.LivenessUp
	if described.MayHaveSecondPath {
		s.monitorSecondPaths(&described.Paths[0], described.Policy)
	}
	s.states = s.appendPathStates(s.states, now, site, u.path, group.Second.Path)
	s.keepMember(s.states, site)
	for _, member := range s.listOtherMembers(now, group, described.Policy) {
		s.states = s.appendPathStates(s.states, now, member)
	}
	described.Paths, described.ProbingDuration = s.states, s.prober.ProbingDuration(now, 0)
	for _, other := range u.groups {
		described.PathRate += other.Rate()
	}
	if !described.Policy.IsCritical() && !described.IsDwelling && u.monitor != nil {
		s.describeCapacities(now, group, described)
	}
	described.HasMoved = group.HasMoved()
	described.IsHeld = group.IsHeld(now) && !s.planner.IsInBreach(described.Paths[0].Estimate, described.Policy.SLA, false)
	described.IsLocalLoadLight = s.isLoadLight(u.path.Local)
	if u.monitor != nil {
		described.IsLocalUplinkSilent = s.prober.GetGroupStatus(u.monitor).IsLocalSilent
		described.MinMeteredCount = u.monitor.CountMeteredOnlyEnds(now)
	}
	if described.BreachTime != 0 && described.Paths[0].Liveness < selector.LivenessDown {
		s.comparePaths(now, described)
	}
	if peer := s.prober.FindPeer(site); peer != nil {
		described.Site = selector.Site{ReturnTime: peer.ReachableTime(), LastRoundTripTime: peer.LastRoundTripTime()}
	}
	described.Site.LegTime = s.searcher.findLegTime(now, site, described.Policy)
	if now.Sub(described.Site.LastRoundTripTime) >= mesh.MaxMeasurementAge {
		described.Site.DefaultPath, _ = s.findDefaultTunnel([]mesh.SiteID{site}, described.Policy)
		described.Site.SilenceTime = s.silentSites[site]
	}
	if service := described.Service; service != nil && (service.IsWithdrawn || !isUp || described.BlockedTime != 0) {
		service.RestartTime = s.findLastRestartTime(site, described.Policy)
		for _, other := range s.listServingSites(now, group.Destination, described.Policy) {
			if other != site && (service.IsWithdrawn || !s.config.IsSameSite(other, site)) {
				service.OtherPaths = s.appendPathStates(service.OtherPaths, now, other)
			}
		}
	}
}

// monitorSecondPaths adds the metered tunnels to the site of first if flows on it may need one. That
// sends nothing, but a plan can then ask for their tests.
func (s *Steering) monitorSecondPaths(first *selector.PathState, flowPolicy *policy.Policy) {
	if flowPolicy.Redundancy == policy.RedundancyAlways || selector.IsAtRisk(first, flowPolicy) {
		for tunnel := range s.prober.Tunnels(s.config.Site(first.Path.Site)) {
			s.prober.MonitorPath(tunnel)
		}
	}
}

// isLoadLight reports whether the flows on a local uplink would be a light load for every other unmetered one.
func (s *Steering) isLoadLight(uplink mesh.UplinkIndex) bool {
	for index, other := range s.prober.Site().Uplinks {
		if mesh.UplinkIndex(index) != uplink && !other.Metered &&
			s.table.UplinkRate(uplink) > units.Rate(estimator.LightLoadShare*float64(other.Capacity)) {
			return false
		}
	}
	return true
}

// A path that is unlikely to have a fault is tested for unlikelyFaultFactor times its loss, which takes that many times fewer packets.
const unlikelyFaultFactor = 1.5

// comparePaths sets whether the path of group and each ready one has, since BreachTime, the loss or the jitter that breaks the SLA.
func (s *Steering) comparePaths(now mesh.Time, group *selector.Group) {
	faulty, sla, fault := group.Paths[0].Estimate, group.Policy.SLA, group.LocateFault()
	for index := range group.Paths {
		path := &group.Paths[index]
		if index > 0 && !path.IsReady(now) {
			continue
		}
		if index > 0 && group.IsDrainOverdue(now) { // Any path is better than one that is about to be unplugged.
			path.Comparison = estimator.ComparisonUnaffected
			continue
		}
		switch monitor := s.prober.MonitorPath(path.Path); {
		case monitor == nil:
		case faulty.Mean.LossPercent > sla.LossPercent && index == 0: // A path is affected at half of the fault's loss.
			path.Comparison = monitor.Samples().CompareLoss(now, group.BreachTime, 2*sla.LossPercent, estimator.ScopeUnknown)
		case fault.IsAvoidedBy(path):
			path.Comparison = estimator.ComparisonUnaffected
		case faulty.Mean.LossPercent > sla.LossPercent:
			percent := unlikelyFaultFactor * faulty.Mean.LossPercent
			if fault.MayAffect(path) { // The mean of a new breach is too high more often than not, which would clear the path too soon.
				percent = max(faulty.Mean.LossPercent/2, faulty.Lower.LossPercent)
			}
			path.Comparison = monitor.Samples().CompareLoss(now, group.BreachTime, percent, faulty.LossScope)
		case faulty.Mean.JitterMs > units.ToMilliseconds(sla.Jitter) && faulty.Lower.LatencyMs <= units.ToMilliseconds(sla.Latency):
			path.Comparison = monitor.Samples().CompareJitter(now, faulty)
		default:
			path.Comparison = estimator.ComparisonUnaffected // One round trip shows a rise in latency.
		}
		if index > 0 && faulty.Mean.LossPercent <= sla.LossPercent && path.Comparison != estimator.ComparisonAffected {
			s.compareSiblingLoss(now, group, path)
		}
	}
}

// siblingLossShare lengthens the test for a sibling's loss, because a lasting breach repeats it until chance passes it.
const siblingLossShare = 0.25

// compareSiblingLoss makes a metered or relayed path, which has few samples, show that it lacks the loss of another path on one of its uplinks.
func (s *Steering) compareSiblingLoss(now mesh.Time, group *selector.Group, path *selector.PathState) {
	percent := group.FindSiblingLoss(path)
	if percent == 0 {
		return
	}
	samples := s.prober.MonitorPath(path.Path).Samples()
	if result := samples.CompareLoss(now, group.BreachTime, siblingLossShare*percent, estimator.ScopeUnknown); result != estimator.ComparisonUnaffected {
		path.Comparison, path.HasLossySibling = result, true
	}
}
