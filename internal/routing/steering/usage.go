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
	"pathmesh.example/pathmesh/internal/units"
)

// reviewInterval is the mean interval at which a path in use is compared with its alternatives.
const reviewInterval = time.Second

// lightLoadShare of an uplink's capacity builds no queue, even if the true capacity is several times below the inventory's.
const lightLoadShare = 0.2

// usage is a path with the groups of owned flows on it.
type usage struct {
	path    mesh.Path
	monitor *probe.Monitor // nil if the inventory no longer has the path
	groups  []*flow.Group  // whose first path it is

	secondPathGroupCount int

	// The summary of groups, so that a tick tests a healthy path once and not once per policy.
	isStale         bool
	strictest       policy.SLA
	hasCritical     bool
	isPermitted     bool // by every policy
	needsPairReview bool

	// The strictest SLA of the critical flows that have used the path, for which it is watched until watchEndTime.
	watchedSLA   policy.SLA
	watchEndTime mesh.Time

	emptyTime          mesh.Time // when the last group left
	nextActivationTime mesh.Time
	breachTime         mesh.Time // since when the path is drained, forbidden or in breach of strictest; 0 if it is not
	exitTime           mesh.Time // see selector.Group
	failure            failure
}

// AddGroup implements flow.Selector.
func (s *Steering) AddGroup(now mesh.Time, group *flow.Group) {
	u := s.acquireUsage(now, group.Path)
	u.groups = append(u.groups, group)
	if group.Second.Exists() {
		s.acquireUsage(now, group.Second.Path).secondPathGroupCount++
	}
}

// acquireUsage returns the usage of path, to which the caller must add a group.
func (s *Steering) acquireUsage(now mesh.Time, path mesh.Path) *usage {
	u := s.usagesByPath[path]
	if u == nil {
		u = &usage{path: path}
		s.usagesByPath[path] = u
		s.usages = append(s.usages, u)
	}
	if u.isEmpty() {
		s.attachMonitor(now, u)
	}
	u.isStale = true
	return u
}

func (u *usage) isEmpty() bool { return len(u.groups)+u.secondPathGroupCount == 0 }

// RemoveGroup implements flow.Selector.
func (s *Steering) RemoveGroup(now mesh.Time, group *flow.Group) {
	u := s.usagesByPath[group.Path]
	index := slices.Index(u.groups, group)
	u.groups, u.isStale, u.emptyTime = slices.Delete(u.groups, index, index+1), true, now
	if group.Second.Exists() {
		u = s.usagesByPath[group.Second.Path]
		u.secondPathGroupCount, u.isStale, u.emptyTime = u.secondPathGroupCount-1, true, now
	}
}

func (s *Steering) attachMonitor(now mesh.Time, u *usage) {
	u.monitor, u.isStale = s.prober.MonitorPath(u.path), true
	if u.monitor != nil && !u.hasCritical {
		s.prober.SetFlowRate(now, u.monitor, probe.RateNormal)
	}
}

// refreshUsage updates the summary and the probe rate of u. It releases an unused u, and then returns false.
func (s *Steering) refreshUsage(now mesh.Time, u *usage) bool {
	if u.isEmpty() {
		return s.refreshEmptyUsage(now, u)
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
		u.summarizeGroups()
		rate := probe.RateNormal
		if (u.hasCritical || slices.ContainsFunc(u.groups, s.needsFastFailover)) && s.strategy != selector.StrategyConventional {
			rate = probe.RateFast
		}
		s.prober.SetFlowRate(now, u.monitor, rate)
	}
	if u.hasCritical {
		u.watchedSLA, u.watchEndTime = u.strictest, now.Add(estimator.WindowDuration)
	}
	return true
}

func (s *Steering) refreshEmptyUsage(now mesh.Time, u *usage) bool {
	// Short flows follow each other, so a live path keeps its rate for a moment.
	isLingering := u.monitor != nil && u.monitor.State() == probe.StateAlive && now.Sub(u.emptyTime) < time.Second
	if u.monitor != nil && u.isStale && !isLingering {
		u.isStale, u.hasCritical, u.breachTime = false, false, 0
		s.prober.SetFlowRate(now, u.monitor, probe.RateNone)
	}
	if isLingering || u.monitor != nil && !u.monitor.IsRemoved() && now < u.watchEndTime {
		return true
	}
	delete(s.usagesByPath, u.path)
	return false
}

