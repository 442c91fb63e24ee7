package simulator

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/lab/scenario"
)

func TestHubLoadSlowsOnlyNamedSitesOfSmallerMesh(t *testing.T) {
	for name, testCase := range map[string]struct {
		options        Options
		isNamed        bool
		expectedFactor float64
	}{
		"named site":  {Options{CPUSpeed: 1, HubLoad: 2986}, true, 15},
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

func TestHubLoadMultipliesOnlyTheWorkThatGrowsWithTheMesh(t *testing.T) {
	const loadFactor, hub, branch = 50, 1, 2
	sim := &simulation{nodes: []*node{{site: &scenario.Site{Named: true}}, {site: &scenario.Site{}}}}
	for name, testCase := range map[string]struct {
		charge       func(p *process)
		expectedCost time.Duration
	}{
		"packet of a branch": {func(p *process) { p.chargePacket(branch, sendCost) }, loadFactor * sendCost},
		"packet of a hub":    {func(p *process) { p.chargePacket(hub, sendCost) }, sendCost},
		"cooling in a sleep": {
			func(p *process) { p.chargeWakeUp(time.Millisecond) }, loadFactor*(warmWakeUpCost+stepCost) + time.Millisecond/coolingDivisor,
		},
	} {
		p := &process{node: &node{simulation: sim}, running: &thread{}, cpuSpeed: 1.0 / loadFactor, loadFactor: loadFactor}
		if testCase.charge(p); p.cpuTime != testCase.expectedCost {
			t.Errorf("%s: cost %v, expected %v", name, p.cpuTime, testCase.expectedCost)
		}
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
