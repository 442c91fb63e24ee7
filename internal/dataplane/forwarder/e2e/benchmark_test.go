package e2e

import (
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/units"
)

// figures holds the results of one measurement by unit.
type figures map[string]float64

// ampleCapacity keeps the shapers on, but above the CPU's rate. Each transfer would otherwise start with their search.
const ampleCapacity = 100_000 * units.Mbit

func setCapacities(capacity units.Rate) func(*config.InventorySpec) {
	return func(inventory *config.InventorySpec) {
		for _, site := range inventory.Sites {
			for index := range site.Uplinks {
				site.Uplinks[index].Capacity = capacity
			}
		}
	}
}

func reportMedian(b *testing.B, samples []float64, unit string) {
	slices.Sort(samples)
	b.Logf("%s: %.4g", unit, samples)
	b.ReportMetric(samples[len(samples)/2], unit)
}
