package hosts

import (
	"cmp"
	"slices"

	"pathmesh.example/pathmesh/internal/lab/scenario"
)

// The unit of a host's cost is one peer of a branch. A site that provides a service has every site as a peer, with
// critical flows. Any other hub has only those that use it as a relay. The root integrates the queues of all links.
const (
	idleGatewayCost    = 40
	hubCostPerSite     = 2
	serviceCostPerSite = 5
	rootCostPerSite    = 2
)

// hostLoads is the cost that each host has so far.
type hostLoads struct {
	hosts []Host
	costs []int
}

// addCost returns the index of the host that has the least cost per core with cost added.
func (l hostLoads) addCost(cost int) int {
	best := 0
	for index, host := range l.hosts {
		if (l.costs[index]+cost)*l.hosts[best].CoreCount < (l.costs[best]+cost)*host.CoreCount {
			best = index
		}
	}
	l.costs[best] += cost
	return best
}

// addForwardingCost charges the hosts below a hub's, which forward its packets, about half of hubCost.
func (l hostLoads) addForwardingCost(hubHostIndex, hubCost int) {
	g := newGrid(len(l.hosts))
	for index := hubHostIndex + g.columnCount; index < g.hostCount; index += g.columnCount {
		l.costs[index] += hubCost * g.columnCount / g.hostCount / 2
	}
}

// AssignSites returns the index in list of each site's host, by site ID. It balances the cost per core, from the
// busiest hub down, so the hubs go to the first of the largest hosts. An empty list stands for one host.
func AssignSites(topology *scenario.Topology, list []Host) []int {
	hostIndexes := make([]int, len(topology.Sites)+1)
	if len(list) == 0 {
		return hostIndexes
	}
	var hubs, branches []*scenario.Site
	for index := range topology.Sites {
		if site := &topology.Sites[index]; site.Named || slices.Contains(topology.Replicas, site.ID) {
			hubs = append(hubs, site)
		} else {
			branches = append(branches, site)
		}
	}
	loads := hostLoads{hosts: list, costs: make([]int, len(list))}
	loads.costs[rootIndex] = rootCostPerSite * len(topology.Sites)
	slices.SortStableFunc(hubs, func(a, b *scenario.Site) int {
		return cmp.Compare(computeHubCost(topology, b), computeHubCost(topology, a))
	})
	for _, hub := range hubs {
		hostIndexes[hub.ID] = loads.addCost(computeHubCost(topology, hub))
	}
	for _, hub := range hubs {
		loads.addForwardingCost(hostIndexes[hub.ID], computeHubCost(topology, hub))
	}
	branchCosts := make([]int, len(list))
	for _, branch := range branches {
		branchCosts[loads.addCost(computeBranchCost(branch))] += computeBranchCost(branch)
	}
	// Each host keeps that cost, but gets consecutive branches of a region. Only the frames
	// within a region are urgent, and all others have time to form batches and to be forwarded.
	slices.SortStableFunc(branches, func(a, b *scenario.Site) int { return a.Region - b.Region })
	unassignedCost := 0
	for hostIndex, cost := range branchCosts {
		for unassignedCost += cost; unassignedCost > 0; branches = branches[1:] {
			hostIndexes[branches[0].ID] = hostIndex
			unassignedCost -= computeBranchCost(branches[0])
		}
	}
	return hostIndexes
}

func computeBranchCost(site *scenario.Site) int { return idleGatewayCost + len(site.Peers) }

func computeHubCost(topology *scenario.Topology, site *scenario.Site) int {
	costPerSite := hubCostPerSite
	if slices.ContainsFunc(topology.Services, func(service scenario.Service) bool { return slices.Contains(service.Sites, site.ID) }) {
		costPerSite = serviceCostPerSite
	}
	return computeBranchCost(site) + costPerSite*len(topology.Sites)
}
