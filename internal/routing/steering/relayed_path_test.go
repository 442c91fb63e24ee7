package steering

import (
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/routing/selector"
)

const nearDelay = 5 * time.Millisecond

func TestOnlyABetterRelayedPathIsTestedBesideTheBest(t *testing.T) {
	f := newFixture(t, nearDelay)
	f.searcher.searchPaths(f.now, targetSite, f.voice, selector.SearchBetter)
	f.reportLeg(1, 40)
	f.reportLeg(2, 80)
	f.reportLeg(3, 10)
	f.reportLeg(4, 40)
	f.expectTestedRelays(t, 1, 3)
}

func TestSearchGoesOnToTheNextRelayIfTheBestDoesNotAnswer(t *testing.T) {
	f := newFixture(t, nearDelay)
	f.searcher.searchPaths(f.now, targetSite, f.voice, selector.SearchBetter)
	f.reportLeg(1, 10)
	f.runFor(2 * trialMargin)
	f.reportLeg(1, 10)
	f.reportLeg(2, 60)
	f.expectTestedRelays(t, 1, 2)
}

func TestFlowWithoutAPathTestsTwoRelaysAtATime(t *testing.T) {
	f := newFixture(t, nearDelay)
	f.searcher.searchPaths(f.now, targetSite, f.voice, selector.SearchBlocked)
	f.reportLeg(1, 10)
	f.reportLeg(2, 30)
	f.reportLeg(3, 70)
	f.expectTestedRelays(t, 1, 2)
}

func TestRelayedPathMustMeetTheSLAOfAFlowThatSearches(t *testing.T) {
	f := newFixture(t, nearDelay)
	f.searcher.searchPaths(f.now, targetSite, f.voice, selector.SearchBetter)
	f.reportLeg(1, 200)
	f.expectTestedRelays(t)
	f.searcher.searchPaths(f.now, targetSite, f.bulk, selector.SearchBetter)
	f.reportLeg(2, 400)
	f.reportLeg(3, 200)
	f.expectTestedRelays(t, 3)
}

func TestReportAfterTheEndOfAnOutageStartsNoTest(t *testing.T) {
	f := newFixture(t, nearDelay)
	f.searcher.searchPaths(f.now, targetSite, f.voice, selector.SearchBlocked)
	f.runFor(time.Second)
	f.reportLeg(1, 10)
	f.expectTestedRelays(t)
}

func TestFaultOfAnUplinkAsksOnlyTheLocalHomeRelays(t *testing.T) {
	f := newFixture(t, nearDelay)
	for range 40 {
		f.searcher.searchPaths(f.now, targetSite, f.voice, selector.SearchOtherUplink)
		f.runFor(testTickInterval)
	}
	relays, expected := slices.Compact(slices.Sorted(slices.Values(f.queries))), slices.Sorted(slices.Values(f.config.HomeRelays(localSite)))
	if !slices.Equal(relays, expected) {
		t.Errorf("the relays %v were asked, expected %v", relays, expected)
	}
}

func TestRelaysAreAskedOnlyIfTheFirstLegAllowsAUsefulPath(t *testing.T) {
	const slowDelay = 100 * time.Millisecond
	for name, testCase := range map[string]struct {
		delay           time.Duration
		need            selector.Search
		expectedQueries bool
	}{
		"fast first legs":                 {nearDelay, selector.SearchBetter, true},
		"first legs beyond the SLA":       {slowDelay, selector.SearchBetter, false},
		"the same, but no path delivers":  {slowDelay, selector.SearchBlocked, true},
		"the same, but a path is drained": {slowDelay, selector.SearchUndrained, true},
	} {
		f := newFixture(t, testCase.delay)
		for range 40 {
			f.searcher.searchPaths(f.now, targetSite, f.voice, testCase.need)
			f.runFor(testTickInterval)
		}
		if hasQueries := len(f.queries) > 0; hasQueries != testCase.expectedQueries {
			t.Errorf("%s: %d leg queries, expected some: %t", name, len(f.queries), testCase.expectedQueries)
		}
	}
}
