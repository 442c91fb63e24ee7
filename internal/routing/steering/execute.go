package steering

import (
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// minBulkMoveCount is the group size from which flows that all leave at once share one decision, which is much cheaper.
const minBulkMoveCount = 8

// stepGroups executes the selector's next step for each group on the path of u that isSelected accepts.
func (s *Steering) stepGroups(now mesh.Time, u *pathInUse, isReviewDue bool, isSelected func(*flow.Group) bool) {
	s.groups = append(s.groups[:0], u.groups...)
	for _, group := range s.groups {
		if group.Len() == 0 || group.IsMoving() || s.moveBudget <= 0 && !group.Policy.IsCritical() || !isSelected(group) {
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
		s.moveFlows(now, plan, group, &described)
		s.requestGrant(now, plan, group)
		s.requestGroupMeasurements(now, plan, u, group, &described.Paths[0])
	}
}

// moveFlows makes the moves of plan.
func (s *Steering) moveFlows(now mesh.Time, plan *selector.Plan, group *flow.Group, described *selector.Group) {
	moveGroup := func(kind flow.OfferKind) {
		if decision, ok := s.planner.DrawMove(now, described, plan); ok {
			s.table.OfferMove(now, group, decision, kind)
		}
	}
	switch {
	case plan.WithdrawsOffer:
		s.table.WithdrawOffer(now, group)
	case plan.Reason == mesh.ReasonPending || plan.Share == 0:
	case plan.IsTentative:
		moveGroup(flow.OfferTentative)
	case plan.MovesFastestFlow:
		if decision, ok := s.planner.DrawMove(now, described, plan); ok {
			s.table.Move(now, findFastestFlow(now, group), decision)
		}
	case plan.IsUrgent:
		moveGroup(flow.OfferUrgent)
	case plan.Share == 1 && !plan.SparesDwellingFlows && (group.Len() >= minBulkMoveCount && plan.Reason != mesh.ReasonWithinSLA || group.Offer != nil):
		moveGroup(flow.OfferNormal)
	default:
		s.moveEachFlow(now, plan, group, described)
	}
}

func (s *Steering) moveEachFlow(now mesh.Time, plan *selector.Plan, group *flow.Group, described *selector.Group) {
	flows := group.Movable(now)
	if plan.OverridesDwell && !plan.SparesDwellingFlows {
		flows = group.Flows()
	}
	for owned := range flows {
		s.moveBudget--
		if !s.isInShare(plan, owned) {
			continue
		}
		decision, ok := s.planner.DrawMove(now, described, plan)
		startsCopies := plan.Reason == mesh.ReasonWithinSLA && decision.Second.IsActive()
		if startsCopies && (s.moveBudget < 0 || s.getLocalCopyState(decision.Second.Path.Local) == mesh.CopiesFull) {
			return
		}
		if ok {
			s.table.Move(now, owned, decision)
		}
	}
}
