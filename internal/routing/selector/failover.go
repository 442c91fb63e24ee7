package selector

import (
	"cmp"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

const (
	// maxMovesPerTick bounds the flows that are moved one by one between two ticks, so that probing never stalls.
	maxMovesPerTick = 100_000
	// maxEvacuationTime is how long after its path may have failed a flow leaves, however congested
	// the alternatives are. It leaves the binding half a second of the 3 s that a failover may take.
	maxEvacuationTime = 2500 * time.Millisecond
	// searchDelay is how long flows that are not critical wait for a silent site before metered and relayed paths are sought.
	// A search costs dozens of packets, and a spike in delay would start one for every site in use.
	searchDelay = 500 * time.Millisecond
	// siteSearchTimeout is how long a search for metered and relayed paths may take.
	siteSearchTimeout = 700 * time.Millisecond
)

// failureState tracks one episode in which a path in use does not answer. The zero value means none.
type failureState struct {
	isListed      bool      // in Selector.failing
	suspicionTime mesh.Time // when the episode began
	reachableTime mesh.Time // when another path to the site was last usable, or suspicionTime
	searchTime    mesh.Time // when the search for metered and relayed paths began
	answerTime    mesh.Time // the AnswerTime of the first other path to the site that answered
}

func (s *Selector) markFailing(u *usage) {
	if !u.failure.isListed {
		u.failure.isListed = true
		s.failing = append(s.failing, u)
	}
}

// failOver handles the paths that are down or being checked, critical flows first.
func (s *Selector) failOver(now mesh.Time) {
	s.failing = slices.DeleteFunc(s.failing, func(u *usage) bool {
		if len(u.groups) == 0 || u.isAlive() && !u.monitor.IsChecking() {
			u.failure = failureState{}
		} else if u.failure.suspicionTime == 0 {
			u.failure.suspicionTime, u.failure.reachableTime = now, now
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

// failOverGroup looks for the next path of group while its own is being checked, and moves it on a verdict.
func (s *Selector) failOverGroup(now mesh.Time, u *usage, group *flow.Group) {
	// A path that the inventory no longer has counts as one whose uplink is down.
	hasVerdict, isUplinkDown := true, true
	if u.monitor != nil {
		hasVerdict = u.monitor.State() >= probe.StateDown
		isUplinkDown, _ = s.prober.FindUplinkStatus(u.monitor)
		if u.monitor.State() != probe.StateFailed {
			s.prober.Check(now, u.monitor)
		}
	}
	isOverdue := hasVerdict || u.monitor.IsOverdue(now)
	if !isOverdue && !group.Policy.IsCritical() {
		return
	}
	// Unless the cause is known to be one uplink, it may affect the alternatives too, so they need a new proof.
	minProofTime := u.failure.suspicionTime
	if isUplinkDown {
		minProofTime = 0
	}
	ranked, isWaiting := s.rankReplacements(now, u, group, minProofTime, isOverdue)
	if u.failure.answerTime == 0 && len(ranked.candidates) > 0 && ranked.candidates[0].monitor.Path.Site == u.path.Site {
		u.failure.answerTime = ranked.candidates[0].monitor.AnswerTime()
	}
	switch {
	case !hasVerdict:
	case len(ranked.candidates) == 0:
		s.moveToDefaultPath(now, u, group)
	case u.monitor != nil && !s.prober.ConfirmVerdict(now, u.monitor) && !isUplinkDown:
	case !isUplinkDown && u.monitor.State() == probe.StateDown && now.Sub(u.failure.answerTime) < u.monitor.VerdictTimeout(now):
		// A peer that was stalled or busy answers one uplink after another, so the answer on this path may follow.
		s.deadline = min(s.deadline, u.failure.answerTime.Add(u.monitor.VerdictTimeout(now)))
	case u.isEvacuationLate(now) || !u.failure.expectsBetterPath(now, &ranked, group.Policy, isWaiting):
		s.evacuateGroup(now, u, group, ranked)
	}
}

// rankReplacements ranks the paths that could replace the one of u, and reports whether more answers are expected.
// If isOverdue is true and no measured path will do, it searches for others.
func (s *Selector) rankReplacements(now mesh.Time, u *usage, group *flow.Group, minProofTime mesh.Time, isOverdue bool) (ranked ranking, isWaiting bool) {
	sites := []mesh.SiteID{u.path.Site}
	ranked = s.rankPaths(now, sites, group.Policy, minProofTime)
	if len(ranked.candidates) > 0 {
		u.failure.reachableTime = now
	}
	isWaiting = ranked.hasUnproven && s.checkUnproven(now, sites, group.Policy, minProofTime)
	isSearchDue := isOverdue && (group.Policy.IsCritical() || len(ranked.candidates) > 0 || now.Sub(u.failure.suspicionTime) >= searchDelay)
	if !isSearchDue || ranked.isSatisfactory() || isWaiting && u.failure.searchTime == 0 {
		return ranked, isWaiting
	}
	u.failure.searchTime = cmp.Or(u.failure.searchTime, now)
	s.restartExploration(u.path.Site, group.Policy, u.failure.searchTime)
	s.explore(now, sites, group.Policy, true)
	if len(ranked.candidates) == 0 && group.Destination.Service != 0 {
		return s.rankOtherSites(now, u, group, minProofTime)
	}
	return ranked, isWaiting
}

// expectsBetterPath reports whether flows should wait for more answers, because a move binds them for the dwell time.
func (f *failureState) expectsBetterPath(now mesh.Time, ranked *ranking, flowPolicy *policy.Policy, isWaiting bool) bool {
	isBestFallback := isFallback(ranked.candidates[0].monitor)
	if ranked.isSatisfactory() {
		return isWaiting && isBestFallback && now.Sub(f.suspicionTime) < 2*betterPathTimeout
	}
	if f.searchTime == 0 {
		return isWaiting
	}
	// A search rarely beats an unmetered tunnel, so critical flows do not wait for it.
	return now.Sub(f.searchTime) < siteSearchTimeout && (isBestFallback || !flowPolicy.IsCritical())
}

// rankOtherSites ranks the paths to the other sites of the group's service, and reports whether more answers are expected.
// Moving there resets the flows' connections, so the ranking is empty until the service's failover delay has passed.
func (s *Selector) rankOtherSites(now mesh.Time, u *usage, group *flow.Group, minProofTime mesh.Time) (ranked ranking, isWaiting bool) {
	sites := slices.DeleteFunc(slices.Clone(s.listServingSites(now, group.Destination)), func(site mesh.SiteID) bool { return site == u.path.Site })
	isWaiting = s.checkUnproven(now, sites, group.Policy, minProofTime)
	if s.prober.ProbingDuration(now, u.failure.reachableTime) < s.config.Service(group.Destination.Service).FailoverDelay {
		return ranking{}, true
	}
	ranked = s.rankPaths(now, sites, group.Policy, minProofTime)
	if len(ranked.candidates) == 0 && !isWaiting {
		s.explore(now, sites, group.Policy, true)
	}
	return ranked, isWaiting
}

// isEvacuationLate reports whether the path may have delivered nothing for maxEvacuationTime.
func (u *usage) isEvacuationLate(now mesh.Time) bool {
	if u.monitor == nil {
		return true
	}
	onsetTime := u.monitor.AnswerTime()
	if u.monitor.LastArrivalTime() >= u.failure.suspicionTime { // Only the outbound direction has failed.
		onsetTime = u.monitor.ProofTime()
	}
	return now.Sub(onsetTime) >= maxEvacuationTime
}

// evacuateGroup moves the flows of group to ranked paths: all if the path has failed, and otherwise those outside their dwell time.
func (s *Selector) evacuateGroup(now mesh.Time, u *usage, group *flow.Group, ranked ranking) {
	isLate, hasFailed := u.isEvacuationLate(now), u.monitor == nil || u.monitor.State() == probe.StateFailed
	probability := s.computeExitProbability(group, s.computeEvacuationTime(now, u, group.Policy))
	s.moveFlows(now, group, ranked, mesh.ReasonPathFailed, probability)
	if group.Len() == 0 || !isLate && !hasFailed {
		return
	}
	target := s.choosePath(ranked.candidates, group.Policy, spreadEvenly)
	decision := target.decide(now, mesh.ReasonPathFailed, ranked.oldestTime)
	switch {
	case !hasFailed:
		s.table.MoveMovable(now, group, decision)
	case isLate || s.random.Float64() < probability && admits(target, group.Policy, mesh.ReasonPathFailed):
		s.table.MoveGroup(now, group, decision)
	}
}

// computeEvacuationTime returns within how long from now the flows of flowPolicy are to leave the dead path of u.
func (s *Selector) computeEvacuationTime(now mesh.Time, u *usage, flowPolicy *policy.Policy) time.Duration {
	if u.monitor == nil {
		return 0
	}
	// The failure of a branch's uplink displaces too few flows to overload anything.
	peer := u.monitor.Peer
	if isUplinkDown, _ := s.prober.FindUplinkStatus(u.monitor); isUplinkDown && (!peer.IsRelay || peer.Uplinks.Down == 0) {
		return 0
	}
	return computeExitPeriod(flowPolicy, failureExitStep) - now.Sub(min(u.monitor.LastArrivalTime(), u.failure.suspicionTime))
}

// moveToDefaultPath moves the flows of group to the default path once none of their paths has answered for a whole window (P4).
func (s *Selector) moveToDefaultPath(now mesh.Time, u *usage, group *flow.Group) {
	silenceStartTime := u.failure.suspicionTime
	if peer := s.prober.FindPeer(u.path.Site); peer != nil {
		silenceStartTime = max(silenceStartTime, peer.LastProofTime())
	}
	if s.prober.ProbingDuration(now, silenceStartTime) < mesh.MaxMeasurementAge {
		return
	}
	if path, ok := s.findDefaultTunnel([]mesh.SiteID{u.path.Site}, group.Policy); ok && path != u.path {
		s.table.MoveGroup(now, group, mesh.Decision{Path: path, Reason: mesh.ReasonDefaultPath})
	}
}
