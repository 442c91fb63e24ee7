package selector

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

const (
	// usageLinger is how long a path is probed at the rate of its flows after the last one has left.
	usageLinger = time.Second
	// activationInterval is how often the flows on a path renew the activity of their destinations.
	activationInterval = 10 * time.Second
)

// usage is a path with the groups of owned flows on it.
type usage struct {
	path    mesh.Path
	monitor *probe.Monitor // nil if the inventory no longer has the path
	groups  []*flow.Group

	// The summary of groups, so that a tick tests a healthy path once and not once per policy.
	isStale     bool
	strictest   policy.SLA
	hasCritical bool
	isPermitted bool // by every policy

	emptyTime          mesh.Time // when the last group left
	nextActivationTime mesh.Time
	breachTime         mesh.Time // since when the path is drained, forbidden or out of the strictest SLA; 0 if it is not
	failure            failureState
}

func (u *usage) isAlive() bool { return u.monitor != nil && u.monitor.State() == probe.StateAlive }

// AddGroup implements flow.Selector.
func (s *Selector) AddGroup(_ mesh.Time, group *flow.Group) {
	u := s.usagesByPath[group.Path]
	if u == nil {
		u = &usage{path: group.Path}
		s.usagesByPath[group.Path] = u
		s.usages = append(s.usages, u)
		s.attachMonitor(u)
	}
	u.groups, u.isStale = append(u.groups, group), true
}

// RemoveGroup implements flow.Selector.
func (s *Selector) RemoveGroup(now mesh.Time, group *flow.Group) {
	u := s.usagesByPath[group.Path]
	index := slices.Index(u.groups, group)
	u.groups, u.isStale, u.emptyTime = slices.Delete(u.groups, index, index+1), true, now
}

func (s *Selector) attachMonitor(u *usage) {
	u.isStale = true
	if monitor := s.prober.MonitorPath(u.path); monitor != u.monitor {
		if u.monitor = monitor; monitor != nil {
			s.prober.SetFlowRate(monitor, probe.RateNormal)
		}
	}
}

// refreshUsage updates the summary and the probe rate of u. It releases an unused u, and then returns false.
func (s *Selector) refreshUsage(now mesh.Time, u *usage) bool {
	if len(u.groups) == 0 {
		if u.isAlive() && now.Sub(u.emptyTime) < usageLinger {
			return true
		}
		if u.monitor != nil {
			s.prober.SetFlowRate(u.monitor, probe.RateNone)
		}
		delete(s.usagesByPath, u.path)
		return false
	}
	if now >= u.nextActivationTime {
		u.nextActivationTime = now.Add(activationInterval)
		for _, group := range u.groups {
			for _, site := range s.listSites(group.Destination) {
				s.prober.ActivatePeer(now, site, now.Add(PeerIdleTimeout+activationInterval))
			}
		}
	}
	if u.isStale && u.monitor != nil {
		u.summarizeGroups()
		rate := probe.RateNormal
		if u.hasCritical && s.strategy != StrategyConventional {
			rate = probe.RateFast
		}
		s.prober.SetFlowRate(u.monitor, rate)
	}
	return true
}

func (u *usage) summarizeGroups() {
	u.isStale, u.strictest, u.hasCritical, u.isPermitted = false, u.groups[0].Policy.SLA, false, true
	for _, group := range u.groups {
		sla := group.Policy.SLA
		u.strictest = policy.SLA{
			Latency:     min(u.strictest.Latency, sla.Latency),
			Jitter:      min(u.strictest.Jitter, sla.Jitter),
			LossPercent: min(u.strictest.LossPercent, sla.LossPercent),
		}
		u.hasCritical = u.hasCritical || group.Policy.IsCritical()
		u.isPermitted = u.isPermitted && isPermitted(group.Policy, u.path, u.monitor.Attributes)
	}
}
