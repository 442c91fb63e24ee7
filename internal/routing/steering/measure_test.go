package steering

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// requestSearch reports whether a search with need runs for voice flows on current, whose outage began outageAge ago.
func (f *fixture) requestSearch(need selector.Search, current selector.PathState, outageAge time.Duration) bool {
	current.Path, current.Estimate = mesh.Path{Site: targetSite}, lossyPath
	request := measurementRequest{plan: &selector.Plan{Search: need}, flowPolicy: f.voice, sites: []mesh.SiteID{targetSite}, current: &current}
	if outageAge != 0 {
		request.outageTime = f.now.Add(-outageAge)
	}
	return f.requestMeasurements(f.now, &request)
}

func TestBackoffNeverHoldsBackARequiredSearch(t *testing.T) {
	up, down := selector.PathState{Liveness: selector.LivenessUp}, selector.PathState{Liveness: selector.LivenessDown}
	f := newFixture(t, nearDelay)
	for range 2 * firstAttemptDuration / testTickInterval {
		f.requestSearch(selector.SearchBetter, up, 0)
		f.requestSearch(selector.SearchBlocked, down, testTickInterval)
		f.runFor(testTickInterval)
	}
	for name, testCase := range map[string]struct {
		need           selector.Search
		current        selector.PathState
		outageAge      time.Duration
		expectedSearch bool
	}{
		"breach":         {selector.SearchBetter, up, 0, false},
		"brief outage":   {selector.SearchBlocked, down, minEarlyFailoverDuration - time.Nanosecond, false},
		"lasting outage": {selector.SearchBlocked, down, minEarlyFailoverDuration, true},
		"lasting outage of a slow path": {
			selector.SearchBlocked, selector.PathState{Liveness: selector.LivenessSuspect, Timeout: 2 * time.Second}, maxEarlyFailoverDuration, true,
		},
		"dead uplink": {selector.SearchBlocked, selector.PathState{Liveness: selector.LivenessDown, IsUplinkSilent: true}, testTickInterval, true},
		"failed path": {selector.SearchBlocked, selector.PathState{Liveness: selector.LivenessFailed}, testTickInterval, true},
		"drain":       {selector.SearchUndrained, selector.PathState{Liveness: selector.LivenessUp, IsDrained: true}, 0, true},
	} {
		if hasSearched := f.requestSearch(testCase.need, testCase.current, testCase.outageAge); hasSearched != testCase.expectedSearch {
			t.Errorf("%s: requestMeasurements returned %t, expected %t", name, hasSearched, testCase.expectedSearch)
		}
	}
}
