package steering

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/flow"
	"pathmesh.example/pathmesh/internal/routing/probe"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// PathStatus is the state of a path and its measurements.
type PathStatus struct {
	Path           mesh.Path
	State          probe.State
	IsDrained      bool
	Metrics        policy.Metrics // void if SampleCount is 0
	SampleCount    int
	MeasurementAge time.Duration // of the oldest sample
}

// Candidate is a path as one policy sees it.
type Candidate struct {
	PathStatus
	IsPermitted bool
	IsReady     bool // it may take a flow without a test
	IsWithdrawn bool // its site takes no new flows of the service
	Cost        float64
}

// DescribePath returns the status of the path of monitor. Its loss is the plain share of lost packets, however few,
// but at least what its risk groups prove. The higher of that share and a group's mean would be biased upwards.
func (s *Steering) DescribePath(now mesh.Time, monitor *probe.Monitor) PathStatus {
	state := describeMonitor(now, s.prober, monitor)
	status := PathStatus{
		Path: monitor.Path, State: monitor.GetReportedState(now), IsDrained: state.IsDrained, Metrics: state.Estimate.Mean,
		SampleCount: state.Estimate.SampleCount, MeasurementAge: now.Sub(state.Estimate.OldestTime),
	}
	status.Metrics.LossPercent = max(state.Estimate.OwnLossPercent, state.Estimate.Lower.LossPercent)
	return status
}

// Explain returns the paths to destination: first those that a new flow of flowPolicy
// could take, in the order of their rank, and then the others. It sends no probe and moves no flow.
func (s *Steering) Explain(now mesh.Time, destination mesh.Destination, flowPolicy *policy.Policy) (candidates []Candidate) {
	servingSites := s.listServingSites(now, destination, flowPolicy)
	addCandidate := func(evaluated selector.Candidate) {
		candidate := Candidate{
			PathStatus:  s.DescribePath(now, s.prober.MonitorPath(evaluated.Path)),
			IsPermitted: evaluated.IsPermittedBy(flowPolicy), IsReady: evaluated.IsReady(now),
			IsWithdrawn: !slices.Contains(servingSites, evaluated.Path.Site), Cost: evaluated.Cost,
		}
		candidate.Metrics = evaluated.Estimate.Mean // what the cost was computed from
		candidates = append(candidates, candidate)
	}
	for _, ranked := range s.planner.Rank(now, s.describePaths(now, servingSites), flowPolicy) {
		addCandidate(ranked)
	}
	for _, state := range s.describePaths(now, s.listSites(destination)) {
		if !slices.ContainsFunc(candidates, func(c Candidate) bool { return c.Path == state.Path }) {
			addCandidate(s.planner.Evaluate(&state, flowPolicy))
		}
	}
	return candidates
}

// PreviewMove returns what would become of the flows of group if their policy were flowPolicy.
// ok is false if they would stay. The reason is mesh.ReasonUnreachable if every path to their site that flowPolicy permits is down.
func (s *Steering) PreviewMove(now mesh.Time, group *flow.Group, flowPolicy *policy.Policy) (decision mesh.Decision, ok bool) {
	u := s.inUseByPath[group.Path]
	if u == nil || u.monitor == nil {
		return mesh.Decision{}, false
	}
	described, sites := s.describeGroup(now, u, group, flowPolicy), []mesh.SiteID{u.path.Site}
	described.Timers, described.IsReviewDue = selector.Timers{}, true
	s.describeAlternatives(now, u, group, &described)
	s.comparePaths(now, &described)
	if plan := s.planner.Review(now, &described); plan.Reason != mesh.ReasonPending && plan.Reason != mesh.ReasonCongestion {
		return plan.Decide(now, &plan.Targets[0]), true
	}
	if described.Paths[0].IsPermittedBy(flowPolicy) {
		return mesh.Decision{}, false
	}
	isDown := func(tunnel mesh.Path) bool {
		return s.prober.HasDownUplink(now, tunnel) || slices.ContainsFunc(described.Paths, func(state selector.PathState) bool {
			return state.Path == tunnel && state.Liveness >= selector.LivenessDown
		})
	}
	if unmeasured, exists := s.findDefaultTunnelExcept(sites, flowPolicy, isDown); exists {
		return mesh.Decision{Path: unmeasured, Reason: mesh.ReasonPolicyChange}, true
	}
	return mesh.Decision{Reason: mesh.ReasonUnreachable}, true
}
