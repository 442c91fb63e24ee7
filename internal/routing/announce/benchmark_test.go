package announce_test

import (
	"flag"
	"net/netip"
	"slices"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/gateway"
	"pathmesh.example/pathmesh/internal/gateway/gatewaytest"
	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/routing/rib"
	"pathmesh.example/pathmesh/internal/testing/heaptest"
)

var (
	benchmarkSiteCount  = flag.Int("route-sites", 120, "the number of gateways of BenchmarkMesh, at least 120")
	benchmarkRouteCount = flag.Int("route-count", 10_000, "the number of routes of BenchmarkMesh, at least 10,000")
)

const (
	relayCount = 10
	// dataCenter is a relay and no replica. It has half of the routes, and the branches from firstBusyBranch on share the others.
	dataCenter      mesh.SiteID = 6
	firstBusyBranch mesh.SiteID = relayCount + 1
	busyBranchCount             = 100
)

// meshBenchmark is a mesh with a one-way delay of 30 ms between any two sites, and without capacity limits.
type meshBenchmark struct {
	*fixture
	b *testing.B
	// meteredBytes counts what each site sends and receives, with IP headers, by its ID.
	// It omits the attempts to reach the dead replicas, whose randomized backoff varies by more than the routes cost.
	meteredBytes []int
	// nextIndexes holds the lowest prefix index that each origin still announces.
	nextIndexes map[mesh.SiteID]int
}

type meteringSender struct {
	mesh.DatagramSender
	site           mesh.SiteID
	siteByEndpoint map[netip.AddrPort]mesh.SiteID
	byteCounts     []int
}

func (s meteringSender) SendDatagram(datagram mesh.Datagram) {
	if receiver := s.siteByEndpoint[datagram.Remote]; receiver >= firstBranch {
		s.byteCounts[s.site] += len(datagram.Payload) + mesh.IPv4HeadersSize
		s.byteCounts[receiver] += len(datagram.Payload) + mesh.IPv4HeadersSize
	}
	s.DatagramSender.SendDatagram(datagram)
}

func newMeshBenchmark(b *testing.B) *meshBenchmark {
	m, inventory := &meshBenchmark{b: b, nextIndexes: map[mesh.SiteID]int{}}, newInventory(*benchmarkSiteCount)
	for index := range relayCount {
		inventory.Sites[index].Relay = true
	}
	inventory.Services = nil
	siteByEndpoint := map[netip.AddrPort]mesh.SiteID{}
	for index, site := range inventory.Sites {
		for _, uplink := range site.Uplinks {
			siteByEndpoint[uplink.Endpoint] = mesh.SiteID(index + 1)
		}
	}
	m.meteredBytes = make([]int, 1+*benchmarkSiteCount)
	m.fixture = newFixture(b, inventory, func(options *gateway.Options) {
		options.Sender = meteringSender{options.Sender, options.Site, siteByEndpoint, m.meteredBytes}
	})
	addDelay := func(bool) (time.Duration, bool) { return 10 * time.Millisecond, false }
	for _, node := range m.Nodes {
		node.Impairments = [mesh.MaxUplinks]gatewaytest.Impairment{addDelay, addDelay, addDelay}
	}
	m.setKilled(true, 1, 2, 3, 4, 5)
	m.RunFor(20 * time.Second)
	return m
}

func (m *meshBenchmark) announceAll() {
	branchRouteCount := *benchmarkRouteCount / 2 / busyBranchCount
	m.announce(dataCenter, newRoutes(0, *benchmarkRouteCount/2))
	for index := range busyBranchCount {
		site, firstIndex := firstBusyBranch+mesh.SiteID(index), *benchmarkRouteCount/2+index*branchRouteCount
		m.nextIndexes[site] = firstIndex
		m.announce(site, newRoutes(firstIndex, firstIndex+branchRouteCount))
	}
}

// withdraw removes one route of site, and returns its index.
func (m *meshBenchmark) withdraw(site mesh.SiteID) int {
	index := m.nextIndexes[site]
	m.nextIndexes[site]++
	m.announce(site, m.announced[site].Toggle(rib.NewSet(newPrefix(index))))
	return index
}

// measureSpread runs the mesh until no running gateway has a route with one of indexes, and returns the time that each took.
func (m *meshBenchmark) measureSpread(indexes ...int) (delays []time.Duration) {
	for startTime, nodes := m.Now, m.listRunningNodes(); len(nodes) > 0; {
		m.RunFor(gatewaytest.StepDuration)
		nodes = slices.DeleteFunc(nodes, func(node *gatewaytest.Node) bool {
			if slices.ContainsFunc(indexes, func(index int) bool { return listSites(node, index) != nil }) {
				return false
			}
			delays = append(delays, m.Now.Sub(startTime))
			return true
		})
		if m.Now.Sub(startTime) > time.Minute {
			m.b.Fatalf("%d gateways still have a withdrawn route after a minute", len(nodes))
		}
	}
	return delays
}

func (m *meshBenchmark) reportDelays(name string, delays []time.Duration) {
	slices.Sort(delays)
	m.b.ReportMetric(float64(delays[len(delays)*99/100].Milliseconds()), name+"-p99-ms")
	m.b.ReportMetric(float64(delays[len(delays)-1].Milliseconds()), name+"-max-ms")
}

