package selector

import (
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/probe"
)

// PathStatus is the verdict on a path and its measurements.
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
	IsProven    bool // it may take a flow without a check
	IsWithdrawn bool // its site takes no new flows of the service
	Cost        float64
}

// DescribePath returns the status of the path of monitor.
func (s *Selector) DescribePath(now mesh.Time, monitor *probe.Monitor) PathStatus {
	estimate := s.database.EstimatePath(now, monitor)
	_, isDrained := s.prober.FindUplinkStatus(monitor)
	status := PathStatus{
		Path: monitor.Path, State: monitor.State(), IsDrained: isDrained,
		Metrics:     estimate.Metrics,
		SampleCount: estimate.SampleCount, MeasurementAge: now.Sub(estimate.OldestTime),
	}
	status.Metrics.LossPercent = max(status.Metrics.LossPercent, estimate.MeasuredLossPercent)
	return status
}

// Explain returns the paths to destination: first those that a new flow of flowPolicy
// could take, in the order of their rank, and then the others. It sends no probe and moves no flow.
func (s *Selector) Explain(now mesh.Time, destination mesh.Destination, flowPolicy *policy.Policy) (candidates []Candidate) {
	servingSites := s.listServingSites(now, destination)
	addCandidate := func(evaluated candidate, isUsable bool) {
		monitor := evaluated.monitor
		candidates = append(candidates, Candidate{
			PathStatus:  s.DescribePath(now, monitor),
			IsPermitted: isPermitted(flowPolicy, monitor.Path, monitor.Attributes),
			IsProven:    isUsable,
			IsWithdrawn: !slices.Contains(servingSites, monitor.Path.Site),
			Cost:        evaluated.cost,
		})
	}
	ranked := s.rankPaths(now, servingSites, flowPolicy, 0).candidates
	for _, evaluated := range ranked {
		addCandidate(evaluated, true)
	}
	for _, site := range s.listSites(destination) {
		for _, monitor := range s.prober.FindPeer(site).Monitors() {
			if !slices.ContainsFunc(ranked, func(c candidate) bool { return c.monitor == monitor }) {
				addCandidate(s.evaluatePath(now, monitor, flowPolicy), s.isUsable(now, monitor, 0))
			}
		}
	}
	return candidates
}

// PreviewMove returns what would become of a flow on path if its policy were flowPolicy.
// ok is false if it would stay. The reason is mesh.ReasonUnreachable if flowPolicy permits no path to its site.
func (s *Selector) PreviewMove(now mesh.Time, path mesh.Path, flowPolicy *policy.Policy) (decision mesh.Decision, ok bool) {
	u := s.usagesByPath[path]
	if u == nil || u.monitor == nil {
		return mesh.Decision{}, false
	}
	current := s.evaluatePath(now, u.monitor, flowPolicy)
	cause, sites := findCause(&current, flowPolicy), []mesh.SiteID{path.Site}
	if ranked := s.rankAlternatives(now, u, flowPolicy); len(ranked.candidates) > 0 {
		best := &ranked.candidates[0]
		if isExitRequired(cause, &current, best) {
			return best.decide(now, cause, ranked.oldestTime), true
		}
		return best.decide(now, mesh.ReasonLowerCost, ranked.oldestTime), s.computeDriftProbability(&current, best, flowPolicy, cause) > 0
	}
	if cause != mesh.ReasonPolicyChange {
		return mesh.Decision{}, false
	}
	if unmeasured, exists := s.findDefaultTunnel(sites, flowPolicy); exists {
		return mesh.Decision{Path: unmeasured, Reason: cause}, true
	}
	return mesh.Decision{Reason: mesh.ReasonUnreachable}, true
}
