package runner

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"

	"pathmesh.example/pathmesh/internal/lab/affinity"
	"pathmesh.example/pathmesh/internal/lab/emulator"
	"pathmesh.example/pathmesh/internal/lab/scenario"
)

const (
	// sitesPerShard leaves each emulator shard capacity for several times the steady packet rate.
	sitesPerShard = 100
	// baseShardCount shards are added. Gateways answer a shard's drops with ten times their steady probes, which one shard cannot drain.
	baseShardCount = 3
	// branchShardCount replaces it on a host of branches among other hosts, which needs its CPUs for them and carries only their own packets.
	branchShardCount = 2
	// maxBurstSitesPerCore is how many gateways can share a core and still open all their
	// initial flows, and contact all their peers, at once. That takes each about 100 ms of CPU time.
	maxBurstSitesPerCore = 2
	// smallClusterSize gateways have few enough peers to start at once on any machine.
	smallClusterSize = 40

	// The fractions of a saturated host's CPU time that the shards take, and that the hubs and the API clients take.
	shardCPUFraction   = 0.35
	serviceCPUFraction = 0.1

	maxNice = 19
	// reservedCPUNice leaves the lab's other threads only the time that a hub does not need on the CPUs that it has to itself.
	// They avoid the CPUs of the shards, so at equal priorities they took half of the hub's (journal/hub-threads.md).
	reservedCPUNice = -15

	// largeClusterGCPercent makes collections rare, because their workers compete with the shards.
	largeClusterGCPercent = 400
	// judgingGCPercent applies after the run, when the history of millions of flows can take a third of the memory.
	judgingGCPercent = 60
)

// cpuLayout divides the CPUs of an oversubscribed host. A late packet or a late hub looks like a fault on
// every path and makes the branches probe still more, so neither may wait behind them (journal/emulator.md).
// The lab's other threads may use all CPUs. The zero value restricts nothing.
//
//	| one for each shard | service CPUs | branches |
//	                     |---------- hubs ---------|
type cpuLayout struct {
	shards, hubs, branches affinity.CPUs
	hubNice                int32
}

// newCPULayout requires two or more cpus.
func newCPULayout(cpus affinity.CPUs, maxShardCount int) cpuLayout {
	shardCount := min(max(int(shardCPUFraction*float64(len(cpus))+0.5), 1), maxShardCount)
	serviceCount := int(serviceCPUFraction*float64(len(cpus)) + 0.5)
	return cpuLayout{shards: cpus[:shardCount], hubs: cpus[shardCount:], branches: cpus[shardCount+serviceCount:]}
}

// newHubLayout gives a hub that is alone on its host coreCount of cpus, which must leave two. One of those has no shard.
func newHubLayout(cpus affinity.CPUs, coreCount, maxShardCount int) cpuLayout {
	return cpuLayout{shards: cpus[:min(len(cpus)-coreCount-1, maxShardCount)], hubs: cpus[len(cpus)-coreCount:], hubNice: reservedCPUNice}
}

func (c *Cluster) exceedsCores(siteCount, coreCount int) bool {
	return len(c.scenario.Topology.Sites) > smallClusterSize && siteCount > maxBurstSitesPerCore*coreCount
}

// isOversubscribed is false for a host with one core among others. Its gateways would get no time at the lowest priorities.
func (c *Cluster) isOversubscribed() bool {
	coreCount := runtime.GOMAXPROCS(0)
	return c.exceedsCores(len(c.sites), coreCount) && (coreCount > 1 || c.group.HostCount() == 1)
}

// findOnlyHub returns nil unless this host's only site is a hub.
func (c *Cluster) findOnlyHub() *scenario.Site {
	for _, site := range c.sites {
		if site.spec.Named && len(c.sites) == 1 {
			return site.spec
		}
	}
	return nil
}

func (c *Cluster) countNeededShards() int {
	senderCount, baseCount := len(c.sites), baseShardCount
	if c.group.HostCount() > 1 {
		baseCount = branchShardCount
	}
	for _, site := range c.sites {
		if site.spec.Named { // The sites of all hosts send to a hub.
			senderCount, baseCount = len(c.scenario.Topology.Sites), baseShardCount
		}
	}
	return senderCount/sitesPerShard + baseCount
}

// allocateCPUs sets c.cpus, tunes the garbage collector and returns the emulator's sharding.
func (c *Cluster) allocateCPUs() (emulator.Sharding, error) {
	sites, coreCount := c.scenario.Topology.Sites, runtime.GOMAXPROCS(0)
	sharding := emulator.Sharding{ShardCount: min(c.countNeededShards(), max(coreCount*3/4, 1))}
	for sharding.HubCount < len(sites) && sites[sharding.HubCount].Named {
		sharding.HubCount++
	}
	c.setGCPercent(largeClusterGCPercent)
	cpus, err := affinity.ListAllowedCPUs()
	hasQuota, hub := coreCount < len(cpus), c.findOnlyHub()
	switch {
	case err != nil || hasQuota || len(cpus) == 1:
		return sharding, err
	case hub != nil && len(cpus) >= hub.CoreCount+2:
		c.cpus = newHubLayout(cpus, hub.CoreCount, sharding.ShardCount)
	case c.isOversubscribed():
		c.cpus = newCPULayout(cpus, sharding.ShardCount)
	default:
		return sharding, nil
	}
	sharding.ShardCount = len(c.cpus.shards)
	return sharding, nil
}

func (c *Cluster) setGCPercent(percent int) {
	if os.Getenv("GOGC") == "" && len(c.scenario.Topology.Sites) > smallClusterSize {
		debug.SetGCPercent(percent)
	}
}

// scheduleGateway sets the CPUs and the priority of the site's process.
func (s *site) scheduleGateway() {
	c, coreCount := s.cluster, runtime.GOMAXPROCS(0)
	isHub := s.spec.Named || c.genesis.IsReplica(s.spec.ID)
	s.gateway.CPUs = c.cpus.branches
	if isHub {
		s.gateway.CPUs, s.gateway.Nice = c.cpus.hubs, c.cpus.hubNice
	}
	switch {
	case c.isOversubscribed() && !isHub:
		s.gateway.Nice, s.gateway.HasOneProcessor = computeBranchNice(len(s.spec.Peers)), true
	case c.group.HostCount() > 1 && coreCount == 1 || len(c.scenario.Topology.Sites) <= smallClusterSize && c.group.HostCount() == 1:
		s.gateway.Nice = computeSharedCoreNice(len(c.sites), coreCount)
	}
}

// computeSharedCoreNice applies where the shards have no CPUs of their own. All gateways of a core together get the weight
// of one thread of the lab. At equal priorities, a burst would leave a shard one gateway's share, which is less than it needs.
// Its late packets would then cause more probes, and so sustain the burst (journal/bug-672-demo-on-two-cores.md).
func computeSharedCoreNice(siteCount, coreCount int) int32 {
	if siteCount <= maxBurstSitesPerCore*coreCount {
		return 0
	}
	return min(int32(math.Ceil(countNiceSteps(float64(siteCount)/float64(coreCount)))), maxNice)
}

// computeBranchNice gives a branch a share of CPU time in proportion to its peers, as its cost in a burst is.
func computeBranchNice(peerCount int) int32 {
	const minPeerCount = 30
	return max(maxNice-int32(countNiceSteps(float64(max(peerCount, minPeerCount))/minPeerCount)), 1)
}

// countNiceSteps returns the difference of the nice values of two threads whose weights have the given ratio.
func countNiceSteps(weightRatio float64) float64 {
	const weightPerStep = 1.25
	return math.Log(weightRatio) / math.Log(weightPerStep)
}
