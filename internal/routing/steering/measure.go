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

// This file starts the measurements that plans ask for. Those that a promise or an operator's command needs always run.
// The others run only during an attempt (backoff.go).

const (
	// The search of a failover is optional for the timeout of the silent path, within these bounds. They cover the stall of a host.
	minEarlyFailoverDuration = 500 * time.Millisecond
	maxEarlyFailoverDuration = 800 * time.Millisecond
	// minFailoverReserve is the last time before the deadline of that path, which a search and a test need. A slow path needs two timeouts.
	minFailoverReserve = 1200 * time.Millisecond
)

// measurementRequest is a plan with the flows for which it asks for measurements.
type measurementRequest struct {
	plan       *selector.Plan
	flowPolicy *policy.Policy
	// sites are those to which plan.Search applies.
	sites []mesh.SiteID
	// current is the path that the flows have or get. It is nil for a new flow without one.
	current *selector.PathState
	// outageTime is since when current has not been up, or 0.
	outageTime mesh.Time
	// isLocalUplinkSilent is true if nothing answers on the local uplink of current.
	isLocalUplinkSilent bool

	// What requestMeasurements has started.
	hasSearched, hasBoosted bool
}

// isEarlyFailover reports whether the current path may yet turn out to have lost a packet, or its site to have stalled.
func (r *measurementRequest) isEarlyFailover(now mesh.Time) bool {
	if r.outageTime == 0 || r.current.Liveness == selector.LivenessFailed || r.current.Liveness == selector.LivenessDown && r.isLocalUplinkSilent {
		return false
	}
	if r.isChanceMiss() && !r.current.IsOverdue && r.current.Timeout <= maxEarlyFailoverDuration {
		return true
	}
	hasAlternative := r.current.Liveness == selector.LivenessSuspect && len(r.plan.Targets) > 0
	isBrief := now.Sub(r.outageTime) < min(max(r.current.Timeout, minEarlyFailoverDuration), maxEarlyFailoverDuration)
	return (hasAlternative || isBrief) && r.current.FailureDeadline.Sub(now) > max(minFailoverReserve, 2*r.current.Timeout)
}

// isChanceMiss reports whether the current path is only suspect, and so lossy that it often is.
func (r *measurementRequest) isChanceMiss() bool {
	return r.current.Liveness == selector.LivenessSuspect && r.current.Estimate.Lower.LossPercent > probe.FrequentLossPercent
}

// isImprovement reports whether the flows may keep the current path, so that only its quality calls for another.
func (r *measurementRequest) isImprovement() bool {
	return r.current != nil && !r.current.IsDrained && r.current.IsPermittedBy(r.flowPolicy) && r.plan.Search != selector.SearchUndrained
}

// getNeed returns the need of the search. A failover that has found a path to its site only lacks one within the SLA.
func (r *measurementRequest) getNeed() selector.Search {
	plan := r.plan
	switch {
	case plan.Search == selector.SearchBetter && r.current != nil && r.current.Estimate.LossScope.IsUplink() &&
		r.current.Estimate.Lower.LossPercent > probe.FrequentLossPercent:
		return selector.SearchOtherUplink
	case plan.Search < selector.SearchBlocked || plan.SearchesOtherSites || r.outageTime == 0:
		return plan.Search
	case len(plan.Targets) == 0 || plan.Targets[0].Path.Site != r.current.Path.Site || plan.Targets[0].IsDrained:
		return plan.Search
	case r.flowPolicy.IsCritical():
		return selector.SearchDetour
	}
	return selector.SearchBetter
}

// requestGroupMeasurements is requestMeasurements for the plan of a group on the path of u, whose state is current.
func (s *Steering) requestGroupMeasurements(now mesh.Time, plan *selector.Plan, u *pathInUse, group *flow.Group, current *selector.PathState) {
	if plan.RetryTime > now {
		u.retryTime = min(u.retryTime, plan.RetryTime)
	}
	if plan.RetestsCurrent && u.monitor != nil {
		s.prober.Retest(now, u.monitor)
	}
	if plan.CapacityTest != nil {
		s.testCapacity(now, group, plan.CapacityTest)
	}
	if plan.RetestsSite {
		s.prober.RetestPeer(now, s.prober.FindPeer(u.path.Site))
	}
	if plan.Confirmation != nil {
		if monitor := s.prober.MonitorPath(plan.Confirmation.Path); monitor != nil {
			s.prober.ConfirmFailure(now, monitor)
		}
	}
	request := measurementRequest{plan: plan, flowPolicy: group.Policy, current: current, outageTime: u.timers.StartTime}
	request.isLocalUplinkSilent = u.monitor == nil || s.prober.GetGroupStatus(u.monitor).IsLocalSilent
	if plan.Search != selector.SearchNone {
		request.sites = s.listSearchedSites(plan, u, group)
	}
	if plan.Search >= selector.SearchBlocked {
		s.searcher.restartSearch(u.path.Site, group.Policy, u.timers.SearchTime)
		u.needsUnreportedLegs = u.needsUnreportedLegs || plan.Search == selector.SearchUnreported
		if u.needsUnreportedLegs {
			plan.Search = selector.SearchUnreported
		}
	}
	s.requestMeasurements(now, &request)
	if request.hasSearched || u.timers.SearchTime == 0 {
		u.needsUnreportedLegs = false
	}
	if request.hasSearched || request.hasBoosted || len(plan.Tests) > 0 || plan.Reason != mesh.ReasonPending {
		u.activityTime = now
	}
}

