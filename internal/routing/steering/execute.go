package steering

import (
	"slices"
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
		var plan *selector.Plan
		u.timers, plan = s.planner.Step(now, described)
		if plan.Reason == mesh.ReasonDefaultPath {
			s.recordSilentSite(u.path.Site, max(u.timers.ReachableTime, described.Site.LastRoundTripTime))
		}
		s.moveFlows(now, plan, group, &described)
		s.requestGroupSamples(now, plan, u, group)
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
		if s.random.Float64() >= plan.Share {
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

// requestGroupSamples is requestSamples for the plan of a group on the path of u.
func (s *Steering) requestGroupSamples(now mesh.Time, plan *selector.Plan, u *pathInUse, group *flow.Group) {
	if plan.RetryTime > now {
		u.retryTime = min(u.retryTime, plan.RetryTime)
	}
	if plan.RetestsCurrent && u.monitor != nil {
		s.prober.Retest(now, u.monitor)
	}
	if plan.RetestsSite {
		s.prober.RetestPeer(now, s.prober.FindPeer(u.path.Site))
	}
	if plan.Confirmation != nil {
		if monitor := s.prober.MonitorPath(plan.Confirmation.Path); monitor != nil {
			s.prober.ConfirmFailure(now, monitor)
		}
	}
	if plan.Search >= selector.SearchBlocked {
		s.restartSearch(u.path.Site, group.Policy, u.timers.SearchTime)
		if u.timers.SearchTime == now && s.hasSlowHomeRelay(now, u.path.Site) {
			plan.Search = selector.SearchUnreported
		}
	}
	destination := mesh.Destination{Site: u.path.Site}
	if plan.SearchesOtherSites {
		destination = group.Destination
	}
	sites := s.listSites(destination)
	if !slices.Contains(sites, u.path.Site) { // An edit has removed it from the service, but it may be the only site that answers.
		sites = append(slices.Clip(sites), u.path.Site)
	}
	s.requestSamples(now, plan, sites, group.Policy)
}

// requestSamples starts the tests, the boosts and the search for paths to sites that plan asks for.
func (s *Steering) requestSamples(now mesh.Time, plan *selector.Plan, sites []mesh.SiteID, flowPolicy *policy.Policy) {
	for _, path := range plan.Tests {
		s.RequestRoundTrip(now, path.Path)
	}
	for _, path := range plan.Boosts {
		monitor := s.prober.MonitorPath(path.Path)
		if (flowPolicy.IsCritical() || path.MeteredCount == 0) && path.Comparison == estimator.ComparisonUnknown && plan.BoostDuration == 0 {
			s.prober.BoostRate(now, monitor, probe.RateBurst, 0)
		} else {
			s.prober.BoostRate(now, monitor, probe.RateIntense, plan.BoostDuration)
		}
	}
	if plan.Search != selector.SearchNone {
		for _, site := range sites {
			s.searchPaths(now, site, flowPolicy, plan.Search)
			if plan.Search == selector.SearchUnreported {
				s.testUnreportedLegs(now, site, flowPolicy)
			}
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
