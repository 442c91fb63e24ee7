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

// pathInUse is a path with the groups of owned flows on it.
type pathInUse struct {
	path    mesh.Path
	monitor *probe.Monitor // nil if the inventory no longer has the path
	groups  []*flow.Group  // whose first path it is

	secondPathGroupCount int

	// The summary of groups, so that a tick tests a healthy path once and not once per policy.
	isStale     bool
	strictest   policy.SLA
	hasCritical bool
	isPermitted bool // by every policy
	// everyTickGroups have a pending move, have lost their site, or have or may get a second path.
	everyTickGroups []*flow.Group

	// The strictest SLA of the flows that have used the path, for which it is watched until watchEndTime.
	watchedSLA   policy.SLA
	watchEndTime mesh.Time
	lossyTime    mesh.Time // when the watch last found it lossy

	emptyTime          mesh.Time // when the last group left
	nextActivationTime mesh.Time
	timers             selector.Timers // its BreachTime is that of strictest
	isFailing          bool            // listed in Steering.failing

	// needsUnreportedLegs keeps selector.SearchUnreported until the search of the present outage runs.
	needsUnreportedLegs bool
	activityTime        mesh.Time // when a step last moved flows or started a measurement

	// Between two ticks, a failing path is stepped only at retryTime, or if its peer's count differs from changeCount.
	retryTime   mesh.Time
	changeCount uint32
	isStepDue   bool
}

// AddGroup implements flow.Selector.
func (s *Steering) AddGroup(now mesh.Time, group *flow.Group) {
	u := s.acquirePathInUse(now, group.Path)
	u.groups = append(u.groups, group)
	s.groupCount++
	if group.Second.Exists() {
		s.acquirePathInUse(now, group.Second.Path).secondPathGroupCount++
	}
}

// acquirePathInUse returns the entry of path, to which the caller must add a group.
func (s *Steering) acquirePathInUse(now mesh.Time, path mesh.Path) *pathInUse {
	u := s.inUseByPath[path]
	if u == nil {
		u = &pathInUse{path: path}
		s.inUseByPath[path] = u
		s.pathsInUse = append(s.pathsInUse, u)
	}
	if u.isEmpty() {
		s.attachMonitor(now, u)
	}
	u.isStale = true
	return u
}

func (u *pathInUse) isEmpty() bool { return len(u.groups)+u.secondPathGroupCount == 0 }

// carriesCopies reports whether the path is the second of any flow. u may be nil.
func (u *pathInUse) carriesCopies() bool { return u != nil && u.secondPathGroupCount > 0 }

// RemoveGroup implements flow.Selector.
func (s *Steering) RemoveGroup(now mesh.Time, group *flow.Group) {
	s.cancelMove(group)
	delete(s.driftDrawCounts, group)
	s.groupCount--
	u := s.inUseByPath[group.Path]
	index := slices.Index(u.groups, group)
	u.groups, u.isStale, u.emptyTime = slices.Delete(u.groups, index, index+1), true, now
	if group.Second.Exists() {
		u = s.inUseByPath[group.Second.Path]
		u.secondPathGroupCount, u.isStale, u.emptyTime = u.secondPathGroupCount-1, true, now
	}
}

func (s *Steering) attachMonitor(now mesh.Time, u *pathInUse) {
	previous := u.monitor
	u.monitor, u.isStale = s.getMonitor(u.path), true
	if u.monitor != nil && (!u.hasCritical || u.monitor != previous) {
		s.prober.SetFlowRate(now, u.monitor, probe.RateNormal)
	}
}

// refreshPathInUse updates the summary and the probe rate of u. It releases an unused u, and then returns false.
func (s *Steering) refreshPathInUse(now mesh.Time, u *pathInUse) bool {
	if u.isEmpty() {
		return s.refreshEmptyPath(now, u)
	}
	if now >= u.nextActivationTime {
		u.nextActivationTime = now.Add(estimator.WindowDuration)
		for _, group := range u.groups {
			for _, site := range s.listSites(group.Destination) {
				s.prober.ActivatePeer(now, site, u.nextActivationTime.Add(PeerIdleTimeout))
			}
		}
	}
	if u.isStale && u.monitor != nil {
		s.summarizeGroups(u)
		rate := probe.RateNormal
		if (u.hasCritical || slices.ContainsFunc(u.groups, s.needsFastFailover)) && s.strategy != selector.StrategyConventional {
			rate = probe.RateFast
		}
		u.monitor.SetProtected(!slices.ContainsFunc(u.groups, s.needsFastProbes))
		s.prober.SetFlowRate(now, u.monitor, rate)
	}
	isStrictest := now >= u.watchEndTime || u.strictest.LossPercent <= u.watchedSLA.LossPercent
	if u.hasCritical || len(u.groups) > 0 && isStrictest {
		u.watchedSLA, u.watchEndTime = u.strictest, now.Add(estimator.WindowDuration)
	}
	return true
}

