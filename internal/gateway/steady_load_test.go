package gateway_test

import (
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/units"
)

func TestSteadyLoadSettles(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		ispCapacity, flowRate     units.Rate
		ispDelay                  time.Duration
		flowCount, expectedOnMPLS int
	}{
		"flows that fill the faster line": {50 * units.Mbit, units.Mbit, 40 * time.Millisecond, 8, 5},
		"one flow on two equal lines":     {10 * units.Mbit, 6300 * units.Kbit, 10 * time.Millisecond, 1, 1},
		"two such flows take a line each": {10 * units.Mbit, 6300 * units.Kbit, 10 * time.Millisecond, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixtureWithInventory(t, newModifiedInventory(func(site *config.SiteSpec) {
				site.Uplinks[mpls].Capacity, site.Uplinks[isp].Capacity = 10*units.Mbit, testCase.ispCapacity
			}))
			f.source.Impairments[isp] = addDelay(testCase.ispDelay)
			for range testCase.flowCount {
				if err := f.source.Flows().SetRate(f.Now, f.openFlow(toTarget, "default"), testCase.flowRate); err != nil {
					t.Fatal(err)
				}
			}
			f.RunFor(2 * time.Minute)
			f.expectMoveCount(testCase.flowCount - testCase.expectedOnMPLS)
		})
	}
}
