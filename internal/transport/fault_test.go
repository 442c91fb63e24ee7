package transport

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
)

var faultSeedCount = flag.Uint64("fault-seeds", 2, "number of random fault schedules")

func TestAllPathsRecoverFromRandomFaults(t *testing.T) {
	// These seeds each exposed a defect (journal/transport-sessions.md).
	seeds := []uint64{4, 219, 832, 945, 1944}
	for seed := range *faultSeedCount {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFaultSchedule(t, seed)
		})
	}
}

func runFaultSchedule(t *testing.T, seed uint64) {
	network := newSizedTestNetwork(t, int(officeB), seed)
	requestEchoes := func() {
		network.probeHomeRelays()
		for _, name := range slices.Sorted(maps.Keys(firstContactCases)) {
			testCase := firstContactCases[name]
			network.getNode(testCase.source).requestEcho(testCase.path)
			if seed%2 == 0 {
				network.getNode(testCase.path.Site).requestEcho(testCase.path.Reverse(testCase.source))
			}
		}
	}
	network.filter = func(packet *testPacket) bool {
		if network.random.IntN(10) == 0 {
			packet.arrivalTime += mesh.Time(network.random.Int64N(int64(12 * time.Second)))
		}
		return network.impairPacket(packet)
	}
	restartCounts := map[mesh.SiteID]int{}
	network.runPeriodically(10*time.Second, 250*time.Millisecond, func() {
		network.injectRandomFault(restartCounts)
		requestEchoes()
	})

	// Delayed packets go on arriving after the faults have ended.
	network.filter = nil
	for _, link := range network.uplinks {
		link.isDown = false
	}
	network.runPeriodically(3*time.Second, 250*time.Millisecond, requestEchoes)
	network.runPeriodically(time.Second, time.Second, requestEchoes)
	for _, node := range network.nodes {
		if len(node.unanswered) > 0 {
			t.Errorf("site %d has no echo reply on %+v", node.site, node.unanswered)
		}
		unreportedCounts := maps.Clone(restartCounts)
		for _, site := range node.restarts {
			unreportedCounts[site]--
			if unreportedCounts[site] < 0 {
				t.Errorf("site %d reported more than the %d restarts of site %d", node.site, restartCounts[site], site)
			}
		}
	}
}

func (n *testNetwork) injectRandomFault(restartCounts map[mesh.SiteID]int) {
	node := n.nodes[n.random.IntN(len(n.nodes))]
	link := node.links[n.random.IntN(len(node.links))]
	switch fault := n.random.IntN(4); {
	case fault == 0:
		node.startProcess()
		restartCounts[node.site]++
	case fault == 1:
		link.isDown = !link.isDown
	case fault == 2 && link.natMappings != nil:
		link.rebindNAT()
	default:
		for site := range n.config.Sites() {
			node.RequestRekey(site.ID)
		}
	}
}
