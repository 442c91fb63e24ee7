package simulator

import (
	"testing"

	"pathmesh.example/pathmesh/internal/lab/scenario"
)

func TestHubLoadSlowsOnlyNamedSitesOfSmallerMesh(t *testing.T) {
	for name, testCase := range map[string]struct {
		options        Options
		isNamed        bool
		expectedFactor float64
	}{
		"named site":  {Options{CPUSpeed: 1, HubLoad: 3000}, true, 15},
		"branch":      {Options{CPUSpeed: 1, HubLoad: 3000}, false, 1},
		"larger mesh": {Options{CPUSpeed: 1, HubLoad: 100}, true, 1},
		"free CPU":    {Options{CPUSpeed: MaxCPUSpeed, HubLoad: 3000}, true, 1},
	} {
		sites := make([]scenario.Site, 200)
		sites[0].Named = testCase.isNamed
		if factor := testCase.options.getLoadFactor(&sites[0], sites); factor != testCase.expectedFactor {
			t.Errorf("%s: load factor %v, expected %v", name, factor, testCase.expectedFactor)
		}
	}
}

func TestHubLoadDoesNotMultiplyProbesBetweenRelays(t *testing.T) {
	sites := make([]scenario.Site, 40)
	sites[0], sites[1] = scenario.Site{ID: 1, Named: true, Relay: true}, scenario.Site{ID: 2, Relay: true}
	if factor := (&Options{CPUSpeed: 1, HubLoad: 2980}).getLoadFactor(&sites[0], sites); factor != 50 {
		t.Errorf("load factor %v, expected 50", factor)
	}
}

func TestHubCoreCountReplacesOnlyThatOfNamedSites(t *testing.T) {
	options := Options{HubCoreCount: 8}
	hubCount, branchCount := options.getCoreCount(&scenario.Site{Named: true, CoreCount: 4}), options.getCoreCount(&scenario.Site{CoreCount: 1})
	if hubCount != 8 || branchCount != 1 {
		t.Errorf("a hub has %d cores and a branch %d, expected 8 and 1", hubCount, branchCount)
	}
	if err := (&Options{HubCoreCount: -1}).applyDefaults(1); err == nil {
		t.Error("a hub core count of -1 was accepted")
	}
}