func (m *meshBenchmark) measureWithdrawals(name string, site mesh.SiteID) {
	var delays []time.Duration
	for range 3 {
		m.RunFor(time.Second)
		delays = append(delays, m.measureSpread(m.withdraw(site))...)
	}
	m.reportDelays(name, delays)
}

// measureRates returns the kbit/s of each branch that announces nothing during 6 s, in which change is called every 10 ms.
func (m *meshBenchmark) measureRates(change func(step int)) (rates []float64) {
	const stepCount = 600
	for step := range stepCount + 100 { // The first second spends the pacers' bursts.
		if change(step); step == 100 {
			clear(m.meteredBytes)
		}
		m.RunFor(gatewaytest.StepDuration)
	}
	for _, byteCount := range m.meteredBytes[firstBusyBranch+busyBranchCount:] {
		rates = append(rates, float64(byteCount)*8/1000/(stepCount*gatewaytest.StepDuration).Seconds())
	}
	return rates
}

// reportAddedRates reports what change adds to idleRates, over the branches.
func (m *meshBenchmark) reportAddedRates(name string, idleRates []float64, change func(step int)) {
	rates, totalRate := m.measureRates(change), 0.0
	for index := range rates {
		rates[index] -= idleRates[index]
		totalRate += rates[index]
	}
	slices.Sort(rates)
	m.b.ReportMetric(totalRate/float64(len(rates)), name+"-mean-kbit/s")
	m.b.ReportMetric(rates[len(rates)/2], name+"-p50-kbit/s")
	m.b.ReportMetric(rates[len(rates)*99/100], name+"-p99-kbit/s")
	m.b.ReportMetric(rates[len(rates)-1], name+"-max-kbit/s")
}

// measureBusyWithdrawals follows every seventh of 100 withdrawals a second, so that they meet all phases of a batch.
// Each of their prefixes has flows from flowSiteCount other sites, with a packet every 20 ms.
func (m *meshBenchmark) measureBusyWithdrawals() {
	type pendingSite struct {
		site      mesh.SiteID
		index     int
		startTime mesh.Time
		hasFlows  bool
	}
	const stepCount, flowSiteCount = 210, 8
	var pending []pendingSite
	delays := map[bool][]time.Duration{}
	flowSites := m.Nodes[len(m.Nodes)-1-flowSiteCount : len(m.Nodes)-1]
	for _, node := range flowSites {
		node.Shards().SelectWatchedPath(m.Now, m.Now.Add(5*time.Second), dataCenter)
	}
	for step := -100; step < stepCount || len(pending) > 0; step++ {
		if index := m.withdraw(dataCenter); step >= 0 && step < stepCount && step%7 == 0 {
			for _, node := range m.listRunningNodes() {
				pending = append(pending, pendingSite{node.Site.ID, index, m.Now, slices.Contains(flowSites, node)})
			}
		}
		m.RunFor(gatewaytest.StepDuration)
		pending = slices.DeleteFunc(pending, func(p pendingSite) bool {
			if listSites(m.getNode(p.site), p.index) == nil {
				delays[p.hasFlows] = append(delays[p.hasFlows], m.Now.Sub(p.startTime))
				return true
			}
			if p.hasFlows && (step+int(p.site))%2 == 0 {
				m.sendPacket(p.site, dataCenter, p.index)
			}
			return false
		})
	}
	m.reportDelays("busy-with-flows", delays[true])
	m.reportDelays("busy-elsewhere", delays[false])
}

// BenchmarkMesh measures whole gateways in virtual time, with all five replicas dead. Run it with -benchtime 1x.
func BenchmarkMesh(b *testing.B) {
	m := newMeshBenchmark(b)
	heapSize := heaptest.MeasureLiveSize()
	m.announceAll()
	m.RunFor(5 * time.Second)
	m.waitForConvergence(0)
	b.ReportMetric(float64(heaptest.MeasureLiveSize()-heapSize)/1e6/float64(len(m.listRunningNodes())), "MB/gateway")

	lastSpeaker := m.Nodes[len(m.Nodes)-1].Speaker()
	counters, sentBytes := lastSpeaker.Counters(), m.countSentBytes()
	idleRates := m.measureRates(func(int) {})
	b.ReportMetric(float64(m.countSentBytes()-sentBytes), "steady-mesh-bytes")
	b.ReportMetric(float64(lastSpeaker.Counters().ReceivedBytes-counters.ReceivedBytes), "steady-branch-bytes")
	m.measureWithdrawals("hub-withdrawal", dataCenter)
	m.measureWithdrawals("branch-withdrawal", firstBusyBranch)
	m.reportAddedRates("one-site", idleRates, func(int) { m.withdraw(dataCenter) })
	m.measureBusyWithdrawals()
	m.reportAddedRates("100-sites", idleRates, func(step int) { m.withdraw(firstBusyBranch + mesh.SiteID(step%busyBranchCount)) })

	m.split(isOdd)
	var indexes []int
	for range 10 {
		indexes = append(indexes[:0], m.withdraw(dataCenter))
		for offset := range mesh.SiteID(busyBranchCount) {
			indexes = append(indexes, m.withdraw(firstBusyBranch+offset))
		}
		m.RunFor(2 * time.Second)
	}
	m.heal()
	m.reportDelays("heal", m.measureSpread(indexes...))
	m.waitForConvergence(0)

	m.setKilled(true, 6, 7, 8, 9, 10)
	m.RunFor(8 * time.Second)
	m.measureWithdrawals("no-relay-withdrawal", firstBusyBranch)
}
