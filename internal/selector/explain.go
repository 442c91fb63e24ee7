package selector

import (
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/policy"
	"pathmesh.example/pathmesh/internal/probe"
)

// PathStatus is the verdict on a path and its measurements.
type PathStatus struct {
	Path           mesh.Path
	State          probe.State
	IsDrained      bool
	CarriesFlows   bool
	Metrics        policy.Metrics // void if SampleCount is 0
	QueueDelayMs   float64
	SampleCount    int
	MeasurementAge time.Duration // of the oldest sample
	ProofAge       time.Duration // since the start of the latest completed round trip; 0 if there was none
}

// Candidate is a path as one policy sees it.
type Candidate struct {
	PathStatus
	IsPermitted bool
	IsProven    bool // it may take a flow without a check
	IsWithinSLA bool
	Cost        float64
}

// Explanation shows how a flow would be placed.
type Explanation struct {
	// Decision has the best-ranked path. Its reason is mesh.ReasonPending if a flow would wait for a check.
	Decision   mesh.Decision
	Candidates []Candidate // every monitored path to the destination
}

// DescribePath returns the status of the path of monitor.
func (s *Selector) DescribePath(now mesh.Time, monitor *probe.Monitor) PathStatus {
	estimate := s.database.EstimatePath(now, monitor)
	_, isDrained := s.prober.FindUplinkStatus(monitor)
	status := PathStatus{
		Path: monitor.Path, State: monitor.State(), IsDrained: isDrained, CarriesFlows: monitor.CarriesFlows(),
		Metrics: estimate.Metrics, QueueDelayMs: estimate.QueueDelayMs,
		SampleCount: estimate.SampleCount, MeasurementAge: now.Sub(estimate.OldestTime),
	}
	if monitor.ProofTime() != 0 {
		status.ProofAge = now.Sub(monitor.ProofTime())
	}
	return status
}

// Explain evaluates the paths to destination under flowPolicy. It sends no probe and moves no flow.
func (s *Selector) Explain(now mesh.Time, destination mesh.Destination, flowPolicy *policy.Policy) Explanation {
	var explanation Explanation
	sites := s.listSites(destination)
	if ranked := s.rankPaths(now, sites, flowPolicy, 0); len(ranked.candidates) > 0 {
		best := &ranked.candidates[0]
		explanation.Decision = best.decide(now, best.getPlacementReason(flowPolicy), ranked.oldestTime)
	}
	for _, site := range sites {
		for _, monitor := range s.prober.FindPeer(site).Monitors() {
			status := s.DescribePath(now, monitor)
			explanation.Candidates = append(explanation.Candidates, Candidate{
				PathStatus:  status,
				IsPermitted: isPermitted(flowPolicy, monitor.Path, monitor.Attributes),
				IsProven:    monitor.IsProven(now),
				IsWithinSLA: status.State == probe.StateAlive && status.SampleCount > 0 && flowPolicy.SLA.IsMetBy(&status.Metrics),
				Cost:        flowPolicy.Cost(&status.Metrics),
			})
		}
	}
	return explanation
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
