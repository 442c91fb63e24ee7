package groundtruth

import (
	"time"

	"pathmesh.example/pathmesh/internal/lab/history"
	"pathmesh.example/pathmesh/internal/lab/underlay"
	"pathmesh.example/pathmesh/internal/mesh"
)

// buildElasticBackoffs returns the timelines of the links that were ever a bottleneck of elastic flows.
func buildElasticBackoffs(samples []history.LinkSample) map[underlay.LinkID]*timeline[float64] {
	backoffs := map[underlay.LinkID]*timeline[float64]{}
	for _, sample := range samples {
		if backoffs[sample.Link] == nil && sample.ElasticBackoff != 0 {
			backoffs[sample.Link] = new(newTimeline(0.0))
		}
		if backoff := backoffs[sample.Link]; backoff != nil {
			backoff.set(sample.Time, sample.ElasticBackoff)
		}
	}
	return backoffs
}

// IntegrateElasticShare returns the time in which an elastic flow at its whole rate
// would send as much as it did from source on path during interval.
func (m *Model) IntegrateElasticShare(source mesh.SiteID, path mesh.Path, interval history.Interval) time.Duration {
	var bottlenecks []*timeline[float64]
	for _, link := range m.HealthyNetwork.AppendPathLinks(nil, source, path) {
		if backoff := m.elasticBackoffs[link]; backoff != nil {
			bottlenecks = append(bottlenecks, backoff)
		}
	}
	var sum time.Duration
	for !interval.IsEmpty() {
		part, maxBackoff := interval, 0.0
		for _, bottleneck := range bottlenecks {
			backoff, period := bottleneck.get(interval.Start)
			part, maxBackoff = part.Intersect(period), max(maxBackoff, backoff)
		}
		sum += time.Duration((1 - maxBackoff) * float64(part.Length()))
		interval.Start = part.End
	}
	return sum
}
