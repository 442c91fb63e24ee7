package main

import (
	"flag"
	"fmt"
	"math"
	"syscall"
	"testing"
	"time"

	"pathmesh.example/pathmesh/internal/mesh"
	"pathmesh.example/pathmesh/internal/sys/clock"
)

var (
	hubPeerCount = flag.Int("hub.peers", 3000, "the `count` of the hub's peers")
	hubCoreCount = flag.Int("hub.cores", 4, "the `count` of CPUs that the hub has to itself; the peers use the others")
	hubProgram   = flag.String("hub.program", "/proc/self/exe", "the hub's pathmesh `executable`")
)

const (
	phaseDuration    = 10 * time.Second
	pauseDuration    = 2 * time.Second
	capacityDuration = 3 * time.Second
	// starvationPeriod is short enough that only the backlog, and no single stop, makes an answer late.
	starvationPeriod = 10 * time.Millisecond
	// The mesh is normal once it has been so for normalDuration. A phase waits at most recoveryTimeout for that.
	normalDuration  = 2 * time.Second
	recoveryTimeout = 20 * time.Second
	// maxNormalLoad is the highest multiple of their steady packet rate that the peers of a normal mesh send.
	maxNormalLoad = 1.25
)

// hubBenchmark is a hub and its peers, which all phases share.
type hubBenchmark struct {
	hub   *hubProcess
	peers *peerSet
	// steadyRate is the packets a second that the peers send to the hub, and steadyUtilization the share of its CPUs that those take.
	steadyRate, steadyUtilization float64
	capacity                      float64 // in answers a second; 0 until it is measured
}

// BenchmarkHub measures one gateway process, to which each of its peers has a critical flow. The peers are routing cores
// in the benchmark's process. Each sub-benchmark is one disturbance; docs/lab/hub-benchmark.md defines the metrics.
func BenchmarkHub(b *testing.B) {
	hubCPUs := reserveCPUs(b, *hubCoreCount)
	h := &hubBenchmark{peers: newPeerSet(b, *hubPeerCount), steadyRate: math.Inf(1)}
	h.hub = newHubProcess(b, h.peers.genesis, hubCPUs)
	h.hub.start(b)
	h.peers.start(b)
	if math.IsInf(h.waitUntilNormal(clock.Read().Add(time.Duration(*hubPeerCount)*startInterval)), 1) {
		b.Logf("the mesh was not normal %v after its last peer started", recoveryTimeout)
	}
	time.Sleep(mesh.MaxMeasurementAge - normalDuration) // fills the measurement windows
	startTime, initialUsage := clock.Read(), h.hub.readUsage(b)
	time.Sleep(normalDuration)
	h.steadyUtilization, _, _ = h.hub.readUsage(b).subtract(initialUsage)
	h.steadyRate = h.peers.sumSamples(startTime, clock.Read()).getOfferedRate()

	// The last three phases move flows, which would move back during a later one.
	for _, phase := range []struct {
		name string
		// disturb returns when the disturbance has ended.
		disturb func(b *testing.B)
	}{
		{"steady", func(*testing.B) {}}, {"pause", h.pauseHub}, {"restart", h.restartHub}, {"starvation", h.starveHub},
		{"capacity", h.measureCapacity}, {"flood", h.floodHub}, {"churn", h.churnFlows}, {"burst", h.openBurst},
		{"churn-restart", h.restartHubUnderChurn},
		{"trunk-failure", h.failTrunk}, {"relaying", h.startRelaying}, {"busy-trunk-failure", h.failTrunkUnderChurn},
	} {
		b.Run(fmt.Sprintf("peers=%d/cores=%d/%s", *hubPeerCount, len(hubCPUs), phase.name), func(b *testing.B) {
			duration := phaseDuration
			switch {
			case phase.name == "capacity":
				duration = capacityDuration
			case phase.name == "busy-trunk-failure":
				duration = 2 * phaseDuration
			case phase.name == "flood" && h.capacity == 0:
				h.measureCapacity(b)
				h.waitUntilNormal(clock.Read())
			}
			for b.Loop() {
				h.runPhase(b, duration, phase.disturb)
			}
		})
	}
}

