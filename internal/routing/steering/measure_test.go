package steering

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/selector"
)

// searchRequest is a plan's request for a search for voice flows on a lossy path.
type searchRequest struct {
	need                     selector.Search
	liveness                 selector.Liveness
	outageAge, remainingTime time.Duration
	isLocalUplinkSilent      bool
}

func (f *fixture) requestSearch(search searchRequest) (hasSearched bool) {
	request := measurementRequest{
		plan: &selector.Plan{Search: search.need}, flowPolicy: f.voice, sites: []mesh.SiteID{targetSite},
		isLocalUplinkSilent: search.isLocalUplinkSilent,
		current: &selector.PathState{
			Path: mesh.Path{Site: targetSite}, Liveness: search.liveness, Estimate: lossyPath, FailureDeadline: f.now.Add(search.remainingTime),
		},
	}
	if search.liveness != selector.LivenessUp {
		request.outageTime = f.now.Add(-search.outageAge)
	}
	f.requestMeasurements(f.now, &request)
	return request.hasSearched
}

func TestBackoffNeverHoldsBackARequiredSearch(t *testing.T) {
	const ampleTime, blocked, down = 2 * time.Second, selector.SearchBlocked, selector.LivenessDown
	breach := searchRequest{need: selector.SearchBetter, liveness: selector.LivenessUp}
	briefOutage := searchRequest{need: blocked, liveness: down, outageAge: minEarlyFailoverDuration - 1, remainingTime: ampleTime}
	f := newFixture(t, nearDelay)
	for range 2 * firstAttemptDuration / testTickInterval {
		f.requestSearch(breach)
		f.requestSearch(briefOutage)
		f.runFor(testTickInterval)
	}
	if f.requestSearch(breach) || f.requestSearch(briefOutage) {
		t.Error("a search ran for a breach or a brief outage, expected both to be paused")
	}
	for name, request := range map[string]searchRequest{
		"lasting outage": {need: blocked, liveness: down, outageAge: minEarlyFailoverDuration, remainingTime: ampleTime},
		"near deadline":  {need: blocked, liveness: down, remainingTime: minFailoverReserve},
		"dead uplink":    {need: blocked, liveness: down, remainingTime: ampleTime, isLocalUplinkSilent: true},
		"failed path":    {need: blocked, liveness: selector.LivenessFailed, remainingTime: ampleTime},
		"drain":          {need: selector.SearchUndrained, liveness: selector.LivenessUp},
	} {
		if !f.requestSearch(request) {
			t.Errorf("%s: no search ran, expected one", name)
		}
	}
}

func TestFailoverThatHasATargetDoesNotSearchForALateSite(t *testing.T) {
	const site mesh.SiteID = 1
	f := newFixture(t, nearDelay)
	maySearch := func(targets ...selector.Candidate) bool {
		return f.maySearch(f.now, &measurementRequest{
			plan: &selector.Plan{Search: selector.SearchBlocked, Targets: targets}, flowPolicy: f.voice, outageTime: f.now,
			current: &selector.PathState{Path: mesh.Path{Site: site}, Liveness: selector.LivenessFailed},
		}, site)
	}
	target := selector.Candidate{PathState: &selector.PathState{Path: mesh.Path{Site: site, Local: 1}}}
	if !maySearch(target) {
		t.Error("no search for a site without a backlog, expected one")
	}
	f.hasBacklog = true
	f.runFor(5 * time.Second)
	if maySearch(target) || !maySearch() {
		t.Errorf("a late site is searched: %t with a target, %t without, expected only without", maySearch(target), maySearch())
	}
}
