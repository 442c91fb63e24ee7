package selector

import (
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
	Cost        float64
}

// DescribePath returns the status of the path of monitor.
func (s *Selector) DescribePath(now mesh.Time, monitor *probe.Monitor) PathStatus {
	estimate := s.database.EstimatePath(now, monitor)
	_, isDrained := s.prober.FindUplinkStatus(monitor)
	return PathStatus{
		Path: monitor.Path, State: monitor.State(), IsDrained: isDrained,
		Metrics:     estimate.Metrics,
		SampleCount: estimate.SampleCount, MeasurementAge: now.Sub(estimate.OldestTime),
	}
}

// Explain evaluates the paths to destination under flowPolicy. It sends no probe and moves no flow.
func (s *Selector) Explain(now mesh.Time, destination mesh.Destination, flowPolicy *policy.Policy) (candidates []Candidate) {
	for _, site := range s.listSites(destination) {
		for _, monitor := range s.prober.FindPeer(site).Monitors() {
			status := s.DescribePath(now, monitor)
			candidates = append(candidates, Candidate{
				PathStatus:  status,
				IsPermitted: isPermitted(flowPolicy, monitor.Path, monitor.Attributes),
				IsProven:    monitor.IsProven(now),
				Cost:        flowPolicy.Cost(&status.Metrics),
			})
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
