package steering

import (
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

const (
	// minBulkMoveCount is the group size from which flows that all leave at once share one decision, which is much cheaper.
	minBulkMoveCount = 8
	// boostDuration is how long one plan's request for more samples lasts.
	boostDuration = 300 * time.Millisecond
)

// requestSamples starts the tests, the boosts and the search for paths to sites that plan asks for.
func (s *Steering) requestSamples(now mesh.Time, plan *selector.Plan, sites []mesh.SiteID, flowPolicy *policy.Policy) {
	for _, path := range plan.Tests {
		s.prober.Test(now, s.prober.MonitorPath(path.Path))
	}
	for _, path := range plan.Boosts {
		if monitor := s.prober.MonitorPath(path.Path); flowPolicy.IsCritical() && path.Comparison == estimator.ComparisonUnknown {
			s.prober.BoostRate(now, monitor, probe.RateBurst, 0)
		} else {
			s.prober.BoostRate(now, monitor, probe.RateIntense, 0)
		}
	}
	if plan.Search != selector.SearchNone {
		for _, site := range sites {
			s.searchPaths(now, site, flowPolicy, plan.Search == selector.SearchBlocked)
		}
	}
	if plan.RetryTime > now {
		s.deadline = min(s.deadline, plan.RetryTime)
	}
}

func (s *Steering) boostPath(now mesh.Time, monitor *probe.Monitor, isCritical bool) {
	rate := probe.RateFast
	if isCritical {
		rate = probe.RateIntense
	}
	s.prober.BoostRate(now, monitor, rate, boostDuration)
}

// moveFlows makes the moves of plan.
func (s *Steering) moveFlows(now mesh.Time, plan *selector.Plan, group *flow.Group) {
	if plan.Reason == mesh.ReasonPending || plan.Share == 0 {
		return
	}
	if plan.Share == 1 && group.Len() >= minBulkMoveCount {
		if target, ok := s.planner.ChooseTarget(plan, group.Policy); ok {
			s.moveBudget -= group.Len()
			s.table.MoveMovable(now, group, s.decideMove(now, plan, target, group))
		}
	} else {
		s.moveEachFlow(now, plan, group)
	}
	if !plan.OverridesDwell || group.Len() == 0 || s.random.Float64() >= plan.Share {
		return
	}
	if target, ok := s.planner.ChooseTarget(plan, group.Policy); ok {
		s.table.MoveGroup(now, group, s.decideMove(now, plan, target, group))
	}
}

func (s *Steering) moveEachFlow(now mesh.Time, plan *selector.Plan, group *flow.Group) {
	for movable := range group.Movable(now) {
		s.moveBudget--
		if s.random.Float64() >= plan.Share {
			continue
		}
		if target, ok := s.planner.ChooseTarget(plan, group.Policy); ok {
			s.table.Move(now, movable, s.decideMove(now, plan, target, group))
		}
	}
}
