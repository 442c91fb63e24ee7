package steering

import (
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

// A fault that no path avoids would keep every gateway searching for as long as it lasts. So the optional measurements for a site
// run in attempts, and an attempt that moves no flow is followed by a pause. This memory is older than mesh.MaxMeasurementAge.
// It only decides what is measured, and the selector never sees it (P4).
const (
	// firstAttemptDuration covers a search, and the comparison of what it finds with a lossy path.
	firstAttemptDuration = 3 * time.Second
	// retryDuration covers a search, and the samples of a path that is clearly better.
	retryDuration = 1500 * time.Millisecond
	// earlySearchAttemptDuration covers two false alarms.
	earlySearchAttemptDuration = time.Second
	// maxChargedInterval bounds what one request adds to an attempt, because only the time in which flows need it counts.
	maxChargedInterval = 500 * time.Millisecond

	// The pause doubles from minBackoff to maxBackoff. The retries of one region run one after another, within maxSharedBackoff.
	minBackoff       = 8 * time.Second
	maxBackoff       = 32 * time.Second
	maxSharedBackoff = time.Minute
	// backoffIdleTimeout is how long the failed attempts for a site are remembered after its last request.
	backoffIdleTimeout = 30 * time.Second
	// minSharedFaultSiteCount sites of a region with failed attempts show a fault that its other sites are behind too.
	minSharedFaultSiteCount = 3
)

// searchPurpose separates the attempts for one site, so that a futile need cannot pause a more urgent one.
type searchPurpose uint8

const (
	purposeBetterPath searchPurpose = iota
	purposeBetterCriticalPath
	// purposeMarginalPath is the sampling of a path that may be in breach.
	purposeMarginalPath
	// purposeEarlyFailover is a search during the first moments of an outage, which may turn out to be loss or a late host.
	purposeEarlyFailover
)

// backoffScope identifies the attempts that may be behind the same fault.
type backoffScope struct {
	region  config.RegionID
	purpose searchPurpose
}

// searchBackoff decides when optional measurements may run. The zero value is not usable.
type searchBackoff struct {
	regions map[backoffScope]*regionBackoff
}

type regionBackoff struct {
	sites         map[mesh.SiteID]*siteBackoff
	nextRetryTime mesh.Time // the end of the latest retry that is scheduled
}

type siteBackoff struct {
	// worst holds the highest means of the paths for which the attempts ran.
	worst           policy.Metrics
	failureCount    int
	spentDuration   time.Duration // of the present attempt
	resumeTime      mesh.Time
	lastRequestTime mesh.Time
}

func newSearchBackoff() searchBackoff {
	return searchBackoff{regions: make(map[backoffScope]*regionBackoff)}
}

// requestAttempt reports whether an attempt for site is running, and starts one if it may. current is the estimate of the path
// that the flows have.
func (b *searchBackoff) requestAttempt(now mesh.Time, scope backoffScope, site mesh.SiteID, current *estimator.Estimate) bool {
	region := b.regions[scope]
	if region == nil {
		region = &regionBackoff{sites: make(map[mesh.SiteID]*siteBackoff)}
		b.regions[scope] = region
	}
	state := region.sites[site]
	switch {
	case state == nil:
		state = &siteBackoff{worst: current.Mean, lastRequestTime: now}
		if region.hasSharedFault(current) {
			region.recordFailure(now, state)
		}
		region.sites[site] = state
	case state.failureCount > 0 && state.isNewFault(current):
		*state = siteBackoff{worst: state.worst, lastRequestTime: now}
	}
	elapsed := min(now.Sub(max(state.lastRequestTime, state.resumeTime)), maxChargedInterval)
	state.lastRequestTime = now
	if now < state.resumeTime {
		return false
	}
	state.spentDuration += weighElapsedTime(elapsed, scope.purpose, current)
	state.worst.LatencyMs = max(state.worst.LatencyMs, current.Mean.LatencyMs)
	state.worst.JitterMs = max(state.worst.JitterMs, current.Mean.JitterMs)
	state.worst.LossPercent = max(state.worst.LossPercent, current.Mean.LossPercent)
	if state.spentDuration >= state.getAttemptDuration(scope.purpose) {
		region.recordFailure(now, state)
		return false
	}
	return true
}

// weighElapsedTime returns what elapsed adds to an attempt. Light loss takes more packets to confirm and to compare, so an attempt
// for it lasts longer, up to a whole window.
func weighElapsedTime(elapsed time.Duration, purpose searchPurpose, current *estimator.Estimate) time.Duration {
	const minLightLossPercent, maxLightLossPercent = 0.3, 3.0
	const minWeight = float64(firstAttemptDuration) / float64(mesh.MaxMeasurementAge)
	lossPercent := current.Mean.LossPercent
	if purpose == purposeEarlyFailover || lossPercent < minLightLossPercent || lossPercent >= maxLightLossPercent {
		return elapsed
	}
	return time.Duration(max(lossPercent/maxLightLossPercent, minWeight) * float64(elapsed))
}

func (s *siteBackoff) getAttemptDuration(purpose searchPurpose) time.Duration {
	switch {
	case purpose == purposeEarlyFailover:
		return earlySearchAttemptDuration
	case s.failureCount == 0:
		return firstAttemptDuration
	}
	return retryDuration
}

// isNewFault reports whether current is significantly worse than every path for which an attempt has failed.
func (s *siteBackoff) isNewFault(current *estimator.Estimate) bool {
	const factor, delayMarginMs, lossMarginPercent = 1.25, 5, 0.2
	return current.Lower.LatencyMs > factor*s.worst.LatencyMs+delayMarginMs ||
		current.Lower.JitterMs > factor*s.worst.JitterMs+delayMarginMs ||
		current.Lower.LossPercent > factor*s.worst.LossPercent+lossMarginPercent
}

// hasSharedFault reports whether the attempts for several sites have failed with paths that are no better than current.
func (r *regionBackoff) hasSharedFault(current *estimator.Estimate) bool {
	siteCount := 0
	for _, state := range r.sites {
		if state.failureCount > 0 && !state.isNewFault(current) {
			if siteCount++; siteCount == minSharedFaultSiteCount {
				return true
			}
		}
	}
	return false
}

// recordFailure ends the attempt of state, and schedules its retry.
func (r *regionBackoff) recordFailure(now mesh.Time, state *siteBackoff) {
	const maxDoublingCount = 8
	pause := min(minBackoff<<min(state.failureCount, maxDoublingCount), maxBackoff)
	state.failureCount, state.spentDuration = state.failureCount+1, 0
	state.resumeTime = min(max(now.Add(pause), r.nextRetryTime), now.Add(maxSharedBackoff))
	r.nextRetryTime = state.resumeTime.Add(retryDuration)
}

// recordSuccess forgets the attempts for site. If a retry succeeded, the fault has changed, so the other sites of scope retry at once.
func (b *searchBackoff) recordSuccess(now mesh.Time, scope backoffScope, site mesh.SiteID) {
	region := b.regions[scope]
	if region == nil || region.sites[site] == nil {
		return
	}
	if state := region.sites[site]; state.failureCount > 0 && now >= state.resumeTime {
		for _, other := range region.sites {
			other.resumeTime = min(other.resumeTime, now)
		}
		region.nextRetryTime = 0
	}
	delete(region.sites, site)
}

// expire forgets the sites that have had no request for backoffIdleTimeout.
func (b *searchBackoff) expire(now mesh.Time) {
	for scope, region := range b.regions {
		for site, state := range region.sites {
			if now.Sub(state.lastRequestTime) >= backoffIdleTimeout {
				delete(region.sites, site)
			}
		}
		if len(region.sites) == 0 {
			delete(b.regions, scope)
		}
	}
}
