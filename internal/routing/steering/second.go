package steering

import (
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// AddSecondPath implements flow.Selector.
func (s *Steering) AddSecondPath(now mesh.Time, decision mesh.Decision, flowPolicy *policy.Policy) mesh.Decision {
	if !s.hasRedundancy(flowPolicy) {
		return decision
	}
	first := s.describeMonitor(now, s.prober.MonitorPath(decision.Path))
	plan := s.planSecondPath(now, &selector.Pair{Policy: flowPolicy, First: &first})
	if len(plan.Targets) == 0 {
		return decision
	}
	return attachSecondPath(now, decision, plan)
}

func (s *Steering) hasRedundancy(flowPolicy *policy.Policy) bool {
	return s.copyBudget.acceptsCopies && flowPolicy.Redundancy != policy.RedundancyNone
}

func attachSecondPath(now mesh.Time, decision mesh.Decision, plan *selector.Plan) mesh.Decision {
	decision.Second = mesh.SecondPath{Path: plan.Targets[0].Path}
	decision.MeasurementAge = max(decision.MeasurementAge, now.Sub(plan.OldestTime))
	return decision
}

// planSecondPath sets the alternatives of pair, chooses among them and starts the tests that the choice asks for.
// It has its own planner and scratch space, because it runs while the plan for the first path is being executed.
func (s *Steering) planSecondPath(now mesh.Time, pair *selector.Pair) *selector.Plan {
	site := pair.First.Path.Site
	if pair.Policy.Redundancy == policy.RedundancyAlways || selector.IsInDoubt(pair.First, pair.Policy) {
		for tunnel := range s.prober.Tunnels(s.config.Site(site)) {
			s.prober.MonitorPath(tunnel) // That sends nothing on a metered tunnel, but the plan can ask for its test.
		}
	}
	s.pairStates = s.appendPathStates(s.pairStates[:0], now, site, s.prober.MonitorPath(pair.First.Path))
	pair.Alternatives = s.pairStates
	plan := s.pairPlanner.ChooseSecond(now, pair)
	s.requestSamples(now, plan, nil, pair.Policy)
	return plan
}

// decideMove returns the decision that moves flows of group to target, with a second path if they may have one. If their
// copies already make up for a breach, it returns their present paths unless the new pair is worth a dwell time.
func (s *Steering) decideMove(now mesh.Time, plan *selector.Plan, target *selector.Candidate, group *flow.Group) mesh.Decision {
	decision := plan.Decide(now, target)
	if !group.MayHaveSecondPath() || !s.hasRedundancy(group.Policy) {
		return decision
	}
	pair := selector.Pair{Policy: group.Policy, First: target.PathState}
	secondPlan := s.planSecondPath(now, &pair)
	isGoodPair := len(secondPlan.Targets) > 0 && s.pairPlanner.IsWorthChanging(&pair, nil, &secondPlan.Targets[0])
	switch {
	case plan.Reason == mesh.ReasonSLABreach && !isGoodPair && group.Second.IsActive() &&
		pair.IsCovered(new(s.describeUsage(now, s.usagesByPath[group.Second.Path]))):
		decision.Path, decision.Second = group.Path, group.Second
	case pair.KeepsSilentPath(now, new(s.describeUsage(now, s.usagesByPath[group.Path])), secondPlan):
		decision.Second.Path = group.Path
	case len(secondPlan.Targets) > 0:
		decision = attachSecondPath(now, decision, secondPlan)
	}
	return decision
}

// reviewPairs adds, replaces, pauses, resumes and drops the second paths of the flows whose first path is that of u.
func (s *Steering) reviewPairs(now mesh.Time, u *usage) {
	if !u.needsPairReview || len(u.groups) == 0 {
		return
	}
	first, isReviewDue := s.describeUsage(now, u), s.drawReview()
	s.groups = append(s.groups[:0], u.groups...)
	for _, group := range s.groups {
		if !needsPairReview(group) || group.IsMoving() || group.Len() == 0 {
			continue
		}
		pair := selector.Pair{Policy: group.Policy, First: &first}
		var second *selector.PathState
		if group.Second.Exists() {
			second = new(s.describeUsage(now, s.usagesByPath[group.Second.Path]))
			if action, reason := s.pairPlanner.ReviewPair(now, &pair, second, group.Second.IsPaused, isReviewDue); action != selector.PairKeep {
				s.executePairAction(now, group, action, reason)
				continue
			}
			s.prepareReplacement(now, group.Policy, &first, second)
		}
		if u.monitor != nil && group.MayHaveSecondPath() && (isReviewDue || selector.IsInDoubt(&first, group.Policy)) {
			s.improveSecondPath(now, group, &pair, second)
		}
	}
}

func needsPairReview(group *flow.Group) bool {
	return group.Second.Exists() || group.MayHaveSecondPath() && group.Policy.Redundancy != policy.RedundancyNone
}

func (s *Steering) executePairAction(now mesh.Time, group *flow.Group, action selector.PairAction, reason mesh.Reason) {
	switch action {
	case selector.PairDropFirst:
		s.dropPath(now, group, group.Path, group.Second.Path, reason)
	case selector.PairDropSecond:
		s.dropPath(now, group, group.Second.Path, group.Path, reason)
	default:
		second := mesh.SecondPath{Path: group.Second.Path, IsPaused: action == selector.PairPause}
		s.table.MoveGroup(now, group, mesh.Decision{Path: group.Path, Second: second, Reason: reason})
	}
}

// prepareReplacement tests the path that would replace a silent one of a pair. Flows within
// their dwell time can take it only when that has failed, so it must be ready by then.
func (s *Steering) prepareReplacement(now mesh.Time, flowPolicy *policy.Policy, kept, silent *selector.PathState) {
	if kept.Liveness >= selector.LivenessDown {
		kept, silent = silent, kept
	}
	if silent.Liveness >= selector.LivenessDown && kept.IsReady(now) {
		s.planSecondPath(now, &selector.Pair{Policy: flowPolicy, First: kept})
	}
}

// dropPath leaves the flows of group on the kept path. If the dropped one has failed, which permits a change, another replaces it.
func (s *Steering) dropPath(now mesh.Time, group *flow.Group, dropped, kept mesh.Path, reason mesh.Reason) {
	keptState := s.describeUsage(now, s.usagesByPath[kept])
	decision := mesh.Decision{Path: kept, Reason: reason, MeasurementAge: now.Sub(keptState.Estimate.OldestTime)}
	monitor := s.usagesByPath[dropped].monitor
	if reason == mesh.ReasonPathFailed && monitor != nil && keptState.IsPermittedBy(group.Policy) && s.prober.ConfirmFailure(now, monitor) {
		pair := selector.Pair{Policy: group.Policy, First: &keptState}
		if plan := s.planSecondPath(now, &pair); len(plan.Targets) > 0 && s.pairPlanner.IsWorthChanging(&pair, nil, &plan.Targets[0]) {
			decision = attachSecondPath(now, decision, plan)
		}
	}
	s.table.MoveGroup(now, group, decision)
}

// improveSecondPath gives the flows of group that are outside their dwell time a better second path than second, which may be nil.
func (s *Steering) improveSecondPath(now mesh.Time, group *flow.Group, pair *selector.Pair, second *selector.PathState) {
	if !s.hasRedundancy(group.Policy) || !pair.First.IsReady(now) || !pair.First.IsPermittedBy(group.Policy) || !group.HasMovableFlow(now) {
		return
	}
	plan := s.planSecondPath(now, pair)
	if len(plan.Targets) == 0 || !s.pairPlanner.IsWorthChanging(pair, second, &plan.Targets[0]) {
		return
	}
	decision := attachSecondPath(now, mesh.Decision{Path: group.Path, Reason: mesh.ReasonWithinSLA}, plan)
	for movable := range group.Movable(now) {
		if s.moveBudget <= 0 || s.getLocalCopyState(decision.Second.Path.Local) == mesh.CopiesFull {
			return
		}
		s.moveBudget--
		s.table.Move(now, movable, decision)
	}
}

// isCoveredBySecondPath reports whether the flows of group, whose first path is that of u, need no failover.
// It tests the second path, which may have the same fault.
func (s *Steering) isCoveredBySecondPath(now mesh.Time, u *usage, group *flow.Group) bool {
	if !group.Second.IsActive() {
		return false
	}
	secondUsage := s.usagesByPath[group.Second.Path]
	second := s.describeUsage(now, secondUsage)
	if pair := (selector.Pair{Policy: group.Policy}); !pair.IsCovered(&second) {
		return false
	}
	if second.LastRoundTripTime > u.failure.startTime && second.IsReady(now) {
		s.recordAnswer(now, u, second.AnswerTime)
	} else {
		s.prober.Test(now, secondUsage.monitor)
	}
	return true
}

// testSecondPath continues the test of a second path that is down, as a failover does for a first path.
func (s *Steering) testSecondPath(now mesh.Time, u *usage) {
	if u.secondPathGroupCount > 0 && u.monitor != nil && u.monitor.State() == probe.StateDown {
		s.prober.Test(now, u.monitor)
	}
}