// runPhase reports on the duration from the start of a disturbance, and on the recovery from its end.
func (h *hubBenchmark) runPhase(b *testing.B, duration time.Duration, disturb func(b *testing.B)) {
	startTime := waitForNextSample()
	endTime, initialUsage := startTime.Add(duration), h.hub.readUsage(b)
	disturb(b)
	repairTime := clock.Read()
	time.Sleep(endTime.Sub(repairTime))
	usage := h.hub.readUsage(b)
	b.ReportMetric(h.waitUntilNormal(repairTime), "normal-s")

	meanUtilization, maxUtilization, dropCount := usage.subtract(initialUsage)
	b.ReportMetric(100*meanUtilization, "cpu-%/core")
	b.ReportMetric(100*maxUtilization, "busiest-core-%")
	b.ReportMetric(float64(dropCount), "drops")
	b.ReportMetric(float64(h.hub.readMemory(b))/1e6, "PSS-MB")
	sum := h.peers.sumSamples(startTime, endTime)
	b.ReportMetric(float64(sum.inboundCount)/duration.Seconds(), "in/s")
	b.ReportMetric(float64(sum.outboundCount)/duration.Seconds(), "out/s")
	b.ReportMetric(float64(sum.requestCount)/duration.Seconds(), "requests/s")
	b.ReportMetric(float64(sum.countAnswers(maxLatenessBucket))/duration.Seconds(), "answers/s")
	b.ReportMetric(1000*sum.computeLateness(0.99), "p99-ms")
	b.ReportMetric(100*sum.getLateFraction(), "late-%")
	b.ReportMetric(sum.getOfferedRate()/float64(*hubPeerCount), "sent/peer/s")
	b.ReportMetric(float64(sum.maxLag.Milliseconds()), "peer-lag-ms")
	var peakRate, backlog float64
	for start := startTime; start.Add(time.Second) <= endTime; start = start.Add(sampleInterval) {
		peakRate = max(peakRate, h.peers.sumSamples(start, start.Add(time.Second)).getOfferedRate())
		backlog = max(backlog, h.peers.sumSamples(start, start.Add(sampleInterval)).computeBacklog())
	}
	b.ReportMetric(1000*backlog, "backlog-ms")
	b.ReportMetric(peakRate/float64(*hubPeerCount), "peak-sent/peer/s")
	sum = h.peers.sumSamples(startTime, clock.Read())
	b.ReportMetric(float64(sum.moveCount), "moves")
	b.ReportMetric(float64(sum.failoverCount), "failovers")
	b.ReportMetric(max(sum.lastMoveTime.Sub(startTime), 0).Seconds(), "last-move-s")
	b.ReportMetric(0, "ns/op")
}

// waitUntilNormal returns the seconds from repairTime until the mesh became normal, or +Inf after recoveryTimeout.
func (h *hubBenchmark) waitUntilNormal(repairTime mesh.Time) float64 {
	for start := repairTime; start.Sub(repairTime) < recoveryTimeout; start = start.Add(sampleInterval) {
		end := start.Add(normalDuration)
		time.Sleep(end.Add(sampleInterval).Sub(clock.Read()))
		// The first second must be normal by itself, or the second would hide the end of a burst.
		if h.isNormal(h.peers.sumSamples(start, start.Add(time.Second))) && h.isNormal(h.peers.sumSamples(start, end)) {
			return start.Sub(repairTime).Seconds()
		}
	}
	return math.Inf(1)
}

func (h *hubBenchmark) isNormal(sum *sample) bool {
	return sum.unservedCount == 0 && sum.failoverCount == 0 && sum.getLateFraction() <= 0.01 && sum.getOfferedRate() <= maxNormalLoad*h.steadyRate
}

// pauseHub sends no requests during the pause, because lateness applies to a running hub.
func (h *hubBenchmark) pauseHub(b *testing.B) {
	h.peers.setLoad(requestLoad{})
	h.hub.sendSignal(b, syscall.SIGSTOP)
	time.Sleep(pauseDuration)
	h.hub.sendSignal(b, syscall.SIGCONT)
	h.peers.setLoad(witnessLoad)
}

func (h *hubBenchmark) restartHub(b *testing.B) {
	h.peers.updateBranches((*branch).expireSession)
	h.hub.stop()
	h.hub.start(b)
}

// starveHub gives the hub half of the CPU time that it takes in the steady state, so the overload consists of the peers' own messages.
func (h *hubBenchmark) starveHub(b *testing.B) {
	startTime, initialUsage := clock.Read(), h.hub.readCPUTime(b)
	share := h.steadyUtilization * float64(*hubCoreCount) / 2
	for elapsed := time.Duration(0); elapsed < phaseDuration; elapsed = clock.Read().Sub(startTime) {
		if excess := time.Duration(float64(h.hub.readCPUTime(b)-initialUsage)/share) - elapsed; excess > 0 {
			h.hub.sendSignal(b, syscall.SIGSTOP)
			time.Sleep(min(excess, starvationPeriod))
			h.hub.sendSignal(b, syscall.SIGCONT)
		}
		time.Sleep(time.Millisecond)
	}
}

func (h *hubBenchmark) measureCapacity(*testing.B) {
	startTime := clock.Read()
	h.applyLoad(saturatingLoad, capacityDuration)
	h.capacity = float64(h.peers.sumSamples(startTime, clock.Read()).countAnswers(maxLatenessBucket)) / capacityDuration.Seconds()
}

// floodHub sends twice the requests that the hub can answer, past the peers' own limits.
func (h *hubBenchmark) floodHub(*testing.B) {
	h.applyLoad(requestLoad{rate: 2 * h.capacity, peerCount: math.MaxInt, windowSize: math.MaxInt}, phaseDuration)
}

func (h *hubBenchmark) applyLoad(load requestLoad, duration time.Duration) {
	h.peers.setLoad(load)
	time.Sleep(duration)
	h.peers.setLoad(witnessLoad)
}

// failTrunk silently cuts the hub's uplink with the most flows off from all other regions.
func (h *hubBenchmark) failTrunk(*testing.B) {
	uplink, region := h.peers.findBusiestUplink(), h.peers.genesis.Site(hubSite).Region
	h.peers.updateBranches(func(p *branch) { p.failedHubUplinks = p.failedHubUplinks.With(uplink, p.site.Region != region) })
	time.Sleep(phaseDuration)
	h.peers.updateBranches(func(p *branch) { p.failedHubUplinks = 0 })
}

// startRelaying gives every second peer a critical flow to another, which it can reach only through the hub. That load stays.
func (h *hubBenchmark) startRelaying(*testing.B) {
	h.steadyRate = math.Inf(1)
	h.peers.updateBranches((*branch).startRelayedFlow)
}

func requireNoError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}
