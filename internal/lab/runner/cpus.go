package runner

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"

	"pathmesh.example/pathmesh/internal/lab/affinity"
	"pathmesh.example/pathmesh/internal/lab/emulator"
)

const (
	// sitesPerShard leaves each emulator shard capacity for several times the steady packet rate.
	sitesPerShard = 100
	// baseShardCount shards carry the probes between hubs, whose rate does not fall with the scale.
	baseShardCount = 3
	// maxBurstSitesPerCore is how many gateways can share a core and still open all their
	// initial flows, and contact all their peers, at once. That takes each about 100 ms of CPU time.
	maxBurstSitesPerCore = 2
	// smallClusterSize gateways have few enough peers to start at once on any machine.
	smallClusterSize = 40

	// The fractions of a saturated host's CPU time that the shards take, and that the hubs and the API clients take.
	shardCPUFraction   = 0.35
	serviceCPUFraction = 0.1

	// oversubscribedGCPercent makes collections rare, because their workers compete with the shards.
	oversubscribedGCPercent = 400
)

// cpuLayout divides the CPUs of an oversubscribed host. A late packet or a late hub looks like a fault on
// every path and makes the branches probe still more, so neither may wait behind them (journal/emulator.md).
// The lab's other threads may use all CPUs. The zero value restricts nothing.
//
//	| one for each shard | service CPUs | branches |
//	                     |---------- hubs ---------|
type cpuLayout struct {
	shards, hubs, branches affinity.CPUs
}

// newCPULayout requires two or more cpus.
func newCPULayout(cpus affinity.CPUs, maxShardCount int) cpuLayout {
	shardCount := min(max(int(shardCPUFraction*float64(len(cpus))+0.5), 1), maxShardCount)
	serviceCount := int(serviceCPUFraction*float64(len(cpus)) + 0.5)
	return cpuLayout{shards: cpus[:shardCount], hubs: cpus[shardCount:], branches: cpus[shardCount+serviceCount:]}
}

// isOversubscribed counts a host with few sites as an average one, because those are hubs with as much work.
func (c *Cluster) isOversubscribed() bool {
	siteCount := max(len(c.sites), len(c.scenario.Topology.Sites)/c.group.HostCount())
	return siteCount > max(maxBurstSitesPerCore*runtime.GOMAXPROCS(0), smallClusterSize)
}

func (c *Cluster) countNeededShards() int {
	for _, site := range c.sites {
		if site.spec.Named { // The sites of all hosts send to a hub.
			return len(c.scenario.Topology.Sites)/sitesPerShard + baseShardCount
		}
	}
	return len(c.sites)/sitesPerShard + 1
}

// allocateCPUs sets c.cpus, tunes the garbage collector of an oversubscribed host and returns the emulator's sharding.
func (c *Cluster) allocateCPUs() (emulator.Sharding, error) {
	sites, coreCount := c.scenario.Topology.Sites, runtime.GOMAXPROCS(0)
	sharding := emulator.Sharding{ShardCount: min(c.countNeededShards(), max(coreCount*3/4, 1))}
	for sharding.HubCount < len(sites) && sites[sharding.HubCount].Named {
		sharding.HubCount++
	}
	if !c.isOversubscribed() {
		return sharding, nil
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(oversubscribedGCPercent)
	}
	cpus, err := affinity.ListAllowedCPUs()
	if hasQuota := coreCount < len(cpus); err != nil || hasQuota || len(cpus) == 1 {
		return sharding, err
	}
	c.cpus = newCPULayout(cpus, sharding.ShardCount)
	sharding.ShardCount = len(c.cpus.shards)
	return sharding, nil
}

// computeBranchNice gives a branch a share of CPU time in proportion to its peers, as its cost in a burst is.
func computeBranchNice(peerCount int) int32 {
	const maxNice, minPeerCount, weightPerStep = 19, 30, 1.25
	stepCount := math.Log(float64(max(peerCount, minPeerCount))/minPeerCount) / math.Log(weightPerStep)
	return max(maxNice-int32(stepCount), 1)
}
