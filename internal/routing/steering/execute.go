package steering

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// stepGroups executes the selector's next step for each of groups, which are on the path of u, that isSelected accepts.
func (s *Steering) stepGroups(now mesh.Time, u *pathInUse, groups []*flow.Group, isReviewDue bool, isSelected func(*flow.Group) bool) {
	s.groups = append(s.groups[:0], groups...)
	for _, group := range s.groups {
		if !isSelected(group) {
			continue
		}
		s.searchServingSites(now, group)
		summary := s.describeGroup(now, u, group, group.Policy)
		if summary.IsReviewDue = isReviewDue; s.planner.IsSettled(now, &summary) {
			continue
		}
		described := summary // This copy escapes to the heap, which a settled group must not pay for.
		s.describeAlternatives(now, u, group, &described)
		s.describeGrants(now, &described)
		var plan *selector.Plan
		u.timers, plan = s.planner.Step(now, described)
		if plan.Reason == mesh.ReasonDefaultPath {
			s.recordSilentSite(u.path.Site, max(u.timers.ReachableTime, described.Site.LastRoundTripTime))
		}
		if !s.moveGroup(now, plan, group, &described) {
			s.requestGrant(now, plan, group)
		}
		s.requestGroupMeasurements(now, plan, u, group, &described.Paths[0])
	}
}

// moveGroup starts the move of plan, and reports whether it is the group's turn.
func (s *Steering) moveGroup(now mesh.Time, plan *selector.Plan, group *flow.Group, described *selector.Group) bool {
	switch {
	case plan.CancelsMove:
		s.cancelMove(group)
		return false
	case plan.Reason == mesh.ReasonPending || plan.Share == 0:
		return false
	case plan.IsTentative || plan.IsUrgent:
	case plan.MovesFastestFlow && s.pendingMoves.isOtherGroupLeaving(group): // The path may no longer be full afterwards.
		return false
	case plan.MovesFastestFlow && s.splitFastestFlow(now, group):
		return false
	case group.IsDwelling(now) && !plan.OverridesDwell || plan.Share < 1 && !s.isInShare(plan, group):
		return false
	}
	decision, ok := s.planner.DrawMove(now, described, plan)
	if ok {
		s.requestMove(now, group, decision, plan)
	}
	return ok
}