// needsFastProbes reports whether the flows of group suffer from a fault of their first path until it is detected.
func (s *Steering) needsFastProbes(group *flow.Group) bool {
	return group.Policy.IsCritical() && !group.Second.IsActive() || s.needsFastFailover(group)
}

func (s *Steering) refreshEmptyPath(now mesh.Time, u *pathInUse) bool {
	// Short flows follow each other, so a live path keeps its rate for a moment.
	isLingering := u.monitor != nil && u.monitor.State() == probe.StateAlive && now.Sub(u.emptyTime) < time.Second
	if u.monitor != nil && u.isStale && !isLingering {
		u.isStale, u.hasCritical, u.timers.BreachTime = false, false, 0
		s.prober.SetFlowRate(now, u.monitor, probe.RateNone)
	}
	if isLingering || u.monitor != nil && !u.monitor.IsRemoved() && now < u.watchEndTime {
		return true
	}
	delete(s.inUseByPath, u.path)
	return false
}

func (s *Steering) summarizeGroups(u *pathInUse) {
	u.isStale, u.hasCritical, u.isPermitted = false, false, true
	u.everyTickGroups = slices.Delete(u.everyTickGroups, 0, len(u.everyTickGroups))
	for _, group := range u.groups {
		if group.Second.Exists() || group.Policy.Redundancy != policy.RedundancyNone && group.MayHaveSecondPath() ||
			s.pendingMoves.find(group) != nil || s.hasLostSite(group) {
			u.everyTickGroups = append(u.everyTickGroups, group)
		}
	}
	if len(u.groups) == 0 {
		u.timers.BreachTime = 0
		return
	}
	u.strictest = u.groups[0].Policy.SLA
	path := describeUnmeasured(u.path, u.monitor.Attributes)
	for _, group := range u.groups {
		sla := group.Policy.SLA
		u.strictest = policy.SLA{
			Latency:     min(u.strictest.Latency, sla.Latency),
			Jitter:      min(u.strictest.Jitter, sla.Jitter),
			LossPercent: min(u.strictest.LossPercent, sla.LossPercent),
		}
		u.hasCritical = u.hasCritical || group.Policy.IsCritical()
		u.isPermitted = u.isPermitted && path.IsPermittedBy(group.Policy)
	}
}

// reviewPathInUse steps the groups on the path of u if anything may have changed for them, and samples the path faster if it is marginal.
func (s *Steering) reviewPathInUse(now mesh.Time, u *pathInUse) {
	if u.monitor != nil && u.monitor.IsSlow() && slices.ContainsFunc(u.groups, func(group *flow.Group) bool { return group.IsDwelling(now) }) {
		s.prober.PrepareVerdict(now, u.monitor)
	}
	current := s.describePathInUse(now, u)
	if current.Liveness == selector.LivenessDown && u.secondPathGroupCount > 0 {
		s.prober.Test(now, u.monitor)
	}
	if current.Liveness == selector.LivenessUp || current.Liveness == selector.LivenessSuspect {
		s.watchPath(now, u, &current)
		s.watchRelay(now, u)
		s.detectBreach(now, u, &current)
	}
	if len(u.groups) == 0 {
		return
	}
	isImpaired := current.Liveness != selector.LivenessUp || u.timers.BreachTime != 0 || selector.MayCongest(&current) ||
		u.monitor.Peer.WithdrawalTime() != 0
	if isImpaired {
		s.suspendJoins(u)
	}
	if current.Liveness != selector.LivenessUp {
		s.markFailing(u)
		s.renewSlowAlternatives(now, u)
		if u.monitor != nil && u.monitor.HasSuspicion() {
			s.table.PathGroups().AvoidPath(now, u.path)
		}
		return
	}
	reviewInterval := selector.ReviewInterval
	if s.strategy == selector.StrategyDefault && u.hasHeavyLoss(now, &current) {
		reviewInterval /= 4 // The search, the samples of a fallback and the move each wait for a review.
	}
	isReviewDue := s.drawReview(reviewInterval)
	if !isReviewDue && u.isInLastingBreach(now) && !s.drawReview(lastingBreachStepInterval) {
		return
	}
	groups := u.everyTickGroups
	if isReviewDue || isImpaired || u.isStale {
		groups = u.groups
	}
	s.stepGroups(now, u, groups, isReviewDue, func(*flow.Group) bool { return true })
}

