package hosts

import (
	"slices"
	"testing"
)

func TestGridConnectsAllHostsWithinTwoHops(t *testing.T) {
	for hostCount, maxNeighborCount := range map[int]int{2: 1, 64: 63, 65: 15, 100: 18, 300: 33, 1000: 62} {
		g := newGrid(hostCount)
		neighborCounts, forwardedCounts := make([]int, hostCount), make([]int, hostCount)
		for pair := range hostCount * hostCount {
			source, destination := pair/hostCount, pair%hostCount
			if source == destination {
				continue
			}
			hop := g.selectNextHop(source, destination)
			if hop == destination && g.areNeighbors(source, destination) {
				neighborCounts[source]++
				continue
			}
			if hop >= hostCount || !g.areNeighbors(source, hop) || !g.areNeighbors(hop, destination) || hop != g.selectNextHop(destination, source) {
				t.Fatalf("%d hosts: host %d reaches %d through %d, expected one common neighbor for both directions", hostCount, source, destination, hop)
			}
			forwardedCounts[hop]++
		}
		if slices.Max(neighborCounts) != maxNeighborCount || slices.Max(forwardedCounts) > hostCount*5/4 {
			t.Errorf("%d hosts: up to %d neighbors and %d forwarded pairs, expected %d and at most %d",
				hostCount, slices.Max(neighborCounts), slices.Max(forwardedCounts), maxNeighborCount, hostCount*5/4)
		}
	}
}

func TestTreeFollowsTheGridAndHasThreeLevels(t *testing.T) {
	for hostCount := 2; hostCount <= 1000; hostCount++ {
		g := newGrid(hostCount)
		for leaf := range hostCount {
			for index, depth := leaf, 1; index != rootIndex; index, depth = g.getParent(index), depth+1 {
				if parent := g.getParent(index); parent >= hostCount || !g.areNeighbors(index, parent) || depth > 3 {
					t.Fatalf("%d hosts: host %d has parent %d at depth %d, expected a neighbor and at most 3", hostCount, index, parent, depth)
				}
			}
		}
	}
}
