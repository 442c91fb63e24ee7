package selector

import (
	"cmp"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

// A site that returns for minNoticedReturn keeps the flows of its services. A path that is down is tested once in retestInterval.
const (
	minNoticedReturn = time.Second
	retestInterval   = 300 * time.Millisecond
)

// overloadLossPercent is above a radio link's own loss. A full buffer no longer grows, so only its loss shows it.
const overloadLossPercent = 1

// watchOutage starts the timers of a path that is not up, and tests it.
func watchOutage(now mesh.Time, group *Group, plan *Plan) {
	if group.StartTime == 0 {
		group.StartTime, group.StallDuration = now, group.getCurrent().StallDuration
		// A chance miss can start the outage, and the site may then deliver until the answer to the first test is due.
		group.ReachableTime = now.Add(min(group.getCurrent().Timeout, retestInterval))
	}
	if current := group.getCurrent(); current.Liveness != LivenessFailed {
		plan.Tests = append(plan.Tests, current)
	}
	// A path that is suspected again at once is never seen up, and the timers do not restart.
	if current := group.getCurrent(); current.LastRoundTripTime > group.StartTime {
		group.ReachableTime = max(group.ReachableTime, min(now, current.AnswerTime.Add(current.Timeout)))
	}
	// The path gets one more timeout when its site answers again, because whatever repaired another path may have repaired it.
	if group.Site.ReturnTime > max(group.StartTime.Add(time.Second), group.FirstAnswerTime) {
		group.FirstAnswerTime, plan.RetestsCurrent = now, true
	}
}

// planOutage plans for flows whose path is not up. In that order, they rely on their second path, take
// another path to their site, take another site of their service, or go to the default path.
func (p *Planner) planOutage(now mesh.Time, group *Group, plan *Plan) {
	current := group.getCurrent()
	if isCoveredBySecondPath(now, group, plan) {
		return
	}
	mayBeOverloaded := current.Estimate.QueueDelayMs > 0 || current.Estimate.Lower.LossPercent > overloadLossPercent
	// An overloaded cellular link explains a miss, so the search for another path waits for the test's verdict.
	if current.Liveness == LivenessSuspect && current.MeteredCount > 0 && mayBeOverloaded {
		group.ReachableTime = now
		return
	}
	p.planFailover(now, group, group.listAlternatives(), plan)
	if len(plan.Targets) > 0 {
		group.recordAnswer(now, plan.Targets[0].AnswerTime)
		plan.CancelsMove = group.isLeavingSilentSite()
	} else if group.Service != nil {
		p.planSiteChange(now, group, plan)
	}
	if plan.Search >= SearchBlocked && group.SearchTime == 0 {
		group.SearchTime = now
	}
	// Flows within their dwell time need a recent verdict. A slow path has no time for one after another path has answered,
	// nor has a search that needed several rounds.
	if group.IsDwelling && (len(plan.Targets) > 0 || current.Timeout > searchTimeout || group.awaitsRelayedAnswer(now)) {
		plan.Confirmation = current
		if second := group.findPath(group.Second.Path); second != nil && second.Liveness > current.Liveness {
			plan.Confirmation = second
		}
	}
	isBound := !plan.OverridesDwell && group.IsDwelling
	switch {
	case len(plan.Targets) == 0:
		planDefaultPath(now, group, plan)
	case plan.Reason == mesh.ReasonPending && group.Policy.IsCritical(), plan.Reason != mesh.ReasonPending && isBound:
		plan.Reason, plan.Share, plan.IsTentative = mesh.ReasonPathFailed, 1, true
	}
}

// isCoveredBySecondPath reports whether the flows of group need no failover. It tests the second path, which may have the same fault.
func isCoveredBySecondPath(now mesh.Time, group *Group, plan *Plan) bool {
	second, pair := group.findPath(group.Second.Path), group.newPair(group.getCurrent())
	// A test that waits for its budget never becomes overdue, so the second path must also have answered lately.
	if !group.Second.IsActive() || !pair.isCovered(second) || now.Sub(second.AnswerTime) >= maxCoverAnswerAge {
		return false
	}
	if second.LastRoundTripTime > group.StartTime && second.IsReady(now) {
		group.recordAnswer(now, second.AnswerTime)
	} else {
		plan.Tests = append(plan.Tests, second)
	}
	return true
}

// recordAnswer notes that another path to the site is ready, which the site answered at answerTime.
func (o *Outage) recordAnswer(now, answerTime mesh.Time) {
	o.FirstAnswerTime, o.ReachableTime = cmp.Or(o.FirstAnswerTime, answerTime), now
}

// planSiteChange moves flows to another site once theirs has been unreachable for so long that they may reset their connections.
func (p *Planner) planSiteChange(now mesh.Time, group *Group, plan *Plan) {
	current := group.getCurrent()
	if current.Liveness < LivenessDown {
		return
	}
	// A return shows only after a handshake and a round trip, for which a slow path needs more time than the promise allows for.
	delay := group.Service.FailoverDelay + max(0, retestInterval+3*min(current.Timeout, time.Second)-minNoticedReturn)
	if group.getProbedTime(now, group.ReachableTime) < delay {
		watchSite(now, group, plan)
	}
	group.ReachableTime = cmp.Or(group.Site.SilenceTime, group.ReachableTime)
	remainingTime := delay - group.getProbedTime(now, group.findUnreachableTime())
	// Paths to or through a new process need their own setup, and are tested only from then.
	remainingTime = max(remainingTime, min(delay, minNoticedReturn+searchTimeout)-now.Sub(group.Service.RestartTime))
	if group.awaitsRelayedAnswer(now) {
		remainingTime += searchTimeout
	}
	// The flows would leave a removed site even if it returned, so the delay would preserve no connection.
	if group.Service.IsSiteRemoved {
		remainingTime = 0
	}
	plan.CancelsMove = remainingTime > 0 && group.isLeavingSilentSite() && now.Add(remainingTime) > group.PendingEffectTime
	if remainingTime > searchTimeout {
		return
	}
	if group.RetestTime < group.ReachableTime {
		group.RetestTime, plan.RetestsSite = now, true
	}
	search := plan.Search
	plan.Search = SearchNone
	p.planFailover(now, group, group.Service.OtherPaths, plan)
	plan.Search, plan.SearchesOtherSites = max(search, plan.Search), plan.Search != SearchNone
	// The move needs a round trip to the new site, so it is decided that much before it may take effect.
	var leadDuration time.Duration
	if len(plan.Targets) > 0 {
		leadDuration = plan.Targets[0].Timeout
	}
	if remainingTime > leadDuration {
		plan.Reason, plan.Targets, plan.RetryTime = mesh.ReasonPending, nil, now.Add(remainingTime-leadDuration)
	} else if remainingTime > 0 {
		plan.EffectTime, plan.RetryTime = now.Add(remainingTime), now.Add(remainingTime)
	}
}

// findUnreachableTime returns since when the site of g is known to have been unreachable.
//
// Unanswered requests do not show that while the site still sends. They may only have been delayed, by up to the
// longest round trip that counts as delivery, and have been lost when the site failed after its last packet.
// A shorter failover delay bounds that doubt, because it asks for a fast change even at the risk of a needless one (bug 711).
func (g *Group) findUnreachableTime() mesh.Time {
	var arrivalTime mesh.Time
	for index := range g.Paths {
		if path := &g.Paths[index]; path.IsPermittedBy(g.Policy) {
			arrivalTime = max(arrivalTime, path.LastArrivalTime)
		}
	}
	if arrivalTime.Sub(g.ReachableTime) >= min(mesh.MaxRoundTripAge, g.Service.FailoverDelay) {
		return g.ReachableTime
	}
	return max(g.ReachableTime, arrivalTime)
}

// awaitsRelayedAnswer reports whether a relay has just reported a leg to the site, so that a path through it may be about to answer.
func (g *Group) awaitsRelayedAnswer(now mesh.Time) bool {
	return g.Site.LegTime > g.StartTime.Add(minNoticedReturn) && now.Sub(g.Site.LegTime) < searchTimeout
}

// watchSite tests the permitted paths to the site of group. Each may have delivered until its first test, and
// an untested relay until its report.
func watchSite(now mesh.Time, group *Group, plan *Plan) {
	untestedTime := group.Site.LegTime
	if group.IsLocalUplinkSilent { // That explains the missing answers, and the search must first reach the relays on another uplink.
		untestedTime = now
	}
	for index := range group.Paths {
		path := &group.Paths[index]
		if !path.IsPermittedBy(group.Policy) || index > 0 && path.isFallback() && path.Liveness >= LivenessDown {
			continue
		}
		plan.Tests = append(plan.Tests, path)
		// It may have answered and stopped between two steps, and so never have been a target.
		if path.LastRoundTripTime > group.StartTime && path.Timeout < mesh.MaxRoundTripAge {
			group.ReachableTime = max(group.ReachableTime, min(now, path.AnswerTime.Add(path.Timeout)))
		}
		if path.Liveness < LivenessDown && path.IsTesting {
			untestedTime = max(untestedTime, path.LastTestTime)
		}
	}
	group.ReachableTime = max(group.ReachableTime, min(untestedTime, group.StartTime.Add(minNoticedReturn)))
}

// planDefaultPath moves flows to the default path once none of their paths has answered for a whole window (P4).
func planDefaultPath(now mesh.Time, group *Group, plan *Plan) {
	path, stallDuration := group.Site.DefaultPath, max(0, group.getCurrent().StallDuration-group.StallDuration)
	if path.Site != 0 && path != group.getCurrent().Path &&
		group.getProbedTime(now, max(group.StartTime, group.Site.LastRoundTripTime).Add(stallDuration)) >= mesh.MaxMeasurementAge {
		plan.setDecision(mesh.Decision{Path: path, Reason: mesh.ReasonDefaultPath})
		if group.IsDwelling && plan.Confirmation == nil {
			plan.Confirmation = group.getCurrent()
		}
	}
}
