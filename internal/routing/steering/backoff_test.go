package steering

import (
	"cmp"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/config/policy"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/estimator"
)

const testTickInterval = 50 * time.Millisecond

const eastRegion config.RegionID = 1

var lossyPath = newEstimate(policy.Metrics{LatencyMs: 100, JitterMs: 10, LossPercent: 4})

func newEstimate(metrics policy.Metrics) *estimator.Estimate {
	return &estimator.Estimate{Lower: metrics, Mean: metrics, Upper: metrics, SampleCount: 100}
}

type backoffFixture struct {
	searchBackoff
	now       mesh.Time
	current   *estimator.Estimate // of the paths in requestFor
	pathCount int
}

func newBackoffFixture() *backoffFixture {
	return &backoffFixture{searchBackoff: newSearchBackoff(), now: mesh.Time(time.Hour), current: lossyPath}
}

// requestFor requests an attempt for each of sites in every tick of duration. It returns for how long each had one,
// and the highest number of sites that had one in the same tick.
func (f *backoffFixture) requestFor(duration time.Duration, sites ...mesh.SiteID) (durations map[mesh.SiteID]time.Duration, maxCount int) {
	durations = make(map[mesh.SiteID]time.Duration)
	for end := f.now.Add(duration); f.now < end; f.now = f.now.Add(testTickInterval) {
		f.tick(f.now, f.pathCount)
		count := 0
		for _, site := range sites {
			if f.requestAttempt(f.now, attemptKey{site: site}, eastRegion, f.current) {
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
	for f.requestAttempt(f.now, attemptKey{site: 1}, eastRegion, current) {
		f.now = f.now.Add(testTickInterval)
	}
	if duration := f.now.Sub(startTime); (duration - mesh.MaxMeasurementAge).Abs() > testTickInterval {
		t.Errorf("the attempt lasted %v, expected %v", duration, mesh.MaxMeasurementAge)
	}
}

func TestSearchesThatSucceedNeverPause(t *testing.T) {
	f := newBackoffFixture()
	for index := range 100 {
		if durations, _ := f.requestFor(time.Second, 1); durations[1] != time.Second {
			t.Fatalf("search %d ran for %v, expected 1s", index, durations[1])
		}
		f.recordSuccess(f.now, attemptKey{site: 1})
		f.now = f.now.Add(5 * time.Second)
	}
}

func TestRareRequestsDoNotEndAnAttempt(t *testing.T) {
	f := newBackoffFixture()
	for index := range 100 {
		f.now = f.now.Add(backoffIdleTimeout)
		if f.tick(f.now, f.pathCount); !f.requestAttempt(f.now, attemptKey{site: 1}, eastRegion, lossyPath) {
			t.Fatalf("request %d was refused, expected every one after %v to start an attempt", index, backoffIdleTimeout)
		}
	}
	if f.tick(f.now.Add(backoffIdleTimeout), 0); len(f.sites)+len(f.faults) != 0 {
		t.Errorf("%d sites and %d faults remain after the idle timeout, expected none", len(f.sites), len(f.faults))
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
		if hasAttempt := f.requestAttempt(f.now, attemptKey{site: 1}, eastRegion, newEstimate(testCase.metrics)); hasAttempt != testCase.expectedAttempt {
			t.Errorf("%s: requestAttempt returned %t, expected %t", name, hasAttempt, testCase.expectedAttempt)
		}
	}
}

func TestNewSiteSharesTheBackoffOfItsFault(t *testing.T) {
	localFault := *lossyPath
	localFault.LossScope = estimator.ScopeLocalUplink
	const westRegion = eastRegion + 1
	for name, testCase := range map[string]struct {
		failedSiteCount, pathCount int
		failed, current            *estimator.Estimate
		region                     config.RegionID
		purpose                    searchPurpose
		hasSuccess                 bool
		expectedAttempt            bool
	}{
		"same region":           {failedSiteCount: 3, region: eastRegion},
		"local fault":           {failedSiteCount: 3, region: westRegion, failed: &localFault, current: &localFault},
		"other region":          {failedSiteCount: 3, region: westRegion, expectedAttempt: true},
		"too few sites":         {failedSiteCount: 2, region: eastRegion, expectedAttempt: true},
		"too few for a hub":     {failedSiteCount: 3, region: eastRegion, pathCount: 3000, expectedAttempt: true},
		"critical flows":        {failedSiteCount: 3, region: eastRegion, purpose: purposeBetterCriticalPath, expectedAttempt: true},
		"another has succeeded": {failedSiteCount: 3, region: eastRegion, hasSuccess: true, expectedAttempt: true},
		"worse fault":           {failedSiteCount: 3, region: eastRegion, current: newEstimate(policy.Metrics{LossPercent: 20}), expectedAttempt: true},
	} {
		f := newBackoffFixture()
		f.current, f.pathCount = cmp.Or(testCase.failed, lossyPath), testCase.pathCount
		f.requestFor(testTickInterval, 8)
		f.requestFor(firstAttemptDuration+time.Second, []mesh.SiteID{1, 2, 3}[:testCase.failedSiteCount]...)
		if testCase.hasSuccess {
			f.requestFor(testTickInterval, 8)
			f.recordSuccess(f.now, attemptKey{site: 8})
		}
		hasAttempt := f.requestAttempt(f.now, attemptKey{site: 9, purpose: testCase.purpose}, testCase.region, cmp.Or(testCase.current, lossyPath))
		if hasAttempt != testCase.expectedAttempt {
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
		"move during the retry": {2*minBackoff + retryDuration/2, 2},
	} {
		f := newBackoffFixture()
		f.requestFor(firstAttemptDuration+testCase.elapsed, 1, 2, 3)
		f.recordSuccess(f.now, attemptKey{site: 1})
		if _, count := f.requestFor(testTickInterval, 2, 3); count != testCase.expectedCount {
			t.Errorf("%s: %d other sites have an attempt, expected %d", name, count, testCase.expectedCount)
		}
	}
}
