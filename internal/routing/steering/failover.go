package steering

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// failure holds the timers of one episode in which a path in use is not up. The zero value means none.
type failure struct {
	isListed        bool // in Steering.failing
	startTime       mesh.Time
	firstAnswerTime mesh.Time // see selector.Group
	searchTime      mesh.Time // see selector.Group
	retestTime      mesh.Time // when the requests that confirm the site's outage time out; 0 before they are sent
	reachableTime   mesh.Time // when another path to the site was last ready, or startTime
}

func (s *Steering) markFailing(u *usage) {
	if !u.failure.isListed {
		u.failure.isListed = true
		s.failing = append(s.failing, u)
	}
}

// failOver handles the paths in use that are not up, critical flows first.
func (s *Steering) failOver(now mesh.Time) {
	s.failing = slices.DeleteFunc(s.failing, func(u *usage) bool {
		if len(u.groups) == 0 || s.describeUsage(now, u).Liveness == selector.LivenessUp {
			u.failure = failure{}
		} else if u.failure.startTime == 0 {
			u.failure.startTime, u.failure.reachableTime = now, now
		}
		return !u.failure.isListed
	})
	for _, isCritical := range [...]bool{true, false} {
		for _, u := range s.failing {
			s.groups = append(s.groups[:0], u.groups...)
			for _, group := range s.groups {
				if group.Policy.IsCritical() == isCritical && !group.IsMoving() && (isCritical || s.moveBudget > 0) {
					s.failOverGroup(now, u, group)
				}
			}
		}
	}
}

func (s *Steering) failOverGroup(now mesh.Time, u *usage, group *flow.Group) {
	if u.monitor != nil && u.monitor.State() != probe.StateFailed {
		s.prober.Test(now, u.monitor)
	}
	s.retestAfterOutage(now, u)
	if s.isCoveredBySecondPath(now, u, group) {
		return
	}
	// Congestion explains a miss, so the search for another path waits for the test's verdict.
	if u.monitor != nil && u.monitor.State() == probe.StateAlive && s.prober.IsCongestedAndMetered(now, u.monitor) {
		u.failure.reachableTime = now
		return
	}
	plan := s.planFailover(now, u, group, []mesh.SiteID{u.path.Site})
	if len(plan.Targets) > 0 {
		s.recordAnswer(now, u, plan.Targets[0].AnswerTime)
	} else if s.mayChangeSite(now, u, group) {
		otherSites := slices.DeleteFunc(slices.Clone(s.listServingSites(now, group.Destination)), func(site mesh.SiteID) bool {
			return site == u.path.Site
		})
		plan = s.planFailover(now, u, group, otherSites)
		if plan.Reason == mesh.ReasonPathFailed && s.needsFastFailover(group) {
			plan.Share = 1 // A paced exit would take longer than the delay that the operator chose.
		}
	}
	if len(plan.Targets) == 0 {
		s.moveToDefaultPath(now, u, group)
	}
	// Flows within their dwell time keep the failure confirmed, so that they can leave as soon as another path answers.
	// That must not use up the budget with which that path is found.
	needsFailure := plan.OverridesDwell || (len(plan.Targets) > 0 || s.prober.HasSpareBudget(now)) && group.HasDwellingFlow(now)
	if u.monitor != nil && needsFailure && !s.prober.ConfirmFailure(now, u.monitor) {
		plan.OverridesDwell = false
	}
	s.moveFlows(now, plan, group)
}

// retestAfterOutage gives the path of u one more timeout when its site answers again, because whatever repaired
// another path may have repaired it.
func (s *Steering) retestAfterOutage(now mesh.Time, u *usage) {
	if u.monitor != nil && u.monitor.Peer.ReachableTime() > max(u.failure.startTime.Add(time.Second), u.failure.firstAnswerTime) {
		u.failure.firstAnswerTime = now
		s.prober.Retest(now, u.monitor)
	}
}

// recordAnswer notes that another path to the site of u is ready, which the site answered at answerTime.
func (s *Steering) recordAnswer(now mesh.Time, u *usage, answerTime mesh.Time) {
	if u.failure.firstAnswerTime == 0 {
		u.failure.firstAnswerTime = answerTime
	}
	u.failure.reachableTime, u.failure.retestTime = now, 0
}

// planFailover plans the move of group to a path to one of sites, and requests the samples that the plan needs.
func (s *Steering) planFailover(now mesh.Time, u *usage, group *flow.Group, sites []mesh.SiteID) *selector.Plan {
	current := s.describeUsage(now, u)
	described := s.describeGroup(u, &current, group)
	described.StartTime, described.FirstAnswerTime, described.SearchTime = u.failure.startTime, u.failure.firstAnswerTime, u.failure.searchTime
	described.IsLocalUplinkSilent = u.monitor != nil && s.prober.GetGroupStatus(u.monitor).IsLocalSilent
	described.Alternatives = s.describePaths(now, sites, u.monitor)
	plan := s.planner.FailOver(now, &described)
	if plan.Search != selector.SearchNone {
		if u.failure.searchTime == 0 {
			u.failure.searchTime = now
		}
		s.restartSearch(u.path.Site, group.Policy, u.failure.searchTime)
	}
	s.requestSamples(now, plan, sites, group.Policy)
	return plan
}

// mayChangeSite reports whether the site of a service's flows has been unreachable for so long that they may reset their connections.
func (s *Steering) mayChangeSite(now mesh.Time, u *usage, group *flow.Group) bool {
	service := s.config.Service(group.Destination.Service)
	if service == nil {
		return false
	}
	if s.prober.ProbingDuration(now, u.failure.reachableTime) < service.FailoverDelay {
		s.prober.WatchOutage(now, s.prober.FindPeer(u.path.Site))
		return false
	}
	// The site may have returned since the last probe. If it has restarted, its answer follows a handshake.
	if u.failure.retestTime == 0 {
		u.failure.retestTime = now.Add(2 * s.prober.RetestPeer(now, s.prober.FindPeer(u.path.Site)))
	}
	if now < u.failure.retestTime {
		s.deadline = min(s.deadline, u.failure.retestTime)
	}
	return now >= u.failure.retestTime
}

// moveToDefaultPath moves the flows of group to the default path once none of their paths has answered for a whole window (P4).
func (s *Steering) moveToDefaultPath(now mesh.Time, u *usage, group *flow.Group) {
	silenceStartTime := u.failure.startTime
	if peer := s.prober.FindPeer(u.path.Site); peer != nil {
		silenceStartTime = max(silenceStartTime, peer.LastRoundTripTime())
	}
	if s.prober.ProbingDuration(now, silenceStartTime) < mesh.MaxMeasurementAge {
		return
	}
	if path, ok := s.findDefaultTunnel([]mesh.SiteID{u.path.Site}, group.Policy); ok && path != u.path {
		s.table.MoveGroup(now, group, mesh.Decision{Path: path, Reason: mesh.ReasonDefaultPath})
	}
}
