package steering

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

const testTickInterval = 50 * time.Millisecond

var (
	eastScope = backoffScope{region: 1, purpose: purposeBetterPath}
	lossyPath = newEstimate(policy.Metrics{LatencyMs: 100, JitterMs: 10, LossPercent: 4})
)

func newEstimate(metrics policy.Metrics) *estimator.Estimate {
	return &estimator.Estimate{Lower: metrics, Mean: metrics, Upper: metrics, SampleCount: 100}
}

type backoffFixture struct {
	searchBackoff
	now mesh.Time
}

func newBackoffFixture() *backoffFixture {
	return &backoffFixture{searchBackoff: newSearchBackoff(), now: mesh.Time(time.Hour)}
}

// requestFor requests an attempt for each of sites in every tick of duration. It returns for how long each had one,
// and the highest number of sites that had one in the same tick.
func (f *backoffFixture) requestFor(duration time.Duration, sites ...mesh.SiteID) (durations map[mesh.SiteID]time.Duration, maxCount int) {
	durations = make(map[mesh.SiteID]time.Duration)
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(testTickInterval) {
		f.expire(f.now)
		count := 0
		for _, site := range sites {
			if f.requestAttempt(f.now, eastScope, site, lossyPath) {
				durations[site] += testTickInterval
				count++
			}
		}
		maxCount = max(maxCount, count)
	}
	return durations, maxCount
}

func TestFutileAttemptsBecomeRareButNeverEnd(t *testing.T) {
	f := newBackoffFixture()
	if durations, _ := f.requestFor(firstAttemptDuration+minBackoff, 1); durations[1] != firstAttemptDuration {
		t.Errorf("the first attempt lasted %v, expected %v", durations[1], firstAttemptDuration)
	}
	f.requestFor(time.Hour, 1)
	if durations, _ := f.requestFor(maxBackoff+retryDuration, 1); durations[1] != retryDuration {
		t.Errorf("attempts took %v of the longest period, expected %v", durations[1], retryDuration)
	}
}

func TestAttemptForLightLossLastsAWindow(t *testing.T) {
	f, current := newBackoffFixture(), newEstimate(policy.Metrics{LossPercent: 0.7})
	startTime := f.now
	for f.requestAttempt(f.now, eastScope, 1, current) {
		f.now = f.now.Add(testTickInterval)
	}
	if duration := f.now.Sub(startTime); (duration - mesh.MaxMeasurementAge).Abs() > testTickInterval {
		t.Errorf("the attempt lasted %v, expected %v", duration, mesh.MaxMeasurementAge)
	}
}

func TestRareRequestsDoNotEndAnAttempt(t *testing.T) {
	f := newBackoffFixture()
	for index := range 100 {
		f.now = f.now.Add(backoffIdleTimeout)
		if f.expire(f.now); !f.requestAttempt(f.now, eastScope, 1, lossyPath) {
			t.Fatalf("request %d was refused, expected every one after %v to start an attempt", index, backoffIdleTimeout)
		}
	}
	if f.expire(f.now.Add(backoffIdleTimeout)); len(f.regions) != 0 {
		t.Errorf("%d regions remain after the idle timeout, expected 0", len(f.regions))
	}
}

func TestWorseFaultEndsThePause(t *testing.T) {
	for name, testCase := range map[string]struct {
		metrics         policy.Metrics
		expectedAttempt bool
	}{
		"sampling noise": {policy.Metrics{LatencyMs: 110, JitterMs: 12, LossPercent: 4.5}, false},
		"more latency":   {policy.Metrics{LatencyMs: 150}, true},
		"more jitter":    {policy.Metrics{JitterMs: 20}, true},
		"more loss":      {policy.Metrics{LossPercent: 6}, true},
	} {
		f := newBackoffFixture()
		f.requestFor(firstAttemptDuration+time.Second, 1)
		if hasAttempt := f.requestAttempt(f.now, eastScope, 1, newEstimate(testCase.metrics)); hasAttempt != testCase.expectedAttempt {
			t.Errorf("%s: requestAttempt returned %t, expected %t", name, hasAttempt, testCase.expectedAttempt)
		}
	}
}

func TestNewSiteSharesTheBackoffOfItsFault(t *testing.T) {
	for name, testCase := range map[string]struct {
		failedSites     []mesh.SiteID
		scope           backoffScope
		current         *estimator.Estimate
		expectedAttempt bool
	}{
		"same fault":     {[]mesh.SiteID{1, 2, 3}, eastScope, lossyPath, false},
		"too few sites":  {[]mesh.SiteID{1, 2}, eastScope, lossyPath, true},
		"worse fault":    {[]mesh.SiteID{1, 2, 3}, eastScope, newEstimate(policy.Metrics{LossPercent: 20}), true},
		"other region":   {[]mesh.SiteID{1, 2, 3}, backoffScope{region: 2, purpose: purposeBetterPath}, lossyPath, true},
		"critical flows": {[]mesh.SiteID{1, 2, 3}, backoffScope{region: 1, purpose: purposeBetterCriticalPath}, lossyPath, true},
	} {
		f := newBackoffFixture()
		f.requestFor(firstAttemptDuration+time.Second, testCase.failedSites...)
		if hasAttempt := f.requestAttempt(f.now, testCase.scope, 9, testCase.current); hasAttempt != testCase.expectedAttempt {
			t.Errorf("%s: requestAttempt returned %t, expected %t", name, hasAttempt, testCase.expectedAttempt)
		}
	}
}

func TestSitesOfOneRegionRetryOneAtATime(t *testing.T) {
	f, sites := newBackoffFixture(), []mesh.SiteID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20}
	f.requestFor(firstAttemptDuration+time.Second, sites...)
	durations, maxCount := f.requestFor(5*time.Minute, sites...)
	if maxCount != 1 || len(durations) != len(sites) {
		t.Errorf("%d sites retried, up to %d at a time, expected %d and 1", len(durations), maxCount, len(sites))
	}
}

func TestOnlyASuccessfulRetryResumesTheOtherSites(t *testing.T) {
	for name, testCase := range map[string]struct {
		elapsed       time.Duration
		expectedCount int
	}{
		"move during the pause": {time.Second, 0},
		"move during the retry": {minBackoff + retryDuration/2, 2},
	} {
		f := newBackoffFixture()
		f.requestFor(firstAttemptDuration+testCase.elapsed, 1, 2, 3)
		f.recordSuccess(f.now, eastScope, 1)
		if _, count := f.requestFor(testTickInterval, 2, 3); count != testCase.expectedCount {
			t.Errorf("%s: %d other sites have an attempt, expected %d", name, count, testCase.expectedCount)
		}
		if !f.requestAttempt(f.now, eastScope, 1, lossyPath) {
			t.Errorf("%s: the site that succeeded has no attempt, expected one", name)
		}
	}
}
