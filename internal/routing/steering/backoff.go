package steering

import (
	"slices"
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
	// successCredit is what an attempt regains when it finds a better path, which usually takes less.
	successCredit = 1500 * time.Millisecond
	// maxChargedInterval bounds what one request adds to an attempt, because only the time in which flows need it counts.
	maxChargedInterval = 500 * time.Millisecond

	// The pause doubles from minBackoff to maxBackoff. The retries of one faultScope run one after another, within maxSharedBackoff.
	minBackoff       = 8 * time.Second
	maxBackoff       = 32 * time.Second
	maxSharedBackoff = time.Minute
	// backoffIdleTimeout is how long the failed attempts for a site are remembered after its last request.
	backoffIdleTimeout = 30 * time.Second
	// A shared fault shows at minSharedFaultSiteCount sites, and at one for each pathsPerSharedFaultSite paths in use, because a hub
	// always has a few peers with unrelated faults.
	minSharedFaultSiteCount = 3
	pathsPerSharedFaultSite = 32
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

type attemptKey struct {
	site    mesh.SiteID
	purpose searchPurpose
}

// faultScope identifies the attempts that may be behind the same fault: one in a remote region, or one of the local uplinks.
type faultScope struct {
	purpose searchPurpose
	isLocal bool
	region  config.RegionID // unless isLocal
}

// searchBackoff decides when optional measurements may run. The zero value is not usable.
type searchBackoff struct {
	sites  map[attemptKey]*siteBackoff
	faults map[faultScope]*sharedBackoff
	// sharedFaultSiteCount sites with failed attempts show a fault that the other sites of their scope are behind too.
	sharedFaultSiteCount int
}

// sharedBackoff holds the sites of one faultScope.
type sharedBackoff struct {
	sites         []*siteBackoff
	nextRetryTime mesh.Time // the end of the latest retry that is scheduled
	successTime   mesh.Time // when an attempt last found a better path, or 0
}

type siteBackoff struct {
	shared *sharedBackoff
	// worst holds the highest means of the paths for which the attempts ran.
	worst           policy.Metrics
	failureCount    int
	spentDuration   time.Duration // of the present attempt
	resumeTime      mesh.Time
	lastRequestTime mesh.Time
}

func newSearchBackoff() searchBackoff {
	return searchBackoff{
		sites: make(map[attemptKey]*siteBackoff), faults: make(map[faultScope]*sharedBackoff), sharedFaultSiteCount: minSharedFaultSiteCount,
	}
}

// requestAttempt reports whether an attempt for key is running, and starts one if it may. region is that of its site,
// and current the estimate of the path that the flows have.
func (b *searchBackoff) requestAttempt(now mesh.Time, key attemptKey, region config.RegionID, current *estimator.Estimate) bool {
	state := b.sites[key]
	switch {
	case state == nil:
		state = &siteBackoff{worst: current.Mean, lastRequestTime: now}
		b.sites[key] = state
		state.joinScope(b.ensureScope(key.purpose, region, current))
		if state.shared.hasFutileFault(now, current, b.sharedFaultSiteCount) {
			state.recordFailure(now, key.purpose)
		}
	case state.failureCount > 0 && state.isNewFault(current):
		*state = siteBackoff{shared: state.shared, worst: state.worst, lastRequestTime: now}
	}
	elapsed := min(now.Sub(max(state.lastRequestTime, state.resumeTime)), maxChargedInterval)
	state.lastRequestTime = now
	if now < state.resumeTime {
		return false
	}
	state.spentDuration += weighElapsedTime(elapsed, key.purpose, current)
	state.worst.LatencyMs = max(state.worst.LatencyMs, current.Mean.LatencyMs)
	state.worst.JitterMs = max(state.worst.JitterMs, current.Mean.JitterMs)
	state.worst.LossPercent = max(state.worst.LossPercent, current.Mean.LossPercent)
	if state.spentDuration >= state.getAttemptDuration(key.purpose) {
		state.joinScope(b.ensureScope(key.purpose, region, current)) // The attempt has shown where the fault is.
		state.recordFailure(now, key.purpose)
		return false
	}
	return true
}

func (b *searchBackoff) ensureScope(purpose searchPurpose, region config.RegionID, current *estimator.Estimate) *sharedBackoff {
	scope := faultScope{purpose: purpose, region: region}
	if current.LossScope == estimator.ScopeLocalUplink {
		scope = faultScope{purpose: purpose, isLocal: true}
	}
	if b.faults[scope] == nil {
		b.faults[scope] = new(sharedBackoff)
	}
	return b.faults[scope]
}

// joinScope makes s a site of shared alone. shared may be nil.
func (s *siteBackoff) joinScope(shared *sharedBackoff) {
	if s.shared == shared {
		return
	}
	if s.shared != nil {
		s.shared.sites = slices.DeleteFunc(s.shared.sites, func(other *siteBackoff) bool { return other == s })
	}
	if s.shared = shared; shared != nil {
		shared.sites = append(shared.sites, s)
	}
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

// hasFutileFault reports whether the attempts for minSiteCount sites have failed with paths that are no better than current,
// and none has lately succeeded.
func (s *sharedBackoff) hasFutileFault(now mesh.Time, current *estimator.Estimate, minSiteCount int) bool {
	siteCount := 0
	for _, state := range s.sites {
		if state.failureCount > 0 && !state.isNewFault(current) {
			siteCount++
		}
	}
	return siteCount >= minSiteCount && (s.successTime == 0 || now.Sub(s.successTime) >= minBackoff)
}

// recordFailure ends the attempt, and schedules the retry.
func (s *siteBackoff) recordFailure(now mesh.Time, purpose searchPurpose) {
	const maxDoublingCount = 8
	doublingCount := min(s.failureCount, maxDoublingCount)
	if purpose == purposeBetterPath { // Most flows are not critical, and so most retries would be theirs.
		doublingCount++
	}
	pause := min(minBackoff<<doublingCount, maxBackoff)
	s.failureCount, s.spentDuration = s.failureCount+1, 0
	s.resumeTime = min(max(now.Add(pause), s.shared.nextRetryTime), now.Add(maxSharedBackoff))
	s.shared.nextRetryTime = s.resumeTime.Add(retryDuration)
}

// recordSuccess extends the running attempt for key, and forgets its failures. Flows with stricter SLAs may still search in vain,
// so it does not start again. If a retry succeeded, the fault has changed, so the other sites behind it retry at once.
func (b *searchBackoff) recordSuccess(now mesh.Time, key attemptKey) {
	state := b.sites[key]
	if state == nil || now < state.resumeTime || now.Sub(state.lastRequestTime) > mesh.MaxRoundTripAge {
		return // The flows owe their path to no attempt.
	}
	shared := state.shared
	if state.failureCount > 0 {
		shared.nextRetryTime = 0
		for _, other := range shared.sites {
			other.resumeTime = min(other.resumeTime, now)
		}
	}
	shared.successTime, state.failureCount, state.spentDuration = now, 0, max(0, state.spentDuration-successCredit)
}

// tick forgets the sites that have had no request for backoffIdleTimeout. pathCount is the number of paths in use.
func (b *searchBackoff) tick(now mesh.Time, pathCount int) {
	b.sharedFaultSiteCount = max(minSharedFaultSiteCount, pathCount/pathsPerSharedFaultSite)
	for key, state := range b.sites {
		if now.Sub(state.lastRequestTime) >= backoffIdleTimeout {
			state.joinScope(nil)
			delete(b.sites, key)
		}
	}
	for scope, shared := range b.faults {
		if len(shared.sites) == 0 {
			delete(b.faults, scope)
		}
	}
}
