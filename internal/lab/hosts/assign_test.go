package hosts

import (
	"slices"
	"testing"

	"pathmesh.example/pathmesh/internal/lab/scenario"
)

func loadTopology(t *testing.T, scale float64) *scenario.Topology {
	t.Helper()
	s, err := scenario.Load("veltora", scenario.Options{Scale: scale})
	if err != nil {
		t.Fatal(err)
	}
	return s.Topology
}

func newEqualHosts(hostCount, coreCount int) []Host {
	return slices.Repeat([]Host{{CoreCount: coreCount}}, hostCount)
}

func countSites(hostIndexes []int, hostCount int) []int {
	siteCounts := make([]int, hostCount)
	for _, hostIndex := range hostIndexes[1:] {
		siteCounts[hostIndex]++
	}
	return siteCounts
}

func TestAssignSitesSeparatesReplicasAndBalancesHosts(t *testing.T) {
	topology := loadTopology(t, 0.2)
	hostIndexes := AssignSites(topology, newEqualHosts(13, 8))
	replicaHosts, siteCounts := map[int]bool{}, countSites(hostIndexes, 13)
	for _, replica := range topology.Replicas {
		replicaHosts[hostIndexes[replica]] = true
	}
	if len(replicaHosts) != 5 {
		t.Errorf("replicas on hosts %v, expected 5 hosts", replicaHosts)
	}
	// The replicas provide the services, and the other five hubs follow them.
	lowerBound := 0
	for _, counts := range [][]int{siteCounts[1:6], siteCounts[6:11], siteCounts[11:]} {
		if slices.Min(counts) <= lowerBound || slices.Max(counts)-slices.Min(counts) > 4 {
			t.Errorf("site counts %v, expected equally few beside a service, more beside another hub and most without a hub", siteCounts)
		}
		lowerBound = slices.Max(counts) + 4
	}
}

func TestAssignSitesGivesEachHubALargeHostToItself(t *testing.T) {
	topology := loadTopology(t, 1)
	for _, list := range [][]Host{newEqualHosts(64, 8), slices.Concat(newEqualHosts(11, 8), newEqualHosts(989, 1))} {
		hostIndexes := AssignSites(topology, list)
		siteCounts, meanCount := countSites(hostIndexes, len(list)), len(topology.Sites)/(len(list)-11)
		if expected := []int{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}; !slices.Equal(slices.Sorted(slices.Values(hostIndexes[1:11])), expected) {
			t.Errorf("%d hosts: hubs on hosts %v, expected %v", len(list), hostIndexes[1:11], expected)
		}
		if siteCounts[0] != 0 || slices.Max(siteCounts[1:11]) != 1 || slices.Max(siteCounts) > 2*meanCount {
			t.Errorf("site counts %v, expected none on host 0, a hub alone, and at most %d", siteCounts, 2*meanCount)
		}
	}
}

func TestAssignSitesKeepsRegionsTogether(t *testing.T) {
	const hostCount = 20
	topology := loadTopology(t, 0.2)
	hostIndexes, hostRegions := AssignSites(topology, newEqualHosts(hostCount, 8)), map[[2]int]bool{}
	for _, site := range topology.Sites {
		if !site.Named {
			hostRegions[[2]int{hostIndexes[site.ID], site.Region}] = true
		}
	}
	if limit := hostCount + len(topology.Regions) - 1; len(hostRegions) > limit {
		t.Errorf("%d pairs of a host and a region, expected at most %d", len(hostRegions), limit)
	}
}

func TestAssignSitesSparesTheHostsThatForwardToADataCenter(t *testing.T) {
	list := slices.Concat(newEqualHosts(11, 8), newEqualHosts(989, 1))
	hostIndexes := AssignSites(loadTopology(t, 1), list)
	siteCounts := countSites(hostIndexes, len(list))
	hopSiteCount := 0
	for source := 11; source < len(list); source++ {
		hopSiteCount += siteCounts[newGrid(len(list)).selectNextHop(source, hostIndexes[1])]
	}
	if mean := float64(hopSiteCount) / 989; mean > 1.5 {
		t.Errorf("the first hop has %.2f sites on average, expected at most half of a small host's 3", mean)
	}
}