func (s *Steering) listSearchedSites(plan *selector.Plan, u *pathInUse, group *flow.Group) []mesh.SiteID {
	destination := mesh.Destination{Site: u.path.Site, Service: group.Destination.Service}
	if plan.SearchesOtherSites {
		destination = group.Destination
	}
	sites := s.listSites(destination)
	if !slices.Contains(sites, u.path.Site) { // An edit has removed it from the service, but it may be the only site that answers.
		sites = append(slices.Clip(sites), u.path.Site)
	}
	return sites
}

// requestMeasurements starts the tests, the boosts and the search that the plan of request asks for.
func (s *Steering) requestMeasurements(now mesh.Time, request *measurementRequest) {
	plan := request.plan
	for _, path := range plan.Tests {
		if s.mayTest(now, request, path) {
			s.RequestRoundTrip(now, path.Path)
		}
	}
	for _, path := range plan.Boosts {
		s.boostComparedPath(now, request, path)
	}
	if plan.Search != selector.SearchNone {
		for _, site := range request.sites {
			if s.maySearch(now, request, site) {
				s.searcher.searchPaths(now, site, request.flowPolicy, request.getNeed())
				request.hasSearched = true
			}
		}
	}
	if plan.RetryTime > now {
		s.deadline = min(s.deadline, plan.RetryTime)
	}
	s.recordResult(now, request)
}

// boostComparedPath samples path faster. A free tunnel without a lost packet needs no attempt, because its comparison ends in a move.
func (s *Steering) boostComparedPath(now mesh.Time, request *measurementRequest, path *selector.PathState) {
	monitor := s.prober.MonitorPath(path.Path)
	isClean := path != request.current && !monitor.IsFallback() && path.Estimate.Upper.LossPercent == 0 &&
		request.flowPolicy.SLA.IsMetBy(&path.Estimate.Upper)
	if !isClean && request.isImprovement() && !s.requestAttempt(now, path.Path.Site, getImprovementPurpose(request.flowPolicy), request.current) {
		return
	}
	request.hasBoosted = true
	duration := request.plan.BoostDuration
	needsBurst := path.Comparison == estimator.ComparisonUnknown && duration == 0 && !isLossKnown(path) ||
		path == request.current && duration == 0 && isHeavyLossUncertain(path)
	if needsBurst && (request.flowPolicy.IsCritical() || path.MeteredCount == 0) {
		s.prober.BoostRate(now, monitor, probe.RateBurst, 0)
	} else {
		s.prober.BoostRate(now, monitor, probe.RateIntense, duration)
	}
}

// mayTest reports whether to test path. During an early failover, a free tunnel needs an attempt only until the current path is overdue.
func (s *Steering) mayTest(now mesh.Time, request *measurementRequest, path *selector.PathState) bool {
	if path == request.current || path.IsTesting || !request.isEarlyFailover(now) {
		return true
	}
	isFree := path.MeteredCount == 0 && !path.Path.IsRelayed()
	isOverdue := request.current.IsOverdue || request.current.Liveness >= selector.LivenessDown
	return isFree && isOverdue || s.inUseByPath[path.Path].carriesCopies() || s.requestEarlyFailover(now, request, path.Path.Site)
}

// requestEarlyFailover is requestAttempt for purposeEarlyFailover. A single miss on a lossy path is no reason for one.
func (s *Steering) requestEarlyFailover(now mesh.Time, request *measurementRequest, site mesh.SiteID) bool {
	return !request.isChanceMiss() && s.requestAttempt(now, site, purposeEarlyFailover, request.current)
}

func (s *Steering) maySearch(now mesh.Time, request *measurementRequest, site mesh.SiteID) bool {
	if request.plan.Search >= selector.SearchBlocked {
		if request.getNeed() < selector.SearchBlocked && s.prober.IsLate(now, site) {
			return false // The flows have found a path, and no relay avoids the lateness of their site.
		}
		return !request.isEarlyFailover(now) || s.requestEarlyFailover(now, request, site)
	}
	return !request.isImprovement() || s.requestAttempt(now, site, getImprovementPurpose(request.flowPolicy), request.current)
}

func (s *Steering) requestAttempt(now mesh.Time, id mesh.SiteID, purpose searchPurpose, current *selector.PathState) bool {
	site := s.config.Site(id)
	if site == nil || s.prober.IsLate(now, id) { // No path avoids a host that runs late, and every measurement makes it later.
		return false
	}
	return s.backoff.requestAttempt(now, attemptKey{site: id, purpose: purpose}, site.RegionID, current.Estimate)
}

// recordResult ends the backoff for a site to which the plan of request has found a better path.
func (s *Steering) recordResult(now mesh.Time, request *measurementRequest) {
	plan := request.plan
	if len(plan.Targets) == 0 || plan.IsTentative {
		return
	}
	target, purpose := &plan.Targets[0], getImprovementPurpose(request.flowPolicy)
	switch plan.Reason {
	case mesh.ReasonPathFailed:
		if request.isEarlyFailover(now) { // Flows also leave a site that has only stalled.
			return
		}
		purpose = purposeEarlyFailover
	case mesh.ReasonSLABreach, mesh.ReasonLowerCost:
		if target.Tier >= selector.TierBad {
			return
		}
	case mesh.ReasonWithinSLA: // A new flow on a free tunnel owes nothing to a search.
		if target.MeteredCount == 0 && !target.Path.IsRelayed() {
			return
		}
	default:
		return
	}
	s.backoff.recordSuccess(now, attemptKey{site: target.Path.Site, purpose: purpose})
}

func getImprovementPurpose(flowPolicy *policy.Policy) searchPurpose {
	if flowPolicy.IsCritical() {
		return purposeBetterCriticalPath
	}
	return purposeBetterPath
}
