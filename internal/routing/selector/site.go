package selector

import (
	"math"
	"slices"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
)

// A flow to a service keeps its site for life, on whatever uplink is left. So its placement must not rest on missing or noisy samples.
const (
	// newSiteTimeout is how long a flow waits for the first answer of another site. It covers a handshake with a busy hub.
	newSiteTimeout = time.Second
	// fluctuationScore is the confidence of the lower bound of a path's fluctuation, as a standard normal score.
	fluctuationScore = 2
)

// testUnmeasuredSites adds a test of each unmetered tunnel that has neither a sample nor a timeout,
// and leads to another site than the best candidate. It reports whether there is one.
func testUnmeasuredSites(plan *Plan, ranked *ranking) (isWaiting bool) {
	if len(ranked.candidates) == 0 {
		return false
	}
	for index := range ranked.paths {
		path := &ranked.paths[index]
		isUnmeasured := path.Estimate.SampleCount == 0 && path.Liveness <= LivenessUp && !path.IsUplinkSilent
		if isUnmeasured && path.Path.Site != ranked.candidates[0].Path.Site && !path.isFallback() && path.IsPermittedBy(ranked.policy) {
			plan.Tests, isWaiting = append(plan.Tests, path), true
		}
	}
	return isWaiting
}

// preferNearerSite puts first the best candidate of the nearest site whose cost exceeds the lowest only by the sampling error of its fluctuation.
func (r *ranking) preferNearerSite() {
	best, nearestIndex := r.candidates[0], 0
	for index := 1; index < len(r.candidates); index++ {
		other := &r.candidates[index]
		isNearer := other.Estimate.Mean.LatencyMs < r.candidates[nearestIndex].Estimate.Mean.LatencyMs
		isAlike := other.Tier == best.Tier && other.Preference == best.Preference && !other.isFallback()
		if isNearer && isAlike && !slices.ContainsFunc(r.candidates[:index], func(c Candidate) bool { return c.Path.Site == other.Path.Site }) &&
			r.policy.Cost(new(other.boundFluctuation())) < best.Cost {
			nearestIndex = index
		}
	}
	r.moveToFront(nearestIndex)
	r.preferMember()
}

// boundFluctuation returns the mean metrics of the path with the fluctuation of its delay at the lower confidence bound.
// The relative standard error of a standard deviation is 1/√(2(n-1)), a third for the five samples of an idle tunnel.
func (p *PathState) boundFluctuation() policy.Metrics {
	metrics := p.Estimate.Mean
	share := 1 / (1 + fluctuationScore/math.Sqrt(2*float64(max(p.Estimate.SampleCount-1, 1))))
	metrics.LatencyStddevMs, metrics.JitterMs = share*metrics.LatencyStddevMs, share*metrics.JitterMs
	metrics.LatencyMaxMs = metrics.LatencyMs + share*(metrics.LatencyMaxMs-metrics.LatencyMs)
	return metrics
}
