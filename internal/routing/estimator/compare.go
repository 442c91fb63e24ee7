package estimator

import "pathmesh.example/pathmesh/internal/mesh"

// Comparison is what the samples of a path show about a fault of another path. Two lines can share
// a conduit or a carrier that the inventory does not show, so only samples can tell whether both have the fault.
type Comparison uint8

// The results of a comparison.
const (
	ComparisonUnknown Comparison = iota
	ComparisonUnaffected
	ComparisonAffected
)

// CompareLoss tests whether the path has a loss of percent in scope, known since startTime. It takes only later samples, because
// the fault may have just begun: the path's own, or those of a risk group that crosses the part of the network where the fault is.
func (p *Path) CompareLoss(now, startTime mesh.Time, percent float64, scope Scope) Comparison {
	if own := p.series.countLoss(now, startTime).compare(percent); own != ComparisonUnknown || p.path.IsRelayed() {
		return own
	}
	var local, remote lossCount
	switch scope {
	case ScopeLocalUplink:
		local = p.groups.uplink.recentCount
	case ScopeRemoteUplink:
		remote = p.reportedCounts.uplink
	case ScopeTransit:
		local, remote = p.route.recentCount, p.reportedCounts.route
	}
	if now.Sub(p.reportedCounts.time) > shortestSpan {
		remote = lossCount{}
	}
	if local.compare(percent) == ComparisonUnaffected || remote.compare(percent) == ComparisonUnaffected {
		return ComparisonUnaffected
	}
	return ComparisonUnknown
}

// maxComparisonAge keeps the samples of a comparison within the window, however old its decision becomes in a report.
const maxComparisonAge = WindowDuration / 2

// countLoss returns the packets whose outcome became known after startTime.
func (s *series) countLoss(now, startTime mesh.Time) lossCount {
	var total lossSamples
	for index := len(s.buckets) - 1; index >= 0 && s.buckets[index].startTime >= startTime; index-- {
		if now.Sub(s.buckets[index].oldestTime) < maxComparisonAge {
			total.addLoss(&s.buckets[index].lossSamples)
		}
	}
	return total.countLoss()
}

// CompareJitter tests whether the newest samples of the path have the jitter of faulty.
func (p *Path) CompareJitter(now mesh.Time, faulty *Estimate) Comparison {
	pathRuns := p.series.sumRuns(now, WindowDuration)
	jitter := pathRuns[1].jitter
	switch {
	case min(jitter[Inbound].count, jitter[Outbound].count) < minRunLength:
		return ComparisonUnknown
	case 2*max(jitter[Inbound].computeMean(), jitter[Outbound].computeMean()) < faulty.Mean.JitterMs:
		return ComparisonUnaffected
	}
	return ComparisonAffected
}
