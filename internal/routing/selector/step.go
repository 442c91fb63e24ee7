package selector

import "pathmesh.example/pathmesh/internal/mesh"

// Step decides all that the flows of group do next, and returns their path's new timers. DrawMove turns the plan into decisions.
func (p *Planner) Step(now mesh.Time, group Group) (Timers, *Plan) {
	plan, liveness := p.startPlan(), group.getCurrent().Liveness
	group.watchSaturation(now)
	if liveness == LivenessUp {
		group.Outage = Outage{}
	} else {
		watchOutage(now, &group, plan)
	}
	plan.CancelsMove = liveness == LivenessUp && group.isLeavingSilentSite()
	if plan.CancelsMove || p.planPairAction(now, &group, plan) {
		return group.Timers, plan
	}
	if liveness == LivenessUp || liveness == LivenessSuspect {
		p.planDeparture(now, &group, plan)
	}
	if liveness != LivenessUp && plan.Reason == mesh.ReasonPending {
		p.planOutage(now, &group, plan)
		p.anticipateDemand(now, &group, plan)
	}
	if plan.Reason == mesh.ReasonPending {
		p.planSecondPath(now, &group, plan)
	}
	// Flows with a pending move to one of the targets have had their turn, and another target would cost a round trip.
	if pending := plan.findTarget(group.PendingMove.Path, group.IsMoveTentative); pending != nil && plan.Reason != mesh.ReasonPending {
		plan.Targets, plan.Share, plan.IsForced = pending, 1, true
	}
	return group.Timers, plan
}

// IsSettled reports whether Step would do nothing. It needs only the paths that the flows of group have.
func (p *Planner) IsSettled(now mesh.Time, group *Group) bool {
	current := group.getCurrent()
	if group.IsReviewDue || group.hasFaultTimer() || group.PendingMove.Path.Site != 0 || group.Service != nil && group.Service.IsWithdrawn ||
		current.Liveness != LivenessUp || isCongested(current, group.Policy) || group.MayHaveSecondPath && IsAtRisk(current, group.Policy) {
		return false
	}
	second := group.findPath(group.Second.Path)
	if second == nil {
		return true
	}
	action, _ := p.reviewPair(now, group, second)
	return action == pairKeep && (second.Liveness < LivenessDown || second.Liveness == LivenessFailed && group.Second.IsPaused)
}

// planDeparture plans for flows whose path delivers.
func (p *Planner) planDeparture(now mesh.Time, group *Group, plan *Plan) {
	second := group.findPath(group.Second.Path)
	// The failure of either path permits a change (P5), so flows with a dead second path can leave a brownout.
	hasFailedSecond := second != nil && second.Liveness == LivenessFailed && group.BreachTime != 0 && group.IsDwelling
	isBlocked := p.watchForbiddenPath(now, group, plan)
	if group.getCurrent().Estimate.SampleCount == 0 || group.IsDwelling && !hasFailedSecond {
		return
	}
	if isWithdrawn := group.Service != nil && group.Service.IsWithdrawn; isWithdrawn || isBlocked && !group.IsDwelling {
		if p.planWithdrawal(now, group, plan); !isWithdrawn && plan.Reason != mesh.ReasonPending {
			plan.Reason, plan.IsForced = mesh.ReasonPolicyChange, true
		}
		// While no other site answers, the flows still leave a path in breach for another to their own site.
		if !plan.SearchesOtherSites || group.BreachTime == 0 {
			return
		}
	}
	defer func(search Search) { plan.Search = max(plan.Search, search) }(plan.Search)
	if p.strategy == StrategyDefault && group.needsWiderPath(now) {
		if p.planWiderPath(now, group, plan); plan.MovesFastestFlow {
			return
		}
	}
	p.planReview(now, group, plan)
	if hasFailedSecond && len(plan.Targets)+len(plan.Boosts) > 0 {
		plan.Confirmation = second
	}
	switch {
	case plan.Reason == mesh.ReasonPending:
		plan.Targets = nil
	case hasFailedSecond:
		plan.Reason, plan.OverridesDwell = mesh.ReasonPathFailed, true
	case group.ExitTime == 0 && group.BreachTime != 0 && !group.Policy.IsCritical():
		group.ExitTime = now
	}
}

// watchForbiddenPath searches for a permitted path to the site of a service's flows whose own path is forbidden.
// It reports whether none has answered for so long that the site counts as unreachable.
func (p *Planner) watchForbiddenPath(now mesh.Time, group *Group, plan *Plan) bool {
	if group.BreachTime == 0 {
		group.BlockedTime = 0
	}
	if group.Service == nil || group.BreachTime == 0 || group.getCurrent().IsPermittedBy(group.Policy) {
		return false
	}
	if len(p.Rank(now, group.listAlternatives(), group.Policy)) > 0 {
		group.BlockedTime = 0
		return false
	}
	if group.BlockedTime < group.BreachTime {
		group.BlockedTime = now
	}
	plan.Search = SearchBlocked
	return group.getProbedTime(now, group.BlockedTime) >= group.Service.FailoverDelay+mesh.MaxFailoverTime
}

// DrawMove returns the decision for one flow, or for all, of the group for which Step returned plan. The
// plan must have a reason, and may gain tests. ok is false if the flow stays after all.
func (p *Planner) DrawMove(now mesh.Time, group *Group, plan *Plan) (decision mesh.Decision, ok bool) {
	if len(plan.Targets) == 0 {
		return plan.fixedDecision, true
	}
	target, ok := p.ChooseTarget(plan, group.Policy)
	decision = plan.Decide(now, target)
	if !ok || !group.MayHaveSecondPath {
		return decision, ok
	}
	pair, current, second := group.newPair(target.PathState), group.getCurrent(), group.findPath(group.Second.Path)
	if !group.isAtOwnSite(target.Path) {
		pair.Paths = group.Service.OtherPaths
	}
	choice, pending := p.chooseSecond(now, &pair, plan), group.findPath(group.PendingMove.Second.Path)
	switch isPending := group.isLeaving() && group.PendingMove.Path == target.Path; {
	case isPending && (!group.PendingMove.Second.Exists() || pending == current):
		decision.Second = group.PendingMove.Second
	case isPending && pending != nil && pending.IsReady(now):
		secondChoice{p.Evaluate(pending, group.Policy), choice.oldestTime}.attach(now, &decision)
	// Copies that make up for a breach are given up only for a pair that is worth a dwell time.
	case plan.Reason == mesh.ReasonSLABreach && !p.isWorthChanging(&pair, nil, choice) &&
		group.Second.IsActive() && (pair.isCovered(second) || second.Liveness == LivenessSuspect):
		return decision, false
	case pair.keepsSilentPath(now, current, choice):
		decision.Second.Path = current.Path
	case choice.PathState != nil:
		choice.attach(now, &decision)
	// The flows can return to a paused path within their dwell time, and its failure permits another change.
	case plan.Reason == mesh.ReasonPathFailed && target.Path.Site == current.Path.Site && pair.mayKeep(current):
		decision.Second = mesh.SecondPath{Path: current.Path, IsPaused: true}
	}
	return decision, true
}
