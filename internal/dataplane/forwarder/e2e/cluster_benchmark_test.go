package e2e

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

const (
	clusterBranchCount        = 6
	clusterStreamsPerBranch   = 8
	clusterKillLoadDuration   = 8 * time.Second
	clusterWarmupLoadDuration = time.Second
)

var memberCores = flag.String("member-cores", "", "one CPU for each member of a cluster in benchmarks, as in 5,6,7; default: those of the test")

// loadedCluster is a cluster with branches that only load it. The client's site is not among them.
type loadedCluster struct {
	*dataCenter
	branches    []*testSite
	serverCount int // of iperf3
}

func startLoadedCluster(b *testing.B) *loadedCluster {
	options := meshOptions{editInventory: setCapacities(ampleCapacity), extraSiteCount: clusterBranchCount}
	c := &loadedCluster{dataCenter: startCluster(b, options, func(d *dataCenter) {
		for index, core := range strings.FieldsFunc(*memberCores, func(r rune) bool { return r == ',' }) {
			d.members[index].commandPrefix = "taskset --cpu-list " + core
		}
	})}
	c.branches = c.sites[len(c.sites)-clusterBranchCount:]
	for _, branch := range c.branches {
		c.waitForPing(branch.host, routedHostIPv4)
	}
	return c
}

// startTransfers opens TCP streams from each branch to the routed host. load is their direction as the data center sees it.
func (c *loadedCluster) startTransfers(load direction, duration time.Duration) (transfers []*process) {
	flags := map[direction]string{directionSend: "--reverse"}[load]
	firstPort := firstIperfPort + c.serverCount
	c.serverCount += len(c.branches)
	for index := range c.branches {
		c.routedHost.startServer("Server listening", "exec iperf3 --server --one-off --forceflush --port %d", firstPort+index)
	}
	for index, branch := range c.branches {
		transfers = append(transfers, branch.host.startScript("exec timeout 60 iperf3 --json --client %s --port %d --time %.0f --parallel %d %s",
			routedHostIPv4, firstPort+index, duration.Seconds(), clusterStreamsPerBranch, flags))
	}
	return transfers
}

// finishTransfers returns their Gbit/s. It fails if a connection was reset.
func (c *loadedCluster) finishTransfers(transfers []*process) (gbitRate float64) {
	for _, transfer := range transfers {
		gbitRate += c.finishTransfer(transfer).BitRate / 1e9
	}
	return gbitRate
}

// setActiveMemberCount drains all members but the first count.
func (c *loadedCluster) setActiveMemberCount(count int) {
	for index, member := range c.members {
		for _, uplink := range []string{"mpls", "isp"} {
			if index < count {
				c.runCommand(member, "uplink undrain "+uplink)
			} else {
				c.runCommand(member, "uplink drain --force "+uplink)
			}
		}
	}
	c.waitForNextHops(count)
	time.Sleep(time.Second) // for the peers to learn the drains
}

// BenchmarkClusterThroughput measures TCP through one member and through three, alternately. Give each a core with -member-cores.
// An overloaded member is less efficient, so one is also measured with a third of the streams.
func BenchmarkClusterThroughput(b *testing.B) {
	c := startLoadedCluster(b)
	branches, rates := c.branches, map[string][]float64{}
	c.finishTransfers(c.startTransfers(directionSend, clusterWarmupLoadDuration))
	measure := func(name string, branchCount int) {
		c.branches = branches[:branchCount]
		for _, load := range []direction{directionSend, directionReceive} {
			unit := fmt.Sprintf("%s-%s-Gbit/s", load, name)
			rates[unit] = append(rates[unit], c.finishTransfers(c.startTransfers(load, loadDuration)))
		}
	}
	for b.Loop() {
		c.setActiveMemberCount(1)
		measure("one", len(branches))
		measure("one-light", len(branches)/len(c.members))
		c.setActiveMemberCount(len(c.members))
		measure("three", len(branches))
	}
	for unit, samples := range rates {
		reportMedian(b, samples, unit)
	}
	c.logDrops()
}

// BenchmarkClusterKill cuts the power of one member of three while transfers saturate them all, and measures the longest
// time without a reply among the client's UDP streams. No transfer and no other connection may be reset.
func BenchmarkClusterKill(b *testing.B) {
	var stalls, outages []float64
	for iteration := 0; b.Loop(); iteration++ {
		c := startLoadedCluster(b)
		transfers := c.startTransfers([]direction{directionSend, directionReceive}[iteration%2], clusterKillLoadDuration)
		traffic := c.startClusterTraffic()
		cutMemberPower(c.members[iteration%len(c.members)])
		traffic.checkConnections()
		time.Sleep(time.Second)
		outage, stall := traffic.finishStreams()
		stalls, outages = append(stalls, float64(stall.Milliseconds())), append(outages, float64(outage.Milliseconds()))
		b.Logf("transfers: %.1f Gbit/s", c.finishTransfers(transfers))
		for _, site := range c.sites[1:] {
			_ = site.daemon.stopWithSignal(os.Kill)
		}
	}
	reportMedian(b, stalls, "stall-ms")
	reportMedian(b, outages, "lost-ms")
}