// lastingBreachStepInterval is the mean interval between the steps of a path in a lasting breach, each of which describes all paths to its site.
const lastingBreachStepInterval = 250 * time.Millisecond

// isInLastingBreach reports whether the flows of u have waited for seconds, and their steps have stopped having any effect.
func (u *pathInUse) isInLastingBreach(now mesh.Time) bool {
	return u.timers.BreachTime != 0 && now.Sub(u.timers.BreachTime) > firstAttemptDuration && now.Sub(u.activityTime) > lastingBreachStepInterval &&
		u.monitor.Peer.WithdrawalTime() == 0
}

// renewSlowAlternatives calls RenewRoundTrip for the paths to the site of u that its failover is testing.
func (s *Steering) renewSlowAlternatives(now mesh.Time, u *pathInUse) {
	for _, monitor := range s.prober.FindPeer(u.path.Site).Monitors() {
		if monitor != u.monitor && monitor.IsTesting() && monitor.State() < probe.StateDown {
			s.prober.RenewRoundTrip(now, monitor)
		}
	}
}

func (s *Steering) detectBreach(now mesh.Time, u *pathInUse, current *selector.PathState) {
	switch timers := &u.timers; {
	case len(u.groups) == 0:
	case u.isPermitted && !current.IsDrained && !s.planner.IsInBreach(current.Estimate, u.strictest, timers.BreachTime != 0):
		timers.BreachTime, timers.ExitTime = 0, 0
		if s.strategy == selector.StrategyDefault {
			s.sampleMarginalPath(now, u, current)
		}
	case timers.BreachTime == 0:
		timers.BreachTime = now
	}
}

// suspendJoins makes the forwarder ask for a decision before it adds a flow to the path of u.
func (s *Steering) suspendJoins(u *pathInUse) {
	for _, group := range u.groups {
		s.table.PathGroups().SuspendJoins(group.Group)
	}
}

func (s *Steering) markFailing(u *pathInUse) {
	if !u.isFailing {
		u.isFailing, s.failing = true, append(s.failing, u)
	}
}

// stepFailingPaths steps the groups whose path is not up, critical flows first.
func (s *Steering) stepFailingPaths(now mesh.Time) {
	s.failing = slices.DeleteFunc(s.failing, func(u *pathInUse) bool {
		if u.isStepDue = s.claimStep(now, u); !u.isStepDue {
			return false
		}
		if len(u.groups) == 0 || s.describePathInUse(now, u).Liveness == selector.LivenessUp {
			u.isFailing, u.timers.Outage = false, selector.Outage{}
		}
		return !u.isFailing
	})
	for _, isCritical := range [...]bool{true, false} {
		for _, u := range s.failing {
			if u.isStepDue {
				isReviewDue := s.drawReview(selector.ReviewInterval)
				s.stepGroups(now, u, u.groups, isReviewDue, func(group *flow.Group) bool { return group.Policy.IsCritical() == isCritical })
			}
		}
	}
}

// claimStep reports whether the groups on the failing path of u have new input, and consumes it. A hub's paths change one by one,
// and a step describes every path to its site.
func (s *Steering) claimStep(now mesh.Time, u *pathInUse) bool {
	awaitsOtherSites := u.timers.RetestTime != 0
	if u.monitor == nil || awaitsOtherSites {
		return true
	}
	changeCount := u.monitor.Peer.ChangeCount()
	if s.elapsed == 0 && now < u.retryTime && changeCount == u.changeCount {
		s.deadline = min(s.deadline, u.retryTime)
		return false
	}
	u.retryTime, u.changeCount = mesh.Never, changeCount
	return true
}

// drawReview returns true in one tick of each interval, on average.
func (s *Steering) drawReview(interval time.Duration) bool {
	return s.random.Int64N(int64(interval)) < int64(s.elapsed)
}
