package runner

import (
	"math"
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/affinity"
)

func TestCPULayoutKeepsGatewaysOffTheShardsCPUs(t *testing.T) {
	const maxShardCount = 20
	cpus := affinity.CPUs{1}
	for len(cpus) < 128 {
		cpus = append(cpus, 2*len(cpus))
		layout := newCPULayout(cpus, maxShardCount)
		if len(layout.shards) == 0 || len(layout.shards) > maxShardCount || len(layout.branches) < len(layout.shards) {
			t.Errorf("%d CPUs: %d for shards and %d for branches, expected 1 to %d, and at least as many",
				len(cpus), len(layout.shards), len(layout.branches), maxShardCount)
		}
		if !slices.Equal(slices.Concat(layout.shards, layout.hubs), cpus) || slices.Min(layout.branches) <= slices.Max(layout.shards) {
			t.Errorf("layout %+v, expected shards and hubs to partition all CPUs, and no branch on a shard's", layout)
		}
	}
}

func TestHubLayoutGivesTheHubItsCores(t *testing.T) {
	layout := newHubLayout(affinity.CPUs{0, 1, 2, 3, 4, 5, 6, 7}, 4, 30)
	if !slices.Equal(layout.shards, affinity.CPUs{0, 1, 2}) || !slices.Equal(layout.hubs, affinity.CPUs{4, 5, 6, 7}) {
		t.Errorf("layout %+v, expected shards on the first three CPUs and the hub on the last four", layout)
	}
}

func TestGatewaysOfASharedCoreWeighAtMostOneThreadOfTheLab(t *testing.T) {
	for coreCount := 1; coreCount <= 32; coreCount++ {
		for siteCount := 1; siteCount <= smallClusterSize; siteCount++ {
			nice := computeSharedCoreNice(siteCount, coreCount)
			weight := float64(siteCount) / float64(coreCount) / math.Pow(1.25, float64(nice))
			if hasSpareCores := siteCount <= maxBurstSitesPerCore*coreCount; hasSpareCores != (nice == 0) || !hasSpareCores && weight > 1 {
				t.Errorf("%d sites on %d cores: nice %d and weight %.2f, expected 0 with spare cores and otherwise a weight of at most 1",
					siteCount, coreCount, nice, weight)
			}
		}
	}
}