func (u *usage) summarizeGroups() {
	u.isStale, u.hasCritical, u.isPermitted = false, false, true
	u.needsPairReview = slices.ContainsFunc(u.groups, needsPairReview)
	if len(u.groups) == 0 {
		u.breachTime = 0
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

// describeGroup returns group as the selector sees it, without its alternatives and its timers.
func (s *Steering) describeGroup(u *usage, current *selector.PathState, group *flow.Group) selector.Group {
	described := selector.Group{Policy: group.Policy, Current: current, Elapsed: s.elapsed, IsLocalLoadLight: s.isLoadLight(u.path.Local)}
	for _, other := range u.groups {
		described.PathRate += other.Rate()
	}
	described.IsGreedy = s.isGreedy(u, group, group.Policy)
	return described
}

// isGreedy returns selector.Group.IsGreedy for the flows of group under flowPolicy.
func (s *Steering) isGreedy(u *usage, group *flow.Group, flowPolicy *policy.Policy) bool {
	if u.monitor == nil || flowPolicy.IsCritical() {
		return false
	}
	capacity := min(s.prober.Site().Uplinks[u.path.Local].Capacity, u.monitor.Peer.Site.Uplinks[u.path.Remote].Capacity)
	return capacity > 0 && group.Rate()/units.Rate(max(group.Len(), 1)) > units.Rate(lightLoadShare*float64(capacity))
}

// isLoadLight reports whether the flows on a local uplink would be a light load for every other unmetered one.
func (s *Steering) isLoadLight(uplink mesh.UplinkIndex) bool {
	for index, other := range s.prober.Site().Uplinks {
		if mesh.UplinkIndex(index) != uplink && !other.Metered &&
			s.table.UplinkRate(uplink) > units.Rate(lightLoadShare*float64(other.Capacity)) {
			return false
		}
	}
	return true
}

// reviewUsage moves flows off the path of u where there is cause, and samples the path faster where there is doubt.
func (s *Steering) reviewUsage(now mesh.Time, u *usage) {
	current := s.describeUsage(now, u)
	if current.Liveness != selector.LivenessUp && len(u.groups) > 0 {
		s.markFailing(u)
	}
	if current.Liveness != selector.LivenessUp && current.Liveness != selector.LivenessSuspect {
		return
	}
	s.watchPath(now, u, current.Estimate)
	if len(u.groups) == 0 {
		return
	}
	isInBreach := s.planner.IsInBreach(current.Estimate, u.strictest, u.breachTime != 0)
	if u.isPermitted && !current.IsDrained && !isInBreach {
		u.breachTime, u.exitTime = 0, 0
	} else if u.breachTime == 0 {
		u.breachTime = now
	}
	if s.strategy == selector.StrategyDefault && u.breachTime == 0 {
		s.resolveDoubt(now, u, current.Estimate)
	}
	isReviewDue := s.drawReview()
	isWithdrawing := u.monitor.Peer.WithdrawalTime() != 0
	if current.Estimate.SampleCount == 0 || !isReviewDue && !isWithdrawing && u.breachTime == 0 && !selector.MayCongest(&current) {
		return
	}
	s.groups = append(s.groups[:0], u.groups...)
	for _, group := range s.groups {
		if s.moveBudget <= 0 || group.IsMoving() || !group.HasMovableFlow(now) || isWithdrawing && s.leaveWithdrawnSite(now, u, &current, group) {
			continue
		}
		described, sites := s.describeGroup(u, &current, group), []mesh.SiteID{u.path.Site}
		described.StartTime, described.ExitTime, described.IsReviewDue = u.breachTime, u.exitTime, isReviewDue
		described.Alternatives = s.describePaths(now, sites, u.monitor)
		s.comparePaths(now, &described)
		plan := s.planner.Review(now, &described)
		s.requestSamples(now, plan, sites, group.Policy)
		if u.exitTime == 0 && u.breachTime != 0 && plan.Reason != mesh.ReasonPending && !group.Policy.IsCritical() {
			u.exitTime = now
		}
		s.moveFlows(now, plan, group)
	}
}

// drawReview returns true in one tick of each reviewInterval, on average.
func (s *Steering) drawReview() bool {
	return s.random.Int64N(int64(reviewInterval)) < int64(s.elapsed)
}

// resolveDoubt probes the path of u faster if more samples could show it in breach.
func (s *Steering) resolveDoubt(now mesh.Time, u *usage, estimate *estimator.Estimate) {
	bounds := estimate.Upper
	if u.monitor.IsStreaming(now) {
		bounds.LossPercent = 0 // Only a burst adds much to a stream's samples.
	}
	switch {
	case u.hasCritical && estimate.Mean.LossPercent > u.strictest.LossPercent && !u.monitor.IsFallback():
		s.prober.BoostRate(now, u.monitor, probe.RateBurst, 0)
	case !u.strictest.IsMetBy(&bounds):
		s.boostPath(now, u.monitor, u.hasCritical)
	}
}

// watchPath keeps sampling a lossy path that critical flows have left. Its samples would otherwise expire, and the flows return.
func (s *Steering) watchPath(now mesh.Time, u *usage, estimate *estimator.Estimate) {
	if u.hasCritical || now >= u.watchEndTime || s.strategy != selector.StrategyDefault || u.monitor.IsFallback() {
		return
	}
	if estimate.Mean.LossPercent > u.watchedSLA.LossPercent {
		u.watchEndTime = now.Add(estimator.WindowDuration)
	}
	if estimate.Upper.LossPercent > u.watchedSLA.LossPercent/2 && !u.monitor.IsStreaming(now) {
		s.boostPath(now, u.monitor, false)
	}
}
